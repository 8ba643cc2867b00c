//! Advancing replicas, and doing what they ask.

use tidelog_control::{Map, Standing};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::{Instant, Intent, PartitionId, TimeOfDay, marks, work};
use tidelog_replica::{Advancing, Effect, Effects, Outlook, Replica, Signal};

use super::Partitions;
use super::piece_pace::Errand;
use super::replicas::{Hosted, Visible};
use super::tables::Tables;
use crate::context::{self, Context};
use crate::message::ControllerRequest;
use crate::signals;

/// After a start every replica has megabytes to replay, and a node that did all that at once would be silent.
const REPLAY_BYTES_PER_TURN: Threshold = Threshold::new("a turn's replay", 256, 2 << 20);
/// The log's limits do not count an entry while it is packed.
const MOST_PACKING_BYTES: Threshold = Threshold::new("blocks being packed", 128, 2 << 20);

/// The leaders whose blocks are being packed, while the next ones draft theirs. Nothing else may be done to them meanwhile.
#[derive(Default)]
struct Packing {
    leaders: Vec<Advanced>,
    /// Of the requests that they have taken.
    bytes: usize,
}

/// A replica that has yet to finish advancing.
struct Advanced {
    advancing: Advancing,
    taken_bytes: usize,
    logged_bytes: usize,
}

impl Partitions {
    /// Ends the disk's round, if it is over.
    pub fn keep_pace(&self, cx: &mut Context) {
        let is_awaited =
            |id, index| self.replicas.get(id).is_some_and(|it| it.group.awaits_a_follower(index, &cx.peers));
        cx.pace.on_turn_begun(cx.now.instant, (&cx.store).into(), is_awaited);
    }

    /// Advances the replicas that have work.
    pub fn advance(&mut self, map: &Map, cx: &mut Context) {
        let (now, mut replayed_bytes) = (cx.now.instant, 0);
        self.share_out_room(map, cx);
        self.replicas.mind_timers(now);
        self.piece_pace.call_next(now).into_iter().for_each(|id| _ = self.replicas.touch(id));
        let mut packing = Packing::default();
        for id in std::mem::take(&mut self.replicas.ready) {
            // One that has been given room in this turn may be listed twice.
            if packing.leaders.iter().any(|it| it.advancing.partition() == id) {
                self.finish_packing(&mut packing, map, cx);
            }
            if self.carry_on(id, map, cx) {
                continue;
            }
            // Room that may run out is reckoned by the blocks' true sizes.
            let wanted_bytes = packing.bytes + self.replicas.get(id).map_or(0, Replica::waiting_bytes);
            if wanted_bytes >= cx.pace.room_bytes(now).min(MOST_PACKING_BYTES.get()) {
                self.finish_packing(&mut packing, map, cx);
            }
            let room_bytes = if self.replicas.any_awaits_room() { 0 } else { cx.pace.room_bytes(now) };
            let replaying = self.replicas.get(id).filter(|replica| replica.group.is_replaying(now));
            match replaying.map(Replica::bytes) {
                None => match self.begin_advancing(id, room_bytes, map, cx) {
                    Some(advanced) if work::is_worth_sharing(advanced.taken_bytes) => {
                        packing.bytes += advanced.taken_bytes;
                        packing.leaders.push(advanced);
                    }
                    Some(advanced) => self.finish_advancing(advanced, map, cx),
                    None => {}
                },
                Some(_) if replayed_bytes >= REPLAY_BYTES_PER_TURN.get() as u64 => {
                    self.replicas.ready.push(id)
                }
                Some(before) => {
                    self.advance_replica(id, room_bytes, map, cx);
                    replayed_bytes += self.replicas.get(id).map_or(0, |it| it.bytes().saturating_sub(before));
                }
            }
        }
        self.finish_packing(&mut packing, map, cx);
        self.share_out_room(map, cx);
        if self.replicas.any_awaits_room() {
            cx.pace.on_held_back();
        }
        self.gather_tables(map, cx);
        self.replicas.mind_timers(now);
    }

    /// Returns whether the replica was only stirred, and had nothing to decide.
    fn carry_on(&mut self, id: PartitionId, map: &Map, cx: &mut Context) -> bool {
        let is_plain =
            |it: &&mut Hosted| !it.is_touched && it.finalize_at == Instant::NEVER && !it.is_finalizing;
        let Some(hosted) = self.replicas.hosted.get_mut(&id).filter(is_plain) else { return false };
        let applied = hosted.replica.group.applied();
        self.replicas.waiting_bytes -= hosted.replica.held_bytes();
        let (effects, was_all) = hosted.replica.carry_on(&mut cx.around());
        self.replicas.waiting_bytes += hosted.replica.held_bytes();
        if was_all {
            hosted.is_ready = false;
            if hosted.replica.group.applied() != applied {
                self.tables.reweigh(hosted, map);
            }
            self.replicas.schedule(id);
        } else if effects.have_blocks() {
            marks::reached("a replica applied records and then had more to decide");
        }
        self.carry_out_effects(effects, map, cx);
        was_all
    }

