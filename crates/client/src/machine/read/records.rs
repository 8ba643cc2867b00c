//! What a reader hands out.

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{HashRange, Offset, Page, PageWriter, PartitionId, RangeMap, SavedRecord, warm};

/// Some records of one partition, in offset order. They are views of the pages that they came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Records {
    partition: PartitionId,
    range: HashRange,
    page: Page,
    /// The pages that follow it without a gap, if several were waiting.
    more: Vec<Page>,
    len: usize,
    key_seqs_may_repeat: bool,
}

impl Records {
    /// The partition that they were saved in.
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// Those of the partition's hashes that they were read for.
    pub fn range(&self) -> HashRange {
        self.range
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none, which is never so of those that a reader hands out.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether the stream has, or has had, a key expiry. A key may then have begun again, so its `key_seq` does not tell its
    /// records apart. This is the word of the node that served them, and holds for an expiry that is set in mid-read.
    pub fn key_seqs_may_repeat(&self) -> bool {
        self.key_seqs_may_repeat
    }

    /// The records.
    pub fn iter(&self) -> impl Iterator<Item = SavedRecord<'_>> {
        // Another core may have received them.
        self.pages().inspect(|page| warm(&page.bytes)).flat_map(|page| page.iter().map_while(Result::ok))
    }

    /// Checks that `page` decodes, and holds only records of `range`.
    pub(super) fn check(partition: PartitionId, range: HashRange, page: Page) -> Result<Self, Malformed> {
        let len = page.iter().try_fold(0, |len, saved| {
            if range.contains(saved?.record.hash) { Ok(len + 1) } else { Err(Malformed) }
        })?;
        Ok(Self { partition, range, page, more: Vec::new(), len, key_seqs_may_repeat: false })
    }

    pub(super) fn with_repeats(self, key_seqs_may_repeat: bool) -> Self {
        Self { key_seqs_may_repeat, ..self }
    }

    /// The offsets that the pages speak for.
    pub(super) fn span(&self) -> std::ops::Range<Offset> {
        self.page.from..self.more.last().unwrap_or(&self.page).next
    }

    /// Takes in an empty page that follows this one and ends at `next`.
    pub(super) fn extend_to(&mut self, next: Offset) {
        self.more.last_mut().unwrap_or(&mut self.page).next = next;
    }

    /// Takes in the records that begin where these end.
    pub(super) fn append(&mut self, later: Self) {
        self.len += later.len;
        self.more.push(later.page);
        self.more.extend(later.more);
    }

    /// The same records, `most` at a time.
    pub(super) fn pieces(&self, most: usize) -> Vec<Self> {
        let piece =
            |page: PageWriter, next, len| Self { page: page.finish(next), more: Vec::new(), len, ..*self };
        let (mut pieces, mut page, mut encoded, mut len) =
            (Vec::new(), PageWriter::new(self.page.from, 0), Vec::new(), 0);
        for saved in self.iter() {
            if len == most {
                let full = std::mem::replace(&mut page, PageWriter::new(saved.offset, 0));
                pieces.push(piece(full, saved.offset, std::mem::take(&mut len)));
            }
            encoded.clear();
            saved.record.encode_into(&mut encoded);
            page.push(saved.offset, saved.saved_at, &encoded);
            len += 1;
        }
        pieces.push(piece(page, self.span().end, len));
        pieces
    }

    pub(super) fn bytes(&self) -> usize {
        self.pages().map(|page| page.bytes.len()).sum()
    }

    fn pages(&self) -> impl Iterator<Item = &Page> {
        std::iter::once(&self.page).chain(&self.more)
    }

    /// Leaves out each record that is below its own hash's offset in `next`.
    pub(super) fn unread(self, next: &RangeMap<Offset>) -> Self {
        let (mut page, mut encoded, mut len) = (PageWriter::new(self.page.from, 0), Vec::new(), 0);
        for saved in self.iter().filter(|saved| saved.offset >= *next.get(saved.record.hash)) {
            encoded.clear();
            saved.record.encode_into(&mut encoded);
            page.push(saved.offset, saved.saved_at, &encoded);
            len += 1;
        }
        Self { page: page.finish(self.span().end), more: Vec::new(), len, ..self }
    }
}
