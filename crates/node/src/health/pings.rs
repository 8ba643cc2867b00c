//! The pings that a peer has left unanswered. A few in a row mean that it is down.
//!
//! The first goes on the main connection, where a healthy peer answers it. The repeats go on the control connection, where no
//! records are ahead of them. Each is given as long as an answer has lately taken, so a far peer or a starved machine gets more
//! time with no tuning. Pings are counted, and not timed as a whole, so a pause of this node condemns nobody.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{CONNECT_TIMEOUT, DOWN_AFTER, PING_AFTER, PINGS_TO_FAIL, POLL, RETRY};

const HALF_LIFE: Duration = Duration::from_secs(2);

/// The longest of some delays, which counts for less as it ages.
#[derive(Clone, Copy, Default)]
pub(super) struct Peak(Duration, Instant);

impl Peak {
    /// A wait that outlasts a connection was an outage, and says nothing of the next.
    pub fn note(&mut self, now: Instant, delay: Duration) {
        if (self.at(now)..CONNECT_TIMEOUT).contains(&delay) {
            *self = Self(delay, now);
        }
    }

    pub fn at(self, now: Instant) -> Duration {
        let halvings = (now - self.1).as_secs() / HALF_LIFE.as_secs();
        self.0 / (1 << halvings.min(16))
    }
}

/// How short of the processor this node is. Its peers are then likely to be too.
#[derive(Clone, Copy, Default)]
pub(super) struct Strain {
    /// Of its ticks.
    pub lateness: Peak,
    pub is_overloaded: bool,
}

/// What is due when a ping's time has run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Overdue {
    Repeat,
    GiveUp,
}

#[derive(Default)]
pub(super) struct Pings {
    unanswered: Option<Unanswered>,
    slowest_answer: Peak,
    answered_at: Instant,
    /// Another node has found it down since then, which counts as one ping.
    pub is_accused: bool,
}

struct Unanswered {
    first_at: Instant,
    last_at: Instant,
    count: u32,
}

impl Pings {
    /// A ping has left on the main connection.
    pub fn on_sent(&mut self, now: Instant) {
        self.unanswered.get_or_insert(Unanswered { first_at: now, last_at: now, count: 1 });
    }

    /// The peer has shown, on either connection, that it hears this node.
    pub fn on_answer(&mut self, now: Instant) {
        (self.answered_at, self.is_accused) = (now, false);
        if let Some(pings) = self.unanswered.take() {
            self.slowest_answer.note(now, now - pings.first_at);
        }
    }

    /// Its deputy has answered, and will not again soon.
    pub fn on_deputy(&mut self, now: Instant) {
        self.on_answer(now);
        self.slowest_answer.note(now, DOWN_AFTER / PINGS_TO_FAIL);
    }

    pub fn slowest_answer(&self, now: Instant) -> Duration {
        self.slowest_answer.at(now)
    }

    pub fn answered_at(&self) -> Instant {
        self.answered_at
    }

    /// When the last ping's time runs out, for a peer at this `distance`.
    pub fn due_at(&self, now: Instant, distance: Duration, own: Strain) -> Instant {
        let Some(pings) = self.unanswered.as_ref().filter(|it| it.count <= PINGS_TO_FAIL) else {
            return Instant::NEVER;
        };
        let expected = self.slowest_answer.at(now).max(distance).max(own.lateness.at(now)) + POLL;
        let longest =
            if own.is_overloaded { DOWN_AFTER } else { (DOWN_AFTER - PING_AFTER + distance) / PINGS_TO_FAIL };
        pings.last_at + expected.clamp(RETRY, longest)
    }

    /// Call this once that time has come.
    pub fn time_out(&mut self, now: Instant) -> Option<Overdue> {
        let pings = self.unanswered.as_mut()?;
        (pings.last_at, pings.count) =
            (now, pings.count + 1 + u32::from(std::mem::take(&mut self.is_accused)));
        Some(if pings.count > PINGS_TO_FAIL { Overdue::GiveUp } else { Overdue::Repeat })
    }
}
