//! A shard's side of a [cut](super).

use std::time::Duration;

use tidelog_protocol::Instant;

use super::CutId;

/// Whether a shard's leader must keep from proposing. It lives for one term.
#[derive(Debug, Default)]
pub struct Hold(Option<Held>);

#[derive(Debug)]
struct Held {
    cut: CutId,
    until: Instant,
    has_answered: bool,
}

impl Hold {
    /// It takes the place of any other.
    pub fn begin(&mut self, now: Instant, cut: CutId, length: Duration) {
        self.0 = Some(Held { cut, until: now + length, has_answered: false });
    }

    /// A late copy of an earlier cut's release changes nothing.
    pub fn release(&mut self, cut: CutId) {
        self.0.take_if(|it| it.cut == cut);
    }

    /// When it ends by itself, if it is on.
    pub fn until(&self, now: Instant) -> Option<Instant> {
        self.0.as_ref().map(|it| it.until).filter(|until| now < *until)
    }

    /// The shard has nothing in flight. Gives the cut that is waiting for its state, once.
    pub fn on_idle(&mut self, now: Instant) -> Option<CutId> {
        let held = self.0.as_mut().filter(|it| now < it.until)?;
        (!std::mem::replace(&mut held.has_answered, true)).then_some(held.cut)
    }
}
