//! Whether rows pay. Values such as logs have shapes, but zstd makes less of a block of them than of their rows.

use crate::{Shape, Table};

/// A cutter has most of its shapes after so many values.
const VALUES_TO_LEARN: u32 = 32;
const SAMPLE_VALUES: usize = 64;
/// About what a block compresses at a time.
const MOST_SAMPLE_BYTES: usize = 32 << 10;
const VALUES_AFTER_A_WIN: u32 = 1 << 14;
/// It doubles with each loss in a row, up to 64 times this.
const VALUES_AFTER_A_LOSS: u32 = 1 << 10;
/// A record that has a row also has its value's size, and may have its digest.
const ROW_OVERHEAD_BYTES: usize = 4;

#[derive(Debug)]
pub(super) struct Trial {
    phase: Phase,
    /// In a row. Rows are used while there is none.
    losses: u32,
}

#[derive(Debug)]
enum Phase {
    Cutting { values_left: u32 },
    Sampling(Box<Sample>),
    Resting { values_left: u32 },
}

/// The same records both ways.
#[derive(Debug, Default)]
struct Sample {
    values: usize,
    plain: Vec<u8>,
    cut: Vec<u8>,
    rows: usize,
    shapes: Table,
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
            return self.phase = Phase::Sampling(Box::default());
        };
        let cut = cut.and_then(|(shape, row)| Some((sample.shapes.add(shape)?, row)));
        sample.plain.extend([key, value].concat());
        sample.cut.extend([key, cut.map_or(value, |(_, row)| row)].concat());
        sample.cut.extend(cut.map(|(place, _)| place as u8));
        (sample.values, sample.rows) = (sample.values + 1, sample.rows + usize::from(cut.is_some()));
        if sample.values < SAMPLE_VALUES && sample.plain.len() < MOST_SAMPLE_BYTES {
            return;
        }
        self.losses = if sample.do_rows_win() { 0 } else { self.losses.saturating_add(1) };
        self.phase = match self.losses {
            0 => Phase::Cutting { values_left: VALUES_AFTER_A_WIN },
            losses => Phase::Resting { values_left: VALUES_AFTER_A_LOSS << (losses - 1).min(6) },
        };
    }
}

impl Sample {
    fn do_rows_win(&self) -> bool {
        let mut table = Vec::new();
        self.shapes.put(&mut table);
        self.rows > 0
            && stored_bytes(&self.cut, self.plain.len())
                + stored_bytes(&table, table.len())
                + self.rows * ROW_OVERHEAD_BYTES
                < stored_bytes(&self.plain, self.plain.len())
    }
}

/// As in a block, which is compressed only if that saves an eighth of its size with plain values.
fn stored_bytes(bytes: &[u8], plain_bytes: usize) -> usize {
    let packed = zstd::bulk::compress(bytes, 1).expect("any bytes can be compressed").len();
    if packed + plain_bytes / 8 <= bytes.len() { packed } else { bytes.len() }
}
