//! Making a [draft](super::drafts) of a partition from the intact start of its file, or from orphans: other generations of it,
//! and partitions that have absorbed it or that it has absorbed.
//!
//! A node has such orphans if its folder and the map are from different moments. They are only read.

use std::sync::Arc;

use tidelog_block::Found;
use tidelog_protocol::{Ending, HashRange, LogPosition, Offset, Partition, PartitionId, Slots};

use super::merging::Merging;
use super::setting_aside::finish_setting_aside;
use super::{Pending, Store};
use crate::error::if_intact;
use crate::lines::{append_lines_to_replay, offset_of};
use crate::query::{Query, Reading};
use crate::region::Region;
use crate::segment::{self, DraftFile, Footer, SegmentFile, TableKind};
use crate::shared_runs::SharedRuns;
use crate::{
    Disk, Doubtful, DraftWriter, FileName, Lane, Layout, Orphaned, Unavailable, Undecided, WriteError,
};

/// About what the blocks of the draft unpack to.
const BLOCK_BYTES: usize = 256 << 10;

/// What is wanted from the orphans.
pub struct Rescue {
    /// The partition, which is sealed.
    pub partition: Partition,
    /// Its topic's.
    pub slots: Slots,
    /// It, and each that may have absorbed it, with where its log ended. Every generation keeps that, and no stranger has it.
    pub sources: Vec<(PartitionId, LogPosition)>,
    /// What a later generation may have decided otherwise than this history.
    pub undecided: Undecided,
}

/// The draft that a rescue has made.
pub struct Rescued {
    /// Its ending.
    pub ending: Ending,
    /// Its checksum.
    pub checksum: u64,
    /// The records whose authors are not known. They must be set aside before it is offered.
    pub doubtful: Doubtful,
}

impl Store {
    /// Copies a whole draft's doubtful records to the partition's `set-aside` file. It fails if there is no room, or the draft is damaged.
    pub fn set_doubtful_aside(&mut self, partition: PartitionId, draft: Rescued) -> Pending<()> {
        let (pending, settle) = Pending::new();
        let name = FileName::Compacted(partition, draft.checksum);
        let file = SegmentFile { name, ..SegmentFile::sealed(&self.shared.disk, partition) };
        self.spawn(
            Lane::Write,
            move || copy_aside(&file, draft.doubtful),
            move |store, result| {
                store.watch.list_soon();
                settle(store.unless_full(result)?.flatten().ok_or(Unavailable));
                Ok(())
            },
        );
        pending
    }

    /// Makes a whole draft of the longest start of the partition that this node has.
    pub fn rescue(&mut self, rescue: Rescue) -> Pending<Option<Rescued>> {
        let ((pending, settle), file) = (Pending::new(), self.begin_draft());
        let (id, number, disk) = (rescue.partition.id, file.number(), self.shared.disk.clone());
        let page_bytes = self.window_bytes();
        let work = move || rescue.write(&disk, file, page_bytes);
        self.spawn(Lane::Chunks, work, move |store, result| {
            let made = store.unless_full(result)?;
            match made.as_ref().and_then(Option::as_ref) {
                Some(draft) => _ = store.drafts.on_found(id, draft.checksum),
                None => store.abandon_draft(number),
            }
            settle(made.ok_or(Unavailable));
            Ok(())
        });
        pending
    }
}

/// A file, and where its intact start ends.
struct Source {
    file: SegmentFile,
    footer: Footer,
    end: Offset,
}

impl Rescue {
    /// Whether a file is of this cluster, and may have records of the partition. Nothing remembers how the log of an absorbed
    /// partition ended, so its id must do.
    fn is_kin(&self, footer: &Footer, real: Ending) -> bool {
        let it = &self.partition;
        let is_absorbed = it.id < footer.id
            && it.children.iter().all(|child| footer.id < *child)
            && footer.ending.offset <= real.offset;
        let is_its_log = footer.id == it.id && footer.parents == Self::parents_of_a_log(it.id);
        (footer.stream, footer.range) == (it.stream, it.range)
            && (is_absorbed || is_its_log || self.sources.contains(&(footer.id, footer.ending.position)))
    }

