//! A Kafka connection that can be told to fail once what it sends does not get through.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) struct Impatient<S> {
    stream: S,
    socket: fn(&S) -> &TcpStream,
    /// Until its socket has been told.
    patience: Option<Arc<OnceLock<Duration>>>,
}

impl<S> Impatient<S> {
    /// From the first write after `patience` is set, nothing may go unacknowledged for longer.
    pub fn new(stream: S, socket: fn(&S) -> &TcpStream, patience: &Arc<OnceLock<Duration>>) -> Self {
        Self { stream, socket, patience: Some(patience.clone()) }
    }

    pub fn socket(&self) -> &TcpStream {
        (self.socket)(&self.stream)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Impatient<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Impatient<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if let Some(patience) = self.patience.take_if(|it| it.get().is_some()) {
            SockRef::from(self.socket()).set_tcp_user_timeout(patience.get().copied())?;
        }
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_socket_is_told_before_the_next_write() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (socket, patience) =
            (TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(), Arc::default());
        let mut stream = Impatient::new(socket, |it| it, &patience);
        for expected in [None, Some(Duration::from_secs(2))] {
            expected.into_iter().for_each(|it| patience.set(it).unwrap());
            stream.write_all(b"answer").await.unwrap();
            assert_eq!(SockRef::from(&stream.stream).tcp_user_timeout().unwrap(), expected);
        }
    }
}
