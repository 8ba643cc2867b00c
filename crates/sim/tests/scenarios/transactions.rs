//! Kafka's transactions. Every script ends with the checks of `check/transactions.rs`.

use std::collections::BTreeSet;

use tidelog_protocol::wire::kafka_group::{self, Rights, Stamp};
use tidelog_protocol::wire::kafka_transaction::{
    Action, Answer, Error, Init, Participants, Producer, Request,
};
use tidelog_protocol::wire::{self, AdminChange, GroupRequest, GroupResponse, Nonce, Response};
use tidelog_protocol::{Compaction, LogId, Outcome, PartitionId, StreamSettings};
use tidelog_sim::{Promise, Restoration, Transacting, World};

use crate::crashes::Kind;
use crate::script::*;

const BRISK: Transacting =
    Transacting { id: "brisk", pause: ms(5), timeout: secs(20), aborts: 0.3, stalls: 0.0, value_bytes: 8 };
/// One of its transactions does not fit a small reader's buffer.
const BULKY: Transacting = Transacting { id: "bulky", pause: ms(40), value_bytes: 6 << 10, ..BRISK };
const SMALL_BUFFER_BYTES: usize = 4 << 10;

impl Stage {
    pub fn transactions_topic(&mut self, shape: (u32, u32)) -> Vec<PartitionId> {
        let settings = StreamSettings { local_retention: secs(0), ..StreamSettings::default() };
        self.create_transactions_topic(shape, settings).expect("the topic is made")
    }

    /// So many must be told that the topic may be torn, and so must the operator, who then accepts that.
    #[track_caller]
    fn all_readers_are_refused(&mut self, count: usize) {
        let are_told = self.comes_true(secs(10), |it| it.refusals_of_torn_transactions() == count);
        self.expect(Promise::Saved, are_told, "a reader is not told that transactions may be torn");
        let is_named = self.problems().unwrap().iter().any(|it| it.contains("accept-torn-transactions"));
        self.expect(Promise::Saved, is_named, "`status` does not name the topic");
        self.accept_torn_transactions();
    }

    /// Asks for as long as the coordinator says to wait.
    pub fn transact(&mut self, id: &str, action: Action) -> Result<Answer, Error> {
        let request = wire::Request::Group(GroupRequest::Transaction(Request::new(id, action).into()));
        loop {
            match self.ask(request.clone()).unwrap() {
                Ok(Response::Group(GroupResponse::Transaction(Ok(Answer::Wait)))) => self.wait(ms(10)),
                Ok(Response::Group(GroupResponse::Transaction(answer))) => return answer,
                other => panic!("{other:?}"),
            }
        }
    }

