//! P7: a reading that carries its van's own number is stored once, however often it is sent.

use tidelog_protocol::StreamId;

use super::{Checked, Checker};
use crate::history::Write;
use crate::require;

impl Checker {
    /// Each van's stored numbers run on by one. Where records may have gone unseen, they at least rise.
    pub(super) fn check_key_seqs(&self) -> Checked {
        for ((stream, van), log) in self.logs_by_van() {
            let is_whole = stream.is_some_and(|stream| self.lineage.is_fully_read(stream));
            let numbered =
                log.iter().filter_map(|(place, id)| Some((place, self.history[*id].reading.key_seq?)));
            for [(earlier, first), (later, second)] in numbered.collect::<Vec<_>>().array_windows() {
                let follows = if is_whole { *second == first + 1 } else { second > first };
                require!(
                    Resent,
                    follows,
                    "{van} has number {first} at {earlier}, and then {second} at {later}"
                );
            }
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
