//! Refusing what a write quota would hold until the KPL has hung up.
//!
//! The KPL waits 6 s, and then sends the records in a new call, which is stored too. So it gets only what the quota lets through
//! well before that. It sends the rest again, as when Kinesis throttles it. An SDK's retries are known, so its records may wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::http::Extensions;
use futures_util::future::BoxFuture;
use tidelog_flow::Meters;
use tidelog_protocol::{CredentialId, Instant};
use tokio::sync::OnceCell;

const LONGEST_WAIT_S: u64 = 2;

/// A credential's meters, and when their clock began.
type Metering = Option<(Arc<Meters>, tokio::time::Instant)>;
/// The server gives each request this.
type MetersOf = Arc<dyn Fn(CredentialId) -> BoxFuture<'static, Metering> + Send + Sync>;

/// A caller's write quota, as a request finds it.
#[derive(Clone, Copy)]
pub(crate) struct WriteQuota {
    bytes_per_s: u64,
    owed_bytes: u64,
}

/// The bytes of one caller's writes through the KPL that its quota may be holding.
#[derive(Default)]
pub(crate) struct Backlog {
    bytes: Arc<AtomicU64>,
    metering: OnceCell<Metering>,
}

/// One request's part of that.
pub(crate) struct Admission {
    /// How many of its entries are let in.
    pub entries: usize,
    bytes: u64,
    backlog: Arc<AtomicU64>,
}

impl Backlog {
    /// Its caller's, if that has one. The node is asked only once, and keeps the meters up to date.
    pub async fn quota(&self, caller: Option<CredentialId>, extensions: &Extensions) -> Option<WriteQuota> {
        let (caller, meters_of) = (caller?, extensions.get::<MetersOf>()?);
        let (meters, began) = self.metering.get_or_init(|| meters_of(caller)).await.as_ref()?;
        let bytes_per_s = meters.written.bytes_per_s()?.get();
        Some(WriteQuota {
            bytes_per_s,
            owed_bytes: meters.written.owed_bytes(Instant(0) + began.elapsed()) as u64,
        })
    }

    /// Lets in the first few entries of these sizes.
    pub fn admit(&self, quota: WriteQuota, sizes: impl Iterator<Item = u64>) -> Admission {
        let mut admission = Admission { entries: 0, bytes: 0, backlog: self.bytes.clone() };
        let room = quota.bytes_per_s.saturating_mul(LONGEST_WAIT_S).saturating_sub(quota.owed_bytes);
        for bytes in sizes {
            // One may always be under way, however large it is, and whatever the credential's other clients owe.
            let add = |ahead| Some(ahead + bytes).filter(|all| ahead == 0 || *all <= room);
            if self.bytes.try_update(Relaxed, Relaxed, add).is_err() {
                break;
            }
            (admission.entries, admission.bytes) = (admission.entries + 1, admission.bytes + bytes);
        }
        admission
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.backlog.fetch_sub(self.bytes, Relaxed);
    }
}

#[test]
fn two_seconds_of_the_quota_are_let_in_less_what_is_ahead() {
    let backlog = Backlog::default();
    let admit =
        |owed_bytes, size| backlog.admit(WriteQuota { bytes_per_s: 100, owed_bytes }, [size; 9].into_iter());
    assert_eq!(
        [(0, 50), (100, 50), (0, 5000), (900, 1)].map(|(owed, size)| admit(owed, size).entries),
        [4, 2, 1, 1]
    );
    let earlier = admit(0, 50);
    assert_eq!((earlier.entries, admit(0, 1).entries), (4, 0));
}
