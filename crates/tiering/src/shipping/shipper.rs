//! A holder's part in [shipping](super): writing the tails that it is asked for. It reads as a reader of history does.

use std::collections::VecDeque;

use bytes::Bytes;
use tidelog_control::Map;
use tidelog_protocol::{Digest, LogPosition, NodeId, PartitionId, marks};
use tidelog_storage::{Entries, NoEntries, Store};

use super::piece::{digest_with, frame};
use super::{Piece, Receipt, Run, Runs, Shipping, TailId};
use crate::job::Jobs;
use crate::{Bucket, Error, Name};

/// Each holds a part of its upload in memory. A store that hangs ties up no more than these.
const MAX_RUNNING: usize = 4;
/// The leader has long since asked another holder for any beyond these.
const MAX_WAITING: usize = 32;
/// A message that is doubled comes long before so many others.
const REMEMBERED_ORDERS: usize = 1024;

#[derive(Default)]
pub(crate) struct Shipper {
    /// The latest. To carry one out again could put its pieces at other places than its receipt has said.
    taken: VecDeque<TailId>,
    /// Each with the leader that has ordered it.
    waiting: VecDeque<(NodeId, TailId, Runs)>,
    running: usize,
    /// For those leaders.
    pub messages: Vec<(NodeId, Shipping)>,
}

/// The leader, the tail, and what came of it.
pub(crate) type Shipped = (NodeId, TailId, Result<Receipt, Error>);

impl Shipper {
    pub fn on_order(&mut self, leader: NodeId, id: TailId, runs: Runs) {
        if self.taken.contains(&id) {
            return;
        }
        self.taken.drain(..(self.taken.len() + 1).saturating_sub(REMEMBERED_ORDERS));
        self.taken.push_back(id);
        self.waiting.push_back((leader, id, runs));
        self.refuse_all_but(MAX_WAITING);
    }

    /// Starts what there is room for. A node that is not sure of its store refuses.
    pub fn turn(&mut self, (map, store): (&Map, &Store), may_write: bool, jobs: &mut Jobs<Shipped>) {
        if !may_write {
            self.refuse_all_but(0);
        }
        while self.running < MAX_RUNNING
            && let Some((leader, id, runs)) = self.waiting.pop_front()
        {
            let mut tail = Writing::default();
            for (partition, run) in runs.into_iter().filter(|(id, _)| map.generation(*id).is_none()) {
                match store.entries_between(partition, run.after.position, run.to.position) {
                    Ok(entries) => tail.logs.push_back(Reading::new(partition, run, entries)),
                    Err(NoEntries::Forked) => tail.receipt.forked.push(partition),
                    Err(NoEntries::Absent) => {}
                }
            }
            if tail.logs.is_empty() {
                self.messages.push((leader, Shipping::Shipped(id, tail.receipt)));
            } else {
                self.running += 1;
                jobs.spawn_blocking(async move |bucket| (leader, id, tail.upload(&*bucket, id).await));
            }
        }
    }

    pub fn finish(&mut self, (leader, id, result): Shipped) {
        self.running -= 1;
        let receipt = result.unwrap_or_else(|error| {
            tracing::warn!(%error, "the object store has not taken a tail");
            self.refuse_all_but(0);
            Receipt::default()
        });
        self.messages.push((leader, Shipping::Shipped(id, receipt)));
    }

    fn refuse_all_but(&mut self, newest: usize) {
        let refused = self.waiting.drain(..self.waiting.len().saturating_sub(newest));
        self.messages
            .extend(refused.map(|(leader, id, _)| (leader, Shipping::Shipped(id, Receipt::default()))));
    }
}

/// The bytes of a tail, a frame at a time. Each step blocks.
#[derive(Default)]
struct Writing {
    logs: VecDeque<Reading>,
    /// Of what has been made so far.
    receipt: Receipt,
    /// Where the first of the `logs` begins.
    piece_at: u64,
}

struct Reading {
    partition: PartitionId,
    run: Run,
    entries: Entries,
    /// How far they have been read.
    position: LogPosition,
    digest: Digest,
}

impl Reading {
    fn new(partition: PartitionId, run: Run, entries: Entries) -> Self {
        Self { partition, run, entries, position: run.after.position, digest: run.after.digest }
    }

    /// It ends early at any that cannot be read.
    fn next_frame(&mut self) -> Option<Bytes> {
        let entries = self.entries.next()?.ok()?;
        for entry in &entries {
            (entry.index == self.position.index + 1).then_some(())?;
            self.position = LogPosition { term: entry.term, index: entry.index };
        }
        self.digest = digest_with(self.digest, &entries);
        Some(frame(&entries))
    }
}

impl Writing {
    async fn upload(mut self, bucket: &dyn Bucket, id: TailId) -> Result<Receipt, Error> {
        let expected_bytes = self.logs.iter().map(|it| it.run.bytes()).sum();
        bucket.upload(&Name::Tail(id).to_string(), expected_bytes, &mut self.by_ref().map(Ok)).await?;
        Ok(self.receipt)
    }

    /// A piece counts only if it leads from the records that the store has to those of the mark.
    fn end_piece(&mut self, Reading { partition, run, position, digest, .. }: Reading) {
        let span = std::mem::replace(&mut self.piece_at, self.receipt.bytes)..self.receipt.bytes;
        if position != run.to.position {
            marks::reached("a holder could not read all that it was to ship");
        } else if digest != run.to.digest {
            self.receipt.forked.push(partition);
        } else {
            let indexes = run.after.position.index + 1..position.index + 1;
            self.receipt.pieces.push(Piece { partition, indexes, span });
        }
    }
}

impl Iterator for Writing {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        loop {
            if let Some(frame) = self.logs.front_mut()?.next_frame() {
                self.receipt.bytes += frame.len() as u64;
                return Some(frame);
            }
            let ended = self.logs.pop_front()?;
            self.end_piece(ended);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Ending, StreamId};
    use tidelog_storage::Entry;

    use super::*;

    fn receipt(after: Digest, indexes: &[u64]) -> Receipt {
        let entry =
            |index: &u64| Entry { index: *index, term: 1, command: Bytes::new(), block: "block".into() };
        let mark = |index, digest| Ending {
            position: LogPosition { term: 1, index },
            digest,
            ..Ending::empty_at(0)
        };
        let to = mark(3, Digest(7).then(b"block").then(b"block"));
        let (run, entries) =
            (Run { stream: StreamId(1), after: mark(1, after), to }, indexes.iter().map(entry).collect());
        let logs = [Reading::new(PartitionId(1), run, Box::new(std::iter::once(Ok(entries))))].into();
        let mut tail = Writing { logs, ..Writing::default() };
        tail.by_ref().for_each(drop);
        tail.receipt
    }

    #[test]
    fn a_piece_counts_only_if_it_leads_from_the_one_mark_to_the_other() {
        let outcome = |it: Receipt| (it.pieces.len(), it.forked.len());
        assert_eq!(outcome(receipt(Digest(7), &[2, 3])), (1, 0));
        assert_eq!(outcome(receipt(Digest(8), &[2, 3])), (0, 1), "the store has other records before them");
        assert_eq!(outcome(receipt(Digest(7), &[2])), (0, 0), "the holder lacks one");
        assert_eq!(outcome(receipt(Digest(7), &[3])), (0, 0));
    }
}
