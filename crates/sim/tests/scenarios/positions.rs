//! Places that hold no record: before resends that have expired, and at an end that is still being saved.

use tidelog_control::Standing;
use tidelog_protocol::wire::{Request, Response};
use tidelog_sim::Sending;

use crate::script::*;
use crate::topics::LOSSY;

const TOLD: &str = "a consumer may have missed a deleted record";

fn topic() -> Scenario {
    Scenario::of(3, 1).with_slots(2).with_stream(|stream| stream.retention.age = Some(secs(8)))
}

impl Stage {
    /// Has each slot end in resends, and retention delete them. It gives the offsets just after the last records.
    fn expire_last_resends(&mut self) -> Vec<u64> {
        self.add_resending_gateway(Sending { pause: ms(2), ..LOSSY });
        self.wait(secs(1));
        self.settle_slots();
        let ends = self.record_ends();
        // It is too slow to get beyond what the first has sent.
        self.add_resending_gateway(Sending { pause: ms(100), ..LOSSY });
        self.save_in_every_slot();
        self.settle_slots();
        let open = self.map().open_partitions(self.map().streams().next().unwrap().id).next().unwrap().id;
        self.rolled(open);
        self.until("it is deleted", |it| matches!(it.map().standing(open), Standing::Gone));
        self.add_resending_gateway(Sending { pause: ms(1), ..LOSSY });
        self.wait(secs(2));
        ends
    }
}

#[test]
fn a_consumer_is_out_of_range_only_if_retention_has_deleted_a_record_of_its() {
    topic().play(|s| {
        let ends = s.expire_last_resends();
        s.add_slot_consumer_at(&ends);
        s.settle_slots();
    });
    topic().variant("one record behind".into()).reaches(TOLD).play(|s| {
        let behind = Vec::from_iter(s.expire_last_resends().iter().map(|end| end - 1));
        s.add_placed_slot_consumer(&behind, false);
        s.settle_slots();
    });
}

#[test]
fn a_dated_end_tells_of_the_records_that_are_still_being_saved() {
    Scenario::of(3, 1).play(|s| {
        s.save(Van(1));
        // The follower that is left confirms its leader at once, but the commit needs the leader's disk.
        let leader = s.leader(P1);
        let follower = s.nodes().find(|node| *node != leader).unwrap();
        s.stop(follower);
        s.wait(secs(3));
        s.save(Van(1));
        _ = s.ask(Request::End(P1));
        s.stall_disk(leader, ms(400));
        s.send(Van(1));
        s.wait(ms(100));
        let end = s.ask(Request::DatedEnd(P1));
        let tells = matches!(end, Ok(Ok(Response::DatedEnd { offset: 2, is_saving: true, .. })));
        s.expect(Promise::Checkpoints, tells, format_args!("the end is {end:?}"));
        s.wait(secs(1));
        let end = s.ask(Request::DatedEnd(P1));
        let is_after = matches!(end, Ok(Ok(Response::DatedEnd { offset: 3, is_saving: false, .. })));
        s.expect(Promise::Checkpoints, is_after, format_args!("the end is then {end:?}"));
    });
}

const HOUR_MS: i64 = 3_600_000;

/// Whose clocks are.
#[derive(Clone, Copy, PartialEq)]
enum Wrong {
    Leader,
    All,
}

impl Stage {
    fn save_by_wrong_clocks(&mut self, wrong: Wrong, skew_ms: i64) -> tidelog_protocol::PartitionId {
        let leader = self.leader(P1);
        let nodes = self.nodes().filter(|it| *it == leader || wrong == Wrong::All).map(Host::Node);
        nodes.clone().for_each(|node| self.skew_clock(node, skew_ms));
        if wrong == Wrong::All {
            // Each hears the others' time.
            self.wait(secs(3));
        }
        let partition = self.save(Van(1));
        nodes.for_each(|node| self.skew_clock(node, 0));
        partition
    }

    /// Whether a sealed partition's last record is dated about when it was sealed.
    pub fn is_rightly_dated(&self, id: tidelog_protocol::PartitionId) -> bool {
        let history = self.map().history(self.map().stream_of(id).unwrap(), None, usize::MAX).unwrap();
        let (partition, open) = history.sealed.iter().find(|(it, _)| it.id == id).unwrap();
        partition.ending.unwrap().last_saved_at.0.abs_diff(open.end.0) < 60_000
    }
}

/// One wrong clock is outvoted, and all are not.
#[track_caller]
fn with_any_wrong_clocks(script: impl Fn(&mut Stage, Wrong)) {
    for wrong in [Wrong::Leader, Wrong::All] {
        Scenario::of(3, 1).play(|s| script(s, wrong));
    }
}

#[test]
fn one_wrong_clock_among_three_misdates_no_record() {
    for skew_ms in [-HOUR_MS, HOUR_MS] {
        Scenario::of(3, 1).variant(format!("{skew_ms}")).play(|s| {
            s.wait(secs(3));
            s.save_by_wrong_clocks(Wrong::Leader, skew_ms);
            s.rolled(P1);
            s.expect(Promise::Checkpoints, s.is_rightly_dated(P1), "it is in another span of time");
        });
    }
}

#[test]
fn no_record_is_misdated_once_most_clocks_have_been_put_right() {
    for (skew_ms, was_leader_wrong) in
        [(-HOUR_MS, true), (-HOUR_MS, false), (HOUR_MS, true), (HOUR_MS, false)]
    {
        Scenario::of(3, 1).variant(format!("{skew_ms} {was_leader_wrong}")).play(|s| {
            let leader = s.leader(P1);
            let wrong = Vec::from_iter(s.nodes().filter(|it| was_leader_wrong || *it != leader));
            wrong.iter().for_each(|it| s.skew_clock(Host::Node(*it), skew_ms));
            s.wait(secs(8));
            wrong.iter().for_each(|it| s.skew_clock(Host::Node(*it), 0));
            s.save(Van(1));
            s.wait(secs(2));
            s.rolled(P1);
            s.expect(Promise::Checkpoints, s.is_rightly_dated(P1), "it is in another span of time");
        });
    }
}

#[test]
fn a_slow_clock_dates_no_record_before_the_last() {
    with_any_wrong_clocks(|s, wrong| {
        s.save(Van(1));
        let id = s.save_by_wrong_clocks(wrong, -HOUR_MS);
        s.rolled(id);
        s.expect(Promise::Checkpoints, s.is_rightly_dated(id), "a search by time would pass over it");
    });
}

#[test]
fn a_fast_clock_misdates_later_records_only_until_a_roll() {
    with_any_wrong_clocks(|s, wrong| {
        s.save_by_wrong_clocks(wrong, HOUR_MS);
        s.wait(secs(15));
        let open = s.save(Van(1));
        s.rolled(open);
        s.expect(Promise::Checkpoints, s.is_rightly_dated(open), "it is still dated ahead");
    });
}
