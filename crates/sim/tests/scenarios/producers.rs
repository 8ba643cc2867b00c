//! Records in doubt, and producers whose routes are out of date.

use tidelog_client::Reason;
use tidelog_control::Standing;
use tidelog_protocol::wire::AdminChange;

use crate::script::*;

/// Saves a first record for a van of `P1`, through a node that has to relay.
fn relayed(s: &mut Stage) -> Van {
    let (entry_node, van) = (s.outsider(P1), s.van_in(P1));
    s.write_through(entry_node);
    s.save(van);
    van
}

/// A redirect for one partition carries every route, so this is how the producer hears that `P1` has ended.
fn learn_routes_from_p2(s: &mut Stage) {
    let van = s.van_in(P2);
    s.rolled(P2);
    s.wait(ms(20));
    s.send(van);
    s.wait(ms(100));
}

#[test]
fn a_write_is_stored_but_times_out_and_its_partition_ends() {
    Scenario::of(5, 2).play(|s| {
        let van = relayed(s);
        let entry_node = s.outsider(P1);
        let leader = s.leader(P1);
        let silence = s.hold(answers().from(leader).to(entry_node));
        let write = s.send(van);
        s.catch(silence);
        let probes = s.hold(requests(P1));
        s.lift(silence);
        s.rolled(P1);
        learn_routes_from_p2(s);
        s.lift(probes);
        let partition = s.saved(write);
        s.expect(Promise::Saved, partition == P1, "the write was sent on to the child");
    });
}

#[test]
fn a_replica_without_the_seal_is_asked_what_is_stored() {
    Scenario::of(5, 1).play(|s| {
        let [_, laggard, _] = s.members(P1);
        s.write_through(laggard);
        s.save(Van(1));
        s.hold(appends(P1).to(laggard));
        let silence = s.hold(answers());
        let write = s.send(Van(1));
        s.catch(silence);
        s.rolled(P1);
        s.wait(ms(500));
        s.lift(silence);
        s.saved(write);
    });
}

#[test]
fn a_copy_of_a_stored_batch_reaches_a_node_that_knows_of_the_seal() {
    Scenario::of(5, 1).play(|s| {
        let van = relayed(s);
        let (duplicate, silence) = (s.copy(requests(P1)), s.hold(answers()));
        let write = s.send(van);
        s.catch(silence);
        s.lift(duplicate);
        let gateway = s.gateway();
        s.pause(gateway);
        s.rolled(P1);
        s.finalized(P1);
        s.wait(ms(100));
        s.lift(silence);
        s.deliver(duplicate);
        s.wait(ms(20));
        s.resume(gateway);
        s.saved(write);
    });
}

#[test]
fn a_record_is_in_doubt_at_the_grandparent() {
    Scenario::of(5, 2).reaches("producer held a key that is in doubt elsewhere").play(|s| {
        let van = relayed(s);
        let doubt = s.hold(requests(P1));
        s.send(van);
        let child = s.rolled(P1);
        s.rolled(child);
        learn_routes_from_p2(s);
        let next = s.send(van);
        s.wait(ms(100));
        s.lift(doubt);
        s.saved(next);
    });
}

#[test]
fn a_record_that_was_given_up_arrives_after_the_next() {
    give_up_a_record_that_is_late(false);
}

/// Its batch has a lease that has yet to run out, so only its filler keeps it out.
#[test]
fn a_record_that_was_given_up_arrives_after_the_next_within_its_lease() {
    give_up_a_record_that_is_late(true);
}

fn give_up_a_record_that_is_late(has_a_lease: bool) {
    Scenario::of(4, 1).reaches("filler took a number").play(|s| {
        let van = relayed(s);
        if has_a_lease {
            let earlier = s.send_with(van, Some(secs(1)));
            s.saved(earlier);
        }
        let late = s.hold(requests(P1));
        let first = s.send_with(van, Some(ms(100)));
        let answer = s.answer_to(first);
        s.expect(Promise::Saved, answer == Answer::Unknown(Reason::Deadline), format_args!("{answer:?}"));
        s.lift(late);
        s.save(van);
        s.deliver(late);
        s.wait(ms(20));
    });
}

/// Routes only rise, so old news cannot lead back to the parent. A session that rests keeps its count.
#[test]
fn stale_routes_lead_back_to_a_forgotten_partition() {
    Scenario::of(5, 1).play(|s| {
        let stale = s.copy(answers());
        let van = relayed(s);
        let child = s.rolled(P1);
        s.save(van);
        s.save(van);
        let grandchild = s.rolled(child);
        s.save(van);
        s.release(stale);
        s.wait(ms(20));
        let partition = s.save(van);
        s.expect(Promise::Sealed, partition == grandchild, "a write was saved in a sealed partition");
    });
}

#[test]
fn one_parent_seals_while_writes_to_the_other_are_in_flight() {
    Scenario::of(7, 2).play(|s| {
        let ([left, right], entry_node) = ([P1, P2].map(|parent| s.van_in(parent)), s.outsider(P2));
        s.write_through(entry_node);
        s.save_everywhere();
        let leader = s.leader(P2);
        let unanswered = s.hold(answers().from(leader));
        let stored = s.send(right);
        s.catch(unanswered);
        s.lift(unanswered);
        let in_flight = s.hold(requests(P2));
        let unstored = s.send(right);

        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Opened);
        s.save(left);
        let newest = s.send(right);
        s.wait(ms(50));
        s.release(in_flight);
        let places = [stored, unstored, newest].map(|write| s.saved(write));
        s.expect(Promise::Saved, places == [P2, merge.child(), merge.child()], format_args!("{places:?}"));
    });
}

