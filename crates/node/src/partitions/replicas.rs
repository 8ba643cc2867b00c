//! The partition replicas on this node, and whose turn it is.
//!
//! A node may have thousands, so only those that something has happened to get a turn. One that has only had Raft's
//! messages or a sync is *stirred*, and may need no more than to carry on. Anything else *touches* it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidelog_flow::ByStream;
use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId, StreamId};
use tidelog_replica::{FULL_ENTRY_BYTES, PartitionRequest, Phase, Replica};

use super::tables::Weight;

#[derive(Default)]
pub(super) struct Replicas {
    pub hosted: FastMap<PartitionId, Hosted>,
    /// Those to advance in the next turn.
    pub ready: Vec<PartitionId>,
    /// Those that wait for a write to be synced, and which.
    awaiting_disk: Vec<(u64, PartitionId)>,
    /// Those that wait for room on the disk, each with the bytes that it has asked for.
    pub awaiting_room: ByStream<StreamId, PartitionId, (PartitionId, usize)>,
    timers: BinaryHeap<Reverse<(Instant, PartitionId)>>,
    /// The memory held by requests that wait at any of them.
    pub waiting_bytes: usize,
}

pub(super) struct Hosted {
    pub replica: Replica,
    pub is_ready: bool,
    pub is_touched: bool,
    awaits_disk: bool,
    awaits_room: bool,
    /// When it next has work.
    due_at: Instant,
    /// Its earliest entry in `timers`, which is no later.
    wake_at: Instant,
    /// When to turn it into a file, once the map shows it sealed.
    pub finalize_at: Instant,
    /// Its log is being turned into a file, and it only answers what it holds.
    pub is_finalizing: bool,
    /// What its readers and the controller last had reason to believe.
    pub seen: Visible,
    pub weight: Weight,
}

impl Hosted {
    /// About what it would propose in one turn.
    fn wanted_bytes(&self) -> usize {
        self.replica.waiting_bytes().min(FULL_ENTRY_BYTES.get())
    }
}

/// What others can notice of a replica, its records aside.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Visible {
    pub leader: Option<NodeId>,
    pub is_leading: bool,
    pub is_reserved: bool,
    is_final: bool,
    is_recovering: bool,
}

impl Visible {
    pub fn of(replica: &Replica) -> Self {
        Self {
            leader: replica.group.leader(),
            is_leading: replica.group.leading_term().is_some(),
            is_reserved: *replica.phase() == Phase::Reserved,
            is_final: replica.is_final(),
            is_recovering: replica.group.is_recovering(),
        }
    }
}

impl Replicas {
    pub fn get(&self, id: PartitionId) -> Option<&Replica> {
        self.hosted.get(&id).map(|hosted| &hosted.replica)
    }

    /// The replicas that still take part in their groups.
    pub fn active(&self) -> impl Iterator<Item = &Replica> {
        self.hosted.values().filter(|hosted| !hosted.is_finalizing).map(|hosted| &hosted.replica)
    }

