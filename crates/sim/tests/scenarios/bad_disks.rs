//! Disks that go back in time, under a partition, the metadata group and consumer groups' state alike.
//!
//! Throughout, `a` leads, `a` and `b` commit something that `c` never gets, and `b`'s disk goes back.

use tidelog_node::Purpose;
use tidelog_protocol::RangeMap;
use tidelog_protocol::wire::{GroupChange, GroupKey, GroupRequest, Nonce, Request};

use crate::script::*;

/// What a Raft group keeps.
#[derive(Clone, Copy, Debug)]
pub enum Kept {
    Records,
    Metadata,
    GroupState,
}

pub const EVERY_KIND: [Kept; 3] = [Kept::Records, Kept::Metadata, Kept::GroupState];

impl Kept {
    pub fn log(self, s: &Stage) -> LogId {
        match self {
            Self::Records => P1.into(),
            Self::Metadata => METADATA,
            Self::GroupState => {
                LogId::CoordinatorShard(reset_group(s).shard(s.map().coordinator_shards().len() as u32))
            }
        }
    }

    /// Demands that something new is committed within five seconds.
    #[track_caller]
    pub fn commit(self, s: &mut Stage) {
        match self {
            Self::Records => _ = s.save(Van(1)),
            Self::Metadata => s.create(&format!("made-at-{}", s.now().0)),
            Self::GroupState => s.demand(Request::Group(reset_group(s))),
        }
    }
}

fn reset_group(s: &Stage) -> GroupRequest {
    let stream = s.map().stream_named(STREAM).map(|stream| stream.id).unwrap_or_default();
    let change = GroupChange::Reset(Nonce(s.now().0), RangeMap::default());
    GroupRequest::Change(GroupKey { stream, name: "billing".into() }, change)
}

/// What `c` knows of the writes that `b` has forgotten.
#[derive(Clone, Copy)]
pub enum Observer {
    /// It was down.
    None,
    /// It missed the entries, but has heard from `b` since.
    Lagging,
}

/// Leaves `a` dead, `c` running, and `b` with an old disk and yet to start.
pub fn roll_back(s: &mut Stage, kept: Kept, how: Restoration, observer: Observer) -> [usize; 3] {
    let log = kept.log(s);
    let [a, b, c] = s.members(log);
    let lag = s.hold(appends(log).to(c));
    if let Observer::None = observer {
        s.kill(c);
    }
    let backup = s.back_up(b);
    kept.commit(s);
    s.wait(ms(500));
    s.cut_power(a);
    s.restore(b, &backup, how);
    s.lift(lag);
    s.start(c);
    [a, b, c]
}

/// Demands that the group has no leader until `a` is back, and takes writes soon after.
#[track_caller]
pub fn refuses_without(s: &mut Stage, a: usize, kept: Kept) {
    let log = kept.log(s);
    let is_led = s.comes_true(secs(6), |world| world.leader_of(log).is_some());
    s.expect(Promise::Agreement, !is_led, format_args!("{log:?} has a leader that lacks a committed entry"));
    s.start(a);
    kept.commit(s);
}

#[test]
fn a_copied_folder_does_not_elect_a_laggard() {
    // Where a start needs no proof, the sign must do by itself.
    for trusts_disk in [false, true] {
        for kept in EVERY_KIND {
            Scenario::of(3, 1)
                .with_nodes(|node| node.trust_disk = trusts_disk)
                .reaches("demoted replica caught up")
                .play(|s| {
                    let [a, b, _] = roll_back(s, kept, Restoration::Files, Observer::None);
                    s.start(b);
                    refuses_without(s, a, kept);
                });
        }
    }
}

#[test]
fn a_disk_that_a_peer_knows_to_be_old_does_not_elect_a_laggard() {
    for kept in EVERY_KIND {
        Scenario::of(3, 1).play(|s| {
            let [a, b, _] = roll_back(s, kept, Restoration::Blocks, Observer::Lagging);
            s.start(b);
            refuses_without(s, a, kept);
        });
    }
}

#[test]
fn an_exposed_disk_loses_power_before_it_has_noted_that() {
    // Where a start needs no proof, the sign must do by itself.
    for trusts_disk in [false, true] {
        Scenario::of(3, 1).with_nodes(|node| node.trust_disk = trusts_disk).play(|s| {
            let [a, b, _] = roll_back(s, Kept::Records, Restoration::Blocks, Observer::Lagging);
            s.start(b);
            s.stall_disk(b, ms(500));
            s.wait(ms(400));
            s.cut_power(b);
            s.start(b);
            refuses_without(s, a, Kept::Records);
        });
    }
}

