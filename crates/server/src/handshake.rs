//! What anyone at all can make a node hold, by beginning a TLS handshake. The library would keep 64 KiB for each.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tidelog_protocol::wire::GREETING_TIME;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

/// A hello with post-quantum keys and a ticket takes under half of this, and a node's certificate under a tenth.
const MAX_BYTES: usize = 8 << 10;

/// For a handshake that `bytes` have not completed.
pub(crate) fn check_length(bytes: usize) -> io::Result<()> {
    if bytes < MAX_BYTES { Ok(()) } else { Err(io::Error::other("its handshake is too long")) }
}

/// For the HTTP and Kafka ports.
pub(crate) async fn accept(tls: TlsAcceptor, socket: TcpStream) -> io::Result<TlsStream<Counted>> {
    let accepting = tls.accept(Counted { socket, handshake_bytes: Some(0), has_paused: false });
    let mut stream = Box::pin(timeout(GREETING_TIME, accepting)).await??;
    stream.get_mut().0.handshake_bytes = None;
    Ok(stream)
}

pub(crate) struct Counted {
    pub socket: TcpStream,
    /// Until it is complete.
    handshake_bytes: Option<usize>,
    /// At the limit, which it does once.
    has_paused: bool,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(Err(error)) = self.handshake_bytes.map(check_length) {
            if std::mem::replace(&mut self.has_paused, true) {
                return Poll::Ready(Err(error));
            }
            // The library reads on into the first request, and says that the handshake is complete only once a read must wait.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.handshake_bytes = self.handshake_bytes.map(|bytes| bytes + buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