    /// Those that have been held back propose one entry each, in turn, for as long as the disk has room.
    fn share_out_room(&mut self, map: &Map, cx: &mut Context) {
        while cx.pace.room_bytes(cx.now.instant) > 0
            && let Some((id, bytes)) = self.replicas.take_next_for_room()
        {
            self.advance_replica(id, cx.pace.room_bytes(cx.now.instant).min(bytes), map, cx);
        }
    }

    fn advance_replica(&mut self, id: PartitionId, room_bytes: usize, map: &Map, cx: &mut Context) {
        if let Some(advanced) = self.begin_advancing(id, room_bytes, map, cx) {
            self.finish_advancing(advanced, map, cx);
        }
    }

    fn finish_packing(&mut self, packing: &mut Packing, map: &Map, cx: &mut Context) {
        if packing.leaders.len() > 1 {
            marks::reached("several partitions' blocks were packed side by side");
        }
        packing.bytes = 0;
        packing.leaders.drain(..).for_each(|advanced| self.finish_advancing(advanced, map, cx));
    }

    fn begin_advancing(
        &mut self,
        id: PartitionId,
        room_bytes: usize,
        map: &Map,
        cx: &mut Context,
    ) -> Option<Advanced> {
        let (now, replicas) = (cx.now.instant, &mut self.replicas);
        let hosted = replicas.hosted.get_mut(&id).filter(|hosted| !hosted.is_finalizing)?;
        (hosted.is_ready, hosted.is_touched) = (false, false);
        let replica = &mut hosted.replica;
        if hosted.finalize_at != Instant::NEVER
            && let Standing::Sealed(partition) = map.standing(id)
        {
            partition.ending.into_iter().for_each(|ending| _ = replica.learn_ending(ending));
        }
        replicas.waiting_bytes -= replica.held_bytes();
        let outlook = outlook(map, &self.tables, cx.time_of_day(map), replica);
        let outlook = Outlook {
            room_bytes,
            has_pace: self.piece_pace.allows(now, id),
            is_disk_busy: cx.pace.is_busy(now),
            light_bytes: cx.pace.light_bytes_among(now, replicas.awaiting_room.len()),
            target_wait: cx.pace.target_wait(),
            ..outlook
        };
        let (unsynced_bytes, waiting_bytes) = (cx.store.unsynced_bytes(), replica.waiting_bytes());
        let advancing = replica.advance(outlook, &mut cx.around());
        let taken_bytes = waiting_bytes.saturating_sub(replica.waiting_bytes());
        let logged_bytes = cx.store.unsynced_bytes().saturating_sub(unsynced_bytes);
        replicas.waiting_bytes += replica.held_bytes();
        Some(Advanced { advancing, taken_bytes, logged_bytes })
    }

    fn finish_advancing(
        &mut self,
        Advanced { advancing, logged_bytes, .. }: Advanced,
        map: &Map,
        cx: &mut Context,
    ) {
        let (id, now, replicas) = (advancing.partition(), cx.now.instant, &mut self.replicas);
        let hosted = replicas.hosted.get_mut(&id).expect("no replica is removed in mid-advance");
        let (replica, unsynced_bytes) = (&mut hosted.replica, cx.store.unsynced_bytes());
        replicas.waiting_bytes -= replica.held_bytes();
        let effects = replica.finish_advancing(advancing, &mut cx.around());
        if replica.group.can_propose() {
            let last = replica.group.applied().index + replica.group.entries_in_flight();
            let bytes = logged_bytes + cx.store.unsynced_bytes().saturating_sub(unsynced_bytes);
            cx.pace.on_proposed(now, (id, last), bytes);
        }
        replicas.waiting_bytes += replica.held_bytes();

        if replica.wants_tables() {
            self.heirs.begin(now, id);
        }
        let seen = Visible::of(replica);
        self.tables.reweigh(hosted, map);
        let (before, should_finalize) =
            (std::mem::replace(&mut hosted.seen, seen), now >= hosted.finalize_at);
        self.carry_out_effects(effects, map, cx);
        if seen != before {
            self.feeds.on_supply_changed(now, id);
        }
        if before.leader.is_some() && seen.leader.is_none() {
            cx.pace.expect_elections(now);
        }
        if seen.is_leading && !before.is_leading {
            cx.counters.elections_won += 1;
        }
        if (seen.is_leading && !seen.is_reserved) != (before.is_leading && !before.is_reserved) {
            cx.effects.push_back(context::Effect::ReportSoon);
        }
        if should_finalize {
            self.finalize(id, map, cx);
        }
        self.replicas.schedule(id);
    }