#[test]
fn an_observer_comes_forward_after_the_rollback_has_been_made_good() {
    Scenario::of(4, 1).with_stream(|stream| stream.replicas = 3).play(|s| {
        let [a, b, c] = s.members(P1);
        let (observer, backup) = (s.outsider(P1), s.back_up(b));
        s.save(Van(1));
        s.create("more");
        s.wait(secs(3));
        s.kill(observer);
        s.restore(b, &backup, Restoration::Blocks);
        s.start(b);
        s.wait(secs(1));
        s.kill(b);
        s.start(b);
        s.wait(secs(1));
        s.cut_power(a);
        s.start(observer);
        s.wait(secs(1));
        s.kill(c);
        s.start(c);
        s.save(Van(1));
    });
}

#[test]
fn an_observer_of_an_earlier_boot_has_no_reason_to_call_until_a_node_dies() {
    return_with_an_old_watermark(|s| s.outsider(P1));
}

/// A voter that starts meets every node anyway, and every node that starts meets the voters.
#[test]
fn nor_has_such_an_observer_if_neither_of_the_two_is_a_voter() {
    return_with_an_old_watermark(|s| {
        let (replicas, voters) = (s.members::<3>(P1), s.members::<3>(METADATA));
        s.assume(!voters.contains(&replicas[0]));
        // The two have yet to meet, and what the observer then notes must be later than the backup.
        s.write_through(replicas[0]);
        s.save(Van(1));
        s.cast_one(s.nodes().filter(|it| !replicas.contains(it) && !voters.contains(it)))
    });
}

fn return_with_an_old_watermark(cast_observer: impl Fn(&mut Stage) -> usize) {
    Scenario::of(8, 1).play(|s| {
        let [b, a, _] = s.members(P1);
        let (backup, observer) = (s.back_up(b), cast_observer(s));
        s.write_through(observer);
        s.save(Van(1));
        s.wait(secs(3));
        s.kill(observer);
        s.write_through(a);
        for is_rolled_back in [false, true, false] {
            s.kill(b);
            if is_rolled_back {
                s.restore(b, &backup, Restoration::Blocks);
            }
            s.start(b);
            s.save(Van(1));
            s.wait(secs(2));
        }
        s.start(observer);
        s.wait(secs(4));
        s.cut_power(a);
        s.write_through(observer);
        s.save(Van(1));
    });
}

#[test]
fn a_leaders_majority_rests_on_an_old_disk_that_cannot_hear_everybody() {
    // Three sound members would end its doubt.
    for hears_three in [true, false] {
        let scenario = Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5);
        scenario.play(|s| {
            let [leader, loyal, old, c, d] = s.members(P1);
            let backup = s.back_up(old);
            s.save(Van(1));
            s.restore(old, &backup, Restoration::Files);
            s.cut(&[Host::Node(leader)], &[Host::Node(c), Host::Node(d)]);
            s.cut(&[Host::Node(old)], &[Host::Node(loyal)]);
            if !hears_three {
                s.cut(&[Host::Node(old)], &[Host::Node(d)]);
            }
            s.start(old);
            s.write_through(c);
            s.save(Van(1));
        });
    }
}

#[test]
fn an_old_disk_has_never_heard_of_the_partition() {
    // Where a start needs no proof, the sign must do by itself.
    for trusts_disk in [false, true] {
        Scenario::of(3, 1).with_nodes(|node| node.trust_disk = trusts_disk).play(|s| {
            let backups: Vec<_> = s.nodes().map(|node| s.back_up(node)).collect();
            let child = s.rolled(P1);
            let [a, b, c] = s.members(child);
            s.kill(c);
            s.save(Van(1));
            s.cut_power(a);
            s.restore(b, &backups[b], Restoration::Files);
            s.start(b);
            s.start(c);
            let is_led = s.comes_true(secs(6), |world| world.leader_of(child.into()).is_some());
            s.expect(Promise::Agreement, !is_led, "the child has a leader that lacks a saved record");
        });
    }
}

/// The machine's memory goes back too. To `b` and `c`, this is exactly a restart of the process with `a` dead, which P4 says they must get over.
#[test]
fn a_rollback_that_leaves_no_trace_loses_a_record() {
    Scenario::of(3, 1).play_and_break(Promise::Agreement, |s| {
        let [_, b, _] = roll_back(s, Kept::Records, Restoration::Blocks, Observer::None);
        s.start(b);
        s.save(Van(1));
    });
}

