//! From a shape and a row back to the value. Stored data depends on every byte that this prints.

use crate::digits::{self, TENS, each};
use crate::field::{DATE_BYTES, DATE_PARTS, FIRST_YEAR, Field, STYLE_RADIX};
use crate::shape::TEXT_BYTES;
use crate::{Cells, Row, Shape};

/// Text and digits are written in whole words, so a field may write this far, however short it is.
const ROOM_BYTES: usize = 64;

type Room = [u8; ROOM_BYTES];

impl Shape {
    /// Appends the value that has this key and this row.
    pub fn print(&self, key: &[u8], row: &[u8], out: &mut Vec<u8>) {
        self.print_cells(key, Row::new(row), out);
    }

    /// The same, for cells from anywhere.
    #[inline]
    pub fn print_cells<'a>(&self, key: &[u8], mut cells: impl Cells<'a>, out: &mut Vec<u8>) {
        let mut to = out.len();
        out.resize(to + self.most_bytes(key.len(), 0) + TEXT_BYTES + ROOM_BYTES, 0);
        let mut text = &mut out[..];
        for step in self.steps() {
            let room: &mut [u8; TEXT_BYTES + ROOM_BYTES] =
                text[to..].first_chunk_mut().expect("the shape's bound leaves room");
            let text_bytes = usize::from(step.text_bytes).min(TEXT_BYTES);
            room[..TEXT_BYTES].copy_from_slice(&step.text);
            let room: &mut Room = room[text_bytes..].first_chunk_mut().expect("it is so long");
            to += text_bytes;
            to += match step.field {
                Field::Decimal { places } => decimal(cells.number(), places.into(), room),
                Field::None => 0,
                Field::Key => {
                    text[to..to + key.len()].copy_from_slice(key);
                    key.len()
                }
                Field::Text | Field::Counted => {
                    let bytes = cells.bytes();
                    to += if step.field == Field::Counted { varint(bytes.len() as u64, room) } else { 0 };
                    out.resize(out.len() + bytes.len(), 0);
                    text = &mut out[..];
                    text[to..to + bytes.len()].copy_from_slice(bytes);
                    bytes.len()
                }
                Field::Trimmed { least, places } => {
                    let (number, places) = trim(cells.number(), least, places);
                    decimal(number, places, room)
                }
                Field::Varint => varint(cells.number(), room),
                Field::Fixed { bytes } => {
                    write(room, 0, cells.fixed(bytes));
                    bytes.into()
                }
                Field::Loose => {
                    let (zeros, places) = style(cells.number());
                    let number = cells.number();
                    any_decimal(number, digits_of(number, places) + zeros, places, room)
                }
                Field::Padded { width } => {
                    let number = cells.number();
                    any_decimal(number, digits_of(number, 0).max(width.into()), 0, room)
                }
                Field::Boolean => {
                    let word = boolean(cells.number());
                    room[..word.len()].copy_from_slice(word);
                    word.len()
                }
                Field::Date { separator } => date(cells.number(), separator, room),
                Field::Hex { digits, is_upper } => {
                    hex(cells.fixed(digits.div_ceil(2)), digits, is_upper, room)
                }
            };
        }
        out.truncate(to);
    }

    /// The length of what [`print`](Self::print) would append.
    pub fn plain_bytes(&self, key: &[u8], row: &[u8]) -> usize {
        let mut row = Row::new(row);
        let decimal =
            |number: u64, places| (number & 1) as usize + digits_of(number, places) + usize::from(places > 0);
        let varint = |number: u64| (number | 1).ilog2() as usize / 7 + 1;
        let fields = self.steps().iter().map(|step| match step.field {
            Field::Decimal { places } => decimal(row.number(), places.into()),
            Field::None => 0,
            Field::Key => key.len(),
            Field::Text => row.bytes().len(),
            Field::Counted => {
                let bytes = row.bytes().len();
                varint(bytes as u64) + bytes
            }
            Field::Trimmed { least, places } => {
                let (number, places) = trim(row.number(), least, places);
                decimal(number, places)
            }
            Field::Varint => varint(row.number()),
            Field::Fixed { bytes } => {
                row.fixed(bytes);
                bytes.into()
            }
            Field::Loose => {
                let (zeros, places) = style(row.number());
                zeros + decimal(row.number(), places)
            }
            Field::Padded { width } => {
                let number = row.number();
                (number & 1) as usize + digits_of(number, 0).max(width.into())
            }
            Field::Boolean => boolean(row.number()).len(),
            Field::Date { .. } => {
                row.number();
                DATE_BYTES
            }
            Field::Hex { digits, .. } => {
                row.fixed(digits.div_ceil(2));
                digits.into()
            }
        });
        self.least_bytes() + fields.sum::<usize>()
    }
}

/// A loose decimal's needless zeros, and its places.
fn style(style: u64) -> (usize, usize) {
    (usize::from(style as u8) / STYLE_RADIX, style as usize % STYLE_RADIX)
}

