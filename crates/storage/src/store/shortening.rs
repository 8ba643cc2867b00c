//! Reading a sealed file as the log that it was, to find how much of it is intact, and to make a shorter one from it.
//!
//! The shorter file has the same bytes as one that a log makes, since chunks end where their entries alone say.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{Ending, LogPosition, Partition, PartitionId, ProducerId, marks};

use super::{Event, Store};
use crate::error::if_intact;
use crate::segment::{self, Appended, Appending, Closing, Footer, LastResort, SegmentFile};
use crate::{Entry, Fatal, FileName, Lane, WriteError};

/// The state that a partition's entries build. Storage does not know what their commands mean.
pub trait Replayer: Send + 'static {
    /// Applies the next entry, unless it cannot follow the others. Returns whether it has.
    fn apply(&mut self, entry: &Entry) -> bool;

    /// How the partition ends if those are all its entries.
    fn ending(&self) -> Ending;

    /// Its tables of producers and of keys, as a sealed file has them.
    fn into_tables(self) -> (Vec<(ProducerId, u64)>, Bytes);
}

/// The entries of a sealed file that come before any damage.
#[derive(Debug)]
pub struct IntactStart {
    /// How the partition would end with them.
    pub ending: Ending,
    /// The first entry of each term among them.
    pub terms: Vec<LogPosition>,
}

impl Store {
    /// Finds the intact start of the sealed file that has this `ending`. [`Event::Measured`] answers. It changes nothing.
    pub fn measure_start(&mut self, partition: PartitionId, ending: Ending, mut replayer: impl Replayer) {
        let (file, reader) = (SegmentFile::sealed(&self.shared.disk, partition), self.last_resort(partition));
        let work = move || -> Result<_, Fatal> {
            let mut terms = Vec::new();
            if if_intact(Footer::read(&file))?.is_none_or(|footer| footer.ending == ending) {
                replay(&file, reader, ending.position.index, &mut replayer, |entries| {
                    terms.extend(entries.iter().map(|it| LogPosition { term: it.term, index: it.index }));
                    terms.dedup_by_key(|it| it.term);
                    Ok::<_, Fatal>(())
                })?;
            }
            Ok(IntactStart { ending: replayer.ending(), terms })
        };
        self.spawn(Lane::Read, work, move |store, start| {
            store.events.push_back(Event::Measured(partition, ending, start?));
            Ok(())
        });
    }

    /// Replaces the sealed file with one that has the partition's ending, if it has those entries intact and does not end so
    /// already. **What follows them must have been [set aside](Self::set_aside).**
    ///
    /// [`Event::Shortened`] says that it has tried. If there is no room, [`Event::SetAside`] says when to try again.
    pub fn shorten(&mut self, partition: &Partition, replayer: impl Replayer) {
        let (id, Some(ending)) = (partition.id, partition.ending) else { return };
        if !self.has_sealed(id) || !self.endings.shortening.insert(id) {
            return;
        }
        let (file, reader) = (SegmentFile::sealed(&self.shared.disk, id), self.last_resort(id));
        let appending = Appending {
            file: SegmentFile { name: FileName::Incoming(id), ..file.clone() },
            previous: None,
            chunks: Vec::new(),
            locations: Vec::new(),
            synced_bytes: 0,
            options: self.shared.options,
            version: self.version,
            stretches: self.shelf.stretches(),
        };
        let partition = partition.clone();
        let work = move || {
            if ends_with(&file, ending)? {
                return Ok(None);
            }
            let made = make_shorter((&file, reader), appending, (partition, ending), replayer);
            if !matches!(made, Ok(Some(_))) {
                file.disk.remove(FileName::Incoming(id))?;
            }
            made
        };
        self.spawn(Lane::Write, work, move |store, result| {
            store.endings.shortening.remove(&id);
            let Some(made) = store.unless_full(result)? else {
                store.without_room.push((id, ending.into()));
                return Ok(());
            };
            if let Some(footer) = made.filter(|_| store.has_sealed(id)) {
                marks::reached("storage: a sealed file was shortened");
                store.shelf.forget(id);
                store.endings.forget(id);
                store.shared.damage.borrow_mut().forget(id);
                store.expect_ending(id, ending);
                store.shelf.keep_footer(Arc::new(footer));
                store.set_references(id, None);
            }
            store.events.push_back(Event::Shortened(id, ending));
            Ok(())
        });
    }
}

/// Whether the file has this ending, and intact tables.
fn ends_with(file: &SegmentFile, ending: Ending) -> Result<bool, Fatal> {
    let Some(footer) = if_intact(Footer::read(file))?.filter(|it| it.ending == ending) else {
        return Ok(false);
    };
    for region in footer.regions().skip(footer.chunks.len()) {
        if !region.holds(&file.read(region.at, region.bytes as usize)?) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The new file takes the old one's name in one step, and only if its records have the ending's digest.
fn make_shorter(
    (file, reader): (&SegmentFile, LastResort),
    mut appending: Appending,
    (partition, ending): (Partition, Ending),
    mut replayer: impl Replayer,
) -> Result<Option<Footer>, WriteError> {
    let mut written = Appended::default();
    replay(file, reader, ending.position.index, &mut replayer, |entries| {
        appending.chunks = vec![entries];
        segment::append(&appending, false, &mut written)?;
        appending.previous = written.chunks.last().copied();
        Ok::<_, WriteError>(())
    })?;
    let reached = replayer.ending();
    if (reached.position, reached.digest) != (ending.position, ending.digest) {
        return Ok(None);
    }
    appending.chunks.clear();
    let (producers, keys) = replayer.into_tables();
    segment::seal(&appending, &mut written, Closing::new(partition, ending, || (producers, keys))).map(Some)
}

/// Applies the file's entries up to `last_index` or to the first damage, and hands `take` those of each chunk.
fn replay<E: From<Fatal>>(
    file: &SegmentFile,
    mut reader: LastResort,
    last_index: u64,
    replayer: &mut impl Replayer,
    mut take: impl FnMut(Vec<Entry>) -> Result<(), E>,
) -> Result<(), E> {
    let mut take_chunk = |mut entries: Vec<Entry>| {
        let applied = entries.iter().take_while(|it| it.index <= last_index && replayer.apply(it)).count();
        let goes_on = applied == entries.len();
        entries.truncate(applied);
        if applied > 0 {
            take(entries)?;
        }
        Ok::<_, E>(goes_on)
    };
    let Some(footer) = if_intact(Footer::read(file))? else {
        return segment::start_without_footer(file, take_chunk);
    };
    for (number, chunk) in footer.chunks.iter().enumerate() {
        let Some(entries) = reader.entries(file, footer.chunks[..number].last(), chunk)? else { break };
        if !take_chunk(entries)? {
            break;
        }
    }
    Ok(())
}
