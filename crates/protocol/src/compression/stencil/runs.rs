//! Measuring runs of like bytes, with no branch that depends on their length. A processor cannot foresee such branches.

use wide::u8x16;

use super::WIDTH;

/// The decimal digits are the 13 bytes from here on: `-./0123456789`.
pub(super) const FIRST_DECIMAL: u8 = b'-';

/// Some bytes of a text.
#[derive(Clone, Copy)]
pub(super) struct Window(u8x16);

impl Window {
    #[inline(always)]
    pub fn of(bytes: &[u8; WIDTH]) -> Self {
        Self(u8x16::from_array(*bytes))
    }

    /// How many decimal digits it begins with.
    #[inline(always)]
    pub fn decimal_run(self) -> usize {
        self.decimal_bits().trailing_ones() as usize
    }

    /// A bit for each decimal digit.
    #[inline(always)]
    pub fn decimal_bits(self) -> u32 {
        self.bits_within(FIRST_DECIMAL, b'9')
    }

    /// The length of the varint that it begins with, or else its own.
    #[inline(always)]
    pub fn varint_run(self) -> usize {
        (self.0.to_bitmask() & 0x7fff).trailing_ones() as usize + 1
    }

    #[inline(always)]
    fn bits_within(self, first: u8, last: u8) -> u32 {
        let above = self.0 - u8x16::splat(first);
        above.min(u8x16::splat(last - first)).simd_eq(above).to_bitmask()
    }
}
