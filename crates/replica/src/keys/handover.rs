//! The stream in which a parent's key table goes to one child: the buckets that it had, and then each row that has changed since.
//!
//! ```text
//! a piece:                   22 bytes of 0xfe | buckets, each with its hashes | rows, as sealed files have them
//! an older release's piece:  rows
//! ```
//!
//! A bucket goes as it is in memory, so neither end looks at its rows but to index them. Only one that straddles the child's
//! edge is sorted out, and one that is larger than a piece goes row by row.

use std::borrow::Cow;

use tidelog_protocol::{FastSet, HashRange, KeyHash, codec};

use super::bucket::Bucket;
use super::buckets::FULL_BUCKET_BYTES;
use super::row::rows;
use super::rows::Rows;
use super::{KeyTable, Layout, Place};

/// No row begins like this, since no key is that long.
const BUCKETS_FOLLOW: [u8; 22] = [0xfe; 22];

/// A position in it counts the places of the *base*, which is the rows that there were, and then the changes.
pub(crate) struct Handover {
    /// Those that both the parent and the child have.
    hashes: HashRange,
    base: Vec<Stretch>,
    /// What the base would take of a sealed file.
    base_bytes: usize,
    earlier_changes: usize,
}

/// One bucket's part of the base.
struct Stretch {
    hash: KeyHash,
    serial: u32,
    start: usize,
    end: usize,
}

/// Some of the stream.
pub(crate) struct Keys {
    pub encoded: Vec<u8>,
    /// The position that follows.
    pub to: u64,
    /// What it counts for in its piece. That includes the rows that were looked at, and are another child's.
    pub bytes: usize,
}

impl Handover {
    /// The table must [note its changes](KeyTable::note_changes) from now on.
    pub fn begin(table: &KeyTable, hashes: HashRange) -> Self {
        table.assert_caught_up();
        let (mut base, mut base_bytes, mut end) = (Vec::new(), 0, 0);
        for position in table.position(hashes.first())..=table.position(hashes.last()) {
            let (Bucket { rows, serial, .. }, start) = (&table.buckets[position], end);
            (base_bytes, end) = (base_bytes + rows.encoded_bytes(), end + rows.end());
            base.push(Stretch { hash: table.hashes_of(position).first(), serial: *serial, start, end });
        }
        Self { hashes, base, base_bytes, earlier_changes: table.changes().len() }
    }

    /// Only while none of it has been sent.
    pub fn begin_again(&mut self, table: &KeyTable) {
        *self = Self::begin(table, self.hashes);
    }

    pub fn end_of_base(&self) -> u64 {
        self.base.last().map_or(0, |it| it.end as u64)
    }

    /// About what the base would take of a sealed file from this position on.
    pub fn base_bytes_from(&self, from: u64) -> usize {
        let end = self.end_of_base();
        (end.saturating_sub(from) * self.base_bytes as u64).div_ceil(end.max(1)) as usize
    }

    /// The changes from this position on, with repeats, and with those of other children.
    pub fn changes_from<'a>(&self, from: u64, table: &'a KeyTable) -> &'a [Place] {
        let sent = self.earlier_changes + from.saturating_sub(self.end_of_base()) as usize;
        table.changes().get(sent..).unwrap_or_default()
    }

    /// The size of the child's rows among those.
    pub fn changed_bytes_from(&self, from: u64, table: &KeyTable) -> usize {
        let own = self.changes_from(from, table).iter().filter(|it| self.hashes.contains(it.hash));
        FastSet::from_iter(own).iter().filter_map(|place| Some(table.row_at(**place)?.bytes())).sum()
    }

    /// The stream from this position on, until it has about `max_bytes`.
    pub fn piece(&self, from: u64, max_bytes: usize, table: &KeyTable) -> Keys {
        let (mut buckets, mut loose, mut bytes, mut to) = (Vec::new(), Vec::new(), 0, from as usize);
        for stretch in &self.base[self.base.partition_point(|it| it.end <= to)..] {
            let position = table.position(stretch.hash);
            let Bucket { rows, serial, .. } = &table.buckets[position];
            if *serial != stretch.serial {
                // It has been replaced, so all its rows are among the changes.
                to = stretch.end;
            } else if to == stretch.start && rows.encoded_bytes() <= max_bytes.min(FULL_BUCKET_BYTES.get()) {
                if rows.encoded_bytes() <= max_bytes - bytes {
                    buckets.push(self.childs_part(table, position));
                    (bytes, to) = (bytes + rows.encoded_bytes(), stretch.end);
                }
            } else {
                while to < stretch.end && bytes < max_bytes {
                    let row = rows.row_at((to - stretch.start) as u32);
                    if self.hashes.contains(table.hash.hash(row.key)) {
                        row.write(&mut loose);
                    }
                    let (_, next) = rows.key_at(to - stretch.start).expect("rows fill their places");
                    (bytes, to) = (bytes + row.bytes(), stretch.start + next);
                }
            }
            if to < stretch.end || bytes >= max_bytes {
                break;
            }
        }
        let (mut to, mut sent) = (to as u64, FastSet::default());
        let changes = if to < self.end_of_base() { &[] } else { self.changes_from(to, table) };
        // A busy key's row changes with every record, and is sent once.
        for place in changes.iter() {
            let row = (self.hashes.contains(place.hash) && sent.insert(*place)).then(|| table.row_at(*place));
            if let Some(row) = row.flatten() {
                if bytes >= max_bytes {
                    break;
                }
                row.write(&mut loose);
                bytes += row.bytes();
            }
            to += 1;
        }
        Keys { encoded: encode(&buckets, &loose), to, bytes }
    }

    fn childs_part<'a>(&self, table: &'a KeyTable, position: usize) -> (HashRange, Cow<'a, Rows>) {
        let (all, rows) = (table.hashes_of(position), &table.buckets[position].rows);
        let hashes = all.intersection(self.hashes).expect("the base has only such buckets");
        if hashes == all {
            return (hashes, Cow::Borrowed(rows));
        }
        let own = rows.iter().map(|(_, row)| row).filter(|row| hashes.contains(table.hash.hash(row.key)));
        (hashes, Cow::Owned(own.collect()))
    }
}

fn encode(buckets: &[(HashRange, Cow<'_, Rows>)], loose: &[u8]) -> Vec<u8> {
    if buckets.is_empty() && loose.is_empty() {
        return Vec::new();
    }
    let mut encoded = Vec::with_capacity(BUCKETS_FOLLOW.len() + codec::encoded_bytes(&buckets) + loose.len());
    encoded.extend_from_slice(&BUCKETS_FOLLOW);
    codec::encode_into(&buckets, &mut encoded);
    encoded.extend_from_slice(loose);
    encoded
}

/// A piece of just these rows, which are as a sealed file has them.
pub(crate) fn piece_of(rows: &[u8]) -> Vec<u8> {
    encode(&[], rows)
}

impl KeyTable {
    /// Takes in a piece. Of two rows for a key the later wins, so order does not matter.
    pub fn inherit(&mut self, piece: &[u8]) {
        self.catch_up();
        let Some(mut rest) = piece.strip_prefix(&BUCKETS_FOLLOW) else {
            return self.inherit_rows(rows(piece), Layout::InOneBucket);
        };
        let buckets: Vec<(HashRange, Rows)> = codec::take(&mut rest).expect(crate::state::UNREADABLE);
        buckets.into_iter().for_each(|(hashes, rows)| self.inherit_bucket(hashes, rows));
        self.inherit_rows(rows(rest), Layout::InBuckets);
    }
}
