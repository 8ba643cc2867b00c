//! A stream is deleted while some of its replicas cannot hear of it.

use tidelog_protocol::HashFunction;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Refusal, Request};

use crate::script::*;

#[test]
fn a_name_is_not_used_again_while_the_deleted_stream_can_save_records() {
    Scenario::of(6, 1).play(|s| {
        let voters = s.nodes_of(s.map().voters());
        let mut replicas = s.members::<3>(P1);
        replicas.sort_by_key(|node| voters.contains(node));
        let island = &replicas[..2];
        s.assume(2 * voters.iter().filter(|node| !island.contains(node)).count() > voters.len());
        let mainland: Vec<_> = s.nodes().filter(|node| !island.contains(node)).collect();
        s.cut(&hosts(island), &hosts(&mainland));
        s.connect_operator(Some(mainland[0]));
        s.wait(secs(2));
        s.administer(AdminChange::DeleteStream(STREAM.into()));

        let (hash, settings) = Default::default();
        let create = AdminChange::CreateStream { name: STREAM.into(), partitions: 1, hash, settings };
        let answer = s.ask(Request::Admin(AdminRequest::Change(Nonce(1), create, None)));
        let is_refused = matches!(answer, Ok(Err(Refusal::Invalid(why))) if why.contains("have not heard"));
        s.expect(Promise::Saved, is_refused, "two streams of one name can save records");
        s.create("another");

        s.reconnect_all();
        s.until_healthy();
        s.create(STREAM);
        s.wait(ms(100));
        s.write_through(island[0]);
        s.save(Van(1));
    });
}

#[test]
fn replicas_that_have_not_heard_of_a_deletion_are_not_forgotten_until_they_are_removed() {
    Scenario::of(7, 1).with_nodes(|config| config.control.forget_after = secs(15)).play(|s| {
        let (voters, mut replicas) = (s.nodes_of(s.map().voters()), s.members::<3>(P1));
        replicas.sort_by_key(|node| voters.contains(node));
        let island = &replicas[..2];
        s.assume(island.iter().all(|node| !voters.contains(node)));
        let mainland: Vec<_> = s.nodes().filter(|node| !island.contains(node)).collect();
        let addresses: Vec<_> = (s.map().nodes().map(|node| &node.member))
            .filter(|member| island.contains(&s.nodes_of(&[member.id])[0]))
            .map(|member| member.address.clone())
            .collect();
        s.cut(&hosts(island), &hosts(&mainland));
        s.connect_operator(Some(mainland[0]));
        s.wait(secs(2));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(90));

        let (hash, settings) = Default::default();
        let create = AdminChange::CreateStream { name: STREAM.into(), partitions: 1, hash, settings };
        let answer = s.ask(Request::Admin(AdminRequest::Change(Nonce(1), create, None)));
        let is_refused = matches!(answer, Ok(Err(Refusal::Invalid(why))) if why.contains("have not heard"));
        s.expect(Promise::Saved, is_refused, "two streams of one name can save records");

        s.administer(AdminChange::RemoveNode(addresses[0].clone()));
        s.wait(secs(1));
        s.create(STREAM);
    });
}

#[test]
fn a_deletion_is_not_answered_while_replicas_that_are_up_can_save_records() {
    Scenario::of(9, 1).play(|s| {
        let (voters, replicas) = (s.nodes_of(s.map().voters()), s.members::<3>(P1));
        s.assume(replicas.iter().all(|node| !voters.contains(node)));
        s.write_through(replicas[0]);
        s.save(Van(1));
        let news = replicas.map(|node| s.hold(map_news().to(node)));
        let deletion = s.change(AdminChange::DeleteStream(STREAM.into()));
        s.wait(ms(400));
        if s.reply(deletion).is_none() {
            news.into_iter().for_each(|trap| s.release(trap));
            s.until("the deletion is answered", |world| world.reply(deletion).is_some());
        }
        let write = s.send(Van(1));
        s.wait(secs(5));
        s.expect(Promise::Saved, s.place(write).is_none(), "a deleted stream saved a record");
    });
}

#[test]
fn a_deletion_is_not_done_while_replicas_that_are_cut_off_can_save_records() {
    delete_behind_a_cut(|answer| !answer.contains("may still be taking records"));
}

#[track_caller]
fn delete_behind_a_cut(is_done: fn(&str) -> bool) {
    Scenario::of(6, 1).play(|s| {
        let (voters, mut replicas) = (s.nodes_of(s.map().voters()), s.members::<3>(P1));
        replicas.sort_by_key(|node| voters.contains(node));
        let island = &replicas[..2];
        s.assume(2 * voters.iter().filter(|node| !island.contains(node)).count() > voters.len());
        let mainland: Vec<_> = s.nodes().filter(|node| !island.contains(node)).collect();
        s.write_through(island[0]);
        s.save(Van(1));
        s.cut(&hosts(island), &hosts(&mainland));
        s.connect_operator(Some(mainland[0]));
        s.wait(secs(2));
        let deletion = s.change(AdminChange::DeleteStream(STREAM.into()));
        s.until("the deletion is answered", |world| world.reply(deletion).is_some());
        let is_done = is_done(&format!("{:?}", s.reply(deletion)));
        let write = s.send(Van(1));
        s.wait(secs(5));
        s.expect(Promise::Saved, !is_done || s.place(write).is_none(), "a deleted stream saved a record");
    });
}

