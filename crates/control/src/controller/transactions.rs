//! The controller's part in Kafka's transactions: noting the topics that have them, and naming those that a loss may have torn.

use tidelog_protocol::wire::{Refusal, Risk, SlotLedger};
use tidelog_protocol::{Now, StreamId};

use super::{Controller, Order};
use crate::{Change, Map};

impl Controller {
    /// A coordinator waits to begin a transaction in this topic, or else in a group.
    pub fn on_transacting(&mut self, now: Now, map: &Map, topic: Option<StreamId>, orders: &mut Vec<Order>) {
        if !map.knows_of_transactions(topic) {
            self.agenda.propose(now.instant, Change::Transacting(topic), orders);
        }
    }
}

/// Refuses to give up a sealed partition's records if that would hide committed ones that readers get now.
pub(super) fn check_another_gap(map: &Map, topic: &str, risk: &Risk) -> Result<(), Refusal> {
    let pushed_out =
        map.stream_named(topic).into_iter().flat_map(|it| map.gaps_pushed_out(it.id, risk.range));
    let places =
        Vec::from_iter(pushed_out.map(|(hashes, gap)| format!("below offset {gap} in the hashes {hashes}")));
    if places.is_empty() {
        return Ok(());
    }
    Err(Refusal::Invalid(format!(
        "the slots of partition {} have had {} gaps, and keep transactions' outcomes for no more. Another would hide the committed \
         records whose markers were lost in the oldest: {}. Have every reader get past those, and then add --hide-old-commits",
        risk.partition,
        SlotLedger::MAX_GAPS,
        places.join(", and ")
    )))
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
