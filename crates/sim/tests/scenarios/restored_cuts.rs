//! Restores from cuts. The review of each checks that it has every record, and every commit, from before the cut's instant.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{self, AdminChange, Bootstrap, Request, RestoreAs, StorePlan};
use tidelog_protocol::{ClusterId, PartitionId, StreamSettings};
use tidelog_sim::{Service, Transacting};
use tidelog_storage::{Disk, FileName, MemoryDisk};

use crate::heirs::{expect_outcome, numbered};
use crate::script::*;
use crate::shipping::{FAR, JOB, named_tails, requests_for_marks, shipping, until_cut};

fn lose_the_region(s: &mut Stage) {
    s.nodes().for_each(|node| s.cut_power(node));
    s.wait(secs(1));
}

#[track_caller]
fn restore(s: &mut Stage, is_whole: bool) {
    s.restore_beside(3);
    let said = s.restored().unwrap().is_whole_cut;
    s.expect(Promise::Saved, said == is_whole, format_args!("it says that its cut is whole: {said}"));
}

fn begin_transactions(s: &mut Stage) -> PartitionId {
    s.create_transactions_topic((4, 2), StreamSettings::default()).unwrap();
    ["a", "b", "c"].into_iter().for_each(|id| _ = s.add_transactor(Transacting { id, ..JOB }));
    s.until("some have committed", |it| it.transactions_committed() > 5);
    let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
    s.map().open_partitions(topic).next().unwrap().id
}

/// No operator says a word, and each reader must get to the end with all of a transaction or none.
fn expect_whole_transactions(s: &mut Stage) {
    s.inherit_transactions();
    s.add_committed_readers(1 << 20);
    let before = s.transactions_committed();
    s.expect(Promise::Saved, before > 0, "no transaction is owed");
    s.add_transactor(Transacting { id: "later", ..JOB });
    s.until("a transaction commits", |it| it.transactions_committed() > before + 2);
    s.expect(Promise::Saved, s.map().torn_topics().next().is_none(), "a topic is torn");
    s.finish_topic_clients().unwrap();
}

#[test]
fn a_restore_has_what_open_partitions_had_by_the_cut() {
    for (name, service) in [("near", Service::GOOD), ("far", FAR)] {
        shipping(3, 4).losing_records().variant(format!("a {name} store")).play(|s| {
            s.set_store(service);
            (0..20).for_each(|_| s.save_everywhere());
            until_cut(s);
            lose_the_region(s);
            restore(s, true);
            s.review_restore(|_| true);
        });
    }
}

#[test]
fn a_sender_that_sends_its_last_records_again_has_each_stored_once() {
    shipping(3, 1).losing_records().play(|s| {
        (1..=2).for_each(|number| _ = s.save(numbered(1, number)));
        until_cut(s);
        s.set_store(Service::DOWN);
        s.save(numbered(1, 3));
        lose_the_region(s);
        s.set_store(Service::GOOD);
        restore(s, true);
        s.write_through(0);
        expect_outcome(s, numbered(1, 2), "repeat");
        expect_outcome(s, numbered(1, 3), "stored");
    });
}

#[test]
fn a_region_is_lost_at_every_step_of_a_merge() {
    for pause in 0..12 {
        shipping(5, 2).losing_records().on_busy_nodes().variant(format!("after {pause} steps")).play(|s| {
            s.start_traffic();
            until_cut(s);
            s.merge(P1, P2);
            s.wait(ms(6 * pause));
            lose_the_region(s);
            restore(s, true);
            s.review_restore(|_| false);
        });
    }
}

#[test]
fn a_restore_keeps_the_records_of_a_child_that_the_cuts_map_has_only_reserved() {
    shipping(7, 2).losing_records().play(|s| {
        s.assume_apart(P1, METADATA);
        s.start_traffic();
        s.hold(outcomes());
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Sealed);
        s.save_everywhere();
        until_cut(s);
        s.assume(s.map().intent(merge.0.id).is_some());
        lose_the_region(s);
        restore(s, true);
        let has_it = s.map().object(merge.child()).is_some();
        s.expect(Promise::Saved, has_it, "the child's records are left out");
        s.review_restore(|_| false);
    });
}