    pub fn on_signal(&mut self, id: PartitionId, signal: Signal, map: &Map, cx: &mut Context) {
        if let Signal::Prepare { intent, calls_roll: true } = &signal {
            self.answer_roll_call(id, intent, map, cx);
        }
        if let Some(replica) = self.replicas.touch(id) {
            let outlook = outlook(map, &self.tables, cx.time_of_day(map), replica);
            let effects = replica.on_signal(cx.now.instant, signal, outlook);
            self.carry_out_effects(effects, map, cx);
        }
    }

    /// It answers for a replica that it has yet to hear of, too. A frozen one has no time to spare.
    fn answer_roll_call(&mut self, id: PartitionId, intent: &Intent, map: &Map, cx: &mut Context) {
        if self.replicas.hosted.get(&id).is_none_or(|hosted| hosted.replica.frozen_by().is_none()) {
            signals::send(intent.coordinator, None, &Signal::Present(intent.id, id, cx.me), map, cx);
        }
    }

    fn carry_out_effects(&mut self, mut effects: Effects, map: &Map, cx: &mut Context) {
        let id = effects.partition();
        for effect in effects.drain() {
            match effect {
                Effect::Answer(caller, answer) => cx.answer(caller, answer),
                Effect::Forward(leader, request) => {
                    cx.effects.push_back(context::Effect::Forward(Some(leader), request))
                }
                Effect::Redirect(request) => self.redirect(request, map, cx),
                Effect::SearchLog(request) => self.search_log(request, map, cx),
                Effect::Committed(block) => {
                    cx.counters.count_block(
                        &block,
                        self.replicas.hosted.get(&id).is_some_and(|it| it.seen.is_leading),
                    );
                    self.feeds.on_committed(cx.now.instant, block);
                }
                Effect::Judged(verdicts) => {
                    if let Some(hosted) = self.replicas.hosted.get(&id) {
                        self.verdicts.entry(hosted.replica.spec().stream).or_default().add_all(&verdicts);
                    }
                }
                Effect::Waited(wait) => {
                    self.commit_waits.record(wait);
                    self.piece_pace.on_commit(cx.now.instant, wait);
                    self.files.archive.on_commit(wait);
                    self.feeds.on_commit_timed(cx.now.instant, wait);
                }
                Effect::Signal(to, replicas, signal) => {
                    signals::send(to, replicas.as_deref(), &signal, map, cx)
                }
                Effect::SignalAll(stream, hashes, signal) => {
                    let open = map.open_partitions(stream);
                    open.filter(|it| hashes.ranges_within(it.range).next().is_some())
                        .for_each(|it| signals::send(it.id, None, &signal, map, cx))
                }
                Effect::WantsPace(intent) => {
                    self.piece_pace.on_wanted(Errand::of(map.intent_of(id)), intent, id)
                }
                Effect::UsedPace(bytes) => {
                    let errand = Errand::of(map.intent_of(id));
                    self.piece_pace.on_used(cx.now.instant, errand, bytes, self.tuning.piece_bytes_per_s)
                }
                Effect::Outcome(intent, decision) => {
                    cx.ask_controller(ControllerRequest::Outcome(intent, decision))
                }
            }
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
        has_key_seq_header: stream.is_some_and(|stream| stream.settings.has_key_seq_header()),
        key_seq_wait: stream.and_then(|stream| stream.settings.key_seq_wait),
        gaps: map.gaps(replica.spec().stream),
        lossy_hashes: map.lossy_hashes(replica.spec().stream),
        forgotten_writers: map.forgotten_writers(replica.spec().stream, replica.spec().range),
        is_unread: map.may_be_unread(replica.spec().stream),
        awaits_migration: map.awaits_migration(replica.spec().stream) || map.must_roll(replica.spec().id),
        predates_receipts: map.predates_receipts(replica.spec().id),
        slot_starts: stream.map(|stream| &stream.settings.added.slot_starts),
        map_index: map.index(),
        epoch: map.epoch(replica.spec().stream),
        refuses_new_keys: tables.refuses_new_keys(&replica.spec().replicas, replica.spec().stream),
        room_for_producers: tables.room_for_producers(replica.spec().stream),
        room_for_receipts: tables.room_for_receipts,
        time,
        is_published: replica.is_final() && !is_open(),
        ..Outlook::default()
    }
}
