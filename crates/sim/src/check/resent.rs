//! P7: a reading that carries its van's own number is delivered once, however often it is sent, and otherwise kept.

use tidelog_client::Reason;
use tidelog_protocol::{
    Instant, KEY_SEQ_WAIT_AFTER_A_LOSS, PartitionId, Predecessor, READINGS_AFTER_A_LOSS, StreamId,
};

use super::{Checked, Checker};
use crate::{Answer, Reading, Write, require};

impl Checker {
    /// Each van's delivered numbers run on by one, unless the van or its stream has let them skip. Where records may have gone unseen, they at least rise.
    pub(super) fn check_key_seqs(&self) -> Checked {
        for ((stream, van), log) in self.history.logs_by_van(|id| self.lineage.stream_of(id)) {
            let is_whole = stream.is_some_and(|stream| self.lineage.is_fully_read(stream));
            let writes = log.iter().map(|(place, id)| (place, &self.history[*id]));
            let numbered = writes.filter_map(|(place, write)| Some((place, write.reading.key_seq?, write)));
            let numbered = Vec::from_iter(numbered);
            for (at, [(earlier, first, old), (later, second, new)]) in numbered.array_windows().enumerate() {
                let stored_by = new.saved_in().map_or(Instant::NEVER, |_| new.answered_at);
                let may_have_lost_since = |id| self.lineage.may_have_lost(van.hash(), id..later.partition);
                // Until a key has had many readings since a loss, a silent sender that has waited may go past those that it lacks.
                let has_waited_out_a_loss = || {
                    let long_ago =
                        at.checked_sub(READINGS_AFTER_A_LOSS.into()).map(|at| numbered[at].0.partition);
                    let is_early =
                        |it: &&Write| it.reading.van == van && it.reading.key_seq > Some(first + 1);
                    let mut early = self.history.writes().iter().filter(is_early);
                    may_have_lost_since(long_ago.unwrap_or(PartitionId(0)))
                        && early.any(|it| it.sent_at + KEY_SEQ_WAIT_AFTER_A_LOSS <= stored_by)
                };
                let may_jump = || {
                    may_have_lost_since(earlier.partition)
                        || match new.reading.key_seq_after {
                            Some(Predecessor::Number(predecessor)) => predecessor <= *first,
                            Some(Predecessor::None) => true,
                            None => stream.is_some_and(|it| self.has_a_wait(it)) || has_waited_out_a_loss(),
                        }
                };
                let follows = second > first && (*second == first + 1 || !is_whole || may_jump());
                require!(
                    Resent,
                    follows || self.clocks.may_have_forgotten(old.sent_at, stored_by),
                    "{van} has number {first} at {earlier}, and then {second} at {later}"
                );
            }
        }
        Ok(())
    }

    /// The cluster has said which is a key's last number. That must have been sent, and must be no lower
    /// than any that was saved before the question. Each numbered van keeps to one stream.
    pub fn check_last_key_seq(&self, key: &[u8], asked_at: Instant, last: Option<u64>) -> Checked {
        let numbered = self.history.writes().iter().filter(|write| write.reading.key_seq.is_some());
        let own: Vec<_> = numbered.filter(|write| write.reading.van.key() == key).collect();
        let kept =
            self.history.iter().filter(|(id, _)| !self.written_off.contains(id)).map(|(_, write)| write);
        let kept = kept.filter(|write| write.reading.key_seq.is_some() && write.reading.van.key() == key);
        let saved = kept.filter(|write| write.saved_in().is_some() && write.answered_at < asked_at);
        let saved = saved.filter_map(|write| write.reading.key_seq).max();
        let was_sent = last.is_none() || own.iter().any(|write| write.reading.key_seq == last);
        let mut copies = own.iter().filter(|write| write.reading.key_seq == saved);
        let is_current = last >= saved
            || self.lineage.has_deleted_any()
            || copies.any(|write| self.clocks.may_have_forgotten(write.sent_at, self.clocks.now));
        let key = key.escape_ascii();
        require!(
            Resent,
            was_sent && is_current,
            "{key}'s last number is given as {last:?}, after {saved:?} was saved"
        );
        Ok(())
    }

    fn has_a_wait(&self, stream: StreamId) -> bool {
        self.lineage.map.stream(stream).is_some_and(|it| it.settings.key_seq_wait.is_some())
    }

    /// Whether a write may be called saved though no reading with its number is delivered, since a higher one has been.
    pub(super) fn may_be_passed(&self, stream: StreamId, write: &Write) -> bool {
        let Reading { van, key_seq, key_seq_after, .. } = write.reading;
        let is_higher =
            |(_, other, _): (_, &Write, _)| other.reading.van == van && other.reading.key_seq > key_seq;
        (key_seq_after.is_some() || self.has_a_wait(stream)) && self.history.stored().any(is_higher)
    }

    /// A reading that was told that its key has passed it need not be sent again. Call this once all the stream has been read.
    pub(super) fn check_passed_are_kept(&self, stream: StreamId) -> Checked {
        let is_passed = |it: &Write| it.answer == Some(Answer::Unknown(Reason::Passed));
        for (id, write) in self.history.iter().filter(|(_, it)| is_passed(it) && !it.is_kept) {
            let own = self.history.stored().filter(|(_, it, _)| it.reading.van == write.reading.van);
            let is_elsewhere =
                own.last().is_none_or(|(.., at)| self.lineage.stream_of(at.partition) != Some(stream));
            require!(
                Resent,
                is_elsewhere || self.lineage.has_deleted_any(),
                "{id} was passed, and is not kept"
            );
        }
        Ok(())
    }

    pub(super) fn has_copy_of(&self, stream: StreamId, write: &Write) -> bool {
        self.history.stored().any(|(_, other, place)| {
            (other.reading.van, other.reading.key_seq) == (write.reading.van, write.reading.key_seq)
                && self.lineage.stream_of(place.partition) == Some(stream)
        })
    }
}
