//! The first and last `key_seq` saved for each key, by which a resent record is recognised.
//!
//! A fleet has millions of keys and every replica holds its share, so the rows lie end to end in one
//! buffer and the index holds only their places. A key costs its own length and about 36 bytes.
//!
//! ```text
//! first: 8 bytes | last: 8 bytes | second: 4 bytes | undated: 1 bit | may jump: 1 bit | has jumped: 1 bit | length: 13 bits | key
//! ```
//!
//! A row was last saved no later than its second. But it is saved *undated*, since its leader's clock may be wrong, and
//! stays so until the next sweep. Meanwhile it cannot expire, and its second only ranks it among copies of itself.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tidelog_block::Block;
use tidelog_protocol::wire::Skip;
use tidelog_protocol::{SavedRecord, Timestamp, prefetch};

use crate::places::{LOOKUPS_AT_ONCE, Places};

const HEADER_BYTES: usize = 22;
/// Enough for a row's numbers and a usual key.
const USUAL_ROW_BYTES: usize = 48;
const UNDATED: u16 = 1 << 15;
/// These two are set only since [`Version::SAFEGUARDS`](tidelog_protocol::Version::SAFEGUARDS).
const MAY_JUMP: u16 = 1 << 14;
const HAS_JUMPED: u16 = 1 << 13;

/// The numbers saved for one key. Every number from the first to the last has been.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub first: u64,
    pub last: u64,
    /// Later ones may have been saved and lost, so the next may be any higher one.
    pub may_jump: bool,
    /// It began again after such a loss, so some numbers below the first are stored too.
    pub has_jumped: bool,
}

impl Span {
    /// The span once `key_seq` is stored, or why it must not be. A key's first record may have any number.
    pub fn admit(known: Option<Self>, key_seq: u64) -> Result<Self, Skip> {
        match known {
            None => Ok(Self::from(key_seq..=key_seq)),
            Some(span) if span.last.checked_add(1) == Some(key_seq) => {
                Ok(Self { last: key_seq, may_jump: false, ..span })
            }
            Some(span) if (span.first..=span.last).contains(&key_seq) => Err(Skip::AlreadySaved),
            Some(span) if span.may_jump && key_seq > span.last => {
                Ok(Self { has_jumped: true, ..Self::from(key_seq..=key_seq) })
            }
            Some(span) if span.has_jumped && key_seq < span.first => Err(Skip::MayBeForgotten),
            Some(span) => Err(Skip::OutOfSequence { expected: span.last.saturating_add(1) }),
        }
    }
}

impl From<RangeInclusive<u64>> for Span {
    fn from(numbers: RangeInclusive<u64>) -> Self {
        Self { first: *numbers.start(), last: *numbers.end(), may_jump: false, has_jumped: false }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    pub span: Span,
    pub saved_in_second: u32,
    is_undated: bool,
}

impl<'a> Row<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (mut header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (first, last) = (header.get_u64_le(), header.get_u64_le());
        let (saved_in_second, length) = (header.get_u32_le(), header.get_u16_le());
        let span =
            Span { first, last, may_jump: length & MAY_JUMP != 0, has_jumped: length & HAS_JUMPED != 0 };
        let key = rest.get(..(length & !(UNDATED | MAY_JUMP | HAS_JUMPED)).into())?;
        Some(Self { key, span, saved_in_second, is_undated: length & UNDATED != 0 })
    }

    pub fn write(&self, mut out: impl BufMut) {
        out.put_u64_le(self.span.first);
        out.put_u64_le(self.span.last);
        out.put_u32_le(self.saved_in_second);
        let flags = (UNDATED * u16::from(self.is_undated))
            | (MAY_JUMP * u16::from(self.span.may_jump))
            | (HAS_JUMPED * u16::from(self.span.has_jumped));
        out.put_u16_le(self.key.len() as u16 | flags);
        out.put_slice(self.key);
    }

    /// The same, where later records of its key may have been lost.
    pub fn after_a_loss(self) -> Self {
        Self { span: Span { may_jump: true, ..self.span }, ..self }
    }

    /// The same, where any of its numbers may be of a record that is lost. None is stored again, or called saved.
    pub fn after_a_gap(self) -> Self {
        Self { span: Span { first: self.span.last.saturating_add(1), has_jumped: true, ..self.span }, ..self }
    }

    /// Whether a sweep of the keys that are `silent_since` could forget it. None that dates it comes before `swept_from`.
    pub fn may_expire(&self, silent_since: Timestamp, swept_from: Timestamp) -> bool {
        let dated_from = if self.is_undated { second_of(swept_from) } else { 0 };
        self.saved_in_second.max(dated_from) < second_of(silent_since)
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.key.len()
    }

    /// Of two copies of a row, the higher is kept.
    fn rank(&self) -> (u32, u64, bool) {
        (self.saved_in_second, self.span.last, self.is_undated)
    }

    fn is_older_than(&self, time: Timestamp) -> bool {
        !self.is_undated && self.saved_in_second < second_of(time)
    }
}

