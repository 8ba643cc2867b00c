//! What a discontinuity means for producers, whose retries must be told from new records.

use std::collections::BTreeMap;

use tidelog_protocol::{HashRange, LastLoss, Numbered, Partition, RangeMap, StreamId};

use super::Disruption::*;
use super::{Discontinuity, Fate, Place, StreamKind};
use crate::map::Map;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Producers {
    /// For each hash of a topic, the highest id whose rows an heir may lack.
    pub forgotten: BTreeMap<StreamId, RangeMap<u64>>,
    /// For each hash, how things stood when writes last went on after batches may have been lost.
    pub last_loss: BTreeMap<StreamId, RangeMap<LastLoss>>,
    /// For each hash, the highest id of a partition that has lost records after its seal, and with them its word on retries.
    pub cut_through: BTreeMap<StreamId, RangeMap<u64>>,
}

impl Producers {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        match &it.cause {
            ForcedSeal(place) | Move(place) | Restore(place) | RestoreFromACut(place) | Salvage(place) => {
                self.forget_rows(it, place);
                self.doubt_retries(it, place);
            }
            // Its heir's own entry has forgotten the rows.
            Waiver(place) => self.doubt_retries(it, place),
            UnguardedSeal(place) => self.forget_rows(it, place),
            // Slots keep their rows, and mark them when their partition notes the gap for its keys.
            GiveUp(place) | Rescue(place) => {
                self.cut_through.entry(place.stream).or_default().raise(place.hashes, place.partition.0);
            }
            // The ids jump with the map's other counters.
            ClusterRestored
            | ClusterRestoredFromACut
            | ClusterWentBack
            | ClusterForked
            | ClusterMoved
            | ClusterMovedUndated => {}
        }
    }

    /// The heir may take its tables from an ordinary seal, which has no rows.
    fn forget_rows(&mut self, it: &Discontinuity, place: &Place) {
        if place.kind != StreamKind::Plain {
            self.forgotten.entry(place.stream).or_default().raise(place.hashes, it.last_producer);
        }
    }

    /// A batch from before may have been saved, read and lost, so its retry must not pass for a new one.
    fn doubt_retries(&mut self, it: &Discontinuity, place: &Place) {
        if it.records != Fate::Intact {
            let loss =
                LastLoss { before: it.at.0, last_producer: it.last_producer, start: place.offsets.end };
            self.last_loss.entry(place.stream).or_default().update(place.hashes, |last| last.raise(loss));
        }
    }

    pub(super) fn forget_stream(&mut self, stream: StreamId) {
        self.forgotten.remove(&stream);
        self.last_loss.remove(&stream);
        self.cut_through.remove(&stream);
    }
}

impl Map {
    /// Whether a sealed partition may have lost records since its seal.
    pub(in crate::map) fn may_have_been_cut(&self, it: &Partition) -> bool {
        let cuts = self.effects().producers.cut_through.get(&it.stream).into_iter();
        cuts.flat_map(|cuts| cuts.within(it.range)).any(|(_, last)| it.id.0 <= *last)
    }

    /// For each hash of a topic, the highest producer id whose rows may have been lost with a partition, or with an earlier topic of its name.
    pub fn forgotten_producers(&self, stream: StreamId, range: HashRange) -> RangeMap<u64> {
        let mut forgotten = RangeMap::default();
        self.lineage_of(stream).into_iter().for_each(|it| forgotten.copy(range, &it.forgotten_producers));
        for (hashes, id) in
            self.effects().producers.forgotten.get(&stream).iter().flat_map(|it| it.within(range))
        {
            forgotten.raise(hashes, *id);
        }
        forgotten
    }

    /// For each of these hashes, how things stood when writes last went on after a loss.
    pub fn last_loss(&self, stream: StreamId, range: HashRange) -> RangeMap<LastLoss> {
        let mut losses = RangeMap::default();
        self.effects().producers.last_loss.get(&stream).into_iter().for_each(|all| losses.copy(range, all));
        losses
    }
}
