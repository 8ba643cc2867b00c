//! P5: a reader skips nothing, and repeats nothing that its checkpoint covers.

use tidelog_protocol::{Checkpoint, FastMap, FastSet, KeyHash, Offset, PartitionId, SavedRecord};

use super::{Checked, Checker};
use crate::{Host, Van, WriteId, broken, require};

/// A consumer's output and its checkpoint, which it stores together. A copy is a transaction to go
/// back to, so across any number of restarts the output must hold each record once.
#[derive(Clone)]
pub(crate) struct Sink {
    host: Host,
    /// What the consumer was never meant to read.
    start: Checkpoint,
    pub checkpoint: Checkpoint,
    pub output: Vec<WriteId>,
    last_offsets: FastMap<Van, Offset>,
    may_pass_expired: bool,
}

impl Sink {
    pub fn new(host: Host, start: Checkpoint) -> Self {
        Self {
            host,
            checkpoint: start.clone(),
            start,
            output: Vec::new(),
            last_offsets: FastMap::default(),
            may_pass_expired: false,
        }
    }

    /// It asked for the oldest records that are kept, so it is not owed those that expire.
    pub fn following_retention(self) -> Self {
        Self { may_pass_expired: true, ..self }
    }

    /// Takes a record that the reader has delivered.
    pub fn take(
        &mut self,
        partition: PartitionId,
        saved: &SavedRecord<'_>,
        checker: &mut Checker,
    ) -> Checked {
        let id = checker.on_delivery(partition, saved)?;
        let (host, van, offset) = (self.host, checker.history[id].reading.van, saved.offset);
        let is_wanted = self.start.range.contains(van.hash())
            && checker.lineage.stream_of(partition) == Some(self.start.stream);
        require!(Checkpoints, is_wanted, "{host} was given {id}, which is not in its range of its stream");
        let is_covered = self.checkpoint.covers(van.hash(), offset);
        if let Some(last) = self.last_offsets.insert(van, offset) {
            require!(
                Checkpoints,
                offset != last && !(is_covered && self.output.contains(&id)),
                "{host} was given {id} twice"
            );
            require!(Order, offset > last, "{host} was given offset {offset} of {van} after offset {last}");
        }
        require!(Checkpoints, !is_covered, "{host} was given {id}, which its checkpoint had covered");
        self.output.push(id);
        Ok(())
    }

    /// Takes a checkpoint, which must cover all the output so far.
    pub fn commit(&mut self, checkpoint: Checkpoint) -> Checked {
        let host = self.host;
        for (range, before) in self.checkpoint.next.within(self.start.range) {
            require!(
                Checkpoints,
                checkpoint.next.lowest(range) >= *before,
                "{host}'s checkpoint fell in {range}"
            );
        }
        for (van, offset) in &self.last_offsets {
            let is_covered = checkpoint.covers(van.hash(), *offset);
            require!(Checkpoints, is_covered, "{host}'s checkpoint leaves out offset {offset} of {van}");
        }
        self.checkpoint = checkpoint;
        Ok(())
    }

    /// The output holds every known record that the checkpoint covers.
    pub fn check_nothing_is_skipped(&self, checker: &Checker) -> Checked {
        let output: FastSet<_> = self.output.iter().collect();
        for (id, hash, offset) in self.due(checker) {
            if self.checkpoint.covers(hash, offset) && !output.contains(&id) {
                let place = checker.history[id].place.expect("it is due because it is stored");
                broken!(Checkpoints, "{} skipped {id}, at {place}", self.host);
            }
        }
        Ok(())
    }

    /// Whether the checkpoint covers a record that the output lacks, in any history.
    pub fn would_skip(&self, checker: &Checker) -> bool {
        let output: FastSet<_> = self.output.iter().collect();
        checker.history.stored().any(|(id, write, place)| {
            checker.lineage.stream_of(place.partition) == Some(self.start.stream)
                && self.checkpoint.covers(write.reading.van.hash(), place.offset)
                && !output.contains(&id)
        })
    }

    /// A stored write that the consumer has yet to get, among those that `counts` picks.
    pub fn first_missing(&self, checker: &Checker, counts: impl Fn(WriteId) -> bool) -> Option<WriteId> {
        self.due(checker)
            .find(|(id, hash, offset)| counts(*id) && !self.checkpoint.covers(*hash, *offset))
            .map(|(id, ..)| id)
    }

    fn due(&self, checker: &Checker) -> impl Iterator<Item = (WriteId, KeyHash, Offset)> {
        let stored = checker.history.stored().filter(|(id, ..)| !checker.written_off.contains(id));
        let in_stream = stored
            .filter(|(.., place)| checker.lineage.stream_of(place.partition) == Some(self.start.stream));
        in_stream
            .filter(|(.., place)| !(self.may_pass_expired && checker.lineage.has_expired(place.partition)))
            .map(|(id, write, place)| (id, write.reading.van.hash(), place.offset))
            .filter(|(_, hash, offset)| {
                self.start.range.contains(*hash) && !self.start.covers(*hash, *offset)
            })
    }
}
