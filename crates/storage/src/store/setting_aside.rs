//! Keeping the records that a partition's chosen ending leaves out. They may have been saved, so they are never deleted.

use tidelog_protocol::{Ending, LogId, PartitionId, marks};

use super::{Event, Store};
use crate::content::Content;
use crate::error::if_intact;
use crate::lines::append_lines;
use crate::segment::{Chunk, Footer, SegmentFile};
use crate::{Entry, FileName, Lane, WriteError};

/// What this node has of a partition, beyond what is kept.
enum Remainder {
    Log {
        chunks: Vec<Chunk>,
        tail: Vec<Entry>,
        after_index: u64,
    },
    /// All of it, unless it has this ending.
    SealedFile(Ending),
}

impl Store {
    /// Copies to the partition's `set-aside` file the records that are here, and not known to come before `kept`. Returns
    /// whether there may be any. If so, the log or file must stay as it is until [`Event::SetAside`].
    pub fn set_aside(&mut self, partition: PartitionId, kept: Ending) -> bool {
        let Some(work) = self.plan_setting_aside(partition, kept) else { return false };
        self.spawn(Lane::Write, work, move |store, result| {
            match store.unless_full(result)? {
                Some(()) => store.events.push_back(Event::SetAside(partition)),
                None => store.without_room.push((partition, kept)),
            }
            Ok(())
        });
        true
    }

    /// The same work, for a caller that runs no jobs. It blocks.
    pub fn plan_setting_aside(
        &self,
        partition: PartitionId,
        kept: Ending,
    ) -> Option<impl FnOnce() -> Result<(), WriteError> + use<>> {
        let file = self.file_of(partition)?;
        let remainder = match self.has_sealed(partition) {
            true => Remainder::SealedFile(kept),
            false => Remainder::of_log(&self.logs[&LogId::Partition(partition)].state().content, kept)?,
        };
        Some(move || remainder.write(&file))
    }

    pub(super) fn retry_setting_aside(&mut self) {
        for (partition, kept) in std::mem::take(&mut self.without_room) {
            if !self.set_aside(partition, kept) {
                self.events.push_back(Event::SetAside(partition));
            }
        }
    }
}

impl Remainder {
    fn of_log(content: &Content, Ending { position: end, .. }: Ending) -> Option<Self> {
        let image = content.image();
        let committed = image.outline.committed.min(end.index);
        // Two logs that have an entry of one leader's are the same up to it.
        let is_shared = |index: &u64| content.term(*index) == Some(end.term);
        let last_index = content.tail.last_index();
        let after_index = (committed..=last_index.min(end.index)).rev().find(is_shared).unwrap_or(committed);
        let mut chunks = image.outline.chunks;
        chunks.retain(|chunk| chunk.last_index > after_index);
        let has_records = |entry: &Entry| entry.index > after_index && !entry.block.is_empty();
        let may_have_records = !chunks.is_empty() || image.entries.iter().any(has_records);
        may_have_records.then_some(Self::Log { chunks, tail: image.entries, after_index })
    }

    fn write(self, file: &SegmentFile) -> Result<(), WriteError> {
        let (disk, name) = (&file.disk, FileName::SetAside(file.partition));
        // A log gives the same lines again after a crash. A sealed file's follow those that its log once gave.
        let (chunks, tail, after_index, start) = match self {
            Self::Log { chunks, tail, after_index } => (chunks, tail, after_index, 0),
            Self::SealedFile(kept) => match if_intact(Footer::read(file))?.filter(|it| it.ending != kept) {
                Some(footer) => (footer.chunks, Vec::new(), 0, disk.size(name)?),
                None => return Ok(()),
            },
        };
        let (mut at, mut records, mut damaged_chunks) = (start, 0, 0);
        for entries in
            chunks.iter().map(|chunk| if_intact(chunk.recover_entries(file))).chain([Ok(Some(tail))])
        {
            let (entries, mut lines) = (entries?, Vec::new());
            damaged_chunks += u32::from(entries.is_none());
            for entry in entries.iter().flatten().filter(|entry| entry.index > after_index) {
                records += append_lines(file.partition, &entry.block, &mut lines);
            }
            if !lines.is_empty() {
                disk.write(name, at, &lines).or_else(|error| disk.resize(name, start).and(Err(error)))?;
                at += lines.len() as u64;
            }
        }
        if records > 0 {
            disk.sync(name)?;
            disk.sync_folder()?;
            marks::reached("storage: records set aside");
            tracing::warn!(
                file = %name, records, damaged_chunks,
                "records that may have been saved are left out of the log, and are kept in this file of the data \
                 folder. `tidelog produce --json` reads it, but that can double and reorder them"
            );
        }
        Ok(())
    }
}