#[test]
fn no_transaction_is_torn_though_the_logs_went_on_past_the_cuts_instant() {
    let scenario = shipping(5, 1).losing_records().on_seeds(8);
    scenario.reaches("sim: a cut's log went on past what the cut knew").play(|s| {
        let open = begin_transactions(s);
        s.change(AdminChange::Reshard(World::TRANSACTIONS.into(), wire::Reshard::Roll(open)));
        s.wait(secs(1));
        let asked = s.hold(requests_for_marks());
        s.wait(ms(200));
        let last = s.last_catalogue();
        s.release(asked);
        s.until("the cut is written", |it| it.last_catalogue() > last);
        lose_the_region(s);
        restore(s, true);
        expect_whole_transactions(s);
    });
}

#[test]
fn a_restore_from_a_ragged_cut_has_the_other_logs_and_tears_topics() {
    shipping(7, 4).losing_records().reaches("sim: a ragged cut was checked").play(|s| {
        begin_transactions(s);
        s.save_everywhere();
        until_cut(s);
        s.hold(raft(P1));
        s.save(s.van_in(P2));
        s.until("a cut is ragged", |it| it.newest_catalogue().unwrap().manifest.behind.contains(&P1));
        lose_the_region(s);
        restore(s, false);
        s.expect(Promise::Saved, s.map().torn_topics().next().is_some(), "no topic is torn");
        s.review_restore(|_| true);
    });
}

/// As in a replica of the bucket, which gets objects in any order.
#[test]
fn a_restore_skips_a_cut_whose_tails_are_missing() {
    shipping(3, 2).losing_records().reaches("a restore skipped a cut whose tails were missing").play(|s| {
        begin_transactions(s);
        s.start_traffic();
        until_cut(s);
        s.wait(ms(300));
        lose_the_region(s);
        s.allow_damage();
        let newest = named_tails(s).pop().unwrap();
        s.replace_object(&newest, None);
        restore(s, true);
        expect_whole_transactions(s);
        s.review_restore(|_| false);
    });
}

#[test]
fn a_log_ends_before_a_tail_that_is_missing_or_damaged_and_the_restore_says_so() {
    for is_missing in [true, false] {
        shipping(3, 1).losing_records().variant(format!("it is missing: {is_missing}")).play(|s| {
            for _ in 0..30 {
                s.save(Van(1));
                s.wait(ms(100));
            }
            until_cut(s);
            lose_the_region(s);
            s.allow_damage();
            let name = named_tails(s)[3].clone();
            let bytes = s.replace_object(&name, None);
            s.replace_object(&name, (!is_missing).then(|| vec![7; bytes.len()]));
            restore(s, false);
            let from = s.restored().unwrap().losses[0].from;
            s.expect(Promise::Saved, (1..30).contains(&from), format_args!("it has lost all from {from}"));
            s.review_restore(|_| false);
        });
    }
}

/// After an outage its log is left to its upload.
#[test]
fn a_cut_is_not_whole_without_the_object_of_a_sealed_partition() {
    shipping(3, 1).losing_records().play(|s| {
        let open = s.create_transactions_topic((1, 1), StreamSettings::default()).unwrap()[0];
        s.set_store(Service::DOWN);
        let job = s.add_transactor(JOB);
        s.until("some have committed", |it| it.transactions_committed() > 2);
        s.pause(job);
        s.administer(AdminChange::Reshard(World::TRANSACTIONS.into(), wire::Reshard::Roll(open)));
        s.wait(secs(70));
        s.set_store(Service::GOOD);
        let has_it = |it: &World| it.newest_catalogue().unwrap().map().unwrap().object(open).is_some();
        let is_named = s.comes_true(secs(70), has_it);
        s.expect(Promise::Recovery, is_named, "no cut names its object");
        s.nodes().for_each(|node| s.cut_power(node));
        let cut = s.newest_catalogue().unwrap();
        let is_staged =
            cut.is_whole() && !cut.map().unwrap().is_archived(open) && cut.manifest.end(open).is_none();
        s.expect(Promise::Scenario, is_staged, "the cut is ragged, or has its log");
        s.allow_damage();
        let name = s.object_of(open).unwrap();
        s.replace_object(&name, None);
        s.restore_beside_with(3, World::accept_gaps);
        let is_told = !s.restored().unwrap().is_whole_cut && s.map().torn_topics().next().is_some();
        s.expect(Promise::Saved, is_told, "it says that no transaction is torn");
    });
}

