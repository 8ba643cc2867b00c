//! From a shape and a value to its row. Each field takes only text that it would print again, so a row that is made is exact.

use std::num::NonZeroU64;
use std::slice;

use crate::Shape;
use crate::digits::{self, TENS, each};
use crate::field::{DATE_BYTES, DATE_PARTS, FIRST_YEAR, Field, STYLE_RADIX};
use crate::row::{NUMBER_BYTES, write_number};
use crate::shape::{Step, TEXT_BYTES};

/// A field is read in whole words, which may go so far past the value's end.
const PADDING_BYTES: usize = 64;
/// A loose decimal has two numbers.
const MOST_FIELD_BYTES: usize = 2 * NUMBER_BYTES;

type Window = [u8; PADDING_BYTES - TEXT_BYTES - 1];

/// A copy of a value with zeros after it, and room for its row.
#[derive(Debug, Default)]
pub(crate) struct Fitter {
    padded: Vec<u8>,
    row: Vec<u8>,
}

/// A decimal as it is written.
#[derive(Clone, Copy)]
pub(crate) struct Decimal {
    pub bytes: usize,
    signed: u64,
    /// Those that lead, and are needless.
    pub zeros: usize,
    pub places: usize,
}

impl Fitter {
    #[inline]
    pub fn load(&mut self, value: &[u8]) {
        self.padded.clear();
        self.padded.extend_from_slice(value);
        self.padded.extend_from_slice(&[0; PADDING_BYTES]);
    }

    #[inline]
    pub fn value(&self) -> &[u8] {
        &self.padded[..self.padded.len() - PADDING_BYTES]
    }

    /// The row that was last made, which has this length.
    #[inline]
    pub fn row(&self, bytes: usize) -> &[u8] {
        &self.row[..bytes]
    }

    /// Makes the value's row and gives its length, if the value has this shape.
    pub fn fit(&mut self, shape: &Shape, key: &[u8]) -> Option<usize> {
        self.fit_steps(shape.steps(), key, 0)
            .filter(|(end, _)| *end == self.value().len())
            .map(|(_, bytes)| bytes)
    }

    /// Where a field that begins at `at` would end.
    pub fn end_of(&mut self, field: Field, key: &[u8], at: usize) -> Option<usize> {
        self.fit_steps(&[Step::new(&[], field)], key, at).map(|(end, _)| end)
    }

    /// Gives where the steps end in the value, and the length of their row.
    fn fit_steps(&mut self, steps: &[Step], key: &[u8], mut at: usize) -> Option<(usize, usize)> {
        let most_row_bytes = self.padded.len() + MOST_FIELD_BYTES * steps.len();
        if self.row.len() < most_row_bytes {
            self.row.resize(most_row_bytes, 0);
        }
        let (padded, row, mut to) = (&self.padded[..], &mut self.row[..], 0);
        let value = &padded[..padded.len() - PADDING_BYTES];
        let put = |row: &mut [u8], to: usize, number| {
            to + write_number(number, row[to..].first_chunk_mut().expect("there is room"))
        };
        let mut steps = steps.iter();
        loop {
            (at, to) = fit_short_decimals(&mut steps, (padded, at), (row, to));
            let Some(step) = steps.next() else { return Some((at, to)) };
            let window = after_text(step, padded.get(at..)?)?;
            at += step.text_bytes();
            let (bytes, number) = match step.field {
                Field::Decimal { places } => decimal(window, places.into())?,
                Field::None => continue,
                Field::Key => {
                    at += value.get(at..)?.starts_with(key).then_some(key.len())?;
                    continue;
                }
                Field::Text | Field::Counted => {
                    let rest = value.get(at..)?;
                    let (lead, text) = match step.field {
                        Field::Text => (0, &rest[..text_before(rest, steps.as_slice().first())?]),
                        _ => counted(rest)?,
                    };
                    to = put(row, to, text.len() as u64);
                    row[to..to + text.len()].copy_from_slice(text);
                    (at, to) = (at + lead + text.len(), to + text.len());
                    continue;
                }
                Field::Fixed { bytes } => {
                    row[to..to + 8].copy_from_slice(&window[..8]);
                    (at, to) = (at + usize::from(bytes), to + usize::from(bytes));
                    continue;
                }
                Field::Hex { digits, is_upper } => {
                    row[to..to + 8].copy_from_slice(&hex(&window[..digits.into()], is_upper)?.to_le_bytes());
                    (at, to) = (at + usize::from(digits), to + usize::from(digits.div_ceil(2)));
                    continue;
                }
                Field::Trimmed { least, places } => trimmed(window, least.into(), places.into())?,
                Field::Loose => {
                    let found = Decimal::at(window, true)?;
                    to = put(row, to, (found.zeros * STYLE_RADIX + found.places) as u64);
                    (found.bytes, found.signed)
                }
                Field::Padded { width } => {
                    let found = Decimal::at(window, false)?;
                    let digits = found.bytes - (found.signed & 1) as usize;
                    (digits == (digits - found.zeros).max(width.into()))
                        .then_some((found.bytes, found.signed))?
                }
                Field::Boolean => boolean(window)?,
                Field::Date { separator } => (DATE_BYTES, date(window).filter(|_| window[10] == separator)?),
                Field::Varint => varint(window)?,
            };
            (at, to) = (at + bytes, put(row, to, number));
        }
    }
}

