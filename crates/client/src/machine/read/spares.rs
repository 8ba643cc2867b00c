//! Memory for pages, used again once the application has dropped their records.
//!
//! A reader of history fills its buffer and empties it a hundred times a second. The system's allocator gives that
//! memory back to the kernel each time, and faulting it in again cost more than reading the sockets did. So each reader
//! keeps its large buffers.
//!
//! Small ones are kept by the thread, for all its readers. The last that was dropped is still in the cache, where an
//! allocator's next block is not.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use tidelog_block::{RememberedShapes, open_parcel_in};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::frame_buffer::SHARED_FROM_BYTES;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{NodeFrame, Parcel, Push};
use tidelog_protocol::{HashRange, Instant, Page};

/// A thread keeps buffers whose sizes are powers of two below this one, and no more than so much in all.
const WARM_SIZES: usize = 17;
const MOST_WARM_BYTES: usize = 512 << 10;

thread_local!(static WARM: RefCell<Warm> = RefCell::default());

#[derive(Default)]
struct Warm {
    by_size: [Vec<Vec<u8>>; WARM_SIZES],
    bytes: usize,
}

impl Warm {
    /// `None` if so many `bytes` are too many for it.
    fn take(&mut self, bytes: usize) -> Option<Vec<u8>> {
        let bytes = bytes.next_power_of_two();
        let kept = self.by_size.get_mut(bytes.ilog2() as usize)?.pop();
        Some(kept.inspect(|_| self.bytes -= bytes).unwrap_or_else(|| Vec::with_capacity(bytes)))
    }

    /// Takes the buffer's memory, if there is room.
    fn keep(&mut self, buffer: &mut Vec<u8>) {
        let bytes = buffer.capacity();
        if bytes.is_power_of_two()
            && self.bytes + bytes <= MOST_WARM_BYTES
            && let Some(kept) = self.by_size.get_mut(bytes.ilog2() as usize)
        {
            kept.push(std::mem::take(buffer));
            self.bytes += bytes;
        }
    }
}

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

    /// The page that a parcel and its bytes stand for.
    pub fn open(
        &mut self,
        now: Instant,
        parcel: (&Parcel, &[u8]),
        reader: (HashRange, &mut RememberedShapes),
    ) -> Result<Page, Malformed> {
        let room = |bytes| if bytes == 0 { Vec::new() } else { self.take(bytes) };
        let page = open_parcel_in(parcel, reader, room, |buffer| self.lend(buffer))?;
        self.is_large(now, page.bytes.len());
        Ok(page)
    }

    /// The spares are dropped once no page has been large for a while.
    fn is_large(&mut self, now: Instant, bytes: usize) -> bool {
        if bytes >= SHARED_FROM_BYTES.get() {
            self.used_at = now;
        } else if now - self.used_at >= RECENT {
            (self.shelf, self.used_at) = (Arc::default(), Instant::NEVER);
        }
        bytes >= SHARED_FROM_BYTES.get()
    }

    /// The reader's limit counts a page's length, so one gets no buffer that is far larger.
    fn take(&self, bytes: usize) -> Vec<u8> {
        let fits = |spare: &Vec<u8>| (bytes..2 * bytes).contains(&spare.capacity());
        let own =
            (bytes >= SHARED_FROM_BYTES.get()).then(|| self.shelf.lock().ok()?.pop()).flatten().filter(fits);
        let spare = own.or_else(|| WARM.with_borrow_mut(|warm| warm.take(bytes)));
        let mut buffer = spare.unwrap_or_else(|| Vec::with_capacity(bytes / 8 * 9));
        buffer.clear();
        buffer
    }

    fn lend(&self, buffer: Vec<u8>) -> Bytes {
        let shelf =
            if buffer.len() >= SHARED_FROM_BYTES.get() { Arc::downgrade(&self.shelf) } else { Weak::new() };
        Bytes::from_owner(Loan { buffer, shelf })
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        _ = WARM.try_with(|warm| warm.borrow_mut().keep(&mut self.buffer));
        if self.buffer.capacity() > 0
            && let Some(shelf) = self.shelf.upgrade()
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

    #[test]
    fn readers_on_one_thread_share_small_buffers_up_to_a_limit() {
        let page = |bytes| Spares::default().lend(Spares::default().take(bytes));
        let address = page(3000).as_ptr();
        assert_eq!(page(4000).as_ptr(), address);
        drop(Vec::from_iter((0..1000).map(|_| page(4000))));
        assert_eq!(WARM.with_borrow(|warm| warm.bytes), MOST_WARM_BYTES);
    }

    #[test]
    fn a_parcel_is_found_in_its_frame() {
        let (parcel, id) = (Parcel { from: 1, next: 2, credit: 3, ..Parcel::default() }, SubscriptionId(4));
        let body =
            codec::encode(&NodeFrame::Push(id, Push::Parcel(Parcel { bytes: "parts".into(), ..parcel })));
        assert_eq!(Parcel::in_frame(&body), Some((id, parcel, &b"parts"[..])));
        assert_eq!(Parcel::in_frame(&codec::encode(&frame(1))), None);
    }
}
