//! What this node can offer a partition's readers.

use tidelog_control::{Map, Standing};
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::Succession;
use tidelog_protocol::{Instant, NodeId, Offset, Partition, PartitionId};
use tidelog_replica::{Phase, Replica, Supply};
use tidelog_storage::Store;

use super::Partitions;
use crate::context::Context;

impl Partitions {
    /// Pushes what is due to readers, and says when more will be.
    pub fn feed_readers(&mut self, map: &Map, cx: &mut Context, net: &mut dyn Network) -> Instant {
        let supply = |id, store: &Store| supply(id, store.node(), self.replicas.get(id), map, store);
        self.feeds.turn(cx.now.instant, supply, (&mut cx.store, &mut self.last_ticket), net)
    }
}

fn supply(id: PartitionId, me: NodeId, replica: Option<&Replica>, map: &Map, store: &Store) -> Supply {
    let sealed =
        || succession(id, replica, map).map_or(Supply::Absent, |(start, it)| Supply::Sealed(start, it));
    match replica {
        _ if store.has_sealed(id) => sealed(),
        Some(replica) if replica.is_final() => sealed(),
        Some(replica) if replica.group.is_demoted() => Supply::Absent,
        Some(replica) if *replica.phase() == Phase::Reserved => Supply::Coming,
        Some(replica) => match replica.group.leader() {
            Some(leader) => Supply::Open(replica.offsets(), (leader != me).then_some(leader)),
            None => Supply::Stranded(replica.offsets()),
        },
        None if map.standing(id) == Standing::Unborn => Supply::Coming,
        None => Supply::Absent,
    }
}

/// The start of a sealed partition, and how it ends. A replica that has applied the seal knows the children before
/// the map does.
pub(super) fn succession(
    id: PartitionId,
    replica: Option<&Replica>,
    map: &Map,
) -> Option<(Offset, Succession)> {
    if let Standing::Sealed(Partition { start, ending: Some(ending), children, .. }) = map.standing(id) {
        let locate = |child: &PartitionId| match map.standing(*child) {
            Standing::Open(child) | Standing::Sealed(child) => Some(map.locate(child)),
            _ => None,
        };
        return Some((
            *start,
            Succession { end: ending.offset, children: children.iter().map(locate).collect::<Option<_>>()? },
        ));
    }
    let (offsets, children) = (replica?.offsets(), replica?.children()?);
    Some((
        offsets.start,
        Succession { end: offsets.end, children: children.iter().map(|child| map.locate(child)).collect() },
    ))
}