/// What follows a step's text, if `ahead` begins with that.
#[inline(always)]
fn after_text<'a>(step: &Step, ahead: &'a [u8]) -> Option<&'a Window> {
    let ahead: &[u8; PADDING_BYTES] = ahead.first_chunk()?;
    let differences = u128::from_le_bytes(*ahead.first_chunk()?) ^ u128::from_le_bytes(step.text);
    (differences & TEXT_MASKS[step.text_bytes()] == 0).then(|| ahead[step.text_bytes()..].first_chunk())?
}

const TEXT_MASKS: [u128; TEXT_BYTES + 1] = {
    let (mut masks, mut bytes) = ([0; _], 0);
    while bytes < TEXT_BYTES + 1 {
        masks[bytes] = (1 << (8 * bytes)) - 1;
        bytes += 1;
    }
    masks
};

/// Takes steps while they are decimals that [fit a word](short_decimal), and gives the new places in the value and the row.
/// Most fields are such, and a loop of their own has all that it needs in registers.
#[inline(always)]
fn fit_short_decimals(
    steps: &mut slice::Iter<'_, Step>,
    (padded, at): (&[u8], usize),
    (row, mut to): (&mut [u8], usize),
) -> (usize, usize) {
    let (Some(mut ahead), mut rest) = (padded.get(at..), steps.as_slice()) else { return (at, to) };
    while let [step @ Step { field: Field::Decimal { places }, .. }, later @ ..] = rest
        && let Some(window) = after_text(step, ahead)
        && let Some((bytes, size)) = short_decimal(window, usize::from(*places))
    {
        to += write_number(size << 1, row[to..].first_chunk_mut().expect("there is room"));
        (ahead, rest) = (&ahead[step.text_bytes() + bytes..], later);
    }
    *steps = rest.iter();
    (padded.len() - ahead.len(), to)
}

/// The length and the size of a decimal with so many places, if it has no sign, under eight digits before its point and up to
/// eight in all.
#[inline(always)]
fn short_decimal(window: &Window, places: usize) -> Option<(usize, u64)> {
    let values = word(window, 0) ^ each(b'0');
    let others = NonZeroU64::new(digits::others(values))?;
    let whole = others.trailing_zeros() as usize / 8;
    // The first byte is a zero, and the second is a digit too.
    let has_needless_zero = values & 0xff | others.get() & 0x8000 == 0;
    if whole == 0 || has_needless_zero {
        return None;
    } else if places == 0 {
        return Some((whole, digits::joined(values << (64 - 8 * whole))));
    }
    let count = whole + places;
    if count > 8 || window[whole] != b'.' {
        return None;
    }
    let (later, of_whole) = (word(window, 1) ^ each(b'0'), TEXT_MASKS[whole] as u64);
    let values = (later ^ (later ^ values) & of_whole) << (64 - 8 * count);
    (digits::others(values) == 0).then(|| (count + 1, digits::joined(values)))
}

