//! The bytes of pending records. Those that were submitted together lie end to end, in one *lot*.
//!
//! With an allocation for each, every record would be on another page of memory, and finding a page costs more than all else
//! that is done for a small record. The price is that one record which waits keeps its whole lot. So once lots hold too much
//! that is settled, the records that are left are [moved out](Encoded::move_out).

use std::ops::Range;
use std::sync::Arc;

/// A lot takes no more records once it is this big.
const FULL_BYTES: usize = 60 << 10;
/// Enough for the sends of one round trip.
const MOST_SPARES: usize = 4;

type Lot = Arc<Vec<u8>>;

/// Where one record's encoding is.
#[derive(Debug)]
pub(super) enum Encoded {
    /// In [`Lots::open`].
    Open(Range<u32>),
    Shared(Lot, Range<u32>),
    Own(Box<[u8]>),
}

impl Encoded {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Open(_) => unreachable!("a lot is closed before its records are placed"),
            Self::Shared(lot, place) => &lot[place.start as usize..place.end as usize],
            Self::Own(bytes) => bytes,
        }
    }

    /// Gives it memory of its own.
    #[inline]
    pub fn move_out(&mut self) {
        if let Self::Shared(..) = self {
            *self = Self::Own(self.bytes().into());
        }
    }

    /// Its bytes, to be changed. `open` is the lot that is being filled.
    #[inline]
    pub fn bytes_mut<'a>(&'a mut self, open: &'a mut [u8]) -> &'a mut [u8] {
        self.move_out();
        match self {
            Self::Open(place) => &mut open[place.start as usize..place.end as usize],
            Self::Shared(..) => unreachable!("it has been moved out"),
            Self::Own(bytes) => bytes,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Lots {
    /// The one that is being filled.
    pub open: Vec<u8>,
    /// Nothing else refers to these.
    spares: Vec<Lot>,
    /// At least the memory of the closed lots that records refer to.
    held_bytes: usize,
}

impl Lots {
    /// Has `encode` append a record of at most so many bytes to the open lot.
    #[inline]
    pub fn add<T>(&mut self, most_bytes: usize, encode: impl FnOnce(&mut Vec<u8>) -> T) -> (Encoded, T) {
        let start = self.open.len();
        if start + most_bytes < FULL_BYTES {
            self.open.reserve(most_bytes)
        } else {
            self.open.reserve_exact(most_bytes)
        }
        let made = encode(&mut self.open);
        (Encoded::Open(start as u32..self.open.len() as u32), made)
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.open.len() >= FULL_BYTES
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Closes the open lot. `records` must be all that are in it.
    pub fn close<'a>(&mut self, records: impl Iterator<Item = &'a mut Encoded>) {
        let mut lot = self.spares.pop().unwrap_or_default();
        let bytes = Arc::get_mut(&mut lot).expect("nothing else refers to a spare");
        std::mem::swap(bytes, &mut self.open);
        self.open.clear();
        if bytes.capacity() > 4 * bytes.len() {
            bytes.shrink_to_fit();
        }
        self.held_bytes += bytes.capacity();
        for record in records {
            if let Encoded::Open(place) = record {
                *record = Encoded::Shared(lot.clone(), place.clone());
            }
        }
    }

    /// The record is settled. If it was its lot's last, that can be filled again.
    #[inline]
    pub fn release(&mut self, record: Encoded) {
        if let Encoded::Shared(lot, _) = record
            && Arc::strong_count(&lot) == 1
        {
            self.held_bytes -= lot.capacity();
            if self.spares.len() < MOST_SPARES && lot.capacity() <= 2 * FULL_BYTES {
                self.spares.push(lot);
            }
        }
    }

    /// For a pool that is idle. A process may have tens of thousands.
    pub fn drop_spares(&mut self) {
        self.spares.clear();
        self.open.shrink_to_fit();
    }

    /// Every record has been moved out.
    pub fn on_emptied(&mut self) {
        self.held_bytes = 0;
    }
}
