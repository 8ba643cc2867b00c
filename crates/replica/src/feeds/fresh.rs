//! The blocks that a partition has just committed, and each reader's part of them.
//!
//! A block is sorted by hash, so a reader's part is a few slices of it, and costs the node nothing for each record. A reader
//! that cannot take all of its part gets a page with the first records, and the rest from storage.

use std::cell::Cell;
use std::ops::Range;

use smallvec::SmallVec;
use tidelog_block::{Block, Slicer};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::{Network, Pressure};
use tidelog_protocol::{Instant, Offset, marks};

use super::Scratch;
use super::packing::Packing;
use super::subscriber::Subscriber;

/// What one push may queue for all its readers together. Those that it does not reach catch up in turn.
const MAX_PUSH_BYTES: usize = 32 << 20;
/// The same, of the records that it sorts for them. A reader with little credit is sent few of its own.
const MAX_SORTED_RECORDS: usize = 1 << 20;
/// Looking at so many hashes takes about as long as sorting one record.
const SCANS_A_SORT: usize = 32;

pub(super) struct Fresh<'a> {
    offsets: Range<Offset>,
    blocks: SmallVec<[(&'a Block, Option<Slicer<'a>>); 2]>,
    sent_bytes: Cell<usize>,
    scans: Cell<usize>,
}

impl<'a> Fresh<'a> {
    /// `None` unless the blocks follow each other. A replica that starts over replays those that it has given before.
    pub fn new(blocks: &'a [Block]) -> Option<Self> {
        let offsets = blocks.first()?.first_offset()..blocks.last()?.end_offset();
        blocks.is_sorted_by(|a, b| a.end_offset() == b.first_offset()).then(|| Self {
            offsets,
            blocks: blocks.iter().map(|block| (block, Slicer::new(block))).collect(),
            sent_bytes: Cell::new(0),
            scans: Cell::new(0),
        })
    }

    /// Whether no more should be sent. The readers that are left queue for reads, and so get the room that comes free in turn.
    pub fn is_spent(&self, net: &dyn Network) -> bool {
        net.pressure() >= Pressure::Full
            || self.sent_bytes.get() >= MAX_PUSH_BYTES
            || self.scans.get() >= MAX_SORTED_RECORDS * SCANS_A_SORT
    }

    /// Sends a subscriber that has reached these blocks as much of them as it can take.
    pub fn push_to(
        &self,
        now: Instant,
        subscriber: &mut Subscriber,
        scratch: &mut Scratch,
        net: &mut dyn Network,
    ) -> Result<(), Malformed> {
        while self.offsets.contains(&subscriber.next) && subscriber.can_take_more(net) && !self.is_spent(net)
        {
            let unsent =
                &self.blocks[self.blocks.partition_point(|(it, _)| it.end_offset() <= subscriber.next)..];
            let sent_bytes = match self.gather(unsent, subscriber, net.pressure(), &mut scratch.parts)? {
                Some(gathered) => subscriber.send_parts(now, gathered, scratch, net),
                None => self.send_first_records(now, unsent[0].0, subscriber, &mut scratch.packing, net)?,
            };
            self.sent_bytes.update(|bytes| bytes + sent_bytes);
        }
        Ok(())
    }

    /// Puts its shares of whole blocks in `parts`. It gives where they end and the credit that they use, unless not one fits.
    fn gather(
        &self,
        blocks: &[(&Block, Option<Slicer>)],
        subscriber: &Subscriber,
        pressure: Pressure,
        parts: &mut Vec<u8>,
    ) -> Result<Option<(Offset, usize)>, Malformed> {
        parts.clear();
        let (mut next, mut credit) = (None, 0);
        for (block, slicer) in blocks {
            let Some(slicer) = slicer.as_ref().filter(|_| credit < subscriber.allowance(pressure)) else {
                break;
            };
            let share = slicer.share(subscriber.range)?;
            self.scans.update(|scans| scans + share.scanned);
            if credit + share.credit() > subscriber.parcel_allowance(pressure) {
                break;
            }
            share.put(parts);
            (next, credit) = (Some(block.end_offset()), credit + share.credit());
        }
        Ok(next.map(|next| (next, credit)))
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
        for saved in block.read(subscriber.range, subscriber.next)? {
            page.push_saved(&saved);
            if page.bytes() >= subscriber.allowance(net.pressure()) {
                marks::reached("reader ran out of credit");
                next = saved.offset + 1;
                break;
            }
        }
        subscriber.next = next;
        Ok(if page.bytes() > 0 { subscriber.send_records(now, page.finish(next), packing, net) } else { 0 })
    }
}
