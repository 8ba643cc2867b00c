//! What a forced seal keeps in the log, and what it sets aside.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Request};
use tidelog_protocol::{Offset, PartitionId};
use tidelog_sim::{Damage, Progress};
use tidelog_storage::{Disk, FileName};

use crate::damage::lose_the_only_copies;
use crate::heirs::{expect_outcome, numbered};
use crate::object_store::archiving;
use crate::script::*;

pub fn force(s: &mut Stage, id: PartitionId) {
    s.wait(secs(14));
    s.administer(AdminChange::ForceSeal(STREAM.into(), id));
    s.wait(secs(1));
}

#[track_caller]
pub fn expect_end(s: &Stage, id: PartitionId, offset: Offset) {
    let ending = if let Standing::Sealed(it) = s.map().standing(id) { it.ending } else { None };
    s.expect(
        Promise::Saved,
        ending.is_some_and(|it| it.offset == offset),
        format_args!("p{id} ends at {ending:?}"),
    );
}

#[track_caller]
pub fn expect_set_aside(s: &Stage, node: usize, id: PartitionId, records: usize) {
    let file = s.back_up(node).read(FileName::SetAside(id), 0, usize::MAX).unwrap();
    let lines = file.iter().filter(|byte| **byte == b'\n').count();
    s.expect(Promise::Saved, lines == records, format_args!("n{node} has set aside {lines} records"));
}

/// The partition's members, of which the metadata group can spare the two followers.
pub fn members(s: &mut Stage) -> [usize; 3] {
    let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
    s.assume([a, b, c].iter().filter(|node| voters.contains(node)).count() <= 1);
    [a, b, c]
}

/// The leader dies with records that nobody else has, and their producer is not heard from again.
pub fn die_with_a_tail(s: &mut Stage, leader: usize, records: u32) {
    s.write_through(leader);
    s.save(Van(1));
    s.wait(secs(1));
    s.hold(appends(P1).from(leader));
    (0..records).for_each(|_| _ = s.send(Van(1)));
    s.wait(ms(100));
    s.cut_power(leader);
    let (gateway, nodes): (_, Vec<_>) = (s.gateway(), s.nodes().map(Host::Node).collect());
    s.cut(&[gateway], &nodes);
    let successor = s.successor(P1, leader);
    s.write_through(successor);
}

#[test]
fn what_is_set_aside_outlasts_retention_and_is_erased_with_its_stream() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 3);
        s.save(Van(2));
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        force(s, P1);
        [b, c].into_iter().for_each(|node| s.start(node));
        s.until_healthy();
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.retention.age = Some(secs(1));
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings.clone()));
        s.until("it expires", |it| it.map().standing(P1) == Standing::Gone);
        s.administer(AdminChange::CreateStream {
            name: "other".into(),
            partitions: 1,
            hash: Default::default(),
            settings,
        });
        s.administer(AdminChange::DeleteStream("other".into()));
        s.wait(secs(15));
        expect_set_aside(s, a, P1, 3);

        s.cut_power(a);
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.start(a);
        s.wait(secs(20));
        s.nodes().for_each(|node| expect_set_aside(s, node, P1, 0));
    });
}

#[test]
fn a_deposed_leaders_tail_is_set_aside_and_so_is_what_the_lost_nodes_bring_back() {
    Scenario::of(7, 1).losing_records().reaches("forced seal left a tail out").play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 3);
        (0..2).for_each(|_| _ = s.save(Van(2)));
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        force(s, P1);
        expect_end(s, P1, 1);
        expect_set_aside(s, a, P1, 3);

        s.start(b);
        s.wait(secs(40));
        s.start(c);
        s.until_healthy();
        [b, c].into_iter().for_each(|node| expect_set_aside(s, node, P1, 2));
    });
}

/// Its disk is that of a leader whose last record never left it, and such a record may have been replaced.
#[test]
#[should_panic(expected = "p1 ends at")]
fn known_issue_a_forced_seal_sets_aside_a_saved_record_that_was_not_known_to_be_committed() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        s.write_through(a);
        s.save(Van(1));
        s.wait(secs(2));
        s.save(Van(1));
        [a, b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        force(s, P1);
        expect_set_aside(s, a, P1, 1);
        expect_end(s, P1, 2);
    });
}

