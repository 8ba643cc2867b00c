//! How values become bytes, on the wire and on disk alike.
//!
//! Structured values are [postcard](https://postcard.jamesmunns.com/wire-format), which is positional:
//! a type's bytes never change. Enums may gain variants at the end, and [some structs](numbered) may gain fields, for use from
//! a new [`Version`](crate::Version) on.

pub mod numbered;
pub mod shared;
pub mod stored;

use serde::{Deserialize, Serialize};

/// Bytes that do not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// The bytes of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the bytes of `value` to `out`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(out))
        .expect("every type that we encode has a known length");
}

/// How many bytes `value` would take.
pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("every type that we encode has a known length")
}

/// The value that is exactly `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Malformed> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(Malformed) }
}

/// Decodes one value from the front of `bytes`, and steps past it.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    *bytes = rest;
    Ok(value)
}

/// Appends what [`encode_into`] would for an integer. This and [`take_varint`] are for what is done for every record.
#[inline(always)]
pub fn put_varint(number: u64, out: &mut Vec<u8>) {
    // Whether a number takes one byte or two can seldom be foreseen, so no branch depends on that.
    if number < 1 << 14 && out.capacity() - out.len() >= 2 {
        let is_long = number >= 0x80;
        out.extend_from_slice(&[number as u8 | u8::from(is_long) << 7, (number >> 7) as u8]);
        out.truncate(out.len() - usize::from(!is_long));
    } else {
        put_long_varint(number, out);
    }
}

/// How many bytes that takes.
#[inline(always)]
pub fn varint_bytes(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// Gives the varint that `out` ends with a needless zero byte. That is a flag which leaves its value as it is.
#[inline]
pub fn pad_varint(out: &mut Vec<u8>) {
    *out.last_mut().expect("it ends with a varint") |= 0x80;
    out.push(0);
}

/// Whether this varint has been [padded](pad_varint).
#[inline(always)]
pub fn is_padded(varint: &[u8]) -> bool {
    matches!(varint, [_, .., 0])
}

#[inline]
fn put_long_varint(number: u64, out: &mut Vec<u8>) {
    if number >= 1 << 56 || out.capacity() - out.len() < size_of::<u64>() {
        return for_varint(number, |byte| out.push(byte));
    }
    // Each step opens a gap in the middle of every group of bits.
    let bits = number & 0x0000_0000_0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x0fff_c000_0fff_c000) << 2;
    let bits = bits & 0x007f_007f_007f_007f | (bits & 0x3f80_3f80_3f80_3f80) << 1;
    let unused_bytes = (bits | 1).leading_zeros() as usize / 8;
    out.extend_from_slice(&(bits | 0x0080_8080_8080_8080 >> (8 * unused_bytes)).to_le_bytes());
    out.truncate(out.len() - unused_bytes);
}

/// Gives each of those bytes to `put`.
#[inline]
fn for_varint(mut number: u64, mut put: impl FnMut(u8)) {
    while number >= 0x80 {
        put(number as u8 | 0x80);
        number >>= 7;
    }
    put(number as u8);
}

/// A few varints on the stack, for a buffer that is slow to take them a byte at a time. They must fit `BYTES`, with one to spare
/// after a short one.
pub(crate) struct Varints<const BYTES: usize> {
    bytes: [u8; BYTES],
    len: usize,
}

impl<const BYTES: usize> Varints<BYTES> {
    #[inline(always)]
    pub fn new() -> Self {
        Self { bytes: [0; BYTES], len: 0 }
    }

