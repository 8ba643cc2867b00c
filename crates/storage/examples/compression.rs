//! What compression would save on vans' readings, and cost, at each place where it could be applied.
//!
//! `cargo run --release -p tidelog-storage --example compression`

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it reads the real clock")]

use std::time::Instant;

use rand::{Rng, SeedableRng};
use tidelog_protocol::{HashFunction, KeyHash, Random, Record, codec};

/// One partition's share of 4 million vans, at 256 partitions.
const VANS: usize = 15_625;
const READINGS: usize = 60_000;
const CHUNK_RECORDS: usize = 1_120;

type Encoding = fn(&mut Van, u64, &mut Random) -> Vec<u8>;

struct Van {
    id: u32,
    seq: u64,
    /// Millionths of a degree.
    place: (i64, i64),
    heading: i64,
    speed: i64,
    coolant: i64,
    fuel: i64,
    odometer: i64,
}

impl Van {
    fn new(random: &mut Random) -> Self {
        Self {
            id: random.random_range(0..4_000_000),
            seq: random.random_range(0..5_000_000),
            place: (
                random.random_range(30_000_000..48_000_000),
                random.random_range(-122_000_000..-72_000_000),
            ),
            heading: random.random_range(0..360),
            speed: if random.random_bool(0.3) { 0 } else { random.random_range(50..1100) },
            coolant: random.random_range(820..980),
            fuel: random.random_range(100..1000),
            odometer: random.random_range(10_000..3_000_000),
        }
    }

    /// Drives on for a moment. Latitude, longitude, heading, speed, rpm, coolant, fuel, volts and odometer.
    fn sample(&mut self, random: &mut Random) -> [i64; 9] {
        if self.speed > 0 {
            self.speed = (self.speed + random.random_range(-25..=25)).max(1);
            self.heading = (self.heading + random.random_range(-6..=6)).rem_euclid(360);
            self.odometer += i64::from(random.random_ratio(1, 6));
        }
        let (east, north) = (self.heading as f64).to_radians().sin_cos();
        self.place.0 += (north * self.speed as f64 / 4.0) as i64 + random.random_range(-9..=9);
        self.place.1 += (east * self.speed as f64 / 3.0) as i64 + random.random_range(-9..=9);
        self.coolant += random.random_range(-1..=1);
        let (rpm, volts) =
            (750 + self.speed * 2 + random.random_range(-40..40), random.random_range(136..145));
        let Self { place, heading, speed, coolant, fuel, odometer, .. } = *self;
        [place.0, place.1, heading, speed, rpm, coolant, fuel, volts, odometer]
    }

    fn as_json(&mut self, time_ms: u64, random: &mut Random) -> Vec<u8> {
        let [lat, lon, heading, speed, rpm, coolant, fuel, volts, odometer] =
            self.sample(random).map(|it| it as f64);
        format!(
            r#"{{"ts":{time_ms},"seq":{},"lat":{:.6},"lon":{:.6},"heading":{heading},"speed_kph":{:.1},"rpm":{rpm},"coolant_c":{:.1},"fuel_pct":{:.1},"battery_v":{:.1},"odo_km":{:.1},"dtc":[]}}"#,
            self.seq, lat / 1e6, lon / 1e6, speed / 10., coolant / 10., fuel / 10., volts / 10., odometer / 10.,
        )
        .into_bytes()
    }

    /// Eight samples as varints, which is about as large as one in JSON.
    fn as_binary(&mut self, time_ms: u64, random: &mut Random) -> Vec<u8> {
        codec::encode(&(time_ms, self.seq, [(); 8].map(|()| self.sample(random))))
    }
}