#[test]
fn a_survivor_with_no_room_keeps_its_tail_until_it_can_set_it_aside() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 300);
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        s.wait(secs(1));
        s.fill_disk(a, 8 << 10);
        force(s, P1);
        s.wait(secs(5));
        expect_set_aside(s, a, P1, 0);
        s.repair_disk(a);
        s.wait(secs(5));
        expect_set_aside(s, a, P1, 300);
        s.write_through(a);
        s.save(Van(2));
    });
}

#[test]
fn a_deposed_leaders_tail_does_not_hide_the_records_of_a_child() {
    Scenario::of(9, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 20);
        s.hold(outcomes());
        s.wait(secs(3));
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        let heirs = s.nodes_of(&roll.0.children[0].replicas);
        s.assume(![b, c].iter().any(|node| heirs.contains(node)) && s.map().intent_of(P1).is_some());
        let write = s.send(Van(1));
        s.saved(write);
        s.assume(s.map().intent_of(P1).is_some());
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        force(s, P1);
        expect_end(s, P1, 1);
        let reader = s.read(ReaderOptions::default());
        s.delivered(reader, write);
    });
}

#[test]
fn a_child_that_outlives_its_parents_records_does_not_call_them_saved() {
    Scenario::of(9, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let [holder] = s.members(P1);
        s.save(numbered(1, 0));
        let news = s.hold(outcomes());
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        s.wait(ms(200));
        let heirs = s.nodes_of(&roll.0.children[0].replicas);
        s.assume(heirs != [holder] && s.map().intent_of(P1).is_some());
        s.cut_power(holder);
        s.wait(secs(15));
        force(s, P1);
        s.lift(news);
        s.write_through(heirs[0]);
        expect_outcome(s, numbered(1, 0), "unknown");
        expect_outcome(s, numbered(1, 1), "stored");
    });
}

#[test]
fn a_node_that_returns_after_its_partition_is_in_a_page_sets_its_records_aside() {
    archiving(7, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 3);
        (0..2).for_each(|_| _ = s.save(Van(2)));
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        force(s, P1);
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let successor = s.map().open_partitions(stream).next().unwrap().id;
        s.rolled(successor);
        s.until("there is a page", |world| world.map().page_of(P1).is_some());

        [b, c].into_iter().for_each(|node| s.start(node));
        s.wait(secs(5));
        [b, c].into_iter().for_each(|node| expect_set_aside(s, node, P1, 2));
    });
}

#[test]
fn a_node_that_returns_with_a_dropped_child_sets_its_records_aside() {
    return_with_a_dropped_child(Scenario::of(9, 1));
}

#[test]
fn a_node_that_returns_with_a_child_that_release_0_2_has_dropped_sets_its_records_aside() {
    crate::migration::sample("dropped-child-2").losing_records().play(|s| {
        crate::migration::migrate(s);
        s.wait(secs(5));
        s.cast[1..].iter().for_each(|node| expect_set_aside(s, *node, PartitionId(s.cast[0] as u64), 1));
    });
}

#[test]
fn a_resend_from_before_the_migration_is_known_after_a_forced_seal() {
    crate::migration::sample("numbered-off-the-voters-2").losing_records().play(|s| {
        let [a, b, c] = s.cast[..].try_into().unwrap();
        s.write_through(a);
        // The forced seal must meet the old entries, so it comes before the migration's roll.
        let child = s.hold(raft(P2));
        crate::migration::migrate(s);
        s.until("the survivor has replayed it", |world| {
            world.replicas_of(P1.into()).any(|(node, it)| node == a && it.content.0 == 1)
        });
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.lift(child);
        s.expect(Promise::Sanity, matches!(s.map().standing(P1), Standing::Open(_)), "it has rolled");
        force(s, P1);
        expect_outcome(s, numbered(1, 0), "repeat");
    });
}

