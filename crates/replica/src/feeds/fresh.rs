//! The blocks that a partition has just committed, and each reader's part of them.
//!
//! A block is sorted by hash, so a reader's part is a few slices of it, and costs the node nothing for each record. A reader
//! that cannot take all of its part gets a page with the first records, and the rest from storage.

use std::cell::Cell;
use std::ops::Range;

use smallvec::SmallVec;
use tidelog_block::{Block, RememberedShapes, Slicer};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::{Network, Pressure};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::wire::{Contents, Parcel};
use tidelog_protocol::{HashRange, Instant, Offset, PartitionId, StreamId, marks};

use super::Scratch;
use super::packing::{Packing, is_mostly_plain};
use super::preparing::Parcels;
use super::subscriber::{Key, Subscriber};
use crate::CommittedBlock;

/// What one push may queue for all its readers together. Those that it does not reach catch up in turn.
const MAX_PUSH_BYTES: Threshold = Threshold::new("a push", 256, 32 << 20);
/// The same, of the records that it sorts for them. A reader with little credit is sent few of its own.
const MAX_SORTED_RECORDS: usize = 1 << 20;
/// A push goes through about so many bytes of records, and leaves the rest to storage. It keeps all that it unpacks until its end, and a
/// reader with no records there uses no credit. A follower that catches up can commit gigabytes in one turn.
const MAX_FRESH_BYTES: Threshold = Threshold::new("fresh blocks", 256, 16 << 20);
/// Looking at so many hashes takes about as long as sorting one record.
const SCANS_A_SORT: usize = 32;

/// All that a reader's next parcel depends on, beside the blocks.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Order {
    pub key: Key,
    pub partition: PartitionId,
    pub range: HashRange,
    /// Where its last page ended.
    pub told: Offset,
    pub next: Offset,
    pub stream: Option<StreamId>,
    /// The parcel takes no more blocks once it uses this much.
    pub enough_credit: usize,
    pub most_credit: usize,
    pub is_worth_packing: bool,
    pub shapes: RememberedShapes,
}

/// A parcel that has been made, with its bytes, and the shapes that its reader will then have.
pub(super) struct Filled<'a> {
    pub parcel: Parcel,
    pub bytes: &'a [u8],
    pub shapes: RememberedShapes,
}

pub(super) struct Fresh<'a> {
    partition: PartitionId,
    offsets: Range<Offset>,
    blocks: SmallVec<[(&'a Block, Option<Slicer<'a>>); 2]>,
    sent_bytes: Cell<usize>,
    scans: Cell<usize>,
}

impl<'a> Fresh<'a> {
    /// `None` unless the blocks follow each other in one partition. A replica that starts over replays those that it has given before.
    pub fn new(blocks: &'a [CommittedBlock]) -> Option<Self> {
        let (mut bytes, mut count) = (0, 0);
        while count < blocks.len() && bytes < MAX_FRESH_BYTES.get() {
            (bytes, count) = (bytes + blocks[count].record_bytes(), count + 1);
        }
        let blocks = &blocks[..count];
        let offsets = blocks.first()?.first_offset()..blocks.last()?.end_offset();
        let follows = |a: &CommittedBlock, b: &CommittedBlock| {
            a.partition() == b.partition() && a.end_offset() == b.first_offset()
        };
        blocks.is_sorted_by(follows).then(|| Self {
            partition: blocks[0].partition(),
            offsets,
            blocks: blocks.iter().map(|block| (&**block, Slicer::new(block))).collect(),
            sent_bytes: Cell::new(0),
            scans: Cell::new(0),
        })
    }

    /// Whether they have the record at `offset` of `partition`. A reader that wants any other is served from storage.
    pub fn have(&self, partition: PartitionId, offset: Offset) -> bool {
        partition == self.partition && self.offsets.contains(&offset)
    }

    /// Whether no more should be sent. The readers that are left queue for reads, and so get the room that comes free in turn.
    pub fn is_spent(&self, net: &dyn Network) -> bool {
        net.pressure() >= Pressure::Full
            || self.sent_bytes.get() >= MAX_PUSH_BYTES.get()
            || self.scans.get() >= MAX_SORTED_RECORDS * SCANS_A_SORT
    }

