//! Telling a sick link from a cut one.
//!
//! Neither carries records, and both are routed round. But a node that is cut off hangs up on all of Kafka's clients, and those without
//! a producer id then store twice what they had in flight. So while its links only *limp*, it lets those wait.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{BACKOFF, RECENT};

const LONGEST_SILENCE: Duration = RECENT.saturating_mul(5);

/// How a link was when something crossed it both ways.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Crossing {
    Sound,
    /// It was late, as it also is between busy nodes.
    Late,
    /// Its peer was down, or one end found the other lagging.
    Sick,
}

#[derive(Default)]
pub(super) struct Limp {
    until: Instant,
    /// The first and the last sick crossing since a sound one.
    sick: Option<(Instant, Instant)>,
}

impl Limp {
    /// TCP's pauses grow on a link that keeps losing packets. So one that has stayed sick may be silent for longer.
    pub fn on_crossing(&mut self, now: Instant, crossing: Crossing) {
        match crossing {
            Crossing::Sound => return *self = Self::default(),
            Crossing::Late => {}
            Crossing::Sick => self.sick.get_or_insert((now, now)).1 = now,
        }
        self.until = now + if self.has_stayed_sick() { LONGEST_SILENCE } else { RECENT };
    }

    fn has_stayed_sick(&self) -> bool {
        self.sick.is_some_and(|(first, last)| last - first >= BACKOFF)
    }

    pub fn limps(&self, now: Instant) -> bool {
        now < self.until
    }

    /// The same, unless it has only just come back from a cut.
    pub fn has_limped_for_long(&self, now: Instant) -> bool {
        self.limps(now) && self.has_stayed_sick()
    }
}

#[cfg(test)]
mod tests {
    use super::Crossing::{Late, Sick, Sound};
    use super::*;
    use crate::testing::at;

    /// They are a second apart.
    fn seconds_to_a_cut(crossings: &[Crossing]) -> usize {
        let mut limp = Limp::default();
        (1..).zip(crossings).for_each(|(second, it)| limp.on_crossing(at(second * 1000), *it));
        (crossings.len() as u64..).take_while(|second| limp.limps(at(second * 1000))).count()
    }

    #[test]
    fn only_a_link_that_has_stayed_sick_may_long_be_silent() {
        let cases: [&[Crossing]; 4] = [&[Sick, Sick, Sound], &[Sick], &[Late; 9], &[Sick; 2]];
        assert_eq!(cases.map(seconds_to_a_cut), [0, 3, 3, 15]);
    }
}