    pub fn start_producer(&mut self, id: &str, nonce: u64, spare_id: u64) -> Producer {
        let init = Init { nonce: Nonce(nonce), spare_id, former: None, timeout: secs(600) };
        match self.transact(id, Action::Init(stamp(nonce), init)) {
            Ok(Answer::Producer(producer)) => producer,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn move_folders(&mut self) {
        self.start_on_copies();
        self.until_healthy();
    }

    fn start_on_copies(&mut self) {
        self.nodes().for_each(|node| self.cut_power(node));
        for node in self.nodes() {
            let copy = self.back_up(node);
            self.restore(node, &copy, Restoration::Files);
            self.start(node);
        }
        self.wait(secs(5));
    }

    #[track_caller]
    fn commit_transactions(&mut self, count: usize) {
        for _ in 0..count {
            let before = self.transactions_committed();
            self.until("a transaction commits", |world| world.transactions_committed() > before);
        }
    }
}

pub fn stamp(seq: u64) -> Stamp {
    Stamp { seq, ..Stamp::default() }
}

fn coordinator_of(conduct: Transacting) -> LogId {
    let request = GroupRequest::Transaction(Request::new(conduct.id, Action::Describe).into());
    LogId::CoordinatorShard(request.shard(tidelog_control::COORDINATOR_SHARDS))
}

#[test]
fn one_fast_clock_has_no_idle_transactional_id_forgotten() {
    Scenario::of(3, 1).play(|s| {
        s.transactions_topic((1, 1));
        s.start_producer(BRISK.id, 1, 1);
        let coordinator = s.leader(coordinator_of(BRISK));
        s.skew_clock(Host::Node(coordinator), 8 * 86_400_000);
        s.wait(secs(13 * 60));
        s.assume(s.leader_of(coordinator_of(BRISK)) == Some(coordinator));
        let answer = s.transact(BRISK.id, Action::Describe);
        s.expect(Promise::Recovery, answer.is_ok(), format_args!("it is forgotten: {answer:?}"));
    });
}

#[test]
fn transactions_stay_whole_through_a_crash_at_each_step_of_a_reshard() {
    let steps =
        [Kind::Split, Kind::Merge].into_iter().flat_map(|kind| kind.steps().map(move |step| (kind, step)));
    for ((kind, step), victims) in
        steps.zip(["the parent", "the coordinator", "everyone"].into_iter().cycle())
    {
        let scenario = Scenario::of(4, 1).with_nodes(|node| node.tuning.piece_bytes = 512);
        scenario.variant(format!("{victims} at {step:?} of a {kind:?}")).play(|s| {
            let parents = s.transactions_topic((4, 2));
            let producer = s.add_transactor(BRISK);
            s.add_transactor(BULKY);
            let readers = s.add_committed_readers(SMALL_BUFFER_BYTES);
            s.commit_transactions(3);
            let nodes = match victims {
                "the parent" => vec![s.leader(parents[0])],
                "the coordinator" => vec![s.leader(coordinator_of(BRISK))],
                _ => Vec::from_iter(0..4),
            };

            let reshard = if matches!(kind, Kind::Split) {
                s.split(parents[0])
            } else {
                s.merge(parents[0], parents[1])
            };
            s.reach(&reshard, step);
            nodes.iter().for_each(|node| s.cut_power(*node));
            s.wait(secs(1));
            nodes.into_iter().for_each(|node| s.start(node));
            s.ends(&reshard);
            readers.into_iter().chain([producer]).for_each(|host| s.restart_slot_gateway(host));
            s.commit_transactions(5);
        });
    }
}

#[test]
fn a_transaction_spans_reshards_that_do_not_wait_for_it() {
    Scenario::of(3, 1).reaches("a reader waited for a transaction").play(|s| {
        let parents = s.transactions_topic((4, 2));
        let producers = ["a", "b", "c", "d"].map(|id| s.add_transactor(Transacting { id, ..BULKY }));
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.commit_transactions(6);
        producers.into_iter().for_each(|host| s.pause(host));

        let merge = s.merge(parents[0], parents[1]);
        s.succeeds(&merge);
        let split = s.split(merge.child());
        s.succeeds(&split);
        s.finalized(merge.child());
        s.add_committed_readers(1 << 20);
        s.wait(secs(2));
        producers.into_iter().for_each(|host| s.resume(host));
        s.commit_transactions(6);
    });
}

#[test]
fn rivals_and_timeouts_fence_a_producer_while_its_coordinator_fails() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| node.tuning.snapshot_after_bytes = 2 << 10);
    let scenario = scenario.reaches("a transaction timed out").reaches("a transactional producer was fenced");
    scenario
        .reaches("a transaction's request came after a later one")
        .reaches("a batch came outside its transaction")
        .play(|s| {
            s.transactions_topic((4, 2));
            s.add_transactor(BRISK);
            s.add_transactor(BRISK);
            s.add_transactor(Transacting { id: "stalling", timeout: ms(500), stalls: 0.5, ..BRISK });
            s.add_committed_readers(64 << 10);
            for round in 0..6 {
                s.commit_transactions(10);
                // The steps of a transaction take a few milliseconds each.
                s.wait(ms(3 * round));
                let node = s.leader(coordinator_of(BRISK));
                if round % 2 == 0 {
                    s.cut_power(node);
                    s.wait(secs(1));
                    s.start(node);
                } else {
                    s.pause(Host::Node(node));
                    s.wait(secs(2));
                    s.resume(Host::Node(node));
                }
            }
            s.commit_transactions(10);
        });
}

