//! What a slot's leader is told of how a producer numbers and retries its batches. Only the gateway knows which library that is.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A fact about an idempotent producer that Kafka's protocol leaves open, and on which one of a slot's rules rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Habit {
    /// It never uses a number twice in an epoch, and begins an epoch if its oldest batch is called out of order.
    NeverReusesNumbers,
    /// It gives a failed batch's numbers to its next one, retries the failed one under later numbers, and never begins an epoch.
    RenumbersRetries,
    /// Its second batch may reach a slot before its first. Called out of order, the first would come again behind later records.
    MayBeginOutOfOrder,
    /// When its connection fails, it gives the unanswered batch new times and keeps the first record's number. It may also
    /// begin an epoch before it has done with the earlier ones.
    RestampsRetries,
    /// In a new epoch it may send the same records in other batches.
    CutsBatchesAnew,
    /// It sends strictly in order, and can never go on if a slot lacks numbers that were acknowledged.
    CannotPassAGap,
    /// It writes through a slot's new node without waiting for the old one, so a retry may come from any number of batches back.
    OvertakesItself,
}

impl Habit {
    /// Every one.
    pub const ALL: [Self; 7] = [
        Self::NeverReusesNumbers,
        Self::RenumbersRetries,
        Self::MayBeginOutOfOrder,
        Self::RestampsRetries,
        Self::CutsBatchesAnew,
        Self::CannotPassAGap,
        Self::OvertakesItself,
    ];
}

/// One producer's habits. The default is [`UNKNOWN`](Self::UNKNOWN).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Habits(u8);

impl Habits {
    /// Those of a producer that has five batches unanswered at most, and sends them again unchanged.
    pub const NONE: Self = Self(0);
    /// What must be allowed for if nothing is known of a producer.
    pub const UNKNOWN: Self =
        Self::NONE.with(Habit::MayBeginOutOfOrder).with(Habit::CutsBatchesAnew).with(Habit::OvertakesItself);

    /// These, and one more.
    #[must_use]
    pub const fn with(self, habit: Habit) -> Self {
        Self(self.0 | 1 << habit as u8)
    }

    /// Whether it is among them.
    pub fn has(self, habit: Habit) -> bool {
        self.with(habit) == self
    }
}

impl Default for Habits {
    fn default() -> Self {
        Self::UNKNOWN
    }
}

impl fmt::Debug for Habits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(Habit::ALL.into_iter().filter(|it| self.has(*it))).finish()
    }
}
