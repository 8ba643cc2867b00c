//! Whether a frame is worth compressing.

/// Less than this is one small record, which shrinks by less than zstd adds.
const LEAST_BYTES: usize = 256;
/// Of values that do not shrink, about one byte in so many is tried.
const MOST_SKIPPED: usize = 64;

/// How the values of one partition, link or connection have compressed of late.
/// After each frame that did not shrink, twice as much goes untried.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sampling {
    /// For a partition's blocks.
    pub rows: RowSampling,
    skipped_per_byte: usize,
    bytes_to_skip: usize,
}

/// How a block stores the values that have come as rows. The first is the quickest to make and to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RowForm {
    /// As rows, which are compressed only if they repeat each other.
    #[default]
    Rows,
    /// As rows, which are compressed if that saves an eighth of them.
    CompressedRows,
    /// As plain values.
    Plain,
}

/// The form that suits a partition's blocks. Each producer has judged only its own values, and a block may have few records of
/// each shape, or few keys, or rows and plain values mixed.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowSampling {
    blocks: u8,
    form: RowForm,
}

impl RowSampling {
    const COMPARED_ONE_IN: u8 = 64;
    /// Rows spare a reader of a few keys the rest of a frame, so they may take one part in so many more.
    const TOLERATED_PARTS: usize = 50;

    /// That of the next block which has rows, or `None` if it is time to compare them. Ask once for each.
    pub fn next_form(&mut self) -> Option<RowForm> {
        self.blocks = (self.blocks + 1) % Self::COMPARED_ONE_IN;
        (self.blocks > 0).then_some(self.form)
    }

    /// Gives the first form of a block that is nearly as small as the plain one, and keeps to that form.
    pub fn compare<Block>(&mut self, mut pack: impl FnMut(RowForm) -> (Block, usize)) -> Block {
        let (plain, plain_bytes) = pack(RowForm::Plain);
        let chosen = [RowForm::Rows, RowForm::CompressedRows].into_iter().find_map(|form| {
            let (block, bytes) = pack(form);
            (bytes <= plain_bytes + plain_bytes / Self::TOLERATED_PARTS).then_some((form, block))
        });
        let (form, block) = chosen.unwrap_or((RowForm::Plain, plain));
        self.form = form;
        block
    }
}

impl Sampling {
    /// Whether to compress the next frame, which has this size. Ask once for each frame.
    pub fn should_try(&mut self, plain_bytes: usize) -> bool {
        let is_due = self.bytes_to_skip == 0;
        self.bytes_to_skip = self.bytes_to_skip.saturating_sub(plain_bytes);
        is_due && plain_bytes >= LEAST_BYTES
    }

    /// Says whether to keep the compressed form. It must save an eighth, since every reader pays to unpack it.
    pub fn on_tried(&mut self, plain_bytes: usize, packed_bytes: usize) -> bool {
        let has_shrunk = packed_bytes <= plain_bytes - plain_bytes / 8;
        self.skipped_per_byte =
            if has_shrunk { 0 } else { (2 * self.skipped_per_byte).clamp(1, MOST_SKIPPED) };
        self.bytes_to_skip = self.skipped_per_byte.saturating_sub(1) * plain_bytes;
        has_shrunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many frames of 1,000 bytes are tried, if each packs to `packed_bytes`.
    fn tries(sampling: &mut Sampling, frames: usize, packed_bytes: usize) -> usize {
        let mut tries = 0;
        for _ in 0..frames {
            if sampling.should_try(1000) {
                sampling.on_tried(1000, packed_bytes);
                tries += 1;
            }
        }
        tries
    }

    #[test]
    fn values_that_do_not_shrink_are_seldom_tried_until_they_do() {
        let mut sampling = Sampling::default();
        assert!((100..110).contains(&tries(&mut sampling, 6400, 990)));
        assert!(tries(&mut sampling, 1000, 300) >= 1000 - MOST_SKIPPED);
    }

    #[test]
    fn one_odd_frame_costs_the_next_nothing() {
        let mut sampling = Sampling::default();
        assert_eq!((tries(&mut sampling, 1, 990), tries(&mut sampling, 5, 300)), (1, 5));
    }
}
