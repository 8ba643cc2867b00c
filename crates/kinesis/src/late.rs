//! Keeping a change that was held up on its way from undoing a later one, or from reaching the next stream of its name.
//!
//! A request names no stream's id, but it is signed with its client's time. One that is signed before its stream was made or last changed is late, or
//! else that clock is slow. So it is refused with an error that the SDKs retry. A live client's retry lags by as much as its first
//! try did. Attempts that have been held were signed a timeout apart, and come together.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidelog_protocol::{Stream, StreamId, Timestamp};

/// A signature's time is cut to whole seconds.
const GRAIN: Duration = Duration::from_secs(1);
/// That, and the changing delay of a sound network.
const SAME_LAG: Duration = Duration::from_secs(2);
const MOST_REFUSALS: usize = 256;

/// When a request was signed, by its client's clock, and when it came, by ours.
#[derive(Clone, Copy)]
pub(crate) struct Times {
    pub signed_at: SystemTime,
    pub came_at: SystemTime,
}

/// What a request asks, and of which stream. Calls that were held together have the same lag, and are no retries of each other.
type Ask = (&'static str, StreamId);

/// One caller's latest, each with its request's lag.
#[derive(Default)]
pub(crate) struct Refusals(VecDeque<(Ask, Duration)>);

impl Refusals {
    /// Whether a request must be refused, since its caller may not have known the stream as it is now.
    pub fn refuses(&mut self, times: Times, operation: &'static str, stream: &Stream) -> bool {
        self.refuses_if_before(
            times,
            (operation, stream.id),
            stream.created_at.max(stream.kinesis.changed_at),
        )
    }

    fn refuses_if_before(
        &mut self,
        Times { signed_at, came_at }: Times,
        ask: Ask,
        changed_at: Timestamp,
    ) -> bool {
        let lag = came_at.duration_since(signed_at).unwrap_or_default();
        let is_retry = self.0.iter().any(|(its, earlier)| *its == ask && earlier.abs_diff(lag) < SAME_LAG);
        let is_refused = signed_at + GRAIN < UNIX_EPOCH + Duration::from_millis(changed_at.0) && !is_retry;
        if is_refused {
            self.0.truncate(MOST_REFUSALS - 1);
            self.0.push_front((ask, lag));
        }
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each attempt is when it is signed and when it comes, in seconds. The stream is made at 100.
    fn refused<const N: usize>(attempts: [(u64, u64); N]) -> [bool; N] {
        let (mut refusals, at) = (Refusals::default(), |seconds| UNIX_EPOCH + Duration::from_secs(seconds));
        attempts.map(|(signed, came)| {
            refusals.refuses_if_before(
                Times { signed_at: at(signed), came_at: at(came) },
                ("DeleteStream", StreamId(1)),
                Timestamp(100_000),
            )
        })
    }

    #[test]
    fn attempts_that_were_held_are_all_refused_and_those_of_a_slow_clock_once() {
        assert_eq!(refused([(20, 110), (50, 110), (80, 111)]), [true; 3]);
        assert_eq!(refused([(20, 110), (25, 116)]), [true, false]);
        assert_eq!(refused([(100, 100)]), [false]);
    }

    #[test]
    fn another_call_that_was_held_as_long_is_no_retry() {
        let times = Times { signed_at: UNIX_EPOCH, came_at: UNIX_EPOCH + Duration::from_secs(110) };
        let mut refusals = Refusals::default();
        let refused = ["SplitShard", "DeleteStream", "DeleteStream"]
            .map(|operation| refusals.refuses_if_before(times, (operation, StreamId(1)), Timestamp(100_000)));
        assert_eq!(refused, [true, true, false]);
    }
}