#[test]
fn a_restore_beside_a_cluster_that_goes_on_shipping_has_all_that_was_cut_before() {
    shipping(3, 2).losing_records().with_nodes(|it| it.control.ship_every = secs(1)).play(|s| {
        s.start_traffic();
        s.wait(secs(3));
        until_cut(s);
        s.restore_beside(3);
        let is_kept = s.restored().unwrap().losses.iter().all(|it| it.from > 0);
        s.expect(Promise::Saved, is_kept, "it has nothing of the logs");
        s.review_restore(|_| false);
    });
}

#[test]
fn one_salvaged_folder_adds_to_the_cut() {
    shipping(7, 4).losing_records().play(|s| {
        s.save_everywhere();
        until_cut(s);
        s.set_store(Service::DOWN);
        s.save_everywhere();
        let node = s.leader(P1);
        s.wait(ms(500));
        lose_the_region(s);
        s.set_store(Service::GOOD);
        s.salvage(node).unwrap();
        restore(s, false);
        let is_kept = s.restored().unwrap().losses.iter().all(|it| it.from > 0);
        s.expect(Promise::Saved, is_kept, "the cut's logs are left out");
        s.review_restore(|id| id == P1);
    });
}

#[test]
fn an_upload_that_no_cut_names_outlasts_a_restore_that_has_only_its_start() {
    shipping(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        until_cut(s);
        let first = named_tails(s);
        s.hold_store_requests("data/", secs(3));
        s.save(Van(1));
        s.rolled(P1);
        s.until("it is uploaded", |it| !it.objects_in("data/").is_empty());
        lose_the_region(s);
        s.set_store(Service::GOOD);
        s.allow_damage();
        let upload = s.objects_in("data/").remove(0);
        for name in named_tails(s).iter().filter(|it| !first.contains(it)) {
            let bytes = s.replace_object(name, None);
            s.replace_object(name, Some(vec![7; bytes.len()]));
        }
        restore(s, false);
        s.expect(
            Promise::Scenario,
            s.object_of(P1).is_some_and(|it| it != upload),
            "it has not kept a start",
        );
        s.wait(secs(30));
        s.expect(
            Promise::Saved,
            s.objects_in("data/").contains(&upload),
            "the last copy of a record is deleted",
        );
    });
}

#[test]
fn a_restore_that_is_repeated_before_any_cut_tears_no_topic() {
    shipping(3, 1).losing_records().play(|s| {
        begin_transactions(s);
        until_cut(s);
        lose_the_region(s);
        restore(s, true);
        s.nodes().for_each(|node| s.cut_power(node));
        s.assume(s.newest_catalogue().unwrap().map().unwrap().index() == 0);
        restore(s, true);
        s.expect(Promise::Saved, s.map().torn_topics().next().is_none(), "a topic is torn");
    });
}

#[test]
fn a_topic_that_a_restore_has_torn_stays_torn_if_that_is_repeated() {
    shipping(3, 1).losing_records().play(|s| {
        begin_transactions(s);
        until_cut(s);
        lose_the_region(s);
        s.restore_beside_with(3, World::do_without_tails);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        s.expect(Promise::Saved, s.map().torn_topics().next().is_some(), "no topic is torn");
    });
}

