//! Cuts that have the logs of unarchived partitions. The simulator checks the rules of every cut, so these only stage the races.

use tidelog_control::{COORDINATOR_SHARDS, Standing};
use tidelog_node::Gist;
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Response};
use tidelog_protocol::{PartitionId, StreamSettings, wire};
use tidelog_sim::{Service, Transacting};
use tidelog_tiering::{Catalogue, Name, Shipping};

use crate::script::*;

/// Another region's, with a slow tail and errors.
pub const FAR: Service = Service { delay: ms(70), slow_share: 0.02, failure_share: 0.02, ..Service::GOOD };
pub const JOB: Transacting =
    Transacting { id: "job", pause: ms(10), timeout: secs(600), aborts: 0.2, stalls: 0.0, value_bytes: 8 };

/// One cut follows another at once.
pub fn shipping(nodes: usize, partitions: u32) -> Scenario {
    let scenario = Scenario::of(nodes, partitions).with_store().reaches("sim: a whole cut was checked");
    scenario.with_nodes(|it| (it.control.catalogue_every, it.control.ship_every) = (secs(1), ms(10)))
}

pub fn marks_of(partition: PartitionId) -> Mail {
    Mail::about(
        move |gist| matches!(gist, Gist::Shipping(Shipping::Marks(_, marks)) if marks.iter().any(|it| it.partition == partition)),
    )
}

pub fn requests_for_marks() -> Mail {
    Mail::about(|gist| matches!(gist, Gist::Shipping(Shipping::WantMarks(..))))
}

fn newest(world: &World) -> Catalogue {
    world.newest_catalogue().expect("the store has been claimed")
}

/// The objects of the newest cut's logs, the oldest first.
pub fn named_tails(world: &World) -> Vec<String> {
    newest(world).manifest.objects().map(|id| Name::Tail(id).to_string()).collect()
}

/// Runs until a whole cut has all that has been saved so far. The one that is under way may be of an earlier instant.
#[track_caller]
pub fn until_cut(s: &mut Stage) {
    for _ in 0..2 {
        let last = s.last_catalogue();
        let is_cut = s.comes_true(secs(70), |it| it.last_catalogue() > last && newest(it).is_whole());
        s.expect(Promise::Recovery, is_cut, "there is no whole cut");
    }
}

fn cut_age_ms(s: &mut Stage) -> u64 {
    match s.ask(Request::Admin(AdminRequest::Status)).unwrap() {
        Ok(Response::Admin(AdminResponse::Status(it))) => {
            it.store.and_then(|it| it.cut_age_ms).expect("it has a leader")
        }
        other => panic!("{other:?}"),
    }
}

fn tails_have(world: &World, bytes: &[u8]) -> bool {
    let mut tails = world.copy_store().into_iter().filter(|(name, _)| name.starts_with("tails/"));
    tails.any(|(_, tail)| tail.windows(bytes.len()).any(|it| it == bytes))
}

#[test]
fn an_idle_cluster_ships_nothing_and_its_tails_go_once_objects_have_their_records() {
    shipping(3, 2).play(|s| {
        s.wait(secs(3));
        s.expect(Promise::Recovery, s.objects_in("tails/").is_empty(), "an empty log was shipped");
        s.save_everywhere();
        let is_shipped = s.comes_true(secs(1), |it| newest(it).manifest.ends().count() == 2);
        s.expect(Promise::Recovery, is_shipped, "a write has waited for the next catalogue");
        s.wait(secs(3));
        let (last, tails) = (s.last_catalogue(), s.objects_in("tails/"));
        s.wait(secs(26));
        let written = s.last_catalogue() - last;
        s.expect(Promise::Recovery, (1..=3).contains(&written), format_args!("{written} catalogues"));
        s.expect(Promise::Recovery, s.objects_in("tails/") == tails, "it has shipped while it was idle");
        let age = cut_age_ms(s);
        s.expect(Promise::Recovery, age == 0, format_args!("its cut lacks nothing, and is {age} ms old"));

        [P1, P2].into_iter().for_each(|id| _ = s.rolled(id));
        s.until("the tails have gone", |it| it.objects_in("tails/").is_empty());
    });
}

