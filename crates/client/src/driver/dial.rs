//! Reaching a node, with TLS and credentials if the client has them.

use std::io;

use tidelog_protocol::{Address, frame};
use tidelog_security::{Credentials, node_name};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// A connection that is ready for a greeting.
pub(super) trait Pipe: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Pipe for T {}

pub(super) async fn dial(address: Address, credentials: Option<Credentials>) -> io::Result<Box<dyn Pipe>> {
    let socket = TcpStream::connect(address.as_str()).await?;
    socket.set_nodelay(true)?;
    let Some(credentials) = credentials else { return Ok(Box::new(socket)) };
    // Boxed, or every plain dial would carry room for a handshake.
    let mut tls = Box::pin(TlsConnector::from(credentials.tls()).connect(node_name(), socket)).await?;
    let mut proof = Vec::new();
    frame::write(credentials.proof(), &mut proof);
    tls.write_all(&proof).await?;
    Ok(Box::new(tls))
}
