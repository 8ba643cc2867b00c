//! Raising the cluster version.

use std::collections::BTreeMap;

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{AdminChange, CallId, Refusal, Request, Response};
use tidelog_protocol::{Address, Version};
use tokio::task::JoinSet;

use crate::{Admin, Error};

impl Admin {
    /// Raises the cluster version. Every node must be up and speak it. **No node can then go back to a build that does not.**
    /// After version 3 is switched on, [claim each topic's old keys](crate::Client::claim_old_keys).
    pub async fn upgrade(&self, version: Version) -> Result<(), Error> {
        let status = self.status().await?;
        if status.version < version {
            let speakers = status.nodes.into_iter().filter(|it| it.up && it.versions.check(version).is_ok());
            self.insist_on_one_build(speakers.map(|it| it.member.address).collect(), version).await?;
        }
        self.change(AdminChange::Upgrade(version)).await.map(drop)
    }

    /// Builds from between two releases all say that they speak the version, and refuse each other once it is on. Any of them may
    /// lead, so the cluster cannot be left to check. A node that this client cannot reach is passed over.
    pub(crate) async fn insist_on_one_build(
        &self,
        nodes: Vec<Address>,
        version: Version,
    ) -> Result<(), Error> {
        let mut asking = JoinSet::new();
        for address in nodes {
            let node = self.only(&address);
            asking.spawn(async move {
                let answer = node.answer_to(|it| it.call_as(CallId::OF_THE_BUILD, Request::Identify));
                match tokio::time::timeout(RECENT, answer).await.ok()?.ok()? {
                    Response::Build(build) => Some((build, address)),
                    _ => Some((0, address)),
                }
            });
        }
        let builds = BTreeMap::from_iter(asking.join_all().await.into_iter().flatten());
        match builds.values().next().filter(|_| builds.len() > 1) {
            None => Ok(()),
            Some(address) => Err(Refusal::Invalid(format!(
                "{address} runs an earlier build than other nodes, which they would refuse at version {version}: restart it \
                 with theirs first"
            ))
            .into()),
        }
    }
}
