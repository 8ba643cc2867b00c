//! `tidelog estimate`
//!
//! It packs the input with the code that a cluster would use, and only counts the bytes.

use std::io::{self, IsTerminal};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use serde::Serialize;
use tidelog_block::{Draft, Packer, Sampling};
use tidelog_ingest::Form;
use tidelog_protocol::{HashFunction, Offset, Record, Records, SavedOf, Timestamp, Value};
use tidelog_shapes::Cutter;
use tidelog_storage::Export;

use crate::output;
use crate::usage::Usage;

/// A leader ends a block at about this size too.
const MOST_BLOCK_BYTES: usize = 1 << 20;
/// Blocks are held until they come to this, and are then made into objects, as if their partitions had rolled.
const MOST_HELD_BYTES: usize = 256 << 20;
/// As a node has it by default.
const CHUNK_BYTES: usize = 16 << 20;
const BLOCK_INTERVAL_MS: u64 = 16;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It reads standard input as `produce` does, needs no cluster, and stores nothing. History packs better the more \
    records each key has, so give it records in the order in which they would arrive, and at least 16 MB for each partition."
)]
pub struct Args {
    /// Spread the keys over so many partitions
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    partitions: u16,
    /// Put so many records in a block. That is a partition's rate times the batch interval
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    block_records: u32,
    #[command(flatten)]
    form: Form,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Sizes {
    records: u64,
    /// Of keys, values and headers.
    bytes: u64,
    block_bytes: u64,
    history_bytes: u64,
}

#[derive(Default)]
struct Partition {
    /// The records that are in no block yet, encoded.
    waiting: Vec<u8>,
    waiting_count: u32,
    next_offset: Offset,
    saved_at: Timestamp,
    sampling: Sampling,
    blocks: Vec<Bytes>,
}

pub fn run(Args { partitions, block_records, form, json }: Args) -> Result<()> {
    ensure!(
        !io::stdin().is_terminal(),
        Usage("give the records on standard input: tidelog estimate < FILE".into())
    );
    let mut partitions = Vec::from_iter((0..partitions).map(|_| Partition::default()));
    let (mut runs, mut sizes, mut held_bytes) =
        (tidelog_ingest::read_stdin(form, false), Sizes::default(), 0);
    let mut cutter = Cutter::default();
    while let Some(run) = runs.blocking_recv() {
        for (number, line) in run? {
            let line = line.and_then(|it| it.flaw().cloned().map_or(Ok(it), Err));
            let write = match &line {
                Ok(line) => line.write(None),
                Err(reason) => bail!("line {}: {reason}", number + 1),
            };
            let hash = write.hash.unwrap_or_else(|| HashFunction::Xxh3.hash(write.key));
            let record = Record {
                key_seq: write.key_seq,
                headers: write.headers,
                ..Record::new(hash, write.key, write.value)
            };
            ensure!(
                record.is_within_limits(),
                "line {}: its key or its value is too long to be stored",
                number + 1
            );
            sizes.records += 1;
            sizes.bytes += (write.key.len() + write.value.len() + write.headers.encoded().len()) as u64;
            let place = (u128::from(hash.0) * partitions.len() as u128) >> u64::BITS;
            let partition = &mut partitions[place as usize];
            record.encode_into(&mut partition.waiting);
            partition.waiting_count += 1;
            if partition.waiting_count >= block_records || partition.waiting.len() >= MOST_BLOCK_BYTES {
                held_bytes += partition.end_block(&mut cutter);
            }
            if held_bytes >= MOST_HELD_BYTES {
                held_bytes = 0;
                partitions.iter_mut().for_each(|it| it.roll(&mut cutter, &mut sizes));
            }
        }
    }
    partitions.iter_mut().for_each(|it| it.roll(&mut cutter, &mut sizes));
    ensure!(sizes.records > 0, "the input has no records");
    if json { output::line(serde_json::to_string(&sizes)?) } else { sizes.print() }
}

impl Partition {
    /// Gives the memory that the block takes.
    fn end_block(&mut self, cutter: &mut Cutter) -> usize {
        if std::mem::take(&mut self.waiting_count) == 0 {
            return 0;
        }
        let saved_at = Timestamp(self.saved_at.0 + BLOCK_INTERVAL_MS);
        let cut = |(record, _): (Record<'_>, _)| {
            let mut row = Vec::new();
            cutter.cut(record.key, record.value, &mut row).cloned().map(|shape| (shape, row))
        };
        let rows = Vec::from_iter(Records(&self.waiting).sound().map(cut));
        let mut draft = Draft::new(self.next_offset, saved_at, None);
        for ((record, _), row) in Records(&self.waiting).sound().zip(&rows) {
            let value = row.as_ref().and_then(|(shape, row)| Value::cut_from(&record, shape, row));
            let record = record.with_value(value.unwrap_or(record.value.into()));
            draft.push(&SavedOf { offset: self.next_offset, saved_at, record }).expect("they fit a block");
            self.next_offset += 1;
        }
        let block = Packer::default().block(draft, &mut self.sampling).bytes().clone();
        let bytes = block.len() + 2 * size_of::<Bytes>();
        self.blocks.push(block);
        self.waiting.clear();
        self.saved_at = saved_at;
        bytes
    }

    fn roll(&mut self, cutter: &mut Cutter, sizes: &mut Sizes) {
        self.end_block(cutter);
        let blocks = std::mem::take(&mut self.blocks);
        sizes.block_bytes += blocks.iter().map(|it| it.len() as u64).sum::<u64>();
        if !blocks.is_empty() {
            let parts =
                Export::of_blocks(blocks, CHUNK_BYTES).map(|it| it.expect("they have just been packed"));
            sizes.history_bytes += parts.map(|it| it.len() as u64).sum::<u64>();
        }
    }
}

impl Sizes {
    fn print(&self) -> Result<()> {
        let row = |(place, bytes): (&str, u64)| {
            let per = |count: u64| bytes as f64 / count.max(1) as f64;
            format!("{place}\t{bytes}\t{:.1}\t{:.3}", per(self.records), per(self.bytes))
        };
        let places = [
            ("keys, values and headers", self.bytes),
            ("blocks, on each replica", self.block_bytes),
            ("history, in the object store", self.history_bytes),
        ];
        output::table(
            &format!("{}\tBYTES\tEACH\tRATIO", output::count(self.records, "record")),
            places.map(row),
        )
    }
}
