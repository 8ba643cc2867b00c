//! TLS on the port that nodes and clients share.

use std::io::{self, BufRead, IoSlice, Write};

use rustls::{ClientConnection, ServerConnection};
use tidelog_protocol::frame;
use tidelog_protocol::wire::NodeFrame;
use tidelog_security::{ClusterKey, NodeIdentity, node_name};

use super::nonblocking::{Sent, zero_if_blocked};
use crate::handshake;

/// What is encrypted ahead of the socket. The rest waits in the outbox.
const SEND_AHEAD_BYTES: usize = 256 << 10;
/// Every TLS connection begins with this byte, and no plain greeting does.
const HANDSHAKE_RECORD: u8 = 22;

/// What a secured node accepts and dials with.
pub(crate) struct Keys(pub NodeIdentity);

impl Keys {
    pub(super) fn cluster_key(&self) -> &ClusterKey {
        self.0.cluster_key()
    }

    pub(super) fn accept(&self) -> io::Result<Session> {
        Ok(Session::new(ServerConnection::new(self.0.acceptor()).map_err(io::Error::other)?))
    }

    pub(super) fn dial(&self) -> io::Result<Session> {
        Ok(Session::new(ClientConnection::new(self.0.dialler(), node_name()).map_err(io::Error::other)?))
    }
}

#[derive(Debug)]
pub(super) struct Session {
    tls: rustls::Connection,
    heard: bool,
    handshake_bytes: usize,
    /// About what has been encrypted and not sent.
    pub unsent_bytes: usize,
}

impl Session {
    fn new(tls: impl Into<rustls::Connection>) -> Self {
        let mut tls = tls.into();
        tls.set_buffer_limit(Some(SEND_AHEAD_BYTES));
        Self { tls, heard: false, handshake_bytes: 0, unsent_bytes: 0 }
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    /// Whether no keys have been agreed yet.
    pub fn awaits_hello(&self) -> bool {
        self.is_handshaking() && self.tls.negotiated_key_exchange_group().is_none()
    }

    /// Whether the other side has shown a certificate from our authority, which signs only nodes'.
    pub fn is_with_node(&self) -> bool {
        !self.is_handshaking() && self.tls.peer_certificates().is_some()
    }

    /// Takes bytes from the wire, and gives what they complete. Before it fails it tells `socket` why.
    pub fn decrypt<'a>(
        &mut self,
        mut wire: &[u8],
        out: &'a mut Vec<u8>,
        socket: &mut impl Write,
    ) -> io::Result<&'a [u8]> {
        if wire
            .first()
            .is_some_and(|&first| !std::mem::replace(&mut self.heard, true) && first != HANDSHAKE_RECORD)
        {
            return Err(refuse_plain_text(socket));
        }
        out.clear();
        while !wire.is_empty()
            && let count @ 1.. = self.tls.read_tls(&mut wire)?
        {
            if let Err(error) = self.tls.process_new_packets() {
                let _ = self.tls.write_tls(socket);
                return Err(io::Error::other(error));
            }
            if self.is_handshaking() {
                self.handshake_bytes += count;
                handshake::check_length(self.handshake_bytes)?;
            }
            let mut reader = self.tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                out.extend_from_slice(chunk);
                reader.consume(length);
            }
        }
        Ok(out)
    }

    /// Encrypts and sends until `pieces` are used up, the socket is full, or the handshake has to wait.
    pub fn send(&mut self, mut pieces: &mut [IoSlice<'_>], socket: &mut impl Write) -> io::Result<Sent> {
        let mut taken = 0;
        loop {
            let count = self.tls.writer().write_vectored(pieces)?;
            IoSlice::advance_slices(&mut pieces, count);
            (taken, self.unsent_bytes) = (taken + count, self.unsent_bytes + count);
            if !self.tls.wants_write() {
                self.unsent_bytes = 0;
                return Ok(Sent { bytes: taken, blocked: false });
            }
            let sent = zero_if_blocked(self.tls.write_tls(socket))?;
            self.unsent_bytes = self.unsent_bytes.saturating_sub(sent);
            if sent == 0 {
                return Ok(Sent { bytes: taken, blocked: true });
            }
        }
    }
}

/// A client that was given no credentials would make nothing of a TLS alert, so it is told in its own terms.
fn refuse_plain_text(socket: &mut impl Write) -> io::Error {
    let reason = "this cluster is secured: give --credentials, or set TIDELOG_CREDENTIALS";
    let mut refusal = Vec::new();
    frame::write(&NodeFrame::Denied(reason.into()), &mut refusal);
    let _ = socket.write(&refusal);
    io::Error::other("it does not speak TLS")
}
