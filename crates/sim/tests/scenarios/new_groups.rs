//! Retention deletes the earliest partition after a group has been made there, and before its first read.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, Earliest, GroupChange, GroupKey, GroupRequest, Nonce, Request};
use tidelog_protocol::{PartitionId, RangeMap};
use tidelog_sim::Application;

use crate::script::*;

/// It takes up the hashes that it has gained only after a while.
const SLOW_TO_BEGIN: Application = Application { write_delay: secs(15), is_exact: true, discards: false };

fn scenario() -> Scenario {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(4)))
}

/// Gives the member that has made the group, and the partition that follows the sealed first one.
fn found_a_group(s: &mut Stage) -> (usize, PartitionId) {
    s.save(Van(1));
    let open = s.rolled(P1);
    s.wait(ms(300));
    let founder = s.add_application(STREAM, Default::default(), SLOW_TO_BEGIN);
    s.wait(secs(1));
    let has_joined = s.has_lease(founder);
    s.assume(has_joined && s.map().standing(P1) != Standing::Gone);
    (founder, open)
}

fn expire(s: &mut Stage, partition: PartitionId) {
    s.until("it expires", |world| world.map().standing(partition) == Standing::Gone);
    s.wait(ms(300));
}

fn gets_a_record(s: &mut Stage, member: usize) -> bool {
    (0..40).any(|_| {
        s.save(Van(1));
        s.comes_true(ms(500), |world| world.has_records_in_hand(member))
    })
}

#[test]
fn a_new_group_begins_at_what_is_left_of_the_history_from_before_it() {
    scenario().play(|s| {
        let (founder, open) = found_a_group(s);
        expire(s, P1);
        s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default()));
        s.assume(s.map().standing(open) != Standing::Gone);
        let reads = gets_a_record(s, founder);
        s.expect(Promise::Checkpoints, reads, "the group was born expired");
    });
}

#[test]
fn a_new_group_does_not_pass_over_what_was_saved_after_it_began() {
    scenario().play(|s| {
        let (founder, open) = found_a_group(s);
        s.save(Van(1));
        s.rolled(open);
        expire(s, open);
        let reads = gets_a_record(s, founder);
        s.expect(Promise::Checkpoints, !reads, "the group has skipped a record in silence");
    });
}

/// The first may have printed some of the records that have gone, and died before its first commit.
#[test]
fn a_second_member_does_not_pass_over_what_the_first_may_have_begun() {
    scenario().play(|s| {
        let (founder, open) = found_a_group(s);
        s.restart_worker(founder);
        expire(s, P1);
        s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default()));
        s.assume(s.map().standing(open) != Standing::Gone);
        let reads = gets_a_record(s, founder) || gets_a_record(s, founder);
        s.expect(Promise::Checkpoints, !reads, "the second member has skipped a record in silence");
    });
}

#[test]
fn a_group_that_is_reset_to_the_earliest_record_begins_at_what_is_left() {
    scenario().play(|s| {
        s.save(Van(1));
        let open = s.rolled(P1);
        let key = GroupKey { stream: s.map().stream_named(STREAM).unwrap().id, name: "billing".into() };
        let earliest = Earliest { start: RangeMap::default(), open: RangeMap::filled(open) };
        let reset = GroupChange::ResetToEarliest(Nonce(1), earliest);
        s.demand(Request::Group(GroupRequest::Change(key, reset)));
        expire(s, P1);
        s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default()));
        let member = s.add_application(STREAM, Default::default(), SLOW_TO_BEGIN);
        let reads = gets_a_record(s, member);
        s.expect(Promise::Checkpoints, reads, "the group had expired as soon as it was reset");
    });
}
