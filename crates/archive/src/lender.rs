//! Answering other nodes' requests for bytes.

use tidelog_protocol::{FastMap, NodeId, PartitionId, marks};
use tidelog_storage::{Part, Store, Unavailable};

use crate::message::{Message, Outbox};

/// Bounds the memory and the disk time that other nodes' repairs take from this one.
const MAX_READS: usize = 8;

#[derive(Default)]
pub struct Lender {
    reading: FastMap<u64, (NodeId, PartitionId, Part)>,
    last_ticket: u64,
}

impl Lender {
    pub fn on_ask(
        &mut self,
        from: NodeId,
        partition: PartitionId,
        part: Part,
        store: &mut Store,
        out: &mut Outbox,
    ) {
        let request = (from, partition, part);
        if self.reading.values().any(|reading| *reading == request) {
            return;
        }
        if self.reading.len() == MAX_READS {
            marks::reached("archive: too busy to lend");
            return out.push((from, Message::Decline(partition, part)));
        }
        self.last_ticket += 1;
        self.reading.insert(self.last_ticket, request);
        store.lend(self.last_ticket, partition, part);
    }

    pub fn on_read(&mut self, ticket: u64, result: Result<bytes::Bytes, Unavailable>, out: &mut Outbox) {
        let Some((to, partition, part)) = self.reading.remove(&ticket) else { return };
        let answer =
            result.map_or(Message::Decline(partition, part), |bytes| Message::Give(partition, part, bytes));
        out.push((to, answer));
    }
}
