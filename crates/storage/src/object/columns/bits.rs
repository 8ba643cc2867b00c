//! A list of numbers in few bits each. Its reader must know how many there are.
//!
//! ```text
//! kind: 1 byte | base: zigzag varint
//! and unless all are the base:  scale: varint | least width: 1 byte | most width: 1 byte | four bits for each group | the groups
//! ```
//!
//! A number is the base, and the scale times its *distance*. A *group* is eight distances of one width, so it has that many bytes.

use tidelog_protocol::codec::{Malformed, put_varint, take_varint};

const CONSTANT: u8 = 0;
/// The base is the least.
const ABOVE: u8 = 1;
/// The distances are in zigzag form.
const AROUND: u8 = 2;

const GROUP: usize = 8;
/// A group's four bits are its width less the least. These stand for the most.
const WIDEST: u8 = 15;
/// A distance is moved as one word that begins at a whole byte. So one of more bits than this takes 64.
const MOST_SHIFTED_WIDTH: u8 = 56;
const GROUP_ROOM_BYTES: usize = 8 * GROUP + 8;
const MEDIAN_OF: usize = 15;

#[inline(always)]
pub fn zigzag(number: u64) -> u64 {
    number << 1 ^ (number.cast_signed() >> 63).cast_unsigned()
}

#[inline(always)]
pub fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

/// Appends them, unless there are none. It leaves other numbers in their place.
pub fn put(numbers: &mut [u64], out: &mut Vec<u8>) {
    let Some(&first) = numbers.first() else { return };
    if numbers.iter().all(|it| *it == first) {
        out.push(CONSTANT);
        return put_varint(zigzag(first), out);
    }
    let least = numbers.iter().fold(i64::MAX, |least, it| least.min(it.cast_signed())).cast_unsigned();
    numbers.iter_mut().for_each(|it| *it = it.wrapping_sub(least));
    let scale = common_divisor(numbers);
    if scale > 1 {
        numbers.iter_mut().for_each(|it| *it /= scale);
    }
    let middle = median(numbers.iter().step_by(numbers.len().div_ceil(MEDIAN_OF)).copied());
    let around = |number: u64| zigzag(number.wrapping_sub(middle));
    let (mut bits_above, mut bits_around) = (0, 0);
    for group in numbers.chunks(GROUP) {
        bits_above += usize::from(width_of(group.iter().copied()));
        bits_around += usize::from(width_of(group.iter().copied().map(around)));
    }
    let (kind, base) = if bits_around < bits_above {
        numbers.iter_mut().for_each(|it| *it = around(*it));
        (AROUND, least.wrapping_add(middle.wrapping_mul(scale)))
    } else {
        (ABOVE, least)
    };
    out.push(kind);
    put_varint(zigzag(base), out);
    put_varint(scale, out);
    put_distances(numbers, out);
}

fn put_distances(distances: &[u64], out: &mut Vec<u8>) {
    let widths = Vec::from_iter(distances.chunks(GROUP).map(|it| width_of(it.iter().copied())));
    let usual =
        median(widths.iter().step_by(widths.len().div_ceil(MEDIAN_OF)).map(|it| u64::from(*it))) as u8;
    let (least, most) = (usual.saturating_sub(WIDEST / 2), widths.iter().copied().max().unwrap_or(0));
    out.extend([least, most]);
    let code_of = |width: &u8| width.saturating_sub(least).min(WIDEST);
    out.extend(widths.chunks(2).map(|pair| code_of(&pair[0]) | pair.get(1).map_or(0, code_of) << 4));
    for (group, width) in distances.chunks(GROUP).zip(&widths) {
        let width = usize::from(width_by_code(code_of(width), least, most));
        let (mut room, mut bits, mut held, mut at) = ([0; GROUP_ROOM_BYTES], 0, 0, 0);
        for distance in group {
            held |= distance << bits;
            room[at..at + 8].copy_from_slice(&held.to_le_bytes());
            bits += width;
            (at, held, bits) = (at + bits / 8, held.checked_shr(bits as u32 & !7).unwrap_or(0), bits % 8);
        }
        let end = out.len() + at + usize::from(bits > 0);
        out.extend_from_slice(&room);
        out.truncate(end);
    }
}

