//! Keeping [drafts](crate::DraftWriter), and putting one in the place of its partition's sealed file.
//!
//! A whole draft is named by its checksum, so it needs no other record, and outlasts a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_block::Found;
use tidelog_protocol::compression::{self, Sampling};
use tidelog_protocol::{Ending, HashRange, Offset, Page, PartitionId, Slots, marks};

use super::{Event, Pending, Store};
use crate::error::{ReadError, if_intact};
use crate::query::{Query, Reading};
use crate::segment::{self, DraftFile, Footer, SegmentFile, TableKind};
use crate::{Export, FileName, Lane, Spools, Unavailable, WriteError};

/// A read that was planned by the old footer may fail for this long after an install, and that is no damage.
const TICKS_OF_OLD_READS: u32 = 2;

#[derive(Default)]
pub(super) struct Drafts {
    whole: BTreeSet<(PartitionId, u64)>,
    last_number: u64,
    /// Each is `None` once its job has begun.
    installs: BTreeMap<PartitionId, Option<Install>>,
    /// How many more ticks each counts as just installed.
    fresh: BTreeMap<PartitionId, u32>,
}

struct Install {
    checksum: u64,
    ending: Ending,
    /// The write that has the map which names the draft. A start would disown a file that was ahead of its map.
    after_write: u64,
}

impl Drafts {
    /// Takes note of a file at the start, and says that it is to be kept.
    pub fn on_found(&mut self, partition: PartitionId, checksum: u64) -> bool {
        self.whole.insert((partition, checksum));
        true
    }

    /// Whether the partition's file is about to be replaced, so that nothing may read it or write to it.
    pub fn is_installing(&self, partition: PartitionId) -> bool {
        self.installs.contains_key(&partition)
    }

    /// Whether a job may have met another file than it was planned for.
    pub fn is_in_flux(&self, partition: PartitionId) -> bool {
        self.is_installing(partition) || self.fresh.contains_key(&partition)
    }

    pub fn tick(&mut self) {
        self.fresh.retain(|_, ticks| std::mem::replace(ticks, ticks.saturating_sub(1)) > 0);
    }
}

impl Store {
    /// The whole drafts, each with its checksum.
    pub fn drafts(&self) -> &BTreeSet<(PartitionId, u64)> {
        &self.drafts.whole
    }

    /// An empty file, which must end in [`keep_draft`](Self::keep_draft) or [`abandon_draft`](Self::abandon_draft).
    pub fn begin_draft(&mut self) -> DraftFile {
        self.drafts.last_number += 1;
        DraftFile::new(self.shared.disk.clone(), self.drafts.last_number)
    }

    /// What makes spools on its disk.
    pub fn spools(&self) -> Spools {
        Spools(self.shared.disk.clone())
    }

    /// Deletes what was written of a draft. No job may be writing to it still.
    pub fn abandon_draft(&mut self, number: u64) {
        self.delete(FileName::Compacting(number));
    }

    /// Makes `file` a whole draft of the partition, durably.
    pub fn keep_draft(&mut self, partition: PartitionId, file: DraftFile) -> Pending<()> {
        let ((pending, settle), number, checksum) = (Pending::new(), file.number(), file.checksum());
        let work = move || file.keep_as(FileName::Compacted(partition, checksum));
        self.spawn(Lane::Write, work, move |store, result| {
            let kept = store.unless_full(result)?;
            match kept {
                Some(()) => _ = store.drafts.whole.insert((partition, checksum)),
                None => store.abandon_draft(number),
            }
            settle(kept.ok_or(Unavailable));
            Ok(())
        });
        pending
    }

    /// Deletes a whole draft.
    pub fn discard_draft(&mut self, partition: PartitionId, checksum: u64) {
        self.drafts.whole.remove(&(partition, checksum));
        let disk = self.shared.disk.clone();
        self.spawn(
            Lane::Write,
            move || disk.remove(FileName::Compacted(partition, checksum)),
            move |store, result| {
                // An earlier job may have kept one of the same name meanwhile.
                store.drafts.whole.remove(&(partition, checksum));
                store.unless_full(result).map(drop)
            },
        );
    }

