//! Where a partition's entries are in the shared files, by those files alone. Each write names the logs that it adds to.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelog_block::Outline;
use tidelog_protocol::{LogId, NodeId, Offset, PartitionId, codec};

use super::{Batch, Op};
use crate::disk::SECTOR_BYTES;
use crate::location::Location;
use crate::sectors::{self, Sector};
use crate::{Entry, FileName};

const READ_BYTES: usize = 4 << 20;

/// The last entry that was written at some index.
pub struct Listed {
    name: FileName,
    location: Location,
    term: u64,
    previous_term: u64,
    /// Whose write it is in, if that says.
    owner: Option<NodeId>,
    /// Those of its records, if it has any.
    pub offsets: Option<Range<Offset>>,
}

#[derive(Default)]
pub struct Directory {
    pub entries: BTreeMap<u64, Listed>,
    /// The highest commit index in any of the writes.
    pub committed: u64,
    /// The same for each term that the log had reached by then, and each owner.
    commits: BTreeMap<(u64, Option<NodeId>), u64>,
}

fn are_strangers(one: Option<NodeId>, other: Option<NodeId>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

impl Listed {
    /// Whether it was appended to a log that ended with `previous`.
    pub fn follows(&self, previous: &Self) -> bool {
        self.previous_term == previous.term && !are_strangers(self.owner, previous.owner)
    }

    pub fn read<E>(
        &self,
        read: impl Fn(FileName, u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Entry>, E> {
        self.location.recover_from(|at, bytes| read(self.name, at, bytes))
    }
}

impl Directory {
    /// How much of the log that ends with the entry at `index` is shown to be committed. Two logs that have reached one term
    /// are the same as far as both go. What replaced an entry need not be in a shared file.
    pub fn committed_up_to(&self, index: u64) -> u64 {
        let Listed { term, owner, .. } = self.entries[&index];
        let commits = self.commits.range((term, None)..(term + 1, None));
        let ours = commits.filter(|((_, theirs), _)| !are_strangers(owner, *theirs));
        ours.map(|(_, committed)| index.min(*committed)).max().unwrap_or(0)
    }

    fn note_commit(&mut self, term: u64, owner: Option<NodeId>, index: u64) {
        let known = self.commits.entry((term, owner)).or_default();
        *known = index.max(*known);
    }

    /// Takes in a file that is later than all before it, and says how large it is.
    pub fn add<E>(
        &mut self,
        partition: PartitionId,
        name: FileName,
        read: impl Fn(FileName, u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<u64, E> {
        let mut file = Vec::new();
        while let Some(more) = Some(read(name, file.len() as u64, READ_BYTES)?).filter(|it| !it.is_empty()) {
            file.extend(more);
        }
        let (mut at, mut newest) = (0, 0);
        while let Some(sector) = file.get(at..).and_then(<[u8]>::first_chunk) {
            let here = at;
            at += SECTOR_BYTES;
            let Sector::Written(label) = sectors::classify(sector) else { continue };
            // A file that was made of a dead one may end in that one's writes.
            if label.write < newest {
                continue;
            }
            newest = label.write;
            let Some(start) = here.checked_sub(label.place as usize * SECTOR_BYTES) else { continue };
            let end = file.len().min(start + label.sectors as usize * SECTOR_BYTES);
            let payload = sectors::recover(label.write, label.sectors, &mut file[start..end]);
            if let Some(batch) = payload.and_then(|it| codec::decode(&it).ok()) {
                self.add_write(LogId::Partition(partition), name, start as u64, &batch);
            }
            at = at.max(end);
        }
        Ok(file.len() as u64)
    }

    fn add_write(&mut self, ours: LogId, name: FileName, at: u64, batch: &Batch) {
        let mut places = BTreeMap::new();
        batch
            .lay_out(|log, it, within| places.extend((log == ours).then_some(((it.index, it.term), within))));
        let owner = batch.ops.iter().rev().find_map(Op::owner);
        for op in &batch.ops {
            if let Op::Settled { log, last_term, chunks, .. } = op
                && let Some(last) = chunks.last().filter(|_| *log == ours)
            {
                self.note_commit(*last_term, owner, last.last_index);
            }
            let Op::Append { log, previous_term, committed, entries } = op else { continue };
            if *log != ours {
                continue;
            }
            self.committed = self.committed.max(*committed);
            self.note_commit(*previous_term, owner, *committed);
            let previous_terms = std::iter::once(*previous_term).chain(entries.iter().map(|it| it.term));
            for (Entry { index, term, block, .. }, previous_term) in entries.iter().zip(previous_terms) {
                let location = places.get(&(*index, *term)).and_then(|it| Location::new(0, at, it.clone()));
                let Some(location) = location else { continue };
                let offsets = Outline::of(block).ok().map(|it| it.offsets);
                let listed = Listed { name, location, term: *term, previous_term, owner, offsets };
                self.entries.insert(*index, listed);
            }
        }
    }
}
