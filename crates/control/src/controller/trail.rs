//! The audit trail has as many replicas as the metadata group has voters, up to three. No credential can set that, so
//! it follows a cluster that grows. With more, it would keep nodes from being drained.

use tidelog_protocol::wire::{Amendment, Nonce};
use tidelog_protocol::{AUDIT_STREAM, Digest, Stream, StreamSettings, codec};

use super::voters::FEWEST_VOTERS;
use crate::{Change, Edit, Map};

/// Raises the setting. Rolls and copies follow, as for any stream.
pub(super) fn change(map: &Map) -> Option<Change> {
    let (trail, replicas) = shortfall(map)?;
    let (from, to) = (trail.settings.clone(), StreamSettings { replicas, ..trail.settings.clone() });
    let nonce = Nonce(Digest::default().then(&codec::encode(&(AUDIT_STREAM, map.index()))).0);
    let amendment = Box::new(Amendment { stream: trail.id, from, to });
    Some(Change::Asked(nonce, Ok(Edit::AmendStream(amendment)), None))
}

pub(super) fn problem(map: &Map) -> Option<String> {
    shortfall(map).map(|(_, replicas)| format!("the audit trail has yet to grow to {replicas} replicas"))
}

/// The trail and the replicas that it should have, if it has fewer.
fn shortfall(map: &Map) -> Option<(&Stream, u8)> {
    let trail = map.stream_named(AUDIT_STREAM)?;
    let replicas = map.staying().take(map.voters().len().min(FEWEST_VOTERS)).count() as u8;
    (trail.settings.replicas < replicas).then_some((trail, replicas))
}
