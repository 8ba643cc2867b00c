//! How a shard keeps its groups' [owners](crate::owners).

use tidelog_protocol::wire::{GroupName, GroupResponse};

use super::{Command, CoordinatorShard, Effect, Step};
use crate::owners::Credentials;

impl CoordinatorShard {
    /// The groups from before there were owners, which every credential of that time may still use.
    pub fn shared_groups(&self, credentials: &impl Credentials) -> impl Iterator<Item = GroupName> {
        let native = self.groups.keys().cloned().map(GroupName::Native);
        let all = native.chain(self.kafka.names().cloned().map(GroupName::Kafka));
        let older = credentials.has_older().then_some(all).into_iter().flatten();
        older.filter(|group| {
            !self.owners.contains_key(group) && credentials.reserving(group.name()).is_empty()
        })
    }

    /// Offsets in a transaction count, since their commit cannot be refused.
    pub(crate) fn has(&self, group: &GroupName) -> bool {
        match group {
            GroupName::Native(key) => self.groups.contains_key(key),
            GroupName::Kafka(name) => self.kafka.has(name) || self.transactions.staged.has_offsets(name),
        }
    }

    /// Grants the claims of an entry whose steps have been applied, and forgets the owners of the groups that it has ended.
    pub(super) fn settle_claims(&mut self, Command(steps): &Command, Effect(answers): &Effect) {
        let is_done = |step| matches!(answers.get(step), None | Some(Ok(GroupResponse::Transaction(Ok(_)))));
        for step in steps {
            if let Step::Claim(claim) = step
                && is_done(&claim.step)
            {
                self.owners.insert(claim.group.clone(), claim.owner.clone());
            }
        }
        if self.owners.is_empty() {
            return;
        }
        let touched = steps.iter().flat_map(|step| match step {
            Step::Request(request) => Vec::from_iter(request.group()),
            Step::TimeOut(name, _) => vec![GroupName::Kafka(name.clone())],
            Step::Forget(_) | Step::ForgetKeepingRights(_) | Step::Inherit(..) => {
                self.owners.keys().cloned().collect()
            }
            _ => Vec::new(),
        });
        for group in Vec::from_iter(touched.filter(|group| !self.has(group))) {
            self.owners.remove(&group);
        }
    }
}
