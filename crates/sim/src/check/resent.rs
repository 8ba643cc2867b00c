//! P7: a reading that carries its van's own number is stored once, however often it is sent.

use tidelog_protocol::{Instant, StreamId};

use super::{Checked, Checker};
use crate::{Write, require};

impl Checker {
    /// Each van's stored numbers run on by one. Where records may have gone unseen, they at least rise.
    pub(super) fn check_key_seqs(&self) -> Checked {
        for ((stream, van), log) in self.history.logs_by_van(|id| self.lineage.stream_of(id)) {
            let is_whole = stream.is_some_and(|stream| self.lineage.is_fully_read(stream));
            let writes = log.iter().map(|(place, id)| (place, &self.history[*id]));
            let numbered = writes.filter_map(|(place, write)| Some((place, write.reading.key_seq?, write)));
            for [(earlier, first, old), (later, second, new)] in numbered.collect::<Vec<_>>().array_windows()
            {
                let stored_by = new.saved_in().map_or(Instant::NEVER, |_| new.answered_at);
                // A key may jump forward once, over a partition that may have lost some of its records.
                let may_jump = self.lineage.may_have_lost(van.hash(), earlier.partition..later.partition);
                let follows = if is_whole && !may_jump { *second == first + 1 } else { second > first };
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

    pub(super) fn has_copy_of(&self, stream: StreamId, write: &Write) -> bool {
        self.history.stored().any(|(_, other, place)| {
            (other.reading.van, other.reading.key_seq) == (write.reading.van, write.reading.key_seq)
                && self.lineage.stream_of(place.partition) == Some(stream)
        })
    }
}