/// `flush` waits for every answer, so it is enough that none comes before the record is somewhere.
#[test]
fn the_child_seals_during_the_resend() {
    Scenario::of(7, 1).play(|s| {
        let (van, entry_node) = (relayed(s), s.outsider(P1));
        let lost = s.hold(requests(P1));
        let write = s.send(van);
        let child = s.rolled(P1);
        s.assume(s.outsider(child) == entry_node);
        let resend = s.hold(requests(child));
        s.lift(lost);
        s.catch(resend);
        let grandchild = s.rolled(child);
        s.expect(Promise::Saved, s.answer(write).is_none(), "the write was answered before it was stored");
        s.release(resend);
        let partition = s.saved(write);
        s.expect(Promise::Saved, partition == grandchild, "the write is not in the grandchild");
    });
}

#[test]
fn a_long_idle_producers_partition_has_been_deleted() {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(2))).play(|s| {
        s.save(Van(1));
        s.until("p1 expires", |world| world.map().standing(P1) == Standing::Gone);
        s.wait(ms(100));
        s.save(Van(1));
    });
}

#[test]
fn a_new_producer_meets_a_node_whose_map_is_older_than_retention() {
    Scenario::of(4, 1).with_stream(|stream| stream.retention.age = Some(secs(2))).play(|s| {
        let sleeper = s.outsider(METADATA);
        s.save(Van(1));
        s.kill(sleeper);
        s.until("p1 expires", |world| world.map().standing(P1) == Standing::Gone);
        let news = s.hold(map_news().to(sleeper));
        s.start(sleeper);
        s.write_through(sleeper);
        let write = s.send(Van(1));
        s.wait(ms(200));
        s.lift(news);
        s.saved(write);
    });
}

#[test]
fn stale_maps_cost_one_redirect_each_and_nothing_of_the_controller() {
    const PRODUCERS: u64 = 50;
    Scenario::of(5, 1).play(|s| {
        let producers: Vec<_> =
            (0..PRODUCERS as usize).map(|nth| (s.write_through(nth % 5), s.save(Van(1))).0).collect();
        let mut newest = P1;
        for _ in 0..30 {
            let split = s.split(newest);
            s.succeeds(&split);
            let hash = Van(1).hash();
            newest = split.0.children.iter().find(|child| child.range.contains(hash)).map_or(P1, |it| it.id);
        }
        s.wait(ms(100));

        let counters =
            |s: &Stage| s.nodes().filter_map(|it| Some(s.node(it)?.metrics().counters)).collect::<Vec<_>>();
        let count = |s: &Stage| {
            counters(s).iter().fold((0, 0), |(a, b), it| (a + it.redirects, b + it.metadata_requests))
        };
        let before = count(s);
        let writes: Vec<_> = producers.into_iter().filter_map(|it| s.write(it, Van(1), None)).collect();
        writes.into_iter().for_each(|write| _ = s.saved(write));
        let (redirects, requests) = (count(s).0 - before.0, count(s).1 - before.1);
        s.expect(Promise::Recovery, redirects == PRODUCERS, format_args!("there were {redirects} redirects"));
        // Each node's regular report may fall in that time.
        s.expect(Promise::Recovery, requests <= 5, format_args!("the controller had {requests} requests"));
    });
}

#[test]
fn a_stream_is_deleted_and_made_again_under_the_same_name() {
    Scenario::of(3, 1).play(|s| {
        let consumer = s.read(ReaderOptions::default());
        let write = s.send(Van(1));
        s.delivered(consumer, write);
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.create(STREAM);
        s.wait(ms(100));

        let stale = s.send(Van(1));
        let answer = s.answer_to(stale);
        s.expect(Promise::Saved, !matches!(answer, Answer::Saved(P1, _)), "the deleted stream took a write");
        s.save(Van(1));
        s.stopped(consumer);
        s.expect(Promise::Checkpoints, s.output(consumer) == [write], "a reader strayed into the new stream");
    });
}

/// Its filler could not be stored before its producer went away.
#[test]
fn no_record_in_doubt_outlives_a_producer_that_is_closed_without_a_majority() {
    // After a record with a deadline, the producer knows its leader's clock.
    for earlier_deadline in [None, Some(secs(5))] {
        close_a_producer_without_a_majority(Scenario::of(5, 1), earlier_deadline);
    }
}

fn close_a_producer_without_a_majority(scenario: Scenario, earlier_deadline: Option<std::time::Duration>) {
    scenario.losing_records().play(|s| {
        let ([leader, one, other], entry_node) = (s.members(P1), s.outsider(P1));
        let first = s.write_through(entry_node);
        let earlier = s.send_with(Van(1), earlier_deadline);
        s.saved(earlier);
        let delayed = s.hold(requests(P1));
        [one, other].into_iter().for_each(|node| s.pause(Host::Node(node)));
        let in_doubt = s.send_with(Van(1), Some(ms(100)));
        s.answer_to(in_doubt);
        s.wait(secs(5));
        s.restart_gateway(first.gateway);
        s.wait(ms(100));
        s.lift(delayed);
        [one, other].into_iter().for_each(|node| s.resume(Host::Node(node)));
        s.write_through(leader);
        let next = s.send(Van(1));
        s.saved(next);
        s.assume(s.leader_of(P1.into()) == Some(leader));
        s.deliver(delayed);
        s.wait(secs(1));
        let consumer = s.read(ReaderOptions::default());
        s.wait(secs(1));
        s.expect(
            Promise::Saved,
            !s.output(consumer).ends_with(&[next, in_doubt]),
            "it is stored after the next producer's",
        );
    });
}
