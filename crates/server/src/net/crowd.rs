//! Clients' sockets are watched apart from the rest, so that their frames need not wake the loop.
//!
//! The loop waits on this poll beside its own, or leaves it out. It is not nested in that one, since Linux goes through
//! every socket of a poll each time that it is added to another.

use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Registry};

const EVENTS_PER_CALL: usize = 1024;

pub(super) struct Crowd {
    poll: Poll,
    events: Events,
}

impl Crowd {
    pub fn new() -> io::Result<Self> {
        Ok(Self { poll: Poll::new()?, events: Events::with_capacity(EVENTS_PER_CALL) })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Hands over every event that has gathered.
    pub fn drain(&mut self, mut on_event: impl FnMut(&Event)) -> io::Result<()> {
        loop {
            match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            if self.events.iter().map(&mut on_event).count() < EVENTS_PER_CALL {
                return Ok(());
            }
        }
    }
}
