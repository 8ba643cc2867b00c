//! Memory for large pages, used again once the application has dropped their records.
//!
//! A reader of history fills its buffer and empties it a hundred times a second. The system's allocator gives that
//! memory back to the kernel each time, and faulting it in again cost more than reading the sockets did.

use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use tidelog_block::open_parcel;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::frame_buffer::SHARED_FROM_BYTES;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{NodeFrame, Parcel, Push};
use tidelog_protocol::{HashRange, Instant, Page};

/// A page's first record has its whole time, which a parcel's credit does not count.
const FIRST_TIME_BYTES: usize = 16;

type Shelf = Mutex<Vec<Vec<u8>>>;

/// There are never more of them than were once in use together.
#[derive(Debug, Default)]
pub(super) struct Spares {
    shelf: Arc<Shelf>,
    used_at: Instant,
}

struct Loan {
    buffer: Vec<u8>,
    shelf: Weak<Shelf>,
}

impl Spares {
    /// The frame in `body`, if it is a large page.
    pub fn decode(&mut self, now: Instant, body: &[u8]) -> Option<NodeFrame> {
        let (id, page, records) = self.is_large(now, body.len()).then(|| NodeFrame::page_in(body))??;
        let mut buffer = self.take(records.len());
        buffer.extend_from_slice(records);
        Some(NodeFrame::Push(id, Push::Page(Page { bytes: self.lend(buffer), ..page })))
    }

    /// The page that a parcel stands for.
    pub fn open(&mut self, now: Instant, parcel: &Parcel, hashes: HashRange) -> Result<Page, Malformed> {
        let bytes = Parcel::MAX_CREDIT.min(parcel.credit as usize);
        let is_large = self.is_large(now, bytes);
        let buffer = if is_large { self.take(bytes) } else { Vec::with_capacity(bytes + FIRST_TIME_BYTES) };
        open_parcel(parcel, hashes, buffer, |mut buffer| {
            // The reader's limit counts a page's length, and most of a parcel may have been for other readers.
            buffer.shrink_to(2 * buffer.len());
            if is_large { self.lend(buffer) } else { buffer.into() }
        })
    }

    /// The spares are dropped once no page has been large for a while.
    fn is_large(&mut self, now: Instant, bytes: usize) -> bool {
        if bytes >= SHARED_FROM_BYTES {
            self.used_at = now;
        } else if now - self.used_at >= RECENT {
            (self.shelf, self.used_at) = (Arc::default(), Instant::NEVER);
        }
        bytes >= SHARED_FROM_BYTES
    }

    /// The reader's limit counts a page's length, so one gets no buffer that is far larger.
    fn take(&self, bytes: usize) -> Vec<u8> {
        let spare = self.shelf.lock().ok().and_then(|mut shelf| shelf.pop());
        let fits = |spare: &Vec<u8>| (bytes..2 * bytes).contains(&spare.capacity());
        let mut buffer = spare.filter(fits).unwrap_or_else(|| Vec::with_capacity(bytes / 8 * 9));
        buffer.clear();
        buffer
    }

    fn lend(&self, buffer: Vec<u8>) -> Bytes {
        Bytes::from_owner(Loan { buffer, shelf: Arc::downgrade(&self.shelf) })
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Some(shelf) = self.shelf.upgrade()
            && let Ok(mut shelf) = shelf.lock()
        {
            shelf.push(std::mem::take(&mut self.buffer));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::codec;
    use tidelog_protocol::wire::SubscriptionId;

    use super::*;

    fn frame(byte: u8) -> NodeFrame {
        let page = Page {
            from: 300,
            next: 70_000,
            last_saved_at: tidelog_protocol::Timestamp(9),
            bytes: vec![byte; 100_000].into(),
        };
        NodeFrame::Push(SubscriptionId(1 << 40), Push::Page(page))
    }

    #[test]
    fn memory_is_used_again_only_once_it_is_dropped_and_is_not_kept_for_ever() {
        let mut spares = Spares::default();
        let mut decode = |byte| spares.decode(Instant(0), &codec::encode(&frame(byte))).unwrap();
        let (kept, dropped) = (decode(1), decode(2));
        drop(dropped);
        assert_eq!([kept, decode(3)], [frame(1), frame(3)]);
        assert_eq!(spares.shelf.lock().unwrap().len(), 2);

        assert_eq!(spares.decode(Instant(0) + RECENT, &codec::encode(&NodeFrame::Pong)), None);
        assert!(spares.shelf.lock().unwrap().is_empty());
    }
}