#[test]
fn cuts_fall_at_every_moment_of_splits_and_merges() {
    for (name, service) in [("near", Service::GOOD), ("far", FAR)] {
        let scenario = shipping(5, 1).on_busy_nodes().variant(format!("a {name} store"));
        scenario.play(|s| {
            s.set_store(service);
            s.start_traffic();
            let mut whole = P1;
            for pause in 0..12 {
                let split = s.split(whole);
                s.succeeds(&split);
                s.wait(ms(7 * pause));
                let merge = s.merge(split.0.children[0].id, split.0.children[1].id);
                s.succeeds(&merge);
                whole = merge.child();
            }
            until_cut(s);
        });
    }
}

#[test]
fn a_cut_has_the_records_of_a_child_that_its_map_has_only_reserved() {
    shipping(7, 2).play(|s| {
        s.assume_apart(P1, METADATA);
        s.start_traffic();
        let outcome = s.hold(outcomes());
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Sealed);
        s.save_everywhere();
        until_cut(s);
        s.assume(s.map().intent(merge.0.id).is_some());
        s.expect(Promise::Saved, newest(s).manifest.end(merge.child()).is_some(), "the child is left out");
        s.release(outcome);
    });
}

#[test]
fn a_child_that_has_no_leader_holds_no_cut_up_while_its_parent_is_open() {
    shipping(3, 1).play(|s| {
        s.start_traffic();
        let next = PartitionId(s.map().last_partition().0 + 1);
        let votes = s.hold(raft(next));
        s.roll(P1);
        let last = s.last_catalogue();
        s.wait(ms(800));
        let is_prompt = s.last_catalogue() > last + 5 && newest(s).is_whole();
        s.expect(Promise::Recovery, is_prompt, "the cuts have waited for it");
        s.lift(votes);
    });
}

#[test]
fn a_partitions_deposed_leader_gives_no_mark() {
    shipping(7, 1).on_seeds(6).play(|s| {
        let ([old, a, b], controller) = (s.members(P1), s.leader(METADATA));
        s.assume(![old, a, b].contains(&controller));
        s.write_through(a);
        s.save(Van(1));
        s.until("it is shipped", |it| newest(it).manifest.end(P1).is_some());
        // It is asked at once, hears of nothing else, and has no reason to doubt its followers.
        let (news, others) = (s.hold(raft(P1).to(old)), s.hold(marks_of(P1).except(marks_of(P1).from(old))));
        s.cut_one_way(&[Host::Node(old)], &[a, b].map(Host::Node));
        s.pause(Host::Node(old));
        s.save(Van(1));
        let last = s.last_catalogue();
        s.until("there is another cut", |it| it.last_catalogue() > last);
        s.wait(ms(30));
        s.resume(Host::Node(old));
        s.wait(ms(300));
        [news, others].into_iter().for_each(|trap| s.lift(trap));
        s.reconnect_all();
        until_cut(s);
    });
}

#[test]
fn a_mark_that_was_given_for_an_earlier_cut_does_not_count() {
    shipping(7, 1).play(|s| {
        s.assume_apart(P1, METADATA);
        s.start_traffic();
        s.wait(secs(1));
        let old = s.copy(marks_of(P1));
        s.catch(old);
        s.lift(old);
        s.wait(ms(500));
        let new = s.hold(marks_of(P1));
        s.catch(new);
        s.deliver(old);
        s.wait(ms(100));
        s.release(new);
        until_cut(s);
    });
}

