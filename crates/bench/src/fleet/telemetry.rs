//! What a van reports: about 200 bytes of JSON, which compress no better than real readings.
//!
//! A reading is a pure function of the seed, the van, its number and the time, in integers. So a resend has the same
//! bytes, and a port to another language can match them exactly.

/// A quantity that drifts from one reading to the next.
struct Sensor {
    /// The JSON that comes before its value.
    label: &'static str,
    /// Decimal places. Values are integers in units of the last.
    places: usize,
    /// Readings from one independent draw to the next.
    period: u64,
    /// The bounds of eight equally likely bands. They are rounded from real drives, and widened to a continent's.
    bounds: [i64; 9],
}

const fn sensor(label: &'static str, places: usize, period: u64, bounds: [i64; 9]) -> Sensor {
    Sensor { label, places, period, bounds }
}

const SENSORS: [Sensor; 10] = [
    sensor(",\"alt\":", 1, 64, [0, 300, 700, 1200, 1900, 2900, 4500, 7500, 16000]),
    sensor(",\"hdg\":", 1, 3, [0, 450, 900, 1350, 1800, 2250, 2700, 3150, 3600]),
    sensor(",\"kmh\":", 1, 3, [0, 10, 110, 250, 420, 530, 630, 750, 1280]),
    sensor(",\"acc\":", 1, 2, [10, 25, 35, 50, 60, 75, 90, 120, 240]),
    sensor(",\"rpm\":", 0, 1, [640, 750, 890, 1300, 1490, 1660, 1860, 2110, 3500]),
    sensor(",\"load\":", 1, 1, [0, 85, 135, 185, 210, 235, 305, 455, 910]),
    sensor(",\"throttle\":", 0, 1, [0, 10, 12, 14, 16, 18, 22, 31, 88]),
    sensor(",\"maf\":", 2, 1, [180, 230, 290, 420, 660, 930, 1250, 1760, 4640]),
    sensor(",\"map\":", 0, 1, [14, 28, 32, 35, 40, 54, 70, 96, 180]),
    sensor(",\"iat\":", 0, 16, [-10, 7, 15, 24, 31, 36, 41, 46, 60]),
];

/// Appends the van's reading number `n`, which is sent at `now_ms`.
pub fn write_json(seed: u64, van: u64, n: u64, now_ms: u64, out: &mut Vec<u8>) {
    let me = mix(mix(0, seed), van);
    let noise = mix(mix(me, 0), n);
    let wander = |word, shift: u32| drift(mix(me, word), n, 32) + (noise >> shift) % 256;
    // A loop is not unrolled, and would then divide by each period and look up each label.
    macro_rules! for_each_sensor {
        ($index:ident => $work:expr) => { for_each_sensor!($index => $work; 0 1 2 3 4 5 6 7 8 9) };
        ($index:ident => $work:expr; $($each:literal)*) => { [$({ const $index: usize = $each; $work }),*] };
    }
    // They are worked out before any is written, so that the processor can overlap them.
    let values = std::hint::black_box(for_each_sensor!(AT => SENSORS[AT].read(mix(me, 6 + AT as u64), n)));
    let start = out.len();
    out.extend_from_slice(&[0; ROOM_BYTES]);
    let mut text = Text { bytes: out.last_chunk_mut().expect("it has just been added"), len: 0 };
    text.put(b"{\"van\":\"");
    text.put(&hex(me >> 16));
    text.field("\",\"seq\":", (mix(me, 1) % 10_000_000 + n) as i64, 0);
    // It was taken up to 2 s before it was sent.
    text.field(",\"ts\":", (now_ms - noise % 2000) as i64, 0);
    text.field(",\"lat\":", 36_000_000 + (mix(me, 2) % 24_000_000 + wander(3, 16)) as i64, 6);
    text.field(",\"lon\":", -9_000_000 + (mix(me, 4) % 39_000_000 + wander(5, 32)) as i64, 6);
    for_each_sensor!(AT => SENSORS[AT].write(values[AT], &mut text));
    text.put(b"}");
    let len = usize::from(text.len);
    out.truncate(start + len);
}

impl Sensor {
    #[inline(always)]
    fn read(&self, state: u64, n: u64) -> i64 {
        let (draw, bounds) = (drift(state, n, self.period), &self.bounds);
        let (band, within) = (draw as usize / 8192 % 8, draw as i64 % 8192);
        bounds[band] + (((bounds[band + 1] - bounds[band]) * within) >> 13)
    }

    #[inline(always)]
    fn write(&self, value: i64, text: &mut Text) {
        let Self { label, places, bounds, .. } = self;
        let size = value.unsigned_abs() as u32;
        text.put(label.as_bytes());
        if bounds[0] < 0 {
            text.sign(value);
        }
        text.decimal(if bounds[8] <= 10_000 { four_digits(size) << 32 } else { digits(size) }, *places);
    }
}

