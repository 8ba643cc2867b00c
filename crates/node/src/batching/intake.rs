//! The batches that wait at their entry node, sorted by partition.
//!
//! A batch is copied once, still encoded, to the end of its partition's buffer, whose table its rows then go by. From there on it costs nothing of its
//! own until the leader reads it: the buffer is routed, relayed and answered as one request. A partition's probes follow as
//! one more, since they may take another way, and need no room.

use bytes::BytesMut;
use indexmap::IndexMap;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::wire::{EncodedBatch, Rows, Writes};
use tidelog_protocol::{KeyedHasher, PartitionId};

use super::slab::Slab;

/// This much for one partition fills a log entry, and gains nothing by waiting for more.
const FULL_WRITES_BYTES: Threshold = Threshold::new("a partition's full intake", 256, 256 << 10);
/// The memory that all partitions' buffers may take. What is passed on early makes a second entry in every partition.
const FULL_BYTES: Threshold = Threshold::new("a full intake", 512, 2 << 20);
/// Room that a buffer does not use is counted nowhere.
const MOST_USUAL_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Intake {
    buffers: IndexMap<PartitionId, Buffer, KeyedHasher>,
    bytes: usize,
    slab: Slab,
    /// What a buffer starts with. Growing one would copy it several times in each interval.
    usual_bytes: usize,
    has_urgent: bool,
    /// These go in this turn, ahead of what their partitions have been sent since.
    closed: Vec<Writes>,
}

struct Buffer {
    encoded: BytesMut,
    rows: Rows,
    probes: BytesMut,
    may_wait: bool,
}

impl Buffer {
    /// With plain values.
    fn bytes(&self) -> usize {
        self.encoded.len() + self.rows.saved_bytes + self.probes.len()
    }

    fn held_bytes(&self) -> usize {
        self.encoded.len() + self.probes.len()
    }

    fn into_writes(self, partition: PartitionId) -> impl Iterator<Item = Writes> {
        let parts = [(self.encoded, self.rows), (self.probes, Rows::default())].into_iter();
        parts.filter(|(part, _)| !part.is_empty()).map(move |(part, rows)| Writes {
            partition,
            encoded: part.freeze(),
            rows,
        })
    }
}

impl Intake {
    /// Takes a batch and its encoding. `may_wait` is asked once for each buffer.
    #[inline(always)]
    pub fn add(
        &mut self,
        conn: ConnId,
        (batch, encoded): (EncodedBatch<'_>, &[u8]),
        may_wait: impl FnOnce() -> bool,
    ) -> Result<(), Malformed> {
        // A slot writer's questions keep their place among its batches.
        if batch.is_probe() && batch.numbering.is_for_a_slot() {
            self.close(batch.partition);
            self.closed.push(Writes::one(conn, &batch.decoded().probe()));
            return Ok(());
        }
        if self.buffers.is_empty() {
            self.slab.rewind();
        }
        let buffer = self.buffers.entry(batch.partition).or_insert_with(|| Buffer {
            encoded: BytesMut::new(),
            rows: Rows::default(),
            probes: BytesMut::new(),
            may_wait: may_wait(),
        });
        let bytes_before = buffer.held_bytes();
        let part = if batch.is_probe() { &mut buffer.probes } else { &mut buffer.encoded };
        let (before, most_bytes) = (part.len(), Writes::MOST_CONN_BYTES + encoded.len());
        if part.capacity() - before < most_bytes {
            self.slab
                .grow(part, if batch.is_probe() { most_bytes } else { most_bytes.max(self.usual_bytes) });
        }
        Writes::append(conn, encoded, part);
        let records_at = part.len() - batch.records.len();
        buffer.rows.adopt(&batch, &mut part[records_at..]).inspect_err(|_| part.truncate(before))?;
        self.bytes += buffer.held_bytes() - bytes_before;
        self.has_urgent |= !buffer.may_wait;
        if buffer.bytes() >= FULL_WRITES_BYTES.get() || buffer.rows.is_nearly_full() {
            self.close(batch.partition);
        }
        Ok(())
    }

    fn close(&mut self, partition: PartitionId) {
        if let Some(buffer) = self.buffers.swap_remove(&partition) {
            self.bytes -= buffer.held_bytes();
            self.closed.extend(buffer.into_writes(partition));
        }
    }

    /// These partitions now have a reason not to wait.
    pub fn hurry(&mut self, is_urgent: impl Fn(PartitionId) -> bool) {
        for (_, buffer) in self.buffers.iter_mut().filter(|(partition, _)| is_urgent(**partition)) {
            (buffer.may_wait, self.has_urgent) = (false, true);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.buffers.is_empty() && self.closed.is_empty()
    }

    /// Whether some of it should go at once.
    pub fn has_urgent(&self) -> bool {
        self.has_urgent || !self.closed.is_empty() || self.bytes >= FULL_BYTES.get()
    }

    /// All of it if it `is_due`, and otherwise what should not wait. Each partition's are in order.
    pub fn take(&mut self, is_due: bool) -> Vec<Writes> {
        let takes_all = is_due || self.bytes >= FULL_BYTES.get();
        if takes_all && !self.buffers.is_empty() {
            self.usual_bytes = MOST_USUAL_BYTES.min(self.bytes / self.buffers.len() * 3 / 2);
        }
        let mut taken = std::mem::take(&mut self.closed);
        if std::mem::take(&mut self.has_urgent) || takes_all {
            taken.reserve(if takes_all { self.buffers.len() } else { 0 });
            for (partition, buffer) in self.buffers.extract_if(.., |_, it| takes_all || !it.may_wait) {
                self.bytes -= buffer.held_bytes();
                taken.extend(buffer.into_writes(partition));
            }
        }
        taken
    }
}