#[test]
fn a_transaction_whose_topic_is_deleted_ends_at_its_timeout() {
    Scenario::of(3, 1).losing_records().reaches("a transaction timed out").play(|s| {
        s.transactions_topic((2, 1));
        let producer = s.add_transactor(Transacting { timeout: secs(3), stalls: 1.0, ..BRISK });
        s.wait(secs(1));
        s.pause(producer);
        s.administer(AdminChange::DeleteStream(World::TRANSACTIONS.into()));
        s.wait(secs(4));
        let describe = GroupRequest::Transaction(Request::new(BRISK.id, Action::Describe).into());
        let answer = s.ask(wire::Request::Group(describe)).unwrap();
        let has_ended = matches!(
            &answer,
            Ok(Response::Group(GroupResponse::Transaction(Ok(Answer::Description(it, _))))) if it.began_at.is_none()
        );
        s.expect(Promise::Recovery, has_ended, format_args!("{answer:?}"));
    });
}

#[test]
fn readers_find_the_aborts_that_no_ledger_lists_any_more_in_the_object_store() {
    Scenario::of(3, 1).with_store().reaches("a reader scouted for a transaction's marker").play(|s| {
        let first = s.transactions_topic((2, 1))[0];
        s.add_transactor(Transacting { pause: ms(1), aborts: 0.9, ..BRISK });
        s.add_transactor(BULKY);
        let mut open = first;
        for _ in 0..4 {
            s.commit_transactions(25);
            open = s.rolled(open);
        }
        crate::object_store::until_released(s, first);
        s.add_committed_readers(SMALL_BUFFER_BYTES);
    });
}

#[test]
fn markers_and_aborted_records_are_read_from_objects_in_columns() {
    crate::object_store::in_columns(Scenario::of(3, 1))
        .reaches("a reader was served from the object store")
        .play(|s| {
            let first = s.transactions_topic((2, 1))[0];
            s.add_transactor(BRISK);
            s.commit_transactions(40);
            let second = s.rolled(first);
            s.commit_transactions(40);
            s.rolled(second);
            crate::object_store::until_released(s, second);
            s.add_committed_readers(SMALL_BUFFER_BYTES);
        });
}

#[test]
fn a_forced_seal_stops_every_reader_until_it_is_accepted_and_then_holds_none_up() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let partition = s.transactions_topic((2, 1))[0];
        let members: [usize; 3] = s.members(partition);
        let voters = s.nodes_of(s.map().voters());
        let lost = Vec::from_iter(members.into_iter().filter(|it| !voters.contains(it)).take(2));
        let others: [usize; 3] = s.members(P1);
        s.assume(lost.len() == 2 && lost.iter().any(|it| !others.contains(it)));
        ["a", "b", "c"].into_iter().for_each(|id| _ = s.add_transactor(Transacting { id, ..BULKY }));
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.commit_transactions(10);

        lost.iter().for_each(|node| s.kill(*node));
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(World::TRANSACTIONS.into(), partition));
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.all_readers_are_refused(4);
        s.commit_transactions(10);
        lost.into_iter().for_each(|node| s.start(node));
    });
}

#[test]
fn a_forced_seal_keeps_the_commits_whose_markers_it_has_lost() {
    Scenario::of(7, 1).losing_records().reaches("a slot was told of a commit that it had lost").play(|s| {
        let partition = s.transactions_topic((2, 1))[0];
        let members: [usize; 3] = s.members(partition);
        let voters = s.nodes_of(s.map().voters());
        let lost = Vec::from_iter(members.into_iter().filter(|it| !voters.contains(it)).take(2));
        let others: [usize; 3] = s.members(P1);
        s.assume(lost.len() == 2 && lost.iter().any(|it| !others.contains(it)));
        let survivor = s.cast_one(members.into_iter().filter(|it| !lost.contains(it)));
        for id in ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"] {
            s.add_transactor(Transacting { id, pause: ms(40), aborts: 0.1, ..BRISK });
        }
        s.commit_transactions(20);
        s.kill(survivor);
        s.wait(secs(2));

        lost.iter().for_each(|node| s.kill(*node));
        s.start(survivor);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(World::TRANSACTIONS.into(), partition));
        s.accept_torn_transactions();
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.commit_transactions(30);
        lost.into_iter().for_each(|node| s.start(node));
    });
}

