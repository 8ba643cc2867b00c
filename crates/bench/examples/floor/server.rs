//! A server: entry node, relay, leader and follower, on the schedule of `crates/node/src/batching/aligned.rs`.

use std::fs::File;
use std::mem::take;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, Bytes};
use tidelog_protocol::FastMap;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::layout::Layout;
use crate::wire::{self, Frame, LABEL_BYTES, Label, RECORD_BYTES, Sender, kind, now_us};

const STEPS: u64 = 5;
const QUIET_STEP: u64 = 3;
/// The log is written round and round, so that no sync has to grow the file.
const LOG_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_delimiter = ',')]
    servers: Vec<String>,
    /// Which of them this is.
    #[arg(long)]
    index: usize,
    /// The file to sync.
    #[arg(long)]
    log: PathBuf,
    #[arg(long, default_value_t = 16)]
    batch_interval_ms: u64,
}

enum Event {
    Accepted(TcpStream),
    Frame(usize, Frame),
    /// The entry with this number, of that leader.
    Synced(usize, u64),
    Step(u64),
}

/// What waits for a peer.
#[derive(Default)]
struct Held {
    requests: Vec<u8>,
    acks: Vec<u8>,
}

struct Entry {
    partition: u32,
    records: Bytes,
    copies: u8,
}

struct Server {
    options: Options,
    layout: Layout,
    events: UnboundedSender<Event>,
    disk: mpsc::Sender<(usize, u64, Bytes)>,
    conns: Vec<Sender>,
    conn_of_peer: FastMap<usize, usize>,
    peer_of_conn: FastMap<usize, usize>,
    held: FastMap<usize, Held>,
    /// Clients' records that wait for the next interval.
    writes: Vec<u8>,
    proposals: FastMap<u32, Vec<u8>>,
    entries: FastMap<u64, Entry>,
    last_entry: u64,
    readers: FastMap<u32, Vec<(usize, RangeInclusive<u32>)>>,
    answers: FastMap<usize, Vec<u8>>,
}

pub async fn run(options: Options) -> Result<()> {
    let port = options.servers[options.index].rsplit(':').next().unwrap_or_default();
    let listener = TcpListener::bind(format!("0.0.0.0:{port}")).await?;
    let ((events, mut inbox), (disk, jobs)) = (unbounded_channel(), mpsc::channel());
    let (log, synced, accepted) = (File::create(&options.log)?, events.clone(), events.clone());
    log.write_all_at(&vec![0; LOG_BYTES as usize], 0).and_then(|()| log.sync_all())?;
    std::thread::spawn(move || sync(&log, &jobs, &synced).expect("the disk works"));
    tokio::spawn(step(options.batch_interval_ms * 1000 / STEPS, events.clone()));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            _ = accepted.send(Event::Accepted(stream));
        }
    });
    let mut server = Server::new(options, events, disk);
    while let Some(event) = inbox.recv().await {
        server.on_event(event);
    }
    Ok(())
}

/// A late step is made up for, or its traffic would wait for a whole interval more.
async fn step(step_us: u64, events: UnboundedSender<Event>) {
    for number in now_us() / step_us.. {
        tokio::time::sleep(Duration::from_micros((number * step_us).saturating_sub(now_us()))).await;
        _ = events.send(Event::Step(number % STEPS));
    }
}

/// One sync covers all that has come since the last.
fn sync(
    log: &File,
    jobs: &mpsc::Receiver<(usize, u64, Bytes)>,
    events: &UnboundedSender<Event>,
) -> Result<()> {
    let mut position = 0;
    while let Ok(first) = jobs.recv() {
        let group: Vec<_> = std::iter::once(first).chain(jobs.try_iter()).collect();
        for (_, _, records) in &group {
            log.write_all_at(records, position)?;
            position = (position + records.len() as u64) % LOG_BYTES;
        }
        log.sync_data()?;
        group.into_iter().for_each(|(leader, entry, _)| _ = events.send(Event::Synced(leader, entry)));
    }
    Ok(())
}