/// The replicas have said that they have heard, and then start again where nobody can tell them a second time.
#[test]
fn replicas_that_restart_just_after_hearing_of_a_deletion_save_nothing_for_it() {
    Scenario::of(7, 1).on_seeds(12).play(|s| {
        let (voters, mut replicas) = (s.nodes_of(s.map().voters()), s.members::<3>(P1));
        replicas.sort_by_key(|node| voters.contains(node));
        let island = &replicas[..2];
        let mainland: Vec<_> = s.nodes().filter(|node| !island.contains(node)).collect();
        s.save(Van(1));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.create(STREAM);
        island.iter().for_each(|node| s.kill(*node));
        s.cut(&hosts(island), &hosts(&mainland));
        island.iter().for_each(|node| s.start(*node));
        s.write_through(island[0]);
        let write = s.send(Van(1));
        s.wait(secs(10));
        let is_misled = s.place(write).is_some_and(|place| place.partition == P1);
        s.expect(Promise::Saved, !is_misled, "the deleted stream saved a record");
    });
}

/// Gives a replica of the old stream that has not heard, and a record that it has.
fn make_again_behind_a_cut(s: &mut Stage) -> (usize, tidelog_sim::WriteId) {
    let [_, stale, _] = s.members(P1);
    let old = s.send(Van(1));
    s.saved(old);
    s.wait(secs(1));
    let others: Vec<_> = s.nodes().filter(|node| *node != stale).collect();
    s.cut(&hosts(&[stale]), &hosts(&others));
    s.connect_operator(Some(others[0]));
    s.wait(secs(2));
    s.administer(AdminChange::DeleteStream(STREAM.into()));
    s.create(STREAM);
    s.write_through(others[0]);
    (stale, old)
}

#[test]
fn a_node_that_is_cut_off_does_not_give_a_new_reader_a_deleted_stream() {
    Scenario::of(6, 1).reaches("reader was given a deleted stream, and found the new one").play(|s| {
        let (stale, old) = make_again_behind_a_cut(s);
        let reader = s.add_consumer(STREAM, ReaderOptions::default(), ms(0), Some(stale));
        let is_misled = s.comes_true(secs(5), |world| world.output(reader).contains(&old));
        s.expect(Promise::Saved, !is_misled, "a new reader was given a record of the deleted stream");
        s.reconnect_all();
        s.wait(secs(3));
        let new = s.send(Van(1));
        s.delivered(reader, new);
    });
}

#[test]
fn a_new_reader_needs_only_the_metadata_group_or_one_open_partition() {
    for is_metadata_down in [false, true] {
        Scenario::of(9, 1).variant(format!("metadata down: {is_metadata_down}")).play(|s| {
            let write = s.send(Van(1));
            s.saved(write);
            let child = s.rolled(P1);
            s.wait(secs(1));
            let (voters, replicas) = (s.members::<3>(METADATA), s.members::<3>(child));
            let (down, up) = if is_metadata_down { (voters, replicas) } else { (replicas, voters) };
            s.assume(up.iter().filter(|node| down[..2].contains(node)).count() <= 1);
            down[..2].iter().for_each(|node| s.kill(*node));
            let reader = s.read(ReaderOptions::default());
            s.delivered(reader, write);
        });
    }
}

fn hosts(nodes: &[usize]) -> Vec<Host> {
    nodes.iter().copied().map(Host::Node).collect()
}

#[test]
fn a_deletion_has_every_node_replace_its_write_ahead_files() {
    use tidelog_storage::{Disk, FileName};

    Scenario::of(3, 1).play(|s| {
        let has_its_first = |s: &Stage, node| s.back_up(node).size(FileName::Wal(0)).unwrap() > 0;
        s.save_everywhere();
        s.wait(secs(15));
        s.expect(
            Promise::Recovery,
            s.nodes().all(|it| has_its_first(s, it)),
            "files are replaced without cause",
        );
        s.stop(2);
        s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
        s.start(2);
        s.wait(secs(15));
        s.expect(Promise::Recovery, !s.nodes().any(|it| has_its_first(s, it)), "an old file stays");
    });
}

#[test]
fn a_deletion_takes_a_deposed_leaders_tail_out_of_its_dropped_files() {
    delete_after_a_failover(|_, _| {});
}

