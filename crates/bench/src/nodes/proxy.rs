//! Network faults without root: each node advertises a port of ours, and we pass its bytes on, or not.
//!
//! A cut is a black hole, as on a real network. Nothing is refused or reset; bytes, and the news that a
//! connection has closed, simply wait until it heals.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidelog_protocol::frame;
use tidelog_protocol::wire::{Greeting, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::accounts::Accounts;
use super::sockets::{is_owner, sockets};

const CHUNK_BYTES: usize = 64 << 10;
/// With the chunk size, this bounds what one direction of a connection holds.
const CHUNKS_IN_FLIGHT: usize = 1024;
const ACCEPT_BACKLOG: u32 = 4096;

/// What is wrong with one node's network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairment {
    pub mute: bool,
    pub deaf: bool,
    /// Added to all that it sends.
    pub delay: Duration,
}

#[derive(Clone, Debug)]
pub struct Proxy {
    impairments: watch::Sender<BTreeMap<usize, Impairment>>,
    accounts: Arc<Accounts>,
}

/// A node's number, or `None` for a client.
type Party = Option<usize>;

impl Proxy {
    pub fn new(accounts: Arc<Accounts>) -> Self {
        Self { impairments: watch::Sender::default(), accounts }
    }

    pub fn impair(&self, node: usize, impairment: Impairment) {
        self.impairments.send_modify(|all| _ = all.insert(node, impairment));
    }

    /// Passes connections to `advertised` on to the node, for as long as the runtime lives.
    pub fn front(&self, node: usize, advertised: &str, listen: &str) -> anyhow::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(advertised.parse()?)?;
        tokio::spawn(self.clone().accept(socket.listen(ACCEPT_BACKLOG)?, node, listen.into()));
        Ok(())
    }

    async fn accept(self, listener: TcpListener, node: usize, listen: Arc<str>) {
        loop {
            match listener.accept().await {
                Ok((caller, _)) => _ = tokio::spawn(self.clone().connect(caller, node, listen.clone())),
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    async fn connect(self, mut caller: TcpStream, node: usize, listen: Arc<str>) -> io::Result<()> {
        let mut callee = TcpStream::connect(&*listen).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let dialler = self.identify(&caller).await?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        let there = self.carry(from_caller, to_callee, (dialler, Some(node)));
        let back = self.carry(from_callee, to_caller, (Some(node), dialler));
        tokio::join!(there, back);
        Ok(())
    }

    /// A victim's own calls must suffer too. The greeting says whether a node is calling, and the kernel
    /// says which.
    async fn identify(&self, caller: &TcpStream) -> io::Result<Party> {
        let mut first_bytes = [0; 64];
        let length = caller.peek(&mut first_bytes).await?;
        let greeting = frame::take(&mut &first_bytes[..length], frame::MAX_GREETING_BYTES).ok().flatten();
        if greeting.map(Greeting::accept) == Some(Ok(Role::Client)) {
            return Ok(None);
        }
        let (from, to, accounts) =
            (caller.peer_addr()?.port(), caller.local_addr()?.port(), self.accounts.clone());
        let find_owner = move || {
            let socket = sockets(Some(from)).ok()?.into_iter().find(|socket| socket.remote_port == to)?;
            accounts.processes().into_iter().find(|process| is_owner(process.pid, &socket))
        };
        Ok(tokio::task::spawn_blocking(find_owner).await?.map(|process| process.node))
    }

    /// One direction of one connection. An empty chunk is its end.
    async fn carry(&self, source: ReadHalf<'_>, mut sink: WriteHalf<'_>, (from, to): (Party, Party)) {
        let (chunks, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
        let mut impairments = self.impairments.subscribe();
        let of =
            |all: &BTreeMap<_, Impairment>, party: Party| *party.and_then(|n| all.get(&n)).unwrap_or(&WELL);
        let deliver = async move {
            while let Some((sent, chunk)) = in_flight.recv().await {
                let open = impairments.wait_for(|all| !of(all, from).mute && !of(all, to).deaf).await;
                let delay = open.map_or(Duration::ZERO, |all| of(&all, from).delay);
                if !delay.is_zero() {
                    tokio::time::sleep_until(sent + delay).await;
                }
                if chunk.is_empty() || sink.write_all(&chunk).await.is_err() {
                    break;
                }
            }
            _ = sink.shutdown().await;
        };
        tokio::join!(collect(source, chunks), deliver);
    }
}

const WELL: Impairment = Impairment { mute: false, deaf: false, delay: Duration::ZERO };

async fn collect(mut source: ReadHalf<'_>, chunks: mpsc::Sender<(Instant, Vec<u8>)>) {
    let mut buffer = Vec::with_capacity(CHUNK_BYTES);
    loop {
        buffer.clear();
        let length = source.read_buf(&mut buffer).await.unwrap_or(0);
        if chunks.send((Instant::now(), buffer.clone())).await.is_err() || length == 0 {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::nodes::accounts::Process;

    #[tokio::test]
    async fn a_mute_node_is_not_heard_even_on_a_connection_that_it_dialled() {
        let accounts = Arc::new(Accounts::default());
        accounts.open(Process { node: 1, pid: std::process::id(), http: String::new(), listen_port: 0 });
        let (proxy, mut ports) = (Proxy::new(accounts), tidelog_local::Ports::default());
        let (advertised, listen) = (ports.take().unwrap(), ports.take().unwrap());
        let listener = TcpListener::bind(&listen).await.unwrap();
        proxy.front(0, &advertised, &listen).unwrap();
        proxy.impair(1, Impairment { mute: true, ..WELL });

        let mut caller = TcpStream::connect(&advertised).await.unwrap();
        caller.write_u8(1).await.unwrap();
        let (mut callee, _) = listener.accept().await.unwrap();
        callee.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2, "it still hears");
        assert!(tokio::time::timeout(Duration::from_millis(100), callee.read_u8()).await.is_err());
        proxy.impair(1, WELL);
        assert_eq!(callee.read_u8().await.unwrap(), 1);
    }
}