    /// The parents that an orphan names if this node has made it from its own log, which may end anywhere. No other file
    /// names itself.
    pub fn parents_of_a_log(id: PartitionId) -> Vec<PartitionId> {
        vec![id]
    }

    /// Whether an object is of a generation that spans all of the partition.
    pub fn is_spanned_by(&self, object: &Layout) -> bool {
        let (footer, start) = (object.footer(), self.partition.start);
        self.partition.ending.is_some_and(|real| {
            self.is_kin(footer, real) && footer.start <= start && real.offset <= footer.ending.offset
        })
    }

    /// A writer for a draft that is to have this ending.
    pub fn writer(&self, file: DraftFile, ending: Ending, page_bytes: usize) -> DraftWriter {
        DraftWriter::new(file, &self.partition, ending, self.slots, page_bytes.min(BLOCK_BYTES))
    }

    /// The files that have the longest start between them, in order, of those whose records `undecided` can judge.
    fn best_sources(
        &self,
        disk: &Arc<dyn Disk>,
        real: Ending,
        undecided: &mut Undecided,
    ) -> Result<Vec<Source>, WriteError> {
        let mut found = Vec::new();
        for name in disk.list()? {
            let id = match name {
                FileName::Orphan(Orphaned::Sealed, number, _) => PartitionId(number),
                FileName::Sealed(id) if id == self.partition.id => id,
                _ => continue,
            };
            let file = SegmentFile { name, ..SegmentFile::sealed(disk, id) };
            let footer = match if_intact(Footer::read(&file))? {
                None if name == FileName::Sealed(id) => {
                    Some(segment::retrace_draft(&file, &self.partition, real)?)
                }
                footer => footer,
            };
            if let Some(footer) = footer.filter(|it| self.is_kin(it, real)) {
                found.push(Source { end: intact_end(&file, &footer)?.min(real.offset), file, footer });
            }
        }
        let (mut chosen, mut from) = (Vec::new(), self.partition.start);
        loop {
            // The largest has lost least to compaction.
            let rank = |it: &Source| (it.end, it.footer.ending == real, it.footer.ending.bytes);
            let next = found.iter().enumerate().filter(|(_, it)| (it.footer.start..it.end).contains(&from));
            let Some((place, _)) = next.max_by_key(|(_, it)| rank(it)) else { return Ok(chosen) };
            let source @ Source { file, footer, .. } = &found[place];
            if footer.ending != real && undecided.needs_own_table() {
                let table = read_table(file, &footer.keys)?.concat();
                if !undecided.add_own_table(table, footer.ending.offset, &self.partition) {
                    found.swap_remove(place);
                    continue;
                }
            }
            from = source.end;
            chosen.push(found.swap_remove(place));
        }
    }

