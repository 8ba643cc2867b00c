//! Clients' sockets are watched apart from the rest, so that their frames need not wake the loop.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

/// The token of the events that say only that some client has one.
pub(super) const CROWD: Token = Token(usize::MAX - 1);

const EVENTS_PER_CALL: usize = 1024;

pub(super) struct Crowd {
    poll: Poll,
    events: Events,
    wakes_loop: bool,
}

impl Crowd {
    pub fn new() -> io::Result<Self> {
        Ok(Self { poll: Poll::new()?, events: Events::with_capacity(EVENTS_PER_CALL), wakes_loop: false })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Says whether a client's event should wake whoever waits on `registry`.
    pub fn set_waking(&mut self, wanted: bool, registry: &Registry) -> io::Result<()> {
        let mut source = SourceFd(&self.poll.as_raw_fd());
        match (std::mem::replace(&mut self.wakes_loop, wanted), wanted) {
            (false, true) => registry.register(&mut source, CROWD, Interest::READABLE),
            (true, false) => registry.deregister(&mut source),
            _ => Ok(()),
        }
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
