//! A bucket's rows, end to end in the order in which their keys came. Memory, snapshots and pieces all have them so.
//!
//! ```text
//! wide:    front: 8 bytes | last: 8 bytes | second: 4 bytes | head: 2 bytes | key       as in a sealed file
//! narrow:  front: 8 bytes | last: 4 bytes | date: 1 byte    | head: 2 bytes | key
//! ```
//!
//! Seconds come from sweeps, so a bucket has few, and a *date* is a position in its list of them. All of a bucket's rows are
//! narrow until one does not fit. A row's *place* is where it begins.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tidelog_protocol::{codec, prefetch};

use super::row::{HAS_DIGEST, HEADER_BYTES, LENGTH, UNDATED};
use super::{Row, Span};

const NARROW_BYTES: usize = 15;
/// Enough for a row's numbers and a usual key.
const USUAL_ROW_BYTES: usize = 34;
/// Half of a full bucket. Rows that are gathered in the small steps of a table's growth would each be copied sixteen times.
const BULK_GROWTH_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Rows {
    is_wide: bool,
    /// Those of the dates from 1 on. Date 0 is second 0, which is all that a table has until it is swept.
    seconds: Vec<u32>,
    count: usize,
    #[serde(with = "codec::byte_string")]
    bytes: Vec<u8>,
}