#[test]
fn a_restored_clusters_partitions_start_on_all_its_nodes_and_in_all_zones() {
    shipping(3, 9).in_zones(3).losing_records().play(|s| {
        s.save_everywhere();
        until_cut(s);
        lose_the_region(s);
        s.restore_beside(9);
        let map = s.map().clone();
        let heirs = Vec::from_iter(map.open_partitions(map.stream_named(STREAM).unwrap().id));
        let loads = Vec::from_iter(map.nodes().map(|node| {
            heirs.iter().filter(|it| map.is_heir(it) && it.replicas.contains(&node.member.id)).count()
        }));
        s.expect(Promise::Recovery, loads.iter().all(|it| (2..=4).contains(it)), format_args!("{loads:?}"));
        for heir in heirs {
            let zones = BTreeSet::from_iter(heir.replicas.iter().map(|id| &map.node(*id).unwrap().zone));
            s.expect(Promise::Recovery, zones.len() == 3, format_args!("p{} is in {zones:?}", heir.id));
        }
        s.review_restore(|_| true);
    });
}

#[test]
fn a_restore_skips_to_a_cut_that_has_no_logs() {
    shipping(3, 1).losing_records().reaches("a restore skipped a cut whose tails were missing").play(|s| {
        s.wait(secs(3));
        s.save(Van(1));
        s.until("it is shipped", |it| !named_tails(it).is_empty());
        lose_the_region(s);
        s.allow_damage();
        named_tails(s).iter().for_each(|name| drop(s.replace_object(name, None)));
        restore(s, true);
    });
}

/// The first try gets as far as its replay, and the old cluster goes on.
#[test]
fn a_damaged_tail_does_not_send_a_restore_back_to_the_cut_of_an_abandoned_try() {
    let scenario = shipping(3, 1).with_nodes(|it| it.control.ship_every = secs(1));
    scenario.losing_records().play(|s| {
        let save_and_ship = |s: &mut Stage| {
            let shipped = named_tails(s).len();
            s.save(Van(1));
            s.until("it is shipped", |it| named_tails(it).len() > shipped);
        };
        save_and_ship(s);
        let before = s.copy_store();
        s.nodes().for_each(|node| s.pause(Host::Node(node)));
        s.restore_beside(3);
        s.return_to_the_original();
        for name in s.copy_store().into_keys().chain(before.keys().cloned()) {
            if !name.starts_with("salvage/") && !name.starts_with("data/") {
                s.replace_object(&name, before.get(&name).map(|it| it.to_vec()));
            }
        }
        s.nodes().for_each(|node| s.resume(Host::Node(node)));
        (0..2).for_each(|_| save_and_ship(s));
        lose_the_region(s);
        let name = named_tails(s).pop().unwrap();
        let bytes = s.replace_object(&name, None);
        s.replace_object(&name, Some(vec![7; bytes.len()]));
        s.restore_beside(3);
        let from = s.restored().unwrap().losses[0].from;
        s.expect(Promise::Saved, from == 2, format_args!("it has lost all from {from}"));
    });
}

/// Its logs are of rows, and many times what the new nodes may hold. The objects that they make are in columns.
#[test]
fn a_restore_replays_large_logs_of_rows_a_window_at_a_time_and_leaves_no_spool() {
    let scenario = shipping(3, 2)
        .with_rows()
        .with_nodes(|it| (it.tiering.chunk_bytes, it.control.ship_every) = (2000, secs(1)));
    scenario.losing_records().play(|s| {
        for _ in 0..60 {
            (0..100).for_each(|van| _ = s.send(Van(van % 16)));
            s.wait(ms(50));
        }
        s.save_everywhere();
        until_cut(s);
        lose_the_region(s);
        let largest = named_tails(s).iter().map(|name| s.copy_store()[name].len()).max();
        s.expect(
            Promise::Scenario,
            largest > Some(16 << 10),
            format_args!("the largest tail has {largest:?}"),
        );
        restore(s, true);
        let has_a_spool =
            |disk: MemoryDisk| disk.list().unwrap().iter().any(|it| matches!(it, FileName::Compacting(_)));
        let is_left = s.nodes().any(|node| has_a_spool(s.back_up(node)));
        s.expect(Promise::Recovery, !is_left, "a spool is left");
        s.review_restore(|_| true);
    });
}

