//! A socket for tasks: bytes over one of the fake network's connections, each turn's in a frame.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{CredentialId, Instant, frame};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::lock;
use crate::net::{Closing, Sockets};

/// Dropping it closes the connection.
pub(crate) struct Stream(StreamEnd);

/// The same connection, as the kernel has it.
#[derive(Clone, Default)]
pub(crate) struct StreamEnd(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    received: BytesMut,
    reader: Option<Waker>,
    unsent: Vec<u8>,
    /// Since when something that was sent has not been acknowledged.
    unacknowledged_since: Option<Instant>,
    patience: Arc<OnceLock<Duration>>,
    /// What is sent is held up for so long from the end of this turn.
    stall: Option<Duration>,
    /// How the other side has closed it.
    ending: Option<Closing>,
    is_closed: bool,
    farewell: Farewell,
}

/// What the other side hears of this side's close.
#[derive(Clone, Copy, Default)]
enum Farewell {
    #[default]
    Hangup,
    Reset,
    /// Nothing, until it sends something and gets a reset for that.
    None,
}

impl Stream {
    pub fn new() -> (Self, StreamEnd) {
        let end = StreamEnd::default();
        (Self(end.clone()), end)
    }

    pub fn end(&self) -> StreamEnd {
        self.0.clone()
    }

    /// Sends a message behind its length.
    pub fn send(&self, message: &[u8]) {
        lock(&self.0.0).unsent.extend((message.len() as u32).to_be_bytes().iter().chain(message));
    }

    /// The next such message, unless the connection ends first. Cancelling this loses nothing.
    pub async fn receive(&self) -> Option<Bytes> {
        poll_fn(|cx| {
            let state = &mut *lock(&self.0.0);
            let length = state.received.first_chunk().map(|it| u32::from_be_bytes(*it) as usize);
            if let Some(length) = length.filter(|it| state.received.len() >= 4 + it) {
                return Poll::Ready(Some(state.received.split_to(4 + length).freeze().slice(4..)));
            }
            state.reader = Some(cx.waker().clone());
            if state.ending.is_some() { Poll::Ready(None) } else { Poll::Pending }
        })
        .await
    }

    /// The network holds up what has been sent on it, and what will be.
    pub fn stall(&self, duration: Duration) {
        lock(&self.0.0).stall = Some(duration);
    }

    /// Its hang-up will be lost, though what it has sent before is not.
    pub fn lose_hang_up(&self) {
        lock(&self.0.0).farewell = Farewell::None;
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        lock(&self.0.0).is_closed = true;
    }
}

impl StreamEnd {
    pub(super) fn on_bytes(&self, bytes: &[u8]) {
        let mut state = lock(&self.0);
        state.received.extend_from_slice(bytes);
        state.reader.take().into_iter().for_each(Waker::wake);
    }

    pub(super) fn on_closed(&self, closing: Closing) {
        let mut state = lock(&self.0);
        state.ending = Some(closing);
        state.reader.take().into_iter().for_each(Waker::wake);
    }

    /// Says whether the connection is still open.
    pub(super) fn transmit(&self, now: Instant, conn: ConnId, sockets: &mut Sockets<'_>) -> bool {
        let mut state = lock(&self.0);
        state.stall.take().into_iter().for_each(|duration| sockets.stall(conn, duration));
        state.unacknowledged_since.take_if(|_| sockets.is_all_acknowledged(conn));
        if !state.unsent.is_empty()
            && let Some(outbox) = sockets.outbox(conn)
        {
            frame::write_with(outbox, |body| body.append(&mut state.unsent));
            state.unacknowledged_since.get_or_insert(now);
        }
        if state.unacknowledged_since.zip(state.patience.get()).is_some_and(|(since, it)| now - since > *it) {
            drop(state);
            self.on_closed(Closing::Reset);
            sockets.reset(conn);
            return false;
        }
        match state.farewell {
            _ if !state.is_closed => return true,
            Farewell::Hangup => sockets.close(conn),
            Farewell::Reset => sockets.reset(conn),
            Farewell::None => sockets.close_in_silence(conn),
        }
        false
    }
}

impl tidelog_kafka::Socket for StreamEnd {
    fn has_hung_up(&self) -> bool {
        let state = lock(&self.0);
        state.is_closed || state.ending.is_some()
    }

    fn is_all_acknowledged(&self) -> bool {
        let state = lock(&self.0);
        state.unsent.is_empty() && state.unacknowledged_since.is_none()
    }

    fn reset_at_close(&self) {
        lock(&self.0).farewell = Farewell::Reset;
    }

    fn patience(&self) -> Arc<OnceLock<Duration>> {
        lock(&self.0).patience.clone()
    }

    /// No run has enough connections to fill a port.
    fn claim(&self, _: CredentialId) -> bool {
        true
    }

    fn disown(&self) {}
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *lock(&self.0.0);
        let length = state.received.len().min(buffer.remaining());
        buffer.put_slice(&state.received[..length]);
        state.received.advance(length);
        match state.ending {
            _ if length > 0 || state.is_closed => Poll::Ready(Ok(())),
            Some(Closing::Hangup) => Poll::Ready(Ok(())),
            Some(Closing::Reset) => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            None => {
                state.reader = Some(cx.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut state = lock(&self.0.0);
        if state.ending == Some(Closing::Reset) {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        state.unsent.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The fake network cannot close half of a connection.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        lock(&self.0.0).is_closed = true;
        Poll::Ready(Ok(()))
    }
}