    #[inline(always)]
    pub fn put(&mut self, number: u64) {
        if number < 1 << 14 {
            let is_long = number >= 0x80;
            self.bytes[self.len..][..2]
                .copy_from_slice(&[number as u8 | u8::from(is_long) << 7, (number >> 7) as u8]);
            self.len += 1 + usize::from(is_long);
        } else {
            for_varint(number, |byte| (self.bytes[self.len], self.len) = (byte, self.len + 1));
        }
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// The same as [`take`], for an integer.
#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let number;
    (number, *bytes) = match **bytes {
        [low @ ..0x80, ref rest @ ..] => (u64::from(low), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
        [low, middle, high @ ..0x80, ref rest @ ..] => {
            (u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7 | u64::from(high) << 14, rest)
        }
        _ => take_long_varint(bytes)?,
    };
    Ok(number)
}

/// The same, for a number that is as likely to take two bytes as one. No branch depends on which, but all that follows must wait to know.
#[inline(always)]
pub fn take_scattered_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    match **bytes {
        [low, high, ..] if low & high < 0x80 => {
            let more = low >> 7;
            *bytes = &bytes[1 + usize::from(more)..];
            Ok(u64::from(low & 0x7f) | u64::from(high & more.wrapping_neg()) << 7)
        }
        _ => take_varint(bytes),
    }
}

/// Every batch has one, in its stream's id.
#[inline]
fn take_long_varint(mut bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let word = bytes.first_chunk().map_or(u64::MAX, |it| u64::from_le_bytes(*it));
    let ends = !word & 0x8080_8080_8080_8080;
    if ends == 0 {
        return Ok((take(&mut bytes)?, bytes));
    }
    // Each step closes the gaps within pairs of groups of bits.
    let bits = word & (ends ^ (ends - 1));
    let bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
    let bits = bits & 0x0000_0000_0fff_ffff | (bits & 0x0fff_ffff_0000_0000) >> 4;
    Ok((bits, &bytes[ends.trailing_zeros() as usize / 8 + 1..]))
}

/// Takes an unsigned and a signed number, as stored records have for their offsets and times.
#[inline(always)]
pub fn take_steps(bytes: &mut &[u8]) -> Result<(u64, i64), Malformed> {
    let (unsigned, zigzag) = (take_varint(bytes)?, take_varint(bytes)?);
    Ok((unsigned, (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))
}

/// Takes a byte string, which its length comes before.
#[inline(always)]
pub fn take_field<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let length = usize::try_from(take_varint(bytes)?).map_err(|_| Malformed)?;
    let field;
    (field, *bytes) = bytes.split_at_checked(length).ok_or(Malformed)?;
    Ok(field)
}

/// For `#[serde(with)]`: a vector of bytes as one byte string, and not byte by byte.
pub mod byte_string {
    use serde::{Deserialize, Deserializer, Serializer};

    /// Writes them in one go.
    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    /// Reads them in one go.
    pub fn deserialize<'de, D: Deserializer<'de>, T: From<&'de [u8]>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        <&[u8]>::deserialize(deserializer).map(T::from)
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Most varints are a byte or two, which is not worth a call of `memcpy`.
#[inline]
pub(crate) fn append(bytes: &[u8], out: &mut Vec<u8>) {
    match *bytes {
        [only] => out.push(only),
        [first, second] => out.extend([first, second]),
        _ => out.extend_from_slice(bytes),
    }
}

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        append(bytes, self.0);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_varint_is_taken_as_postcard_takes_it(mut bytes in prop::collection::vec(any::<u8>(), 0..14), long in 0..12usize) {
            bytes.iter_mut().take(long).for_each(|byte| *byte |= 0x80);
            let (mut ours, mut theirs) = (&bytes[..], &bytes[..]);
            prop_assert_eq!((take_varint(&mut ours), ours), (take::<u64>(&mut theirs), theirs));
            let (mut ours, mut theirs) = (&bytes[..], &bytes[..]);
            prop_assert_eq!((take_scattered_varint(&mut ours), ours), (take::<u64>(&mut theirs), theirs));
        }

        #[test]
        fn a_varint_is_put_as_postcard_puts_it_and_in_no_more_room(bits: u64, shift in 0..64, spare in 0..10usize) {
            let expected = encode(&(7u8, bits >> shift));
            let mut out = Vec::with_capacity(expected.len() + spare);
            out.push(7);
            put_varint(bits >> shift, &mut out);
            prop_assert_eq!((out.capacity(), out), (expected.len() + spare, expected));
        }

        #[test]
        fn steps_are_taken_as_postcard_wrote_them(numbers: (u64, i64), shifts in (0..64, 0..64)) {
            let steps = (numbers.0 >> shifts.0, numbers.1 >> shifts.1);
            let bytes = encode(&(steps, 7u8));
            let mut rest = &bytes[..];
            prop_assert_eq!((take_steps(&mut rest), rest), (Ok(steps), &[7][..]));
        }
    }
}