/// As when that node sees a copy of the store, or may not restore. With one partition, the other nodes have nothing to replay.
#[test]
fn a_restore_claims_nothing_until_every_share_is_in_the_store() {
    for (partitions, node) in [(1, 1), (6, 1), (6, 2)] {
        let scenario =
            shipping(3, partitions).losing_records().variant(format!("n{node} of {partitions} logs"));
        scenario.reaches("a restore was refused for a share that was not replayed").play(|s| {
            (0..3).for_each(|_| s.save_everywhere());
            until_cut(s);
            lose_the_region(s);
            s.restore_beside_with(3, |new| new.lose_share_of(node));
            let is_whole = s.restored().unwrap().is_whole_cut;
            s.expect(Promise::Saved, is_whole, "it has gone on without a share");
            s.review_restore(|_| true);
        });
    }
}

#[test]
fn a_share_is_missed_though_an_abandoned_try_has_listed_its_logs() {
    shipping(3, 6).losing_records().play(|s| {
        (0..3).for_each(|_| s.save_everywhere());
        until_cut(s);
        lose_the_region(s);
        s.restore_beside_with(3, |new| {
            new.abandon_a_try_without_tails();
            new.lose_share_of(1);
        });
        s.expect(Promise::Saved, s.restored().unwrap().is_whole_cut, "it has gone on without a share");
        s.review_restore(|_| true);
    });
}

#[test]
fn two_restores_at_once_take_turns_on_each_node() {
    shipping(3, 6).losing_records().play(|s| {
        s.save_everywhere();
        until_cut(s);
        lose_the_region(s);
        s.set_store(Service { delay: ms(70), ..Service::GOOD });
        s.restore_beside_with(3, World::restore_twice_at_once);
        let made = s.objects_in("data/").len();
        s.expect(Promise::Recovery, made <= 2 * 6, format_args!("two tries have made {made} objects"));
        s.expect(Promise::Saved, s.restored().unwrap().is_whole_cut, "its cut is not whole");
        s.review_restore(|_| true);
    });
}

/// Its one log makes an object of 80 chunks, which is too large to be read back in one request.
fn with_a_long_log(script: impl Fn(&mut Stage)) {
    let scenario =
        shipping(3, 1).with_nodes(|it| (it.tiering.chunk_bytes, it.control.ship_every) = (4000, secs(1)));
    scenario.losing_records().play(|s| {
        for van in 0..80 {
            s.save(Reading { padding_bytes: 4000, ..Van(van).into() });
        }
        until_cut(s);
        s.set_store(Service { failure_share: 0.1, ..Service::GOOD });
        script(s);
    });
}

/// `journal/bugs/one-failed-read-discarded-an-object.md`
#[test]
fn a_long_log_is_restored_from_a_store_that_fails_one_request_in_ten() {
    with_a_long_log(|s| {
        lose_the_region(s);
        restore(s, true);
        s.review_restore(|_| true);
    });
}

/// Each log takes about 200 requests, so most meet one that fails three times. `journal/bugs/a-replay-began-again-without-end.md`
#[test]
fn a_request_that_fails_again_and_again_does_not_begin_a_replay_afresh() {
    let scenario =
        shipping(3, 6).with_nodes(|it| (it.tiering.chunk_bytes, it.control.ship_every) = (4000, secs(1)));
    scenario.losing_records().play(|s| {
        for id in (1..=6).map(PartitionId) {
            (0..20).for_each(|_| _ = s.save(Reading { padding_bytes: 4000, ..s.van_in(id).into() }));
        }
        until_cut(s);
        lose_the_region(s);
        s.set_store(Service { failure_share: 0.25, ..Service::GOOD });
        restore(s, true);
        s.set_store(Service::GOOD);
        s.review_restore(|_| true);
    });
}

#[test]
fn a_long_log_is_uploaded_to_a_store_that_fails_one_request_in_ten() {
    with_a_long_log(|s| {
        s.rolled(P1);
        let is_uploaded = s.comes_true(secs(120), |it| it.object_of(P1).is_some());
        s.expect(Promise::Recovery, is_uploaded, "no upload of it is ever read back");
    });
}

