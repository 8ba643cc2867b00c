//! What this node can offer a partition's readers.

use std::collections::BTreeSet;

use tidelog_control::{Map, Standing};
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::Succession;
use tidelog_protocol::{Anchor, HashRange, Instant, NodeId, Offset, Partition, PartitionId, Stream};
use tidelog_replica::{Headway, Phase, Replica, Source, Supply};
use tidelog_storage::{PassingOn, Store};
use tidelog_tiering::Ask;

use super::replicas::Replicas;
use super::{Files, Partitions, released};
use crate::context::Context;
use crate::health::Status;

/// This node's replicas and files, and the object store.
struct Records<'a> {
    replicas: &'a Replicas,
    files: &'a Files,
    doomed_reads: &'a mut BTreeSet<u64>,
    map: &'a Map,
    cx: &'a mut Context,
    last_ticket: &'a mut u64,
}

impl Partitions {
    /// Pushes what is due to readers, and says when more will be.
    pub fn feed_readers(&mut self, map: &Map, cx: &mut Context, net: &mut dyn Network) -> Instant {
        let now = cx.now.instant;
        self.feeds.turn(
            now,
            &mut Records {
                replicas: &self.replicas,
                files: &self.files,
                doomed_reads: &mut self.damage.reads,
                map,
                cx,
                last_ticket: &mut self.last_ticket,
            },
            net,
        )
    }
}

impl Records<'_> {
    /// Whether a topic may have been given compaction, or a shorter life for tombstones, while this node has been cut off.
    /// It still serves one that goes on taking writes on its side of the cut.
    fn may_have_missed_compaction(&self, id: PartitionId) -> bool {
        let is_led = |id| self.replicas.get(id).is_some_and(|it| it.group.leader().is_some());
        super::compacting::is_long_cut_off(self.cx)
            && self.map.stream_of(id).and_then(|it| self.map.stream(it)).is_some_and(|stream| {
                stream.hash.slots().is_some() && !self.map.open_partitions(stream.id).any(|it| is_led(it.id))
            })
    }

    fn needs_object(&self, id: PartitionId) -> bool {
        released::is_released(id, self.map)
            || self.map.is_only_in_store(id) && !self.cx.store.has_sealed(id)
            || self.map.is_archived(id) && self.files.is_beyond_repair(id, self.map)
    }
}

impl Source for Records<'_> {
    fn supply(&mut self, id: PartitionId) -> Supply {
        if self.map.is_torn(id) {
            return Supply::Torn;
        }
        if let Some(replica) = self.replicas.get(id) {
            replica.group.want_commits(self.cx.now.instant, &mut self.cx.peers);
        }
        let has_leader = self.replicas.get(id).is_some_and(|it| it.group.leader().is_some());
        if !has_leader && super::compacting::may_have_deleted_values(id, self.map, self.cx) {
            return Supply::Absent;
        }
        if !has_leader && self.may_have_missed_compaction(id) {
            return Supply::Absent;
        }
        if !self.needs_object(id) {
            return match supply(id, self.cx.me, self.replicas.get(id), self.map, &self.cx.store) {
                Supply::Absent
                    if !self.cx.store.has_sealed(id)
                        && matches!(self.map.standing(id), Standing::Sealed(_))
                        && self.files.is_beyond_repair(id, self.map) =>
                {
                    Supply::Lost
                }
                supply => supply,
            };
        }
        let succession = released::succession(id, self.map, &mut self.cx.tiering);
        succession.map_or_else(|instead| instead, |(start, it)| Supply::Released(start, it))
    }

    fn headway(&mut self, id: PartitionId) -> Option<Headway> {
        let Some(replica) = self.replicas.get(id) else {
            return (self.map.standing(id) == Standing::Unborn).then(Headway::default);
        };
        let (cx, leader) = (&mut *self.cx, replica.group.leader());
        if replica.is_final() || leader == Some(cx.me) {
            return None;
        }
        // An idle group sends nothing, so a silent cut would otherwise be found only seconds after the next write.
        leader.into_iter().for_each(|leader| cx.peers.check(leader));
        replica.group.want_commits(cx.now.instant, &mut cx.peers);
        let health = cx.peers.health();
        let is_out_of_touch = |leader| health.status(leader) >= Status::Suspect || health.is_lagging(leader);
        Some(Headway {
            leader,
            applied: replica.group.applied_and_synced(),
            committed: replica.group.commit_heard(),
            is_cut_off: leader.is_some_and(is_out_of_touch)
                || replica.group.is_recovering()
                || cx.is_stopping,
            is_strained: cx.is_overloaded,
        })
    }

    fn tail(&self, id: PartitionId) -> Anchor {
        self.replicas.get(id).map_or(Anchor::NONE, |it| Anchor::new(it.offsets().end, it.last_saved_at()))
    }

    /// A follower's log may be ahead of its map. A file is made, or an object found, only by a map that is later than its records.
    fn may_have_forgotten_keys(&self, id: PartitionId) -> bool {
        let stream = self.map.stream_of(id).and_then(|stream| self.map.stream(stream));
        stream.is_some_and(Stream::may_forget_keys)
            || self.replicas.get(id).is_some_and(Replica::has_swept_keys)
    }

    fn read(
        &mut self,
        id: PartitionId,
        range: HashRange,
        from: Offset,
        (max_bytes, most_credit): (usize, usize),
        sieve: Option<tidelog_protocol::Sieve>,
    ) -> u64 {
        *self.last_ticket += 1;
        let needs_object = self.needs_object(id);
        if !needs_object && self.files.is_beyond_repair(id, self.map) {
            self.doomed_reads.insert(*self.last_ticket);
        }
        let is_whole = matches!(self.map.standing(id), Standing::Open(it) | Standing::Sealed(it) if range.covers(it.range));
        let parcel =
            if is_whole { PassingOn::of_frames(most_credit) } else { PassingOn::of_slices(most_credit) };
        let (Context { store, tiering, .. }, ticket) = (&mut *self.cx, *self.last_ticket);
        match needs_object.then(|| released::object(id, self.map, tiering)).flatten() {
            Some(object) if let Some(sieve) = sieve => {
                tiering.ask(ticket, object, Ask::Sifted(range, from, max_bytes, sieve))
            }
            Some(object) => tiering.ask(ticket, object, Ask::Records(range, from, max_bytes)),
            None => store.read_or_pass_on(ticket, id, (range, from), (max_bytes, parcel), sieve),
        }
        ticket
    }

    fn cancel(&mut self, tickets: &BTreeSet<u64>) {
        self.cx.tiering.cancel(tickets);
    }

    fn abandon(&mut self, id: PartitionId, range: HashRange) {
        self.cx.tiering.abandon(self.cx.now.instant, id, range);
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
            Succession {
                end: ending.offset,
                last_saved_at: ending.last_saved_at,
                children: children.iter().map(locate).collect::<Option<_>>()?,
            },
        ));
    }
    let (offsets, children) = (replica?.offsets(), replica?.children()?);
    Some((
        offsets.start,
        Succession {
            end: offsets.end,
            last_saved_at: replica?.last_saved_at(),
            children: children.iter().map(|child| map.locate(child)).collect(),
        },
    ))
}
