//! Checking files that nobody is reading, a little at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidelog_protocol::{LogId, PartitionId, marks};

use super::{Event, Store, Upkeep};
use crate::basics::References;
use crate::error::if_intact;
use crate::region::Region;
use crate::segment::{Effort, Footer, SegmentFile, Stub};
use crate::{Fatal, FileName, Lane};

/// What can be told of a sealed file without reading it.
#[derive(Clone, Copy, Debug)]
pub struct Glance {
    /// Whose file it is.
    pub partition: PartitionId,
    /// Its size.
    pub bytes: u64,
    /// Whether nothing has written to it, or to the shared files that it needs, since they were stamped.
    pub is_stamped: bool,
}

/// How one step of checking a file went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scrubbed {
    /// As given.
    pub from: u64,
    /// How much was read.
    pub bytes: u64,
    /// How many small reads of shared files that took.
    pub scattered_reads: u64,
    /// Where the next step starts, if the file goes on. A repair checks the rest of one that is damaged.
    pub next_at: Option<u64>,
    /// The file has been removed, so there was nothing to read.
    pub is_gone: bool,
    /// If so, [`Event::Damaged`] follows.
    pub is_damaged: bool,
}

/// How far to follow a chunk that was left in shared files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// Rebuild it from its entries.
    Entries,
    /// Check only its stub, if its shared files were finished before this start and have their stamps.
    Stamps,
}

/// The regions to check in one step.
struct Window {
    regions: Vec<Region>,
    scattered_reads: u64,
    /// Where the next step starts, if the file goes on.
    next_at: Option<u64>,
}

/// A window that is intact and the footer that it came from, or else where the damage is.
type Checked = Result<(Window, Option<Arc<Footer>>), u64>;

impl Store {
    /// The partitions that have a segment here, and then those that have a sealed file.
    pub fn files(&self) -> impl Iterator<Item = PartitionId> {
        self.logs.values().filter_map(|log| log.state().partition()).chain(self.sealed())
    }

    /// Stamps the partition's sealed file, if it is here, as being what this node means it to be.
    pub fn stamp(&mut self, partition: PartitionId) {
        if self.has_sealed(partition) {
            let disk = self.shared.disk.clone();
            self.spawn(Lane::Read, move || disk.stamp(FileName::Sealed(partition)), |_, ()| Ok(()));
        }
    }

    /// Stamps the shared files, unless damage is known. Call it once all files that lacked a stamp have been read.
    pub fn stamp_shared(&mut self) {
        let (disk, files): (_, Vec<_>) = (self.shared.disk.clone(), self.shared_files.retired().collect());
        if !self.shared.damage.borrow().is_empty() {
            return;
        }
        self.shared_files.first_known_intact = 0;
        if !files.is_empty() {
            let work =
                move || files.into_iter().filter(|it| !disk.is_stamped(*it)).for_each(|it| disk.stamp(it));
            self.spawn(Lane::Read, work, |_, ()| Ok(()));
        }
    }

    /// Looks at every sealed file, and opens none. [`Upkeep::Glanced`] answers.
    pub fn glance_at_sealed(&mut self) {
        let disk = self.shared.disk.clone();
        let sealed: Vec<_> = self.sealed().map(|partition| (partition, self.references(partition))).collect();
        let mut stamps = BTreeMap::new();
        let glance = move |(partition, references): (_, Option<References>)| {
            let shared = references.into_iter().flat_map(|it| it.first..=it.last).map(FileName::Shared);
            let file = FileName::Sealed(partition);
            let is_stamped =
                shared.chain([file]).all(|file| *stamps.entry(file).or_insert_with(|| disk.is_stamped(file)));
            Ok(Glance { partition, bytes: disk.size(file)?, is_stamped })
        };
        let work = move || sealed.into_iter().map(glance).collect::<Result<_, Fatal>>();
        self.spawn(Lane::Read, work, |store, glances| {
            store.events.push_back(Event::Upkeep(Upkeep::Glanced(glances?)));
            Ok(())
        });
    }

