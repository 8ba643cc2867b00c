//! Numbered readings through Kafka's gateways. Every script ends with the checks of `check/topic/readings.rs`.

use tidelog_control::Standing;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Sending;

use crate::crashes::{Crash, Kind, Parties, Victim};
use crate::script::*;
use crate::topics::LOSSY;

impl Stage {
    /// One with a producer id and one without, for the same vans.
    fn add_resending_gateways(&mut self, sending: Sending) -> [Host; 2] {
        let call = self.change(AdminChange::IssueProducerIds(1));
        self.until("an id is issued", |world| world.producer_id(call).is_some());
        [self.producer_id(call).map(|id| (id, 0)), None]
            .map(|id| self.add_resending_gateway(Sending { id, ..sending }))
    }
}

#[test]
fn resent_readings_are_stored_once_through_a_crash_at_each_step_of_a_reshard() {
    let victims =
        [Victim::CoordinatorsLeader, Victim::ChildsLeader, Victim::ProducersEntryNode, Victim::Everyone];
    let faults =
        victims.into_iter().cycle().zip([Crash::Kill, Crash::PowerLoss, Crash::Pause].into_iter().cycle());
    let steps =
        [Kind::Split, Kind::Merge].into_iter().flat_map(|kind| kind.steps().map(move |step| (kind, step)));
    for ((kind, step), (victim, crash)) in steps.zip(faults) {
        Scenario::of(5, 2)
            .with_slots(6)
            .with_nodes(|node| node.tuning.piece_bytes = 512)
            .reaches("a reading was kept")
            .reaches_by_chance("a repeated key_seq left a hole")
            .variant(format!("{crash:?} of {victim:?} at {step:?} of a {kind:?}"))
            .play(|s| {
                let [_, gateway] = s.add_resending_gateways(LOSSY);
                s.add_native_producer(ms(20));
                s.add_slot_consumer(64 << 10, true);
                s.wait(ms(50));
                let entry_node = |s: &Stage| s.cast_one(s.connected_to(gateway));
                let reshard = Parties::of(s).crash_during(s, (kind, step), (victim, entry_node), crash);
                s.ends(&reshard);
                s.restart_slot_gateway(gateway);
                s.save_in_every_slot();
            });
    }
}

#[test]
fn a_vans_later_readings_wait_for_its_first_ones_that_have_timed_out() {
    let scenario = Scenario::of(3, 1).with_slots(4);
    scenario.reaches("a slot's reading was kept from being its key's first").play(|s| {
        s.add_resending_gateway(Sending { timeout: ms(30), ..LOSSY });
        for _ in 0..3 {
            s.save_in_every_slot();
            let leader = s.leader(P1);
            s.pause(Host::Node(leader));
            s.wait(secs(2));
            s.resume(Host::Node(leader));
            s.wait(secs(1));
        }
    });
}

#[test]
fn a_batch_with_a_gap_fails_alone_though_its_gateway_has_joined_it_to_others() {
    Scenario::of(3, 1).with_slots(1).reaches("a misnumbered batch was parted from the others").play(|s| {
        s.slow_all_disks(ms(20));
        s.add_resending_gateway(Sending { pause: ms(2), ..LOSSY });
        s.add_slot_consumer(64 << 10, true);
        s.wait(secs(2));
        s.save_in_every_slot();
    });
}

#[test]
fn more_batches_with_gaps_than_round_trips_do_not_stop_a_slot() {
    let scenario = Scenario::of(3, 1).with_slots(1);
    scenario.reaches("a later batch with the same gap failed on the same verdict").play(|s| {
        s.slow_all_disks(ms(20));
        s.add_resending_gateway(Sending { pause: ms(1), ..LOSSY });
        s.wait(secs(3));
        s.save_in_every_slot();
    });
}

#[test]
fn consumers_get_past_partitions_that_have_only_holes_on_nodes_and_in_the_store() {
    let scenario = Scenario::of(3, 1).with_slots(2).with_store();
    scenario.with_stream(|stream| stream.local_retention = secs(0)).play(|s| {
        s.add_resending_gateway(Sending { pause: ms(2), ..LOSSY });
        s.wait(secs(2));
        s.settle_slots();
        // It never catches up with the first, so all that it sends are repeats.
        s.add_resending_gateway(Sending { pause: ms(100), ..LOSSY });
        s.add_slot_consumer(64 << 10, true);
        let mut open = P1;
        for _ in 0..3 {
            open = s.rolled(open);
            s.save_in_every_slot();
        }
        crate::object_store::until_released(s, P2);
    });
}

#[test]
fn a_consumer_is_not_out_of_range_at_repeats_that_follow_what_retention_has_deleted() {
    for holes_passed in [0, 1] {
        let scenario = Scenario::of(3, 1).with_slots(2).variant(format!("{holes_passed} holes passed"));
        scenario.with_stream(|stream| stream.retention.age = Some(secs(8))).play(|s| {
            s.add_resending_gateway(Sending { pause: ms(2), ..LOSSY });
            s.wait(secs(1));
            s.settle_slots();
            let ends = Vec::from_iter(s.slot_ends().iter().map(|end| end + holes_passed));
            let open = s.map().open_partitions(s.map().streams().next().unwrap().id).next().unwrap().id;
            s.rolled(open);
            s.until("it is deleted", |it| matches!(it.map().standing(open), Standing::Gone));
            // All that it sends at first are repeats.
            s.add_resending_gateway(Sending { pause: ms(100), ..LOSSY });
            s.save_in_every_slot();
            s.add_slot_consumer_at(&ends);
            s.settle_slots();
        });
    }
}