    fn write(
        &self,
        disk: &Arc<dyn Disk>,
        draft: DraftFile,
        page_bytes: usize,
    ) -> Result<Option<Rescued>, WriteError> {
        let Some(real) = self.partition.ending else { return Ok(None) };
        let mut undecided = self.undecided.clone();
        let sources = self.best_sources(disk, real, &mut undecided)?;
        let Some((first, last)) = sources.first().zip(sources.last()) else { return Ok(None) };
        let Ending { last_saved_at, .. } = if last.end < real.offset { last.footer.ending } else { real };
        let ending = Ending { offset: last.end, last_saved_at, kept_tail: 0, ..real };
        let mut writer = self.writer(draft, ending, page_bytes);
        let (mut from, runs) = (self.partition.start, SharedRuns::new(page_bytes));
        for Source { file, footer, end } in &sources {
            while from < *end {
                let query = Query { range: HashRange::ALL, from, max_bytes: page_bytes };
                let reading = Reading::new(footer.id, query, runs.clone());
                let read =
                    if_intact(segment::read_page(file, &footer.chunks, footer.ending.offset, reading))?;
                let Some(Found::Page(page)) = read.map(|it| it.page) else { return Ok(None) };
                for saved in page.iter().flatten().filter(|it| (from..*end).contains(&it.offset)) {
                    let id = self.partition.id;
                    let restored =
                        if footer.ending == real { Some(saved) } else { undecided.restore(id, saved) };
                    restored.iter().try_for_each(|it| writer.push(it))?;
                }
                from = page.next.min(*end);
            }
        }
        // A table of producers is about its own partition alone, and none is relied on once that has been cut.
        if first.footer.id == self.partition.id {
            let pieces = Vec::from_iter(first.footer.producers.iter().map(|it| it.1));
            copy_table(&first.file, (TableKind::Producers, &pieces), &mut writer)?;
        }
        // If the keys are damaged, the draft goes without them.
        copy_table(&last.file, (TableKind::Keys, &last.footer.keys), &mut writer)?;
        let (draft, ending) = writer.finish()?;
        let checksum = draft.checksum();
        draft.keep_as(FileName::Compacted(self.partition.id, checksum))?;
        Ok(Some(Rescued { ending, checksum, doubtful: undecided.into_doubtful() }))
    }
}

/// Sets a draft's doubtful records aside, in the order of their offsets, unless it is damaged.
fn copy_aside(
    file: &SegmentFile,
    Doubtful { drafted, left_out }: Doubtful,
) -> Result<Option<()>, WriteError> {
    let mut left_out = left_out.into_iter().peekable();
    let Some(footer) = if_intact(Footer::read(file))? else { return Ok(None) };
    let mut aside = Merging::set_aside(file.disk.clone(), file.partition)?;
    for chunk in &footer.chunks {
        let Some(entries) = if_intact(chunk.recover_entries(file))? else {
            return aside.abandon().map(|()| None);
        };
        for entry in entries {
            let mut lines = Vec::new();
            append_lines_to_replay(file.partition, &entry.block, &mut lines);
            let mut wanted = Vec::new();
            for line in lines.split_inclusive(|byte| *byte == b'\n') {
                let Some(offset) = offset_of(line) else { continue };
                while let Some((_, earlier)) = left_out.next_if(|(at, _)| *at < offset) {
                    wanted.extend(earlier.into_bytes());
                }
                if drafted.binary_search(&offset).is_ok() {
                    wanted.extend_from_slice(line);
                }
            }
            aside.add(&wanted)?;
        }
    }
    aside.add(String::from_iter(left_out.map(|(_, line)| line)).as_bytes())?;
    finish_setting_aside(file.partition, aside).map(|_| Some(()))
}

/// Copies all of a table or none of it, and says whether it has copied any.
fn copy_table(
    file: &SegmentFile,
    (kind, pieces): (TableKind, &[Region]),
    writer: &mut DraftWriter,
) -> Result<bool, WriteError> {
    let bodies = read_table(file, pieces)?;
    bodies.iter().try_for_each(|body| writer.add_piece(kind, body))?;
    Ok(!bodies.is_empty())
}

/// All of a table's pieces, or none if one is damaged.
fn read_table(file: &SegmentFile, pieces: &[Region]) -> Result<Vec<Vec<u8>>, WriteError> {
    let mut bodies = Vec::new();
    for region in pieces {
        let Some(body) = if_intact(file.read_piece(region.at, region.bytes))? else { return Ok(Vec::new()) };
        bodies.push(body);
    }
    Ok(bodies)
}

fn intact_end(file: &SegmentFile, footer: &Footer) -> Result<Offset, WriteError> {
    let mut end = footer.start;
    for chunk in &footer.chunks {
        if if_intact(chunk.recover_entries(file))?.is_none() {
            return Ok(end);
        }
        end = end.max(chunk.end_offset);
    }
    Ok(footer.ending.offset)
}
