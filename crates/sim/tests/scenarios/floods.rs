//! More than a queue can hold. The random search has too little data to fill one.

use tidelog_protocol::Autoscale;
use tidelog_protocol::wire::{AdminRequest, Request};
use tidelog_sim::Conditions;

use crate::script::*;

#[test]
fn more_is_written_during_an_outage_than_a_partition_can_queue() {
    Scenario::of(3, 1).reaches("partition's queue is full").play(|s| {
        let [leader, one, other] = s.members(P1);
        let producers: Vec<_> = (0..48).map(|_| s.write_through(leader)).collect();
        s.wait(ms(100));
        [one, other].into_iter().for_each(|follower| s.kill(follower));
        s.wait(ms(100));
        let writes: Vec<_> = (0..)
            .zip(producers)
            .flat_map(|(van, it)| s.write(it, Reading { padding_bytes: 200_000, ..Van(van).into() }, None))
            .collect();
        s.wait(ms(300));
        s.start(one);
        writes.into_iter().for_each(|write| _ = s.saved(write));
    });
}

#[test]
fn more_calls_come_at_once_than_the_controller_can_queue() {
    Scenario::of(3, 1).reaches("controller's queue is full").play(|s| {
        let leader = s.leader(METADATA);
        s.connect_operator(Some(leader));
        let trap = s.hold(acks(METADATA));
        let calls: Vec<_> = (0..4200).map(|_| s.call(Request::Admin(AdminRequest::Status))).collect();
        s.wait(ms(100));
        s.release(trap);
        s.wait(secs(5));
        let are_answered = calls.iter().all(|call| s.reply(*call).is_some_and(Result::is_ok));
        s.expect(Promise::Majority, are_answered, "a call that was dropped is not made again");
    });
}

#[test]
fn many_large_descriptions_are_asked_for_over_the_only_link_that_is_left() {
    Scenario::of(3, 1).play(|s| {
        (0..100).fold(P1, |parent, _| s.rolled(parent));
        let [leader, entry_node, other] = s.members(METADATA);
        s.kill(other);
        s.set_conditions(Conditions { bytes_per_ms: 500, window_bytes: 64 << 10, ..Conditions::FAIR });
        s.connect_operator(Some(entry_node));
        for _ in 0..400 {
            s.call(Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: true }));
        }
        s.wait(secs(3));
        s.write_through(leader);
        s.save(Van(1));
    });
}

#[test]
fn calls_pile_up_in_an_outage() {
    Scenario::of(4, 1).play(|s| {
        let entry_node = s.outsider(P1);
        s.connect_operator(Some(entry_node));
        let (relayed, outage) = (s.count(requests(P1).from(entry_node)), s.hold(answers()));
        let calls: Vec<_> = (0..600).map(|_| s.call(Request::End(P1))).collect();
        s.wait(secs(1));
        let repeats = relayed.get() - calls.len();
        s.expect(
            Promise::Majority,
            repeats < 600,
            format_args!("{repeats} repeats crowd the link in a second"),
        );
        s.lift(outage);
        let all = s.comes_true(secs(2), |world| calls.iter().all(|call| world.reply(*call).is_some()));
        s.expect(Promise::Majority, all, "some calls never get their turn");
    });
}

#[test]
fn thousands_of_calls_are_answered_soon_after_an_outage() {
    Scenario::of(4, 1).play(|s| {
        let entry_node = s.outsider(P1);
        s.connect_operator(Some(entry_node));
        let outage = s.hold(answers());
        let calls: Vec<_> = (0..3000).map(|_| s.call(Request::End(P1))).collect();
        s.wait(ms(700));
        s.lift(outage);
        s.wait(secs(3));
        s.expect(
            Promise::Majority,
            calls.iter().all(|call| s.reply(*call).is_some()),
            "some calls still wait",
        );
    });
}

#[test]
fn a_leaders_memory_is_full_of_another_groups_entries() {
    Scenario::of(3, 2).with_nodes(|node| node.memory_bytes = 256 << 10).play(|s| {
        s.assume_apart(P1, P2);
        let (stuffer, stuffed) = (s.leader(P1), s.leader(P2));
        let [first, second] = [P1, P2].map(|partition| s.van_in(partition));
        s.write_through(stuffer);
        s.save(first);
        // The entry arrives, and the news that it is committed never does.
        let answers = s.hold(acks(P1));
        s.send(Reading { padding_bytes: 100_000, ..first.into() });
        s.catch(answers);
        s.wait(ms(20));
        s.hold(raft(P1).to(stuffed));
        s.release(answers);
        s.write_through(stuffed);
        s.save(second);
    });
}

/// Found on real processes: `journal/bugs/a-lagging-follower-could-not-lead.md`.
#[test]
fn a_node_that_lags_as_a_follower_still_takes_writes_for_what_it_leads() {
    let nodes = |node: &mut tidelog_node::Config| {
        // Each of the flood's entries then fills one write of the log, so a slower sync is less bandwidth.
        (node.memory_bytes, node.storage.large_entry_bytes) = (256 << 10, 1 << 20);
    };
    Scenario::of(3, 2).with_nodes(nodes).play(|s| {
        s.assume_apart(P1, P2);
        let ([flooded, quiet], laggard) = ([P1, P2].map(|partition| s.van_in(partition)), s.leader(P2));
        let flood = s.add_gateway(&[STREAM], Default::default(), None)[0];
        // Its disk is too like the others for a quarantine.
        s.slow_all_disks(ms(40));
        s.slow_disk(laggard, ms(40));
        let mut quiet_writes = Vec::new();
        for _ in 0..200 {
            s.write(flood, Reading { padding_bytes: 2100, ..flooded.into() }, None);
            quiet_writes.push(s.send(quiet));
            s.wait(ms(55));
        }
        let waiting = quiet_writes.iter().filter(|write| s.answer(**write).is_none()).count();
        s.expect(Promise::Overload, waiting < 25, format_args!("{waiting} of its writes wait for the flood"));
        s.slow_all_disks(ms(1));
    });
}

#[test]
fn partitions_are_not_merged_because_the_disks_take_less_than_is_offered() {
    [0, 3, 11].into_iter().for_each(offer_more_than_the_disks_take);
}

fn offer_more_than_the_disks_take(seed: u64) {
    let autoscale =
        Autoscale { min: 1, max: 4, records_per_s: Some(50.0), bytes_per_s: None, merge_delay: secs(4) };
    Scenario::of(3, 4)
        .with_nodes(|node| (node.memory_bytes, node.storage.large_entry_bytes) = (256 << 10, 1 << 20))
        .with_stream(|stream| stream.autoscale = Some(autoscale))
        .on_seeds(1)
        .skipping(seed)
        .play(|s| {
            let mut vans = (0..).map(|van| Reading { padding_bytes: 1000, ..Van(van).into() });
            for second in 0..25 {
                if second == 3 {
                    s.slow_all_disks(ms(400));
                }
                for _ in 0..50 {
                    vans.by_ref().take(4).for_each(|reading| _ = s.send(reading));
                    s.wait(ms(20));
                }
            }
            s.expect(Promise::Overload, s.map().intents_begun() == 0, "it has resharded under a steady load");
            s.slow_all_disks(ms(1));
        });
}
