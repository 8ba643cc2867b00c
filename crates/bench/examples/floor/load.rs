//! One process's share of the producers and readers.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use tidelog_protocol::Random;
use tokio::net::TcpStream;

use crate::layout::Layout;
use crate::wire::{self, Frame, Label, RECORD_BYTES, Sender, kind, now_us};

/// The load runs for so long before and after what is measured, since the processes do not begin together.
const MARGIN_US: u64 = 3_000_000;
const HASHES: u64 = 1 << 32;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_delimiter = ',')]
    servers: Vec<String>,
    /// Which of the processes this is.
    #[arg(long)]
    index: u64,
    /// How many there are. The figures below are for all of them together.
    #[arg(long)]
    of: u64,
    /// Records a second.
    #[arg(long)]
    rate: f64,
    #[arg(long)]
    partitions: u64,
    #[arg(long)]
    clients: u64,
    /// The least time between a client's sends. A busy pool paces itself to the default.
    #[arg(long, default_value_t = 5)]
    linger_ms: u64,
    /// How many members each group has.
    #[arg(long, value_delimiter = ',', default_value = "400,1200,400")]
    groups: Vec<u64>,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    /// For the records that this process sent.
    pub owed: u64,
    /// Those that its readers saw, each with its count.
    pub waits_us: Vec<(u64, u64)>,
}

struct Client {
    sender: Sender,
    entry: u32,
    records: Vec<u8>,
    send_at_us: u64,
}

pub async fn run(options: Options) -> Result<()> {
    let waits_us = Arc::new(Mutex::new(Histogram::<u64>::new(2)?));
    let _readers = subscribe(&options, &waits_us);
    let owed = produce(&options).await * options.groups.len() as u64;
    let waits_us = waits_us.lock().expect("nothing panics under it");
    let waits_us = waits_us.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect();
    println!("{}", serde_json::to_string(&Outcome { owed, waits_us })?);
    Ok(())
}

/// Each member dials the leader of every partition that has some of its hashes.
fn subscribe(options: &Options, waits_us: &Arc<Mutex<Histogram<u64>>>) -> Vec<Sender> {
    let members = options.groups.iter().flat_map(|of| (0..*of).map(move |member| (member, of)));
    let mut readers = Vec::new();
    for (member, of) in members.skip(options.index as usize).step_by(options.of as usize) {
        let (first, last) = (HASHES * member / of, HASHES * (member + 1) / of - 1);
        for partition in first * options.partitions / HASHES..=last * options.partitions / HASHES {
            let leader = &options.servers[Layout::of(options.servers.len()).leader(partition as u32)];
            let waits_us = waits_us.clone();
            let reader = wire::serve(TcpStream::connect(leader.clone()), move |page: Frame| {
                let (now, mut waits_us) = (now_us(), waits_us.lock().expect("nothing panics under it"));
                let measured =
                    page.body.chunks(RECORD_BYTES).map(Label::read).filter(|it| it.intended_us > 0);
                measured.for_each(|it| _ = waits_us.record(now.saturating_sub(it.intended_us)));
            });
            reader.send(
                kind::SUBSCRIBE,
                partition,
                [first, last].map(|it| (it as u32).to_le_bytes()).concat(),
            );
            readers.push(reader);
        }
    }
    readers
}

/// Sends with Poisson arrivals, and says how many records are to be measured. The others carry no time.
async fn produce(options: &Options) -> u64 {
    let (began, linger_us, mut random) =
        (now_us(), options.linger_ms * 1000, Random::seed_from_u64(options.index));
    let connect = |number| {
        let entry = number as usize % options.servers.len();
        let sender = wire::serve(TcpStream::connect(options.servers[entry].clone()), drop);
        let send_at_us = began + random.random_range(0..=linger_us);
        Client { sender, entry: entry as u32, records: Vec::new(), send_at_us }
    };
    let mut clients: Vec<_> =
        (options.index..options.clients).step_by(options.of as usize).map(connect).collect();
    let gap_us = 1e6 * options.clients as f64 / clients.len() as f64 / options.rate;
    let measured = began + MARGIN_US..began + MARGIN_US + options.seconds * 1_000_000;
    let (mut next_us, mut count) = (0.0, 0);
    while now_us() < measured.end + MARGIN_US {
        tokio::time::sleep(Duration::from_micros(500)).await;
        let now = now_us();
        while let intended_us = began + next_us as u64
            && intended_us <= now
        {
            let (hash, at) = (random.random::<u32>(), random.random_range(0..clients.len()));
            let partition = (u64::from(hash) * options.partitions / HASHES) as u32;
            let intended_us = if measured.contains(&intended_us) { intended_us } else { 0 };
            let Client { entry, records, .. } = &mut clients[at];
            Label { intended_us, hash, partition, entry: *entry, conn: 0 }.write_record(records);
            count += u64::from(intended_us > 0);
            next_us += gap_us * random.sample::<f64, _>(Exp1);
        }
        for client in clients.iter_mut().filter(|it| it.send_at_us <= now && !it.records.is_empty()) {
            client.sender.send(kind::WRITES, 0, std::mem::take(&mut client.records));
            client.send_at_us = now + linger_us;
        }
    }
    count
}