/// The rows in `bytes`.
fn rows(mut bytes: &[u8]) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || Row::parse(bytes).inspect(|row| bytes = &bytes[row.bytes()..]))
}

#[derive(Debug, Default)]
pub(crate) struct KeyTable {
    rows: Vec<u8>,
    index: Places,
    /// The latest second in any row. It never goes back, so a key that expired and began again outranks its old self.
    clock: u32,
    /// While a leader is copying the table to children, the place of each row that has changed since.
    changes: Option<Vec<u32>>,
    /// How many records it has taken in since it was loaded.
    saved_count: u64,
}

impl KeyTable {
    pub fn get(&self, key: &[u8]) -> Option<Span> {
        Some(row_at(&self.rows, self.place_of(key)?).span)
    }

    /// Starts loading the rows of keys that are about to be looked up.
    pub fn warm<'a>(&self, mut keys: impl Iterator<Item = &'a [u8]>) {
        while !self.rows.is_empty() {
            let hashes = keys.by_ref().take(LOOKUPS_AT_ONCE).map(|key| self.index.hash(key));
            let hashes = SmallVec::<[_; LOOKUPS_AT_ONCE]>::from_iter(hashes);
            self.index.warm(&hashes, |place| {
                let row = &self.rows[place as usize..];
                prefetch(&row[..row.len().min(USUAL_ROW_BYTES)]);
            });
            if hashes.len() < LOOKUPS_AT_ONCE {
                return;
            }
        }
    }

    /// Takes in a committed block, all of whose `key_seq` records the leader has admitted. Only their frames are unpacked.
    pub fn add(&mut self, block: &Block) {
        let mut numbered = Vec::new();
        let walked = block.walk(
            |frame| frame.has_key_seqs,
            |SavedRecord { record, .. }| {
                if let Some(key_seq) = record.key_seq {
                    if numbered.is_empty() {
                        numbered.reserve(block.count());
                    }
                    numbered.push((record.key, key_seq));
                }
            },
        );
        walked.expect("a committed block is damaged");
        for numbered in numbered.chunks(LOOKUPS_AT_ONCE) {
            self.warm(numbered.iter().map(|(key, _)| *key));
            numbered.iter().for_each(|&(key, key_seq)| self.save(key, key_seq));
        }
    }

    fn save(&mut self, key: &[u8], key_seq: u64) {
        // The block's date is from its leader's clock, which may be wrong. So the row waits for the cluster's.
        let (saved_in_second, is_undated) = (self.clock, true);
        let place = self.place_of(key);
        let known = place.map(|place| self.row_at(place).span);
        debug_assert!(known.is_none_or(|known| known.last < key_seq), "a key_seq is stored once");
        let span =
            Span::admit(known, key_seq).unwrap_or(Span::from(known.map_or(key_seq, |it| it.first)..=key_seq));
        self.put_at(place, Row { key, span, saved_in_second, is_undated });
        self.saved_count += 1;
    }

    pub fn saved_count(&self) -> u64 {
        self.saved_count
    }

    /// Takes in rows from a parent. Of two rows for a key the later wins, so order does not matter.
    pub fn inherit(&mut self, encoded: &[u8]) {
        rows(encoded).for_each(|row| self.put(row));
    }

    /// Gives a key these numbers, whatever it had, and a rank of at least this second.
    pub fn replace(&mut self, key: &[u8], span: Span, second: u32) {
        let row = Row { key, span, saved_in_second: second, is_undated: true };
        let place = self.place_of(key).unwrap_or_else(|| self.insert(row));
        let saved_in_second = second.max(self.row_at(place).saved_in_second);
        Row { saved_in_second, ..row }.write(&mut self.rows[place as usize..]);
    }

    fn put(&mut self, row: Row<'_>) {
        self.clock = self.clock.max(row.saved_in_second);
        self.put_at(self.place_of(row.key), row);
    }

    /// `place` is that of the key's row, if it has one.
    fn put_at(&mut self, place: Option<u32>, row: Row<'_>) {
        let place = place.unwrap_or_else(|| self.insert(row));
        if row.rank() > row_at(&self.rows, place).rank() {
            row.write(&mut self.rows[place as usize..]);
        }
        self.changes.iter_mut().for_each(|changes| changes.push(place));
    }

    fn insert(&mut self, row: Row<'_>) -> u32 {
        let place = u32::try_from(self.rows.len()).expect("leaders refuse keys and merges long before 4 GiB");
        // Doubling would waste up to half of what is often a node's largest allocation.
        if self.rows.capacity() - self.rows.len() < row.bytes() {
            self.rows.reserve_exact(self.rows.len() / 8 + 16 * row.bytes());
        }
        row.write(&mut self.rows);
        self.index.insert(self.index.hash(row.key), place);
        place
    }

    fn place_of(&self, key: &[u8]) -> Option<u32> {
        self.index.find(self.index.hash(key), |place| row_at(&self.rows, place).key == key)
    }

    /// Dates the undated rows `now`, and forgets the keys that have been `silent_since` before then.
    pub fn sweep(&mut self, now: Timestamp, silent_since: Timestamp) {
        self.clock = self.clock.max(second_of(now));
        self.date_rows();
        self.forget(silent_since);
    }

    /// Moves the rows that stay down over the others, and their places with them. Every replica does this at once, on
    /// its node's one loop, so it neither copies the rows nor hashes a key.
    fn forget(&mut self, silent_since: Timestamp) {
        let (mut holes, mut place, mut kept_bytes) = (Holes::default(), 0, 0);
        while let Some(row) = Row::parse(&self.rows[place..]) {
            let places = place..place + row.bytes();
            place = places.end;
            if row.is_older_than(silent_since) {
                holes.add(places);
                continue;
            }
            if kept_bytes < places.start {
                self.rows.copy_within(places.clone(), kept_bytes);
            }
            kept_bytes += places.len();
        }
        if kept_bytes == place {
            return;
        }
        self.rows.truncate(kept_bytes);
        self.rows.shrink_to_fit();
        self.index.rearrange(|place| holes.new_place(place));
        self.changes = None;
    }

    /// In place, since a copy of the table would double its memory.
    fn date_rows(&mut self) {
        let (mut place, mut dated) = (0, Vec::new());
        while let Some(row) = Row::parse(&self.rows[place..]) {
            let end = place + row.bytes();
            if row.is_undated {
                dated.clear();
                Row { saved_in_second: self.clock, is_undated: false, ..row }.write(&mut dated);
                self.rows[place..end].copy_from_slice(&dated);
            }
            place = end;
        }
    }

    /// Any of the numbers of the keys that are `affected` may be of a record that is lost.
    pub fn note_gap(&mut self, affected: impl Fn(&[u8]) -> bool) {
        let (mut place, mut changed) = (0, Vec::new());
        while let Some(row) = Row::parse(&self.rows[place..]) {
            let end = place + row.bytes();
            if affected(row.key) {
                changed.clear();
                row.after_a_gap().write(&mut changed);
                self.rows[place..end].copy_from_slice(&changed);
            }
            place = end;
        }
    }

    /// Whether it, or a table that it has rows from, may have forgotten a key.
    pub fn has_been_swept(&self) -> bool {
        self.clock > 0
    }

    pub fn needs_sweep(&self, silent_since: Timestamp) -> bool {
        rows(&self.rows).any(|row| row.is_undated || row.is_older_than(silent_since))
    }

    /// Starts or stops noting which rows change.
    pub fn note_changes(&mut self, wanted: bool) {
        self.changes = wanted.then(|| self.changes.take().unwrap_or_default());
    }

    /// The places of the rows that have changed, in order, with repeats.
    pub fn changes(&self) -> &[u32] {
        self.changes.as_deref().unwrap_or_default()
    }

    pub fn mean_row_bytes(&self) -> usize {
        self.rows.len() / self.index.len().max(1)
    }

    pub fn row_at(&self, place: u32) -> Row<'_> {
        row_at(&self.rows, place)
    }

    /// The rows between two places.
    pub fn rows_in(&self, places: Range<usize>) -> impl Iterator<Item = Row<'_>> {
        rows(&self.rows[places])
    }

    pub fn encoded(&self) -> &[u8] {
        &self.rows
    }

    pub fn into_encoded(self) -> Bytes {
        self.rows.into()
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.capacity() + self.index.memory_bytes() + size_of_val(self.changes())
    }
}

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
            let mut table =
                KeyTable { rows: Vec::with_capacity(records * USUAL_ROW_BYTES), ..KeyTable::default() };
            table.index.reserve(records);
            self.0.push_back((draft, table));
        }
        self.0.back_mut().expect("the draft has a table").1.replace(key, span, 0);
    }

    /// The committed table has all the drafts up to this one.
    pub fn on_applied(&mut self, applied: u64) {
        while self.0.pop_front_if(|(draft, _)| *draft <= applied).is_some() {}
    }
}

