//! One connection's socket, buffers and readiness.

use std::io;

use tidelog_protocol::inbox::Inbox;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::HEARTBEAT;
use tidelog_protocol::{CredentialId, Instant};

use super::outbox::Outbox;
use super::transport::{ReadBuffers, Transport};
use super::writer_threads::WriteJob;

/// A client that leaves this much unread is not listened to until it has caught up.
const MAX_CLIENT_BACKLOG_BYTES: usize = 16 << 20;

/// Who is at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Party {
    /// It has dialled us, and has not greeted us yet.
    Stranger(Trust),
    Client,
    Node,
}

/// What a stranger has shown so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trust {
    /// Nothing. Its first frame must be the proof of a credential.
    None,
    Credential(CredentialId),
    /// It has a node's certificate, or security is off.
    Full,
}

#[derive(Debug)]
pub(super) struct Connection {
    /// `None` while the name that was dialled is being looked up.
    pub transport: Option<Transport>,
    pub party: Party,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// When it was last read from.
    pub heard_at: Instant,
    /// When to tell it that the frame in its inbox is still being read.
    reassure_at: Instant,
    /// Bytes may be waiting in the socket. No event will say so again.
    pub readable: bool,
    /// The socket has room. If not, an event will say when it has.
    pub writable: bool,
    /// The other side has closed. No event will say so again, so reading goes on to the end.
    pub hung_up: bool,
    pub in_read_queue: bool,
    pub in_write_queue: bool,
    /// What a writer thread is sending for it. Nothing else may be written until that is back.
    pub lent_bytes: usize,
}

impl Connection {
    pub fn new(transport: Option<Transport>, party: Party, now: Instant) -> Self {
        Self {
            transport,
            party,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            heard_at: now,
            reassure_at: Instant::NEVER,
            readable: false,
            writable: party != Party::Node,
            hung_up: false,
            in_read_queue: false,
            in_write_queue: false,

            lent_bytes: 0,
        }
    }

    pub fn backlog(&self) -> usize {
        self.outbox.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.inbox.held_bytes() + self.backlog()
    }

    pub fn is_handshaking(&self) -> bool {
        self.transport.as_ref().is_some_and(Transport::is_handshaking)
    }

    /// Only the first call on a socket learns of a reset. If that is a writer thread's, a read would take it for a hang-up.
    pub fn wants_reading(&self) -> bool {
        let deaf = self.party != Party::Node && self.backlog() > MAX_CLIENT_BACKLOG_BYTES;
        self.readable && if self.hung_up { self.lent_bytes == 0 } else { !deaf }
    }

    /// Reads once, up to `limit` bytes.
    pub fn read<'a>(
        &mut self,
        now: Instant,
        buffers: &'a mut ReadBuffers,
        limit: usize,
    ) -> io::Result<&'a [u8]> {
        let transport = self.transport.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let received = transport.read(buffers, limit)?;
        (self.readable, self.heard_at) = (received.more || self.hung_up, now);
        if self.party == Party::Stranger(Trust::None) && transport.is_with_node() {
            self.party = Party::Stranger(Trust::Full);
        }
        Ok(received.bytes)
    }

    /// Call this after each read, with whether that completed a frame.
    pub fn needs_reassuring(&mut self, now: Instant, has_delivered: bool) -> bool {
        let is_due = !has_delivered && now >= self.reassure_at;
        if self.inbox.held_bytes() == 0 {
            self.reassure_at = Instant::NEVER;
        } else if has_delivered || is_due || self.reassure_at == Instant::NEVER {
            self.reassure_at = now + HEARTBEAT;
        }
        is_due && self.party == Party::Client
    }

    /// Packs all that it has to send for a writer thread, if one could send it.
    pub fn lend(&mut self, conn: ConnId) -> io::Result<Option<WriteJob>> {
        let is_free = self.writable && self.lent_bytes == 0 && !self.hung_up;
        let Some(transport) = self.transport.as_mut().filter(|it| is_free && it.is_flushed()) else {
            return Ok(None);
        };
        let Some(bytes) = self.outbox.take() else { return Ok(None) };
        let (socket, bytes) = transport.pack(bytes)?;
        self.lent_bytes = bytes.len();
        Ok(Some(WriteJob { conn, socket, bytes }))
    }

    /// Its write job has come back, holding `unsent`. Says how large it was.
    pub fn take_back(&mut self, unsent: Vec<u8>) -> usize {
        if let Some(transport) = self.transport.as_mut().filter(|_| !unsent.is_empty()) {
            transport.take_back(unsent);
        }
        std::mem::take(&mut self.lent_bytes)
    }

    /// Writes until the socket is full, and says how much it took.
    pub fn write(&mut self) -> io::Result<usize> {
        let Some(transport) = self.transport.as_mut().filter(|_| self.writable && self.lent_bytes == 0)
        else {
            return Ok(0);
        };
        let before = self.outbox.len();
        loop {
            let sent = transport.write(self.outbox.pieces())?;
            self.outbox.advance(sent.bytes);
            self.writable = !sent.blocked;
            if sent.blocked || sent.bytes == 0 || self.outbox.len() == 0 {
                return Ok(before - self.outbox.len());
            }
        }
    }
}
