//! What the parts' own tests share.

use std::time::Duration;

use rand::SeedableRng;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Batch, Caller, Tag, Writes};
use tidelog_protocol::{Address, BootId, Instant, NodeId, PartitionId, ProducerId, Random, StreamId, frame};
use tidelog_replica::{PartitionRequest, Task};

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn at(millis: u64) -> Instant {
    Instant(0) + ms(millis)
}

pub fn random() -> Random {
    Random::seed_from_u64(1)
}

pub fn caller(entry_node: NodeId) -> Caller {
    Caller { node: entry_node, boot: BootId(1), conn: ConnId(1), relay: None }
}

pub fn batch(partition: u64) -> Batch<'static> {
    Batch {
        tag: Tag::default(),
        producer: ProducerId(1),
        stream: StreamId(1),
        partition: PartitionId(partition),
        epoch: 0,
        first_seq: 0,
        unsettled: 0,
        numbering: tidelog_protocol::wire::BatchNumbering::FRESH,
        records: b"records",
        shapes: &[],
    }
}

/// A write that has yet to leave `entry_node`.
pub fn write(entry_node: NodeId) -> PartitionRequest {
    PartitionRequest {
        caller: caller(entry_node),
        hops: 0,
        task: Task::Write(Writes::one(ConnId(1), &batch(1))),
    }
}

/// A network that only keeps what is written to it. Connections are numbered as they are dialled or accepted.
#[derive(Default)]
pub struct Recorder(Vec<Option<Vec<u8>>>);

impl Recorder {
    pub fn accept(&mut self) -> ConnId {
        self.0.push(Some(Vec::new()));
        ConnId(self.0.len() as u64 - 1)
    }

    pub fn connections(&self) -> usize {
        self.0.len()
    }

    pub fn is_open(&self, conn: ConnId) -> bool {
        self.0[conn.0 as usize].is_some()
    }

    /// The bodies of the frames written since the last call.
    pub fn take_frames(&mut self, conn: ConnId) -> Vec<Vec<u8>> {
        let (mut bytes, mut bodies) = (self.outbox(conn).map(std::mem::take).unwrap_or_default(), Vec::new());
        while let Some(length) = bytes.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
            bodies.push(bytes.drain(..frame::HEADER_BYTES + length).skip(frame::HEADER_BYTES).collect());
        }
        bodies
    }
}

impl Network for Recorder {
    fn dial(&mut self, _: &Address) -> ConnId {
        self.accept()
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        self.0[conn.0 as usize].as_mut()
    }

    fn backlog(&self, _: ConnId) -> usize {
        0
    }

    fn close(&mut self, conn: ConnId) {
        self.0[conn.0 as usize] = None;
    }
}
