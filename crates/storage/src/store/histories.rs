//! Holding a log against another node's by their terms alone. That is how a node that was given up finds its forks.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{LogId, LogPosition, NodeId, PartitionId};

use super::setting_aside::last_index_in;
use super::{Event, Store};
use crate::Lane;
use crate::error::{ReadError, if_intact};
use crate::region::Chunk;
use crate::segment::SegmentFile;

/// What some node knows that a partition has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The first entry of each term in that, or none if they are not known.
    pub terms: Vec<LogPosition>,
    /// The last entry.
    pub last: LogPosition,
    /// Whether the partition will have no more.
    pub has_ended: bool,
}

/// What a [`History`] shows of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The partition has all that the log knows to be committed.
    Shared,
    /// It has the entries up to this index, and not the next, which the log knows to be committed or which is past the end.
    ForkedAfter(u64),
    /// It has those up to this index, and may have more.
    UnknownAfter(u64),
}

impl Store {
    /// [`Event::History`] follows, if the partition is here and can be read.
    pub fn read_history(&mut self, asker: NodeId, partition: PartitionId) {
        if let Some(ending) = self.endings.expected(partition).filter(|_| self.has_sealed(partition)) {
            let file = SegmentFile::sealed(&self.shared.disk, partition);
            let footer = self.shelf.footer_of(&file);
            let work = move || {
                let footer = footer()?;
                (footer.ending == ending).then(|| terms_of(&file, &footer.chunks)).transpose()
            };
            self.spawn(Lane::Read, work, move |store, terms| {
                let history = |terms| History { terms, last: ending.position, has_ended: true };
                let history = if_intact(terms)?.flatten().map(history);
                store.events.extend(history.map(|history| Event::History { asker, partition, history }));
                Ok(())
            });
        } else if let Some(log) = self.logs.get(&LogId::Partition(partition))
            && let Some(term) = log.term(log.committed())
        {
            let last = LogPosition { term, index: log.committed() };
            let history = History { terms: log.terms(), last, has_ended: false };
            self.events.push_back(Event::History { asker, partition, history });
        }
    }

    /// What `history` shows of the partition's log here.
    pub fn judge_log(&self, partition: PartitionId, history: &History) -> Verdict {
        let Some(log) = self.logs.get(&LogId::Partition(partition)) else { return Verdict::Shared };
        let History { terms, last, has_ended } = history;
        let (content, known) = (&log.state().content, if terms.is_empty() { &[*last][..] } else { terms });
        match last_index_in(content, known, *last) {
            // No record follows a seal, unless that was forced.
            index if *has_ended && index == last.index && index < log.last_index() => {
                Verdict::ForkedAfter(index)
            }
            index if index >= content.outline.committed => Verdict::Shared,
            index if !terms.is_empty() && index < last.index => Verdict::ForkedAfter(index),
            index => Verdict::UnknownAfter(index),
        }
    }
}

/// Terms only rise, so it reads few of the chunks.
fn terms_of(file: &SegmentFile, mut chunks: &[Chunk]) -> Result<Vec<LogPosition>, ReadError> {
    let mut terms = Vec::<LogPosition>::new();
    while let Some(chunk) = chunks.split_off_first() {
        for entry in chunk.recover_entries(file)? {
            terms.extend(terms.last().is_none_or(|it| it.term != entry.term).then(|| entry.position()));
        }
        let (mut low, mut high) = (0, chunks.len());
        while low < high {
            let middle = low.midpoint(high);
            let last = chunks[middle].recover_entries(file)?.pop();
            match last.map(|it| it.term) == terms.last().map(|it| it.term) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        chunks = &chunks[low..];
    }
    Ok(terms)
}
