//! From a shape and a row back to the value. Stored data depends on every byte that this prints.

use std::slice;

use crate::digits::{self, TENS, each};
use crate::field::{DATE_BYTES, DATE_PARTS, FIRST_YEAR, Field, STYLE_RADIX};
use crate::row::ShortRow;
use crate::shape::{Step, TEXT_BYTES};
use crate::{Cells, Row, Shape};

/// Text and digits are written in whole words, so a field may write this far, however short it is.
const ROOM_BYTES: usize = 64;

type Room = [u8; ROOM_BYTES];
/// For a step's text, a sign and its field.
type StepRoom = [u8; TEXT_BYTES + 1 + ROOM_BYTES];

impl Shape {
    /// Appends the value that has this key and this row.
    pub fn print(&self, key: &[u8], row: &[u8], out: &mut Vec<u8>) {
        match ShortRow::new(row, &mut [0; _]) {
            Some(row) => self.print_cells(key, row, out),
            None => self.print_cells(key, Row::new(row), out),
        }
    }

    /// The same, for cells from anywhere.
    #[inline]
    pub fn print_cells<'a>(&self, key: &[u8], mut cells: impl Cells<'a>, out: &mut Vec<u8>) {
        let mut to = out.len();
        out.resize(to + self.most_bytes(key.len(), 0) + size_of::<StepRoom>(), 0);
        let mut steps = self.steps().iter();
        // Most fields are decimals. A loop of their own has all that it needs in registers.
        while let Some(step) = print_decimals(&mut steps, &mut cells, out, &mut to) {
            to += print_field(step.field, key, &mut cells, out, to);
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

/// Prints steps at `to` while their fields are decimals. Of the first other step it prints only the text, and gives it.
#[inline(always)]
fn print_decimals<'a, 's>(
    steps: &mut slice::Iter<'s, Step>,
    cells: &mut impl Cells<'a>,
    out: &mut [u8],
    to: &mut usize,
) -> Option<&'s Step> {
    let mut rest = &mut out[*to..];
    let all_bytes = *to + rest.len();
    let other = loop {
        let Some(step) = steps.next() else { break None };
        let room: &mut StepRoom = rest.first_chunk_mut().expect("the shape's bound leaves room");
        room[..TEXT_BYTES + 1].copy_from_slice(&step.text);
        let text_bytes = step.text_bytes();
        // The step's text is followed by a minus sign, which the digits of a positive number overwrite.
        let mut next = || {
            let signed = cells.number();
            (text_bytes + (signed & 1) as usize, signed >> 1)
        };
        let (at, bytes) = match step.field {
            Field::Decimal { places } => {
                let (at, size) = next();
                (at, unsigned(size, places.into(), &mut room[at..]))
            }
            Field::Trimmed { least, places: places @ 1..8 } => {
                let (at, size) = next();
                (at, with_places(size, (least.into(), places.into()), &mut room[at..]))
            }
            _ => {
                rest = &mut rest[text_bytes..];
                break Some(step);
            }
        };
        rest = &mut rest[at + (bytes & 63)..];
    };
    *to = all_bytes - rest.len();
    other
}

/// Prints any field at `to`, and gives its length.
#[inline(always)]
fn print_field<'a>(
    field: Field,
    key: &[u8],
    cells: &mut impl Cells<'a>,
    out: &mut Vec<u8>,
    to: usize,
) -> usize {
    let room: &mut Room = out[to..].first_chunk_mut().expect("the shape's bound leaves room");
    match field {
        Field::Decimal { places } => decimal(cells.number(), places.into(), room),
        Field::None => 0,
        Field::Key => {
            out[to..to + key.len()].copy_from_slice(key);
            key.len()
        }
        Field::Text | Field::Counted => {
            let bytes = cells.bytes();
            let lead = if field == Field::Counted { varint(bytes.len() as u64, room) } else { 0 };
            out.resize(out.len() + bytes.len(), 0);
            out[to + lead..][..bytes.len()].copy_from_slice(bytes);
            lead + bytes.len()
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
        Field::Hex { digits, is_upper } => hex(cells.fixed(digits.div_ceil(2)), digits, is_upper, room),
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
fn write(room: &mut [u8], at: usize, word: u64) {
    // The mask spares a check of the bounds.
    room[at & 31..][..8].copy_from_slice(&word.to_le_bytes());
}

#[inline(never)]
fn decimal(signed: u64, places: usize, room: &mut Room) -> usize {
    let sign = (signed & 1) as usize;
    room[0] = b'-';
    sign + unsigned(signed >> 1, places, &mut room[sign..])
}

/// Writes a decimal without its sign, and gives its length.
#[inline(always)]
fn unsigned(size: u64, places: usize, room: &mut [u8]) -> usize {
    // The usual numbers of places have their own copies, in which the shifts are constants.
    match places {
        0 => with_places(size, (0, 0), room),
        1 => with_places(size, (1, 1), room),
        2 => with_places(size, (2, 2), room),
        3..8 => with_places(size, (places, places), room),
        _ => any_decimal(size << 1, digits_of(size << 1, places), places, room),
    }
}

/// The same with under eight places, whose trailing zeros are left out down to the `least`.
#[inline(always)]
fn with_places(size: u64, (least, places): (usize, usize), room: &mut [u8]) -> usize {
    // Each gives the count of its digits, and the text from the one before the point on.
    let (count, last) = if places <= 2 && size < TENS[4] {
        without_zeros(digits::spread_four(size as u32).into(), (4, places), room)
    } else if size < TENS[8] {
        without_zeros(digits::spread(size), (8, places), room)
    } else if size < TENS[16] {
        let (count, _) = without_zeros(digits::spread(size / TENS[8]), (8, 0), room);
        let text = digits::spread(size % TENS[8]) | each(b'0');
        write(room, count, text);
        (count + 8, text >> (56 - 8 * places))
    } else {
        let (signed, places) = trim(size << 1, least as u8, places as u8);
        return any_decimal(signed, digits_of(signed, places), places, room);
    };
    if places == 0 {
        return count;
    }
    // The point takes the place of the digit before it, in a word that is written one byte later.
    write(room, count - places, last & !0xff | u64::from(b'.'));
    if least == places {
        return count + 1;
    }
    // The text has nothing after its last digit, so the highest that is not a zero is the last to keep.
    let kept = (last & each(0x0f) | 1 << (8 * least)).ilog2() as usize / 8;
    count - places + kept + usize::from(kept > 0)
}

/// Writes a word that has so many digits as `values`, but for its needless zeros.
#[inline(always)]
fn without_zeros(values: u64, (digits, places): (usize, usize), room: &mut [u8]) -> (usize, u64) {
    let (text, before_point) = (values | each(b'0') >> (64 - 8 * digits), 8 * (digits - 1 - places));
    let zero_bits = (values | 1 << before_point).trailing_zeros() as usize & 56;
    write(room, 0, text >> zero_bits);
    (digits - zero_bits / 8, text >> before_point)
}

#[inline(never)]
fn any_decimal(signed: u64, digits: usize, places: usize, room: &mut [u8]) -> usize {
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
