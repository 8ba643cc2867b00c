//! What a reader hands out.

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::wire::RecordId;
use tidelog_protocol::{
    Anchor, HashRange, Offset, Outcome, Page, PageWriter, PartitionId, RangeMap, SavedRecord, Timestamp, warm,
};

use crate::machine::{Doubt, Reached, Screen};

/// Some records of one partition, in offset order. They are views of the pages that they came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Records {
    partition: PartitionId,
    range: HashRange,
    page: Page,
    /// The pages that follow it without a gap, if several were waiting.
    more: Vec<Page>,
    len: usize,
    /// The furthest that the pages give, and the latest time in them.
    pub(super) anchor: Anchor,
    pub(super) latest: Timestamp,
    key_seqs_may_repeat: bool,
    /// Some of them may be of a transaction, or markers.
    pub(super) has_transactions: bool,
    /// Some of them may be kept readings.
    pub(super) has_kept: bool,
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
        let (mut len, mut last, mut latest) = (0, (0, Timestamp(0)), Timestamp(0));
        let (mut has_transactions, mut has_kept) = (false, false);
        for saved in page.iter() {
            let SavedRecord { offset, saved_at, record } = saved?;
            if !range.contains(record.hash) {
                return Err(Malformed);
            }
            (len, last, latest) = (len + 1, (offset + 1, saved_at), latest.max(saved_at));
            has_transactions |= record.transaction.is_some();
            has_kept |= record.numbering.is_kept;
        }
        let anchor = Anchor::new(last.0, last.1).max(Anchor::new(page.next, page.last_saved_at));
        Ok(Self {
            partition,
            range,
            page,
            more: Vec::new(),
            len,
            anchor,
            latest,
            key_seqs_may_repeat: false,
            has_transactions,
            has_kept,
        })
    }

    pub(super) fn with_repeats(self, key_seqs_may_repeat: bool) -> Self {
        Self { key_seqs_may_repeat, ..self }
    }

    /// The offsets that the pages speak for.
    pub(super) fn span(&self) -> std::ops::Range<Offset> {
        self.page.from..self.more.last().unwrap_or(&self.page).next
    }

    /// Takes in an empty page that follows this one.
    pub(super) fn extend_over(&mut self, empty: &Self) {
        self.anchor = self.anchor.max(empty.anchor);
        self.more.last_mut().unwrap_or(&mut self.page).next = empty.span().end;
    }

    /// Takes in the records that begin where these end.
    pub(super) fn append(&mut self, later: Self) {
        self.len += later.len;
        self.has_transactions |= later.has_transactions;
        self.has_kept |= later.has_kept;
        (self.anchor, self.latest) = (self.anchor.max(later.anchor), self.latest.max(later.latest));
        self.more.push(later.page);
        self.more.extend(later.more);
    }

    /// The same records, `most` at a time.
    pub(super) fn pieces(&self, most: usize) -> Vec<Self> {
        let piece = |page: PageWriter, next, len, anchor| Self {
            page: page.finish(next),
            more: Vec::new(),
            len,
            anchor,
            ..*self
        };
        let mut anchor = Anchor::NONE;
        let (mut pieces, mut page, mut encoded, mut len) =
            (Vec::new(), PageWriter::new(self.page.from, 0), Vec::new(), 0);
        for saved in self.iter() {
            if len == most {
                let full = std::mem::replace(&mut page, PageWriter::new(saved.offset, 0));
                pieces.push(piece(full, saved.offset, std::mem::take(&mut len), anchor));
            }
            anchor = Anchor::new(saved.offset + 1, saved.saved_at);
            encoded.clear();
            saved.record.encode_into(&mut encoded);
            page.push(saved.offset, saved.saved_at, &encoded);
            len += 1;
        }
        pieces.push(piece(page, self.span().end, len, self.anchor));
        pieces
    }

    /// The last `most` of them, each by itself.
    pub(crate) fn last_singly(&self, most: usize) -> Vec<Self> {
        let first = self.iter().nth(self.len.saturating_sub(most));
        first.map_or_else(Vec::new, |first| self.only_from(first.offset, |_| true).pieces(1))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.pages().map(|page| page.bytes.len()).sum()
    }

    fn pages(&self) -> impl Iterator<Item = &Page> {
        std::iter::once(&self.page).chain(&self.more)
    }

    /// Leaves out each record that is below its own hash's offset in `next`.
    pub(super) fn unread(self, next: &RangeMap<Offset>) -> Self {
        self.only(|saved| saved.offset >= *next.get(saved.record.hash))
    }

    /// Leaves out the records that a group has been told to pass over.
    #[inline]
    pub(crate) fn without(self, skipped: &[RecordId]) -> Self {
        let has_any =
            skipped.iter().any(|it| self.range.contains(it.hash) && self.span().contains(&it.offset));
        if has_any { self.only(|saved| !skipped.contains(&RecordId::of(saved))) } else { self }
    }

    pub(crate) fn only(self, is_wanted: impl Fn(&SavedRecord<'_>) -> bool) -> Self {
        self.only_from(self.page.from, is_wanted)
    }

    /// The wanted ones from the offset `from` on.
    fn only_from(&self, from: Offset, is_wanted: impl Fn(&SavedRecord<'_>) -> bool) -> Self {
        let mut page = PageWriter::new(from, 0);
        let wanted = self.iter().filter(|saved| saved.offset >= from && is_wanted(saved));
        let len = wanted.map(|saved| page.push_saved(&saved)).count();
        Self { page: page.finish(self.span().end), more: Vec::new(), len, ..*self }
    }

    /// Those that the screen gives. If it stops, they end there, and come with the rest and the record that it waits at.
    pub(super) fn screened(
        &self,
        screen: &mut Screen,
        ledger: impl Fn(Doubt) -> Option<Outcome>,
    ) -> (Self, Option<(Self, Doubt)>) {
        let (mut page, mut len) = (PageWriter::new(self.page.from, 0), 0);
        let Reached { anchor, stop } = screen.pass(self.iter(), ledger, |saved| {
            page.push_saved(&saved);
            len += 1;
        });
        let (end, anchor) = stop.map_or((self.span().end, self.anchor), |doubt| (doubt.offset, anchor));
        let given = Self { page: page.finish(end), more: Vec::new(), len, anchor, ..*self };
        (given, stop.map(|doubt| (self.only_from(end, |_| true), doubt)))
    }
}
