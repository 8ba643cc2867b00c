//! The date that a leader gives its records. Searches by time bisect, so within a partition it never falls.
//!
//! A leader cannot tell whether its own clock is slow, or the last record's was fast. If the two are far apart it asks for a
//! roll, and the child begins by its own leader's clock. So a fast clock misdates no other's records for long.

use tidelog_protocol::Timestamp;
use tidelog_protocol::timing::CLOCK_SKEW;

use super::Appender;
use crate::state::State;

impl Appender {
    /// That of a record which it takes when its clock shows `wall`.
    pub fn date(&self, state: &State, wall: Timestamp) -> Timestamp {
        let inherited = state.parents_endings.iter().map(|it| it.last_saved_at);
        let own = wall.max(state.last_saved_at).max(self.dated_at);
        inherited.filter(|it| *it - wall <= CLOCK_SKEW).fold(own, Timestamp::max)
    }

    /// Whether only a roll would soon bring its dates back to its clock.
    pub fn dates_far_ahead(&self, state: &State, wall: Timestamp) -> bool {
        self.date(state, wall) - wall > CLOCK_SKEW
    }
}

#[cfg(test)]
mod tests {
    use super::{Appender, State, Timestamp};

    #[test]
    fn a_clock_that_has_gone_back_dates_no_record_before_the_last() {
        let mut state = State::default();
        state.last_saved_at = Timestamp(5000);
        assert_eq!(Appender::default().date(&state, Timestamp(1000)), Timestamp(5000));
    }
}
