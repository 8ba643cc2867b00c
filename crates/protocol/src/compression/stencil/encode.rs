//! Choosing the steps. Any choice that gives the text is valid, so none of this is part of the format.

use super::runs::{FIRST_DECIMAL, Window};
use super::{AGAIN, BYTES, COPY, HEX, JUMP, MARK, MOST_DIGITS, PAIR, SLACK, VARINT, WIDTH, with_scratch};
use crate::codec::{for_varint, put_varint};

/// A shorter run of hexadecimal digits saves less than its step takes.
const LEAST_HEX: usize = 6;
/// A new reference must match for so many bytes.
const LEAST_MATCH: usize = 6;
const TABLE_BITS: u32 = 10;
/// A search takes longer strides after every so many misses, so that it soon gets through noise.
const MISSES_A_STRIDE: usize = 256;

/// Appends the packed form of `plain`.
pub(in crate::compression) fn encode(plain: &[u8], out: &mut Vec<u8>) {
    let room = plain.len() + SLACK;
    // No step takes over three bytes for each that it gives, counting a jump together with the copy that follows it.
    with_scratch(6 * room, |scratch| {
        let (text, rest) = scratch.split_at_mut(room);
        text[..plain.len()].copy_from_slice(plain);
        text[plain.len()..].fill(0);
        let (decimal, rest) = rest.split_at_mut(room);
        let (hex, steps) = rest.split_at_mut(room);
        let [decimal, hex, steps] =
            choose_steps(text, [decimal, hex, steps].map(|room| Column { room, len: 0 }));

        out.extend_from_slice(&MARK);
        put_varint(plain.len() as u64, out);
        decimal.put_halves(|pair| pair.wrapping_sub(u16::from_le_bytes([FIRST_DECIMAL; 2])), out);
        hex.put_halves(|pair| (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9, out);
        put_varint(steps.len as u64, out);
        out.extend_from_slice(&steps.room[..steps.len]);
    })
}

#[inline(never)]
fn choose_steps<'a>(text: &[u8], [mut decimal, mut hex, mut steps]: [Column<'a>; 3]) -> [Column<'a>; 3] {
    let (end, mut seen) = (text.len() - SLACK, [0; 1 << TABLE_BITS]);
    let (mut at, mut reference) = search(text, 0, &mut seen);
    steps.put_jump(&text[..at], at - reference);
    while at < end {
        let (ours, theirs) = (ahead(text, at), ahead(text, reference));
        let copied = window(ours, 0).equal_bits(window(theirs, 0)).trailing_ones() as usize;
        if copied >= WIDTH {
            let length = match_length(text, at, reference);
            steps.push(((length % WIDTH) as u8) << 4 | COPY);
            steps.put_varint(length / WIDTH);
            (at, reference) = (at + length, reference + length);
            continue;
        }
        (at, reference) = (at + copied, reference + copied);
        let (step, field, model) = ((copied as u8) << 4, window(ours, copied), window(theirs, copied));
        let is_in_step_after = |taken: usize, skipped: usize| {
            ours[copied + taken] == theirs[copied + skipped] && reference + skipped + WIDTH <= at + taken
        };

        // These bits do not wait for `copied`, which shortens the chain from one step to the next.
        let decimal_run = |bytes| {
            let bits = window(bytes, 0).decimal_bits() | window(bytes, WIDTH).decimal_bits() << WIDTH;
            (bits >> copied & 0xffff).trailing_ones() as usize
        };
        let (taken, skipped) = (decimal_run(ours), decimal_run(theirs));
        if is_in_step_after(taken, skipped) && !ours[copied + taken].is_ascii_lowercase() {
            let first = taken.min(MOST_DIGITS.into());
            // A second step must find the reference far enough back, and with no digit left to skip.
            if first == taken || skipped < WIDTH && reference + skipped + WIDTH <= at + first {
                steps.push(step | first as u8);
                if first < taken {
                    steps.push((taken - first) as u8);
                }
                decimal.put_short(&ours[copied..], taken);
                (at, reference) = (at + taken, reference + skipped);
                continue;
            }
        }

        let equal = field.equal_bits(model);
        let differing = (equal & equal >> 1 & equal >> 2).trailing_zeros() as usize;
        let (taken, skipped) = if differing <= 2 {
            steps.push(step | PAIR);
            steps.put_short(&ours[copied..], 2);
            (2, 2)
        } else if let digits @ LEAST_HEX.. = field.hex_run() {
            steps.push(step | HEX);
            let is_repeat = hex.len.checked_sub(digits).is_some_and(|last| {
                window(hex.room, last).equal_bits(field).trailing_ones() as usize >= digits
            });
            steps.push(digits as u8 | if is_repeat { AGAIN } else { 0 });
            hex.put_short(&ours[copied..], if is_repeat { 0 } else { digits });
            (digits, digits)
        } else if is_in_step_after(field.varint_run(), model.varint_run()) {
            steps.push(step | VARINT);
            steps.put_short(&ours[copied..], field.varint_run());
            (field.varint_run(), model.varint_run())
        } else if differing < WIDTH {
            steps.push(step | BYTES);
            steps.push(differing as u8);
            steps.put_short(&ours[copied..], differing);
            (differing, differing)
        } else {
            let start = at;
            (at, reference) = search(text, at, &mut seen);
            steps.push(step | JUMP);
            steps.put_jump(&text[start..at], at - reference);
            continue;
        };
        (at, reference) = (at + taken, reference + skipped);
    }
    [decimal, hex, steps]
}

