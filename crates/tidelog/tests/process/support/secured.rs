//! Secured clusters, their credentials, and speaking the protocol to them by hand.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::Serialize;
use tidelog_protocol::wire::{Greeting, NodeFrame, Role};
use tidelog_protocol::{codec, frame};
use tidelog_security::{Credentials, node_name};

use super::{PATIENCE, TestCluster, tidelog};

pub fn make_certs(dir: &Path) -> PathBuf {
    tidelog(&format!("certs --dir {} --hosts 127.0.0.1", dir.display())).succeeds();
    dir.into()
}

/// A secured cluster with the streams `s` and `other`.
pub fn secured(nodes: usize) -> TestCluster {
    secured_with(nodes, "--log=debug")
}

/// The same, with one more flag for each node.
pub fn secured_with(nodes: usize, flag: &str) -> TestCluster {
    let mut cluster = TestCluster::planned(nodes);
    let certs = make_certs(cluster.folder());
    for node in cluster.nodes_mut() {
        node.flags = vec![format!("--identity={}", certs.join("node-127.0.0.1.toml").display()), flag.into()];
    }
    cluster.use_credentials(certs.join("admin.toml"));
    cluster.listen_for_kafka().unwrap();
    cluster.up().unwrap();
    for stream in ["s", "other"] {
        cluster.tidelog(&format!("stream create {stream} --replicas {nodes}")).succeeds();
    }
    cluster
}

pub fn file_of(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.folder().join(format!("{name}.toml"))
}

pub fn issue(cluster: &TestCluster, name: &str, rights: &str) -> Credentials {
    let file = file_of(cluster, name);
    cluster.tidelog(&format!("credential create {name} --out {} {rights}", file.display())).succeeds();
    Credentials::load(file).unwrap()
}

pub type Tls = StreamOwned<ClientConnection, TcpStream>;

/// To either of a node's ports.
pub fn connect_tls(address: &str, credentials: &Credentials) -> io::Result<Tls> {
    let socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    Ok(StreamOwned::new(ClientConnection::new(credentials.tls(), node_name()).unwrap(), socket))
}

/// Sends `bytes` inside TLS, and gives all that comes back, with the error that ended it.
pub fn exchange_in_tls(address: &str, tls: Arc<ClientConfig>, bytes: &[u8]) -> String {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let (mut stream, mut answer) =
        (StreamOwned::new(ClientConnection::new(tls, node_name()).unwrap(), socket), Vec::new());
    let ending = stream.write_all(bytes).and_then(|()| stream.read_to_end(&mut answer));
    format!("{} {ending:?}", String::from_utf8_lossy(&answer))
}

/// A client that has shown its credentials and greeted the node.
pub struct Connection(pub Tls);

impl Connection {
    pub fn open(address: &str, credentials: &Credentials) -> io::Result<Self> {
        let mut connection = Self(connect_tls(address, credentials)?);
        connection.send(credentials.proof())?;
        connection.send(&Greeting::from(Role::Client))?;
        Ok(connection)
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::write(message, &mut bytes);
        self.0.write_all(&bytes)
    }

    /// The next frame, but for word that the node is busy. That comes or not by the clock.
    pub fn receive(&mut self) -> io::Result<NodeFrame> {
        loop {
            match self.receive_any()? {
                NodeFrame::Busy(time) => eprintln!("the node is busy for {time:?}"),
                frame => return Ok(frame),
            }
        }
    }

    fn receive_any(&mut self) -> io::Result<NodeFrame> {
        let mut header = [0; frame::HEADER_BYTES];
        self.0.read_exact(&mut header)?;
        let mut body = vec![0; u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
        self.0.read_exact(&mut body)?;
        Ok(codec::decode(&body).unwrap())
    }
}
