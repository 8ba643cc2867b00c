//! The real [`Network`]: TCP connections, all polled by one task.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::inbox::{Frames, Inbox};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::pipe::{Closed, PipeListener};
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{Address, Now, codec, prefetch_all};
use tidelog_security::Credentials;
use tokio::io::ReadBuf;
use tokio::sync::Semaphore;

use super::dial::{Duplex, ORDINARY, OnConnect, Pipe, URGENT, Witnesses, dial};
use super::piped::Piped;
use super::{Shared, now};
use crate::{Client, ambient, scratch};

const READ_BYTES: usize = 256 << 10;
/// One busy connection must not keep the machine from its turn.
const READS_PER_TURN: usize = 4;

thread_local! {
    /// Shared by all of a thread's connections, so that an idle one holds no buffer.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

/// The connections of one state machine.
#[derive(Default)]
pub(super) struct Sockets {
    credentials: Option<Credentials>,
    on_connect: Option<OnConnect>,
    own_node: Option<Arc<(Address, PipeListener)>>,
    next_id: u64,
    open: Open,
    /// Closed by the machine, and owed one last write.
    closing: Vec<Socket>,
}

/// In the order of their ids. Most clients have only a few, which lie in the task itself.
#[derive(Default)]
struct Open(SmallVec<[(ConnId, Socket); 4]>);

impl Open {
    fn find(&self, conn: ConnId) -> Option<usize> {
        self.0.binary_search_by_key(&conn, |(conn, _)| *conn).ok()
    }

    fn get(&self, conn: ConnId) -> Option<&Socket> {
        self.find(conn).map(|at| &self.0[at].1)
    }

    fn get_mut(&mut self, conn: ConnId) -> Option<&mut Socket> {
        self.find(conn).map(|at| &mut self.0[at].1)
    }

    fn remove(&mut self, conn: ConnId) -> Option<Socket> {
        self.find(conn).map(|at| self.0.remove(at).1)
    }

    fn next_after(&self, last: Option<ConnId>) -> Option<ConnId> {
        self.0.get(self.0.partition_point(|(conn, _)| Some(*conn) <= last)).map(|(conn, _)| *conn)
    }
}

struct Socket {
    stream: Stream,
    inbox: Inbox,
    outbox: Vec<u8>,
    written: usize,
}

type Dial = Pin<Box<dyn Future<Output = io::Result<Pipe>> + Send>>;

enum Stream {
    /// The flag is set once TCP has connected, which is before any handshake.
    Dialling(Dial, Arc<AtomicBool>),
    Connected(Pipe),
    Piped(Box<Piped>),
    /// The machine has yet to be told.
    Failed,
}

impl Sockets {
    pub fn new(client: &Client) -> Self {
        let (credentials, on_connect) = (client.options().credentials.clone(), client.on_connect.clone());
        Self { credentials, on_connect, own_node: client.own_node.clone(), ..Self::default() }
    }

    /// Hands the machine all that has arrived, and tells it of connections that have failed.
    pub fn receive<E: Endpoint>(&mut self, cx: &mut Context<'_>, shared: &Shared<E>) {
        prefetch_all(&self.open);
        let mut last = None;
        while let Some(conn) = self.open.next_after(last) {
            last = Some(conn);
            let result = SCRATCH.with_borrow_mut(|scratch| self.receive_from(conn, scratch, cx, shared));
            if let Err(error) = result {
                tracing::debug!(%error, "a connection has failed");
                if error.kind() == io::ErrorKind::InvalidData {
                    let reason = format!(
                        "something that these credentials do not trust ({error}): \
                         check that it is secured, and of their cluster"
                    );
                    shared.lock().machine.on_frame(
                        now(),
                        conn,
                        &codec::encode(&NodeFrame::Goodbye(reason)),
                        self,
                    );
                }
                if self.open.remove(conn).is_some() {
                    shared.lock().machine.on_closed(now(), conn, self);
                }
            }
        }
    }

    /// Writes what the network will take.
    pub fn transmit(&mut self, cx: &mut Context<'_>) {
        for socket in self.open.0.iter_mut().map(|(_, socket)| socket).chain(&mut self.closing) {
            let backlog = socket.backlog();
            match socket.write(cx) {
                Poll::Ready(Err(_)) => {
                    socket.stream = Stream::Failed;
                    cx.waker().wake_by_ref();
                }
                // The machine may have been holding back for the sake of this backlog.
                Poll::Ready(Ok(())) if backlog >= READ_BYTES => cx.waker().wake_by_ref(),
                Poll::Pending => socket.fit_outbox(),
                Poll::Ready(Ok(())) => {}
            }
        }
        self.closing.clear();
    }

    fn dial_from(&mut self, queue: &'static Semaphore, address: &Address) -> ConnId {
        self.next_id += 1;
        let conn = ConnId(self.next_id);
        let pipe = match self.own_node.as_deref() {
            Some((own, pipes)) if own == address => Some(pipes.dial()),
            _ => ambient::simulated_dial(address).map(Ok),
        };
        let stream = match pipe {
            Some(Ok(pipe)) => Stream::Piped(Piped::new(pipe, self.credentials.as_ref()).into()),
            Some(Err(Closed)) => Stream::Failed,
            None => {
                let has_connected = Arc::<AtomicBool>::default();
                let witnesses =
                    Witnesses { has_connected: has_connected.clone(), on_connect: self.on_connect.clone() };
                let dial = dial(address.clone(), self.credentials.clone(), witnesses, queue);
                Stream::Dialling(Box::pin(dial), has_connected)
            }
        };
        self.open.0.push((conn, Socket { stream, inbox: Inbox::default(), outbox: Vec::new(), written: 0 }));
        conn
    }

    fn receive_from<E: Endpoint>(
        &mut self,
        conn: ConnId,
        scratch: &mut [u8],
        cx: &mut Context<'_>,
        shared: &Shared<E>,
    ) -> io::Result<()> {
        let mut spent_bytes = 0;
        while spent_bytes < READS_PER_TURN * READ_BYTES {
            let Some(socket) = self.open.get_mut(conn) else { return Ok(()) };
            let piece;
            let (bytes, cost) = if let Stream::Piped(piped) = &mut socket.stream {
                let Poll::Ready(taken) = piped.read()? else { return Ok(()) };
                piece = taken;
                (&piece[..], piece.len())
            } else {
                let Poll::Ready(length) = socket.read(scratch, cx)? else { return Ok(()) };
                (&scratch[..length], READ_BYTES)
            };
            spent_bytes += cost;
            let mut inbox = std::mem::take(&mut socket.inbox);
            let machine = &mut shared.lock().machine;
            let mut delivery = Delivery { now: now(), conn, machine, sockets: self };
            inbox.feed(bytes, &mut delivery).map_err(io::Error::other)?;
            if inbox.held_bytes() > 0 {
                delivery.machine.on_bytes(delivery.now, conn);
            }
            if let Some(socket) = self.open.get_mut(conn) {
                socket.inbox = inbox;
            }
        }
        cx.waker().wake_by_ref();
        Ok(())
    }
}

/// Takes one connection's frames to the machine, until the machine closes it.
struct Delivery<'a, E> {
    now: Now,
    conn: ConnId,
    machine: &'a mut E,
    sockets: &'a mut Sockets,
}