impl Server {
    fn new(
        options: Options,
        events: UnboundedSender<Event>,
        disk: mpsc::Sender<(usize, u64, Bytes)>,
    ) -> Self {
        let (conns, conn_of_peer, peer_of_conn, held, writes) = Default::default();
        let (proposals, entries, last_entry, readers, answers) = Default::default();
        let layout = Layout::of(options.servers.len());
        Self {
            options,
            layout,
            events,
            disk,
            conns,
            conn_of_peer,
            peer_of_conn,
            held,
            writes,
            proposals,
            entries,
            last_entry,
            readers,
            answers,
        }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::Accepted(stream) => _ = self.open(async { Ok(stream) }),
            Event::Frame(conn, frame) => self.on_frame(conn, frame),
            Event::Synced(leader, entry) if leader == self.options.index => self.on_copy(entry),
            Event::Synced(leader, entry) => self.peer(leader).send(kind::APPENDED, entry, Bytes::new()),
            Event::Step(step) => self.on_step(step),
        }
    }

    fn on_frame(&mut self, conn: usize, Frame { kind, number, mut body }: Frame) {
        match kind {
            kind::HELLO => {
                let peer = number as usize;
                self.peer_of_conn.insert(conn, peer);
                // If both have dialled, both use the lower one's connection, so that TCP's acks ride on data.
                if peer < self.options.index || !self.conn_of_peer.contains_key(&peer) {
                    self.conn_of_peer.insert(peer, conn);
                }
            }
            kind::WRITES => {
                for label in body.chunks(RECORD_BYTES).map(Label::read) {
                    Label { conn: conn as u32, ..label }.write_record(&mut self.writes);
                }
            }
            kind::REQUESTS => body.chunks(RECORD_BYTES).for_each(|record| self.route(record)),
            kind::APPEND => _ = self.disk.send((self.peer_of_conn[&conn], number, body)),
            kind::APPENDED => self.on_copy(number),
            kind::ACKS => body.chunks(LABEL_BYTES).for_each(|ack| self.route_back(ack)),
            kind::SUBSCRIBE => {
                let hashes = body.get_u32_le()..=body.get_u32_le();
                self.readers.entry(number as u32).or_default().push((conn, hashes));
            }
            _ => unreachable!("only clients are sent other frames"),
        }
    }

    fn on_step(&mut self, step: u64) {
        let (me, hops) = (self.options.index, self.layout.hops());
        if step == 0 {
            take(&mut self.writes).chunks(RECORD_BYTES).for_each(|record| self.route(record));
        }
        for (peer, held) in take(&mut self.held) {
            let usual_step = if self.layout.share_a_cell(me, peer) { hops - 1 } else { 0 };
            if step == usual_step || step > usual_step && (hops == 1 || !held.requests.is_empty()) {
                let frames = [(kind::REQUESTS, held.requests), (kind::ACKS, held.acks)];
                let frames = frames.into_iter().filter(|(_, body)| !body.is_empty());
                frames.for_each(|(kind, body)| self.peer(peer).send(kind, 0, body));
            } else {
                self.held.insert(peer, held);
            }
        }
        if step >= hops || step == 0 {
            take(&mut self.proposals).into_iter().for_each(|(id, records)| self.propose(id, records.into()));
        }
        if step == 0 || step == QUIET_STEP {
            self.answers.drain().for_each(|(conn, acks)| self.conns[conn].send(kind::ACKS, 0, acks));
        }
    }

    fn route(&mut self, record: &[u8]) {
        let (me, Label { partition, entry, .. }) = (self.options.index, Label::read(record));
        let leader = self.layout.leader(partition);
        let relay = self.layout.relay(entry as usize, leader);
        let buffer = match leader == me {
            true => self.proposals.entry(partition).or_default(),
            false => &mut self.held.entry(if relay == me { leader } else { relay }).or_default().requests,
        };
        buffer.extend_from_slice(record);
    }

    fn route_back(&mut self, ack: &[u8]) {
        let (me, Label { partition, entry, conn, .. }) = (self.options.index, Label::read(ack));
        let (entry, relay) =
            (entry as usize, self.layout.relay(entry as usize, self.layout.leader(partition)));
        let buffer = match entry == me {
            true => self.answers.entry(conn as usize).or_default(),
            false => &mut self.held.entry(if relay == me { entry } else { relay }).or_default().acks,
        };
        buffer.extend_from_slice(ack);
    }

    fn propose(&mut self, partition: u32, records: Bytes) {
        self.last_entry += 1;
        let (me, number) = (self.options.index, self.last_entry);
        for follower in self.layout.followers(me) {
            self.peer(follower).send(kind::APPEND, number, records.clone());
        }
        _ = self.disk.send((me, number, records.clone()));
        self.entries.insert(number, Entry { partition, records, copies: 0 });
    }

    /// One more machine has synced the entry.
    fn on_copy(&mut self, number: u64) {
        self.entries.entry(number).and_modify(|entry| entry.copies += 1);
        if self.entries.get(&number).is_some_and(|entry| entry.copies == 2)
            && let Some(Entry { partition, records, .. }) = self.entries.remove(&number)
        {
            let mut by_hash: Vec<_> =
                records.chunks(RECORD_BYTES).map(|it| (Label::read(it).hash, it)).collect();
            by_hash.sort_unstable_by_key(|(hash, _)| *hash);
            let readers = self.readers.entry(partition).or_default();
            readers.retain(|(conn, _)| self.conns[*conn].is_open());
            for (conn, hashes) in readers {
                let from = by_hash.partition_point(|(hash, _)| hash < hashes.start());
                let page = by_hash[from..].iter().take_while(|(hash, _)| hashes.contains(hash));
                let page = page.map(|(_, record)| *record).collect::<Vec<_>>().concat();
                if !page.is_empty() {
                    self.conns[*conn].send(kind::PAGE, 0, page);
                }
            }
            by_hash.into_iter().for_each(|(_, record)| self.route_back(&record[..LABEL_BYTES]));
        }
    }

    fn peer(&mut self, peer: usize) -> &Sender {
        if !self.conn_of_peer.contains_key(&peer) {
            let conn = self.open(TcpStream::connect(self.options.servers[peer].clone()));
            self.conns[conn].send(kind::HELLO, self.options.index as u64, Bytes::new());
            self.conn_of_peer.insert(peer, conn);
            self.peer_of_conn.insert(conn, peer);
        }
        &self.conns[self.conn_of_peer[&peer]]
    }

    fn open(
        &mut self,
        connected: impl Future<Output = std::io::Result<TcpStream>> + Send + 'static,
    ) -> usize {
        let (conn, events) = (self.conns.len(), self.events.clone());
        self.conns.push(wire::serve(connected, move |frame| _ = events.send(Event::Frame(conn, frame))));
        conn
    }
}