fn return_with_a_dropped_child(scenario: Scenario) {
    let scenario = scenario.with_stream(|it| it.retention.age = Some(secs(86_400)));
    scenario.losing_records().reaches("forced seal rolled an intent back").play(|s| {
        let [a, b, c] = members(s);
        s.write_through(a);
        s.save(Van(1));
        s.hold(outcomes());
        s.hold(appends(P1).to(c));
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        let (heirs, voters) = (s.nodes_of(&roll.0.children[0].replicas), s.members::<3>(METADATA));
        let mut lost = heirs.clone();
        lost.extend([a, b].into_iter().filter(|node| !heirs.contains(node)));
        s.assume(!lost.contains(&c) && lost.iter().filter(|node| voters.contains(node)).count() <= 1);
        let write = s.send(Van(1));
        s.saved(write);
        s.wait(ms(20));
        s.assume(s.map().intent_of(P1).is_some());
        lost.iter().for_each(|node| s.cut_power(*node));
        force(s, P1);

        lost.iter().for_each(|node| s.start(*node));
        s.wait(secs(5));
        heirs.into_iter().for_each(|node| expect_set_aside(s, node, roll.child(), 1));
    });
}

#[test]
fn the_status_tells_of_records_that_are_set_aside_for_as_long_as_their_file_is_there() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 3);
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        force(s, P1);
        expect_set_aside(s, a, P1, 3);
        let expect_told = |s: &mut Stage, is_there| {
            s.wait(secs(10));
            let status = format!("{:?}", s.ask(Request::Admin(AdminRequest::Status)));
            let tells = status.contains("has 3 record(s)") && status.contains("set-aside-1");
            s.expect(Promise::Saved, tells == is_there, format_args!("the status is {status}"));
        };
        expect_told(s, true);
        s.kill(a);
        s.start(a);
        expect_told(s, true);
        s.damage(a, Some(FileName::SetAside(P1)), Damage::Lose);
        expect_told(s, false);
    });
}

#[test]
fn a_partition_that_is_damaged_everywhere_keeps_what_is_intact() {
    Scenario::of(3, 1).losing_records().play(|s| {
        lose_the_only_copies(s);
        force(s, P1);
        expect_end(s, P1, 1);
        s.write_through(0);
        s.save(Van(1));
        s.until_healthy();
    });
}

#[test]
fn a_sealed_partition_that_has_lost_its_holders_is_given_up() {
    Scenario::of(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let [holder] = s.members(P1);
        (0..5).for_each(|_| _ = s.save(Van(1)));
        let child = s.rolled(P1);
        let [heir] = s.members(child);
        s.assume(heir != holder);
        s.finalized(P1);
        let later = s.send(Van(1));
        s.saved(later);
        s.cut_power(holder);
        let waiting = s.read(ReaderOptions::default());
        force(s, P1);
        s.delivered(waiting, later);
        let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
        let end = s.stopped(reader);
        s.expect(Promise::Recovery, end == Progress::Finished, format_args!("the reader ends with {end:?}"));

        s.start(holder);
        s.until_healthy();
        expect_set_aside(s, holder, P1, 5);
    });
}

#[test]
fn a_sealed_partition_can_be_given_up_long_after_its_holder_was_lost() {
    Scenario::of(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let [holder] = s.members(P1);
        s.save(Van(1));
        let child = s.rolled(P1);
        let [heir] = s.members(child);
        s.assume(heir != holder);
        s.finalized(P1);
        let later = s.send(Van(1));
        s.saved(later);
        s.cut_power(holder);
        s.wait(secs(120));
        let address = s
            .map()
            .nodes()
            .map(|it| &it.member)
            .find(|it| s.node_of(it.id) == Some(holder))
            .unwrap()
            .address
            .clone();
        s.change(AdminChange::RemoveNode(address));
        force(s, P1);
        let reader = s.read(ReaderOptions::default());
        s.delivered(reader, later);
    });
}

