//! Searching a partition's committed commands, newest first, whether its log is open or sealed.

use tidelog_protocol::{LogId, Offset, PartitionId};

use super::{Event, Store};
use crate::error::{ReadError, if_intact};
use crate::region::Chunk;
use crate::segment::SegmentFile;
use crate::{Lane, Unavailable};

/// Bounds the time for which one step of a search holds a reading thread.
const CHUNKS_A_STEP: usize = 16;

/// What one step of a search has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Matches {
    /// The caller's name for each match, and its offset. Later entries' come first.
    pub found: Vec<(u64, Offset)>,
    /// The entries up to this index have yet to be searched. It is zero once none is left.
    pub rest: u64,
}

impl Store {
    /// Shows `sift` some of the committed commands up to the index `through`, newest first. [`Event::Sifted`] answers.
    pub fn search_commands(
        &mut self,
        ticket: u64,
        partition: PartitionId,
        through: u64,
        sift: impl Fn(&[u8], &mut Vec<(u64, Offset)>) + Send + 'static,
    ) {
        if self.has_sealed(partition) {
            let file = SegmentFile::sealed(&self.shared.disk, partition);
            let footer = self.shelf.footer_of(&file);
            let work = move || {
                let footer = footer()?;
                Ok((search_chunks(&file, &footer.chunks, through, Vec::new(), sift)?, footer))
            };
            return self.spawn(Lane::Read, work, move |store, result| {
                let ours = if_intact(result)?.filter(|(_, footer)| store.is_ours(footer));
                let result = ours.map(|(matches, _)| matches).ok_or(Unavailable);
                store.events.push_back(Event::Sifted { ticket, result });
                Ok(())
            });
        }
        let Some(log) = self.logs.get(&LogId::Partition(partition)).cloned() else {
            return self.events.push_back(Event::Sifted { ticket, result: Err(Unavailable) });
        };
        let content = &log.state().content;
        let (on_disk, through) = (content.tail.before(), through.min(content.outline.committed));
        let in_memory = content.tail.between(on_disk, through.max(on_disk));
        let commands: Vec<_> = in_memory.map(|entry| entry.command.clone()).collect();
        let (file, chunks) =
            (SegmentFile::open(&self.shared.disk, partition), content.outline.chunks.clone());
        let work = move || {
            let mut found = Vec::new();
            commands.iter().rev().for_each(|command| sift(command, &mut found));
            search_chunks(&file, &chunks, through.min(on_disk), found, sift)
        };
        self.spawn(Lane::Read, work, move |store, result| {
            store.events.push_back(Event::Sifted { ticket, result: if_intact(result)?.ok_or(Unavailable) });
            Ok(())
        });
    }
}

/// Searches the chunk that has the index `through`, and a few before it.
fn search_chunks(
    file: &SegmentFile,
    chunks: &[Chunk],
    through: u64,
    mut found: Vec<(u64, Offset)>,
    sift: impl Fn(&[u8], &mut Vec<(u64, Offset)>),
) -> Result<Matches, ReadError> {
    let end = chunks.len().min(chunks.partition_point(|chunk| chunk.last_index < through) + 1);
    let (earlier, step) = chunks[..end].split_at(end.saturating_sub(CHUNKS_A_STEP));
    for chunk in step.iter().rev() {
        let entries = chunk.read_entries(file)?;
        entries.iter().rev().filter(|it| it.index <= through).for_each(|it| sift(&it.command, &mut found));
    }
    Ok(Matches { found, rest: earlier.last().map_or(0, |chunk| chunk.last_index) })
}
