//! Every copy of some records is damaged or gone. Readers are told, and a forced seal keeps all that comes before.

use tidelog_client::Error;
use tidelog_control::Standing;
use tidelog_protocol::wire::{Act, AdminChange, AdminRequest, Request};
use tidelog_sim::{Progress, Values, WriteId};
use tidelog_storage::FileName;

use crate::consent::is_refused;
use crate::forced_seals::expect_end;
use crate::histories::{expect_readable, next_place};
use crate::object_store::{archiving, until_released};
use crate::script::*;
use crate::starts::{agreed, plan};

const RECORDS: u64 = 150;
const SHORTENED: &str = "storage: a sealed file was shortened";

fn fill(s: &mut Stage) -> Vec<WriteId> {
    let save = |_| {
        let write = s.send(Reading { padding_bytes: 500, ..Van(1).into() });
        s.saved(write);
        write
    };
    (0..RECORDS).map(save).collect()
}

fn fill_and_seal(s: &mut Stage) -> Vec<WriteId> {
    let writes = fill(s);
    s.rolled(P1);
    s.finalized(P1);
    writes
}

/// Zeroes some bytes, so many hundredths of the way through.
fn blot(file: &mut [u8], percent: usize) {
    // Rows are so short that 64 bytes may hit only a chunk's tables, which a node makes again by itself.
    let bytes = if Values::current() == Values::Mixed { 200 } else { 64 };
    let at = (file.len() - bytes) * percent / 100;
    file[at..at + bytes].fill(0);
}

/// Restarts every node with its sealed file damaged.
fn damage(s: &mut Stage, how: impl Fn(usize, &mut Vec<u8>)) {
    s.nodes().for_each(|node| s.stop(node));
    for node in s.nodes() {
        let disk = s.back_up(node);
        disk.tamper(FileName::Sealed(P1), |file| how(node, file));
        s.restore(node, &disk, Restoration::InPlace);
    }
    s.nodes().for_each(|node| s.start(node));
    s.wait(secs(15));
}

/// Gives what a reader gets before its error.
#[track_caller]
fn read_to_the_damage(s: &mut Stage) -> Vec<WriteId> {
    s.allow_damage();
    let reader = s.read_to_end_through(0, HashRange::ALL);
    let progress = s.stopped(reader);
    let is_told = progress == Progress::Failed(Error::Damaged { partition: P1 });
    s.expect(Promise::Recovery, is_told, format_args!("the reader ends with {progress:?}"));
    s.output(reader).to_vec()
}

/// Where the command says that the partition would end.
fn assess(s: &mut Stage) -> u64 {
    // The command asks again while the holders read their files.
    _ = s.ask(Request::Admin(AdminRequest::AssessForceSeal(STREAM.into(), P1)));
    s.wait(ms(500));
    plan(s, P1)
}

/// Ends the partition where the command advises, and gives that offset.
#[track_caller]
fn keep_the_start(s: &mut Stage, writes: &[WriteId], lost: &[usize]) -> u64 {
    let end = assess(s);
    s.allow_forks();
    s.administer(agreed(P1, Act::KeepTo(end), lost));
    s.wait(secs(8));
    expect_end(s, P1, end);
    let reader = s.read_to_end_through(0, HashRange::ALL);
    let has_them = s.stopped(reader) == Progress::Finished && s.output(reader) == &writes[..end as usize];
    s.expect(Promise::Saved, has_them, format_args!("a reader does not get the first {end} records"));
    next_place(s);
    end
}

