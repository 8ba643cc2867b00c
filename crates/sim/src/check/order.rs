//! P2: a key's records have one order, and it agrees with the order of their writes.
//!
//! Every reader sees the same order because each record has one offset ([`super::saved`]) and each
//! reader delivers each key's offsets rising and without gaps ([`super::checkpoints`]). What is left to
//! check here is that offsets agree with what the writers saw.

use std::collections::BTreeMap;

use tidelog_protocol::{FastMap, StreamId};

use super::{Checked, Checker};
use crate::history::{Place, Van, WriteId};
use crate::require;

type VanLog = Vec<(Place, WriteId)>;

impl Checker {
    /// Each van's stored writes in each stream, by offset.
    pub(super) fn logs_by_van(&self) -> BTreeMap<(Option<StreamId>, Van), VanLog> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for (id, write, place) in self.history.stored() {
            logs.entry((self.lineage.stream_of(place.partition), write.reading.van))
                .or_default()
                .push((place, id));
        }
        logs.values_mut().for_each(|log| log.sort_by_key(|(place, _)| place.offset));
        logs
    }

    pub(super) fn check_order_of_writes(&self) -> Checked {
        for ((_, van), log) in self.logs_by_van() {
            for [(earlier, _), (later, _)] in log.array_windows() {
                let rises = earlier.offset < later.offset && earlier.partition <= later.partition;
                require!(Order, rises, "{van} has records at {earlier} and at {later}");
            }
            let mut youngest = WriteId(0);
            let mut last_of_producer = FastMap::default();
            for &(place, id) in &log {
                let write = &self.history[id];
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
