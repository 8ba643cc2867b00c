//! A record is tried again through another gateway, as a Kinesis SDK does when its node has died.

use tidelog_client::{Outcome, Receipt};
use tidelog_protocol::wire::{ReceiptSearch, Request, Response};
use tidelog_sim::{Producer, WriteId};

use crate::script::*;

/// Saves many readings with receipts. Returns them, and a second gateway.
fn save_with_receipts(s: &mut Stage, entry_node: usize) -> (Vec<WriteId>, Producer) {
    let (second, first) = (s.write_through(entry_node), s.write_through(entry_node));
    s.give_receipts(first);
    let writes: Vec<_> = (0..200).map(|van| s.send(Van(van))).collect();
    writes.iter().for_each(|write| _ = s.saved(*write));
    (writes, second)
}

#[track_caller]
fn expect_recognised(s: &mut Stage, second: Producer, writes: &[WriteId], receipt: fn(u64) -> Receipt) {
    writes.iter().for_each(|write| s.try_again(second, *write, receipt));
    s.until("the second attempts are answered", |world| world.second_outcomes(second).is_some());
    let outcomes = s.second_outcomes(second).unwrap();
    for (write, outcome) in writes.iter().rev().zip(outcomes.into_iter().rev()) {
        let Some(&Answer::Saved(partition, offset)) = s.answer(*write) else {
            panic!("{write} is not saved")
        };
        let is_there = offset.is_none() || outcome == Outcome::Saved { partition, offset };
        s.expect(Promise::Saved, is_there, format_args!("{write} at {offset:?} is now {outcome:?}"));
    }
}

#[test]
fn a_second_attempt_is_recognised_after_a_failover_and_after_a_restart() {
    let scenario = Scenario::of(5, 1).with_nodes(|node| node.tuning.snapshot_after_bytes = 512);
    scenario.reaches("receipt was recognised").play(|s| {
        let (leader, entry_node) = (s.leader(P1), s.outsider(P1));
        let (writes, second) = save_with_receipts(s, entry_node);
        s.kill(leader);
        s.successor(P1, leader);
        expect_recognised(s, second, &writes, Receipt::Find);
        s.start(leader);
        s.until_healthy();
        s.members::<3>(P1).into_iter().for_each(|node| s.kill(node));
        s.nodes()
            .filter(|node| !s.is_running(*node))
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|node| s.start(node));
        s.save(Van(1));
        expect_recognised(s, second, &writes, Receipt::Keep);
    });
}

#[test]
fn a_second_attempt_is_recognised_after_a_split_and_a_merge() {
    for step in Step::ALL {
        let scenario = Scenario::of(5, 2).with_nodes(|node| node.tuning.piece_bytes = 512);
        scenario.variant(format!("{step:?}")).play(|s| {
            let (leader, entry_node) = (s.leader(P1), s.outsider(P1));
            let (mut writes, second) = save_with_receipts(s, entry_node);
            let merge = s.merge(P1, P2);
            s.reach(&merge, step);
            s.kill(leader);
            writes.extend((0..20).map(|van| s.send(Van(van))));
            let parent = if s.ends(&merge) { merge.child() } else { P1 };
            s.start(leader);
            s.until_healthy();
            let split = s.split(parent);
            s.succeeds(&split);
            expect_recognised(s, second, &writes, Receipt::Keep);
        });
    }
}

/// Its node was frozen. The check of every delivery would find the record in two places.
#[test]
fn a_first_attempt_that_comes_after_the_second_is_not_stored() {
    Scenario::of(5, 1).reaches("receipt was recognised").play(|s| {
        let entry_node = s.outsider(P1);
        let (_, second) = save_with_receipts(s, entry_node);
        let gateway = s.gateway();
        let late = s.send(Van(1));
        s.pause(gateway);
        s.try_again(second, late, Receipt::Keep);
        s.until("the second attempt is answered", |world| world.second_outcomes(second).is_some());
        s.rolled(P1);
        s.resume(gateway);
        s.saved(late);
    });
}

#[test]
fn two_attempts_that_are_in_flight_together_are_stored_once() {
    Scenario::of(5, 1).reaches("receipt was recognised").play(|s| {
        let entry_node = s.outsider(P1);
        let (_, second) = save_with_receipts(s, entry_node);
        let uncommitted = s.hold(appends(P1));
        let write = s.send(Van(1));
        s.try_again(second, write, Receipt::Keep);
        s.wait(ms(100));
        s.release(uncommitted);
        s.saved(write);
        expect_recognised(s, second, &[write], Receipt::Find);
    });
}

/// Its nodes have room for a few dozen receipts.
fn short_of_room() -> Scenario {
    Scenario::of(5, 1).with_nodes(|node| node.memory_bytes = 256 << 10)
}

