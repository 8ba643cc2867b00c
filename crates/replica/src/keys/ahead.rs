//! The numbers that a leader has admitted, and that are not yet committed.

use std::collections::VecDeque;

use super::bucket::Bucket;
use super::rows::Rows;
use super::{Key, KeyTable, Row, Span};

/// What the keys of a leader's entries in flight have had. Each draft that has any has a bucket, which goes once it is applied.
#[derive(Default)]
pub(crate) struct KeysAhead(VecDeque<(u64, Bucket)>);

impl KeysAhead {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What a key will have had once the `committed` table has those entries too.
    #[inline]
    pub fn get(&self, key: Key<'_>, committed: &KeyTable) -> Option<Span> {
        let ahead = self.0.iter().rev().find_map(|(_, it)| Some(it.rows.row_at(it.find(key)?).span));
        ahead.or_else(|| committed.numbers_of(key))
    }

    /// Notes a key's numbers in the latest `draft`, which may have about so many records.
    #[inline]
    pub fn set(
        &mut self,
        (draft, records): (u64, usize),
        (key, span): (Key<'_>, Span),
        committed: &KeyTable,
    ) {
        if self.0.back().is_none_or(|(last, _)| *last < draft) {
            self.0.push_back((draft, Bucket::new(Rows::with_room_for(records), records, &committed.hasher)));
        }
        let (_, bucket) = self.0.back_mut().expect("the draft has a bucket");
        bucket.put(key, bucket.find(key), Row::new(key.bytes, span, 0, 0), &committed.hasher);
    }

    /// The committed table has all the drafts up to this one.
    pub fn on_applied(&mut self, applied: u64) {
        while self.0.pop_front_if(|(draft, _)| *draft <= applied).is_some() {}
    }
}