/// The second slot's ledger is lost with all its records, so only the map knows that it had transactions.
#[test]
fn a_restore_that_has_only_one_of_two_slots_stops_every_reader_until_it_is_accepted() {
    Scenario::of(3, 1).with_store().losing_records().play(|s| {
        let kept = s.transactions_topic((2, 2))[0];
        s.add_transactor(BRISK);
        s.commit_transactions(10);
        s.rolled(kept);
        crate::object_store::until_released(s, kept);
        s.nodes().for_each(|node| s.kill(node));

        s.restore_beside_with(3, World::do_without_tails);
        s.inherit_transactions();
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.all_readers_are_refused(2);
        s.add_transactor(BRISK);
        s.commit_transactions(5);
        s.settle_slots();
    });
}

/// Folders that are moved lose nothing, and no operator is asked. But every slot jumps, and every shard begins a new history.
#[test]
fn a_commit_that_its_participants_have_yet_to_hear_of_outlasts_a_move() {
    Scenario::of(3, 1).losing_records().on_seeds(6).reaches("partition sealed by force").play(|s| {
        s.transactions_topic((4, 2));
        s.add_transactor(BRISK);
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.commit_transactions(10);
        s.move_folders();
        s.commit_transactions(5);
        s.settle_slots();
    });
}

#[test]
fn transactions_go_on_through_a_migration() {
    Scenario::of(3, 1).play(|s| {
        s.transactions_topic((4, 2));
        s.add_transactor(BRISK);
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.commit_transactions(10);
        crate::migration::migrate(s);
        s.commit_transactions(5);
    });
}

#[test]
fn no_caller_gets_another_transactional_ids_producer_id() {
    Scenario::of(3, 1).play(|s| {
        let mut given = BTreeSet::new();
        for (nonce, name) in (0..).zip(["billing", "stranger", "another", "a fourth", "a fifth"]) {
            let spare_id = given.first().copied().unwrap_or(1 << 40);
            let producer = s.start_producer(name, nonce, spare_id);
            s.expect(Promise::Saved, given.insert(producer.id), "two transactional ids have one producer id");
        }
    });
}

/// Each round meets transactions that were open at a roll, beside records that seem hours later.
#[test]
fn compaction_keeps_transactions_whole_through_a_move_however_old_they_seem() {
    let scenario =
        Scenario::of(3, 1).with_nodes(|node| (node.control.rest, node.control.linger) = (ms(400), ms(100)));
    scenario.losing_records().reaches("compaction dropped a commit marker").play(|s| {
        let mut settings = StreamSettings::default();
        settings.added.compaction =
            Compaction { is_on: true, tombstone_life: secs(1), dirty_ratio: 0.0, ..Compaction::default() };
        let parent = s.create_transactions_topic((2, 1), settings).unwrap()[0];
        let producers = ["a", "b", "c", "d"].map(|id| s.add_transactor(Transacting { id, ..BULKY }));
        let split = s.split(parent);
        s.succeeds(&split);
        s.finalized(parent);
        let roll = |s: &mut Stage, side: usize| {
            let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
            let open = s.map().open_partitions(topic).nth(side).unwrap().id;
            s.rolled(open);
        };
        s.commit_transactions(4);
        producers.into_iter().for_each(|host| s.pause(host));
        roll(s, 0);
        producers.into_iter().for_each(|host| s.resume(host));
        s.commit_transactions(4);
        s.nodes().for_each(|node| s.skew_clock(Host::Node(node), 2 * 3_600_000));
        s.wait(secs(3));
        s.commit_transactions(4);
        for side in [1, 0, 1, 0] {
            roll(s, side);
            s.wait(secs(3));
        }
        s.move_folders();
        s.add_committed_readers(SMALL_BUFFER_BYTES);
        s.settle_slots();
    });
}

fn first_slot(s: &Stage) -> Participants {
    let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
    Participants { topics: [(topic, (World::TRANSACTIONS.into(), [0].into()))].into(), groups: [].into() }
}

/// Flink commits long after it has written, and drops the records if that fails.
#[test]
fn a_producer_that_a_move_has_fenced_may_still_commit() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.transactions_topic((2, 1));
        let (slots, producer) = (first_slot(s), s.start_producer("sink", 1, 0));
        assert_eq!(s.transact("sink", Action::Add(stamp(2), producer, slots)), Ok(Answer::Done));
        move_and_commit(s, producer);
    });
}

