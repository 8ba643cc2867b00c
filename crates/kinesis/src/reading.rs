//! What a read of a shard has come to.
//!
//! Resends, compaction, markers and aborts leave offsets with nothing to give. So an iterator moves to the place that was
//! reached, and not to the last record.

use tidelog_client::ambient;
use tidelog_protocol::{Offset, Page, SavedRecord, Timestamp};

use crate::error::{Kind, Result};

pub(crate) struct Reading<'a> {
    pub records: Vec<SavedRecord<'a>>,
    /// No other offset below this has a record to give.
    pub next: Offset,
    /// The record there is of a transaction that is undecided.
    pub is_held: bool,
    /// When the last record that it has looked at was saved.
    dated: Option<Timestamp>,
}

impl<'a> Reading<'a> {
    /// The first `limit` records of pages that begin at `from`.
    pub fn of(pages: &'a [Page], from: Offset, limit: usize) -> Result<Self> {
        let records =
            pages.iter().flat_map(Page::iter).take(limit + 1).collect::<std::result::Result<Vec<_>, _>>();
        let mut records =
            records.map_err(|_| Kind::ServiceUnavailable.because("a node sent a malformed page"))?;
        let left_over = records.get(limit).map(|saved| saved.offset);
        let next = left_over.or(pages.last().map(|page| page.next)).unwrap_or(from);
        records.truncate(limit);
        Ok(Self { dated: records.last().map(|saved| saved.saved_at), records, next, is_held: false })
    }

    /// It goes no further than just before this record.
    pub fn hold_at(&mut self, undecided: &SavedRecord<'_>) {
        (self.next, self.is_held, self.dated) = (undecided.offset, true, Some(undecided.saved_at));
    }

    /// It is zero only at the shard's `end`.
    pub fn millis_behind(&self, end: Offset) -> u64 {
        let age = self.dated.map_or(0, |it| (Timestamp::from(ambient::wall_clock()) - it).as_millis() as u64);
        if self.next < end { age.max(1) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, PageWriter, Record};

    use super::*;

    /// With records at 11, 12 and 15, and then an empty page.
    fn pages() -> [Page; 2] {
        let mut page = PageWriter::new(10, 0);
        for offset in [11, 12, 15] {
            let record = Record::new(KeyHash(0), b"van", b"");
            page.push_saved(&SavedRecord { offset, saved_at: Timestamp(1), record });
        }
        [page.finish(16), PageWriter::new(16, 0).finish(20)]
    }

    #[test]
    fn it_reaches_the_end_of_its_pages_unless_a_record_is_left_over() {
        let pages = pages();
        let read = |pages, limit| Reading::of(pages, 10, limit).map(|it| (it.records.len(), it.next)).ok();
        assert_eq!([1, 2, 3].map(|limit| read(&pages, limit)), [(1, 12), (2, 15), (3, 20)].map(Some));
        assert_eq!([read(&pages[1..], 1), read(&[], 1)], [(0, 20), (0, 10)].map(Some));
    }

    #[test]
    fn it_is_behind_while_it_is_held_though_it_has_no_record() {
        let pages = pages();
        let mut reading = Reading::of(&pages, 10, 9).unwrap();
        let undecided = std::mem::take(&mut reading.records)[1];
        reading.hold_at(&undecided);
        assert_eq!((reading.records.len(), reading.next, reading.is_held), (0, 12, true));
        assert!(reading.millis_behind(20) > 1);
    }
}
