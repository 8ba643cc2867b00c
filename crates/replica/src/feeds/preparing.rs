//! Making a partition's parcels in a task, while the node serves other partitions' readers.
//!
//! A parcel is a pure function of the blocks and the reader's [`Order`]. So one that was made ahead is sent only if the reader's
//! order is still the same when its turn comes, and otherwise it is made again.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use tidelog_block::RememberedShapes;
use tidelog_protocol::Offset;
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::work::Task;

use super::Scratch;
use super::fresh::{Filled, Fresh, Order};
use super::packing::Packing;
use crate::CommittedBlock;

/// No limit counts parcels until they are sent. So a turn prepares those of only so many bytes of records,
pub(super) const MOST_BYTES_A_TURN: Threshold = Threshold::new("prepared parcels", 2 << 10, 4 << 20);
/// for so many of each partition's readers,
const MOST_ORDERS: usize = 64;
/// and stops once they come to so many times the records.
const MOST_COPIES: usize = 3;

/// The parcels of one push, in the order of their subscribers.
#[derive(Default)]
pub(super) struct Parcels(VecDeque<(Order, Option<Framed>)>);

/// A parcel as it is sent. Its `frame` is empty if the blocks have nothing for its reader.
pub(super) struct Framed {
    pub next: Offset,
    pub credit: usize,
    pub frame: Bytes,
    pub shapes: RememberedShapes,
}

pub(super) struct Prepared {
    pub blocks: Vec<CommittedBlock>,
    pub parcels: Parcels,
    pub packing: Packing,
}

impl Parcels {
    /// The `blocks` have so many `bytes` of records.
    pub fn prepare(
        mut self,
        (mut blocks, bytes): (Vec<CommittedBlock>, usize),
        orders: impl Iterator<Item = Order>,
        packing: Packing,
    ) -> Task<Prepared> {
        thread_local!(static PARTS: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        self.0.extend(orders.take(MOST_ORDERS).map(|order| (order, None)));
        Task::spawn(bytes, move || {
            let mut scratch = Scratch { parts: PARTS.take(), packing };
            Fresh::new(&blocks).inspect(|fresh| self.make(fresh, MOST_COPIES * bytes, &mut scratch));
            PARTS.set(scratch.parts);
            // This thread's next task then gets the same memory, which is in its cache.
            if self.0.len() < MOST_ORDERS && self.0.iter().all(|(_, framed)| framed.is_some()) {
                blocks.iter_mut().for_each(|block| block.forget_unpacked());
            }
            Prepared { blocks, parcels: self, packing: scratch.packing }
        })
    }

    fn make(&mut self, fresh: &Fresh<'_>, mut room_bytes: usize, scratch: &mut Scratch) {
        for (order, framed) in &mut self.0 {
            if room_bytes > 0
                && fresh.have(order.partition, order.next)
                && let Ok(Some(Filled { parcel, bytes, shapes })) = fresh.fill(order, scratch)
            {
                let (next, credit) = (parcel.next, parcel.credit as usize);
                let frame =
                    if bytes.is_empty() { Bytes::new() } else { parcel.frame_with(bytes, order.key.1) };
                *framed = Some(Framed { next, credit, frame, shapes });
                room_bytes = room_bytes.saturating_sub(credit);
            }
        }
    }

    /// The parcel for exactly this order. Those of earlier subscribers are dropped.
    pub fn take(&mut self, order: &Order) -> Option<Framed> {
        let mut so_far = std::iter::from_fn(|| self.0.pop_front_if(|(it, _)| it.key <= order.key));
        so_far.find(|(it, _)| it == order)?.1
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
