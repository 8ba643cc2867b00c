//! The controller's part in Kafka's transactions: noting the topics that have them, and naming those that a loss may have torn.

use std::collections::BTreeSet;

use tidelog_protocol::{Now, StreamId, TransactionId};

use super::{Controller, Order};
use crate::{Change, Map};

impl Controller {
    /// A coordinator waits to begin a transaction in this topic, or else in a group.
    pub fn on_transacting(&mut self, now: Now, map: &Map, topic: Option<StreamId>, orders: &mut Vec<Order>) {
        if !map.knows_of_transactions(topic) {
            self.agenda.propose(now.instant, Change::Transacting(topic), orders);
        }
    }

    /// A node's map lacks these [late commits](Map::late_commits).
    pub fn on_late_commits(
        &mut self,
        now: Now,
        map: &Map,
        mut transactions: BTreeSet<TransactionId>,
        orders: &mut Vec<Order>,
    ) {
        map.late_commits().iter().for_each(|known| _ = transactions.remove(known));
        if !transactions.is_empty() {
            self.agenda.propose(now.instant, Change::LateCommits(transactions), orders);
        }
    }
}

pub(super) fn warnings(map: &Map) -> Vec<String> {
    let warning = |name| {
        format!(
            "`{name}` cannot be read, since a loss may have left only a part of some of its transactions. To let \
             readers go on all the same: `tidelog stream accept-torn-transactions {name}`"
        )
    };
    map.torn_topics().filter_map(|id| Some(&map.stream(id)?.name)).map(warning).collect()
}