#[test]
fn a_sealed_file_that_is_damaged_alike_everywhere_keeps_what_comes_before() {
    type Case = (&'static str, fn(usize, &mut Vec<u8>), std::ops::RangeInclusive<u64>);
    let cases: [Case; 5] = [
        ("cut", |_, file| file.truncate(file.len() / 2), 50..=80),
        ("cut unevenly", |node, file| file.truncate(file.len() * (node + 1) / 4), 90..=120),
        ("blotted", |_, file| blot(file, 50), 50..=80),
        (
            "blotted earlier too",
            |node, file| [10 * (node + 1), 70].into_iter().for_each(|at| blot(file, at)),
            80..=112,
        ),
        ("without a footer", |_, file| blot(file, 100), RECORDS..=RECORDS),
    ];
    for (name, how, ends) in cases {
        Scenario::of(3, 1).losing_records().variant(name.into()).reaches(SHORTENED).play(|s| {
            let writes = fill_and_seal(s);
            damage(s, how);
            read_to_the_damage(s);
            let end = keep_the_start(s, &writes, &[]);
            s.expect(Promise::Saved, ends.contains(&end), format_args!("it keeps {end} records"));
            s.until_healthy();
        });
    }
}

#[test]
fn the_intact_records_behind_the_damage_are_set_aside() {
    Scenario::of(1, 1).bootstrapped_by(1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let writes = fill_and_seal(s);
        damage(s, |_, file| blot(file, 50));
        let read = read_to_the_damage(s).len() as u64;
        let end = keep_the_start(s, &writes, &[]);
        let lines = |file| {
            let bytes = tidelog_storage::Disk::read(&s.back_up(0), file, 0, usize::MAX).unwrap();
            bytes.iter().filter(|byte| **byte == b'\n').count() as u64
        };
        let counts @ (set_aside, unchecked) = (lines(FileName::SetAside(P1)), lines(FileName::Unchecked(P1)));
        let is_right = read >= end && (RECORDS - 10..=RECORDS).contains(&(end + set_aside)) && unchecked == 0;
        s.expect(
            Promise::Saved,
            is_right,
            format_args!("{read} were read, {end} are kept, and the files have {counts:?}"),
        );
    });
}

#[test]
fn a_file_of_which_nothing_is_intact_is_given_up_whole() {
    for is_emptied in [false, true] {
        Scenario::of(3, 1).losing_records().variant(format!("emptied: {is_emptied}")).play(|s| {
            fill_and_seal(s);
            damage(s, |_, file| if is_emptied { file.clear() } else { blot(file, 0) });
            read_to_the_damage(s);
            assess(s);
            s.administer(agreed(P1, Act::GiveUpHistory, &[]));
            s.until_healthy();
            expect_end(s, P1, 0);
        });
    }
}

#[test]
fn a_reader_is_told_when_every_holder_has_lost_the_file() {
    Scenario::of(3, 1).losing_records().play(|s| {
        fill_and_seal(s);
        s.nodes().for_each(|node| s.stop(node));
        s.nodes().for_each(|node| s.damage(node, Some(FileName::Sealed(P1)), tidelog_sim::Damage::Lose));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(15));
        read_to_the_damage(s);
        s.administer(agreed(P1, Act::GiveUpHistory, &[]));
    });
}

#[test]
fn copies_that_could_repair_each_other_are_not_cut_while_they_are_apart() {
    Scenario::of(3, 1).with_stream(|it| it.replicas = 2).play(|s| {
        let [a, b] = s.members(P1);
        let writes = fill_and_seal(s);
        for (node, percent) in [(a, 30), (b, 60)] {
            s.stop(node);
            let disk = s.back_up(node);
            disk.tamper(FileName::Sealed(P1), |file| blot(file, percent));
            s.restore(node, &disk, Restoration::InPlace);
        }
        s.cut(&[Host::Node(a)], &[Host::Node(b)]);
        [a, b].into_iter().for_each(|node| s.start(node));
        s.wait(secs(40));
        let leader = s.leader(METADATA);
        s.assume(![a, b].contains(&leader));
        for _ in 0..3 {
            is_refused(s, agreed(P1, Act::GiveUpHistory, &[]), "cannot be given up");
            s.wait(ms(500));
        }
        s.calm();
        s.until_healthy();
        expect_readable(s, writes[100]);
    });
}