/// Its erasure goes on at its start, while it still spares its files.
#[test]
fn a_node_that_comes_back_alone_after_a_loss_of_power_erases_that_tail_once_the_others_have() {
    delete_after_a_failover(|s, leader| {
        s.wait(ms(20));
        s.nodes().for_each(|node| s.cut_power(node));
        s.start(leader);
        s.wait(secs(5));
        s.nodes().filter(|node| *node != leader).for_each(|node| s.start(node));
        s.wait(secs(15));
    });
}

fn delete_after_a_failover(then: impl Fn(&mut Stage, usize)) {
    use tidelog_storage::{Disk, FileName};

    Scenario::of(3, 1).play(|s| {
        let leader = s.leader(P1);
        s.write_through(leader);
        s.save(Van(1));
        let lag = s.hold(appends(P1).from(leader));
        s.send(Van(1));
        s.wait(ms(100));
        s.kill(leader);
        s.lift(lag);
        s.write_through((leader + 1) % 3);
        s.save(Van(2));
        s.start(leader);
        s.wait(secs(3));
        let has_tail = |s: &Stage| s.back_up(leader).size(FileName::Dropped(0)).unwrap() > 0;
        s.assume(has_tail(s));
        s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
        then(s, leader);
        s.wait(secs(15));
        s.expect(Promise::Recovery, !has_tail(s), "its tail stays");
    });
}

/// Two folders go back to before the deletion, and hear of it from the third.
#[test]
fn a_node_that_has_spared_a_deleted_streams_log_erases_once_it_lets_that_go() {
    use tidelog_storage::{Disk, FileName};

    Scenario::of(3, 1).losing_records().play(|s| {
        s.save(Reading { padding_bytes: 200, ..Van(1).into() });
        let backups = crate::histories::back_up(s);
        s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(1));
        s.nodes().for_each(|node| s.kill(node));
        (0..2).for_each(|node| s.restore(node, &backups[node], Restoration::DeclaredBlocks));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(25));
        let files = |s: &Stage| {
            let files = s.back_up(0).list().unwrap().into_iter();
            Vec::from_iter(files.filter(|it| matches!(it, FileName::Wal(_))))
        };
        let before = files(s);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(25));
        s.expect(Promise::Recovery, !files(s).iter().any(|it| before.contains(it)), "an old file stays");
    });
}

/// The name is free once the followers have heard of the deletion. The leader has not, and still has the key's number.
#[test]
fn the_old_leader_does_not_take_a_namesakes_record_for_a_repeat() {
    for is_cut_off in [false, true] {
        Scenario::of(9, 1).variant(format!("cut off: {is_cut_off}")).on_seeds(4).play(|s| {
            let (voters, leader) = (s.nodes_of(s.map().voters()), s.leader(P1));
            s.assume(!voters.contains(&leader));
            let first = || Reading { key_seq: Some(1), ..Van(1).into() };
            s.save(first());
            s.connect_operator(Some(voters[0]));
            let news = s.hold(map_news().to(leader));
            if is_cut_off {
                let others = Vec::from_iter(s.nodes().filter(|it| *it != leader));
                s.cut(&hosts(&[leader]), &hosts(&others));
            }
            s.administer(AdminChange::DeleteStream(STREAM.into()));
            let (hash, settings) = Default::default();
            let creation =
                s.change(AdminChange::CreateStream { name: STREAM.into(), partitions: 1, hash, settings });
            if s.comes_true(secs(5), |world| world.reply(creation).is_some()) {
                s.write_through(leader);
                let write = s.send(first());
                s.wait(ms(500));
                let answer = s.answer(write);
                s.expect(
                    Promise::Saved,
                    answer.is_none(),
                    format_args!("the deleted stream says {answer:?}"),
                );
            }
            s.release(news);
            s.reconnect_all();
            s.until("the name is in use again", |world| world.map().stream_named(STREAM).is_some());
        });
    }
}

#[test]
fn a_topics_name_never_uses_an_offset_twice() {
    Scenario::of(3, 1).play(|s| {
        let slots = tidelog_protocol::Slots::new(4, Default::default()).unwrap();
        let (topic, plain) = (HashFunction::Slots(slots), HashFunction::default());
        for (hash, first) in [(topic, 0), (topic, 1 << 32), (plain, 0), (topic, 2 << 32)] {
            s.administer(AdminChange::DeleteStream(STREAM.into()));
            let settings = Default::default();
            s.administer(AdminChange::CreateStream { name: STREAM.into(), partitions: 1, hash, settings });
            let stream = s.map().stream_named(STREAM).unwrap().id;
            let root = s.map().open_partitions(stream).next().unwrap().id;
            s.rolled(root);
            s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default()));
            let start = s.map().open_partitions(stream).next().unwrap().start;
            let told = s.map().stream(stream).unwrap().first_offset();
            s.expect(
                Promise::Saved,
                (start, told) == (first, first),
                format_args!("it begins at {start}, and says {told}"),
            );
        }
        s.administer(AdminChange::DeleteStream(STREAM.into()));
    });
}
