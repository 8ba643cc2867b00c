//! What the disk allows a program that does nothing but write and sync.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use rand::{RngCore, SeedableRng};
use rustix::fs::{FallocateFlags, OFlags};
use tidelog_protocol::Random;

const WRITE_BYTES: usize = 4 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Each copy has two writers, so that the disk has work while one syncs.
const WRITERS_A_COPY: usize = 2;
/// Enough to outlast a disk's own buffer, in a few seconds.
const BYTES_A_WRITER: usize = 512 << 20;

/// The bytes a second that can be kept in new files under `parent`, if each is synced in so many `copies`.
pub fn disk_ceiling(parent: &Path, copies: usize) -> io::Result<f64> {
    std::fs::create_dir_all(parent)?;
    let files = (0..copies * WRITERS_A_COPY).map(|_| tempfile::tempfile_in(parent));
    let files = files.collect::<io::Result<Vec<_>>>()?;
    let took = std::thread::scope(|scope| {
        let writers: Vec<_> =
            (0..).zip(&files).map(|(seed, file)| scope.spawn(move || fill(file, seed))).collect();
        writers
            .into_iter()
            .map(|writer| writer.join().expect("writing does not panic"))
            .collect::<io::Result<Vec<_>>>()
    })?;
    let slowest = took.into_iter().max().unwrap_or_default();
    Ok((BYTES_A_WRITER * WRITERS_A_COPY) as f64 / slowest.as_secs_f64())
}

fn fill(file: &File, seed: u64) -> io::Result<Duration> {
    // A file system that refuses these is measured as it is, and is no kinder to the nodes.
    _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
    _ = rustix::fs::fallocate(file, FallocateFlags::empty(), 0, BYTES_A_WRITER as u64);
    // From ordinary pages, the same disk may take only half as much.
    let mut buffer = MmapMut::map_anon(WRITE_BYTES + HUGE_PAGE_BYTES)?;
    _ = buffer.advise(Advice::HugePage);
    Random::seed_from_u64(seed).fill_bytes(&mut buffer);
    let aligned = &buffer[buffer.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES..][..WRITE_BYTES];
    let began = Instant::now();
    for at in (0..BYTES_A_WRITER).step_by(WRITE_BYTES) {
        file.write_all_at(aligned, at as u64)?;
        file.sync_data()?;
    }
    Ok(began.elapsed())
}
