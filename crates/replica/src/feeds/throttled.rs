//! Reads that wait for their credential's quota, before they wait for the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidelog_flow::{FairQueue, Meters};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::{CredentialId, Instant};

use super::reads::{Kind, READ_BYTES};
use super::subscriber::Key;

/// A credential, and the meters that its readers count on.
pub type Payer = (CredentialId, Arc<Meters>);

#[derive(Default)]
pub(super) struct Throttled(BTreeMap<CredentialId, Waiting>);

struct Waiting {
    meters: Arc<Meters>,
    reads: FairQueue<ConnId, (Kind, Key)>,
}

impl Throttled {
    pub fn push(&mut self, (id, meters): &Payer, kind: Kind, key: Key) {
        let waiting = self
            .0
            .entry(*id)
            .or_insert_with(|| Waiting { meters: meters.clone(), reads: FairQueue::default() });
        waiting.reads.push(key.0, READ_BYTES, (kind, key));
    }

    /// A read whose credential has no debt. It must be paid for before the next is taken.
    pub fn pop(&mut self, now: Instant) -> Option<(Kind, Key)> {
        let (&id, waiting) = self.0.iter_mut().find(|(_, it)| it.meters.read.debt(now).is_zero())?;
        let read = waiting.reads.pop();
        if waiting.reads.is_empty() {
            self.0.remove(&id);
        }
        read
    }

    pub fn wake_at(&self, now: Instant) -> Instant {
        self.0.values().map(|it| now + it.meters.read.debt(now)).min().unwrap_or(Instant::NEVER)
    }
}
