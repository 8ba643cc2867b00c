//! One socket, which never blocks, with or without TLS.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard};

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::congestion::keep_queue_short;
use super::drill::Socket;
use super::nonblocking::{Sent, zero_if_blocked};
use super::outbox::Outbox;
use super::tls::Session;

/// Well under what any system allows, since a short write is taken for a full socket.
const MAX_PIECES_A_WRITE: usize = 256;

/// A clone is the same connection, for a writer thread to send on while the loop goes on reading.
#[derive(Clone, Debug)]
pub(super) struct Transport {
    socket: Socket,
    session: Option<Arc<Mutex<Session>>>,
    /// Whoever writes holds this.
    stream_state: Arc<Mutex<StreamState>>,
}

/// Where the last write left the stream of frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum StreamState {
    BetweenFrames,
    /// It also begins so, since the first word is the loop's.
    #[default]
    Unfinished,
    /// The deputy's write met an error, which no later call would.
    Broken,
}

/// Where every connection's reads land.
#[derive(Default)]
pub(super) struct ReadBuffers {
    pub wire: Vec<u8>,
    pub decrypted: Vec<u8>,
    /// The last that was taken from a pipe.
    pub piece: bytes::Bytes,
}

/// What one read gave.
pub(super) struct Received<'a> {
    pub bytes: &'a [u8],
    /// Whether more may be waiting. If not, the next bytes will bring an event.
    pub more: bool,
}

impl Transport {
    /// Registers the socket. Events are edge-triggered, so an idle one brings none.
    pub fn new(
        mut socket: TcpStream,
        session: Option<Session>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            socket: Socket::new(socket),
            session: session.map(|it| Arc::new(Mutex::new(it))),
            stream_state: Arc::default(),
        })
    }

    pub fn stream(&self) -> &TcpStream {
        self.socket.stream()
    }

    fn stream_state(&self) -> MutexGuard<'_, StreamState> {
        self.stream_state.lock().expect("nothing panics under this lock")
    }

    fn session(&self) -> Option<MutexGuard<'_, Session>> {
        self.session.as_ref().map(|session| session.lock().expect("nothing panics under this lock"))
    }

    /// The other side has turned out to be a node.
    pub fn on_greeted_by_node(&self) {
        keep_queue_short(self.socket.stream().into());
    }

    /// Has its events go to another poll. Whatever is ready already is reported there anew.
    pub fn move_between(&mut self, from: &Registry, to: &Registry, token: Token) -> io::Result<()> {
        // The socket itself would refuse a second registry, even after leaving the first.
        let mut source = SourceFd(&self.socket.stream().as_raw_fd());
        from.deregister(&mut source)?;
        to.register(&mut source, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// One system call. A read of less than `limit` has emptied the socket, which saves the second call
    /// that would only say so. The end of the stream is an error.
    pub fn read<'a>(&mut self, buffers: &'a mut ReadBuffers, limit: usize) -> io::Result<Received<'a>> {
        let count = match (&self.socket).read(&mut buffers.wire[..limit]) {
            Ok(0) if *self.stream_state() == StreamState::Broken => {
                return Err(ErrorKind::ConnectionReset.into());
            }
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            result => zero_if_blocked(result)?,
        };
        let bytes = match self.session() {
            None => &buffers.wire[..count],
            Some(mut session) => {
                session.decrypt(&buffers.wire[..count], &mut buffers.decrypted, &mut &self.socket)?
            }
        };
        Ok(Received { bytes, more: count == limit })
    }

    /// Reads straight into the spare room of `frame`, and says whether more may be waiting. It must have no TLS.
    pub fn read_into(&mut self, frame: &mut Vec<u8>) -> io::Result<bool> {
        match rustix::io::read(self.socket.stream(), rustix::buffer::spare_capacity(frame)) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            result => zero_if_blocked(result.map_err(Into::into)).map(|_| frame.len() == frame.capacity()),
        }
    }

    pub fn has_tls(&self) -> bool {
        self.session.is_some()
    }

    /// Sends from `outbox` until that is empty, the socket is full, or the handshake has to wait.
    pub fn drain(&self, outbox: &mut Outbox) -> io::Result<Sent> {
        let (before, mut state) = (outbox.len(), self.stream_state());
        if *state == StreamState::Broken {
            return Err(ErrorKind::ConnectionReset.into());
        }
        loop {
            let sent = self.write(outbox.pieces())?;
            outbox.advance(sent.bytes);
            if sent.blocked || sent.bytes == 0 || outbox.len() == 0 {
                if before > 0 {
                    *state =
                        if outbox.len() == 0 { StreamState::BetweenFrames } else { StreamState::Unfinished };
                }
                return Ok(Sent { bytes: before - outbox.len(), ..sent });
            }
        }
    }

    /// Sends a short `frame` from another thread, unless one is under way. The socket must have room. If it takes only a part
    /// all the same, the connection is over.
    pub fn interject(&self, frame: &[u8]) {
        if let Ok(mut state) = self.stream_state.try_lock()
            && *state == StreamState::BetweenFrames
            && !self.write([frame].into_iter()).is_ok_and(|sent| [0, frame.len()].contains(&sent.bytes))
        {
            *state = StreamState::Broken;
        }
    }

    /// Sends from the front of `pieces`, in one system call, or with TLS a few.
    fn write<'a>(&self, mut pieces: impl Iterator<Item = &'a [u8]>) -> io::Result<Sent> {
        let (first, mut socket) = (pieces.next().unwrap_or_default(), &self.socket);
        let mut send = |slices: &mut [IoSlice<'_>]| {
            if let Some(mut session) = self.session() {
                return session.send(slices, &mut socket);
            }
            let result = match &*slices {
                [only] if only.is_empty() => Ok(0),
                [only] => socket.write(only),
                several => socket.write_vectored(several),
            };
            let offered: usize = slices.iter().map(|slice| slice.len()).sum();
            zero_if_blocked(result).map(|bytes| Sent { bytes, blocked: bytes < offered })
        };
        let Some(second) = pieces.next() else { return send(&mut [IoSlice::new(first)]) };
        let pieces = [first, second].into_iter().chain(pieces).take(MAX_PIECES_A_WRITE);
        send(&mut Vec::from_iter(pieces.map(IoSlice::new)))
    }

    /// About how much it has encrypted that has yet to go to the socket.
    pub fn unsent_bytes(&self) -> usize {
        self.session().map_or(0, |session| session.unsent_bytes)
    }

    /// Whether the other side has shown a node's certificate.
    pub fn is_with_node(&self) -> bool {
        self.session().is_some_and(|session| session.is_with_node())
    }

    /// Whether a read may cost a key exchange and a signature.
    pub fn awaits_hello(&self) -> bool {
        self.session().is_some_and(|session| session.awaits_hello())
    }

    /// Whether a read may leave it with something to write.
    pub fn is_handshaking(&self) -> bool {
        self.session().is_some_and(|session| session.is_handshaking())
    }
}