impl<E: Endpoint> Frames for Delivery<'_, E> {
    fn limit(&self) -> Option<usize> {
        self.sockets.open.get(self.conn).map(|_| self.machine.frame_limit(self.conn))
    }

    fn take(&mut self, body: &[u8]) {
        self.machine.on_frame(self.now, self.conn, body, self.sockets);
    }
}

impl Socket {
    fn backlog(&self) -> usize {
        self.outbox.len() - self.written
            + if let Stream::Piped(piped) = &self.stream { piped.backlog() } else { 0 }
    }

    /// A few bytes that must wait, as for a dial, do not keep a large buffer from the thread's other connections.
    fn fit_outbox(&mut self) {
        if scratch::is_small(&self.outbox) && self.outbox.capacity() > 4 * self.outbox.len() {
            let fitted = self.outbox.clone();
            scratch::give_back(std::mem::replace(&mut self.outbox, fitted));
        }
    }

    fn read(&mut self, scratch: &mut [u8], cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::new(scratch);
        ready!(Pin::new(ready!(self.stream.connected(cx))?).poll_read(cx, &mut buffer))?;
        Poll::Ready(match buffer.filled().len() {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => Ok(length),
        })
    }

    fn write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Stream::Piped(piped) = &mut self.stream {
            // The pipe wakes the task when a backlog has gone.
            piped.flush(&mut self.outbox, cx);
            return Poll::Pending;
        }
        let mut stream = Pin::new(ready!(self.stream.connected(cx))?);
        if self.written > self.outbox.len() / 2 {
            self.outbox.drain(..std::mem::take(&mut self.written));
        }
        while self.written < self.outbox.len() {
            self.written += ready!(stream.as_mut().poll_write(cx, &self.outbox[self.written..]))?;
        }
        self.outbox.clear();
        self.written = 0;
        if scratch::is_small(&self.outbox) {
            scratch::give_back(std::mem::take(&mut self.outbox));
        }
        stream.poll_flush(cx)
    }
}

impl Stream {
    fn connected(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<&mut dyn Duplex>> {
        if let Self::Dialling(dialling, _) = self {
            let dialled = ready!(dialling.as_mut().poll(cx));
            *self = Self::Failed;
            *self = Self::Connected(dialled?);
            // Nothing has been read from it yet, so nothing would wake the task when it speaks.
            cx.waker().wake_by_ref();
        }
        Poll::Ready(match self {
            Self::Connected(pipe) => Ok(pipe.duplex()),
            _ => Err(io::ErrorKind::NotConnected.into()),
        })
    }
}

impl Network for Sockets {
    fn dial(&mut self, address: &Address) -> ConnId {
        self.dial_from(&ORDINARY, address)
    }

    fn dial_urgently(&mut self, address: &Address) -> ConnId {
        self.dial_from(&URGENT, address)
    }

    fn is_dialling(&self, conn: ConnId) -> bool {
        self.open.get(conn).is_some_and(|socket| match &socket.stream {
            Stream::Dialling(_, has_connected) => !has_connected.load(Ordering::Relaxed),
            Stream::Failed => true,
            Stream::Connected(_) | Stream::Piped(_) => false,
        })
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        let outbox = &mut self.open.get_mut(conn)?.outbox;
        if outbox.capacity() == 0 {
            *outbox = scratch::take();
        }
        Some(outbox)
    }

    fn send_bytes(&mut self, conn: ConnId, bytes: Bytes) {
        match self.open.get_mut(conn) {
            Some(Socket { stream: Stream::Piped(piped), outbox, .. }) => piped.push(outbox, Some(bytes)),
            _ => self.outbox(conn).into_iter().for_each(|outbox| outbox.extend_from_slice(&bytes)),
        }
    }

    fn backlog(&self, conn: ConnId) -> usize {
        self.open.get(conn).map_or(0, Socket::backlog)
    }

    fn close(&mut self, conn: ConnId) {
        self.closing.extend(self.open.remove(conn));
    }
}
