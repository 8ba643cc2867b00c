//! The numbers that a leader has admitted, and that are not yet committed.

use std::collections::VecDeque;

use super::{KeyTable, Span};

/// What the keys of a leader's entries in flight have had. Each draft that has any has a small table, which goes once it is applied.
#[derive(Default)]
pub(crate) struct KeysAhead(VecDeque<(u64, KeyTable)>);

impl KeysAhead {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What a key will have had once the `committed` table has those entries too.
    pub fn get(&self, key: &[u8], committed: &KeyTable) -> Option<Span> {
        self.0.iter().rev().find_map(|(_, table)| table.get(key)).or_else(|| committed.get(key))
    }

    /// Notes a key's numbers in the latest `draft`, which may have about so many records.
    pub fn set(&mut self, (draft, records): (u64, usize), key: &[u8], span: Span) {
        if self.0.back().is_none_or(|(last, _)| *last < draft) {
            self.0.push_back((draft, KeyTable::with_room_for(records)));
        }
        self.0.back_mut().expect("the draft has a table").1.replace(key, span, 0);
    }

    /// The committed table has all the drafts up to this one.
    pub fn on_applied(&mut self, applied: u64) {
        while self.0.pop_front_if(|(draft, _)| *draft <= applied).is_some() {}
    }
}
