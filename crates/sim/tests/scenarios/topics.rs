//! A topic's slots, written and read by Kafka's rules.
//!
//! Every script ends with the checks of `check/topic.rs`: all batches answered, stored once and in order, and read back
//! at the offsets that were acknowledged.

use tidelog_protocol::wire::{self, AdminChange};
use tidelog_protocol::{Autoscale, KeyHash};
use tidelog_sim::{Conduct, Sending};

use crate::crashes::{Crash, Kind, Parties, Victim};
use crate::script::*;

/// Five in flight, and a tenth of its requests and answers lost.
pub const LOSSY: Sending = Sending {
    id: None,
    pause: ms(4),
    timeout: ms(400),
    loss: 0.1,
    padding_bytes: 0,
    conduct: Conduct::Overtaking,
};

impl Stage {
    pub fn add_idempotent_producer(&mut self, sending: Sending) -> Host {
        let call = self.change(AdminChange::IssueProducerIds(1));
        self.until("an id is issued", |world| world.producer_id(call).is_some());
        let id = self.producer_id(call).map(|id| (id, 0));
        self.add_slot_producer(Sending { id, ..sending })
    }

    #[track_caller]
    pub fn save_in_every_slot(&mut self) {
        let since = self.now();
        let has_saved = self.comes_true(secs(5), |world| world.has_every_slot_saved(since));
        self.expect(Promise::Majority, has_saved, "some slot takes no writes within 5 s");
    }
}

fn crash_at_every_step(kind: Kind, victims: &[Victim]) {
    let crashes = [Crash::Kill, Crash::PowerLoss, Crash::Pause].into_iter().cycle();
    let cases = victims.iter().flat_map(|victim| kind.steps().map(move |step| (*victim, step)));
    for ((victim, step), crash) in cases.zip(crashes) {
        Scenario::of(5, 2)
            .with_slots(6)
            .with_nodes(|node| node.tuning.piece_bytes = 512)
            .variant(format!("{crash:?} of {victim:?} at {step:?} of a topic's {kind:?}"))
            .play(|s| {
                let producer = s.add_idempotent_producer(LOSSY);
                s.add_slot_producer(LOSSY);
                s.add_native_producer(ms(4));
                s.add_slot_consumer(64 << 10, true);
                s.wait(ms(50));
                let entry_node = |s: &Stage| s.cast_one(s.connected_to(producer));
                let reshard = Parties::of(s).crash_during(s, (kind, step), (victim, entry_node), crash);
                s.ends(&reshard);
                s.save_in_every_slot();
            });
    }
}

#[test]
fn a_topics_split_loses_each_party_at_each_step() {
    use Victim::*;
    crash_at_every_step(Kind::Split, &[CoordinatorsLeader, ChildsLeader, ProducersEntryNode, Everyone]);
}

#[test]
fn a_topics_merge_loses_each_party_at_each_step() {
    use Victim::*;
    crash_at_every_step(Kind::Merge, &[CoordinatorsLeader, ParticipantsLeader, ChildsLeader, Everyone]);
}

#[test]
fn a_batch_whose_answer_was_lost_is_sent_again_to_the_children() {
    Scenario::of(3, 1).with_slots(4).reaches("slot recognised a repeated batch").play(|s| {
        s.add_idempotent_producer(Sending { loss: 0.5, ..LOSSY });
        s.save_in_every_slot();
        let split = s.split(P1);
        s.succeeds(&split);
        let merge = s.merge(split.child(), split.0.children[1].id);
        s.succeeds(&merge);
        s.save_in_every_slot();
    });
}

#[test]
fn a_frozen_gateway_stores_only_the_batches_of_clients_that_have_waited() {
    Scenario::of(3, 1).with_slots(2).reaches("batch was dropped since its client had gone").play(|s| {
        let gateway = s.add_slot_producer(Sending { timeout: secs(30), ..LOSSY });
        for round in 0..4 {
            s.save_in_every_slot();
            let frozen = [gateway, Host::Node((s.leader(P1) + round % 2) % 3)];
            frozen.into_iter().for_each(|host| s.pause(host));
            s.wait(secs(4));
            frozen.into_iter().for_each(|host| s.resume(host));
        }
        s.save_in_every_slot();
    });
}

