//! The store cannot give an heir an ancestor's table. It reads the records, or else waits until an operator lets it go on.

use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::AdminChange;
use tidelog_tiering::Name;

use crate::heirs::{expect_outcome, numbered};
use crate::object_store::{archiving, expect_problem, until_released};
use crate::script::*;
use crate::waiting_heirs::{seal_the_child, with_only_an_object};

pub const VANS: u32 = 12;

pub fn without_pages(scenario: Scenario) -> Scenario {
    scenario.with_nodes(|node| node.control.page_partitions = 1000).losing_records()
}

/// It starts from this sample of release 0.2.
pub fn of_the_last_release(sample: &str) -> Scenario {
    archiving(0, 0).on_sample(format!("{sample}-2")).losing_records()
}

/// Saves these numbers of some vans, and rolls the partition. Gives its child, once only the store has them.
pub fn archive(s: &mut Stage, id: PartitionId, vans: std::ops::Range<u32>, key_seq: u64) -> PartitionId {
    vans.for_each(|van| _ = s.save(numbered(van, key_seq)));
    let child = s.rolled(id);
    until_released(s, id);
    // Until a catalogue says so too.
    s.wait(secs(1));
    child
}

pub fn restore(s: &mut Stage) {
    s.nodes().for_each(|node| s.cut_power(node));
    s.restore_beside(3);
    s.write_through(0);
}

/// The new cluster finds these bytes in an object.
pub fn restore_with(s: &mut Stage, name: &str, bytes: Option<Vec<u8>>) {
    s.nodes().for_each(|node| s.cut_power(node));
    s.restore_beside_with(3, |new| _ = new.replace_object(name, bytes.clone()));
    s.write_through(0);
}

pub fn advice(id: PartitionId) -> String {
    format!("with `tidelog partition force-seal {STREAM} {id}`")
}

