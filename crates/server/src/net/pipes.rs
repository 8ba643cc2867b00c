//! The loop's ends of the [pipes](tidelog_protocol::pipe) from its own Kafka port.
//!
//! Each is a client's connection like any other: it proves a credential, greets, and takes its turns. Its events come through the
//! clients' poll, so it wakes the loop only when they would.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use mio::{Registry, Token};
use tidelog_protocol::Now;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::pipe::{Closed, Pipe, PipeListener};

use super::connection::{Connection, Party, Trust};
use super::table::Table;
use super::transport::{ReadBuffers, Received};
use super::{Service, Sockets};

/// In the clients' poll. No connection has this number, so among the pipes it stands for their listener.
pub(super) const PIPES: Token = Token(0);
const LISTENER: ConnId = ConnId(0);

pub(super) struct Pipes {
    listener: PipeListener,
    events: Arc<Events>,
    has_callers: bool,
}

struct Events {
    ready: Mutex<Vec<ConnId>>,
    bell: mio::Waker,
}

struct Source(ConnId, Arc<Events>);

impl Wake for Source {
    fn wake(self: Arc<Self>) {
        let mut ready = self.1.ready.lock().expect("nothing panics under this lock");
        ready.push(self.0);
        let is_first = ready.len() == 1;
        drop(ready);
        if is_first {
            _ = self.1.bell.wake();
        }
    }
}

impl Pipes {
    fn new(listener: PipeListener, registry: &Registry) -> io::Result<Self> {
        let events = Arc::new(Events { ready: Mutex::default(), bell: mio::Waker::new(registry, PIPES)? });
        let pipes = Self { listener, events, has_callers: false };
        pipes.listener.set_waker(pipes.waker(LISTENER));
        Ok(pipes)
    }

    fn waker(&self, conn: ConnId) -> Waker {
        Arc::new(Source(conn, self.events.clone())).into()
    }
}

impl Drop for Pipes {
    fn drop(&mut self) {
        self.listener.close();
    }
}

impl Sockets {
    pub fn listen_for_pipes(&mut self, listener: PipeListener) -> io::Result<()> {
        Pipes::new(listener, self.crowd.registry()).map(|pipes| self.table.pipes = Some(pipes))
    }

    pub(super) fn accept_pipes(&mut self, now: Now, service: &mut impl Service) {
        let Some(pipes) = self.table.pipes.as_mut().filter(|it| it.has_callers) else { return };
        pipes.has_callers = false;
        let trust = if self.table.keys.is_some() { Trust::None } else { Trust::Full };
        for pipe in pipes.listener.accept() {
            let (conn, mut connection) =
                (self.table.next_id(), Connection::new(None, Party::Stranger(trust), now.instant));
            self.table.pipes.iter().for_each(|pipes| pipe.set_waker(pipes.waker(conn)));
            (connection.pipe, connection.readable) = (Some(pipe), true);
            self.table.open.insert(conn, connection);
            self.table.queue_read(conn);
            service.on_accepted(now, conn);
        }
    }
}

impl Table {
    pub(super) fn on_pipe_events(&mut self) {
        let Some(pipes) = &mut self.pipes else { return };
        let ready = std::mem::take(&mut *pipes.events.ready.lock().expect("nothing panics under this lock"));
        pipes.has_callers |= ready.contains(&LISTENER);
        for conn in ready {
            let Some(connection) = self.open.get_mut(&conn) else { continue };
            connection.readable = connection.pipe.as_ref().is_some_and(Pipe::has_input);
            if connection.piped_bytes > 0 {
                // The node must see in this very turn that it may send more.
                connection.piped_bytes = connection.pipe.as_ref().map_or(0, Pipe::backlog);
                self.queue_write(conn);
            }
            self.queue_read(conn);
        }
    }
}

/// Gives no more on average than a socket would, `limit` at each read, so that under overload records wait in front of the node.
/// But to cut a piece would have it copied, so a large one waits until enough has been `saved` up.
pub(super) fn read<'a>(
    (pipe, saved_bytes): (&Pipe, &mut usize),
    buffers: &'a mut ReadBuffers,
    limit: usize,
) -> io::Result<Received<'a>> {
    let ReadBuffers { wire, piece, .. } = buffers;
    *saved_bytes += limit;
    *piece = pipe.take(*saved_bytes).map_err(|Closed| ErrorKind::UnexpectedEof)?.unwrap_or_default();
    let mut end = piece.len();
    while let Ok(Some(next)) = pipe.take(limit.saturating_sub(end)) {
        wire[end..][..next.len()].copy_from_slice(&next);
        end += next.len();
    }
    let bytes = if end > piece.len() {
        wire[..piece.len()].copy_from_slice(piece);
        &wire[..end]
    } else {
        &piece[..]
    };
    let more = pipe.has_input();
    *saved_bytes = if more { *saved_bytes - end } else { 0 };
    if end > 0 {
        *saved_bytes = limit.min(*saved_bytes);
    }
    Ok(Received { bytes, more })
}

#[test]
fn a_large_piece_comes_whole_but_no_sooner_than_through_a_socket_and_small_ones_come_together() {
    let listener = PipeListener::default();
    let (client, node) = (listener.dial().unwrap(), listener.accept().remove(0));
    client.put(["0123456789", "a", "bc", "de"].map(Into::into));
    let (mut buffers, mut saved_bytes) = (ReadBuffers { wire: vec![0; 4], ..Default::default() }, 0);
    let reads = [(); 6].map(|()| read((&node, &mut saved_bytes), &mut buffers, 4).unwrap().bytes.to_vec());
    assert_eq!(reads, ["", "", "0123456789", "abc", "de", ""].map(str::as_bytes));
}