#[test]
fn a_transaction_that_an_older_build_left_open_may_commit_after_a_move_in_the_same_stop() {
    for old in [4, 5, 6] {
        let scenario = crate::migration::sample(&format!("open-transaction-{old}"));
        scenario.variant(old.to_string()).losing_records().play(|s| {
            move_and_commit(s, Producer { id: s.cast[0] as u64, epoch: s.cast[1] as u16 });
        });
    }
}

fn move_and_commit(s: &mut Stage, producer: Producer) {
    let slots = first_slot(s);
    s.move_folders();
    let commit = |seq| Action::End(stamp(seq), producer, Outcome::Committed);
    let add = |seq| Action::Add(stamp(seq), producer, slots.clone());
    let answers = [add(3), commit(4), commit(5), add(6)].map(|action| s.transact("sink", action).is_ok());
    s.expect(Promise::Saved, answers == [false, true, true, false], format_args!("{answers:?}"));
    let next = s.start_producer("sink", 7, 0);
    s.expect(Promise::Saved, next.id != producer.id, "the folders may be a backup's, and have an old epoch");
}

#[test]
fn an_earlier_loss_makes_a_move_neither_abort_a_transaction_nor_tear_a_topic_again() {
    for is_accepted in [false, true] {
        Scenario::of(3, 1).variant(format!("accepted: {is_accepted}")).losing_records().play(|s| {
            // The second partition never gets a record.
            s.transactions_topic((2, 2));
            let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
            let begin = |s: &mut Stage, id| {
                let topics = [(topic, (World::TRANSACTIONS.into(), [0].into()))].into();
                let (slots, producer) =
                    (Participants { topics, groups: [].into() }, s.start_producer(id, 1, 0));
                assert_eq!(s.transact(id, Action::Add(stamp(2), producer, slots)), Ok(Answer::Done));
                producer
            };
            begin(s, "earlier");
            let backups = crate::histories::back_up(s);
            crate::histories::put_back(s, &backups, Restoration::DeclaredBlocks);
            s.give_up(0).unwrap().unwrap();
            s.wait(secs(15));
            if is_accepted {
                s.accept_torn_transactions();
            }
            s.wait(secs(2));
            let producer = begin(s, "sink");

            s.start_on_copies();
            s.wait(secs(10));
            let answer = s.transact("sink", Action::End(stamp(3), producer, Outcome::Committed));
            s.expect(Promise::Saved, answer.is_ok(), format_args!("the commit gets {answer:?}"));
            let is_torn = s.map().torn_topics().next().is_some();
            s.expect(Promise::Recovery, is_torn != is_accepted, format_args!("it is torn: {is_torn}"));
            s.accept_torn_transactions();
        });
    }
}

/// The folders are the same as if they had been moved, and a commit names only its producer.
#[test]
#[should_panic(expected = "a commit is confirmed")]
fn known_issue_an_undeclared_backup_confirms_the_commit_of_a_later_transaction() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.transactions_topic((2, 1));
        let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
        let topics = [(topic, (World::TRANSACTIONS.into(), [0].into()))].into();
        let (slots, producer) = (Participants { topics, groups: [].into() }, s.start_producer("sink", 1, 0));
        let commit = |seq| Action::End(stamp(seq), producer, Outcome::Committed);
        let add = |seq| Action::Add(stamp(seq), producer, slots.clone());
        assert_eq!(s.transact("sink", add(2)), Ok(Answer::Done));
        s.wait(secs(1));
        let backups = crate::histories::back_up(s);
        [commit(3), add(4)].into_iter().for_each(|it| assert_eq!(s.transact("sink", it), Ok(Answer::Done)));
        crate::histories::put_back(s, &backups, Restoration::Files);
        s.until_healthy();
        let is_refused = s.transact("sink", commit(5)).is_err();
        s.expect(Promise::Saved, is_refused, "a commit is confirmed for a transaction that is gone");
    });
}

