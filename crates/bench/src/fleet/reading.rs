//! A record that carries all that is needed to check and time it. Its key is 12 hex digits, unless it is a user's own.
//!
//! ```text
//! random, readings:  check: 4 bytes | series: 4 | seq: 4 | after: 4 | intended: 8 | random bytes, or a van's JSON
//! json:              {"series":S,"n":SEQ,"due":INTENDED,"after":A*,"van":"KEY",…,"check":10 DIGITS}
//! a user's own:      the value as it is, and a header `c` of varints: series | seq | intended | after*
//! ```
//!
//! Only a shared key's records have a field marked `*`.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use rand::{Rng, RngCore, SeedableRng};
use smallvec::SmallVec;
use tidelog_protocol::codec::{put_varint, take_varint};
use tidelog_protocol::{HeaderBuf, Random, Record};
use twox_hash::XxHash3_64;

use super::{Recording, Series, random_for, telemetry};
use crate::clock::Micros;
use crate::workload::{Between, Values, Workload};

const CHECK_BYTES: usize = 4;
const HEADER_BYTES: usize = 24;
const NOT_SHARED: u32 = u32::MAX;
/// The vans' time of day when a run begins. It is fixed, so that a seed gives the same values on any day.
const FIRST_MS: u64 = 1_800_000_000_000;
const CHECK_LABEL: &[u8] = b",\"check\":";
/// Added to a check in JSON, so that it always has ten digits.
const LEAST_CHECK: u64 = 1_000_000_000;
const CHECK_FIELD_BYTES: usize = CHECK_LABEL.len() + 10 + "}".len();
const TENS: [u64; 9] = [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
const HEADER_NAME: &[u8] = b"c";

pub type KeyName = SmallVec<[u8; 16]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub series: Series,
    /// Counts the series's records from 0.
    pub seq: u32,
    /// For a shared key: how many records of its other series had been acknowledged when this one was sent.
    pub after: Option<u32>,
    /// When it should have been sent.
    pub intended: Micros,
}

/// Writes readings that are recognisably this seed's, and reads them back.
#[derive(Clone, Debug)]
pub struct Stamp {
    seed: u64,
    salt: u64,
    form: Form,
}

#[derive(Clone, Debug)]
enum Form {
    /// The checker's fields in binary, and then random bytes up to such a size, or else a van's JSON.
    Prefixed(Option<Between<usize>>),
    Json,
    Recorded(Arc<Recording>),
}

impl Stamp {
    pub fn new(workload: &Workload) -> Self {
        let form = match (&workload.fleet.recording, workload.fleet.values) {
            (Some(recording), _) => Form::Recorded(recording.clone()),
            (None, Values::Json) => Form::Json,
            (None, Values::Random | Values::Readings) => Form::Prefixed(workload.fleet.record_bytes),
        };
        Self { seed: workload.seed, salt: random_for(workload.seed, "salt", 0).random(), form }
    }

    /// The name of the key with this serial number.
    #[inline]
    pub fn key(&self, serial: u32) -> KeyName {
        match &self.form {
            Form::Recorded(recording) => KeyName::from_slice(recording.key(serial)),
            _ => KeyName::from_slice(&telemetry::hex(self.salt.wrapping_add(serial.into()))),
        }
    }

    /// Appends the reading's value to `out`. It is the same each time that it is sent.
    pub fn write(&self, key: &[u8], reading: Reading, out: &mut Vec<u8>) {
        match &self.form {
            Form::Prefixed(bytes) => self.write_prefixed(key, reading, *bytes, out),
            Form::Json => self.write_json(key, reading, out),
            Form::Recorded(it) => out.put_slice(it.value(key, reading.seq).expect("it is one of its keys")),
        }
    }

    /// The headers that go with that value.
    #[inline]
    pub fn headers(&self, reading: Reading) -> HeaderBuf {
        let mut headers = HeaderBuf::default();
        if let Form::Recorded(_) = self.form {
            let numbers = [reading.series.into(), reading.seq.into(), reading.intended];
            let mut value = Vec::new();
            numbers.into_iter().chain(reading.after.map(u64::from)).for_each(|it| put_varint(it, &mut value));
            headers.push(HEADER_NAME, Some(&value));
        }
        headers
    }

