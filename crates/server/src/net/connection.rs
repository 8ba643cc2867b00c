//! One connection's socket, buffers and readiness.

use std::io;

use tidelog_node::Reassurance;
use tidelog_protocol::inbox::Inbox;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::{CredentialId, Instant, frame};

use super::outbox::Outbox;
use super::transport::{ReadBuffers, Received, Transport};
use super::writer_threads::WriteJob;

/// A client that leaves this much unread is not listened to until it has caught up.
const MAX_CLIENT_BACKLOG_BYTES: usize = 16 << 20;

/// Copying this much costs about as much as one more system call.
const DIRECT_FROM_BYTES: usize = 32 << 10;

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
    /// `None` while the name that was dialled is being looked up, and for a pipe.
    pub transport: Option<Transport>,
    pub pipe: Option<tidelog_protocol::pipe::Pipe>,
    /// That pipe's backlog, when it was last looked at. An event will say when it has gone.
    pub piped_bytes: usize,
    /// What its reads of that pipe have left unused.
    saved_bytes: usize,
    pub party: Party,
    /// Where it was accepted from. A socket that has been reset no longer says.
    pub peer: Option<std::net::IpAddr>,
    /// The other end is known to be in another zone.
    pub crosses_zones: bool,
    /// The deputy may speak on it.
    pub has_deputy: bool,
    pub received_bytes: u64,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// When it was last read from.
    pub heard_at: Instant,
    /// When the frame in its inbox began to arrive, if that is a large one of a client's.
    pub large_frame_since: Option<Instant>,
    /// Its last frame was large, so only the header of the next is read until that one's size is known.
    expects_large_frame: bool,
    pub reassurance: Reassurance,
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
    /// What has been encrypted ahead for a client. Thousands of them may leave that unread.
    encrypted_bytes: usize,
    /// Its part in the total of the clients' [backlogs](super::backlogs).
    pub counted_bytes: usize,
    /// Shared by its credential's connections, to count them.
    pub token: Option<std::sync::Arc<()>>,
}