    /// Checks a little of the partition's file, if there is one. [`Upkeep::Scrubbed`] answers.
    pub fn scrub(&mut self, partition: PartitionId, from: u64, depth: Depth) {
        let Some(file) = self.file_of(partition) else {
            let step = Scrubbed { from, is_gone: true, ..Scrubbed::default() };
            return self.events.push_back(Event::Upkeep(Upkeep::Scrubbed(partition, step)));
        };
        let bytes = self.window_bytes().max(self.shared.options.least_scrub_bytes);
        let cached = self.shared_files.read_at_start.clone();
        let trusted_below = if depth == Depth::Stamps { cached.start } else { 0 };
        let then = move |store: &mut Self, checked: Result<_, Fatal>| {
            store.on_scrubbed(partition, from, checked?);
            Ok(())
        };
        if let Some(log) = self.logs.get(&LogId::Partition(partition)).filter(|_| !self.has_sealed(partition))
        {
            let window =
                Window::of(log.state().content.outline.chunks.iter().map(|chunk| chunk.region), from, bytes);
            return self.spawn(Lane::Read, move || window.check(&file, trusted_below, cached, None), then);
        }
        // A footer in memory says nothing of the one on disk.
        if from == 0 {
            self.shelf.forget(partition);
        }
        let footer = self.shelf.footer_of(&file);
        let work = move || {
            let Some(footer) = if_intact(footer())? else { return Ok(Err(0)) };
            Window::of(footer.regions(), from, bytes).check(&file, trusted_below, cached, Some(footer))
        };
        self.spawn(Lane::Read, work, then);
    }

    fn on_scrubbed(&mut self, partition: PartitionId, from: u64, checked: Checked) {
        let checked = checked.and_then(|(window, footer)| match footer {
            Some(footer) if !self.is_ours(&footer) => Err(0),
            footer => Ok((window, footer)),
        });
        let mut step = Scrubbed { from, is_damaged: checked.is_err(), ..Scrubbed::default() };
        match checked {
            Ok((window, footer)) => {
                step.bytes = window.regions.iter().map(|region| u64::from(region.bytes)).sum();
                (step.scattered_reads, step.next_at) = (window.scattered_reads, window.next_at);
                if let Some(footer) = footer.filter(|_| step.next_at.is_some()) {
                    self.shelf.keep_footer(footer);
                }
            }
            Err(at) => {
                if from > 0 {
                    marks::reached("storage: damage found after a scrub's first step");
                }
                self.on_damage(partition, at);
            }
        }
        self.events.push_back(Event::Upkeep(Upkeep::Scrubbed(partition, step)));
    }
}

impl Window {
    /// The regions that start in the `bytes` after `from`.
    fn of(all: impl Iterator<Item = Region>, from: u64, bytes: usize) -> Self {
        let mut rest = all.skip_while(|region| region.at < from).peekable();
        let limit = rest.peek().map_or(0, |first| first.at + bytes as u64);
        let regions = std::iter::from_fn(|| rest.next_if(|region| region.at < limit)).collect();
        Self { regions, scattered_reads: 0, next_at: rest.next().map(|region| region.at) }
    }

    /// Shared files with lower numbers than `trusted_below` are not read if they have their stamps. Those that are
    /// `cached` cost no seeks.
    fn check(
        mut self,
        file: &SegmentFile,
        trusted_below: u64,
        cached: Range<u64>,
        footer: Option<Arc<Footer>>,
    ) -> Result<Checked, Fatal> {
        let is_trusted = |number| number < trusted_below && file.disk.is_stamped(FileName::Shared(number));
        for region in &self.regions {
            let stub = Stub::read(file, *region, Effort::Read)?;
            if stub.as_ref().is_some_and(|stub| stub.files().into_iter().all(is_trusted)) {
                marks::reached("storage: a check trusted the stamps of shared files");
                continue;
            }
            self.scattered_reads += stub.map_or(0, |stub| stub.entries_outside(&cached) as u64);
            if if_intact(file.read_region(*region))?.is_none() {
                return Ok(Err(region.at));
            }
            // The next round should see the disk, not the page cache.
            file.disk.evict(file.name, region.at..region.end());
        }
        Ok(Ok((self, footer)))
    }
}
