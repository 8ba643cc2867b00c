//! Counting what each credential writes and reads at one node, against its [`Quota`].
//!
//! A meter may be overdrawn, so no record is too large for a quota. Its credential then waits until the debt is paid.
//! The node's loop and the Kafka port's threads share the meters, and tell the time by the loop's clock.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_protocol::{CredentialId, Instant, Quota};

/// A credential that has been idle may use this much of its quota at once.
const BURST: Duration = Duration::from_secs(1);

/// A token bucket, kept as the time at which it will be full again.
#[derive(Debug, Default)]
pub struct Meter {
    /// Zero without a quota.
    bytes_per_s: AtomicU64,
    full_at_ns: AtomicU64,
}

impl Meter {
    /// The quota, if there is one.
    #[inline]
    pub fn bytes_per_s(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(self.bytes_per_s.load(Relaxed))
    }

    /// A new quota forgives any debt, which was priced by the old one.
    fn set_rate(&self, bytes_per_s: Option<NonZeroU64>) {
        let bytes_per_s = bytes_per_s.map_or(0, NonZeroU64::get);
        if self.bytes_per_s.swap(bytes_per_s, Relaxed) != bytes_per_s {
            self.full_at_ns.store(0, Relaxed);
        }
    }

    /// Counts so many `bytes`.
    #[inline]
    pub fn spend(&self, now: Instant, bytes: usize) {
        if let Some(price_ns) = self.price_ns(bytes) {
            self.full_at_ns.update(Relaxed, Relaxed, |at| at.max(now.0 * 1000).saturating_add(price_ns));
        }
    }

    /// Takes back `bytes` that were counted and not used.
    pub fn refund(&self, bytes: usize) {
        if let Some(price_ns) = self.price_ns(bytes) {
            self.full_at_ns.update(Relaxed, Relaxed, |at| at.saturating_sub(price_ns));
        }
    }

    /// How long the credential must wait before it has more.
    #[inline]
    pub fn debt(&self, now: Instant) -> Duration {
        Instant(self.full_at_ns.load(Relaxed) / 1000) - (now + BURST)
    }

    /// The same in bytes.
    pub fn owed_bytes(&self, now: Instant) -> usize {
        (self.debt(now).as_secs_f64() * self.bytes_per_s.load(Relaxed) as f64) as usize
    }

    #[inline]
    fn price_ns(&self, bytes: usize) -> Option<u64> {
        self.bytes_per_s().map(|rate| (bytes as u64).saturating_mul(1_000_000_000) / rate)
    }
}

/// One credential's meters.
#[derive(Debug, Default)]
pub struct Meters {
    /// The records that this node has taken as their entry node, from any port.
    pub written: Meter,
    /// The records that this node's replicas and files have sent, to any port.
    pub read: Meter,
    /// Kafka's Produce requests. They are counted as they are read, long before their records reach the loop.
    pub produced: Meter,
    /// The answers to Kafka's Fetch requests, whose records may come from other nodes.
    pub fetched: Meter,
    /// All that has been counted as `written`, with or without a quota.
    pub written_total: Total,
    /// The same for `read`.
    pub read_total: Total,
    vouched_until: AtomicU64,
}

/// A count of bytes, which only the node's loop adds to.
#[derive(Debug, Default)]
pub struct Total(AtomicU64);

impl Total {
    /// With one writer it needs no locked instruction.
    #[inline]
    pub fn add(&self, bytes: usize) {
        self.0.store(self.get() + bytes as u64, Relaxed);
    }

    /// Since the node started.
    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Meters {
    /// The Kafka port has let a request in, whose batches may reach the loop `until` then.
    pub fn vouch(&self, until: Instant) {
        self.vouched_until.fetch_max(until.0, Relaxed);
    }

    /// Whether batches for slots have waited for the quota already, and so are only counted.
    pub fn is_vouched_for(&self, now: Instant) -> bool {
        now.0 < self.vouched_until.load(Relaxed)
    }

    /// Takes up `quota`.
    pub fn set(&self, quota: Quota) {
        [&self.written, &self.produced].into_iter().for_each(|it| it.set_rate(quota.write_bytes_per_s));
        [&self.read, &self.fetched].into_iter().for_each(|it| it.set_rate(quota.read_bytes_per_s));
    }
}

/// The meters of the credentials that have used a node. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Quotas(Arc<Mutex<BTreeMap<CredentialId, Arc<Meters>>>>);

impl Quotas {
    /// The meters of one credential. New ones have no quota until they are [set](Meters::set).
    pub fn of(&self, id: CredentialId) -> Arc<Meters> {
        self.lock().entry(id).or_default().clone()
    }

    /// Takes up each credential's present quota, and forgets the meters that have none and that nobody holds.
    pub fn review(&self, quota_of: impl Fn(CredentialId) -> Quota) {
        self.lock().retain(|id, meters| {
            let quota = quota_of(*id);
            meters.set(quota);
            quota != Quota::default() || Arc::strong_count(meters) > 1
        });
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<CredentialId, Arc<Meters>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[test]
fn a_burst_is_allowed_and_then_a_steady_rate_until_the_quota_is_lifted() {
    let (meter, at) = (Meter::default(), |ms: u64| Instant(60_000_000 + ms * 1000));
    meter.set_rate(NonZeroU64::new(1_000_000));
    let kilobytes_at = |ms| {
        (0..).take_while(|_| meter.debt(at(ms)).is_zero()).inspect(|_| meter.spend(at(ms), 1000)).count()
    };
    assert_eq!(kilobytes_at(0), 1001);
    assert_eq!((1..=5000).map(kilobytes_at).sum::<usize>(), 5000);
    meter.spend(at(5000), 3_000_000);
    assert_eq!(meter.debt(at(5001)), Duration::from_secs(3));
    meter.set_rate(None);
    assert!(meter.debt(at(5001)).is_zero());
}