/// The object is put back, so the reading is still in the log.
#[test]
fn an_heir_waits_for_a_missing_object_and_knows_a_resend() {
    without_pages(archiving(3, 1)).play(|s| {
        archive(s, P1, 0..VANS, 0);
        let name = s.object_of(P1).unwrap();
        let bytes = s.copy_store()[&name].to_vec();
        restore_with(s, &name, None);
        expect_problem(s, &advice(P1));
        s.wait(secs(70));
        s.replace_object(&name, Some(bytes));
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// As with a replica of the bucket that copies small objects first.
#[test]
fn an_heir_waits_at_a_copy_of_the_store_that_has_the_catalogue_and_not_the_object() {
    without_pages(with_only_an_object()).play(|s| {
        seal_the_child(s, |s, _| {
            until_released(s, P1);
            let mut copy = s.copy_store();
            copy.remove(&s.object_of(P1).unwrap());
            s.nodes().for_each(|node| s.show_store(node, &copy));
        });
        s.wait(secs(10));
        s.nodes().for_each(|node| s.share_store(node));
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// The salvage loses nothing, so only the operator's word lets a key jump over what the missing objects have.
#[test]
fn an_heir_goes_on_from_earlier_tables_once_missing_objects_are_given_up() {
    without_pages(archiving(3, 1)).play(|s| {
        let second = archive(s, P1, 0..VANS, 0);
        let third = archive(s, second, 0..VANS, 1);
        let fourth = archive(s, third, 0..VANS, 2);
        let names = [second, third].map(|id| s.object_of(id).unwrap());
        s.wait(secs(1));
        s.nodes().for_each(|node| s.cut_power(node));
        (0..3).for_each(|node| s.salvage(node).unwrap());
        let last = s
            .objects_in("data/")
            .into_iter()
            .filter(|it| matches!(Name::parse(it), Some(Name::Data(id, _)) if id == fourth));
        let names = Vec::from_iter(last.chain(names));
        let spoil = |s: &mut Stage| Vec::from_iter(names.iter().map(|name| s.replace_object(name, None)));
        // The restore finds them, and the heir does not.
        s.restore_beside_with(3, |new| new.hold_store_requests("data", secs(1)));
        let bytes = spoil(s);
        s.hold_store_requests("data", secs(0));
        s.write_through(0);
        expect_problem(s, &advice(fourth));
        let has_a_loss = |s: &Stage| s.map().streams().any(|it| s.map().lossy_hashes(it.id).is_some());
        s.expect(Promise::Saved, !has_a_loss(s), "the salvage has lost something");
        s.administer(AdminChange::ForceSeal(STREAM.into(), fourth));
        s.wait(secs(1));
        s.expect(Promise::Resent, has_a_loss(s), "a record in doubt would be stored again");
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "repeat"));
        crate::heirs::expect_jumps(s, (0..VANS).map(|van| numbered(van, 3)));
        names.iter().zip(bytes).for_each(|(name, bytes)| _ = s.replace_object(name, Some(bytes)));
    });
}

#[test]
fn the_keys_of_an_ancestor_that_can_be_read_cannot_be_given_up() {
    without_pages(with_only_an_object()).play(|s| {
        seal_the_child(s, |s, _| {
            until_released(s, P1);
            let name = s.object_of(P1);
            s.fail_reads_of(name);
        });
        expect_problem(s, &format!("keys of partition {P1}, which neither"));
        let call = s.change(AdminChange::ForceSeal(STREAM.into(), P1));
        s.wait(secs(3));
        s.expect(Promise::Resent, s.reply(call).is_some_and(|it| it.is_err()), "the command is not refused");
        let is_waived = s.map().waivers(PartitionId(3)).next().is_some();
        s.expect(Promise::Resent, !is_waived, "the heir may go on");
        s.fail_reads_of(None);
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// Some vans are in every partition, and some only in the first. The split and the merge give the lineage two ways back.
#[test]
fn an_heir_rebuilds_its_keys_from_all_the_objects_of_the_last_release() {
    of_the_last_release("split-and-merged")
        .reaches("an heir rebuilt an ancestor's keys from its records")
        .play(|s| {
            restore(s);
            for van in 0..VANS {
                (0..4).for_each(|key_seq| expect_outcome(s, numbered(van, key_seq), "repeat"));
                expect_outcome(s, numbered(van, 4), "stored");
                expect_outcome(s, numbered(VANS + van, 0), "repeat");
                expect_outcome(s, numbered(VANS + van, 1), "stored");
            }
        });
}

#[test]
fn an_operator_can_cut_a_long_rebuilding_short() {
    without_pages(of_the_last_release("eight-rolls")).play(|s| {
        let last = PartitionId(s.cast[0] as u64);
        s.restore_beside_with(3, |new| {
            new.hold_store_requests("data", ms(700));
        });
        s.write_through(0);
        expect_problem(s, &format!("go on without the rest {}", advice(last)));
        s.wait(secs(3));
        s.administer(AdminChange::ForceSeal(STREAM.into(), last));
        let since = s.now();
        expect_outcome(s, numbered(0, 7), "repeat");
        s.expect(Promise::Majority, s.now() - since < secs(5), "writes have stalled");
        expect_outcome(s, numbered(0, 0), "unknown");
        s.hold_store_requests("data", secs(0));
    });
}

#[test]
fn an_heir_rebuilds_a_damaged_table_from_the_records_and_the_table_before() {
    without_pages(archiving(3, 1)).reaches("an heir rebuilt an ancestor's keys from its records").play(|s| {
        let second = archive(s, P1, 0..2 * VANS, 0);
        archive(s, second, 0..VANS, 1);
        let (name, object) = (s.object_of(second).unwrap(), s.map().object(second).unwrap());
        let whole = s.copy_store()[&name].to_vec();
        let mut damaged = whole.clone();
        damaged[(object.bytes - u64::from(object.footer_bytes)) as usize - 10] ^= 1;
        restore_with(s, &name, Some(damaged));
        for van in 0..VANS {
            (0..2).for_each(|key_seq| expect_outcome(s, numbered(van, key_seq), "repeat"));
            expect_outcome(s, numbered(van, 2), "stored");
            expect_outcome(s, numbered(VANS + van, 0), "repeat");
        }
        s.replace_object(&name, Some(whole));
    });
}

/// Only the lost page says whose child its partition is.
#[test]
fn an_heir_goes_on_from_an_earlier_page_once_a_lost_one_is_given_up() {
    archiving(7, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        (0..VANS).for_each(|van| _ = s.save(numbered(van, 0)));
        let (second, other) = (s.rolled(P1), s.rolled(P2));
        let third = s.rolled(second);
        s.rolled(other);
        s.until("it is in a page", |world| world.map().page_of(second).is_some());
        let name = Name::Page(s.map().page_of(second).unwrap()).to_string();
        let (bytes, [lost]) = (s.replace_object(&name, None), s.members(third));
        let alive = s.cast_one(s.nodes().filter(|node| *node != lost));
        let open = s.map().open_partitions(s.map().stream_named(STREAM).unwrap().id);
        let is_alone = open.filter(|it| it.id != third).map(|it| it.id).collect::<Vec<_>>();
        let is_alone = is_alone.into_iter().all(|id| s.members(id) != [lost]);
        s.assume(is_alone);
        s.write_through(alive);
        s.cut_power(lost);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), third));
        expect_problem(s, &advice(second));
        s.administer(AdminChange::ForceSeal(STREAM.into(), second));
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "repeat"));
        s.replace_object(&name, Some(bytes));
    });
}
