//! Checking files that nobody is reading, a little at a time.

use std::sync::Arc;

use tidelog_protocol::{LogId, PartitionId};

use super::{Event, Store, Upkeep};
use crate::Lane;
use crate::segment::{Footer, Region, SegmentFile};

/// A place in the round of all of a store's partition files. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubCursor {
    partition: PartitionId,
    at: u64,
}

/// The regions to check in one step.
struct Window {
    regions: Vec<Region>,
    /// Where the next step starts, if the file goes on.
    next_at: Option<u64>,
}

/// A window that is intact and the footer that it came from, or else where the damage is.
type Checked = Result<(Window, Option<Arc<Footer>>), u64>;

impl Store {
    /// Checks a little of the first file from `cursor` on. It returns `false`, and does nothing, at the end
    /// of the round.
    pub fn scrub(&mut self, cursor: ScrubCursor) -> bool {
        let Some(file) = self.first_file_from(cursor.partition) else { return false };
        let (partition, bytes) = (file.partition, self.window_bytes());
        let from = if partition == cursor.partition { cursor.at } else { 0 };
        let then = move |store: &mut Self, checked| {
            store.on_scrubbed(partition, checked);
            Ok(())
        };
        if let Some(log) = self.logs.get(&LogId::Partition(partition)).filter(|_| !self.has_sealed(partition))
        {
            let window =
                Window::of(log.state().content.outline.chunks.iter().map(|chunk| chunk.region), from, bytes);
            self.spawn(Lane::Read, move || Ok((window.check(&file)?, None)), then);
            return true;
        }
        // A footer in memory says nothing of the one on disk.
        if from == 0 {
            self.shelf.forget(partition);
        }
        let footer = self.shelf.footer_of(&file);
        let work = move || {
            let footer = footer().or(Err(0u64))?;
            Ok((Window::of(footer.regions(), from, bytes).check(&file)?, Some(footer)))
        };
        self.spawn(Lane::Read, work, then);
        true
    }

    fn first_file_from(&self, first: PartitionId) -> Option<SegmentFile> {
        let open = self.logs.range(LogId::Partition(first)..).find_map(|(_, log)| log.state().partition());
        let sealed = self.sealed.range(first..).next().copied();
        self.file_of(open.into_iter().chain(sealed).min()?)
    }

    /// A repair checks the whole file, so the scrub leaves one that is damaged.
    fn on_scrubbed(&mut self, partition: PartitionId, checked: Checked) {
        let (mut next, mut bytes) = (ScrubCursor { partition: PartitionId(partition.0 + 1), at: 0 }, 0);
        match checked {
            Ok((window, footer)) => {
                bytes = window.regions.iter().map(|region| u64::from(region.bytes)).sum();
                if let Some(at) = window.next_at {
                    next = ScrubCursor { partition, at };
                    footer.into_iter().for_each(|footer| self.shelf.keep_footer(footer));
                }
            }
            Err(at) => _ = self.on_damage(partition, at),
        }
        self.events.push_back(Event::Upkeep(Upkeep::Scrubbed { bytes, next }));
    }
}

impl Window {
    /// The regions that start in the `bytes` after `from`.
    fn of(all: impl Iterator<Item = Region>, from: u64, bytes: usize) -> Self {
        let mut rest = all.skip_while(|region| region.at < from).peekable();
        let limit = rest.peek().map_or(0, |first| first.at + bytes as u64);
        let regions = std::iter::from_fn(|| rest.next_if(|region| region.at < limit)).collect();
        Self { regions, next_at: rest.next().map(|region| region.at) }
    }

    fn check(self, file: &SegmentFile) -> Result<Self, u64> {
        for region in &self.regions {
            if !file.read(region.at, region.bytes as usize).is_ok_and(|bytes| region.holds(&bytes)) {
                return Err(region.at);
            }
            // The next round should see the disk, not the page cache.
            file.disk.evict(file.name, region.at..region.end());
        }
        Ok(self)
    }
}
