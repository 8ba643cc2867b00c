//! What a shard keeps of the transactions that it has had no room to remember. It is empty below version 5.

use std::collections::{BTreeMap, VecDeque};

use tidelog_protocol::wire::kafka_transaction::{NoticeDate, Producer};
use tidelog_protocol::{Numbered, TransactionId};

use crate::tenants::Tenant;

/// The little that is kept of forgotten transactional ids, and of a group's forgotten producers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Remains {
    /// The last producers of forgotten ids, the oldest first, if their last transactions were committed. Flink repeats
    /// those commits whenever it is restored from their checkpoint.
    committed: BTreeMap<Tenant, VecDeque<Producer>>,
    /// By coordinator shard, the highest transaction that a group has forgotten early, and the latest date of any end.
    shed: BTreeMap<u32, (TransactionId, NoticeDate)>,
    /// The first transaction that began at version 5. Of an earlier one it is not known who began it.
    pub(super) holders_from: Option<TransactionId>,
    pub(super) finished_commits: super::commits::FinishedCommits,
}

impl Remains {
    /// They may have half of `room`. Beyond that, the tenant that has the most loses its oldest.
    pub(super) fn note_commit(&mut self, tenant: Tenant, producer: Producer, room: usize) {
        self.committed.entry(tenant).or_default().push_back(producer);
        let excess = self.commits().saturating_sub(room / 2 / size_of::<Producer>());
        if let Some(longest) = self.committed.values_mut().max_by_key(|it| it.len()).filter(|_| excess > 0) {
            longest.drain(..excess.max(longest.len() / 16).min(longest.len()));
            longest.shrink_to(longest.len() + longest.len() / 8);
            self.committed.retain(|_, it| !it.is_empty());
        }
    }

    pub(super) fn has_committed(&self, producer: Producer) -> bool {
        self.committed.values().any(|it| it.contains(&producer))
    }

    pub(super) fn note_end(&mut self, transaction: TransactionId, date: NoticeDate) {
        let (_, latest) = self.shed.entry(transaction.shard()).or_default();
        *latest = date.max(*latest);
    }

    pub(super) fn note_shed(&mut self, transaction: TransactionId) {
        let (highest, _) = self.shed.entry(transaction.shard()).or_default();
        *highest = transaction.max(*highest);
    }

    /// Whether a group may have heard of this transaction's end since `date`, and forgotten it.
    pub(super) fn may_be_outdated(&self, transaction: TransactionId, date: Option<NoticeDate>) -> bool {
        self.shed
            .get(&transaction.shard())
            .is_some_and(|&(highest, latest)| transaction <= highest && date < Some(latest))
    }

    pub(super) fn commits(&self) -> usize {
        self.committed.values().map(VecDeque::len).sum()
    }
}