/// `b` forgets an election too. If it held that term again, both histories would look alike to Raft.
#[test]
fn the_node_that_has_the_lost_records_stops_though_its_last_term_was_forgotten() {
    // With one record in each lost entry, even the offsets of the two histories line up.
    for records in [2, 1] {
        Scenario::of(3, 1).variant(format!("{records} in an entry")).losing_records().play(|s| {
            s.allow_forks();
            let [c, a, b] = s.members(P1);
            let backup = s.back_up(b);
            s.kill(c);
            s.write_through(a);
            for _ in 0..2 {
                (1..records).for_each(|_| _ = s.send(Van(1)));
                s.save(Van(1));
            }
            s.wait(secs(3));
            s.kill(a);
            s.restore(b, &backup, Restoration::Blocks);
            [b, c].into_iter().for_each(|node| s.start(node));
            s.write_through(c);
            (0..5).for_each(|_| _ = s.save(Van(2)));
            s.start(a);
            s.a_node_stops_with("has forked");
        });
    }
}

#[test]
fn strict_recovery_survives_a_rollback_that_leaves_no_trace() {
    for kept in EVERY_KIND {
        Scenario::of(3, 1).with_nodes(|node| node.strict_recovery = true).play(|s| {
            let [a, b, _] = roll_back(s, kept, Restoration::Blocks, Observer::None);
            s.start(b);
            refuses_without(s, a, kept);
        });
    }
}

#[test]
fn the_only_observer_restarts_and_forgets() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, c] = s.members(P1);
        s.kill(c);
        let backup = s.back_up(b);
        s.save(Van(1));
        s.cut_power(a);
        s.restore(b, &backup, Restoration::Blocks);

        // Only `c` gets to ask for votes.
        let candidacies =
            s.hold(raft_to(Purpose::Campaign, P1).from(a).or(raft_to(Purpose::Campaign, P1).from(b)));
        s.cut(&[Host::Node(a)], &[Host::Node(c)]);
        [a, b, c].into_iter().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.lift(candidacies);
        s.save(Van(1));
    });
}

#[test]
fn the_only_observer_restarts_in_other_ways() {
    for is_rebooted in [false, true] {
        Scenario::of(3, 1).play(|s| {
            let [a, b, c] = s.members(P1);
            s.kill(c);
            let backup = s.back_up(b);
            s.save(Van(1));
            if is_rebooted {
                s.cut_power(a)
            } else {
                s.kill_silently(a)
            }
            s.restore(b, &backup, if is_rebooted { Restoration::Rebooted } else { Restoration::Blocks });

            // Only `c` gets to ask for votes.
            let candidacies =
                s.hold(raft_to(Purpose::Campaign, P1).from(a).or(raft_to(Purpose::Campaign, P1).from(b)));
            s.cut(&[Host::Node(a)], &[Host::Node(c)]);
            [a, b, c].into_iter().for_each(|node| s.start(node));
            s.wait(secs(3));
            s.lift(candidacies);
            // After a loss of power `a` must hear `c` too.
            if is_rebooted {
                s.reconnect_all();
            }
            s.save(Van(1));
        });
    }
}

/// The first of those returned alone has two saved records, and is linked only to the second. The four have yet to be started.
fn strand_the_only_holder(s: &mut Stage) -> [usize; 4] {
    let [a, b, dead, c, d] = s.members(P1);
    s.write_through(a);
    s.kill(c);
    s.kill(d);
    let backup = s.back_up(b);
    (0..2).for_each(|_| _ = s.save(Van(1)));
    s.cut_power(a);
    s.cut_power(dead);
    s.restore(b, &backup, Restoration::Blocks);
    s.cut(&[Host::Node(a)], &[Host::Node(c), Host::Node(d)]);
    [a, b, c, d]
}

/// Its word is the only evidence, since it has restarted and forgotten `b`'s watermarks.
#[test]
fn a_member_that_cannot_be_elected_knows_of_a_commit_that_the_majority_lacks() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [a, b, c, d] = strand_the_only_holder(s);
        let tail = s.hold(appends(P1).from(a));
        [a, b, c, d].into_iter().for_each(|node| s.start(node));
        let is_led = s.comes_true(secs(6), |world| world.leader_of(P1.into()).is_some());
        s.expect(Promise::Agreement, !is_led, "it has a leader that lacks a saved record");
        s.lift(tail);
    });
}

/// The same faults, with no message held up.
#[test]
fn a_member_that_cannot_be_elected_passes_on_the_commit_that_the_majority_lacks() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let nodes = strand_the_only_holder(s);
        nodes.into_iter().for_each(|node| s.start(node));
        s.write_through(nodes[1]);
        let write = s.send(Van(2));
        let answer = s.answer_to(write);
        s.expect(
            Promise::Saved,
            matches!(answer, Answer::Saved(P1, Some(2))),
            format_args!("the next is {answer:?}"),
        );
    });
}