/// The runs of rows that a sweep has taken out, in order.
#[derive(Default)]
struct Holes {
    /// Where each began and ended, and how many bytes had gone by its end.
    runs: Vec<(u32, u32, u32)>,
    /// For each stretch of the table, the first run that ends beyond its start.
    first_runs: Vec<u32>,
}

impl Holes {
    const STRETCH_BYTES: usize = 1024;

    fn add(&mut self, places: Range<usize>) {
        let (start, end) = (places.start as u32, places.end as u32);
        let gone = self.runs.last().map_or(0, |run| run.2) + end - start;
        let start = self.runs.pop_if(|run| run.1 == start).map_or(start, |run| run.0);
        self.first_runs.resize(places.end.div_ceil(Self::STRETCH_BYTES), self.runs.len() as u32);
        self.runs.push((start, end, gone));
    }

    /// Unless that row has gone.
    fn new_place(&self, place: u32) -> Option<u32> {
        let first = self.first_runs.get(place as usize / Self::STRETCH_BYTES);
        let first = first.map_or(self.runs.len(), |run| *run as usize);
        let passed = first + self.runs[first..].iter().take_while(|run| run.1 <= place).count();
        let is_kept = self.runs.get(passed).is_none_or(|run| place < run.0);
        is_kept.then(|| place - self.runs[..passed].last().map_or(0, |run| run.2))
    }
}

