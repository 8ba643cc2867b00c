//! Network faults on demand, for benchmarks: a file that holds `mute`, `deaf`, or a delay in milliseconds.
//!
//! A cut is a black hole, as on a real network. Nothing is refused or reset; bytes, and the news that a connection
//! has closed, simply wait until it heals. While there is no fault, nothing lies between a node and its sockets.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use tidelog_protocol::FastMap;
use tidelog_protocol::timing::POLL;

use super::nonblocking::zero_if_blocked;

/// One for the process, as a machine has one network.
static DRILL: OnceLock<Drill> = OnceLock::new();

struct Drill {
    is_mute: AtomicBool,
    is_deaf: AtomicBool,
    delay_us: AtomicU64,
    held: Sender<Held>,
}

/// Bytes on their way. They keep their socket open.
struct Held {
    line: Arc<Line>,
    since: Instant,
    bytes: Vec<u8>,
}

#[derive(Debug)]
struct Line {
    stream: TcpStream,
    /// Nothing may overtake these.
    held_writes: AtomicUsize,
}

/// A connection's socket, whose writes a drill can hold back.
#[derive(Clone, Debug)]
pub(super) struct Socket(Arc<Line>);

/// From now on, the network is as `file` says.
pub(crate) fn start(file: PathBuf) -> io::Result<()> {
    let ((held, arrivals), (is_mute, is_deaf, delay_us)) = (mpsc::channel(), Default::default());
    let drill = DRILL.get_or_init(|| Drill { is_mute, is_deaf, delay_us, held });
    tracing::warn!(file = %file.display(), "this file can cut the node off: --network-faults is only for benchmarks");
    drill.obey(&file);
    std::thread::Builder::new().name("drill".into()).spawn(move || drill.run(&file, &arrivals)).map(drop)
}

/// Whether the node must leave its sockets unread.
pub(super) fn is_deaf() -> bool {
    DRILL.get().is_some_and(|drill| drill.is_deaf.load(SeqCst))
}

impl Drill {
    fn obey(&self, file: &Path) {
        let text = std::fs::read_to_string(file).unwrap_or_default();
        let delay_ms = text.split_whitespace().find_map(|word| word.parse().ok()).unwrap_or(0.0);
        self.is_mute.store(text.contains("mute"), SeqCst);
        self.is_deaf.store(text.contains("deaf"), SeqCst);
        self.delay_us.store((delay_ms * 1e3_f64) as u64, SeqCst);
    }

    fn run(&self, file: &Path, arrivals: &Receiver<Held>) {
        let mut lines: FastMap<usize, VecDeque<Held>> = FastMap::default();
        loop {
            self.obey(file);
            for held in arrivals.try_iter() {
                lines.entry(Arc::as_ptr(&held.line).addr()).or_default().push_back(held);
            }
            let delay = Duration::from_micros(self.delay_us.load(SeqCst));
            let is_mute = self.is_mute.load(SeqCst);
            if !is_mute {
                lines.retain(|_, queue| release(queue, delay));
            }
            // Hundreds of nodes may share a machine, and each look costs them a wake-up.
            std::thread::sleep(if is_mute || lines.is_empty() && delay.is_zero() {
                POLL * 2
            } else {
                POLL / 20
            });
        }
    }
}

/// Writes what has waited for `delay`, and says whether anything is left. The node finds out about errors by reading.
fn release(queue: &mut VecDeque<Held>, delay: Duration) -> bool {
    while let Some(Held { line, bytes, .. }) = queue.front_mut().filter(|held| held.since.elapsed() >= delay)
    {
        bytes.drain(..zero_if_blocked((&line.stream).write(bytes)).unwrap_or(bytes.len()));
        if !bytes.is_empty() {
            break;
        }
        line.held_writes.fetch_sub(1, SeqCst);
        queue.pop_front();
    }
    !queue.is_empty()
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Line { stream, held_writes: AtomicUsize::new(0) }))
    }

    pub fn stream(&self) -> &TcpStream {
        &self.0.stream
    }

    /// Takes all of `pieces` if a drill is holding writes back, and says how much that was.
    fn hold(&self, pieces: &[IoSlice<'_>]) -> Option<usize> {
        let is_impaired = |drill: &&Drill| drill.is_mute.load(SeqCst) || drill.delay_us.load(SeqCst) > 0;
        let drill = DRILL.get().filter(|drill| is_impaired(drill) || self.0.held_writes.load(SeqCst) > 0)?;
        let bytes = pieces.iter().map(|piece| &piece[..]).collect::<Vec<_>>().concat();
        let count = bytes.len();
        self.0.held_writes.fetch_add(1, SeqCst);
        drill.held.send(Held { line: self.0.clone(), since: Instant::now(), bytes }).ok().map(|()| count)
    }
}

impl Read for &Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream().read(buffer)
    }
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hold(&[IoSlice::new(bytes)]).map_or_else(|| self.stream().write(bytes), Ok)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.hold(pieces).map_or_else(|| self.stream().write_vectored(pieces), Ok)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The other side hears of the end no sooner than it would of any byte.
impl Drop for Socket {
    fn drop(&mut self) {
        self.hold(&[]);
    }
}
