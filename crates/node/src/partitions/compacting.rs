//! Lending the node to its [compactor](tidelog_compaction), and making its files match the generations in its map.

use std::time::Duration;

use tidelog_compaction::{Compactor, Message, Surroundings};
use tidelog_control::{Map, RoundId, RoundProgress};
use tidelog_protocol::timing::POLL;
use tidelog_protocol::{Instant, NodeId, Partition, PartitionId};
use tidelog_storage::Store;

use super::Partitions;
use crate::context::{Context, Effect};
use crate::message::PeerMessage;
use crate::recovery::suspicion::registered_at;

/// However short a tombstone's life is, an election of the controller does not stop reads.
const LEAST_TRUST: Duration = Duration::from_secs(10);

impl Partitions {
    /// Gives the compactor its turn, and says when it next has work.
    pub fn compact(&mut self, map: &Map, cx: &mut Context) -> Instant {
        let wake_at = self.with_compactor(map, cx, Compactor::turn);
        cx.effects.extend(self.compactor.take_news().then_some(Effect::ReportSoon));
        self.rescues.follow(map, &mut self.compactor, cx);
        if !cx.store.drafts().is_empty() && registered_at(map, &cx.store).is_some() {
            self.compactor.sweep(map, &mut cx.store, |id| self.rescues.has(id));
        }
        if self.rescues.are_reading() { wake_at.min(cx.now.instant + POLL) } else { wake_at }
    }

    pub fn on_compaction_message(&mut self, from: NodeId, message: Message, map: &Map, cx: &mut Context) {
        self.with_compactor(map, cx, |compactor, around| compactor.on_message(from, message, around));
    }

    pub fn round_progress(&self) -> Vec<(RoundId, RoundProgress)> {
        self.compactor.progress()
    }

    fn with_compactor<T>(
        &mut self,
        map: &Map,
        cx: &mut Context,
        act: impl FnOnce(&mut Compactor, &mut Surroundings<'_>) -> T,
    ) -> T {
        let (now, mut outbox) = (cx.now.instant, Vec::new());
        let result = act(
            &mut self.compactor,
            &mut Surroundings {
                read_ledgers: tidelog_replica::undecided_transactions,
                now,
                map,
                store: &mut cx.store,
                tiering: &mut cx.tiering,
                outbox: &mut outbox,
            },
        );
        outbox
            .into_iter()
            .for_each(|(to, message)| cx.peers.post(to, PeerMessage::Compaction(message.into())));
        result
    }
}

/// Whether the file that the map names is still a draft here. The store says when it has put that in place.
pub(super) fn installs_first(sealed: &Partition, map: &Map, store: &mut Store) -> bool {
    let waiting = map.generation(sealed.id).filter(|it| store.drafts().contains(&(sealed.id, it.checksum)));
    waiting
        .zip(sealed.ending)
        .map(|(it, ending)| store.install_draft(sealed.id, it.checksum, ending))
        .is_some()
}

/// Whether this node's map may be so old that it has values of a compacted topic whose tombstones have gone elsewhere.
pub(super) fn may_have_deleted_values(id: PartitionId, map: &Map, cx: &Context) -> bool {
    let compaction = map.stream_of(id).and_then(|it| map.stream(it)).map(|it| &it.settings.added.compaction);
    compaction.filter(|it| it.is_on).is_some_and(|it| {
        registered_at(map, &cx.store).is_none() || unheard_for(cx) > LEAST_TRUST.max(it.tombstone_life / 2)
    })
}

/// Whether most nodes may have gone on without this one, for longer than any settings allow.
pub(super) fn is_long_cut_off(cx: &Context) -> bool {
    cx.was_isolated && unheard_for(cx) > LEAST_TRUST
}

fn unheard_for(cx: &Context) -> Duration {
    cx.now.instant - cx.heard_time.map_or(cx.started_at, |(at, _)| at)
}