#[test]
fn a_retry_whose_receipt_has_made_way_is_not_stored() {
    short_of_room().reaches("receipt may have made way").play(|s| {
        let entry_node = s.outsider(P1);
        let (writes, second) = save_with_receipts(s, entry_node);
        s.wait(ms(2000));
        s.rolled(P1);
        s.try_again(second, writes[0], Receipt::Retry);
        s.until("the second attempt is answered", |world| world.second_outcomes(second).is_some());
        let outcomes = s.second_outcomes(second).unwrap();
        let is_in_doubt = matches!(outcomes[..], [Outcome::Unknown(_) | Outcome::Saved { offset: None, .. }]);
        s.expect(Promise::Saved, is_in_doubt, format_args!("a retry was answered {outcomes:?}"));
    });
}

#[test]
fn a_retry_whose_receipt_went_with_a_forced_seal_is_not_stored() {
    Scenario::of(7, 1).losing_records().reaches("receipt may have made way").play(|s| {
        let ([leader, follower, _], entry_node) = (crate::forced_seals::members(s), s.outsider(P1));
        let (writes, second) = save_with_receipts(s, entry_node);
        s.wait(secs(1));
        [leader, follower].into_iter().for_each(|node| s.kill(node));
        crate::forced_seals::force(s, P1);
        s.try_again(second, writes[0], Receipt::Retry);
        s.until("the second attempt is answered", |world| world.second_outcomes(second).is_some());
        let outcomes = s.second_outcomes(second).unwrap();
        let is_in_doubt = matches!(outcomes[..], [Outcome::Unknown(_) | Outcome::Saved { offset: None, .. }]);
        s.expect(Promise::Saved, is_in_doubt, format_args!("a retry was answered {outcomes:?}"));
    });
}

/// Searches all of the first partition's log, step by step.
#[track_caller]
fn expect_in_the_log(s: &mut Stage, writes: &[WriteId]) {
    let place = |write: &WriteId| match s.answer(*write) {
        Some(&Answer::Saved(P1, Some(offset))) => {
            (tidelog_protocol::HashFunction::default().hash(&write.value(0)).0, offset)
        }
        other => panic!("{write} is answered {other:?}"),
    };
    let mut expected = Vec::from_iter(writes.iter().map(place));
    expected.sort_unstable();
    let (mut all, mut through) = (Vec::new(), u64::MAX);
    while through > 0 {
        let search = ReceiptSearch { receipts: expected.iter().map(|it| it.0).collect(), through };
        let answer = s.ask(Request::FindReceipts(P1, search));
        let Ok(Ok(Response::FindReceipts { found, rest })) = answer else { panic!("{answer:?}") };
        all.extend(found);
        through = rest;
    }
    all.sort_unstable();
    s.expect(Promise::Saved, all == expected, format_args!("the log has {all:?}, and not {expected:?}"));
}

#[test]
fn receipts_that_have_made_way_are_found_in_the_log_after_a_failover_and_after_a_roll() {
    let scenario = short_of_room().with_nodes(|node| node.storage.chunk_entries = 2);
    scenario.reaches("log was searched for receipts").play(|s| {
        let (leader, entry_node) = (s.leader(P1), s.outsider(P1));
        let (mut writes, _) = save_with_receipts(s, entry_node);
        for van in 0..81 {
            writes.push(s.send(Van(van)));
            s.saved(writes[writes.len() - 1]);
        }
        expect_in_the_log(s, &writes);
        s.kill(leader);
        s.successor(P1, leader);
        expect_in_the_log(s, &writes);
        s.start(leader);
        s.until_healthy();
        s.rolled(P1);
        expect_in_the_log(s, &writes);
        s.wait(secs(15));
        expect_in_the_log(s, &writes);
    });
}

#[test]
fn a_retry_of_what_release_0_2_stored_is_not_stored_after_the_migration() {
    retry_across_the_migration("retried-2");
}

#[test]
fn a_retry_of_what_release_0_2_stored_in_a_busy_partitions_parent_is_not_stored() {
    retry_across_the_migration("retried-in-a-busy-partitions-parent-2");
}

#[test]
fn a_retry_of_what_release_0_2_stored_in_an_empty_partitions_parent_is_not_stored() {
    retry_across_the_migration("retried-in-a-parent-2");
}

fn retry_across_the_migration(sample: &str) {
    crate::migration::sample(sample).reaches("receipt may have made way").play(|s| {
        let (second, write) = (s.write_through(0), s.first_write());
        crate::migration::migrate(s);
        s.try_again(second, write, Receipt::Retry);
        s.until("the second attempt is answered", |world| world.second_outcomes(second).is_some());
        let outcomes = s.second_outcomes(second).unwrap();
        let is_in_doubt = matches!(outcomes[..], [Outcome::Unknown(_) | Outcome::Saved { offset: None, .. }]);
        s.expect(Promise::Saved, is_in_doubt, format_args!("a retry was answered {outcomes:?}"));
    });
}

/// A gateway's first values go plain, and then its shapes widen. These come in the other order.
#[test]
fn a_second_attempt_is_recognised_though_it_is_packed_otherwise() {
    Scenario::of(5, 1).with_rows().reaches("a frame had rows").play(|s| {
        let entry_node = s.outsider(P1);
        let (mut writes, second) = save_with_receipts(s, entry_node);
        writes.reverse();
        expect_recognised(s, second, &writes, Receipt::Keep);
    });
}