#[test]
fn a_producer_writes_on_while_its_rows_are_being_copied() {
    let scenario = Scenario::of(3, 1).with_slots(8).with_nodes(|node| node.tuning.piece_bytes = 512);
    scenario.reaches("key table sent ahead of the seal").play(|s| {
        s.add_idempotent_producer(Sending { pause: ms(2), ..LOSSY });
        s.save_in_every_slot();
        (0..4).fold(P1, |parent, _| s.rolled(parent));
        s.save_in_every_slot();
    });
}

#[test]
fn a_new_producer_waits_for_memory_and_a_known_one_does_not() {
    let scenario = Scenario::of(3, 1).with_slots(1).with_stream(|it| it.key_expiry = Some(secs(2)));
    let scenario = scenario.with_nodes(|node| node.tuning.max_key_table_bytes = 1);
    scenario.reaches("new producer of a slot refused for want of memory").play(|s| {
        s.let_keys_expire(secs(2));
        let sending = Sending { pause: ms(20), loss: 0.0, ..LOSSY };
        s.add_idempotent_producer(sending);
        s.save_in_every_slot();
        // It gets its row at the end, once the first has finished and expired.
        s.add_idempotent_producer(sending);
        for _ in 0..5 {
            let since = s.now();
            s.wait(ms(100));
            s.expect(Promise::Overload, s.has_every_slot_saved(since), "a known producer is held up");
        }
    });
}

#[test]
fn a_gateway_leaves_a_dead_node_however_soon_its_requests_time_out() {
    Scenario::of(5, 1).with_slots(1).play(|s| {
        let producer = s.add_idempotent_producer(Sending { timeout: ms(100), loss: 0.0, ..LOSSY });
        s.save_in_every_slot();
        let entry_node = s.cast_one(s.connected_to(producer));
        s.cut_power(entry_node);
        s.save_in_every_slot();
    });
}

#[test]
fn a_topic_is_cut_only_between_slots() {
    let scale =
        Autoscale { min: 8, max: 8, records_per_s: Some(10.0), bytes_per_s: None, merge_delay: secs(4) };
    Scenario::of(3, 1).with_slots(3).play(|s| {
        s.add_idempotent_producer(LOSSY);
        s.change(AdminChange::Reshard(STREAM.into(), wire::Reshard::Split(P1, Some(KeyHash(1 << 63)))));
        s.wait(secs(1));
        let settings = tidelog_protocol::StreamSettings { autoscale: Some(scale), ..Default::default() };
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("each slot has a partition", |world| world.map().count_open() >= 3);
        s.wait(secs(2));
    });
}

#[test]
fn a_second_batch_does_not_overtake_a_first_that_was_refused() {
    for conduct in [Conduct::Overtaking, Conduct::Pipelining] {
        Scenario::of(3, 1).with_slots(16).reaches("batch came out of order in a slot").play(|s| {
            s.add_idempotent_producer(Sending { pause: ms(1), loss: 0.5, conduct, ..LOSSY });
            s.save_in_every_slot();
        });
    }
}

#[test]
fn a_producer_carries_on_after_its_row_has_expired() {
    for conduct in [Conduct::Overtaking, Conduct::Pipelining] {
        let scenario = Scenario::of(3, 1).with_slots(2).with_stream(|it| it.key_expiry = Some(secs(2)));
        scenario.reaches("slot forgot an idle producer").play(|s| {
            s.let_keys_expire(secs(2));
            let producer = s.add_idempotent_producer(Sending { loss: 0.0, conduct, ..LOSSY });
            s.save_in_every_slot();
            s.pause(producer);
            s.wait(secs(6));
            // The child must know what its parent forgot.
            s.rolled(P1);
            s.resume(producer);
            carries_on_in_its_epoch(s);
        });
    }
}