/// It then sweeps by that catalogue, and so deletes the tails that its successor has just ordered.
#[test]
fn a_deposed_leaders_cut_lands_while_its_successor_is_shipping() {
    let scenario = shipping(7, 2)
        .with_nodes(|it| (it.control.catalogue_every, it.control.ship_every) = (secs(8), secs(8)));
    scenario.reaches("a cut was overtaken").play(|s| {
        let (old, slow) = (s.leader(METADATA), s.leader(P2));
        let (voters, replicas) = (s.members::<3>(METADATA), s.members::<3>(P1));
        s.assume(!voters.contains(&slow) && !replicas.contains(&old));
        let entry_node = s.leader(P1);
        s.write_through(entry_node);
        s.wait(secs(20));
        s.hold_store_requests("catalogue/", secs(4));
        s.save_everywhere();
        s.until("it has shipped", |it| !it.objects_in("tails/").is_empty());
        // Its look at its own last catalogue is over, and its write of the next is on its way.
        s.wait(ms(4_200));
        s.set_store(Service::GOOD);
        let (marks, last) = (s.hold(marks_of(P2)), s.last_catalogue());
        s.isolate(old);
        s.save(s.van_in(P1));
        s.until("its cut lands", |it| it.last_catalogue() > last);
        // It has stepped down by now, so this is the sweep of one that has yet to notice.
        let named = named_tails(s);
        let unnamed = s.objects_in("tails/").into_iter().filter(|it| !named.contains(it));
        unnamed.for_each(|name| drop(s.replace_object(&name, None)));
        s.wait(ms(300));
        s.release(marks);
        let goes_on = s.comes_true(secs(10), |it| it.last_catalogue() > last + 1);
        s.expect(Promise::Recovery, goes_on, "its successor writes no cut");
        let tails = s.objects_in("tails/");
        let has_them = named_tails(s).iter().all(|it| tails.contains(it));
        s.expect(Promise::Saved, has_them, "its successor's cut names a tail that has been swept");
    });
}

#[test]
fn a_cut_goes_on_without_a_partition_that_has_no_majority_and_names_it() {
    shipping(7, 4).reaches("sim: a ragged cut was checked").play(|s| {
        s.save_everywhere();
        until_cut(s);
        let lost = s.hold(raft(P1));
        let van = s.van_in(P2);
        s.save(van);
        let is_named = s.comes_true(secs(20), |it| newest(it).manifest.behind.contains(&P1));
        s.expect(Promise::Saved, is_named, "no cut says that it lacks the partition");
        s.save(van);
        let end = newest(s).manifest.end(P2);
        let goes_on = s.comes_true(ms(900), |it| newest(it).manifest.end(P2) != end);
        s.expect(Promise::Recovery, goes_on, "each cut waits for it anew");
        s.wait(secs(3));
        let age = cut_age_ms(s);
        s.expect(
            Promise::Recovery,
            age > 4000,
            format_args!("the newest whole cut is said to be {age} ms old"),
        );
        s.release(lost);
        until_cut(s);
    });
}

#[test]
fn a_tail_that_outlasts_several_cuts_and_sweeps_is_still_taken() {
    shipping(3, 1).with_nodes(|it| it.control.catalogue_every = ms(200)).play(|s| {
        s.hold_store_requests("tails/", secs(3));
        s.start_traffic();
        let is_shipped = s.comes_true(secs(12), |it| newest(it).manifest.end(P1).is_some());
        s.expect(Promise::Recovery, is_shipped, "no tail is ever quick enough");
        s.set_store(Service::GOOD);
        until_cut(s);
    });
}

#[test]
fn followers_ship_for_a_leader_that_sees_another_store_or_none() {
    for hangs in [false, true] {
        shipping(7, 1).variant(format!("it hangs: {hangs}")).reaches("a tail was ordered again").play(|s| {
            let leader = s.leader(P1);
            let voters = s.members::<3>(METADATA);
            s.assume(!voters.contains(&leader));
            s.start_traffic();
            s.wait(secs(1));
            if hangs {
                s.hang_store_for(leader)
            } else {
                s.give_own_store(leader, false)
            }
            for _ in 0..5 {
                let (last, end) = (s.last_catalogue(), newest(s).manifest.end(P1));
                s.until("there is another cut", |it| it.last_catalogue() > last + 1);
                s.expect(
                    Promise::Recovery,
                    newest(s).is_whole() && newest(s).manifest.end(P1) != end,
                    "it is ragged",
                );
            }
            s.share_store(leader);
        });
    }
}

