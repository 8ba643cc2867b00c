//! Whether rows pay. Values such as logs have shapes, but zstd makes less of a block of them than of their rows.

use crate::{Shape, Table};

/// A cutter has most of its shapes after so many values.
const VALUES_TO_LEARN: u32 = 32;
const SAMPLE_VALUES: usize = 60;
/// A producer of few keys sees each again sooner than a partition does, which flatters zstd. So rows may take one part in so many
/// more than plain values here, and the leader judges its own blocks.
const TOLERATED_PARTS: usize = 5;
/// About what a block compresses at a time.
const MOST_SAMPLE_BYTES: usize = 32 << 10;
const VALUES_AFTER_A_WIN: u32 = 1 << 14;
/// It doubles with each loss in a row, up to 64 times this.
const VALUES_AFTER_A_LOSS: u32 = 1 << 10;
/// Beside its shape's place, a record that has a row has its value's size, and may have its digest.
const ROW_OVERHEAD_BYTES: usize = 5;

#[derive(Debug)]
pub(super) struct Trial {
    phase: Phase,
    /// In a row. Rows are used while there is none.
    losses: u32,
}

#[derive(Debug)]
enum Phase {
    Cutting { values_left: u32 },
    Sampling(Vec<Sampled>),
    Resting { values_left: u32 },
}

#[derive(Debug)]
struct Sampled {
    key: Vec<u8>,
    value: Vec<u8>,
    cut: Option<(Shape, Vec<u8>)>,
}

impl Default for Trial {
    fn default() -> Self {
        Self { phase: Phase::Cutting { values_left: VALUES_TO_LEARN }, losses: 0 }
    }
}

impl Trial {
    /// Whether to pass over the next value. Otherwise it must be [taken](Self::take).
    #[inline]
    pub fn skips(&mut self) -> bool {
        let Phase::Resting { values_left } = &mut self.phase else { return false };
        *values_left -= 1;
        if *values_left == 0 {
            self.phase = Self::default().phase;
        }
        true
    }

    /// Says whether to use the value's row, if it has one.
    #[inline]
    pub fn take(&mut self, key: &[u8], value: &[u8], cut: Option<(&Shape, &[u8])>) -> bool {
        match &mut self.phase {
            Phase::Cutting { values_left: values_left @ 1.. } => *values_left -= 1,
            _ => self.sample(key, value, cut),
        }
        self.losses == 0
    }

    #[cold]
    fn sample(&mut self, key: &[u8], value: &[u8], cut: Option<(&Shape, &[u8])>) {
        let Phase::Sampling(sample) = &mut self.phase else {
            return self.phase = Phase::Sampling(Vec::new());
        };
        sample.push(Sampled {
            key: key.into(),
            value: value.into(),
            cut: cut.map(|(shape, row)| (shape.clone(), row.into())),
        });
        let bytes: usize = sample.iter().map(|it| it.key.len() + it.value.len()).sum();
        if sample.len() < SAMPLE_VALUES && bytes < MOST_SAMPLE_BYTES {
            return;
        }
        self.losses = if do_rows_win(sample) { 0 } else { self.losses.saturating_add(1) };
        self.phase = match self.losses {
            0 => Phase::Cutting { values_left: VALUES_AFTER_A_WIN },
            losses => Phase::Resting { values_left: VALUES_AFTER_A_LOSS << (losses - 1).min(6) },
        };
    }
}

fn do_rows_win(sample: &[Sampled]) -> bool {
    sample.iter().any(|it| it.cut.is_some()) && {
        let plain_bytes = bytes_as_plain(sample);
        bytes_as_rows(sample) < plain_bytes + plain_bytes / TOLERATED_PARTS
    }
}

fn bytes_as_plain(block: &[Sampled]) -> usize {
    stored_bytes(&Vec::from_iter(block.iter().flat_map(|it| it.key.iter().chain(&it.value)).copied()))
}

fn bytes_as_rows(block: &[Sampled]) -> usize {
    let (mut shapes, mut records, mut table, mut rows) = (Table::default(), Vec::new(), Vec::new(), 0);
    for Sampled { key, value, cut } in block {
        records.extend_from_slice(key);
        records.extend(cut.as_ref().and_then(|(shape, _)| shapes.add(shape)).map(|place| place as u8));
        records.extend_from_slice(cut.as_ref().map_or(value, |(_, row)| row));
        rows += usize::from(cut.is_some());
    }
    shapes.put(&mut table);
    stored_bytes(&records) + stored_bytes(&table) + rows * ROW_OVERHEAD_BYTES
}

/// As in a block, which is compressed only if that saves an eighth.
fn stored_bytes(bytes: &[u8]) -> usize {
    let packed = zstd::bulk::compress(bytes, 1).expect("any bytes can be compressed").len();
    if packed <= bytes.len() - bytes.len() / 8 { packed } else { bytes.len() }
}
