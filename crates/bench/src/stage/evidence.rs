//! What the producers sent and what the readers were given, from which the verdict is drawn.

use std::collections::BTreeMap;

use crate::check::{Audit, Errors, Written};
use crate::link::{AuditId, News};
use crate::workload::{Origin, Workload};

/// What was sent, and each audit of what was delivered.
#[derive(Debug)]
pub struct Evidence {
    audits: BTreeMap<AuditId, Audit>,
    written: Written,
    /// For readers that began at the end: what had been sent once they had found it.
    marks: BTreeMap<usize, Vec<u32>>,
    unanswered: u64,
}

impl Evidence {
    pub fn new(workload: &Workload, clock_error_ns: u64) -> Self {
        let ids = workload.readers.iter().enumerate();
        let ids =
            ids.flat_map(|(readers, spec)| (0..spec.copies()).map(move |copy| AuditId { readers, copy }));
        let sent = vec![0; (workload.fleet.keys + workload.fleet.shared_keys) as usize];
        Self {
            audits: ids.map(|id| (id, Audit::new(clock_error_ns))).collect(),
            written: Written { sent, ..Written::default() },
            marks: BTreeMap::new(),
            unanswered: 0,
        }
    }

    /// Takes in the news that is evidence, and ignores the rest.
    pub fn add(&mut self, news: News) {
        match news {
            News::Findings(id, findings) => self.audits.entry(id).or_default().add(findings),
            News::Sent(mark, counts) => {
                let count = self.written.sent.len();
                let marked = mark.map(|readers| self.marks.entry(readers).or_insert_with(|| vec![0; count]));
                let sent = marked.unwrap_or(&mut self.written.sent);
                counts.into_iter().for_each(|(series, count)| sent[series as usize] = count);
            }
            News::Unanswered(records, untried) => {
                self.unanswered += records.len() as u64 + untried;
                for (series, seq) in records {
                    let first = self.written.in_doubt_from.entry(series).or_insert(seq);
                    *first = seq.min(*first);
                }
            }
            _ => {}
        }
    }

    fn mark(&self, readers: usize) -> &[u32] {
        self.marks.get(&readers).map_or(&[], Vec::as_slice)
    }

    /// The fewest records that one reading of the stream by these readers can be complete with.
    pub fn owed(&self, readers: usize) -> u64 {
        let total = |counts: &[u32]| counts.iter().copied().map(u64::from).sum::<u64>();
        total(&self.written.sent).saturating_sub(total(self.mark(readers)) + self.unanswered)
    }

    pub fn redelivered(&self) -> u64 {
        self.audits.values().map(Audit::redelivered).sum()
    }

    pub fn verdict(&self, workload: &Workload) -> Errors {
        let mut errors = Errors { unanswered: self.unanswered, ..Errors::default() };
        let mut digests = Vec::new();
        for (id, audit) in &self.audits {
            let found = audit.verdict(&self.written, self.mark(id.readers));
            errors += found;
            let whole = workload.readers[id.readers].from == Origin::Start && self.unanswered == 0;
            digests.extend(
                (whole && found.total() == 0 && audit.redelivered() == 0).then_some(audit.order_digest),
            );
        }
        // All who read each record exactly once must have seen the shared keys in one order.
        errors.reordered += digests.iter().filter(|digest| **digest != digests[0]).count() as u64;
        errors
    }
}
