//! The KPL's records that may be stored though it has not been told so.
//!
//! It sends those again in a new call, packed into other aggregates, so only their contents show them to be retries. Each record that
//! is remembered here lends its receipt to one that comes, which its shard then stores only if the first is not stored. If that one
//! is only an equal record, the true retry is stored in its place, and the KPL keeps no order.
//!
//! A backlog can push the first try's receipt out of its shard's table. So a record also keeps the calls that have sent it, which hear its outcome.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use md5::{Digest, Md5};
use tidelog_client::Outcome;
use tokio::time::Instant;

use crate::calls::SharedCall;
use crate::kpl::UserRecord;
use crate::session::lock;

/// The KPL retries at once, and by default gives a record up after 30 s. One is kept for once to twice this.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// About 15 MB.
const FULL_GENERATION: usize = 96 << 10;

/// A record's digest, and the receipt that it was sent with.
type Row = ([u8; 16], u64);

/// The calls that have sent a record, each with its place there.
#[derive(Clone, Default)]
pub(crate) struct Tries(Vec<(SharedCall, usize)>);

impl Tries {
    /// Beyond so many, only the first ones and the latest are kept.
    const MOST: usize = 6;

    pub fn add(&mut self, call: SharedCall, place: usize) {
        self.0.truncate(Self::MOST - 1);
        self.0.reserve_exact(1);
        self.0.push((call, place));
    }

    /// The outcome of the first that was saved. Its caller must hold no call.
    pub async fn saved(&self) -> Option<Outcome> {
        for (call, place) in &self.0 {
            if let Some(saved) = call.lock().await.outcome(*place).await.filter(Outcome::is_saved) {
                return Some(saved);
            }
        }
        None
    }
}

/// One caller's.
#[derive(Default)]
pub(crate) struct Unconfirmed(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    /// The newer is first.
    rows: [BTreeMap<Row, Tries>; 2],
    began: Option<Instant>,
}

impl Generations {
    fn age(&mut self, now: Instant) {
        let age = now.saturating_duration_since(*self.began.get_or_insert(now));
        if age >= 2 * REMEMBERED_FOR {
            *self = Self { rows: Default::default(), began: Some(now) };
        } else if age >= REMEMBERED_FOR || self.rows[0].len() >= FULL_GENERATION {
            (self.rows[1], self.began) = (std::mem::take(&mut self.rows[0]), Some(now));
        }
    }

    fn take(&mut self, digest: [u8; 16]) -> Option<(Row, Tries)> {
        let equal = (digest, 0)..=(digest, u64::MAX);
        self.rows.iter_mut().rev().find_map(|it| it.extract_if(equal.clone(), |_, _| true).next())
    }
}

/// One request's records. Those that are still in doubt when it is dropped are remembered, as when the KPL hangs up.
pub(crate) struct Doubts<'a> {
    unconfirmed: &'a Unconfirmed,
    stream: &'a str,
    records: &'a [UserRecord<'a>],
    /// For each record that is in doubt, the receipt that it may be stored with.
    pub receipts: Vec<Option<u64>>,
    pub tries: Vec<Tries>,
}

impl Unconfirmed {
    /// Begins with the receipts of those `records` that are retries.
    pub fn recognise<'a>(&'a self, stream: &'a str, records: &'a [UserRecord<'a>]) -> Doubts<'a> {
        let mut known = lock(&self.0);
        known.age(Instant::now());
        let receipt_of = |record| {
            let has_any = known.rows.iter().any(|it| !it.is_empty());
            let row = has_any.then(|| known.take(digest(stream, record))).flatten();
            row.map(|((_, receipt), tries)| (Some(receipt), tries)).unwrap_or_default()
        };
        let (receipts, tries) = records.iter().map(receipt_of).unzip();
        Doubts { unconfirmed: self, stream, records, receipts, tries }
    }
}

impl Drop for Doubts<'_> {
    fn drop(&mut self) {
        let row = |((record, receipt), tries): ((_, &Option<u64>), _)| {
            receipt.map(|it| ((digest(self.stream, record), it), tries))
        };
        let rows =
            Vec::from_iter(self.records.iter().zip(&self.receipts).zip(self.tries.drain(..)).filter_map(row));
        if !rows.is_empty() {
            let mut known = lock(&self.unconfirmed.0);
            known.age(Instant::now());
            known.rows[0].extend(rows);
        }
    }
}

fn digest(stream: &str, UserRecord { key, explicit_hash, data }: &UserRecord<'_>) -> [u8; 16] {
    // The KPL spells out the hash of a record that goes alone, and not of the same one in an aggregate.
    let hash = explicit_hash.map_or_else(|| Md5::digest(key).into(), |it| it.0.to_be_bytes());
    let field = |md5: Md5, it: &[u8]| md5.chain_update(it.len().to_le_bytes()).chain_update(it);
    [stream.as_bytes(), key.as_bytes(), &hash, data].into_iter().fold(Md5::new(), field).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_in_doubt_stands_for_one_equal_record_of_its_stream_for_a_while() {
        let unconfirmed = Unconfirmed::default();
        let records = ["a", "a", "b"].map(|key| UserRecord { key, explicit_hash: None, data: b"reading" });
        let recognised = |stream| std::mem::take(&mut unconfirmed.recognise(stream, &records).receipts);
        let doubt = || unconfirmed.recognise("vans", &records).receipts = vec![None, Some(7), None];
        doubt();
        assert_eq!(["other", "vans", "vans"].map(recognised), [[None; 3], [Some(7), None, None], [None; 3]]);
        doubt();
        lock(&unconfirmed.0).age(Instant::now() + 2 * REMEMBERED_FOR);
        assert_eq!(recognised("vans"), [None; 3]);
    }
}
