//! A row is a list of *cells*, which a store of columns can take apart without knowing what they print.

/// How one cell is written in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cell {
    /// A byte for each seven bits. The first byte's trailing zeros count the others, and over 56 bits take nine.
    Number,
    /// The same, where the lowest bit is a minus sign.
    Signed,
    /// A little-endian number in so many bytes, from 1 to 8.
    Fixed(u8),
    /// A number, and so many bytes.
    Bytes,
}

/// The cells of one value, in order.
pub trait Cells<'a> {
    /// The next, which is a [`Cell::Number`] or a [`Cell::Signed`].
    fn number(&mut self) -> u64;
    /// The next, which is a [`Cell::Fixed`] of this size. Any higher bytes are ignored.
    fn fixed(&mut self, bytes: u8) -> u64;
    /// The next, which is a [`Cell::Bytes`].
    fn bytes(&mut self) -> &'a [u8];
}

/// Reads a row. One that ends early goes on with zeros.
#[derive(Clone, Debug)]
pub struct Row<'a> {
    bytes: &'a [u8],
    /// It may be past the end.
    at: usize,
    /// The last eight bytes, in the highest bits if there are fewer.
    tail: u64,
}

impl<'a> Row<'a> {
    /// It begins at the first cell.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let short = || bytes.iter().fold(0, |tail, byte| tail >> 8 | u64::from(*byte) << 56);
        Self { bytes, at: 0, tail: bytes.last_chunk().map_or_else(short, |it| u64::from_le_bytes(*it)) }
    }

    /// What has not been read, unless it has been read past its end.
    pub(crate) fn rest(&self) -> Option<&'a [u8]> {
        self.bytes.get(self.at..)
    }

    #[inline(always)]
    fn word(&self) -> u64 {
        match self.bytes.get(self.at..self.at + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("it has eight bytes")),
            None if self.at < self.bytes.len() => self.tail >> (8 * (self.at + 8 - self.bytes.len())),
            None => 0,
        }
    }
}

impl<'a> Cells<'a> for Row<'a> {
    #[inline(always)]
    fn number(&mut self) -> u64 {
        let word = self.word();
        if word as u8 == 0 {
            self.at += 1;
            return self.fixed(8);
        }
        let bytes = word.trailing_zeros() + 1;
        self.at += bytes as usize;
        word << (64 - 8 * bytes) >> (64 - 7 * bytes)
    }

    #[inline(always)]
    fn fixed(&mut self, bytes: u8) -> u64 {
        let word = self.word();
        self.at += usize::from(bytes);
        word & u64::MAX >> (64 - 8 * u32::from(bytes))
    }

    #[inline]
    fn bytes(&mut self) -> &'a [u8] {
        let (count, rest) = (self.number(), self.rest().unwrap_or_default());
        let bytes = &rest[..count.min(rest.len() as u64) as usize];
        self.at += bytes.len();
        bytes
    }
}

/// A copy of a short row with zeros after it. No read of that needs a branch for where the row ends, which cannot be foreseen.
pub(crate) struct ShortRow<'a> {
    padded: &'a Padded,
    bytes: u8,
    /// It may be past the end.
    at: u8,
}

pub(crate) type Padded = [u8; 128 + 8];

impl<'a> ShortRow<'a> {
    /// Only zeros are read from here on, and no read begins more than a word further.
    const MOST_BYTES: u8 = 111;

    /// There is none if the row is too long. `zeros` must be all zeros.
    #[inline(always)]
    pub fn new(row: &[u8], zeros: &'a mut Padded) -> Option<Self> {
        zeros[..Self::MOST_BYTES.into()].get_mut(..row.len())?.copy_from_slice(row);
        Some(Self { padded: zeros, bytes: row.len() as u8, at: 0 })
    }

    #[inline(always)]
    fn word(&self) -> u64 {
        // The mask spares a check of the bounds.
        u64::from_le_bytes(*self.padded[usize::from(self.at & 127)..].first_chunk().expect("it is so long"))
    }
}

impl<'a> Cells<'a> for ShortRow<'a> {
    #[inline(always)]
    fn number(&mut self) -> u64 {
        let word = self.word();
        if word as u8 == 0 {
            std::hint::cold_path();
            self.at += 1;
            return self.fixed(8);
        }
        let more = (word as u8).trailing_zeros() as u8;
        self.at += more + 1;
        word >> 1 >> more & NUMBER_MASKS[usize::from(more)]
    }

    #[inline(always)]
    fn fixed(&mut self, bytes: u8) -> u64 {
        let word = self.word();
        self.at = Self::MOST_BYTES.min(self.at + bytes);
        word & u64::MAX >> (64 - 8 * u32::from(bytes))
    }

    #[inline(always)]
    fn bytes(&mut self) -> &'a [u8] {
        let count = self.number().min(self.bytes.saturating_sub(self.at).into()) as u8;
        self.at += count;
        &self.padded[usize::from(self.at - count)..usize::from(self.at)]
    }
}

/// The bits that a number has, by how many bytes follow its first.
const NUMBER_MASKS: [u64; 8] = {
    let (mut masks, mut more) = ([0; 8], 0);
    while more < masks.len() {
        masks[more] = (1 << (7 * more + 7)) - 1;
        more += 1;
    }
    masks
};

/// The most that a number takes.
pub(crate) const NUMBER_BYTES: usize = 9;

/// Writes a number, and gives its length.
#[inline(always)]
pub(crate) fn write_number(number: u64, room: &mut [u8; NUMBER_BYTES]) -> usize {
    if number >> 56 != 0 {
        room[0] = 0;
        room[1..].copy_from_slice(&number.to_le_bytes());
        return NUMBER_BYTES;
    }
    // That divides by seven.
    let more = ((number | 1).ilog2() * 37) >> 8;
    room[..8].copy_from_slice(&((number << 1 | 1) << more).to_le_bytes());
    more as usize + 1
}

impl Cell {
    /// Appends the next of `cells`, which is of this kind, to a row.
    #[inline]
    pub fn copy<'a>(self, cells: &mut impl Cells<'a>, row: &mut Vec<u8>) {
        match self {
            Self::Number | Self::Signed => put_number(cells.number(), row),
            Self::Fixed(bytes) => row.extend_from_slice(&cells.fixed(bytes).to_le_bytes()[..bytes.into()]),
            Self::Bytes => put_bytes(cells.bytes(), row),
        }
    }
}

#[inline]
pub(crate) fn put_number(number: u64, out: &mut Vec<u8>) {
    let mut room = [0; _];
    let end = out.len() + write_number(number, &mut room);
    out.extend_from_slice(&room);
    out.truncate(end);
}

#[inline]
pub(crate) fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_number(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

#[test]
fn a_number_takes_a_byte_for_each_seven_bits() {
    for number in (0..64).flat_map(|bits| [1 << bits, (1 << bits) - 1]).chain([u64::MAX]) {
        let mut bytes = Vec::new();
        put_number(number, &mut bytes);
        assert_eq!(bytes.len() as u32, (number.max(1).ilog2() / 7 + 1).min(9));
        let mut row = Row::new(&bytes);
        assert_eq!((row.number(), row.rest(), row.number()), (number, Some(&[][..]), 0));
    }
}
