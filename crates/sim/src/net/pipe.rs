//! One direction of one connection.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::frame::HEADER_BYTES;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::{CredentialId, Instant};

use crate::Host;

/// A connection's two pipes are neighbours, and the dialler's comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PipeId(pub usize);

impl PipeId {
    pub fn reverse(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub fn is_the_diallers(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

/// What travels through a pipe.
pub(super) enum Segment {
    Connect,
    /// So much of the next frame in all.
    Bytes(usize),
    /// Header and body.
    Frame(Vec<u8>),
    End(Closing),
}

/// How a connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// With a FIN.
    Hangup,
    /// With a RST, or by timing out.
    Reset,
}

pub(super) struct Pipe {
    pub from: Host,
    /// What the sending process calls the connection, while it has it open.
    pub conn: Option<ConnId>,
    /// Written by the process, and not yet taken by the network.
    pub outbox: Vec<u8>,
    /// On the way, each with the earliest time that it can arrive.
    pub in_flight: VecDeque<(Instant, Segment)>,
    /// Taken by the network and not yet read by the receiver. The window bounds it.
    pub unread_bytes: usize,
    /// What has arrived in whole frames, and of the next.
    pub arrived_bytes: (usize, usize),
    pub frames_sent: u64,
    /// How many of those have reached an open socket.
    pub frames_taken: u64,
    /// The credential that its dialler has shown, until the node has been told.
    pub bearer: Option<CredentialId>,
    /// How long to wait before trying a blocked segment again. Zero while segments get through.
    pub backoff: Duration,
    pub stalled_until: Instant,
    pub has_hung_up: bool,
    /// Whether the agenda holds an attempt to deliver the first segment.
    pub is_scheduled: bool,
}

impl Pipe {
    pub fn new(from: Host, conn: Option<ConnId>) -> Self {
        Self {
            from,
            conn,
            outbox: Vec::new(),
            in_flight: VecDeque::new(),
            unread_bytes: 0,
            arrived_bytes: (0, 0),
            frames_sent: 0,
            frames_taken: 0,
            bearer: None,
            backoff: Duration::ZERO,
            stalled_until: Instant(0),
            has_hung_up: false,
            is_scheduled: false,
        }
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.in_flight.front(), Some((_, Segment::Connect)))
    }

    /// Takes the next whole frame from the outbox, unless the window is full.
    pub fn take_frame(&mut self, window_bytes: usize) -> Option<Vec<u8>> {
        let length = u32::from_le_bytes(*self.outbox.first_chunk()?) as usize;
        (self.unread_bytes < window_bytes)
            .then(|| self.outbox.drain(..HEADER_BYTES + length).as_slice().to_vec())
    }
}
