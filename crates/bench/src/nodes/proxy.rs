//! Network faults without root: each node advertises a port of ours, and we pass its bytes on, or not.
//!
//! A cut is a black hole, as on a real network. Nothing is refused or reset; bytes, and the news that a
//! connection has closed, simply wait until it heals.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::frame;
use tidelog_protocol::wire::{Greeting, Role};
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::sockets::{is_owner, sockets};

const CHUNK_BYTES: usize = 64 << 10;
/// With the chunk size, this bounds what one direction of a connection holds.
const CHUNKS_IN_FLIGHT: usize = 1024;
/// A proxy reads and writes all that its node does, and one thread cannot keep up with a busy node.
const THREADS: usize = 3;
const ACCEPT_BACKLOG: u32 = 4096;
/// A node may dial before we have been told that it is running.
const OWNER_LOOKUPS: usize = 100;

thread_local! {
    /// Shared by all connections, so that an idle one holds no buffer.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]);
}

/// What is wrong with one node's network.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Impairment {
    pub mute: bool,
    pub deaf: bool,
    /// Added to all that it sends.
    pub delay: Duration,
}

/// What a proxy is told, as a line of JSON on its standard input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Front { node: usize, advertised: String, listen: String },
    Running { node: usize, pid: u32 },
    Impair { node: usize, impairment: Impairment },
}

#[derive(Clone, Debug, Default)]
struct Proxy {
    impairments: watch::Sender<BTreeMap<usize, Impairment>>,
    pids: watch::Sender<BTreeMap<usize, u32>>,
}

/// A node's number, or `None` for a client.
type Party = Option<usize>;

/// Is one of a benchmark's proxies, until standard input ends.
pub fn proxy() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    let (proxy, _context) = (Proxy::default(), runtime.enter());
    io::stdin().lines().try_for_each(|line| proxy.heed(serde_json::from_str(&line?)?))
}

impl Proxy {
    fn heed(&self, notice: Notice) -> anyhow::Result<()> {
        match notice {
            Notice::Running { node, pid } => self.pids.send_modify(|all| _ = all.insert(node, pid)),
            Notice::Impair { node, impairment } => {
                self.impairments.send_modify(|all| _ = all.insert(node, impairment))
            }
            Notice::Front { node, advertised, listen } => {
                let socket = TcpSocket::new_v4()?;
                socket.set_reuseaddr(true)?;
                socket.bind(advertised.parse()?)?;
                tokio::spawn(self.clone().accept(socket.listen(ACCEPT_BACKLOG)?, node, listen.into()));
            }
        }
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
        if greeting.map(Greeting::accept) != Some(Ok(Role::Node)) {
            return Ok(None);
        }
        let (from, to) = (caller.peer_addr()?.port(), caller.local_addr()?.port());
        for _ in 0..OWNER_LOOKUPS {
            let pids = self.pids.borrow().clone();
            let find_owner = move || {
                let socket = sockets(Some(from)).ok()?.into_iter().find(|socket| socket.remote_port == to)?;
                pids.into_iter().find(|(_, pid)| is_owner(*pid, &socket))
            };
            if let Some((node, _)) = tokio::task::spawn_blocking(find_owner).await? {
                return Ok(Some(node));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // Letting it through could open a hole in a cut.
        Err(io::Error::other("no node owns this connection"))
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

async fn collect(source: ReadHalf<'_>, chunks: mpsc::Sender<(Instant, Vec<u8>)>) {
    while source.readable().await.is_ok() {
        match SCRATCH
            .with_borrow_mut(|scratch| source.try_read(scratch).map(|length| scratch[..length].to_vec()))
        {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Ok(chunk) if !chunk.is_empty() => {
                if chunks.send((Instant::now(), chunk)).await.is_err() {
                    return;
                }
            }
            _ => break,
        }
    }
    _ = chunks.send((Instant::now(), Vec::new())).await;
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_mute_node_is_not_heard_even_on_a_connection_that_it_dialled() {
        let (proxy, mut ports) = (Proxy::default(), tidelog_local::Ports::default());
        let (advertised, listen) = (ports.take().unwrap(), ports.take().unwrap());
        let listener = TcpListener::bind(&listen).await.unwrap();
        proxy.heed(Notice::Front { node: 0, advertised: advertised.clone(), listen }).unwrap();
        proxy.heed(Notice::Running { node: 1, pid: std::process::id() }).unwrap();
        proxy.heed(Notice::Impair { node: 1, impairment: Impairment { mute: true, ..WELL } }).unwrap();

        let (mut caller, mut greeting) = (TcpStream::connect(&advertised).await.unwrap(), Vec::new());
        frame::write(&Greeting::from(Role::Node), &mut greeting);
        caller.write_all(&greeting).await.unwrap();
        let (mut callee, _) = listener.accept().await.unwrap();
        callee.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2, "it still hears");
        assert!(tokio::time::timeout(Duration::from_millis(100), callee.read_u8()).await.is_err());
        proxy.heed(Notice::Impair { node: 1, impairment: WELL }).unwrap();
        assert_eq!(callee.read_u8().await.unwrap(), greeting[0]);
    }
}