#[test]
fn an_acknowledgement_outlives_the_disk_that_it_spoke_for() {
    for arrives_first in [true, false] {
        Scenario::of(3, 1).play(|s| {
            let [a, b, c] = s.members(P1);
            s.write_through(a);
            s.save(Van(1));
            s.hold(appends(P1).to(c));
            let (backup, ack) = (s.back_up(b), s.hold(acks(P1).from(b)));
            s.send(Van(1));
            s.catch(ack);
            s.pause(Host::Node(b));
            s.lift(ack);
            if arrives_first {
                s.deliver(ack);
                s.wait(ms(5));
            }
            s.cut_power(b);
            s.restore(b, &backup, Restoration::Blocks);
            s.hold(appends(P1).to(b));
            s.start(b);
            s.wait(ms(50));
            s.deliver(ack);
            s.wait(ms(5));
            s.cut_power(a);
            s.wait(secs(3));
        });
    }
}

#[test]
fn a_follower_goes_back_under_a_leader_that_stays() {
    Scenario::of(3, 1).play(|s| {
        let [_, b, c] = s.members(P1);
        let backup = s.back_up(b);
        s.save_everywhere();
        s.save_everywhere();
        s.wait(ms(100));
        s.restore(b, &backup, Restoration::Blocks);
        s.start(b);
        let is_back =
            |world: &World| world.replicas_of(P1.into()).filter(|(_, it)| !it.is_recovering).count() == 3;
        let has_caught_up = s.comes_true(secs(5), is_back);
        s.expect(Promise::Recovery, has_caught_up, "the follower is not sent what it has lost");
        s.kill(c);
        s.save(Van(1));
    });
}

#[test]
fn an_old_disk_meets_the_leader_that_it_helped_to_depose() {
    Scenario::of(3, 1).play(|s| {
        let [deposed, b, c] = s.members(P1);
        let backup = s.back_up(b);
        s.isolate(deposed);
        s.pause(Host::Node(deposed));
        s.save(Van(1));
        s.cut_power(c);
        s.restore(b, &backup, Restoration::Files);

        s.reconnect(&[Host::Node(deposed)], &[Host::Node(b)]);
        s.hold(raft_to(Purpose::Inquiry, P1));
        s.start(b);
        s.resume(Host::Node(deposed));
        s.write_through(deposed);
        s.send(Van(2));
        s.wait(secs(2));
    });
}

#[test]
fn an_old_disk_is_asked_for_a_second_vote_in_one_term() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [old, a, b, c, d] = s.members(P1);
        let stand = || raft_to(Purpose::Campaign, P1);
        s.hold(stand().except(stand().from(a).to(b)).except(stand().from(a).to(d)).except(stand().from(c)));
        s.hold(stand().from(c).to(a).or(stand().from(c).to(d)).or(appends(P1).from(c).to(a)));
        let (second_candidacy, last_vote) =
            (s.hold(stand().from(c)), s.hold(raft_to(Purpose::Vote, P1).from(d)));

        // `a` has `b`'s vote, and `d`'s is on its way.
        let (backup, first_vote) = (s.back_up(b), s.copy(raft_to(Purpose::Vote, P1).from(b)));
        s.kill(old);
        s.start(old);
        s.catch(first_vote);
        s.catch(last_vote);
        s.wait(ms(1));
        s.restore(b, &backup, Restoration::Blocks);
        s.start(b);
        s.wait(ms(120));
        s.hold(raft(P1).to(a));
        s.pause(Host::Node(a));

        s.lift(second_candidacy);
        s.comes_true(ms(600), |world| world.leader_of(P1.into()) == Some(c));
        s.deliver(last_vote);
        s.calm();
        s.wait(ms(100));
    });
}

#[test]
fn one_node_is_dead_for_good_and_the_others_restart() {
    for (kept, dead) in EVERY_KIND.into_iter().flat_map(|kept| [0, 1].map(|place| (kept, place))) {
        // After a loss of power only the operator can say that no disk has gone back.
        for loses_power in [false, true] {
            let scenario = Scenario::of(3, 1).with_nodes(|node| node.trust_disk = loses_power);
            scenario.reaches("inquiry settled for a majority").play(|s| {
                let members = s.members::<3>(kept.log(s));
                kept.commit(s);
                s.nodes()
                    .for_each(|node| if loses_power { s.cut_power(node) } else { s.kill_silently(node) });
                s.nodes().filter(|node| *node != members[dead]).for_each(|node| s.start(node));
                kept.commit(s);
            });
        }
    }
}

/// A replica asks its own group where it stands, and never the metadata group.
#[test]
fn one_node_is_dead_and_a_voter_that_the_metadata_group_needs_restarts() {
    Scenario::of(3, 1).play(|s| {
        let [dead, restarted, _] = s.members(METADATA);
        s.cut_power(dead);
        Kept::Metadata.commit(s);
        s.kill(restarted);
        s.start(restarted);
        let restarted_at = s.now();
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
        s.expect(Promise::Majority, s.now() - restarted_at < secs(5), "recovery takes over 5 s");
    });
}