#[test]
fn the_last_holders_damaged_file_keeps_its_start() {
    Scenario::of(3, 1).losing_records().reaches(SHORTENED).play(|s| {
        let writes = fill_and_seal(s);
        damage(s, |_, file| blot(file, 50));
        s.scrap(2);
        s.join();
        s.wait(secs(40));
        let end = keep_the_start(s, &writes, &[2]);
        s.expect(Promise::Saved, end >= 50, format_args!("it keeps {end} records"));
    });
}

#[test]
fn an_open_partition_that_is_damaged_alike_everywhere_is_rolled_and_can_then_be_ended() {
    Scenario::of(3, 1).losing_records().reaches(SHORTENED).play(|s| {
        let writes = fill(s);
        s.wait(secs(3));
        s.nodes().for_each(|node| s.tamper(node, FileName::Segment(P1), |file| file[20_000..20_064].fill(0)));
        s.allow_damage();
        s.read(ReaderOptions::default());
        s.wait(secs(25));
        read_to_the_damage(s);
        let end = keep_the_start(s, &writes, &[]);
        s.expect(Promise::Saved, end >= 20, format_args!("it keeps {end} records"));
    });
}

#[test]
fn a_file_that_is_damaged_everywhere_is_read_from_its_object() {
    archiving(3, 1).with_stream(|it| it.local_retention = secs(3600)).play(|s| {
        let writes = fill_and_seal(s);
        s.until("it is archived", |world| world.map().is_archived(P1));
        damage(s, |_, file| blot(file, 50));
        expect_readable(s, writes[100]);
        is_refused(s, agreed(P1, Act::GiveUpHistory, &[]), "is sealed already");
        s.administer(AdminChange::DeleteStream(STREAM.into()));
    });
}

#[test]
fn a_released_partition_can_be_given_up_once_its_object_is_gone() {
    for page_partitions in [1, 1000] {
        let scenario = archiving(3, 1).with_nodes(|config| config.control.page_partitions = page_partitions);
        scenario.variant(format!("pages of {page_partitions}")).losing_records().play(|s| {
            s.save_everywhere();
            let mut open = s.rolled(P1);
            until_released(s, P1);
            let name = s.object_of(P1).unwrap();
            let later = s.send(Van(1));
            s.saved(later);
            while page_partitions == 1 && s.map().standing(P1) != Standing::Paged {
                open = s.rolled(open);
                s.wait(secs(2));
            }
            is_refused(s, agreed(P1, Act::GiveUpHistory, &[]), "is sealed already");
            s.replace_object(&name, None);
            s.read(ReaderOptions::default());
            s.wait(secs(15));
            s.administer(agreed(P1, Act::GiveUpHistory, &[]));
            s.until_healthy();
            expect_readable(s, later);
        });
    }
}

#[test]
fn a_partition_whose_object_and_files_are_all_damaged_keeps_its_start_and_that_object() {
    let scenario = archiving(3, 1).with_stream(|it| it.local_retention = secs(3600));
    scenario.losing_records().reaches(SHORTENED).play(|s| {
        let writes = fill_and_seal(s);
        s.until("it is archived", |it| it.map().is_archived(P1));
        let name = s.object_of(P1).unwrap();
        let mut bytes = s.replace_object(&name, None);
        bytes.iter_mut().rev().take(40).for_each(|byte| *byte ^= 1);
        s.replace_object(&name, Some(bytes));
        damage(s, |_, file| blot(file, 50));
        s.allow_damage();
        s.read_to_end_through(0, HashRange::ALL);
        s.wait(secs(5));
        let end = keep_the_start(s, &writes, &[]);
        s.until("it is archived again", |it| it.map().is_archived(P1));
        s.wait(secs(10));
        let stays = s.objects_in("data/").contains(&name);
        s.expect(Promise::Saved, end >= 50 && stays, format_args!("it keeps {end}, and the object: {stays}"));
    });
}