#[track_caller]
fn expect_some_of_each_log(s: &mut Stage) {
    let losses = s.restored().unwrap().losses.clone();
    s.expect(Promise::Saved, losses.iter().all(|it| it.from > 0), format_args!("it has lost {losses:?}"));
    s.review_restore(|_| false);
}

#[test]
fn a_share_is_missed_though_the_old_cluster_has_swept_the_cuts_catalogue() {
    shipping(3, 1).losing_records().with_nodes(|it| it.control.ship_every = secs(1)).play(|s| {
        s.save(Van(1));
        until_cut(s);
        s.restore_beside_with(3, |new| {
            new.lose_share_of(1);
            new.once_a_cut_is_chosen(|new| {
                let chosen = new.objects_in("catalogue/").pop().unwrap();
                let producer = new.old().add_gateway(&[STREAM], Default::default(), None)[0];
                while new.objects_in("catalogue/").contains(&chosen) {
                    new.old().write(producer, Van(1), None);
                    new.run_for(secs(1))?;
                }
                Ok(())
            });
        });
        expect_some_of_each_log(s);
    });
}

/// The log shares its tails with a stream that is deleted, so it is shipped again.
#[test]
fn a_replay_whose_tails_the_old_cluster_has_swept_is_made_again() {
    let scenario = shipping(1, 1).bootstrapped_by(1).with_stream(|it| it.replicas = 1).losing_records();
    scenario.reaches("a replay was overtaken by a sweep").play(|s| {
        s.create_stream("brief", 1, StreamSettings { replicas: 1, ..StreamSettings::default() }).unwrap();
        let producer = s.add_gateway(&["brief"], Default::default(), None)[0];
        s.wait(secs(1));
        s.write(producer, Van(2), None);
        s.save(Van(1));
        until_cut(s);
        s.restore_beside_with(3, |new| {
            new.once_a_cut_is_chosen(|new| {
                let tails = new.objects_in("tails/");
                new.old().change(AdminChange::DeleteStream("brief".into()));
                new.run_until(secs(30), |it| !it.objects_in("tails/").contains(&tails[0])).map(drop)
            });
        });
        expect_some_of_each_log(s);
    });
}

#[test]
fn a_claim_that_no_replay_has_come_before_is_refused() {
    shipping(3, 1).play(|s| {
        s.save(Van(1));
        until_cut(s);
        let (url, ours) = (s.map().store_url().unwrap().to_owned(), s.map().bootstrap().unwrap().clone());
        let bootstrap = Bootstrap { cluster: ClusterId(7), restore_from: Some(url.clone()), ..ours };
        let (restore, nodes, shares) = (Some(RestoreAs::Real.into()), Vec::new(), Vec::new());
        let plan = StorePlan { url, bootstrap, claim: true, restore, nodes, shares };
        let answer = s.ask(Request::PrepareStore(plan)).unwrap();
        let is_refused = answer.is_err() && s.newest_catalogue().unwrap().cluster == ours.cluster;
        s.expect(Promise::Saved, is_refused, format_args!("it is told {answer:?}"));
    });
}

#[test]
fn a_restore_gives_the_time_of_the_first_ones_cut_until_a_record_has_been_saved() {
    for (runs_for, saves) in [(0, false), (12, false), (12, true)] {
        shipping(3, 1).losing_records().variant(format!("after {runs_for} s, with a record: {saves}")).play(
            |s| {
                s.save(Van(1));
                until_cut(s);
                lose_the_region(s);
                restore(s, true);
                let first = s.restored().unwrap().catalogued_at;
                s.wait(secs(runs_for));
                if saves {
                    s.write_through(0);
                    s.save(Van(2));
                    until_cut(s);
                }
                lose_the_region(s);
                restore(s, true);
                let second = s.restored().unwrap().catalogued_at;
                let is_right = if saves { second > first } else { second == first };
                s.expect(Promise::Saved, is_right, format_args!("it says {second:?} after {first:?}"));
            },
        );
    }
}