    /// Some bytes of a whole draft, unchecked.
    pub fn read_draft(&mut self, (partition, checksum): (PartitionId, u64), at: u64) -> Pending<Bytes> {
        let ((pending, settle), disk, bytes) =
            (Pending::new(), self.shared.disk.clone(), self.window_bytes());
        let work = move || disk.read(FileName::Compacted(partition, checksum), at, bytes);
        self.spawn(Lane::Read, work, |_, read| {
            read.map(|read| settle(Some(read.into()).filter(|it: &Bytes| !it.is_empty()).ok_or(Unavailable)))
        });
        pending
    }

    /// A whole draft as an object with chunks of about the size that the closure is given.
    pub fn export_draft(
        &self,
        partition: PartitionId,
        checksum: u64,
    ) -> impl FnOnce(usize) -> Result<Export, Unavailable> + use<> {
        let file = SegmentFile {
            name: FileName::Compacted(partition, checksum),
            ..SegmentFile::sealed(&self.shared.disk, partition)
        };
        let (reader, version) = (self.last_resort(partition), self.version());
        move |chunk_bytes| Export::of_file(file, reader, chunk_bytes, version)
    }

    /// Makes a whole draft the partition's sealed file, once all changes so far are durable. The old file gives no answers
    /// from now on. [`Event::Sealed`] follows, or [`Event::Disowned`] if the draft does not have this ending, and is deleted.
    pub fn install_draft(&mut self, partition: PartitionId, checksum: u64, ending: Ending) {
        let install = Install { checksum, ending, after_write: self.written() };
        self.drafts.installs.entry(partition).or_insert(Some(install));
    }

    pub(super) fn start_installs(&mut self) {
        let (durable, mut due) = (self.durable(), Vec::new());
        for (partition, install) in &mut self.drafts.installs {
            let is_due = |it: &mut Install| it.after_write <= durable && !self.copying.contains(partition);
            due.extend(
                install.take_if(|it| is_due(it) && !self.room.is_exhausted()).map(|it| (*partition, it)),
            );
        }
        for (partition, install @ Install { checksum, ending, .. }) in due {
            let file = SegmentFile {
                name: FileName::Compacted(partition, checksum),
                ..SegmentFile::sealed(&self.shared.disk, partition)
            };
            self.spawn(
                Lane::Write,
                move || replace(&file, ending),
                move |store, result| {
                    match store.unless_full(result)? {
                        Some(footer) => store.on_installed((partition, checksum), footer),
                        None => _ = store.drafts.installs.insert(partition, Some(install)),
                    }
                    Ok(())
                },
            );
        }
    }

    fn on_installed(&mut self, draft @ (partition, _): (PartitionId, u64), footer: Option<Footer>) {
        self.drafts.installs.remove(&partition);
        self.drafts.whole.remove(&draft);
        let Some(footer) = footer else { return self.events.push_back(Event::Disowned(partition)) };
        marks::reached("storage: a draft was installed");
        self.drafts.fresh.insert(partition, TICKS_OF_OLD_READS);
        self.shelf.forget_counts(&self.shared.options);
        self.endings.forget(partition);
        self.shared.damage.borrow_mut().forget(partition);
        self.expect_ending(partition, footer.ending);
        self.on_sealed(Arc::new(footer));
        self.set_references(partition, None);
    }

    /// The next records of the generation that has this ending, if that is the one here.
    pub fn read_generation(
        &mut self,
        (partition, ending): (PartitionId, Ending),
        from: Offset,
    ) -> Pending<Page> {
        let query = Query { range: HashRange::ALL, from, max_bytes: self.window_bytes() };
        let reading = Reading::new(partition, query, self.shelf.runs());
        self.read_by_footer((partition, ending), move |file, footer| {
            match segment::read_page(file, &footer.chunks, ending.offset, reading)?.page {
                Found::Page(page) => Ok(page),
                Found::Parcel(_) => unreachable!("the reading has no credit for one"),
            }
        })
    }

