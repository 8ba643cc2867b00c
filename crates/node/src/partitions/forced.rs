//! This node's part in a forced seal.
//!
//! A condemned partition has no replica here, ever again. Its log is only read: first to tell the
//! controller what it holds, and then, if the chosen ending is in it, to make the sealed file.

use tidelog_control::{Map, Remains, Standing};
use tidelog_protocol::{LogId, PartitionId};
use tidelog_replica::SurvivingLog;
use tidelog_storage::Store;

use super::Partitions;
use crate::context::Context;

impl Partitions {
    /// Acts on the map for a condemned partition that is placed here, and has no file here yet.
    pub(super) fn reconcile_condemned(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        self.unhost(id, cx);
        let Some((spec, _)) = self.spec_of(id, map, cx) else { return };
        let store = &mut cx.store;
        let Standing::Sealed(partition) = map.standing(id) else {
            let survivor = SurvivingLog::read(&spec, u64::MAX, store);
            let (start, is_sealed, ending) = (survivor.start(), survivor.is_sealed(), survivor.ending());
            let remains = Remains { partition: id, start, is_sealed, ending };
            self.remains.insert(id, (store.written(), remains));
            return;
        };
        let last_index = partition.ending.map_or(0, |ending| ending.position.index);
        if last_index == 0 && store.log(LogId::Partition(id)).last_index() > 0 {
            // No log survived, so there is no file to fetch: every holder makes an empty one.
            store.remove(LogId::Partition(id));
        }
        if !SurvivingLog::read(&spec, last_index, store).finalize(partition, store) {
            self.files.fetch(id, map);
        }
    }

    /// What to tell the controller. It waits until a restart could neither lose nor change it.
    pub fn durable_remains(&self, store: &Store) -> Vec<Remains> {
        let durable = self.remains.values().filter(|(write, _)| *write <= store.durable());
        durable.map(|(_, remains)| *remains).collect()
    }
}