impl Rows {
    /// Wide ones, so that any row fits.
    pub fn with_room_for(count: usize) -> Self {
        Self { is_wide: true, bytes: Vec::with_capacity(count * USUAL_ROW_BYTES), ..Self::default() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The place that follows the last row.
    pub fn end(&self) -> usize {
        self.bytes.len()
    }

    /// Their size in a sealed file.
    pub fn encoded_bytes(&self) -> usize {
        self.end() + self.count * (HEADER_BYTES - self.header_bytes())
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.seconds.capacity() * size_of::<u32>()
    }

    pub fn latest_second(&self) -> u32 {
        match self.is_wide {
            true => self.iter().map(|(_, row)| row.saved_in_second).max().unwrap_or(0),
            false => self.seconds.iter().copied().max().unwrap_or(0),
        }
    }

    #[inline]
    fn header_bytes(&self) -> usize {
        if self.is_wide { HEADER_BYTES } else { NARROW_BYTES }
    }

    #[inline]
    pub fn warm(&self, place: u32) {
        let row = &self.bytes[place as usize..];
        prefetch(&row[..row.len().min(USUAL_ROW_BYTES)]);
    }

    /// The key of the row at `place`, and the place that follows it.
    #[inline(always)]
    pub fn key_at(&self, place: usize) -> Option<(&[u8], usize)> {
        let start = place + self.header_bytes();
        let head = self.bytes.get(start - size_of::<u16>()..start)?.get_u16_le();
        let end = start + usize::from(head & LENGTH);
        Some((self.bytes.get(start..end)?, end))
    }

    #[inline(always)]
    pub fn row_at(&self, place: u32) -> Row<'_> {
        let mut rest = &self.bytes[place as usize..];
        if self.is_wide {
            return Row::parse(rest).expect("a place is that of a row");
        }
        let (front, last, date, head) =
            (rest.get_u64_le(), rest.get_u32_le(), rest.get_u8(), rest.get_u16_le());
        let span = Span::of_front(front, last.into(), head & HAS_DIGEST != 0, head);
        Row::new(&rest[..(head & LENGTH).into()], span, self.second(date), head)
    }

    /// The place and the key of each row from `place` on.
    #[inline]
    pub fn keys_from(&self, mut place: usize) -> impl Iterator<Item = (u32, &[u8])> {
        std::iter::from_fn(move || {
            let (key, next) = self.key_at(place)?;
            Some((std::mem::replace(&mut place, next) as u32, key))
        })
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (u32, Row<'_>)> {
        self.keys_from(0).map(|(place, _)| (place, self.row_at(place)))
    }

    /// Appends them as a sealed file has them.
    pub fn write(&self, out: &mut Vec<u8>) {
        if self.is_wide {
            return out.extend_from_slice(&self.bytes);
        }
        let mut rest = &self.bytes[..];
        while let Some((narrow, _)) = rest.split_first_chunk::<NARROW_BYTES>() {
            let [front_and_last @ .., date, head_low, head_high] = *narrow;
            let mut wide = [0; HEADER_BYTES - size_of::<u16>()];
            wide[..front_and_last.len()].copy_from_slice(&front_and_last);
            *wide.last_chunk_mut().expect("it ends with the second") = self.second(date).to_le_bytes();
            let end = NARROW_BYTES + usize::from(u16::from_le_bytes([head_low, head_high]) & LENGTH);
            out.extend_from_slice(&wide);
            out.extend_from_slice(&rest[NARROW_BYTES - size_of::<u16>()..end]);
            rest = &rest[end..];
        }
    }

    /// Gives the row at `place` its next number and digest, and says whether it has. It does so only if that is all that
    /// changes: the row is undated, of this `second` and with no other flag, and `key_seq` follows its last.
    #[inline(always)]
    pub fn advance(&mut self, place: u32, (key_seq, digest): (u64, u32), second: u32) -> bool {
        let mut fields = &self.bytes[place as usize..];
        let front = fields.get_u64_le();
        let (last, own_second) = match self.is_wide {
            true => (fields.get_u64_le(), fields.get_u32_le()),
            false => (fields.get_u32_le().into(), self.second(fields.get_u8())),
        };
        let is_next = fields.get_u16_le() & !LENGTH == UNDATED | HAS_DIGEST
            && last.checked_add(1) == Some(key_seq)
            && own_second == second
            && (self.is_wide || key_seq <= u32::MAX.into());
        if is_next {
            let (first, mut out) =
                (Span::of_front(front, last, true, 0).first, &mut self.bytes[place as usize..]);
            out.put_u64_le(Span { digest: Some(digest), ..Span::from(first..=key_seq) }.front());
            if self.is_wide { out.put_u64_le(key_seq) } else { out.put_u32_le(key_seq as u32) }
        }
        is_next
    }

    /// Stores a row in its `old_place` or else at the end, and gives its place. It does neither if the row must be wide.
    #[inline]
    pub fn put(&mut self, old_place: Option<u32>, row: Row<'_>) -> Option<u32> {
        let mut header = [0; HEADER_BYTES];
        if self.is_wide {
            header = row.header();
        } else {
            let mut out = &mut header[..];
            let (last, date) = (u32::try_from(row.span.last).ok()?, self.date(row.saved_in_second)?);
            out.put_u64_le(row.span.front());
            out.put_u32_le(last);
            out.put_u8(date);
            out.put_u16_le(row.head());
        }
        let header = &header[..self.header_bytes()];
        if let Some(place) = old_place {
            self.bytes[place as usize..][..header.len()].copy_from_slice(header);
            return old_place;
        }
        let (place, length) = (self.end(), header.len() + row.key.len());
        if self.bytes.capacity() < place + length {
            self.bytes.reserve_exact(place / 16 + (self.count / 4).clamp(1, 8) * length);
        }
        self.bytes.extend_from_slice(header);
        self.bytes.extend_from_slice(row.key);
        self.count += 1;
        Some(u32::try_from(place).expect("leaders refuse keys and merges long before 4 GiB"))
    }

    /// Adds a row whose key is new. Any row may move.
    #[inline]
    pub fn push(&mut self, row: Row<'_>) {
        if self.put(None, row).is_none() {
            *self = self.widened();
            self.put(None, row);
        }
    }

    pub fn widened(&self) -> Self {
        let mut bytes = Vec::with_capacity(self.encoded_bytes());
        self.write(&mut bytes);
        Self { is_wide: true, seconds: Vec::new(), count: self.count, bytes }
    }

    #[inline]
    fn second(&self, date: u8) -> u32 {
        date.checked_sub(1).and_then(|at| self.seconds.get(usize::from(at))).copied().unwrap_or(0)
    }

    /// Unless the dates have run out.
    #[inline]
    fn date(&mut self, second: u32) -> Option<u8> {
        if second == 0 {
            return Some(0);
        }
        let known = self.seconds.iter().rposition(|it| *it == second);
        let date = u8::try_from(known.unwrap_or(self.seconds.len()) + 1).ok()?;
        self.seconds.extend(known.is_none().then_some(second));
        Some(date)
    }
}

/// They are narrow if they can be, and have no room to spare.
impl<'a> FromIterator<Row<'a>> for Rows {
    fn from_iter<I: IntoIterator<Item = Row<'a>>>(rows: I) -> Self {
        let mut this = Self::default();
        for row in rows {
            if this.bytes.capacity() < this.end() + HEADER_BYTES + row.key.len() {
                this.bytes.reserve_exact(BULK_GROWTH_BYTES.max(this.end() / 16));
            }
            this.push(row);
        }
        this.bytes.shrink_to_fit();
        this
    }
}