    /// `None` unless this stamp made exactly this value for exactly this key.
    #[inline]
    pub fn read(&self, record: &Record<'_>) -> Option<Reading> {
        match &self.form {
            Form::Prefixed(_) => self.read_prefixed(record.key, record.value),
            Form::Json => self.read_json(record.key, record.value),
            Form::Recorded(recording) => {
                let header = record.headers.iter().find(|header| header.name == HEADER_NAME)?;
                read_header(header.value?)
                    .filter(|it| recording.value(record.key, it.seq) == Some(record.value))
            }
        }
    }

    fn write_prefixed(&self, key: &[u8], reading: Reading, bytes: Option<Between<usize>>, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_bytes(0, CHECK_BYTES);
        out.put_u32_le(reading.series);
        out.put_u32_le(reading.seq);
        out.put_u32_le(reading.after.unwrap_or(NOT_SHARED));
        out.put_u64_le(reading.intended);
        if let Some(Between(least, most)) = bytes {
            let identity = u64::from(reading.series) << 32 | u64::from(reading.seq);
            let mut random = Random::seed_from_u64(self.salt ^ identity);
            out.resize(start + random.random_range(least..=most).max(HEADER_BYTES), 0);
            random.fill_bytes(&mut out[start + HEADER_BYTES..]);
        } else {
            self.write_telemetry(reading, out);
        }
        let value = &mut out[start..];
        let check = self.check(key, &value[CHECK_BYTES..]);
        value[..CHECK_BYTES].copy_from_slice(&check.to_le_bytes());
    }

    #[inline]
    fn read_prefixed(&self, key: &[u8], value: &[u8]) -> Option<Reading> {
        let (check, mut body) = value.split_first_chunk()?;
        (value.len() >= HEADER_BYTES && *check == self.check(key, body).to_le_bytes()).then(|| Reading {
            series: body.get_u32_le(),
            seq: body.get_u32_le(),
            after: Some(body.get_u32_le()).filter(|after| *after != NOT_SHARED),
            intended: body.get_u64_le(),
        })
    }

    fn write_json(&self, key: &[u8], reading: Reading, out: &mut Vec<u8>) {
        let start = out.len();
        put_field(b"{\"series\":", reading.series.into(), out);
        put_field(b",\"n\":", reading.seq.into(), out);
        put_field(b",\"due\":", reading.intended, out);
        if let Some(after) = reading.after {
            put_field(b",\"after\":", after.into(), out);
        }
        // The van's fields join this object, and its name is its key.
        let van = out.len();
        self.write_telemetry(reading, out);
        out[van] = b',';
        out[van + ",\"van\":\"".len()..][..key.len()].copy_from_slice(key);
        out.pop();
        put_field(CHECK_LABEL, LEAST_CHECK + u64::from(self.check(key, &out[start..])), out);
        out.push(b'}');
    }

    #[inline]
    fn read_json(&self, key: &[u8], value: &[u8]) -> Option<Reading> {
        let (mut body, end) = value.split_last_chunk::<CHECK_FIELD_BYTES>()?;
        let (label, digits) = end.split_at(CHECK_LABEL.len());
        let [first, last] = [0, 2]
            .map(|at| leading_digits(u64::from_le_bytes(*digits[at..].first_chunk().expect("it has ten"))));
        // The two words overlap by six digits.
        let check = first.1 / TENS[6] * TENS[8] + last.1;
        let is_field = label == CHECK_LABEL && (first.0, last.0) == (8, 8) && end.ends_with(b"}");
        if !is_field || check != LEAST_CHECK + u64::from(self.check(key, body)) {
            return None;
        }
        Some(Reading {
            series: take_field(b"{\"series\":", &mut body)? as u32,
            seq: take_field(b",\"n\":", &mut body)? as u32,
            intended: take_field(b",\"due\":", &mut body)?,
            after: take_field(b",\"after\":", &mut body).map(|after| after as u32),
        })
    }