fn readings(encoding: Encoding, seed: u64) -> Vec<(KeyHash, Vec<u8>)> {
    let random = &mut Random::seed_from_u64(seed);
    let mut vans: Vec<_> = (0..VANS).map(|_| Van::new(random)).collect();
    let reading = |n: usize| {
        // Zipf with an exponent of 0.6.
        let van = &mut vans[(random.random::<f64>().powf(2.5) * VANS as f64) as usize];
        van.seq += 1;
        let (key, value) =
            (format!("van-{:08}", van.id), encoding(van, 1_790_000_000_000 + n as u64 / 12, random));
        let (hash, mut encoded) = (HashFunction::Xxh3.hash(key.as_bytes()), Vec::new());
        Record::new(hash, key.as_bytes(), &value).encode_into(&mut encoded);
        (hash, encoded)
    };
    (0..READINGS).map(reading).collect()
}

fn units(records: &[(KeyHash, Vec<u8>)], count: usize) -> Vec<Vec<u8>> {
    records
        .chunks(count)
        .map(|unit| unit.iter().flat_map(|(_, encoded)| encoded).copied().collect())
        .collect()
}

/// The least of five timings, in nanoseconds a record.
fn time<T>(mut work: impl FnMut() -> T) -> (T, u128) {
    let mut once = || {
        let start = Instant::now();
        (work(), start.elapsed().as_nanos() / READINGS as u128)
    };
    (0..5).map(|_| once()).min_by_key(|(_, nanos)| *nanos).unwrap()
}

fn measure(
    units: &[Vec<u8>],
    mut pack: impl FnMut(&[u8]) -> Vec<u8>,
    mut unpack: impl FnMut(&[u8], usize) -> Vec<u8>,
) -> String {
    let (packed, pack_ns) = time(|| units.iter().map(|unit| pack(unit)).collect::<Vec<_>>());
    let (unpacked, unpack_ns) = time(|| {
        packed.iter().zip(units).map(|(packed, unit)| unpack(packed, unit.len())).collect::<Vec<_>>()
    });
    assert!(unpacked == units);
    let bytes = |units: &[Vec<u8>]| units.iter().map(Vec::len).sum::<usize>() as f64;
    format!("{:.2} ({pack_ns}, {unpack_ns})", bytes(units) / bytes(&packed))
}

fn zstd(units: &[Vec<u8>], dictionary: &[u8]) -> String {
    let mut packer = zstd::bulk::Compressor::with_dictionary(1, dictionary).unwrap();
    let mut unpacker = zstd::bulk::Decompressor::with_dictionary(dictionary).unwrap();
    measure(
        units,
        |unit| packer.compress(unit).unwrap(),
        |packed, bytes| unpacker.decompress(packed, bytes).unwrap(),
    )
}

fn main() {
    println!(
        "ratio (ns a record to pack, and to unpack)\n| readings | unit | lz4 | zstd 1 | zstd 1, dictionary |"
    );
    for (name, encoding) in [("JSON", Van::as_json as Encoding), ("binary", Van::as_binary)] {
        let dictionary =
            zstd::dict::from_samples(&units(&readings(encoding, 1)[..10_000], 1), 16 << 10).unwrap();
        let arrived = readings(encoding, 2);
        let mut sorted = arrived.clone();
        sorted.chunks_mut(CHUNK_RECORDS).for_each(|chunk| chunk.sort_by_key(|(hash, _)| *hash));
        let record_bytes = units(&arrived, READINGS)[0].len() / READINGS;
        for (unit, units) in [
            ("a gateway's batch: 1 record", units(&arrived, 1)),
            ("a fleet's entry: 12", units(&arrived, 12)),
            ("a bulk batch: 100", units(&arrived, 100)),
            ("a bulk entry: 1,120", units(&arrived, CHUNK_RECORDS)),
            ("a bucket: 7, by hash", units(&sorted, 7)),
            ("a chunk: 1,120, by hash", units(&sorted, CHUNK_RECORDS)),
        ] {
            let lz4 = measure(&units, lz4_flex::compress, |packed, bytes| {
                lz4_flex::decompress(packed, bytes).unwrap()
            });
            let (plain, trained) = (zstd(&units, &[]), zstd(&units, &dictionary));
            println!("| {name}, {record_bytes} B | {unit} | {lz4} | {plain} | {trained} |");
        }
    }
}
