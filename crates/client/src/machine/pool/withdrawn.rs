//! Records that a partition has refused. Fillers are sent in their place, so each is then known to be stored or refused.

use std::collections::BTreeMap;

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{KeyHash, UNTRUE_KEY_SEQ_HEADER};

use super::pending::Pending;
use crate::Reason;

#[derive(Debug, Default)]
pub(super) struct Withdrawn {
    /// Only those that were numbered by then count.
    pub below: u64,
    keys: BTreeMap<KeyHash, Reason>,
    /// The keys that are refused for some records' headers, each with the first of those.
    for_headers: BTreeMap<KeyHash, (u64, Reason)>,
}

impl Withdrawn {
    pub fn reason_for<T>(&self, seq: u64, record: &Pending<T>) -> Option<&Reason> {
        // A later number could become its key's first, and lock the refused one out.
        let applies =
            |(first, _): &&(u64, _)| seq >= *first && (record.has_key_seq || has_untrue_header(record));
        let for_a_header = || self.for_headers.get(&record.hash).filter(applies).map(|(_, reason)| reason);
        self.keys.get(&record.hash).or_else(for_a_header).filter(|_| seq < self.below)
    }

    /// Notes a refusal of some keys among the records that have been `sent`. Says whether it is news.
    pub fn add<'a, T: 'a>(
        &mut self,
        mut keys: Vec<KeyHash>,
        reason: &Reason,
        sent: impl Iterator<Item = (u64, &'a Pending<T>)>,
    ) -> bool {
        let known = self.keys.len() + self.for_headers.len();
        if *reason == Reason::Cluster(Box::new(Refusal::Invalid(UNTRUE_KEY_SEQ_HEADER.into()))) {
            keys.sort_unstable();
            // One that has been given up since may have been the cause.
            let may_be_the_cause = |it: &Pending<T>| it.is_answered() || has_untrue_header(it);
            for (seq, record) in
                sent.filter(|(_, it)| keys.binary_search(&it.hash).is_ok() && may_be_the_cause(it))
            {
                self.for_headers.entry(record.hash).or_insert_with(|| (seq, reason.clone()));
            }
        } else {
            keys.into_iter().for_each(|key| _ = self.keys.entry(key).or_insert_with(|| reason.clone()));
        }
        self.keys.len() + self.for_headers.len() > known
    }
}

fn has_untrue_header<T>(pending: &Pending<T>) -> bool {
    let record = pending.record();
    !record.headers.agree_with(record.key_seq)
}