fn row_at(rows: &[u8], place: u32) -> Row<'_> {
    Row::parse(&rows[place as usize..]).expect("the index holds the places of rows")
}

pub(crate) fn second_of(time: Timestamp) -> u32 {
    (time.0 / 1000).try_into().unwrap_or(u32::MAX)
}

/// Is written in one go, where a plain slice would be written byte by byte.
struct Rows<'a>(&'a [u8]);

impl Serialize for Rows<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// The clock is kept too. After an expiry no row shows it, and every replica must stamp alike.
impl Serialize for KeyTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.clock, Rows(&self.rows)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (clock, rows) = <(u32, &[u8])>::deserialize(deserializer)?;
        let mut table = Self { clock, rows: Vec::with_capacity(rows.len()), ..Self::default() };
        table.inherit(rows);
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_block::pack_records;
    use tidelog_protocol::{KeyHash, Record, codec};

    use super::*;

    fn save(table: &mut KeyTable, second: u64, key: &str, key_seq: u64) {
        let record = Record { key_seq: Some(key_seq), ..Record::new(KeyHash(0), key.as_bytes(), b"") };
        table.add(&Block::parse(pack_records(0, Timestamp(second * 1000), None, [record])).unwrap());
    }

    #[test]
    fn only_the_next_number_is_admitted() {
        let span = Some(Span::from(5..=7));
        assert_eq!(Span::admit(span, 8), Ok(Span::from(5..=8)));
        assert_eq!(Span::admit(span, 5), Err(Skip::AlreadySaved));
        assert_eq!(Span::admit(span, 4), Err(Skip::OutOfSequence { expected: 8 }));
        assert_eq!(Span::admit(span, 9), Err(Skip::OutOfSequence { expected: 8 }));
    }

    #[test]
    fn after_a_loss_a_key_jumps_once_and_the_gap_is_not_called_saved() {
        let mut table = KeyTable::default();
        save(&mut table, 0, "van-7", 5);
        let (mut heir, mut row) = (KeyTable::default(), Vec::new());
        table.row_at(0).after_a_loss().write(&mut row);
        heir.inherit(&row);
        assert_eq!(Span::admit(heir.get(b"van-7"), 5), Err(Skip::AlreadySaved));
        save(&mut heir, 0, "van-7", 9);
        let admit = |key_seq| Span::admit(heir.get(b"van-7"), key_seq).map(drop);
        assert_eq!(
            [admit(7), admit(9), admit(10)],
            [Err(Skip::MayBeForgotten), Err(Skip::AlreadySaved), Ok(())]
        );
        assert_eq!(admit(11), Err(Skip::OutOfSequence { expected: 10 }));
    }

    #[test]
    fn an_older_copy_of_a_row_changes_nothing() {
        let mut table = KeyTable::default();
        save(&mut table, 10, "van-7", 5);
        let older = table.encoded().to_vec();
        save(&mut table, 3, "van-7", 6);
        table.inherit(&older);
        let restored: KeyTable = codec::decode(&codec::encode(&table)).unwrap();
        assert_eq!(restored.get(b"van-7"), Some(Span::from(5..=6)));
    }

    #[test]
    fn an_expired_key_starts_afresh() {
        let mut table = KeyTable::default();
        save(&mut table, 10, "van-7", 100);
        table.sweep(Timestamp(10_000), Timestamp(0));
        save(&mut table, 20, "van-8", 1);
        table.sweep(Timestamp(20_000), Timestamp(15_000));
        save(&mut table, 21, "van-7", 3);
        assert_eq!(table.get(b"van-7"), Some(Span::from(3..=3)));
        assert_eq!(table.get(b"van-8"), Some(Span::from(1..=1)));
    }

    #[test]
    fn keys_expire_in_place_and_the_others_keep_their_numbers() {
        for stays in [|n| n > 0, |n| n % 2 == 0, |n| n / 100 % 3 == 1, |n| n < 4990, |n: u64| n == 2500] {
            let (mut table, key) =
                (KeyTable::default(), |n| format!("{n:0>width$}", width = n as usize % 1000));
            (0..5000).for_each(|n| save(&mut table, 0, &key(n), n));
            table.sweep(Timestamp(10_000), Timestamp(0));
            (0..5000).filter(|n| stays(*n)).for_each(|n| save(&mut table, 0, &key(n), n + 1));
            let hash = table.index.hash(7);
            table.sweep(Timestamp(20_000), Timestamp(15_000));
            assert_eq!(table.index.hash(7), hash, "the table was built again");
            for n in 0..5000 {
                assert_eq!(table.get(key(n).as_bytes()), stays(n).then(|| Span::from(n..=n + 1)));
            }
            assert_eq!(rows(table.encoded()).count(), table.index.len());
            assert!(table.memory_bytes() <= table.encoded().len() + 24 * table.index.len() + 64);
        }
    }

    #[test]
    fn a_row_that_is_inherited_undated_counts_from_the_childs_first_sweep() {
        let (mut parent, mut child) = (KeyTable::default(), KeyTable::default());
        save(&mut parent, 10, "van-7", 1);
        child.inherit(parent.encoded());
        child.sweep(Timestamp(90_000), Timestamp(80_000));
        child.sweep(Timestamp(100_000), Timestamp(90_000));
        assert!(child.get(b"van-7").is_some());
        child.sweep(Timestamp(101_000), Timestamp(91_000));
        assert!(child.get(b"van-7").is_none());
    }

    #[test]
    fn a_replica_that_restarts_stamps_rows_as_the_others_do() {
        let mut table = KeyTable::default();
        save(&mut table, 10, "van-7", 1);
        table.sweep(Timestamp(10_000), Timestamp(0));
        table.sweep(Timestamp(60_000), Timestamp(50_000));
        let mut restarted: KeyTable = codec::decode(&codec::encode(&table)).unwrap();
        // The next leader's clock is behind.
        save(&mut table, 20, "van-8", 1);
        save(&mut restarted, 20, "van-8", 1);
        assert_eq!(restarted.encoded(), table.encoded());
    }

    #[test]
    fn a_key_costs_under_64_bytes_at_every_size() {
        let (mut table, mut worst) = (KeyTable::default(), 0);
        for count in 1..=500_000 {
            save(&mut table, 0, &format!("van-{count:012}"), 0);
            if count > 1000 {
                worst = worst.max(table.memory_bytes().div_ceil(count));
            }
        }
        println!("at worst {worst} bytes for a key of 16");
        assert!(worst <= 64);
    }
}