/// The length and the signed number of a trimmed decimal that has under eight digits on each side of its point.
/// No branch depends on its sign or its places, which cannot be foreseen.
#[inline(always)]
fn short_trimmed(window: &Window, least: usize, places: usize) -> Option<(usize, u64)> {
    let sign = usize::from(window[0] == b'-');
    let text = word(window, sign);
    let whole = digits::leading(text);
    let has_needless_zero = (text as u8 == b'0') & (whole > 1);
    if !(1..8).contains(&whole) || !(1..8).contains(&places) || has_needless_zero {
        return None;
    }
    let fraction = word(window, sign + whole + 1);
    let found = digits::leading(fraction) * usize::from(window[sign + whole] == b'.');
    let bytes = sign + whole + found + usize::from(found > 0);
    if !(least..=places).contains(&found) || (found > least) & (window[bytes - 1] == b'0') {
        return None;
    }
    let fraction = digits::value(fraction & TEXT_MASKS[found] as u64, places);
    Some((bytes, (digits::value(text, whole) * TENS[places] + fraction) << 1 | sign as u64))
}

#[inline(always)]
fn word(window: &Window, at: usize) -> u64 {
    // The mask spares a check of the bounds.
    u64::from_le_bytes(*window[at & 31..].first_chunk().expect("it is so long"))
}

/// The length and the value of the 1 to 15 digits at `at`, unless they have a needless zero.
#[inline(always)]
fn short_whole(window: &Window, at: usize) -> Option<(usize, u64)> {
    let first = word(window, at);
    let count = digits::leading(first);
    if count == 0 || (first as u8 == b'0') & (count > 1) {
        return None;
    }
    if count < 8 {
        return Some((count, digits::value(first, count)));
    }
    let second = word(window, at + 8);
    match digits::leading(second) {
        0 => Some((8, digits::value(first, 8))),
        8 => None,
        more => Some((8 + more, digits::value(first, 8) * TENS[more] + digits::value(second, more))),
    }
}

/// The length and the signed number of a decimal with so many places.
#[inline(always)]
fn decimal(window: &Window, places: usize) -> Option<(usize, u64)> {
    let sign = usize::from(window[0] == b'-');
    match short_whole(window, sign) {
        Some((count, whole)) if places == 0 => Some((sign + count, whole << 1 | sign as u64)),
        Some((count @ ..=10, whole)) if places <= 8 => {
            let (point, fraction) = (sign + count, word(window, sign + count + 1));
            let size = whole * TENS[places] + digits::value(fraction, places);
            (window[point] == b'.' && digits::leading(fraction) >= places)
                .then_some((point + 1 + places, size << 1 | sign as u64))
        }
        _ => Decimal::at(window, places > 0)
            .filter(|it| (it.zeros, it.places) == (0, places))
            .map(|it| (it.bytes, it.signed)),
    }
}

/// Inlined, it would take registers from the loop over other decimals.
#[inline(never)]
fn trimmed(window: &Window, least: usize, places: usize) -> Option<(usize, u64)> {
    short_trimmed(window, least, places).or_else(|| any_trimmed(window, least, places))
}

#[cold]
fn any_trimmed(window: &Window, least: usize, places: usize) -> Option<(usize, u64)> {
    let found =
        Decimal::at(window, true).filter(|it| it.zeros == 0 && (least..=places).contains(&it.places))?;
    let size = (found.signed & !1).checked_mul(TENS[places - found.places])?;
    (found.places == least || window[found.bytes - 1] != b'0')
        .then_some((found.bytes, size | found.signed & 1))
}

impl Decimal {
    /// The one that `text` begins with, if a loose field can hold it.
    #[inline]
    pub fn at(text: &[u8], may_have_places: bool) -> Option<Self> {
        let (sign, mut size) = (usize::from(*text.first()? == b'-'), 0);
        let point = run(text, sign, &mut size).filter(|end| *end > sign)?;
        let zeros = text[sign..point - 1].iter().take_while(|it| **it == b'0').count();
        let has_places = may_have_places && matches!(text[point..], [b'.', b'0'..=b'9', ..]);
        let bytes = if has_places { run(text, point + 1, &mut size)? } else { point };
        let (signed, places) = (size.checked_mul(2)? | sign as u64, (bytes - point).saturating_sub(1));
        (zeros < 8 && places < STYLE_RADIX).then_some(Self { bytes, signed, zeros, places })
    }
}

