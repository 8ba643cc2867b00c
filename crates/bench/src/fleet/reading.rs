//! A record that carries all that is needed to check and time it.
//!
//! ```text
//! key:    12 hex digits
//! value:  check: 4 bytes | series: 4 | seq: 4 | after: 4 | intended: 8 | random bytes, or a van's JSON
//! ```

use bytes::{Buf, BufMut};
use rand::{Rng, RngCore, SeedableRng};
use tidelog_protocol::Random;
use twox_hash::XxHash3_64;

use super::{Series, random_for, telemetry};
use crate::clock::Micros;
use crate::workload::{Between, Workload};

pub const KEY_BYTES: usize = 12;
const CHECK_BYTES: usize = 4;
const HEADER_BYTES: usize = 24;
const NOT_SHARED: u32 = u32::MAX;
/// The vans' time of day when a run begins. It is fixed, so that a seed gives the same values on any day.
const FIRST_MS: u64 = 1_800_000_000_000;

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
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    seed: u64,
    salt: u64,
    /// The sizes of random values. Without them, values are JSON.
    bytes: Option<Between<usize>>,
}

impl Stamp {
    pub fn new(workload: &Workload) -> Self {
        Self {
            seed: workload.seed,
            salt: random_for(workload.seed, "salt", 0).random(),
            bytes: workload.fleet.record_bytes,
        }
    }

    /// The name of the key with this serial number.
    #[inline]
    pub fn key(&self, serial: u32) -> [u8; KEY_BYTES] {
        telemetry::hex(self.salt.wrapping_add(serial.into()))
    }

    /// Appends the reading's value to `out`. It is the same each time that it is sent.
    pub fn write(&self, key: &[u8], reading: Reading, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_bytes(0, CHECK_BYTES);
        out.put_u32_le(reading.series);
        out.put_u32_le(reading.seq);
        out.put_u32_le(reading.after.unwrap_or(NOT_SHARED));
        out.put_u64_le(reading.intended);
        let (van, n) = (u64::from(reading.series), u64::from(reading.seq));
        if let Some(Between(least, most)) = self.bytes {
            let mut random = Random::seed_from_u64(self.salt ^ (van << 32 | n));
            out.resize(start + random.random_range(least..=most).max(HEADER_BYTES), 0);
            random.fill_bytes(&mut out[start + HEADER_BYTES..]);
        } else {
            telemetry::write_json(self.seed, van, n, FIRST_MS + reading.intended / 1000, out);
        }
        let value = &mut out[start..];
        let check = self.check(key, &value[CHECK_BYTES..]);
        value[..CHECK_BYTES].copy_from_slice(&check);
    }

    /// `None` unless [`write`](Self::write) made exactly this value for exactly this key.
    #[inline]
    pub fn read(&self, key: &[u8], value: &[u8]) -> Option<Reading> {
        let (check, mut body) = value.split_first_chunk()?;
        (value.len() >= HEADER_BYTES && *check == self.check(key, body)).then(|| Reading {
            series: body.get_u32_le(),
            seq: body.get_u32_le(),
            after: Some(body.get_u32_le()).filter(|after| *after != NOT_SHARED),
            intended: body.get_u64_le(),
        })
    }

    #[inline]
    fn check(&self, key: &[u8], body: &[u8]) -> [u8; CHECK_BYTES] {
        ((XxHash3_64::oneshot(key) ^ XxHash3_64::oneshot(body) ^ self.salt) as u32).to_le_bytes()
    }
}