fn boolean(number: u64) -> &'static [u8] {
    if number & 1 == 1 { b"true" } else { b"false" }
}

/// How many digits a signed number has, with one before the point.
#[inline(always)]
fn digits_of(signed: u64, places: usize) -> usize {
    ((signed >> 1 | 1).ilog10() as usize).max(places) + 1
}

#[inline(always)]
fn trim(signed: u64, least: u8, mut places: u8) -> (u64, usize) {
    let mut size = signed >> 1;
    while places > least && size.is_multiple_of(10) {
        (size, places) = (size / 10, places - 1);
    }
    (size << 1 | signed & 1, places.into())
}

#[inline(always)]
fn write(room: &mut Room, at: usize, word: u64) {
    // The mask spares a check of the bounds.
    room[at & 31..][..8].copy_from_slice(&word.to_le_bytes());
}

#[inline(always)]
fn decimal(signed: u64, places: usize, room: &mut Room) -> usize {
    let (size, mut at) = (signed >> 1, (signed & 1) as usize);
    if size < TENS[4] && places < 4 {
        return short_decimal(digits::FOURS[size as usize], at, places, room);
    } else if size >= TENS[16] || places >= 8 {
        return any_decimal(signed, digits_of(signed, places), places, room);
    }
    room[0] = b'-';
    let (low, zeros) = if size < TENS[8] {
        let low = digits::spread(size);
        (low, (low | 1 << (56 - 8 * places)).trailing_zeros() as usize / 8)
    } else {
        let high = digits::spread(size / TENS[8]);
        let zeros = high.trailing_zeros() as usize / 8;
        write(room, at, (high | each(b'0')) >> (8 * zeros));
        at += 8 - zeros;
        (digits::spread(size % TENS[8]), 0)
    };
    let low = low | each(b'0');
    write(room, at, low >> (8 * zeros));
    at += 8 - zeros;
    // The point takes the place of the digit before it, in a word that is written one byte later.
    write(room, at - places, (low >> (56 - 8 * places)) & !0xff | u64::from(b'.'));
    at + usize::from(places > 0)
}

/// Most of a reading's numbers have four digits or fewer. With their sign and point they fit one word.
#[inline(always)]
fn short_decimal(four: u32, sign: usize, places: usize, room: &mut Room) -> usize {
    let zeros = (four | 1 << (24 - 8 * places)).trailing_zeros() as usize / 8;
    let (text, at) = (u64::from(four | each(b'0') as u32), sign + 4 - zeros);
    room[0] = b'-';
    write(room, sign, text >> (8 * zeros));
    write(room, at - places, (text >> (24 - 8 * places)) & !0xff | u64::from(b'.'));
    at + usize::from(places > 0)
}

#[inline(never)]
fn any_decimal(signed: u64, digits: usize, places: usize, room: &mut Room) -> usize {
    let (size, sign, mut all) = (signed >> 1, (signed & 1) as usize, [b'0'; 48]);
    let parts = [size / TENS[16], size / TENS[8] % TENS[8], size % TENS[8]];
    for (word, part) in all[24..].as_chunks_mut().0.iter_mut().zip(parts) {
        *word = (digits::spread(part) | each(b'0')).to_le_bytes();
    }
    let (whole, fraction) = all[all.len() - digits..].split_at(digits - places);
    let point = sign + whole.len();
    room[0] = b'-';
    room[sign..point].copy_from_slice(whole);
    room[point] = b'.';
    room[point + 1..][..places].copy_from_slice(fraction);
    sign + digits + usize::from(places > 0)
}

#[inline]
fn varint(mut number: u64, room: &mut Room) -> usize {
    let mut at = 0;
    while number >= 0x80 {
        (room[at], at, number) = (number as u8 | 0x80, at + 1, number >> 7);
    }
    room[at] = number as u8;
    at + 1
}

fn date(mut number: u64, separator: u8, room: &mut Room) -> usize {
    room[..DATE_BYTES].copy_from_slice(b"0000-00-00T00:00:00");
    room[10] = separator;
    let mut pair = |at: usize, value: u64| {
        room[at..at + 2].copy_from_slice(&[value / 10, value % 10].map(|it| b'0' + it as u8))
    };
    for (at, radix) in DATE_PARTS.into_iter().rev() {
        pair(at, number % radix);
        number /= radix;
    }
    let year = (number + FIRST_YEAR) % 10_000;
    pair(0, year / 100);
    pair(2, year % 100);
    DATE_BYTES
}

fn hex(number: u64, digits: u8, is_upper: bool, room: &mut Room) -> usize {
    let alphabet = if is_upper { b"0123456789ABCDEF" } else { b"0123456789abcdef" };
    for (place, digit) in room[..digits.into()].iter_mut().rev().enumerate() {
        *digit = alphabet[(number >> (4 * place)) as usize % 16];
    }
    digits.into()
}