    fn write_telemetry(&self, reading: Reading, out: &mut Vec<u8>) {
        let now_ms = FIRST_MS + reading.intended / 1000;
        telemetry::write_json(self.seed, reading.series.into(), reading.seq.into(), now_ms, out);
    }

    #[inline(always)]
    fn check(&self, key: &[u8], body: &[u8]) -> u32 {
        (XxHash3_64::oneshot(key) ^ XxHash3_64::oneshot(body) ^ self.salt) as u32
    }
}

#[inline(always)]
fn put_field(label: &[u8], number: u64, out: &mut Vec<u8>) {
    out.put_slice(label);
    out.put_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// The field must not be among the text's last eight bytes.
#[inline(always)]
fn take_field(label: &[u8], text: &mut &[u8]) -> Option<u64> {
    *text = text.strip_prefix(label)?;
    let (mut number, mut count) = (0u64, 8);
    while count == 8 {
        let value;
        (count, value) = leading_digits(u64::from_le_bytes(*text.first_chunk()?));
        (number, *text) = (number.wrapping_mul(TENS[count]).wrapping_add(value), &text[count..]);
    }
    Some(number)
}

/// How many digits eight bytes of text begin with, and their value. No branch depends on the count.
#[inline(always)]
fn leading_digits(text: u64) -> (usize, u64) {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    let values = text ^ (EACH * u64::from(b'0'));
    let count = ((values.wrapping_add(EACH * 0x76) | values) & (EACH * 0x80)).trailing_zeros() / 8;
    let digits = values.unbounded_shl(64 - 8 * count);
    let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    (count as usize, fours.wrapping_mul(10_000 << 32 | 1) >> 32)
}

fn read_header(mut header: &[u8]) -> Option<Reading> {
    let mut next = || take_varint(&mut header).ok();
    Some(Reading {
        series: next()?.try_into().ok()?,
        seq: next()?.try_into().ok()?,
        intended: next()?,
        after: next().and_then(|after| after.try_into().ok()),
    })
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::KeyHash;

    use super::*;

    const READINGS: [Reading; 2] = [
        Reading { series: 0, seq: 0, after: None, intended: 0 },
        Reading { series: 3_999_999, seq: 71, after: Some(9), intended: 86_400_000_000 },
    ];

    fn stamp(form: Form) -> Stamp {
        Stamp { seed: 1, salt: 7, form }
    }

    #[test]
    fn a_value_is_read_back_unless_a_byte_or_its_key_has_changed() {
        let recording = Arc::new(Recording::parse("a\tparked\nb\t1\na\tkmh=80").unwrap());
        for stamp in [Form::Prefixed(None), Form::Json, Form::Recorded(recording)].map(stamp) {
            for reading in READINGS {
                let (key, headers, mut value) = (stamp.key(0), stamp.headers(reading), Vec::new());
                stamp.write(&key, reading, &mut value);
                let read = |key: &[u8], value: &[u8]| {
                    stamp.read(&Record {
                        headers: headers.as_headers(),
                        ..Record::new(KeyHash(0), key, value)
                    })
                };
                assert_eq!((read(&key, &value), read(&stamp.key(1), &value)), (Some(reading), None));
                for at in 0..value.len() {
                    let mut changed = value.clone();
                    changed[at] ^= 1;
                    assert_eq!((read(&key, &changed), read(&key, &value[..at])), (None, None), "at {at}");
                }
            }
        }
    }

    #[test]
    fn a_json_value_is_one_object_that_names_its_key() {
        let (stamp, mut value) = (stamp(Form::Json), Vec::new());
        stamp.write(&stamp.key(5), READINGS[1], &mut value);
        let object: serde_json::Value = serde_json::from_slice(&value).unwrap();
        assert_eq!(object["van"].as_str().unwrap().as_bytes(), &stamp.key(5)[..]);
        assert!(object["kmh"].is_number() && object["n"] == 71);
    }
}