/// In the second case the other folder is from before the next leader, and the operator says so.
#[test]
fn a_restore_leaves_out_a_deposed_leaders_tail() {
    for has_an_old_folder in [false, true] {
        archiving(3, 1).losing_records().play(|s| {
            let [a, b, _] = s.members(P1);
            let backup = s.back_up(b);
            die_with_a_tail(s, a, 3);
            s.save(Van(2));
            s.nodes().for_each(|node| s.cut_power(node));
            s.salvage(a).unwrap();
            if has_an_old_folder {
                s.restore(b, &backup, Restoration::DeclaredBlocks);
                s.salvage(b).unwrap();
            }
            s.restore_beside(3);
            s.review_restore(|_| false);
            expect_end(s, P1, 1);
            let file = s.old().back_up(a).read(FileName::SetAside(P1), 0, usize::MAX).unwrap();
            s.expect(
                Promise::Saved,
                file.split(|byte| *byte == b'\n').count() == 4,
                "its tail is not set aside",
            );
        });
    }
}

#[test]
fn a_salvage_says_that_a_tail_is_set_aside_only_if_it_had_room() {
    archiving(3, 1).losing_records().play(|s| {
        let [a, _, _] = s.members(P1);
        die_with_a_tail(s, a, 3);
        s.nodes().for_each(|node| s.cut_power(node));
        for (free_bytes, records) in [(100, 0), (1 << 20, 3)] {
            let report = s.salvage_with_room(a, free_bytes).unwrap().unwrap();
            expect_set_aside(s, a, P1, records);
            let said = [&report.set_aside, &report.without_room].map(|it| it.values().sum::<u64>() as usize);
            s.expect(Promise::Saved, said == [records, 3 - records], format_args!("it says {report:?}"));
        }
        s.restore_beside(3);
        s.review_restore(|_| false);
    });
}

/// Nobody says that the second folder is old. Its bytes are those of a follower that lagged behind a tail which was saved.
#[test]
#[should_panic(expected = "p1 ends at")]
fn known_issue_an_old_folder_that_is_not_declared_lets_a_deposed_leaders_tail_be_kept() {
    archiving(3, 1).losing_records().play(|s| {
        let [a, b, _] = s.members(P1);
        let backup = s.back_up(b);
        die_with_a_tail(s, a, 3);
        s.save(Van(2));
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore(b, &backup, Restoration::Rebooted);
        [a, b].into_iter().for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        expect_end(s, P1, 1);
    });
}

/// The same in a forced seal. Gives the third replica, which has committed other records at those offsets.
fn force_with_a_false_majority(s: &mut Stage) -> (usize, tidelog_protocol::NodeId) {
    s.allow_forks();
    let [a, b, c] = members(s);
    s.save(Van(1));
    s.wait(secs(2));
    let lost = s.id_of(c).unwrap();
    // No other node learns of a write that would expose the backup.
    let outsiders: Vec<_> = s.nodes().filter(|it| ![a, b, c].contains(it)).map(Host::Node).collect();
    s.cut(&[Host::Node(b)], &outsiders);
    s.hold(appends(P1).from(a));
    s.wait(secs(2));
    let backup = s.back_up(b);
    s.write_through(a);
    for _ in 0..8 {
        s.send(Van(1));
        s.wait(ms(20));
    }
    s.cut_power(a);
    let (gateway, nodes): (_, Vec<_>) = (s.gateway(), s.nodes().map(Host::Node).collect());
    s.cut(&[gateway], &nodes);
    s.write_through(c);
    (0..2).for_each(|_| _ = s.save(Van(2)));
    s.wait(secs(2));
    [b, c].into_iter().for_each(|node| s.cut_power(node));
    s.restore(b, &backup, Restoration::Rebooted);
    s.reconnect_all();
    s.cut(&[gateway], &nodes);
    [a, b].into_iter().for_each(|node| s.start(node));
    force(s, P1);
    (c, lost)
}

#[test]
#[should_panic(expected = "p1 ends at Some")]
fn known_issue_an_old_folder_that_is_not_declared_lets_a_forced_seal_keep_a_deposed_leaders_tail() {
    Scenario::of(7, 1).losing_records().on_seeds(20).play(|s| {
        force_with_a_false_majority(s);
        expect_end(s, P1, 1);
    });
}

#[test]
fn records_that_lose_their_place_to_a_deposed_leaders_tail_are_set_aside() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let (c, lost) = force_with_a_false_majority(s);
        let ending = if let Standing::Sealed(it) = s.map().standing(P1) { it.ending } else { None };
        s.assume(ending.is_some_and(|it| it.offset > 1));

        // A holder would also compare its log with the sealed file.
        s.until("others hold the file", |world| !world.map().should_hold(lost, P1));
        s.start(c);
        s.wait(secs(10));
        expect_set_aside(s, c, P1, 2);
    });
}

