//! What Kafka's real producers do that Kafka's rules do not ask of them.

use tidelog_protocol::marks;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::{Conduct, Sending};

use crate::script::*;

const STEADY: Sending = Sending {
    id: None,
    pause: ms(4),
    timeout: ms(400),
    loss: 0.0,
    padding_bytes: 0,
    conduct: Conduct::Overtaking,
};

impl Stage {
    pub fn issue_producer_id(&mut self) -> Option<(u64, u32)> {
        let call = self.change(AdminChange::IssueProducerIds(1));
        self.until("an id is issued", |world| world.producer_id(call).is_some());
        self.producer_id(call).map(|id| (id, 0))
    }
}

/// Its first batches time out one by one, so whenever the partition comes back, a later one is still waiting.
#[test]
fn a_producer_that_may_have_been_forgotten_does_not_start_behind_a_batch_that_timed_out() {
    let scenario = Scenario::of(3, 1).with_slots(16).with_stream(|it| it.key_expiry = Some(secs(20)));
    scenario.play(|s| {
        s.let_keys_expire(secs(20));
        let (old, young) = (s.issue_producer_id(), s.issue_producer_id());
        s.add_slot_producer(Sending { id: young, ..STEADY });
        s.save_in_every_slot();
        s.settle_slots();
        s.wait(secs(30));
        let nodes = s.members::<3>(P1);
        nodes.into_iter().for_each(|node| s.kill(node));
        let conduct = Conduct::InOrder;
        s.add_slot_producer(Sending { id: old, pause: ms(150), timeout: secs(3), conduct, ..STEADY });
        s.wait(secs(4));
        nodes.into_iter().for_each(|node| s.start(node));
        s.wait(secs(5));
    });
}

#[test]
fn a_batch_that_takes_the_numbers_of_a_stored_one_is_stored_too_and_neither_twice() {
    let scenario = Scenario::of(3, 1).with_slots(2).with_nodes(|node| node.tuning.piece_bytes = 512);
    scenario.reaches("slot recognised a batch under other numbers").play(|s| {
        let id = s.issue_producer_id();
        s.add_slot_producer(Sending {
            id,
            loss: 0.3,
            timeout: secs(8),
            conduct: Conduct::Renumbering,
            ..STEADY
        });
        s.save_in_every_slot();
        let last = (0..3).fold(P1, |parent, _| s.rolled(parent));
        let leader = s.leader(last);
        s.kill(leader);
        s.save_in_every_slot();
    });
}

#[test]
fn a_slot_remembers_a_producer_for_longer_than_its_topics_keys() {
    let scenario = Scenario::of(3, 1).with_slots(1).with_stream(|it| it.key_expiry = Some(secs(2)));
    let scenario = scenario.with_nodes(|node| node.tuning.least_producer_life = secs(3600));
    scenario.play(|s| {
        s.let_keys_expire(secs(2));
        // Most answers are lost, so it sends stored batches again when it wakes, as a paused node would.
        let id = s.issue_producer_id();
        let producer = s.add_slot_producer(Sending { id, loss: 0.7, ..STEADY });
        for _ in 0..4 {
            s.save_in_every_slot();
            s.pause(producer);
            s.wait(secs(6));
            s.resume(producer);
        }
    });
}

/// Has batches time out that are then stored. Returns whether one came again under a later epoch and was refused, and whether
/// one was acknowledged as a repeat.
fn time_out_stored_batches(s: &mut Stage, conduct: Conduct) -> (bool, bool) {
    let id = s.issue_producer_id();
    s.add_slot_producer(Sending { id, timeout: ms(100), conduct, ..STEADY });
    let ((), reached) = marks::watch(|| {
        for _ in 0..3 {
            s.save_in_every_slot();
            let leader = s.leader(P1);
            let followers = s.members::<3>(P1).into_iter().filter(|node| *node != leader).collect::<Vec<_>>();
            followers.iter().for_each(|node| s.pause(Host::Node(*node)));
            s.wait(ms(250));
            followers.iter().for_each(|node| s.resume(Host::Node(*node)));
        }
        s.save_in_every_slot();
    });
    // Only reading the topic back shows a double, and a script that has missed its case ends before that.
    s.settle().unwrap_or_else(|it| s.expect(it.promise, false, it.detail));
    ["a batch that began an epoch was just like an earlier one", "slot recognised a repeated batch"]
        .map(|it| reached.contains_key(it))
        .into()
}

