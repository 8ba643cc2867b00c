//! Advancing replicas, and doing what they ask.

use tidelog_control::{Map, Standing};
use tidelog_protocol::{Instant, Intent, NodeId, PartitionId, TimeOfDay};
use tidelog_replica::{Effect, Outlook, Replica, Signal};

use super::Visible;
use crate::Node;
use crate::message::{ControllerRequest, PeerMessage};
use crate::tables::Tables;

/// After a start every replica has megabytes to replay, and a node that did all that at once would be silent.
const REPLAY_BYTES_PER_TURN: u64 = 2 << 20;

impl Node {
    pub(crate) fn turn_partitions(&mut self) {
        let (now, mut replayed_bytes) = (self.base.now.instant, 0);
        for id in self.partitions.take_due(now) {
            let replaying = self.partitions.replica(id).filter(|replica| replica.group.is_replaying(now));
            match replaying.map(Replica::bytes) {
                None => self.advance_replica(id),
                Some(_) if replayed_bytes >= REPLAY_BYTES_PER_TURN => self.partitions.ready.push(id),
                Some(before) => {
                    self.advance_replica(id);
                    replayed_bytes +=
                        self.partitions.replica(id).map_or(0, |it| it.bytes().saturating_sub(before));
                }
            }
        }
        if self.tables.have_changed {
            self.weigh_tables();
        }
    }

    fn advance_replica(&mut self, id: PartitionId) {
        let (now, map, partitions) = (self.base.now.instant, self.map.map(), &mut self.partitions);
        let Some(hosted) = partitions.hosted.get_mut(&id).filter(|hosted| !hosted.is_finalizing) else {
            return;
        };
        hosted.is_ready = false;
        let replica = &mut hosted.replica;
        if hosted.finalize_at != Instant::NEVER
            && let Standing::Sealed(partition) = map.standing(id)
        {
            partition.ending.into_iter().for_each(|ending| _ = replica.learn_ending(ending));
        }
        partitions.waiting_bytes -= replica.waiting_bytes();
        let table_bytes = replica.table_bytes();
        let outlook = outlook(map, &self.tables, self.base.time_of_day(), replica);
        replica.advance(outlook, &mut self.base.around(), &mut partitions.effects);
        self.tables.have_changed |= replica.table_bytes() != table_bytes;
        partitions.waiting_bytes += replica.waiting_bytes();

        let seen = Visible::of(replica);
        let (before, should_finalize) =
            (std::mem::replace(&mut hosted.seen, seen), now >= hosted.finalize_at);
        self.carry_out_effects(id);
        if seen != before {
            self.feeds.on_supply_changed(now, id);
        }
        if seen.is_leading && !before.is_leading {
            self.counters.elections_won += 1;
        }
        if (seen.is_leading && !seen.is_reserved) != (before.is_leading && !before.is_reserved) {
            self.reporter.report_soon(now);
        }
        if should_finalize {
            self.finalize(id);
        }
        self.partitions.schedule(id);
    }

    pub(crate) fn on_signal(&mut self, id: PartitionId, signal: Signal) {
        if let Signal::Prepare { intent, calls_roll: true } = &signal {
            self.answer_roll_call(id, intent);
        }
        let mut effects = std::mem::take(&mut self.partitions.effects);
        if let Some(replica) = self.partitions.touch(id) {
            let outlook = outlook(self.map.map(), &self.tables, self.base.time_of_day(), replica);
            replica.on_signal(self.base.now.instant, signal, outlook, &mut effects);
        }
        self.partitions.effects = effects;
        self.carry_out_effects(id);
    }

    /// It answers for a replica that it has yet to hear of, too. A frozen one has no time to spare.
    fn answer_roll_call(&mut self, id: PartitionId, intent: &Intent) {
        if self.partitions.hosted.get(&id).is_none_or(|hosted| hosted.replica.frozen_by().is_none()) {
            self.signal(intent.coordinator, None, &Signal::Present(intent.id, id, self.base.me));
        }
    }

    fn carry_out_effects(&mut self, id: PartitionId) {
        let mut effects = std::mem::take(&mut self.partitions.effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Answer(caller, frame) => self.answer(caller, frame),
                Effect::Forward(leader, request) => self.forward(Some(leader), request),
                Effect::Redirect(request) => self.redirect(request),
                Effect::Committed(block) => {
                    self.counters.count_block(
                        &block,
                        self.partitions.hosted.get(&id).is_some_and(|it| it.seen.is_leading),
                    );
                    self.feeds.on_committed(self.base.now.instant, id, block);
                }
                Effect::Waited(wait) => self.commit_waits.record(wait),
                Effect::Signal(to, replicas, signal) => self.signal(to, replicas.as_deref(), &signal),
                Effect::Outcome(intent, decision) => {
                    self.ask_controller(0, ControllerRequest::Outcome(intent, decision))
                }
            }
        }
        self.partitions.effects = effects;
    }

    /// Signals are few, so each goes to every replica, and nobody needs to know which of them leads.
    pub(crate) fn signal(&mut self, to: PartitionId, replicas: Option<&[NodeId]>, signal: &Signal) {
        let (mapped, fellows) = match self.map.map().standing(to) {
            Standing::Open(partition) => (&partition.replicas[..], &partition.replicas[..]),
            Standing::Reserved(_, child) => (&[][..], &child.replicas[..]),
            _ => Default::default(),
        };
        for node in replicas.unwrap_or(mapped) {
            self.base.post_to_member(*node, fellows, || PeerMessage::Signal(to, signal.clone()));
        }
    }
}

fn outlook<'a>(map: &'a Map, tables: &Tables, time: Option<TimeOfDay>, replica: &Replica) -> Outlook<'a> {
    let id = replica.spec().id;
    let stream = map.stream(replica.spec().stream);
    let is_open = || matches!(map.standing(id), Standing::Open(_));
    Outlook {
        intent: map.intent_of(id),
        void_freeze: replica.frozen_by().filter(|intent| map.has_ended(*intent) && is_open()),
        key_expiry: stream.and_then(|stream| stream.settings.key_expiry),
        had_key_expiry: stream.is_some_and(|stream| stream.had_key_expiry),
        refuses_new_keys: tables.refuses_new_keys(&replica.spec().replicas),
        time,
        is_published: replica.is_final() && !is_open(),
    }
}
