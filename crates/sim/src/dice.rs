//! The few kinds of draw that the simulator makes.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tidelog_protocol::Random;

/// Draws, in the simulator's own terms.
pub(crate) trait Dice: Rng + Sized {
    /// True with this probability.
    fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random_bool(probability)
    }

    /// Any duration up to `most`, all equally likely.
    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.random_range(0..=most.as_micros() as u64))
    }

    /// A number from `least` to `most` in which every order of magnitude is equally likely.
    fn magnitude(&mut self, least: u64, most: u64) -> u64 {
        let bits = self.random_range(least.ilog2()..=most.ilog2());
        self.random_range((1 << bits).max(least)..=((2 << bits) - 1).min(most))
    }

    /// The same for durations.
    fn span(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_micros(self.magnitude(least.as_micros() as u64, most.as_micros() as u64))
    }

    /// One of `choices`, which must not be empty.
    fn one_of<T>(&mut self, choices: impl IntoIterator<Item = T>) -> T {
        self.any_of(choices).expect("there is something to choose from")
    }

    /// One of `choices`, if there are any.
    fn any_of<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        choices.into_iter().choose(self)
    }

    /// A generator of its own, so that one part's draws do not shift another's.
    fn fork(&mut self) -> Random {
        Random::seed_from_u64(self.random())
    }
}

impl Dice for Random {}

/// Shorthand for the durations that fill fault schedules and scenarios.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// See [`ms`].
pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}