#[test]
fn a_restore_goes_on_though_the_store_will_not_give_a_ledger() {
    crate::lost_tables::without_pages(crate::object_store::archiving(3, 1)).losing_records().play(|s| {
        s.transactions_topic((2, 1));
        let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
        let id = s.map().open_partitions(topic).next().unwrap().id;
        let (pause, timeout) = (ms(20), secs(20));
        s.add_transactor(Transacting { id: "a", pause, timeout, aborts: 0.0, stalls: 0.0, value_bytes: 8 });
        s.commit_transactions(2);
        let roll = tidelog_protocol::wire::Reshard::Roll(id);
        s.administer(tidelog_protocol::wire::AdminChange::Reshard(World::TRANSACTIONS.into(), roll));
        s.until("it is archived", |it| it.map().is_archived(id));
        s.nodes().for_each(|node| s.cut_power(node));
        let name = s.object_of(id);
        s.restore_beside_with(3, |new| {
            new.do_without_tails();
            new.fail_reads_of(name);
        });
        let is_listed =
            s.restored().unwrap().losses.iter().any(|it| it.stream == World::TRANSACTIONS && it.from == 0);
        s.expect(Promise::Saved, is_listed, "its records may be undecided, and are not listed");
        s.fail_reads_of(None);
    });
}

/// The catalogue has older offsets than records, so a job that resumed from them would write those again.
#[test]
fn after_a_restore_a_group_whose_coordinator_was_down_waits_to_be_reset() {
    let scenario = Scenario::of(9, 1).with_store().with_nodes(|it| it.control.catalogue_every = secs(5));
    scenario.losing_records().play(|s| {
        // The first voters have every group's votes until then.
        let first: [usize; 3] = s.members(METADATA);
        first.into_iter().for_each(|node| s.administer(AdminChange::Drain(s.address_of(node))));
        s.wait(secs(30));
        let partition = s.transactions_topic((1, 1))[0];
        let fetch = kafka_group::Action::FetchStable(Some([(World::TRANSACTIONS.into(), [0].into())].into()));
        let fetch = GroupRequest::Kafka("transactions".into(), Rights::All, fetch.into());
        s.add_transactor(Transacting { aborts: 0.0, ..BRISK });
        s.commit_transactions(10);
        s.until("a catalogue has some offsets", |it| {
            it.newest_catalogue().is_some_and(|it| !it.commits().kafka.is_empty())
        });
        let shard = LogId::CoordinatorShard(fetch.shard(tidelog_control::COORDINATOR_SHARDS));
        let [a, b, c] = s.members(shard);
        let others: [[usize; 3]; 2] = [s.members(METADATA), s.members(partition)];
        let spares_the_others =
            |pair: &[usize; 2]| others.iter().all(|it| !pair.iter().all(|n| it.contains(n)));
        let pair = [[a, b], [a, c], [b, c]].into_iter().find(spares_the_others);
        s.assume(pair.is_some());
        pair.into_iter().flatten().for_each(|node| s.kill(node));
        s.wait(secs(2));
        s.administer(AdminChange::Reshard(World::TRANSACTIONS.into(), wire::Reshard::Roll(partition)));
        let is_archived = s.comes_true(secs(60), |it| it.map().is_archived(partition));
        s.expect(Promise::Recovery, is_archived, "no catalogue is written without the shard");
        s.nodes().for_each(|node| s.cut_power(node));

        s.restore_beside(3);
        s.wait(secs(3));
        let hold = match s.ask(wire::Request::Group(fetch)).unwrap() {
            Ok(Response::Group(GroupResponse::Kafka(Ok(kafka_group::Answer::HeldOffsets(.., held))))) => {
                held.topics.into_values().next()
            }
            other => panic!("{other:?}"),
        };
        s.expect(
            Promise::Saved,
            hold == Some(kafka_group::Hold::InDoubt),
            format_args!("it is held for {hold:?}"),
        );

        // Its job may have begun on another topic while the shard was silent.
        s.create("newer");
        s.administer(AdminChange::AdmitGroups(crate::script::STREAM.into()));
        s.wait(secs(1));
        let holds = [crate::script::STREAM, "newer"]
            .map(|topic| crate::kafka_groups::hold_of(s, "transactions", (topic, 0)));
        let is_right = holds == [Some(kafka_group::Hold::FirstCommitInDoubt), None];
        s.expect(Promise::Checkpoints, is_right, format_args!("once groups are admitted it has {holds:?}"));
    });
}
