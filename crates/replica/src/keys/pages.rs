//! A key table's rows, as memory and snapshots hold them: end to end in small pages, so that a table grows without being copied.
//!
//! ```text
//! narrow:  head: 2 bytes | half the front: 4 bytes | last: 4 bytes | date: 2 bytes | its other half: 4 bytes | key
//! wide:    head: 2 bytes | front: 8 bytes | last: 8 bytes | second: 4 bytes | key
//! head:    undated: 1 bit | precedes a loss: 1 bit | has a digest: 1 bit | wide: 1 bit | moved: 1 bit | length: 11 bits
//! ```
//!
//! Seconds come from sweeps, so a table has few, and a *date* is a position in its list of them. A row that no longer fits the
//! narrow form is written again at the end, and its old copy is marked as *moved* until the next sweep. That has the
//! new place where its first number was. A [front](Span::front) has the first number and any digest. Older releases' narrow rows
//! have no room for one, and their third flag is ignored.

use std::ops::Range;

use bytes::{Buf, BufMut};
use tidelog_protocol::{FastMap, FastSet, prefetch};

use super::row::UNDATED;
use super::{Row, Span};

/// A row's *place* is its page's number times this, plus where it begins in that page.
const PAGE_BYTES: usize = 16 << 10;
const NARROW_BYTES: usize = 16;
const WIDE_BYTES: usize = 22;
const NARROW_LAST_AT: usize = 6;
/// Enough for a row's numbers and a usual key.
const USUAL_ROW_BYTES: usize = 32;
const HAS_DIGEST: u16 = 1 << 13;
const WIDE: u16 = 1 << 12;
const MOVED: u16 = 1 << 11;
const LENGTH: u16 = MOVED - 1;

#[derive(Debug, Default)]
pub(super) struct Pages {
    pages: Vec<Vec<u8>>,
    dates: Dates,
    /// These two leave out the copies that have moved.
    count: usize,
    encoded_bytes: usize,
    allocated_bytes: usize,
}

impl Pages {
    pub fn with_room_for(rows: usize) -> Self {
        let page = Vec::with_capacity((rows * USUAL_ROW_BYTES).min(PAGE_BYTES));
        Self { allocated_bytes: page.capacity(), pages: vec![page], ..Self::default() }
    }

    /// The list of seconds, and the pages.
    pub fn parts(&self) -> (&[u32], &[Vec<u8>]) {
        (&self.dates.seconds, &self.pages)
    }

    pub fn from_parts(seconds: Vec<u32>, pages: &[&[u8]]) -> Self {
        let dates = Dates { codes: seconds.iter().copied().zip(1..=u16::MAX).collect(), seconds };
        let allocated_bytes = pages.iter().map(|page| page.len()).sum();
        let this = Self {
            pages: pages.iter().map(|it| it.to_vec()).collect(),
            dates,
            allocated_bytes,
            ..Self::default()
        };
        let (count, encoded_bytes) =
            this.rows().fold((0, 0), |(count, bytes), (_, row)| (count + 1, bytes + row.bytes()));
        Self { count, encoded_bytes, ..this }
    }

    /// The same for an older release's pages. Their rows come in the order that [`drain`](Self::drain) would give.
    pub fn from_parts_without_digests(seconds: Vec<u32>, pages: &[&[u8]]) -> Self {
        let (dates, mut this, mut taken_early) =
            (Dates { seconds, ..Dates::default() }, Self::default(), FastSet::default());
        let row_at = |place: usize| read::<false>(&pages[place / PAGE_BYTES][place % PAGE_BYTES..], &dates);
        for (number, page) in pages.iter().enumerate() {
            let mut at = 0;
            while at < page.len() {
                let place = number * PAGE_BYTES + at;
                let (length, row) = row_at(place);
                let row = row.unwrap_or_else(|| {
                    taken_early.insert(new_place(&page[at..]));
                    row_at(new_place(&page[at..]) as usize).1.expect("a wide row never moves")
                });
                if !taken_early.remove(&(place as u32)) {
                    this.put(None, row);
                }
                at += length;
            }
        }
        this
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn encoded_bytes(&self) -> usize {
        self.encoded_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.allocated_bytes + size_of_val(&*self.pages) + self.dates.memory_bytes()
    }

    pub fn end(&self) -> usize {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE_BYTES + last.len())
    }

    #[inline]
    fn bytes_from(&self, place: usize) -> &[u8] {
        &self.pages[place / PAGE_BYTES][place % PAGE_BYTES..]
    }

    #[inline]
    fn bytes_from_mut(&mut self, place: usize) -> &mut [u8] {
        &mut self.pages[place / PAGE_BYTES][place % PAGE_BYTES..]
    }

