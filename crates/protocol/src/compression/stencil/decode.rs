//! Following the steps. Each takes a bounded time for each byte that it reads or gives.

use super::runs::{FIRST_DECIMAL, Window};
use super::{AGAIN, BYTES, COPY, HEX, JUMP, MOST_DIGITS, PAIR, Parts, SLACK, VARINT, WIDTH, with_scratch};
use crate::codec::{Malformed, take_field, take_varint};

/// Appends the text, whose size the caller has bounded. After a failure, what follows the old end of `out` means nothing.
pub(in crate::compression) fn decode(parts: &Parts<'_>, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let sizes = [2 * parts.decimal.len(), 2 * parts.hex.len(), parts.steps.len()].map(|bytes| bytes + WIDTH);
    with_scratch(sizes.iter().sum(), |scratch| {
        let (decimal, rest) = scratch.split_at_mut(sizes[0]);
        let (hex, steps) = rest.split_at_mut(sizes[1]);
        spread(parts.decimal, |value| FIRST_DECIMAL + value, decimal);
        spread(parts.hex, |value| value + if value < 10 { b'0' } else { b'a' - 10 }, hex);
        steps[..parts.steps.len()].copy_from_slice(parts.steps);

        let start = out.len();
        out.resize(start + parts.plain_bytes + SLACK, 0);
        follow_steps([decimal, hex, steps], &mut out[start..]).ok_or(Malformed)?;
        out.truncate(start + parts.plain_bytes);
        Ok(())
    })
}

#[inline(always)]
fn spread(halves: &[u8], digit: impl Fn(u8) -> u8, digits: &mut [u8]) {
    for (pair, byte) in digits.as_chunks_mut().0.iter_mut().zip(halves) {
        *pair = [digit(byte & 15), digit(byte >> 4)];
    }
}

/// Each part ends with [`WIDTH`] bytes of any content. It fails unless exactly those are left, so the text has none of them.
#[inline(never)]
fn follow_steps([mut decimal, mut hex, mut steps]: [&[u8]; 3], text: &mut [u8]) -> Option<()> {
    let (end, all_hex) = (text.len() - SLACK, hex);
    let (mut at, mut reference);
    (at, reference, steps) = jump(steps, text, 0)?;
    while at < end {
        let step = *steps.split_off_first()?;
        let (copied, kind) = (usize::from(step >> 4), step & 15);
        if reference + WIDTH > at {
            return None;
        }
        copy(text, reference, at)?;
        (at, reference) = (at + copied, reference + copied);
        let model = Window::of(text.get(reference..reference + WIDTH)?.first_chunk()?);
        let mut put = |part: &mut &[u8], count: usize| {
            text.get_mut(at..at + WIDTH)?.copy_from_slice(part.get(..WIDTH).filter(|_| count <= WIDTH)?);
            *part = &part[count..];
            Some(count)
        };
        if kind <= MOST_DIGITS {
            (at, reference) = (at + put(&mut decimal, kind.into())?, reference + model.decimal_run());
            continue;
        }
        let (taken, skipped) = match kind {
            PAIR => (put(&mut steps, 2)?, 2),
            VARINT => {
                let count = Window::of(steps.first_chunk()?).varint_run();
                (put(&mut steps, count)?, model.varint_run())
            }
            HEX => {
                let byte = *steps.split_off_first()?;
                let count = usize::from(byte & !AGAIN);
                if byte >= AGAIN {
                    hex = &all_hex[all_hex.len().checked_sub(hex.len() + count)?..];
                }
                (put(&mut hex, count)?, count)
            }
            BYTES => {
                let count = usize::from(*steps.split_off_first()?);
                (put(&mut steps, count)?, count)
            }
            JUMP => {
                (at, reference, steps) = jump(steps, text, at)?;
                continue;
            }
            _ => {
                debug_assert_eq!(kind, COPY);
                let length;
                (length, steps) = copy_more(steps, text, reference, at)?;
                (length, length)
            }
        };
        (at, reference) = (at + taken, reference + skipped);
    }
    [decimal, hex, steps].iter().all(|part| (WIDTH..=WIDTH + 1).contains(&part.len())).then_some(())
}

#[inline(always)]
fn copy(text: &mut [u8], from: usize, to: usize) -> Option<()> {
    let bytes: [u8; WIDTH] = *text.get(from..from + WIDTH)?.first_chunk()?;
    text.get_mut(to..to + WIDTH)?.copy_from_slice(&bytes);
    Some(())
}

/// Gives how much it has copied, and the steps that are left.
#[inline(never)]
fn copy_more<'a>(mut steps: &'a [u8], text: &mut [u8], from: usize, to: usize) -> Option<(usize, &'a [u8])> {
    let length = usize::try_from(take_varint(&mut steps).ok()?).ok()?.checked_mul(WIDTH)?;
    (0..length).step_by(WIDTH).try_for_each(|done| copy(text, from + done, to + done))?;
    Some((length, steps))
}

/// Gives the place after the bytes that it has put, the new reference, and the steps that are left.
#[inline(never)]
fn jump<'a>(mut steps: &'a [u8], text: &mut [u8], at: usize) -> Option<(usize, usize, &'a [u8])> {
    let bytes = take_field(&mut steps).ok()?;
    text.get_mut(at..at + bytes.len())?.copy_from_slice(bytes);
    let (at, distance) = (at + bytes.len(), usize::try_from(take_varint(&mut steps).ok()?).ok()?);
    Some((at, at.checked_sub(distance)?, steps))
}