#[test]
fn an_order_that_comes_twice_is_carried_out_once() {
    shipping(7, 1).play(|s| {
        s.assume_apart(P1, METADATA);
        let orders = s.copy(Mail::about(|gist| matches!(gist, Gist::Shipping(Shipping::Ship(..)))));
        s.start_traffic();
        s.wait(secs(1));
        s.release(orders);
        until_cut(s);
    });
}

#[test]
fn a_log_whose_tail_has_gone_is_shipped_again() {
    shipping(3, 1).reaches("a log was shipped again for a missing tail").play(|s| {
        s.save(Van(1));
        s.until("it is shipped", |it| newest(it).manifest.end(P1).is_some());
        let end = newest(s).manifest.end(P1);
        s.objects_in("tails/").iter().for_each(|name| drop(s.replace_object(name, None)));
        s.until("it is shipped again", |it| {
            newest(it).manifest.objects().count() == 1 && !it.objects_in("tails/").is_empty()
        });
        until_cut(s);
        s.expect(Promise::Saved, newest(s).manifest.end(P1) == end, "it is not all there");
    });
}

#[test]
fn a_deleted_streams_records_leave_the_tails_that_it_shared() {
    shipping(1, 1)
        .bootstrapped_by(1)
        .with_stream(|it| it.replicas = 1)
        .on_busy_nodes()
        .reaches("a log was repacked")
        .play(|s| {
            s.create_stream("secret", 1, StreamSettings { replicas: 1, ..StreamSettings::default() })
                .unwrap();
            let secret = s.map().last_partition();
            let producer = s.add_gateway(&["secret"], Default::default(), None)[0];
            for van in 0..20 {
                s.write(producer, Van(van), None);
                (0..8).for_each(|_| _ = s.send(Van(van)));
                s.wait(ms(100));
            }
            until_cut(s);
            let blocks = s.shipped_blocks(secret);
            s.assume(!blocks.is_empty() && blocks.iter().all(|it| tails_have(s, it)));
            s.administer(AdminChange::DeleteStream("secret".into()));
            s.wait(secs(5));
            s.expect(
                Promise::Recovery,
                !blocks.iter().any(|it| tails_have(s, it)),
                "a tail still has its records",
            );
            s.expect(
                Promise::Saved,
                newest(s).is_whole() && s.shipped_blocks(P1).len() >= 20,
                "the others are gone too",
            );
        });
}

#[test]
fn expired_records_leave_the_tails_that_they_shared_with_a_partition_that_stays_open() {
    let scenario = shipping(1, 1)
        .bootstrapped_by(1)
        .with_stream(|it| (it.replicas, it.roll_age) = (1, Some(secs(86_400))));
    scenario.on_busy_nodes().reaches("a log was repacked").play(|s| {
        let mut settings = StreamSettings { replicas: 1, ..StreamSettings::default() };
        settings.retention.age = Some(secs(5));
        s.create_stream("brief", 1, settings).unwrap();
        let brief = s.map().last_partition();
        let producer = s.add_gateway(&["brief"], Default::default(), None)[0];
        for van in 0..20 {
            s.write(producer, Van(van), None);
            (0..8).for_each(|_| _ = s.send(Van(van)));
            s.wait(ms(100));
        }
        until_cut(s);
        let blocks = s.shipped_blocks(brief);
        let is_in_a_tail = |it: &World| blocks.iter().any(|block| tails_have(it, block));
        s.change(AdminChange::Reshard("brief".into(), wire::Reshard::Roll(brief)));
        s.until("it expires", |it| it.map().standing(brief) == Standing::Gone);
        s.wait(secs(30));
        s.expect(Promise::Scenario, is_in_a_tail(s), "a young log has been shipped again");
        s.skew_clock(Host::Node(0), 15 * 60_000);
        s.wait(secs(30));
        s.expect(Promise::Recovery, !is_in_a_tail(s), "a tail still has its records");
        let are_kept =
            newest(s).is_whole() && newest(s).manifest.end(P1).is_some() && s.shipped_blocks(P1).len() >= 20;
        s.expect(Promise::Saved, are_kept, "the others are gone too");
    });
}