/// Appends the digits at `at` to `size`, and gives their end.
#[inline(always)]
fn run(text: &[u8], mut at: usize, size: &mut u64) -> Option<usize> {
    loop {
        let rest = &text[at..];
        let short = || rest.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
        let word = rest.first_chunk().map_or_else(short, |it| u64::from_le_bytes(*it));
        let count = digits::leading(word);
        if count > 0 {
            *size = size.checked_mul(TENS[count])?.checked_add(digits::value(word, count))?;
        }
        at += count;
        if count < 8 {
            return Some(at);
        }
    }
}

/// How much of `rest` comes before the next step's text. An escaped quote does not end it.
fn text_before(rest: &[u8], next: Option<&Step>) -> Option<usize> {
    match next.map(|it| &it.text[..it.text_bytes()]) {
        None => Some(rest.len()),
        Some([]) => Some(word_bytes(rest)),
        Some([b'"', ..]) => quoted_bytes(rest),
        Some([end, ..]) => rest.iter().position(|it| it == end),
    }
}

pub(crate) fn word_bytes(text: &[u8]) -> usize {
    text.iter().take_while(|it| it.is_ascii_alphanumeric()).count()
}

/// How much of `text` comes before the quote that ends a string.
pub(crate) fn quoted_bytes(text: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        at += text.get(at..)?.iter().position(|it| matches!(it, b'"' | b'\\'))?;
        if text[at] == b'"' {
            return Some(at);
        }
        at += 2;
    }
}

pub(crate) fn boolean(text: &[u8]) -> Option<(usize, u64)> {
    if text.starts_with(b"true") { Some((4, 1)) } else { text.starts_with(b"false").then_some((5, 0)) }
}

pub(crate) fn date(text: &[u8]) -> Option<u64> {
    let text: &[u8; DATE_BYTES] =
        text.first_chunk().filter(|it| [it[4], it[7], it[13], it[16]] == *b"--::")?;
    let pair = |at: usize, radix: u64| {
        let [tens, ones] = [text[at], text[at + 1]].map(|it| u64::from(it.wrapping_sub(b'0')));
        Some(10 * tens + ones).filter(|it| ones < 10 && *it < radix)
    };
    let year = (100 * pair(0, 100)? + pair(2, 100)? + 10_000 - FIRST_YEAR) % 10_000;
    DATE_PARTS.into_iter().try_fold(year, |number, (at, radix)| Some(number * radix + pair(at, radix)?))
}

/// The value of the last 16 digits.
#[inline]
pub(crate) fn hex(digits: &[u8], is_upper: bool) -> Option<u64> {
    let (first_letter, mut number, mut are_digits) = (if is_upper { b'A' } else { b'a' }, 0, true);
    for digit in digits {
        are_digits &= digit.is_ascii_digit() | (digit.wrapping_sub(first_letter) < 6);
        number = number << 4 | u64::from((digit & 15) + 9 * (digit >> 6));
    }
    are_digits.then_some(number)
}

/// The length and the value of protobuf's varint, if it is in its shortest form.
#[inline]
pub(crate) fn varint(text: &[u8]) -> Option<(usize, u64)> {
    let mut number = 0;
    for (place, byte) in text.iter().take(10).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * place);
        if *byte < 0x80 {
            return (place == 0 || *byte > 0 && (place < 9 || *byte == 1)).then_some((place + 1, number));
        }
    }
    None
}

/// The length of such a count, and the bytes that it counts.
pub(crate) fn counted(text: &[u8]) -> Option<(usize, &[u8])> {
    let (lead, count) = varint(text)?;
    Some((lead, text[lead..].get(..count.try_into().ok()?)?))
}

#[test]
fn a_short_trimmed_decimal_is_cut_as_any_other() {
    const SIGNS: &[u8] = b"-.019,";
    let (mut window, mut taken): (Window, _) = ([0; _], 0);
    for number in 0..SIGNS.len().pow(6) {
        for (at, byte) in window[..6].iter_mut().enumerate() {
            *byte = SIGNS[number / SIGNS.len().pow(at as u32) % SIGNS.len()];
        }
        for (least, places) in [(0, 1), (1, 1), (0, 3), (1, 3), (1, 7)] {
            let short = short_trimmed(&window, least, places);
            assert_eq!(short, any_trimmed(&window, least, places), "{}", window.escape_ascii());
            taken += usize::from(short.is_some());
        }
    }
    assert!(taken > 10_000);
}
