//! Decimal digits, eight at a time. In a *word* they have a byte each, and the first is the lowest.

/// Each byte is this.
pub(crate) const fn each(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

pub(crate) const TENS: [u64; 20] = {
    let (mut tens, mut power) = ([1; 20], 1);
    while power < tens.len() {
        tens[power] = 10 * tens[power - 1];
        power += 1;
    }
    tens
};

/// How many digits a word of text begins with.
#[inline(always)]
pub(crate) fn leading(text: u64) -> usize {
    others(text ^ each(b'0')).trailing_zeros() as usize / 8
}

/// The highest bit of the first byte that is over 9, and perhaps of later ones.
#[inline(always)]
pub(crate) fn others(values: u64) -> u64 {
    (values.wrapping_add(each(0x80 - 10)) | values) & each(0x80)
}

/// The value of the first `count` digits of a word of text, from 1 to 8.
#[inline(always)]
pub(crate) fn value(text: u64, count: usize) -> u64 {
    joined((text & each(0x0f)) << (64 - 8 * count))
}

/// The number that has these eight digits, as values.
#[inline(always)]
pub(crate) fn joined(digits: u64) -> u64 {
    let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// The eight digits of a number below 10^8, as values and not yet as text.
#[inline(always)]
pub(crate) fn spread(number: u64) -> u64 {
    let high = u64::from(number as u32 / 10_000);
    let fours = (number << 32) - high * ((10_000 << 32) - 1);
    let high = (fours * 10_486) >> 20 & 0x0000_007f_0000_007f;
    let pairs = (fours << 16) - high * ((100 << 16) - 1);
    let high = (pairs * 103) >> 10 & 0x000f_000f_000f_000f;
    (pairs << 8) - high * ((10 << 8) - 1)
}

/// The same for the four digits of a number below 10^4. A table of them all would take fewer instructions, but misses the cache.
#[inline(always)]
pub(crate) fn spread_four(number: u32) -> u32 {
    let high = (number * 10_486) >> 20;
    let pairs = (number << 16) - high * ((100 << 16) - 1);
    let high = (pairs * 103) >> 10 & 0x000f_000f;
    (pairs << 8) - high * ((10 << 8) - 1)
}

#[test]
fn every_group_of_four_digits_is_spread_and_read() {
    for number in (0..10_000).flat_map(|it| [it, it * 10_000, it * 10_001]) {
        let text = spread(number) | each(b'0');
        assert_eq!(text.to_le_bytes(), format!("{number:08}").as_bytes());
        assert_eq!(u64::from(spread_four(number as u32 % 10_000)), spread(number) >> 32);
        assert_eq!((leading(text), value(text, 8), value(text, 3)), (8, number, number / 100_000));
    }
    assert!((0..=u8::MAX).all(|byte| (leading(each(byte)) == 8) == byte.is_ascii_digit()));
}
