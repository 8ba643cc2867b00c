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
    let mut text = Text { bytes: [0; _], len: 0 };
    text.put(b"{\"van\":\"");
    text.put(&hex(me >> 16));
    text.field("\",\"seq\":", (mix(me, 1) % 10_000_000 + n) as i64, 0);
    // It was taken up to 2 s before it was sent.
    text.field(",\"ts\":", (now_ms - noise % 2000) as i64, 0);
    text.field(",\"lat\":", 36_000_000 + (mix(me, 2) % 24_000_000 + wander(3, 16)) as i64, 6);
    text.field(",\"lon\":", -9_000_000 + (mix(me, 4) % 39_000_000 + wander(5, 32)) as i64, 6);
    // A loop is not unrolled, and would then divide by each period and look up each label.
    macro_rules! sensors {
        ($($index:literal)*) => { $(SENSORS[$index].write(mix(me, 6 + $index), n, &mut text);)* };
    }
    sensors!(0 1 2 3 4 5 6 7 8 9);
    text.put(b"}");
    out.extend_from_slice(&text.bytes[..text.len]);
}

impl Sensor {
    #[inline(always)]
    fn write(&self, state: u64, n: u64, text: &mut Text) {
        let Self { label, places, period, bounds } = self;
        let draw = drift(state, n, *period);
        let (band, within) = (draw as usize / 8192, draw as i64 % 8192);
        text.field(label, bounds[band] + (bounds[band + 1] - bounds[band]) * within / 8192, *places);
    }
}

/// The low 48 bits.
#[inline]
pub fn hex(number: u64) -> [u8; 12] {
    std::array::from_fn(|digit| b"0123456789abcdef"[(number >> (44 - 4 * digit)) as usize & 15])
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
struct Text {
    bytes: [u8; 320],
    len: usize,
}

/// The four digits of each number below 10,000, one in each byte, with the first lowest.
static DIGITS: [u32; 10_000] = {
    let (mut all, mut n) = ([0; 10_000], 0);
    while n < 10_000 {
        all[n as usize] = (n / 1000) | (n / 100 % 10) << 8 | (n / 10 % 10) << 16 | (n % 10) << 24;
        n += 1;
    }
    all
};

impl Text {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.bytes[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }

    #[inline(always)]
    fn field(&mut self, label: &str, value: i64, places: usize) {
        const EIGHT_DIGITS: u64 = 100_000_000;
        self.put(label.as_bytes());
        self.put(b"-");
        self.len -= usize::from(value >= 0);
        let unit = 10_u64.pow(places as u32);
        let whole = value.unsigned_abs() / unit;
        if whole < EIGHT_DIGITS {
            self.digits(whole, 1);
        } else {
            self.digits(whole / EIGHT_DIGITS, 1);
            self.digits(whole % EIGHT_DIGITS, 8);
        }
        if places > 0 {
            self.put(b".");
            self.digits(value.unsigned_abs() % unit, places);
        }
    }

    /// Up to eight digits, with zeros in front to make at `least` so many.
    #[inline(always)]
    fn digits(&mut self, number: u64, least: usize) {
        let [high, low] = [number / 10_000, number % 10_000].map(|it| u64::from(DIGITS[it as usize]));
        let digits = high | low << 32;
        let unwanted = (digits | 1 << (64 - 8 * least)).trailing_zeros() as usize / 8;
        self.put(&((digits | u64::from_le_bytes([b'0'; 8])) >> (8 * unwanted)).to_le_bytes());
        self.len -= unwanted;
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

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