    #[inline]
    pub fn warm(&self, place: u32) {
        let row = self.bytes_from(place as usize);
        prefetch(&row[..row.len().min(USUAL_ROW_BYTES)]);
    }

    /// Unless it has moved.
    #[inline]
    pub fn row_at(&self, place: u32) -> Option<Row<'_>> {
        read::<true>(self.bytes_from(place as usize), &self.dates).1
    }

    /// What lies between two places, each of which is the end of a row.
    #[inline]
    pub fn walk(&self, mut places: Range<usize>) -> impl Iterator<Item = (Range<usize>, Option<Row<'_>>)> {
        std::iter::from_fn(move || {
            let mut start = places.clone().next()?;
            if self.bytes_from(start).is_empty() {
                start = start.next_multiple_of(PAGE_BYTES);
            }
            let (length, row) = read::<true>(self.bytes_from(start), &self.dates);
            places.start = start + length;
            Some((start..places.start, row))
        })
    }

    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = (u32, Row<'_>)> {
        self.walk(0..self.end()).filter_map(|(places, row)| Some((places.start as u32, row?)))
    }

    /// Hands over every row, and frees each page as it goes, since the table may be much of the node's memory.
    ///
    /// Rows come in the order in which their keys did, whether or not they have moved. A replica that has loaded an older
    /// release's snapshot has moved none, and its sealed file must be the same as the others'.
    pub fn drain(mut self, mut take: impl FnMut(Row<'_>)) {
        let mut taken_early = FastSet::default();
        for number in 0..self.pages.len() {
            let start = number * PAGE_BYTES;
            for (places, row) in self.walk(start..start + self.pages[number].len()) {
                match row {
                    Some(_) if !taken_early.is_empty() && taken_early.remove(&(places.start as u32)) => {}
                    Some(row) => take(row),
                    None => {
                        let new_place = new_place(self.bytes_from(places.start));
                        take(self.row_at(new_place).expect("a wide row never moves"));
                        taken_early.insert(new_place);
                    }
                }
            }
            self.pages[number] = Vec::new();
        }
    }

    /// Gives the row at `place` its next number and digest, and says whether it has. It does so only if that is all that
    /// changes: the row is this key's, undated, of this `second` and with no other flag, and `key_seq` follows its last.
    #[inline]
    pub fn advance(&mut self, place: u32, (key, key_seq, digest): (&[u8], u64, u32), second: u32) -> bool {
        let row = &mut self.pages[place as usize / PAGE_BYTES][place as usize % PAGE_BYTES..];
        let (head, mut fields) = (usize::from((&*row).get_u16_le()), &row[size_of::<u16>()..]);
        let usual = key.len() + usize::from(UNDATED | HAS_DIGEST);
        if head == usual {
            let (distance, last, date) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u16_le());
            let is_next = last.checked_add(1).map(u64::from) == Some(key_seq)
                && self.dates.second(date) == second
                && row[NARROW_BYTES..].starts_with(key);
            if is_next {
                (&mut row[size_of::<u16>()..]).put_u32_le(distance + 1);
                (&mut row[NARROW_LAST_AT..]).put_u32_le(key_seq as u32);
                (&mut row[NARROW_BYTES - size_of_val(&digest)..]).put_u32_le(digest);
            }
            return is_next;
        }
        if head != usual + usize::from(WIDE) {
            return false;
        }
        let Span { first, last, .. } = Span::of_front(fields.get_u64_le(), fields.get_u64_le(), true, 0);
        let is_next =
            last.checked_add(1) == Some(key_seq) && fields.get_u32_le() == second && fields.starts_with(key);
        if is_next {
            let mut out = &mut row[size_of::<u16>()..];
            out.put_u64_le(Span { digest: Some(digest), ..Span::from(first..=key_seq) }.front());
            out.put_u64_le(key_seq);
        }
        is_next
    }

    /// Stores a row, in its `old_place` if it has one and fits there. Returns its place.
    #[inline]
    pub fn put(&mut self, old_place: Option<u32>, row: Row<'_>) -> u32 {
        let is_small = u32::try_from(row.span.first | row.span.last).is_ok();
        let date = if is_small { self.dates.code(row.saved_in_second) } else { None };
        let Some(place) = old_place else {
            (self.count, self.encoded_bytes) = (self.count + 1, self.encoded_bytes + row.bytes());
            return self.push(row, date);
        };
        let old = self.bytes_from_mut(place as usize);
        let head = (&*old).get_u16_le();
        if head & WIDE == 0 && date.is_none() {
            let new_place = self.push(row, None);
            let mut old = self.bytes_from_mut(place as usize);
            old.put_u16_le(head | MOVED);
            old.put_u32_le(new_place);
            return new_place;
        }
        write_numbers(row, date.filter(|_| head & WIDE == 0), old);
        place
    }

    fn push(&mut self, row: Row<'_>, date: Option<u16>) -> u32 {
        assert!(row.key.len() <= LENGTH.into(), "no longer key may have a key_seq");
        let length = row.key.len() + if date.is_some() { NARROW_BYTES } else { WIDE_BYTES };
        if self.pages.last().is_none_or(|last| last.len() + length > PAGE_BYTES) {
            self.pages.push(Vec::new());
        }
        let place = self.end();
        let page = self.pages.last_mut().expect("there is a page");
        if page.capacity() < page.len() + length {
            // A node may have thousands of small tables.
            self.allocated_bytes -= page.capacity();
            page.reserve_exact((place / 8 + 16 * length).min(PAGE_BYTES - page.len()));
            self.allocated_bytes += page.capacity();
        }
        write_numbers(row, date, &mut *page);
        page.extend_from_slice(row.key);
        u32::try_from(place).expect("leaders refuse keys and merges long before 4 GiB")
    }

    pub fn shrink_to_fit(&mut self) {
        if let Some(last) = self.pages.last_mut() {
            self.allocated_bytes -= last.capacity();
            last.shrink_to_fit();
            self.allocated_bytes += last.capacity();
        }
    }
}