#[test]
fn a_batch_that_is_in_doubt_when_its_producer_raises_its_epoch_is_stored_once() {
    Scenario::of(3, 1).with_slots(2).play(|s| {
        s.make_gateways_cautious();
        let (is_refused, _) = time_out_stored_batches(s, Conduct::InOrderWithRefusals);
        s.expect(Promise::Scenario, is_refused, "no batch came again under a new epoch");
    });
}

#[test]
fn a_stored_batch_that_timed_out_does_not_fail_while_its_producer_keeps_its_epoch() {
    for (conduct, is_cautious) in
        [Conduct::InOrder, Conduct::Overtaking].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        Scenario::of(3, 1).with_slots(2).play(|s| {
            if is_cautious {
                s.make_gateways_cautious();
            }
            let (is_refused, is_repeated) = time_out_stored_batches(s, conduct);
            s.expect(Promise::Saved, !is_refused, "a batch that is stored has failed at its producer");
            s.expect(Promise::Scenario, is_repeated, "no stored batch came again");
        });
    }
}

/// A new gateway cannot say that the batch has been sent before, so the slot refuses it as just like one that it has.
#[test]
fn a_batch_is_not_refused_for_a_copy_that_never_commits() {
    let refusal = "a batch that began an epoch was just like an earlier one";
    Scenario::of(3, 1).with_slots(1).reaches(refusal).play(|s| {
        s.make_gateways_cautious();
        let (id, conduct) = (s.issue_producer_id(), Conduct::InOrderWithRefusals);
        let nodes = s.members::<3>(P1);
        nodes.into_iter().for_each(|node| s.stall_disk(node, ms(400)));
        let sending = Sending { id, pause: secs(60), timeout: ms(50), conduct, ..STEADY };
        let producer = s.add_slot_producer(sending);
        // Between its one batch's timeout and the retry.
        s.wait(ms(60));
        s.restart_slot_gateway(producer);
        s.wait(ms(30));
        nodes.into_iter().for_each(|node| s.cut_power(node));
        s.wait(ms(400));
        nodes.into_iter().for_each(|node| s.start(node));
    });
}

#[test]
fn a_batch_that_has_lost_its_numbers_is_known_to_a_leader_with_another_clock() {
    Scenario::of(3, 1).with_slots(1).reaches("slot recognised a batch under other numbers").play(|s| {
        let id = s.issue_producer_id();
        s.add_slot_producer(Sending {
            id,
            loss: 0.5,
            timeout: secs(8),
            conduct: Conduct::Renumbering,
            ..STEADY
        });
        for skew_ms in [600_000, -600_000, 600_000, -600_000] {
            s.wait(ms(300));
            let leader = s.leader(P1);
            s.skew_clock(Host::Node(leader), skew_ms);
            s.wait(ms(300));
            s.kill(leader);
            s.successor(P1, leader);
            s.skew_clock(Host::Node(leader), 0);
            s.start(leader);
            s.until_healthy();
        }
    });
}

/// The disks could work off all that the producer has in flight within two seconds.
#[test]
#[should_panic(expected = "a slot has had no turn")]
fn known_issue_one_slot_waits_for_over_five_seconds_while_full_leaders_serve_the_others() {
    let scenario = Scenario::of(3, 3).with_slots(9).with_nodes(|it| it.memory_bytes = 128 << 10);
    scenario.on_seeds(40).play(|s| {
        s.slow_all_disks(ms(60));
        s.add_slot_producer(Sending { timeout: secs(30), pause: ms(3), padding_bytes: 20, ..STEADY });
        for _ in 0..30 {
            let since = s.now();
            let have_all = s.comes_true(secs(5), |it| it.has_every_slot_saved(since));
            s.expect(Promise::Majority, have_all, "a slot has had no turn");
        }
    });
}