impl Connection {
    pub fn new(transport: Option<Transport>, party: Party, now: Instant) -> Self {
        Self {
            transport,
            pipe: None,
            piped_bytes: 0,
            saved_bytes: 0,
            party,
            peer: None,
            crosses_zones: false,
            has_deputy: false,
            received_bytes: 0,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            heard_at: now,
            large_frame_since: None,
            expects_large_frame: false,
            reassurance: Reassurance::default(),
            readable: false,
            writable: party != Party::Node,
            hung_up: false,
            in_read_queue: false,
            in_write_queue: false,
            lent_bytes: 0,
            encrypted_bytes: 0,
            counted_bytes: 0,
            token: None,
        }
    }

    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.lent_bytes + self.encrypted_bytes + self.piped_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.inbox.held_bytes() + self.backlog()
    }

    pub fn is_handshaking(&self) -> bool {
        self.transport.as_ref().is_some_and(Transport::is_handshaking)
    }

    /// Whether its next read begins a TLS handshake, which is the dear step.
    pub fn awaits_hello(&self) -> bool {
        self.transport.as_ref().is_some_and(Transport::awaits_hello)
    }

    /// Only the first call on a socket learns of a reset. If that is a writer thread's, a read would take it for a hang-up.
    pub fn wants_reading(&self) -> bool {
        let deaf = self.party != Party::Node && self.backlog() > MAX_CLIENT_BACKLOG_BYTES;
        self.readable && if self.hung_up { self.lent_bytes == 0 } else { !deaf }
    }

    /// Reads once, up to `limit` bytes. The rest of a node's large frame goes straight to the inbox, and is not returned.
    pub fn read<'a>(
        &mut self,
        now: Instant,
        buffers: &'a mut ReadBuffers,
        limit: usize,
    ) -> io::Result<&'a [u8]> {
        if let Some(pipe) = &self.pipe {
            let received = super::pipes::read((pipe, &mut self.saved_bytes), buffers, limit)?;
            (self.readable, self.heard_at) = (received.more, now);
            return Ok(received.bytes);
        }
        let transport = self.transport.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let is_direct = self.party == Party::Node && !transport.has_tls();
        let received = if is_direct && self.inbox.missing_bytes() >= DIRECT_FROM_BYTES {
            self.expects_large_frame = true;
            Received { bytes: &[], more: transport.read_into(self.inbox.unfinished(limit))? }
        } else if std::mem::take(&mut self.expects_large_frame) {
            transport.read(buffers, limit.min(self.inbox.missing_bytes() + frame::HEADER_BYTES))?
        } else {
            transport.read(buffers, limit)?
        };
        (self.readable, self.heard_at) = (received.more || self.hung_up, now);
        if self.party == Party::Stranger(Trust::None) && transport.is_with_node() {
            self.party = Party::Stranger(Trust::Full);
        }
        Ok(received.bytes)
    }

    /// Gives all that it has to send to a writer thread, if one could send it.
    pub fn lend(&mut self, conn: ConnId) -> Option<WriteJob> {
        let is_free = self.writable && self.lent_bytes == 0 && !self.hung_up && self.outbox.len() > 0;
        let transport = self.transport.as_ref().filter(|_| is_free)?.clone();
        self.lent_bytes = self.outbox.len();
        Some(WriteJob { conn, transport, outbox: self.outbox.take() })
    }

    /// Its write job has come back, with what it left `unsent` if it did not finish. Says how much it sent.
    pub fn take_back(&mut self, unsent: Option<Box<Outbox>>) -> usize {
        let sent_bytes = std::mem::take(&mut self.lent_bytes) - unsent.as_ref().map_or(0, |it| it.len());
        match unsent {
            Some(unsent) => self.outbox.put_back(*unsent),
            None => self.encrypted_bytes = 0,
        }
        sent_bytes
    }

    /// Writes until the socket is full, and says how much it took.
    pub fn write(&mut self) -> io::Result<usize> {
        if let Some(pipe) = &self.pipe {
            let bytes = if pipe.backlog() == 0 { self.outbox.len() } else { 0 };
            (bytes > 0).then(|| pipe.put(self.outbox.take().into_pieces()));
            // The backlog that kept it from writing may have gone since, and that event must still bring a write.
            self.piped_bytes = pipe.backlog().max(self.outbox.len().min(1));
            return Ok(bytes);
        }
        let Some(transport) = self.transport.as_ref().filter(|_| self.writable && self.lent_bytes == 0)
        else {
            return Ok(0);
        };
        let sent = transport.drain(&mut self.outbox)?;
        self.writable = !sent.blocked;
        self.encrypted_bytes = if self.party == Party::Client { transport.unsent_bytes() } else { 0 };
        Ok(sent.bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use mio::{Poll, Token};
    use rustls::ClientConnection;
    use tidelog_security::{Authority, node_name};

    use super::*;
    use crate::net::Keys;

    #[test]
    fn what_is_encrypted_for_a_client_that_does_not_read_is_backlog() -> anyhow::Result<()> {
        let (authority, listener, poll) =
            (Authority::generate()?, TcpListener::bind("127.0.0.1:0")?, Poll::new()?);
        let (mut socket, tls) =
            (TcpStream::connect(listener.local_addr()?)?, authority.first_credentials()?.tls());
        let mut client = ClientConnection::new(tls, node_name())?;
        let (accepted, session) = (listener.accept()?.0, Keys(authority.issue("127.0.0.1", None)?).accept()?);
        [&socket, &accepted].into_iter().try_for_each(|it| it.set_nonblocking(true))?;
        let transport = Transport::new(
            mio::net::TcpStream::from_std(accepted),
            Some(session),
            poll.registry(),
            Token(1),
        )?;
        let mut connection = Connection::new(Some(transport), Party::Client, Instant(0));
        let mut buffers = ReadBuffers { wire: vec![0; 4096], ..Default::default() };
        while connection.is_handshaking() {
            _ = client.complete_io(&mut socket);
            connection.read(Instant(0), &mut buffers, 4096)?;
            connection.write()?;
        }
        while connection.writable {
            assert_eq!(connection.backlog(), 0);
            connection.outbox.buffer().extend([0; 16_000]);
            connection.write()?;
        }
        assert!(connection.outbox.len() == 0 && connection.backlog() > 0);
        Ok(())
    }
}
