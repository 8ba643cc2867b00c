//! Where a shipped log must end, so that it agrees with the rest of its cut.
//!
//! Logs are marked after the cut's instant, so they may go on past it. That does no harm, unless an entry rests on something that the
//! cut's map or shards lack. Above all, a commit's marker would deliver a job's output whose offsets the cut does not have.

use tidelog_control::{COORDINATOR_SHARDS, Map, Standing};
use tidelog_protocol::{PartitionId, TransactionId, TransactionRun};
use tidelog_replica::Doings;
use tidelog_storage::Entry;
use tidelog_tiering::Catalogue;

/// What a cut's map and shards had yet to hear of.
pub struct CutBounds<'a> {
    map: &'a Map,
    undecided: Vec<TransactionRun>,
}

impl<'a> CutBounds<'a> {
    /// `map` is the catalogue's.
    pub fn of(catalogue: &Catalogue, map: &'a Map) -> Self {
        let mut undecided = catalogue.undecided();
        for shard in 0..COORDINATOR_SHARDS {
            // A shard that has never answered has decided nothing, for all that the cut knows.
            if undecided.iter().all(|run| run.first.shard() != shard) {
                undecided.push(TransactionRun::from_now_on(TransactionId::new(shard, 0)));
            }
        }
        Self { map, undecided }
    }

    /// Whether a log must end before this entry. One whose seal is in the map is all from before the instant.
    pub fn excludes(&self, partition: PartitionId, entry: &Entry) -> bool {
        if matches!(self.map.standing(partition), Standing::Sealed(_)) {
            return false;
        }
        let Doings { begins_a_transaction, ends, stops_for } = Doings::of(entry);
        let has_transactions = begins_a_transaction || !ends.is_empty();
        stops_for.is_some_and(|id| self.map.intent(id).is_none() && !self.map.has_ended(id))
            || has_transactions && !self.map.knows_of_transactions(self.map.stream_of(partition))
            || ends.iter().any(|id| self.undecided.iter().any(|run| run.contains(*id)))
    }
}
