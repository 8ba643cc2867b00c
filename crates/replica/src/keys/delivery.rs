//! What a delivered reading does to its key's row, and the part of that which only its leader knows.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{AnyValue, Offset, RecordOf, SavedOf};

use super::Terms;

/// A reading that is delivered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delivery {
    pub key_seq: u64,
    /// An older release's entry gives none.
    pub digest: Option<u32>,
    /// If its key is new, that may have had readings before a loss.
    pub follows_a_loss: bool,
    /// It was allowed to jump, as a replay's lines are. So it does not show that its van has gone on since a loss.
    pub is_replayed: bool,
}

impl Delivery {
    /// As its leader sees it.
    #[inline]
    pub fn of<'a>(record: &RecordOf<'a, impl AnyValue<'a>>, key_seq: u64, terms: Terms) -> Self {
        let digest = Some(record.value_digest());
        Self { key_seq, digest, follows_a_loss: terms.follows_a_loss, is_replayed: record.jumps }
    }

    /// As any replica finds it in an entry, which says `after_a_loss` unless it is an older release's. Replicas' tables must be
    /// equal, whichever release has applied that.
    #[inline]
    pub(super) fn in_log<'a>(
        saved: &SavedOf<'a, impl AnyValue<'a>>,
        key_seq: u64,
        after_a_loss: Option<&AfterALoss>,
    ) -> Self {
        Self {
            key_seq,
            digest: after_a_loss.map(|_| saved.record.value_digest()),
            follows_a_loss: after_a_loss.is_some_and(|it| it.has_lossy_hashes),
            is_replayed: after_a_loss.is_some_and(|it| it.replayed.binary_search(&saved.offset).is_ok()),
        }
    }
}

/// What an entry says of those of its readings whose keys precede a loss. It is empty if there are none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AfterALoss {
    has_lossy_hashes: bool,
    /// Ascending.
    replayed: Vec<Offset>,
}

impl AfterALoss {
    pub fn is_empty(&self) -> bool {
        !self.has_lossy_hashes && self.replayed.is_empty()
    }

    pub fn note(&mut self, offset: Offset, reading: Delivery) {
        self.has_lossy_hashes |= reading.follows_a_loss;
        self.replayed.extend(reading.is_replayed.then_some(offset));
    }
}