    pub fn active_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.hosted.values_mut().filter(|hosted| !hosted.is_finalizing).map(|hosted| &mut hosted.replica)
    }

    /// A replica that is about to be given something, and so will be advanced in the next turn.
    pub fn touch(&mut self, id: PartitionId) -> Option<&mut Replica> {
        let hosted = self.stir(id)?;
        hosted.is_touched = true;
        Some(&mut hosted.replica)
    }

    /// The same for a Raft message or a sync, whose consequences the replica can judge for itself.
    pub fn stir(&mut self, id: PartitionId) -> Option<&mut Hosted> {
        let hosted = self.hosted.get_mut(&id).filter(|hosted| !hosted.is_finalizing)?;
        if !std::mem::replace(&mut hosted.is_ready, true) {
            self.ready.push(id);
        }
        Some(hosted)
    }

    pub fn insert(&mut self, id: PartitionId, replica: Replica) {
        let (is_ready, awaits_disk, awaits_room, is_finalizing, seen) = Default::default();
        let (wake_at, finalize_at) = (Instant::NEVER, Instant::NEVER);
        self.hosted.insert(
            id,
            Hosted {
                weight: Weight::default(),
                replica,
                is_ready,
                is_touched: true,
                due_at: Instant::NEVER,
                awaits_disk,
                awaits_room,
                wake_at,
                finalize_at,
                is_finalizing,
                seen,
            },
        );
    }

    pub fn remove(&mut self, id: PartitionId) -> Option<Replica> {
        let replica = self.hosted.remove(&id)?.replica;
        self.waiting_bytes -= replica.held_bytes();
        Some(replica)
    }

    /// Those that the map shows sealed, and that have yet to apply the seal.
    pub fn short_of_their_seals(&self) -> impl Iterator<Item = PartitionId> {
        let lingering = self.hosted.iter().filter(|(_, hosted)| hosted.finalize_at != Instant::NEVER);
        lingering.filter(|(_, hosted)| !hosted.replica.is_final()).map(|(id, _)| *id)
    }

    /// Queues a request, and gives back what its replica must give up in order to hold at most `most_bytes`.
    pub fn submit(
        &mut self,
        now: Instant,
        request: PartitionRequest,
        most_bytes: usize,
    ) -> Vec<PartitionRequest> {
        let Some(replica) = self.touch(request.partition()) else { return vec![request] };
        if most_bytes == 0 {
            replica.on_pushed_back(now);
            return vec![request];
        }
        let before = replica.waiting_bytes();
        replica.submit(now, request);
        let refused = Vec::from_iter(std::iter::from_fn(|| replica.shed(most_bytes)));
        if !refused.is_empty() {
            replica.on_pushed_back(now);
        }
        let after = replica.waiting_bytes();
        self.waiting_bytes = self.waiting_bytes + after - before;
        refused
    }

    pub fn on_synced(&mut self, durable: u64) {
        let mut awaiting = std::mem::take(&mut self.awaiting_disk);
        for (_, id) in awaiting.extract_if(.., |(write, _)| *write <= durable) {
            self.hosted.entry(id).and_modify(|hosted| hosted.awaits_disk = false);
            self.stir(id);
        }
        self.awaiting_disk = awaiting;
    }

    pub fn any_awaits_room(&self) -> bool {
        !self.awaiting_room.is_empty()
    }

    /// The one whose turn it is to have room, and how much it asked for. If it has more by now, it must queue again for that.
    pub fn take_next_for_room(&mut self) -> Option<(PartitionId, usize)> {
        let (id, bytes) = self.awaiting_room.pop()?;
        self.hosted.entry(id).and_modify(|hosted| hosted.awaits_room = false);
        Some((id, bytes))
    }

    /// When a replica next has work.
    pub fn wake_at(&self, now: Instant) -> Instant {
        if self.ready.is_empty() {
            self.timers.peek().map_or(Instant::NEVER, |Reverse((at, _))| *at)
        } else {
            now
        }
    }

    /// Lists those whose time has come as ready.
    ///
    /// A busy replica's time keeps being put off. Its timer is moved only once it is the next, so that it wakes nobody.
    pub fn mind_timers(&mut self, now: Instant) {
        while let Some(&Reverse((at, id))) = self.timers.peek() {
            let hosted = self.hosted.get_mut(&id).filter(|hosted| hosted.wake_at == at);
            if hosted.as_ref().is_some_and(|hosted| hosted.due_at == at && now < at) {
                return;
            }
            self.timers.pop();
            let Some(hosted) = hosted else { continue };
            hosted.wake_at = if hosted.due_at <= now { Instant::NEVER } else { hosted.due_at };
            if hosted.due_at <= now {
                self.touch(id);
            } else if hosted.due_at != Instant::NEVER {
                self.timers.push(Reverse((hosted.due_at, id)));
            }
        }
    }

    /// Arranges for a replica that has just been advanced to be advanced again when it needs to be.
    pub fn schedule(&mut self, id: PartitionId) {
        let Some(hosted) = self.hosted.get_mut(&id) else { return };
        if let Some(write) = hosted.replica.group.awaited_write()
            && !std::mem::replace(&mut hosted.awaits_disk, true)
        {
            self.awaiting_disk.push((write, id));
        }
        let is_held_back = hosted.replica.is_held_back() && !hosted.is_finalizing;
        if is_held_back && !std::mem::replace(&mut hosted.awaits_room, true) {
            let bytes = hosted.wanted_bytes();
            self.awaiting_room.push((hosted.replica.spec().stream, id), bytes, (id, bytes));
        }
        let wake_at = hosted.replica.wake_at().min(hosted.finalize_at);
        hosted.due_at = wake_at;
        if wake_at < hosted.wake_at {
            hosted.wake_at = wake_at;
            self.timers.push(Reverse((wake_at, id)));
        }
    }
}
