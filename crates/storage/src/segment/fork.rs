//! Comparing a sealed file that is being copied with the log whose place it will take.
//!
//! A disk that goes back unnoticed can lead the others to commit new entries in place of saved ones. The log may then
//! have the only copy of those.

use tidelog_protocol::LogPosition;

use crate::Entry;

#[derive(Default)]
pub struct ForkCheck {
    /// The first entry of each term in the log.
    terms: Vec<LogPosition>,
    /// How much of the log must be in the file.
    committed: u64,
    /// How much has been found there.
    shared: u64,
}

impl ForkCheck {
    pub fn new(terms: Vec<LogPosition>, committed: u64) -> Self {
        Self { terms, committed, shared: 0 }
    }

    /// Takes some of the file's entries.
    pub fn compare(&mut self, entries: &[Entry]) {
        let term =
            |index| self.terms[..self.terms.partition_point(|it| it.index <= index)].last().map(|it| it.term);
        let shared = entries.iter().rfind(|it| it.index <= self.committed && term(it.index) == Some(it.term));
        self.shared = self.shared.max(shared.map_or(0, |entry| entry.index));
    }

    /// The index after which the two part, if they do. All the file's entries must have been compared.
    pub fn fork(&self) -> Option<u64> {
        (self.shared < self.committed).then_some(self.shared)
    }
}
