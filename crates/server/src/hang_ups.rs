//! Whether a Kafka client has hung up, even if requests that it sent before that are still unread, and whether it has taken what it was sent.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// What can be asked of a connection's socket. Each makes a system call, and does not block.
pub(crate) struct SocketView {
    /// Whether either side has closed it.
    pub has_hung_up: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Whether the other side's kernel has acknowledged all that has been written.
    pub is_all_acknowledged: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Has its close drop what is still unsent, so that the other side hears of it at once.
    pub reset_at_close: Arc<dyn Fn() + Send + Sync>,
}

/// A stream whose socket other tasks may look at. That takes no second descriptor.
pub(crate) struct Watched<S>(Arc<Mutex<S>>);

impl<S: Send + 'static> Watched<S> {
    pub fn new(stream: S, socket: fn(&S) -> &TcpStream) -> (Self, SocketView) {
        let stream = Arc::new(Mutex::new(stream));
        let [one, other, third] = [(); 3].map(|()| Arc::downgrade(&stream));
        let view = SocketView {
            has_hung_up: Arc::new(move || one.upgrade().is_none_or(|it| is_closed(socket(&lock(&it))))),
            is_all_acknowledged: Arc::new(move || {
                other.upgrade().is_some_and(|it| is_all_acknowledged(socket(&lock(&it))))
            }),
            reset_at_close: Arc::new(move || {
                if let Some(stream) = third.upgrade() {
                    _ = SockRef::from(socket(&lock(&stream))).set_linger(Some(Duration::ZERO));
                }
            }),
        };
        (Self(stream), view)
    }
}

fn is_closed(socket: &TcpStream) -> bool {
    let mut asked = [PollFd::new(socket, PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default()))).is_ok_and(|ready| ready > 0)
}

#[allow(unsafe_code, reason = "the length of a socket's send queue has no safe interface")]
fn is_all_acknowledged(socket: &TcpStream) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `int` through the pointer.
    let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    // A sandbox's kernel may not say, and must not fail every call for that.
    status != 0 || bytes == 0
}

fn lock<S>(stream: &Mutex<S>) -> MutexGuard<'_, S> {
    stream.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock(&self.0)).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *lock(&self.0)).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock(&self.0)).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock(&self.0)).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_hang_up_shows_before_what_was_sent_has_been_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut stream, SocketView { has_hung_up, .. }) =
            Watched::new(listener.accept().await.unwrap().0, |it| it);
        client.write_all(b"request").await.unwrap();
        stream.read_u8().await.unwrap();
        assert!(!has_hung_up());
        drop(client);
        let noticing = async {
            while !has_hung_up() {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(30), noticing).await.unwrap();
    }
}