    /// The same for a few pieces of one of its tables. There are none beyond the table's end.
    pub fn read_table(
        &mut self,
        generation: (PartitionId, Ending),
        kind: TableKind,
        first: usize,
    ) -> Pending<Vec<Bytes>> {
        self.read_by_footer(generation, move |file, footer| {
            footer
                .table_pieces(kind, first)
                .iter()
                .map(|it| Ok(file.read_piece(it.at, it.bytes)?.into()))
                .collect()
        })
    }

    /// The size of its records as they are stored, which leaves out its tables.
    pub fn measure_records(&mut self, generation: (PartitionId, Ending)) -> Pending<u64> {
        self.read_by_footer(generation, |_, footer| {
            Ok(footer.chunks.iter().map(|it| u64::from(it.region.bytes)).sum())
        })
    }

    /// What each slot's records take in the next page, if they are compressed by themselves. It also gives the next page's offset.
    pub fn weigh_slots(
        &mut self,
        (partition, ending): (PartitionId, Ending),
        slots: Slots,
        from: Offset,
    ) -> Pending<(BTreeMap<u32, u64>, Offset)> {
        let query = Query { range: HashRange::ALL, from, max_bytes: self.window_bytes() };
        let reading = Reading::new(partition, query, self.shelf.runs());
        self.read_by_footer((partition, ending), move |file, footer| {
            match segment::read_page(file, &footer.chunks, ending.offset, reading)?.page {
                Found::Page(page) => Ok((weigh_slots(&page, slots), page.next)),
                Found::Parcel(_) => unreachable!("the reading has no credit for one"),
            }
        })
    }

    fn read_by_footer<T: Send + 'static>(
        &mut self,
        (partition, ending): (PartitionId, Ending),
        read: impl FnOnce(&SegmentFile, &Footer) -> Result<T, ReadError> + Send + 'static,
    ) -> Pending<T> {
        let (pending, settle) = Pending::new();
        if !self.has_sealed(partition) || self.endings.expected(partition) != Some(ending) {
            settle(Err(Unavailable));
            return pending;
        }
        let file = SegmentFile::sealed(&self.shared.disk, partition);
        let footer = self.shelf.footer_of(&file);
        let work = move || footer().and_then(|footer| Ok((read(&file, &footer)?, footer)));
        self.spawn(Lane::Read, work, move |store, result| {
            let ours =
                if_intact(result)?.filter(|(_, footer)| store.is_ours(footer) && footer.ending == ending);
            let ours = ours.inspect(|(_, footer)| store.shelf.keep_footer(footer.clone()));
            settle(ours.map(|(read, _)| read).ok_or_else(|| store.on_damage(partition, 0)));
            Ok(())
        });
        pending
    }
}

/// It counts only what Kafka must store too: the records' contents, and a byte for each.
fn weigh_slots(page: &Page, slots: Slots) -> BTreeMap<u32, u64> {
    let mut contents = BTreeMap::<u32, (u64, Vec<u8>)>::new();
    for saved in page.iter() {
        let record = saved.expect("the page is made of bytes that have been checked").record;
        let (count, plain) = contents.entry(slots.of_hash(record.hash)).or_default();
        *count += 1;
        let headers = record.headers.iter().flat_map(|it| [it.name, it.value.unwrap_or_default()]);
        [record.key, record.value].into_iter().chain(headers).for_each(|it| plain.extend_from_slice(it));
    }
    let weigh = |(slot, (count, plain)): (u32, (u64, Vec<u8>))| {
        let (mut sampling, mut packed) = (Sampling::default(), Vec::new());
        let has_shrunk = compression::compress(&plain, &mut sampling, &mut packed);
        (slot, count + if has_shrunk { packed.len() } else { plain.len() } as u64)
    };
    contents.into_iter().map(weigh).collect()
}

/// The rename is the one step that replaces a generation.
fn replace(draft: &SegmentFile, ending: Ending) -> Result<Option<Footer>, WriteError> {
    let footer = if_intact(Footer::read(draft))?.filter(|footer| footer.ending == ending);
    match footer {
        Some(_) => draft.disk.rename(draft.name, FileName::Sealed(draft.partition))?,
        None => draft.disk.remove(draft.name)?,
    }
    draft.disk.sync_folder()?;
    Ok(footer)
}