#[test]
fn a_quiet_partition_pins_no_tails_of_archived_ones() {
    shipping(1, 2).bootstrapped_by(1).with_stream(|it| it.replicas = 1).reaches("a log was repacked").play(
        |s| {
            let (quiet, busy) = (s.van_in(P1), s.van_in(P2));
            for _ in 0..10 {
                s.send(quiet);
                (0..200).for_each(|_| _ = s.send(busy));
                s.wait(ms(100));
            }
            let size = |it: &World| {
                it.copy_store()
                    .iter()
                    .filter(|it| it.0.starts_with("tails/"))
                    .map(|it| it.1.len())
                    .sum::<usize>()
            };
            until_cut(s);
            let before = size(s);
            s.rolled(P2);
            s.until("most of the tails have gone", |it| size(it) < before / 3);
        },
    );
}

#[test]
fn a_dead_store_holds_up_no_write_or_reshard_and_cuts_catch_up() {
    shipping(3, 2).play(|s| {
        let longest_wait = |s: &mut Stage| {
            let wait = |van| {
                let sent_at = s.now();
                s.save(Van(van));
                let wait = s.now() - sent_at;
                s.wait(ms(20));
                wait
            };
            (0..200).map(wait).max().unwrap()
        };
        s.save_everywhere();
        let usual = longest_wait(s);
        s.set_store(Service::DOWN);
        let meanwhile = longest_wait(s);
        s.expect(Promise::Majority, meanwhile < 2 * usual, format_args!("{meanwhile:?}, and not {usual:?}"));
        s.rolled(P1);
        s.save_everywhere();
        let age = cut_age_ms(s);
        s.expect(Promise::Recovery, age > 3000, format_args!("the newest cut is said to be {age} ms old"));
        s.set_store(Service::GOOD);
        until_cut(s);
    });
}

#[test]
fn transactions_commit_between_a_cuts_instant_and_its_marks_while_leaders_die() {
    shipping(5, 1).reaches("sim: a cut's log went on past what the cut knew").play(|s| {
        let slow_marks = |s: &mut Stage| {
            let asked = s.hold(requests_for_marks());
            s.wait(ms(120));
            s.release(asked);
            s.wait(ms(60));
        };
        s.start_traffic();
        s.create_transactions_topic((4, 2), StreamSettings::default()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|id| _ = s.add_transactor(Transacting { id, ..JOB }));
        for turn in 0..=COORDINATOR_SHARDS {
            (0..4).for_each(|_| slow_marks(s));
            let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
            let open = s.map().open_partitions(topic).next().unwrap().id;
            s.change(AdminChange::Reshard(World::TRANSACTIONS.into(), wire::Reshard::Roll(open)));
            slow_marks(s);
            let victim =
                s.leader(if turn < COORDINATOR_SHARDS { LogId::CoordinatorShard(turn) } else { METADATA });
            s.kill(victim);
            (0..4).for_each(|_| slow_marks(s));
            s.start(victim);
        }
        until_cut(s);
    });
}

#[test]
fn a_backup_that_is_started_beside_a_shipping_cluster_writes_no_tail() {
    shipping(3, 1).play(|s| {
        s.save(Van(1));
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        s.rolled(P1);
        s.until("it is archived", |it| it.map().is_archived(P1));
        until_cut(s);
        s.wait(secs(3));
        let tails = s.objects_in("tails/");
        s.nodes().for_each(|node| s.cut_power(node));
        s.start_backup_beside(&backups);
        s.until("it finds that it is a copy", |it| it.map().replaced_by().is_some());
        s.expect(Promise::Saved, s.objects_in("tails/") == tails, "the backup has shipped");
        s.return_to_the_original();
    });
}
