//! Measures the codec on lines of a key, a tab and a value: `cargo run --release -p tidelog-block --example pack < FILE`.

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::hint::black_box;
use std::time::Instant;

use tidelog_block::{Draft, Header, Packer, Sampling, Unpacker};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{HashFunction, HashRange, Record, SavedRecord, Timestamp};

const NOW: Timestamp = Timestamp(1_800_000_000_000);
const FIRST_OFFSET: u64 = 1 << 30;

fn main() -> std::io::Result<()> {
    let text = std::io::read_to_string(std::io::stdin())?;
    println!("hash  records  frame KiB  bytes a saved byte  ns a record: pack  verify  walk  read in order");
    for hash in [HashFunction::Xxh3, HashFunction::Md5] {
        let lines = text.lines().filter_map(|line| line.split_once('\t'));
        let records: Vec<_> = lines
            .map(|(key, value)| Record::new(hash.hash(key.as_bytes()), key.as_bytes(), value.as_bytes()))
            .collect();
        for (per_block, frame_kib) in
            [(1, 32), (4, 32), (20, 32), (200, 4), (200, 16), (200, 32), (200, 64), (4000, 32)]
        {
            print!("{:4} {per_block:8} {frame_kib:10}", format!("{hash:?}"));
            measure(&records, per_block, Packer::new(frame_kib << 10));
        }
    }
    Ok(())
}

fn measure(records: &[Record<'_>], per_block: usize, mut packer: Packer) {
    let least_ns = |work: &mut dyn FnMut()| {
        let once = |_| {
            let start = Instant::now();
            work();
            start.elapsed().as_nanos() / records.len().max(1) as u128
        };
        (0..9).map(once).min().unwrap_or(0)
    };
    let mut blocks = vec![bytes::Bytes::new(); records.len().div_ceil(per_block)];
    let mut sampling = Sampling::default();
    let pack = least_ns(&mut || {
        for (records, block) in records.chunks(per_block).zip(&mut blocks) {
            let mut draft = Draft::new(FIRST_OFFSET, NOW, None);
            for (offset, &record) in (FIRST_OFFSET..).zip(records) {
                draft.push(&SavedRecord { offset, saved_at: NOW, record }).expect("the lines are short");
            }
            *block = packer.block(draft, &mut sampling).bytes().clone();
        }
    });
    let verify = least_ns(&mut || blocks.iter().for_each(|block| assert!(Header::verify(block).is_ok())));
    let parsed = || blocks.iter().map(|block| (Header::parse(block).expect("it was verified"), block));
    let mut unpacker = Unpacker::new(|_, _| Err(Malformed));
    let walk = least_ns(&mut || {
        for (header, block) in parsed() {
            for frame in &header.frames {
                let plain =
                    unpacker.unpack(&header, frame, &block[header.place(frame)]).expect("it was verified");
                header.records(frame, plain).for_each(|found| _ = black_box(found));
            }
        }
    });
    let read = least_ns(&mut || {
        parsed()
            .for_each(|(header, block)| assert!(unpacker.read(&header, block, HashRange::ALL, 0).is_ok()));
    });
    let saved: usize = records.iter().map(|it| it.key.len() + it.value.len()).sum();
    let ratio = blocks.iter().map(bytes::Bytes::len).sum::<usize>() as f64 / saved as f64;
    println!("{ratio:20.3} {pack:18} {verify:7} {walk:5} {read:14}");
}