/// The low 48 bits.
#[inline]
pub fn hex(number: u64) -> [u8; 12] {
    let eight = |bits: u32| {
        let spread = |it: u64, shift: u32, mask: u64| (it | it << shift) & mask;
        let bytes = spread(spread(bits.into(), 16, 0x0000_ffff_0000_ffff), 8, 0x00ff_00ff_00ff_00ff);
        let nibbles = spread(bytes, 4, EACH_BYTE * 15);
        let letters = (nibbles + EACH_BYTE * 6) >> 4 & EACH_BYTE;
        (nibbles + ZEROS + letters * u64::from(b'a' - b'0' - 10)).to_be_bytes()
    };
    let mut text = [0; 12];
    text[..8].copy_from_slice(&eight((number >> 16) as u32));
    text[8..].copy_from_slice(&eight(number as u32)[4..]);
    text
}

/// SplitMix64's output, `word + 1` steps on from `state`.
fn mix(state: u64, word: u64) -> u64 {
    let z = state.wrapping_add(word.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ z >> 31
}

/// Below 65,536: a new draw every `period` readings, and a straight line in between.
#[inline(always)]
fn drift(state: u64, n: u64, period: u64) -> u64 {
    let place = n + state % period;
    let (knot, step) = (place / period, place % period);
    ((mix(state, knot) >> 48) * (period - step) + (mix(state, knot + 1) >> 48) * step) / period
}

/// A reading as it is written. No branch depends on a number's length, which the processor could not foresee.
struct Text<'a> {
    bytes: &'a mut [u8; ROOM_BYTES],
    /// No reading has over 230 bytes. So narrow a type also shows the compiler that every write is within the room.
    len: u8,
}

const ROOM_BYTES: usize = 256 + 16;
const EIGHT_DIGITS: u64 = 100_000_000;
const EACH_BYTE: u64 = u64::from_le_bytes([1; 8]);
const ZEROS: u64 = EACH_BYTE * b'0' as u64;

/// The eight digits of a number, one in each byte, with the first lowest.
#[inline(always)]
fn digits(number: u32) -> u64 {
    split_fours(u64::from(number / 10_000) | u64::from(number % 10_000) << 32)
}

#[inline(always)]
fn four_digits(number: u32) -> u64 {
    split_fours(number.into())
}

/// Each half of `fours` is below 10,000. Both are divided at once, by 100 and then by 10.
#[inline(always)]
fn split_fours(fours: u64) -> u64 {
    let hundreds = (fours * 10_486) >> 20 & 0x0000_007f_0000_007f;
    let pairs = hundreds | (fours - hundreds * 100) << 16;
    let tens = (pairs * 103) >> 10 & 0x000f_000f_000f_000f;
    tens | (pairs - tens * 10) << 8
}

impl Text<'_> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.put_first(bytes.len(), bytes);
    }

    /// It writes them all, which takes no branch, and keeps only `count`.
    #[inline(always)]
    fn put_first(&mut self, count: usize, bytes: &[u8]) {
        self.bytes[self.len.into()..][..bytes.len()].copy_from_slice(bytes);
        self.len += count as u8;
    }

    /// A value with decimal places has at most eight digits.
    #[inline(always)]
    fn field(&mut self, label: &str, value: i64, places: usize) {
        self.put(label.as_bytes());
        self.sign(value);
        let size = value.unsigned_abs();
        if places > 0 || size < EIGHT_DIGITS {
            self.decimal(digits(size as u32), places);
        } else {
            self.decimal(digits((size / EIGHT_DIGITS) as u32), 0);
            self.put(&(digits((size % EIGHT_DIGITS) as u32) | ZEROS).to_le_bytes());
        }
    }

    #[inline(always)]
    fn sign(&mut self, value: i64) {
        self.put_first(usize::from(value < 0), b"-");
    }

    /// Eight digits, without the zeros in front, and with a point before the last so many.
    #[inline(always)]
    fn decimal(&mut self, digits: u64, places: usize) {
        let (whole, text) = (8 - places, digits | ZEROS);
        let zeros = (digits | 1 << (8 * (whole - 1))).trailing_zeros() as usize / 8;
        self.put_first(whole - zeros, &(text >> (8 * zeros)).to_le_bytes());
        if places > 0 {
            self.put_first(1 + places, &(text >> (8 * whole) << 8 | u64::from(b'.')).to_le_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn digits_are_those_of_the_standard_library() {
        for number in (0..10_000).flat_map(|n| [n, n * 10_001, n * 9_973]) {
            assert_eq!((digits(number) | ZEROS).to_le_bytes(), format!("{number:08}").as_bytes());
            let bits = mix(1, number.into());
            assert_eq!(hex(bits), format!("{bits:016x}").as_bytes()[4..]);
        }
    }

    /// Figures from different commits can be compared only while the readings stay the same.
    #[test]
    fn a_thousand_readings_have_the_digest_that_specifies_them() {
        const VANS: u64 = 15_625;
        let (mut sent, mut lines) = (vec![0; VANS as usize], Vec::new());
        for i in 0..1000 {
            let van = mix(mix(1, 1), i) % VANS;
            write_json(1, van, sent[van as usize], 1_800_000_000_000 + i * 1333 / VANS, &mut lines);
            lines.push(b'\n');
            sent[van as usize] += 1;
        }
        assert_eq!(Sha256::digest(&lines)[..8], 0x82ac_f61b_b46a_4767_u64.to_be_bytes());
    }
}
