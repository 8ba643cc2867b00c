//! What a socket that never blocks makes of a read or a write, with or without TLS.

use std::io::{self, ErrorKind};

/// What one write took.
pub(super) struct Sent {
    pub bytes: usize,
    /// Whether the socket is full. If so, room will bring an event.
    pub blocked: bool,
}

pub(super) fn zero_if_blocked(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