/// Fills `numbers` from the front of `bytes`, and steps past them.
pub fn take(bytes: &mut &[u8], numbers: &mut [u64]) -> Result<(), Malformed> {
    if numbers.is_empty() {
        return Ok(());
    }
    let (kind, base) = (*bytes.split_off_first().ok_or(Malformed)?, unzigzag(take_varint(bytes)?));
    if kind == CONSTANT {
        numbers.fill(base);
        return Ok(());
    }
    let scale = take_varint(bytes)?;
    take_distances(bytes, numbers)?;
    match kind {
        ABOVE => {}
        AROUND => numbers.iter_mut().for_each(|it| *it = unzigzag(*it)),
        _ => return Err(Malformed),
    }
    if scale != 1 {
        numbers.iter_mut().for_each(|it| *it = it.wrapping_mul(scale));
    }
    numbers.iter_mut().for_each(|it| *it = it.wrapping_add(base));
    Ok(())
}

fn take_distances(bytes: &mut &[u8], distances: &mut [u64]) -> Result<(), Malformed> {
    let Some(&[least @ ..=64, most @ ..=64]) = bytes.split_off(..2) else { return Err(Malformed) };
    let codes = bytes.split_off(..distances.len().div_ceil(2 * GROUP)).ok_or(Malformed)?;
    for (place, group) in distances.chunks_mut(GROUP).enumerate() {
        let width = usize::from(width_by_code(codes[place / 2] >> (place % 2 * 4) & WIDEST, least, most));
        let mut padded;
        let room: &[u8; GROUP_ROOM_BYTES] = match bytes.first_chunk() {
            Some(room) => room,
            None => {
                padded = [0; _];
                padded[..bytes.len()].copy_from_slice(bytes);
                &padded
            }
        };
        let mask = u64::MAX.checked_shr(64 - width as u32).unwrap_or(0);
        let distance = |place: usize| {
            let word = room[place * width / 8 % 64..].first_chunk().expect("it is so long");
            u64::from_le_bytes(*word) >> (place * width % 8) & mask
        };
        match <&mut [u64; GROUP]>::try_from(&mut *group) {
            Ok(whole) => *whole = std::array::from_fn(distance),
            Err(_) => group.iter_mut().enumerate().for_each(|(place, it)| *it = distance(place)),
        }
        bytes.split_off(..(group.len() * width).div_ceil(8)).ok_or(Malformed)?;
    }
    Ok(())
}

#[inline(always)]
fn width_of(distances: impl Iterator<Item = u64>) -> u8 {
    (u64::BITS - distances.fold(0, |all, it| all | it).leading_zeros()) as u8
}

#[inline(always)]
fn width_by_code(code: u8, least: u8, most: u8) -> u8 {
    let width = if code == WIDEST { most } else { least + code };
    if width > MOST_SHIFTED_WIDTH { 64 } else { width }
}

/// Times that are whole seconds, say, have one of 1,000.
fn common_divisor(numbers: &[u64]) -> u64 {
    let mut divisor = 0;
    for mut number in numbers.iter().copied() {
        while divisor > 0 && !number.is_multiple_of(divisor) {
            (number, divisor) = (divisor, number % divisor);
        }
        divisor = if divisor == 0 { number } else { divisor };
        if divisor == 1 {
            break;
        }
    }
    divisor
}

/// Of the first few.
fn median(numbers: impl Iterator<Item = u64>) -> u64 {
    let mut sample = [0; MEDIAN_OF];
    let count = sample.iter_mut().zip(numbers).map(|(kept, number)| *kept = number).count();
    *sample[..count].select_nth_unstable(count / 2).1
}