#[test]
fn a_producer_and_a_consumer_carry_on_after_a_forced_seal() {
    Scenario::of(7, 1).with_slots(2).losing_records().play(|s| {
        let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
        s.assume(!voters.contains(&a) || !voters.contains(&b));
        s.add_idempotent_producer(Sending { loss: 0.0, ..LOSSY });
        s.add_slot_consumer(64 << 10, false);
        s.save_in_every_slot();
        // These are acknowledged and read, and will be given up. Their offsets must not be used again.
        s.hold(appends(P1).to(c));
        s.save_in_every_slot();
        s.wait(ms(20));
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.save_in_every_slot();
        carries_on_in_its_epoch(s);
        s.add_slot_consumer(64 << 10, true);
        s.wait(secs(3));
        s.settle_slots();
    });
}

/// A producer that is refused for three seconds begins a new epoch, which would hide that it was.
#[track_caller]
fn carries_on_in_its_epoch(s: &mut Stage) {
    let since = s.now();
    let has_saved = s.comes_true(secs(2), |world| world.has_every_slot_saved(since));
    s.expect(Promise::Majority, has_saved, "a producer that was forgotten is refused");
}

#[test]
fn slots_that_overtake_a_backlog_get_each_record_once_through_reshards_and_a_crash() {
    Scenario::of(3, 1).with_slots(64).reaches("a slot overtook its neighbours' backlog").play(|s| {
        s.add_idempotent_producer(Sending { padding_bytes: 10_000, loss: 0.0, ..LOSSY });
        s.wait(secs(1));
        [false, true, true]
            .into_iter()
            .for_each(|is_restless| _ = s.add_slot_consumer(64 << 10, is_restless));
        let split = s.split(P1);
        s.succeeds(&split);
        let [first, ..] = s.members::<3>(METADATA);
        s.cut_power(first);
        s.wait(secs(1));
    });
}

#[test]
fn a_restless_consumer_finds_its_place_in_a_long_history_that_retention_shortens() {
    let scenario = Scenario::of(3, 2).with_slots(5).with_store().with_stream(|stream| {
        (stream.roll_bytes, stream.local_retention, stream.retention.age) =
            (32 << 10, ms(500), Some(secs(6)));
    });
    scenario.reaches("a slot's cursor was parked").play(|s| {
        s.add_idempotent_producer(Sending { pause: ms(10), padding_bytes: 50, ..LOSSY });
        (0..3).for_each(|_| _ = s.add_slot_consumer(4 << 10, true));
        s.wait(secs(15));
    });
}

/// The cache has room for one run, and would keep each that a probe has looked into for a second.
#[test]
fn seeks_in_the_object_store_do_not_hold_each_other_up() {
    let scenario =
        Scenario::of(3, 1).with_slots(16).with_store().with_stream(|it| it.local_retention = ms(1));
    scenario.with_nodes(|node| (node.tiering.cache_bytes, node.tiering.page_bytes) = (64, 256)).play(|s| {
        s.add_idempotent_producer(Sending { pause: ms(1), loss: 0.0, ..LOSSY });
        s.wait(ms(300));
        s.settle_slots();
        s.rolled(P1);
        s.until("it is released", |it| {
            it.nodes().all(|node| it.id_of(node).is_some_and(|id| !it.map().should_hold(id, P1)))
        });
        s.wait(secs(1));
        let since = s.now();
        s.settle_slots();
        s.expect(
            Promise::Recovery,
            s.now() - since < secs(8),
            "finding every slot's start takes a second each",
        );
    });
}

#[test]
fn a_topics_clients_hear_that_it_was_deleted() {
    Scenario::of(3, 2).with_slots(4).play(|s| {
        s.add_idempotent_producer(LOSSY);
        s.add_slot_consumer(64 << 10, true);
        s.save_in_every_slot();
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.create(STREAM);
    });
}