/// The log that is kept ends in a later term and at a later index, as if this one had only fallen behind.
#[test]
fn a_log_that_had_forked_before_the_seal_was_forced_is_set_aside() {
    Scenario::of(7, 1).losing_records().play(|s| {
        s.allow_forks();
        let [a, b, c] = members(s);
        let id = s.id_of(a).unwrap();
        s.write_through(a);
        s.save(Van(1));
        s.wait(secs(2));
        // No other node learns of a write that would expose the backup.
        let outsiders: Vec<_> = s.nodes().filter(|it| ![a, b, c].contains(it)).map(Host::Node).collect();
        s.cut(&[Host::Node(b)], &outsiders);
        s.kill(c);
        s.wait(secs(2));
        let backup = s.back_up(b);
        (0..2).for_each(|_| _ = s.save(Van(1)));
        s.wait(secs(2));
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        s.reconnect_all();
        [b, c].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        (0..5).for_each(|_| _ = s.save(Van(2)));
        s.wait(secs(2));
        s.assume(matches!(s.map().standing(P1), Standing::Open(_)));
        s.cut_power(c);
        force(s, P1);
        s.until("others hold the file", |world| !world.map().should_hold(id, P1));
        s.start(a);
        s.wait(secs(10));
        expect_set_aside(s, a, P1, 2);
    });
}

#[test]
fn a_kept_file_that_is_cut_short_leaves_nothing_set_aside_or_unchecked_once_it_is_repaired() {
    let scenario = Scenario::of(7, 1).with_nodes(|node| node.storage.chunk_entries = 1).losing_records();
    scenario.reaches_by_chance("storage: unchecked records were checked").play(|s| {
        let [a, b, c] = members(s);
        s.write_through(a);
        (0..30).for_each(|_| _ = s.save(Van(1)));
        s.wait(secs(2));
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        force(s, P1);
        [b, c].into_iter().for_each(|node| s.start(node));
        s.until_healthy();
        s.wait(secs(5));
        let holder = s.nodes().find(|it| s.back_up(*it).size(FileName::Sealed(P1)).unwrap() > 0).unwrap();
        s.kill(holder);
        s.damage(holder, Some(FileName::Sealed(P1)), Damage::Cut);
        s.start(holder);
        s.wait(secs(30));
        s.until_healthy();
        expect_set_aside(s, holder, P1, 0);
        let is_checked = !s.back_up(holder).list().unwrap().contains(&FileName::Unchecked(P1));
        s.expect(Promise::Recovery, is_checked, "its records are still unchecked");
    });
}

/// The search may read every shared file, so it must not be done on the loop.
#[test]
fn a_survivor_has_a_job_find_the_chunks_whose_stubs_it_has_lost() {
    let scenario = Scenario::of(7, 1).losing_records().with_nodes(|node| {
        node.storage.least_shared_percent = 0;
        (node.storage.chunk_bytes, node.storage.large_entry_bytes) = (8 << 10, 4 << 10);
    });
    scenario.reaches("storage: a job searched for a log's lost stubs").play(|s| {
        let [a, b, c] = members(s);
        (0..150).for_each(|_| _ = s.save(Reading { padding_bytes: 500, ..Van(1).into() }));
        s.wait(secs(2));
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.wait(secs(14));
        let (folder, file) = (s.back_up(a), FileName::Segment(P1));
        // A stub is followed by copies of itself.
        let segment = folder.read(file, 0, usize::MAX).unwrap();
        let sector = |at: usize| segment.get(at..at + 512);
        let is_copy = |at: &usize| segment[*at] != 0 && sector(*at + 512) == sector(*at);
        let copy = (0..segment.len()).step_by(512).rfind(is_copy).expect("a stub");
        folder.tamper(file, |it| it[copy.saturating_sub(4096)..].fill(0));
        s.plant(a, file, &folder);
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.wait(secs(1));
        expect_end(s, P1, 150);
        s.write_through(a);
        s.save(Van(1));
    });
}
