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
///
/// A table weighs more in a small block, so blocks of each size are judged apart.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowSampling([Judged; RowSampling::FIRST_GAPS.len()]);

/// What has been seen of a partition's blocks of about one size.
#[derive(Clone, Copy, Debug, Default)]
struct Judged {
    /// Since the last comparison.
    blocks: u8,
    comparisons: u8,
    form: RowForm,
    /// By how much rows, and compressed rows, have taken more than is tolerated. Each comparison counts for more than the one before.
    excess_bytes: [i32; 2],
}

impl RowSampling {
    /// For blocks of under 4, 16 and 64 records and for larger ones, the first to be compared. The gaps then double.
    const FIRST_GAPS: [u32; 4] = [64, 32, 8, 2];
    const LONGEST_GAP: u32 = 64;
    /// Rows spare a reader of a few keys the rest of a frame, so they may take one part in so many more.
    const TOLERATED_PARTS: usize = 50;

    /// That of the next block which has rows, or `None` if it is time to compare them. Ask once for each.
    pub fn next_form(&mut self, records: usize) -> Option<RowForm> {
        let (judged, first_gap) =
            (&mut self.0[Self::size_of(records)], Self::FIRST_GAPS[Self::size_of(records)]);
        let gap = (u32::from(judged.comparisons) + first_gap.ilog2()).min(Self::LONGEST_GAP.ilog2());
        judged.blocks = (judged.blocks + 1) % (1 << gap);
        (judged.blocks > 0).then_some(judged.form)
    }

    /// Gives a block in the first form that has lately been nearly as small as the plain one, and keeps to that form.
    pub fn compare<Block>(
        &mut self,
        records: usize,
        mut pack: impl FnMut(RowForm) -> (Block, usize),
    ) -> Block {
        let judged = &mut self.0[Self::size_of(records)];
        let (plain, plain_bytes) = pack(RowForm::Plain);
        let tolerated_bytes = plain_bytes + plain_bytes / Self::TOLERATED_PARTS;
        let (mut chosen, mut bytes) = (None, 0);
        for (form, excess) in
            [RowForm::Rows, RowForm::CompressedRows].into_iter().zip(&mut judged.excess_bytes)
        {
            // Once rows have won, their size stands for that of compressed rows, which is no larger.
            let mut block = None;
            if chosen.is_none() {
                let packed = pack(form);
                (block, bytes) = (Some(packed.0), packed.1);
            }
            *excess += bytes as i32 - tolerated_bytes as i32 - *excess / 4;
            chosen = chosen.or(Some(form).zip(block).filter(|_| *excess <= 0));
        }
        let (form, block) = chosen.unwrap_or((RowForm::Plain, plain));
        (judged.form, judged.comparisons) = (form, judged.comparisons.saturating_add(1));
        block
    }

    fn size_of(records: usize) -> usize {
        (records.max(1).ilog2() as usize / 2).min(Self::FIRST_GAPS.len() - 1)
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

    /// The form of a block of so many records, in which rows take `row_bytes` and plain values 1,000.
    fn form_of(sampling: &mut RowSampling, records: usize, row_bytes: usize) -> RowForm {
        let pack = |form| (form, if form == RowForm::Plain { 1000 } else { row_bytes });
        sampling.next_form(records).unwrap_or_else(|| sampling.compare(records, pack))
    }

    #[test]
    fn scraps_between_full_blocks_do_not_choose_their_form() {
        let mut sampling = RowSampling::default();
        let forms = Vec::from_iter(
            (0..1000).map(|_| [(130, 900), (1, 1100)].map(|it| form_of(&mut sampling, it.0, it.1))),
        );
        assert!(forms[64..].iter().all(|it| *it == [RowForm::Rows, RowForm::Plain]));
    }

    #[test]
    fn large_blocks_are_judged_early_and_one_odd_block_changes_nothing() {
        let mut sampling = RowSampling::default();
        let mut last_of =
            |blocks, row_bytes| (0..blocks).map(|_| form_of(&mut sampling, 1000, row_bytes)).last();
        assert_eq!([last_of(2, 1100), last_of(1000, 900)], [RowForm::Plain, RowForm::Rows].map(Some));
        assert_eq!([last_of(64, 1100), last_of(1000, 1100)], [RowForm::Rows, RowForm::Plain].map(Some));
    }

    #[test]
    fn one_odd_frame_costs_the_next_nothing() {
        let mut sampling = Sampling::default();
        assert_eq!((tries(&mut sampling, 1, 990), tries(&mut sampling, 5, 300)), (1, 5));
    }
}