    /// Sends a subscriber that has reached these blocks as much of them as it can take.
    pub fn push_to(
        &self,
        now: Instant,
        subscriber: &mut Subscriber,
        (prepared, scratch): (&mut Parcels, &mut Scratch),
        net: &mut dyn Network,
    ) -> Result<(), Malformed> {
        while self.have(subscriber.partition, subscriber.next)
            && subscriber.can_take_more(now, net)
            && !self.is_spent(net)
        {
            let order = subscriber.order(net);
            let sent_bytes = if subscriber.wants_a_header() {
                self.send_first_records(now, self.unsent(&order)[0].0, subscriber, &mut scratch.packing, net)?
            } else if let Some(framed) = prepared.take(&order) {
                marks::reached("a parcel was made ahead");
                subscriber.send_framed(now, framed, net)
            } else if let Some(filled) = self.fill(&order, scratch)? {
                subscriber.send_fresh(now, filled, net)
            } else {
                self.send_first_records(now, self.unsent(&order)[0].0, subscriber, &mut scratch.packing, net)?
            };
            self.sent_bytes.update(|bytes| bytes + sent_bytes);
        }
        Ok(())
    }

    fn unsent(&self, order: &Order) -> &[(&'a Block, Option<Slicer<'a>>)] {
        &self.blocks[self.blocks.partition_point(|(it, _)| it.end_offset() <= order.next)..]
    }

    /// A reader's next parcel, unless not one block fits.
    pub fn fill<'s>(
        &self,
        order: &Order,
        Scratch { parts, packing }: &'s mut Scratch,
    ) -> Result<Option<Filled<'s>>, Malformed> {
        let mut shapes = order.shapes.clone();
        let Some((last, credit)) = self.gather(order, &mut shapes, parts)? else { return Ok(None) };
        shapes.end_parcel();
        let (next, last_saved_at) = (last.end_offset(), last.saved_at());
        let should_pack = order.is_worth_packing && is_mostly_plain(parts, credit);
        let (contents, bytes) = match should_pack.then(|| packing.pack(parts, order.stream)).flatten() {
            Some(packed) => (Contents::PackedParts, packed),
            None => (Contents::Parts, &parts[..]),
        };
        let (from, credit, recalled_shapes) = (order.told, credit as u32, order.shapes.count());
        let parcel =
            Parcel { from, next, last_saved_at, credit, recalled_shapes, contents, ..Parcel::default() };
        Ok(Some(Filled { parcel, bytes, shapes }))
    }

    /// Puts its shares of whole blocks in `parts`. It gives the last of those and the credit that they use, unless not one fits.
    fn gather(
        &self,
        order: &Order,
        shapes: &mut RememberedShapes,
        parts: &mut Vec<u8>,
    ) -> Result<Option<(&'a Block, usize)>, Malformed> {
        parts.clear();
        let (mut last, mut credit) = (None, 0);
        for (block, slicer) in self.unsent(order) {
            let Some(slicer) = slicer.as_ref().filter(|_| credit.max(parts.len()) < order.enough_credit)
            else {
                break;
            };
            let share = slicer.share(order.range)?;
            self.scans.update(|scans| scans + share.scanned);
            if credit + share.credit() > order.most_credit {
                break;
            }
            share.put(shapes, parts);
            (last, credit) = (Some(*block), credit + share.credit());
        }
        Ok(last.map(|last| (last, credit)))
    }

    fn send_first_records(
        &self,
        now: Instant,
        block: &Block,
        subscriber: &mut Subscriber,
        packing: &mut Packing,
        net: &mut dyn Network,
    ) -> Result<usize, Malformed> {
        self.scans.update(|scans| scans + block.count() * SCANS_A_SORT);
        let (mut page, mut next) = (subscriber.begin_page(), block.end_offset());
        let sieve = subscriber.sieve().filter(|_| subscriber.wants_a_header());
        for saved in block.read_packed(subscriber.range, subscriber.next)? {
            if sieve.is_some_and(|it| !it.passes(&saved)) {
                continue;
            }
            page.push(&saved);
            if page.plain_bytes() >= subscriber.allowance(net.pressure()) {
                marks::reached("reader ran out of credit");
                next = saved.offset + 1;
                break;
            }
        }
        subscriber.next = next;
        if page.plain_bytes() == 0 {
            return Ok(0);
        }
        Ok(subscriber.send_found(now, (page.finish(next).into_found(), block.saved_at()), packing, net))
    }
}
