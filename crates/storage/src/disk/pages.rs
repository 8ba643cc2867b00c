//! Memory for writes that bypass the page cache.
//!
//! The device fetches such a write straight from the caller's pages. Ordinary ones are scattered, so it is given a
//! list with an item for every 4 KiB. A huge page is one item, and the disks that we measured took that much faster.

use memmap2::MmapMut;

use super::PAGE_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A node whose writes are all smaller than this has no use for a huge page.
const LEAST_HUGE_BYTES: usize = 64 << 10;

/// A buffer that starts on a page boundary, and grows as needed.
#[derive(Default)]
pub struct Pages {
    ordinary: Vec<u8>,
    huge: Option<MmapMut>,
    bytes: usize,
}

impl Pages {
    /// The most that it can give without growing.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// So many bytes, which may hold anything.
    pub fn get(&mut self, bytes: usize, may_be_huge: bool) -> &mut [u8] {
        if bytes > self.bytes {
            let bytes = bytes * 5 / 4;
            let huge = (may_be_huge && bytes >= LEAST_HUGE_BYTES).then(|| map_huge_pages(bytes)).flatten();
            let ordinary = vec![0; if huge.is_some() { 0 } else { bytes + PAGE_BYTES }];
            *self = Self { ordinary, huge, bytes };
        }
        let (room, alignment) = match &mut self.huge {
            Some(map) => (&mut map[..], HUGE_PAGE_BYTES),
            None => (&mut self.ordinary[..], PAGE_BYTES),
        };
        let start = room.as_ptr().addr().wrapping_neg() % alignment;
        &mut room[start..][..bytes]
    }
}

/// Calls `write` with the same bytes, starting on a page boundary.
pub fn aligned<T>(bytes: &[u8], write: impl FnOnce(&[u8]) -> T) -> T {
    if bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
        return write(bytes);
    }
    let mut pages = Pages::default();
    let copy = pages.get(bytes.len(), false);
    copy.copy_from_slice(bytes);
    write(copy)
}

/// Only part of a mapping is sure to be aligned. The rest is never touched, and so takes no memory.
fn map_huge_pages(bytes: usize) -> Option<MmapMut> {
    let map = MmapMut::map_anon(bytes.next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES).ok()?;
    // A system that refuses gives ordinary pages, which are only slower.
    #[cfg(target_os = "linux")]
    let _ = map.advise(memmap2::Advice::HugePage);
    Some(map)
}

#[test]
fn pages_of_any_size_are_aligned_and_huge_only_if_that_is_allowed_and_worthwhile() {
    for may_be_huge in [false, true] {
        let mut pages = Pages::default();
        for bytes in [PAGE_BYTES, HUGE_PAGE_BYTES, 3 * HUGE_PAGE_BYTES + PAGE_BYTES] {
            let room = pages.get(bytes, may_be_huge);
            assert!(room.as_ptr().addr().is_multiple_of(PAGE_BYTES) && room.len() == bytes);
            assert_eq!(pages.huge.is_some(), may_be_huge && bytes > PAGE_BYTES);
        }
    }
}
