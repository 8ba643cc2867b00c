//! Memory for writes that bypass the page cache.
//!
//! The device fetches such a write straight from the caller's pages. Ordinary ones are scattered, so it is given a
//! list with an item for every 4 KiB. A huge page is one item, and the disks that we measured took that so much
//! faster that it repays a copy.

use std::sync::Mutex;

use memmap2::MmapMut;

use super::{PAGE_BYTES, lock};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Each is held for a write and not for its sync, so this is enough to keep a disk busy.
const MOST_HUGE_PAGES: usize = 8;
/// A node with no more memory than this has none to spare.
const TIGHT_MEMORY_BYTES: usize = 256 << 20;

/// Huge pages, which are mapped as they are first needed.
#[derive(Default)]
pub(super) struct Staging {
    /// The last to be used is the next, so that a quiet node has only one.
    idle: Mutex<Vec<Option<MmapMut>>>,
}

impl Staging {
    /// For a node that may use so much memory in all.
    pub fn within(memory_bytes: usize) -> Self {
        let spare_bytes = memory_bytes.saturating_sub(TIGHT_MEMORY_BYTES) / 16;
        let pages = MOST_HUGE_PAGES.min(spare_bytes / HUGE_PAGE_BYTES);
        Self { idle: Mutex::new((0..pages).map(|_| None).collect()) }
    }

    /// Calls `write` with the same bytes, starting on a page boundary. It never waits for a huge page.
    pub fn aligned<T>(&self, bytes: &[u8], write: impl FnOnce(&[u8]) -> T) -> T {
        let idle = (bytes.len() <= HUGE_PAGE_BYTES).then(|| lock(&self.idle).pop()).flatten();
        let Some(mut page) = idle.map(|page| page.or_else(map_huge_page)) else {
            return in_ordinary_pages(bytes, write);
        };
        let result = match &mut page {
            Some(page) => write(copy_into(page, HUGE_PAGE_BYTES, bytes)),
            None => in_ordinary_pages(bytes, write),
        };
        lock(&self.idle).push(page);
        result
    }
}

/// Only part of a mapping is sure to be aligned. The rest is never touched, and so takes no memory.
fn map_huge_page() -> Option<MmapMut> {
    let map = MmapMut::map_anon(2 * HUGE_PAGE_BYTES).ok()?;
    // A system that refuses gives ordinary pages, which are only slower.
    #[cfg(target_os = "linux")]
    let _ = map.advise(memmap2::Advice::HugePage);
    Some(map)
}

fn in_ordinary_pages<T>(bytes: &[u8], write: impl FnOnce(&[u8]) -> T) -> T {
    if bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
        return write(bytes);
    }
    write(copy_into(&mut vec![0; PAGE_BYTES + bytes.len()], PAGE_BYTES, bytes))
}

fn copy_into<'a>(room: &'a mut [u8], alignment: usize, bytes: &[u8]) -> &'a [u8] {
    let start = room.as_ptr().addr().wrapping_neg() % alignment;
    let copy = &mut room[start..][..bytes.len()];
    copy.copy_from_slice(bytes);
    copy
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `depth` writes of `length` under way at once.
    fn nest(staging: &Staging, depth: u8, length: usize) {
        let bytes = &vec![depth; 1 + length][1..];
        staging.aligned(bytes, |staged| {
            if depth > 1 {
                nest(staging, depth - 1, length);
            }
            assert!(staged.as_ptr().addr().is_multiple_of(PAGE_BYTES) && staged == bytes);
        });
    }

    #[test]
    fn writes_of_any_size_and_number_are_aligned_and_keep_their_bytes() {
        let staging = Staging::within(512 << 20);
        for length in [PAGE_BYTES, HUGE_PAGE_BYTES, HUGE_PAGE_BYTES + PAGE_BYTES] {
            nest(&staging, MOST_HUGE_PAGES as u8 + 2, length);
        }
        assert_eq!(lock(&staging.idle).len(), MOST_HUGE_PAGES);
    }

    #[test]
    fn a_small_node_maps_none() {
        assert!(lock(&Staging::within(128 << 20).idle).is_empty());
    }
}