/// The next place from `start` on that matches an earlier one, and that one. `seen` has the places that searches have passed.
#[inline(never)]
fn search(text: &[u8], start: usize, seen: &mut [u32; 1 << TABLE_BITS]) -> (usize, usize) {
    let word = |at: usize| {
        u64::from_le_bytes(*text[at..].first_chunk().expect("there is slack")) << (64 - 8 * LEAST_MATCH)
    };
    let (end, mut at, mut misses) = (text.len() - SLACK, start, 0);
    while at < end {
        let slot = &mut seen[(word(at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - TABLE_BITS)) as usize];
        let earlier = *slot as usize;
        // In a run of one byte, the place that is kept must be left to fall far enough behind.
        if word(earlier) != word(at) {
            *slot = at as u32;
        } else if earlier + WIDTH <= at {
            *slot = at as u32;
            return (at, earlier);
        }
        (at, misses) = (at + 1 + misses / MISSES_A_STRIDE, misses + 1);
    }
    (end.max(start), end.max(start))
}

#[inline(always)]
fn match_length(text: &[u8], at: usize, reference: usize) -> usize {
    let mut length = 0;
    loop {
        let run = window(text, at + length).equal_bits(window(text, reference + length)).trailing_ones();
        length += run as usize;
        if run < WIDTH as u32 || at + length + SLACK >= text.len() {
            return length;
        }
    }
}

/// All that one step looks at.
#[inline(always)]
fn ahead(text: &[u8], at: usize) -> &[u8; 3 * WIDTH] {
    text[at..at + 3 * WIDTH].try_into().expect("that is its length")
}

#[inline(always)]
fn window(text: &[u8], at: usize) -> Window {
    Window::of(text[at..at + WIDTH].try_into().expect("that is its length"))
}

/// One part of the packed form, as it is made.
struct Column<'a> {
    room: &'a mut [u8],
    len: usize,
}

impl Column<'_> {
    #[inline(always)]
    fn push(&mut self, byte: u8) {
        self.room[self.len] = byte;
        self.len += 1;
    }

    /// Appends the first `count` bytes. A copy of a fixed size takes no branch.
    #[inline(always)]
    fn put_short(&mut self, bytes: &[u8], count: usize) {
        self.room[self.len..self.len + WIDTH].copy_from_slice(&bytes[..WIDTH]);
        self.len += count;
    }

    #[inline(always)]
    fn put_varint(&mut self, number: usize) {
        for_varint(number as u64, |byte| self.push(byte));
    }

    #[inline(always)]
    fn put_jump(&mut self, bytes: &[u8], distance: usize) {
        self.put_varint(bytes.len());
        self.room[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
        self.put_varint(distance);
    }

    /// Appends its digits' values to `out`, two to a byte, after the count of those bytes. `values` works on two digits at once,
    /// since only so is the loop vectorized.
    #[inline(always)]
    fn put_halves(mut self, values: impl Fn(u16) -> u16, out: &mut Vec<u8>) {
        self.push(b'0');
        let (pairs, _) = self.room[..self.len].as_chunks::<2>();
        put_varint(pairs.len() as u64, out);
        out.extend(
            pairs.iter().map(|pair| values(u16::from_le_bytes(*pair))).map(|both| (both | both >> 4) as u8),
        );
    }
}
