//! Whether a Kafka client has hung up, even if requests that it sent before that are still unread.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Says whether either side has closed a connection. It makes a system call, and does not block.
pub type HasHungUp = Arc<dyn Fn() -> bool + Send + Sync>;

/// A stream whose socket other tasks may look at. That takes no second descriptor.
pub(crate) struct Watched<S>(Arc<Mutex<S>>);

impl<S: Send + 'static> Watched<S> {
    pub fn new(stream: S, socket: fn(&S) -> &TcpStream) -> (Self, HasHungUp) {
        let stream = Arc::new(Mutex::new(stream));
        let watched = Arc::downgrade(&stream);
        (Self(stream), Arc::new(move || watched.upgrade().is_none_or(|it| is_closed(socket(&lock(&it))))))
    }
}

fn is_closed(socket: &TcpStream) -> bool {
    let mut asked = [PollFd::new(socket, PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default()))).is_ok_and(|ready| ready > 0)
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
        let (mut stream, has_hung_up) = Watched::new(listener.accept().await.unwrap().0, |it| it);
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
