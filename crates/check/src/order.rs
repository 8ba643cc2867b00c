//! P2: a key's records have one order, and it agrees with the order of their writes.
//!
//! Every reader sees the same order if each record has one offset, and each reader delivers each key's offsets rising
//! and without gaps. What is left to check here is that offsets agree with what the writers saw.

use std::collections::BTreeMap;

use tidelog_protocol::{FastMap, PartitionId, StreamId};

use crate::{Checked, History, Place, Van, WriteId, require};

type VanLog = Vec<(Place, WriteId)>;

impl<Why> History<Why> {
    /// Each van's stored writes in each stream, by offset.
    pub fn logs_by_van(
        &self,
        stream_of: impl Fn(PartitionId) -> Option<StreamId>,
    ) -> BTreeMap<(Option<StreamId>, Van), VanLog> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for (id, write, place) in self.stored() {
            logs.entry((stream_of(place.partition), write.reading.van)).or_default().push((place, id));
        }
        logs.values_mut().for_each(|log| log.sort_by_key(|(place, _)| place.offset));
        logs
    }

    /// Checks each van's writes in each stream. A history of one stream need not name it.
    pub fn check_order(&self, stream_of: impl Fn(PartitionId) -> Option<StreamId>) -> Checked {
        for ((_, van), log) in self.logs_by_van(stream_of) {
            for [(earlier, _), (later, _)] in log.array_windows() {
                let rises = earlier.offset < later.offset && earlier.partition <= later.partition;
                require!(Order, rises, "{van} has records at {earlier} and at {later}");
            }
            let mut youngest = WriteId(0);
            let mut last_of_producer = FastMap::default();
            for &(place, id) in &log {
                let write = &self[id];
                require!(
                    Order,
                    write.saved_in().is_none() || youngest < write.answered_before,
                    "{id} of {van} was saved before {youngest} began, but comes after it, at {place}"
                );
                youngest = youngest.max(id);
                // A numbered reading is put in order by its number, whichever copy of it is stored.
                if let Some(last) =
                    last_of_producer.insert(write.producer, id).filter(|_| write.reading.key_seq.is_none())
                {
                    require!(
                        Order,
                        last < id,
                        "one producer sent {id} of {van} before {last}, but it comes after, at {place}"
                    );
                }
            }
        }
        Ok(())
    }
}
