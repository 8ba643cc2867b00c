//! How much each credential may have the cluster say.
//!
//! A request of ten bytes can have an answer of megabytes, which takes a node's time to make and its memory to send.
//! So each credential has a rate, in bytes of such answers. Records do not count: a reader's are under its credit.

use std::time::Duration;

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{AdminRequest, Batch, Request};
use tidelog_protocol::{Instant, PartitionId, codec};

/// At each node. Making this much takes about a tenth of a core.
const BYTES_PER_MICROSECOND: u64 = 64;
const BURST_BYTES: u64 = 8 << 20;

const CALL_BYTES: usize = 256;
const ROUTE_BYTES: usize = 20;
const SLOT_BYTES: usize = 8;
/// Of a partition, a node or a credential.
const DESCRIPTION_BYTES: usize = 200;
/// A change is synced by the metadata group, and sent to every node.
const CHANGE_BYTES: usize = 16 << 10;
/// A step of a search has a short answer, but reads much of a log.
const LOG_SEARCH_BYTES: usize = 64 << 10;
/// Whether a node can stop is known only after some seconds, and the controller holds only so many calls.
const HELD_BYTES: usize = 256 << 10;

/// A token bucket, kept as the time at which it will be full again.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Allowance {
    full_at: Instant,
}

impl Allowance {
    /// Takes `bytes`, unless none are left. It may overdraw, so no answer is too large to be had.
    pub fn spend(&mut self, now: Instant, bytes: impl FnOnce() -> usize) -> bool {
        let time_for = |bytes: u64| Duration::from_micros(bytes / BYTES_PER_MICROSECOND);
        let has_some = self.full_at < now + time_for(BURST_BYTES);
        if has_some {
            self.full_at = self.full_at.max(now) + time_for(bytes() as u64);
        }
        has_some
    }
}

/// About how long the answer is. Lineage, history and groups are paced by the parts that answer them.
pub(super) fn answer_bytes(map: &Map, request: &Request) -> usize {
    let beyond_any_call = match request {
        Request::Resolve(stream) | Request::ResolveAfresh(stream) => {
            map.stream_named(stream).map_or(0, codec::encoded_bytes)
                + ROUTE_BYTES * map.count_partitions(stream, false)
        }
        Request::SlotEnds(partition) => SLOT_BYTES * slots_in(map, *partition).unwrap_or(0),
        Request::SlotJumps(partition) | Request::SlotVoids(partition) => {
            4 * SLOT_BYTES * slots_in(map, *partition).unwrap_or(0)
        }
        Request::KafkaZone(_) => DESCRIPTION_BYTES + map.nodes().len(),
        Request::ByteCounts => DESCRIPTION_BYTES * map.nodes().len(),
        Request::FindReceipts(..) => LOG_SEARCH_BYTES,
        Request::Members => DESCRIPTION_BYTES * 4 + map.nodes().len(),
        Request::Admin(AdminRequest::Describe { stream, lineage }) => {
            DESCRIPTION_BYTES * map.count_partitions(stream, *lineage)
        }
        Request::Admin(AdminRequest::Sizes(stream)) => ROUTE_BYTES * map.count_partitions(stream, true),
        // The controller looks at every open partition, to say whether the cluster is healthy.
        Request::Admin(AdminRequest::Status) => {
            DESCRIPTION_BYTES * map.nodes().len() + ROUTE_BYTES * map.count_open()
        }
        Request::Admin(AdminRequest::SafeToStop(_)) => HELD_BYTES + ROUTE_BYTES * map.count_open(),
        Request::Admin(AdminRequest::ListStreams | AdminRequest::ListUnreadTopics) => {
            map.streams().map(codec::encoded_bytes).sum()
        }
        Request::Admin(AdminRequest::ListUsableStreams(rights)) => {
            map.streams().filter(|it| rights.cover(&it.name)).map(codec::encoded_bytes).sum()
        }
        Request::Admin(AdminRequest::ListCredentials) => DESCRIPTION_BYTES * map.credentials().count(),
        Request::Admin(AdminRequest::Change(..)) => CHANGE_BYTES,
        _ => 0,
    };
    CALL_BYTES + codec::encoded_bytes(request) + beyond_any_call
}

fn slots_in(map: &Map, id: PartitionId) -> Option<usize> {
    let slots = map.stream(map.stream_of(id)?)?.hash.slots()?;
    Some(match map.standing(id) {
        Standing::Open(partition) | Standing::Sealed(partition) => slots.within(partition.range).len(),
        _ => slots.count() as usize,
    })
}

/// What the denial of a batch costs. A frame can have a hundred thousand batches, and each is told why.
pub(super) fn denial_bytes(reason: &str) -> usize {
    CALL_BYTES + reason.len()
}

/// About how long the redirect of a batch is.
pub(super) fn redirect_bytes(map: &Map, batch: &Batch<'_>) -> usize {
    let routes = map.routes_from(batch.stream, batch.partition, batch.epoch);
    CALL_BYTES + ROUTE_BYTES * routes.map_or(0, |routes| routes.partitions.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_allowed_and_then_a_steady_rate() {
        let (mut allowance, start) = (Allowance::default(), Instant(0) + Duration::from_secs(60));
        let mut megabytes_at = |now| (0..).take_while(|_| allowance.spend(now, || 1 << 20)).count();
        assert_eq!(megabytes_at(start), 8);
        let in_a_second: usize = (1..=1000).map(|ms| megabytes_at(start + Duration::from_millis(ms))).sum();
        assert_eq!(in_a_second, 62);
    }
}
