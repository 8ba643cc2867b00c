//! The seam between state machines and whatever runs them: real sockets, or the simulator.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Instant, Now, frame};

/// One connection of one process. It is not reused while the process lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnId(pub u64);

impl ConnId {
    /// In place of a connection, where there is more than one.
    pub const SEVERAL: Self = Self(u64::MAX);
    /// In place of a connection, for what the node's own transaction coordinators ask.
    pub const COORDINATOR: Self = Self(u64::MAX - 1);
}

/// What a state machine may ask of the network. Nothing here blocks or fails on the spot: every
/// failure comes back later as [`Endpoint::on_closed`].
///
/// A connection delivers its frames in order and at most once, until it stalls or closes.
pub trait Network {
    /// Starts a connection. It can be written to at once.
    fn dial(&mut self, address: &Address) -> ConnId;

    /// The same, for a connection that its owner cannot do without. Where dials have to queue, it does not
    /// wait behind the others.
    fn dial_urgently(&mut self, address: &Address) -> ConnId {
        self.dial(address)
    }

    /// Whether nothing has come of a dial yet, not even from the other machine's kernel.
    fn is_dialling(&self, _conn: ConnId) -> bool {
        false
    }

    /// The buffer to append frames to, or `None` if the connection is gone.
    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>>;

    /// Appends to the outbox. A network may keep the bytes instead of copying them.
    fn send_bytes(&mut self, conn: ConnId, bytes: Bytes) {
        if let Some(outbox) = self.outbox(conn) {
            outbox.extend_from_slice(&bytes);
        }
    }

    /// The bytes written to the connection that the network has not taken yet.
    fn backlog(&self, conn: ConnId) -> usize;

    /// All the bytes that have come on the connection, those of an unfinished frame included.
    fn received_bytes(&self, _conn: ConnId) -> u64 {
        0
    }

    /// What to call the other end when telling a person of it.
    fn name_of(&self, conn: ConnId) -> String {
        format!("connection {}", conn.0)
    }

    /// How much all clients together have yet to take.
    fn pressure(&self) -> Pressure {
        Pressure::Low
    }

    /// How many bytes it has sent to nodes in other zones, and exchanged with clients there.
    fn bytes_across_zones(&self) -> u64 {
        0
    }

    /// Sends what can be sent without waiting, and closes. Nothing more is heard of `conn`.
    fn close(&mut self, conn: ConnId);
}

/// How near the outboxes of all a node's clients are to the memory that it has for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    /// Each may have megabytes.
    #[default]
    Low,
    /// Each should have little, so that thousands fit.
    High,
    /// Nothing more should be begun for them.
    Full,
    /// Nor should what was begun be finished.
    Overfull,
}

impl Pressure {
    /// When they hold `bytes`, and should hold at most `limit`.
    pub fn of(bytes: usize, limit: usize) -> Self {
        match bytes / limit.div_ceil(4).max(1) {
            0..2 => Self::Low,
            2..4 => Self::High,
            4 => Self::Full,
            _ => Self::Overfull,
        }
    }
}

impl dyn Network + '_ {
    /// Sends `message` as one frame.
    pub fn send<T: Serialize + ?Sized>(&mut self, conn: ConnId, message: &T) {
        if let Some(outbox) = self.outbox(conn) {
            frame::write(message, outbox);
        }
    }
}

/// A state machine that talks over a [`Network`].
///
/// Its runner hands it everything that has arrived, then gives it one [`turn`](Self::turn). Work is
/// thereby batched by what is waiting: the busier the machine, the more each turn carries.
pub trait Endpoint {
    /// Part of a frame has arrived. On a slow link that may be the only sign of life for seconds.
    fn on_bytes(&mut self, _now: Now, _conn: ConnId) {}

    /// The body of a frame has arrived, and matched its checksum.
    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network);

    /// The other side has closed its end in good order, with a FIN. The kernel does that for a process that has died,
    /// and a link that breaks does not. [`on_closed`](Self::on_closed) follows.
    fn on_hangup(&mut self, _conn: ConnId) {}

    /// A connection failed, was never made, or was closed by the other side.
    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network);

    /// Does what is due, and says when it next needs a turn if nothing else happens.
    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant;

    /// The longest frame body to accept next on `conn`.
    fn frame_limit(&self, _conn: ConnId) -> usize {
        frame::MAX_BYTES
    }
}
