//! Trying another replica's bytes in the blanks of an entry's records, for no more than a bounded amount of work.

use std::cell::Cell;
use std::ops::Range;

use tidelog_protocol::Record;

/// About half a second's worth. The search shares a lane with seals and copies, and is made again for each answer.
const BUDGET_BYTES: usize = 1 << 29;
/// What trying to read a record counts as.
const BYTES_A_TRY: usize = 128;
/// And each of its headers.
const BYTES_A_HEADER: usize = 8;
/// A record's size is not known until it has been read, so the blanks are filled a little at first.
const FIRST_WINDOW_BYTES: usize = 256;

/// How many more bytes a search may copy.
pub struct Budget(Cell<usize>);

impl Budget {
    pub fn new() -> Self {
        Self(Cell::new(BUDGET_BYTES))
    }

    /// Says whether any is left.
    pub fn spend(&self, bytes: usize) -> bool {
        self.0.update(|left| left.saturating_sub(bytes));
        self.0.get() > 0
    }

    /// The same, for the headers of whatever record begins these bytes. A value can be made to read as very many.
    pub fn spend_on_headers(&self, record: &[u8]) -> bool {
        self.spend(Record::headers_to_take(record) * BYTES_A_HEADER)
    }
}

/// Records end to end, of which some bytes are lost.
pub struct WithBlanks<'a> {
    /// The blanks hold whatever was last tried in them.
    bytes: Vec<u8>,
    blanks: Vec<Range<usize>>,
    budget: &'a Budget,
}

impl<'a> WithBlanks<'a> {
    pub fn new(scraps: &[Option<u8>], budget: &'a Budget) -> Self {
        let mut at = 0;
        let blank = |run: &[Option<u8>]| {
            at += run.len();
            run[0].is_none().then_some(at - run.len()..at)
        };
        let blanks = Vec::from_iter(scraps.chunk_by(|a, b| a.is_some() == b.is_some()).filter_map(blank));
        Self { bytes: scraps.iter().map(|it| it.unwrap_or(0)).collect(), blanks, budget }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// The record that begins `at` that place, if what it lacks is taken from one that begins `theirs`.
    pub fn record(&mut self, at: usize, theirs: &[u8]) -> Option<&[u8]> {
        let mut window = at..at + FIRST_WINDOW_BYTES;
        while self.budget.spend(BYTES_A_TRY) {
            let end = self.fill(window.clone(), at, theirs);
            self.budget.spend_on_headers(&self.bytes[at..end]);
            if let Ok(bytes) = Record::take(&mut &self.bytes[at..end]).map(|(_, encoded)| encoded.len()) {
                return Some(&self.bytes[at..][..bytes]);
            }
            if end < window.end {
                break;
            }
            window = end..at + (end - at) * 16;
        }
        None
    }

    /// Fills the blanks in `window` from `theirs`, which begin `at` that place. Says where the bytes then run out.
    fn fill(&mut self, window: Range<usize>, at: usize, theirs: &[u8]) -> usize {
        let blanks = &self.blanks[self.blanks.partition_point(|blank| blank.end <= window.start)..];
        for blank in blanks.iter().take_while(|blank| blank.start < window.end) {
            let blank = blank.start.max(window.start)..blank.end.min(window.end);
            let filling = theirs.get(blank.start - at..theirs.len().min(blank.end - at)).unwrap_or_default();
            self.bytes[blank.start..][..filling.len()].copy_from_slice(filling);
            self.budget.spend(filling.len());
            if filling.len() < blank.len() {
                return blank.start + filling.len();
            }
        }
        window.end.min(self.bytes.len())
    }
}