/// The length of the row that `bytes` begin with, and that row unless it has moved.
#[inline(always)]
fn read<'a, const HAS_DIGESTS: bool>(bytes: &'a [u8], dates: &Dates) -> (usize, Option<Row<'a>>) {
    let mut rest = bytes;
    let head = rest.get_u16_le();
    let has_digest = HAS_DIGESTS && head & HAS_DIGEST != 0;
    let (numbers, second) = if head & WIDE == 0 {
        let (low, last, date) = (rest.get_u32_le(), rest.get_u32_le(), rest.get_u16_le());
        let front = u64::from(low) | u64::from(if HAS_DIGESTS { rest.get_u32_le() } else { 0 }) << u32::BITS;
        (Span::of_front(front, last.into(), has_digest, head), dates.second(date))
    } else {
        (Span::of_front(rest.get_u64_le(), rest.get_u64_le(), has_digest, head), rest.get_u32_le())
    };
    let (key, rest) = rest.split_at((head & LENGTH).into());
    (bytes.len() - rest.len(), (head & MOVED == 0).then(|| Row::new(key, numbers, second, head)))
}

/// Where the row has moved to that `bytes` begin with.
fn new_place(bytes: &[u8]) -> u32 {
    (&bytes[size_of::<u16>()..]).get_u32_le()
}

/// All of a row but its key: narrow with a `date`, and otherwise wide.
#[inline(always)]
fn write_numbers(row: Row<'_>, date: Option<u16>, mut out: impl BufMut) {
    let head = row.key.len() as u16 | row.flags() | row.span.digest.map_or(0, |_| HAS_DIGEST);
    if let Some(date) = date {
        out.put_u16_le(head);
        out.put_u32_le(row.span.front() as u32);
        out.put_u32_le(row.span.last as u32);
        out.put_u16_le(date);
        out.put_u32_le((row.span.front() >> u32::BITS) as u32);
    } else {
        out.put_u16_le(head | WIDE);
        out.put_u64_le(row.span.front());
        out.put_u64_le(row.span.last);
        out.put_u32_le(row.saved_in_second);
    }
}

/// The seconds of the dates from 1 on. Date 0 is second 0, which is all that a table has until it is swept.
#[derive(Debug, Default)]
struct Dates {
    seconds: Vec<u32>,
    codes: FastMap<u32, u16>,
}

impl Dates {
    #[inline]
    fn second(&self, code: u16) -> u32 {
        code.checked_sub(1).map_or(0, |at| self.seconds[usize::from(at)])
    }

    /// Unless the codes have run out.
    #[inline]
    fn code(&mut self, second: u32) -> Option<u16> {
        let latest = self.seconds.len() as u16;
        if self.second(latest) == second {
            return Some(latest);
        }
        self.codes.get(&second).copied().or_else(|| {
            let code = latest.checked_add(1)?;
            self.seconds.push(second);
            self.codes.insert(second, code);
            Some(code)
        })
    }

    fn memory_bytes(&self) -> usize {
        self.seconds.capacity() * size_of::<u32>() + self.codes.capacity() * size_of::<(u32, u16)>()
    }
}
