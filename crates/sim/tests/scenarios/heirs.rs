//! After a forced seal or a restore, numbers go on from the log that is kept, and Kafka's consumers reach the end.

use tidelog_protocol::marks;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::{Answer, Conduct, Sending, WriteId};

use crate::object_store::archiving;
use crate::script::*;
use crate::topics::LOSSY;

const VANS: u32 = 20;

pub fn numbered(van: u32, key_seq: u64) -> Reading {
    Reading { key_seq: Some(key_seq), ..Van(van).into() }
}

fn in_small_pieces(scenario: Scenario) -> Scenario {
    scenario.with_nodes(|node| node.tuning.piece_bytes = 64).losing_records()
}

fn save_numbers(s: &mut Stage, numbers: std::ops::Range<u64>) {
    numbers.for_each(|key_seq| (0..VANS).for_each(|van| _ = s.save(numbered(van, key_seq))));
}

/// What became of a reading: `stored`, `repeat`, `refused` or `unknown`.
#[track_caller]
pub fn expect_outcome(s: &mut Stage, reading: Reading, expected: &str) {
    let write = s.send(reading);
    expect_outcome_of(s, write, expected);
}

/// Demands that these readings are refused while their vans may still resend earlier ones, and are stored after that.
#[track_caller]
pub fn expect_jumps(s: &mut Stage, readings: impl IntoIterator<Item = Reading> + Clone) {
    for reading in readings.clone() {
        expect_outcome(s, reading, "refused");
    }
    s.wait(tidelog_protocol::KEY_SEQ_WAIT_AFTER_A_LOSS + secs(1));
    for reading in readings {
        expect_outcome(s, reading, "stored");
    }
}

#[track_caller]
fn expect_outcome_of(s: &mut Stage, write: WriteId, expected: &str) {
    let outcome = match s.answer_to(write) {
        Answer::Saved(_, Some(_)) => "stored",
        Answer::Saved(_, None) => "repeat",
        Answer::Refused(_) => "refused",
        Answer::Unknown(_) => "unknown",
    };
    s.expect(Promise::Resent, outcome == expected, format_args!("{write} is {outcome}, and not {expected}"));
}

pub fn restore(s: &mut Stage, salvaged: usize) {
    s.nodes().for_each(|node| s.cut_power(node));
    (0..salvaged).for_each(|node| s.salvage(node).unwrap());
    s.restore_beside(3);
    s.write_through(0);
}

/// Gives the partition's leader, which is all that is left of it.
fn lose_the_followers(s: &mut Stage, id: tidelog_protocol::PartitionId) -> usize {
    let ([leader, a, b], voters) = (s.members(id), s.members::<3>(METADATA));
    s.assume(!voters.contains(&a) || !voters.contains(&b));
    [a, b].into_iter().for_each(|node| s.cut_power(node));
    leader
}

#[test]
fn a_salvage_that_loses_nothing_keeps_every_keys_numbers() {
    in_small_pieces(archiving(3, 2)).play(|s| {
        save_numbers(s, 0..3);
        restore(s, 3);
        for van in 0..VANS {
            expect_outcome(s, numbered(van, 1), "repeat");
            expect_outcome(s, numbered(van, 4), "refused");
            expect_outcome(s, numbered(van, 3), "stored");
        }
    });
}

#[test]
fn a_key_goes_on_past_its_records_in_doubt_after_a_salvage_that_follows_an_earlier_loss() {
    in_small_pieces(archiving(3, 1)).play(|s| {
        s.save(numbered(1, 0));
        s.rolled(P1);
        s.wait(secs(10));
        restore(s, 0);
        s.save(numbered(1, 1));
        s.wait(secs(10));
        restore(s, 3);
        // A producer that had the next in doubt is told `unknown`, and the record is not stored.
        expect_jumps(s, [numbered(1, 3)]);
    });
}

#[test]
fn a_key_that_expired_in_a_lost_log_is_not_told_that_its_new_numbers_are_saved() {
    in_small_pieces(archiving(3, 1)).with_stream(|it| it.key_expiry = Some(secs(30))).play(|s| {
        (0..5).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
        s.rolled(P1);
        s.wait(secs(45));
        restore(s, 0);
        expect_outcome(s, numbered(1, 2), "unknown");
    });
}

#[test]
fn a_key_that_cannot_have_expired_in_a_lost_log_keeps_its_numbers() {
    in_small_pieces(archiving(3, 1)).with_stream(|it| it.key_expiry = Some(secs(300))).play(|s| {
        (0..5).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
        s.rolled(P1);
        s.wait(secs(45));
        restore(s, 0);
        expect_outcome(s, numbered(1, 2), "repeat");
    });
}

/// The numbers are in the object of a grandparent that was split, and perhaps in a page.
#[test]
fn after_a_restore_keys_go_on_from_the_archive_and_may_jump_once() {
    in_small_pieces(archiving(3, 1)).play(|s| {
        save_numbers(s, 0..3);
        let split = s.split(P1);
        s.succeeds(&split);
        s.until("it is archived", |world| world.map().is_archived(P1));
        save_numbers(s, 3..6);
        restore(s, 0);
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 2), "repeat"));
        expect_jumps(s, (0..VANS).map(|van| numbered(van, 6)));
        for van in 0..VANS {
            expect_outcome(s, numbered(van, 4), "unknown");
            expect_outcome(s, numbered(van, 8), "refused");
        }
    });
}

#[test]
fn a_forced_seal_keeps_every_keys_numbers_though_the_heir_loses_its_leader() {
    in_small_pieces(Scenario::of(7, 1)).play(|s| {
        save_numbers(s, 0..3);
        s.wait(secs(1));
        let survivor = lose_the_followers(s, P1);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        let leader = s.leader(P2);
        s.wait(ms(5));
        s.kill(leader);
        s.start(leader);
        s.write_through(survivor);
        for van in 0..VANS {
            expect_outcome(s, numbered(van, 2), "repeat");
            expect_outcome(s, numbered(van, 3), "stored");
        }
    });
}

/// P1's child is sealed by force while the holders of both are down. Gives those, once the heir has long been waiting.
fn seal_without_the_parents_holders(s: &mut Stage) -> Vec<usize> {
    save_numbers(s, 0..1);
    let mut down = s.members::<3>(P1).to_vec();
    let child = s.rolled(P1);
    down.extend(s.members::<3>(child));
    let voters = s.members::<3>(METADATA);
    s.assume(voters.iter().filter(|voter| down.contains(voter)).count() <= 1);
    down.iter().for_each(|node| s.cut_power(*node));
    s.wait(secs(14));
    s.administer(AdminChange::ForceSeal(STREAM.into(), child));
    // The old producer would be in doubt about the first partition, which nobody can answer for.
    let alive = s.cast_one(s.nodes().filter(|node| !down.contains(node)));
    s.write_through(alive);
    s.wait(secs(70));
    down
}

#[track_caller]
fn expect_advice_to_give_up_p1(s: &mut Stage, expected: bool) {
    let problem = s.problem().unwrap().unwrap_or_default();
    let is_given = problem.contains(&format!("`tidelog partition force-seal {STREAM} {P1}`"));
    s.expect(Promise::Recovery, is_given == expected, format_args!("the status says: {problem}"));
}

#[test]
fn an_heir_takes_writes_once_an_ancestor_without_holders_is_given_up() {
    in_small_pieces(Scenario::of(9, 1)).play(|s| {
        seal_without_the_parents_holders(s);
        expect_advice_to_give_up_p1(s, true);
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        let since = s.now();
        expect_outcome(s, numbered(0, 1), "stored");
        s.expect(Promise::Majority, s.now() - since < secs(5), "writes have stalled");
        expect_advice_to_give_up_p1(s, false);
    });
}

/// The reading is still in the log.
#[test]
fn an_heir_waits_for_holders_that_are_away_and_knows_a_resend() {
    in_small_pieces(Scenario::of(9, 1)).play(|s| {
        let away = seal_without_the_parents_holders(s);
        let resend = s.send(numbered(0, 0));
        s.wait(secs(3));
        s.nodes().filter(|node| away.contains(node)).for_each(|node| s.start(node));
        expect_outcome_of(s, resend, "repeat");
        for van in 0..VANS {
            expect_outcome(s, numbered(van, 0), "repeat");
            expect_outcome(s, numbered(van, 1), "stored");
        }
    });
}

/// No record follows the jump, so nothing else would move a consumer on.
#[test]
fn consumers_reach_the_end_of_a_topic_that_is_quiet_after_a_forced_seal() {
    Scenario::of(7, 1).with_slots(2).losing_records().play(|s| {
        s.add_idempotent_producer(Sending { loss: 0.0, ..LOSSY });
        s.save_in_every_slot();
        s.settle_slots();
        s.add_slot_consumer(64 << 10, false);
        s.wait(secs(1));
        lose_the_followers(s, P1);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.settle_slots();
    });
}

#[test]
fn a_batch_that_was_stored_before_a_forced_seal_is_known_after_it() {
    Scenario::of(7, 1).with_slots(2).losing_records().play(|s| {
        let producer = s.add_idempotent_producer(Sending { loss: 0.0, timeout: secs(60), ..LOSSY });
        s.save_in_every_slot();
        let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
        s.cut_one_way(&nodes, &[producer]);
        s.wait(ms(300));
        s.pause(producer);
        s.wait(secs(1));
        lose_the_followers(s, P1);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.reconnect_all();
        s.resume(producer);
        s.save_in_every_slot();
        s.settle_slots();
        s.expect(Promise::Resent, !s.has_a_batch_twice(), "a batch is stored twice");
    });
}

/// The survivor has the producer's first batches, or none of them.
fn lose_a_producers_last_batches(s: &mut Stage, has_first: bool, conduct: Conduct) {
    let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
    s.assume(!voters.contains(&a) || !voters.contains(&b));
    if !has_first {
        s.hold(appends(P1).to(c));
    }
    let producer = s.add_idempotent_producer(Sending { loss: 0.0, conduct, ..LOSSY });
    s.save_in_every_slot();
    s.wait(ms(100));
    s.hold(appends(P1).to(c));
    s.wait(ms(100));
    s.pause(producer);
    [a, b].into_iter().for_each(|node| s.cut_power(node));
    s.wait(secs(14));
    s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
    s.wait(secs(1));
    s.resume(producer);
    // After three seconds it would begin a new epoch, which real clients do not all do.
    let since = s.now();
    let has_saved = s.comes_true(ms(2900), |world| world.has_every_slot_saved(since));
    s.expect(Promise::Majority, has_saved, "the producer is refused");
}

#[test]
fn a_producer_jumps_over_the_batches_that_a_forced_seal_lost() {
    for conduct in [Conduct::Overtaking, Conduct::Pipelining] {
        Scenario::of(7, 1)
            .with_slots(2)
            .losing_records()
            .play(|s| lose_a_producers_last_batches(s, true, conduct));
    }
}

#[test]
fn a_producer_carries_on_though_a_forced_seal_lost_all_its_batches() {
    for conduct in [Conduct::Overtaking, Conduct::Pipelining] {
        Scenario::of(7, 1)
            .with_slots(2)
            .losing_records()
            .play(|s| lose_a_producers_last_batches(s, false, conduct));
    }
}

/// By the time of the retries, the true time has caught up with their records'.
#[test]
fn a_producers_clock_that_has_been_ahead_is_not_believed_after_a_loss() {
    let doubt = "a batch may have been read before a loss";
    Scenario::of(7, 1).with_slots(1).losing_records().play(|s| {
        let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
        s.assume(!voters.contains(&a) || !voters.contains(&b));
        let producer = s.add_idempotent_producer(Sending { loss: 0.0, conduct: Conduct::InOrder, ..LOSSY });
        s.skew_clock(producer, 20_000);
        s.wait(secs(1));
        s.save_in_every_slot();
        s.hold(appends(P1).to(c));
        s.wait(ms(100));
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.wait(ms(100));
        s.pause(producer);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.wait(secs(7));
        let ((), reached) = marks::watch(|| {
            s.resume(producer);
            s.save_in_every_slot();
        });
        s.expect(
            Promise::Resent,
            reached.contains_key(doubt),
            "a batch that may have been read is stored again",
        );
    });
}

/// A producer misses the answers to a window of saved batches, and renumbers them while their partition is down. Its clock
/// is ahead, so the batches that it makes after the forced seal are doubted too.
fn renumber_across_a_forced_seal(s: &mut Stage, are_kept: bool) {
    let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
    s.assume(!voters.contains(&a) || !voters.contains(&b));
    s.make_gateways_cautious();
    let conduct = Conduct::InOrderWithRefusals;
    let producer = s.add_idempotent_producer(Sending { loss: 0.0, conduct, ..LOSSY });
    s.skew_clock(producer, 20_000);
    s.wait(secs(1));
    s.save_in_every_slot();
    if !are_kept {
        s.hold(appends(P1).to(c));
        s.wait(ms(100));
    }
    [a, b, c].into_iter().for_each(|node| s.stall_disk(node, ms(150)));
    s.wait(ms(100));
    s.pause(producer);
    s.wait(secs(1));
    [a, b].into_iter().for_each(|node| s.cut_power(node));
    s.restart_slot_gateway(producer);
    s.wait(secs(14));
    s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
    s.wait(secs(1));
    s.save_in_every_slot();
    s.settle_slots();
}

#[test]
fn renumbered_batches_that_a_forced_seal_kept_fail_beside_the_five_that_it_doubts() {
    Scenario::of(7, 1)
        .with_slots(1)
        .losing_records()
        .reaches("a batch that began an epoch was just like an earlier one")
        .play(|s| renumber_across_a_forced_seal(s, true));
}

#[test]
fn renumbered_batches_that_a_forced_seal_lost_are_among_the_five_that_it_doubts() {
    Scenario::of(7, 1)
        .with_slots(1)
        .losing_records()
        .reaches("a batch may have been read before a loss")
        .play(|s| renumber_across_a_forced_seal(s, false));
}

#[test]
fn a_reading_that_is_cut_from_a_salvaged_log_is_stored_when_it_is_sent_again() {
    in_small_pieces(archiving(3, 1)).play(|s| {
        s.save(numbered(1, 0));
        s.wait(secs(2));
        let leader = s.leader(P1);
        s.hold(appends(P1).from(leader));
        s.send(numbered(1, 1));
        s.wait(ms(100));
        s.nodes().for_each(|node| s.cut_power(node));
        s.salvage(leader).unwrap();
        s.restore_beside(3);
        s.write_through(0);
        expect_outcome(s, numbered(1, 0), "repeat");
        expect_outcome(s, numbered(1, 1), "stored");
    });
}

/// A reader is given two readings whose acks never arrive. Van 1 has earlier ones, and van 99 has none.
fn read_in_doubt(s: &mut Stage) -> [WriteId; 2] {
    let reader = s.read(ReaderOptions::default());
    let (nodes, gateway): (Vec<_>, _) = (s.nodes().map(Host::Node).collect(), s.gateway());
    s.cut_one_way(&nodes, &[gateway]);
    let writes = [s.send(numbered(1, 3)), s.send(numbered(99, 0))];
    writes.iter().for_each(|write| s.delivered(reader, *write));
    s.pause(gateway);
    writes
}

#[test]
fn a_reading_in_doubt_that_a_restore_lost_is_not_stored_again() {
    in_small_pieces(archiving(3, 1)).play(|s| {
        save_numbers(s, 0..3);
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.save(Van(1));
        let writes = read_in_doubt(s);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        s.take_over_gateway();
        writes.into_iter().for_each(|write| expect_outcome_of(s, write, "unknown"));
        expect_jumps(s, [numbered(1, 4), numbered(99, 1)]);
    });
}

#[test]
fn readings_in_doubt_are_settled_by_a_salvage_that_loses_nothing() {
    in_small_pieces(archiving(3, 1)).play(|s| {
        save_numbers(s, 0..3);
        let (nodes, gateway): (Vec<_>, _) = (s.nodes().map(Host::Node).collect(), s.gateway());
        s.cut_one_way(&nodes, &[gateway]);
        let kept = s.send(numbered(1, 3));
        s.wait(ms(100));
        s.nodes().for_each(|node| s.cut_power(node));
        let never_stored = [s.send(numbered(1, 4)), s.send(numbered(99, 0))];
        s.wait(ms(100));
        s.pause(gateway);
        (0..3).for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        s.take_over_gateway();
        expect_outcome_of(s, kept, "repeat");
        never_stored.into_iter().for_each(|write| expect_outcome_of(s, write, "stored"));
    });
}

/// The heir splits before the producer is back, so its children must know of the loss too.
#[test]
fn a_reader_that_runs_through_a_forced_seal_gets_a_reading_in_doubt_once() {
    in_small_pieces(Scenario::of(7, 1)).play(|s| {
        save_numbers(s, 0..3);
        s.wait(secs(1));
        let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
        s.assume(!voters.contains(&a) || !voters.contains(&b));
        let behind = s.hold(appends(P1).to(c));
        let writes = read_in_doubt(s);
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.lift(behind);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        let split = s.split(P2);
        s.succeeds(&split);
        s.reconnect_all();
        let gateway = s.gateway();
        s.resume(gateway);
        s.wait(secs(3));
        writes.into_iter().for_each(|write| expect_outcome_of(s, write, "unknown"));
        expect_jumps(s, [numbered(1, 4), numbered(99, 1)]);
    });
}

/// A slot does not remember offsets across the jump. The batch's ack is lost before it, and again after later ones are stored.
#[test]
fn a_batch_without_an_id_is_not_failed_when_later_ones_follow_a_forced_seal() {
    Scenario::of(7, 1).with_slots(1).losing_records().on_seeds(6).play(|s| {
        let producer = s.add_slot_producer(Sending { loss: 0.0, timeout: secs(60), pause: ms(100), ..LOSSY });
        s.save_in_every_slot();
        let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
        s.cut_one_way(&nodes, &[producer]);
        s.wait(ms(120));
        s.pause(producer);
        s.wait(secs(1));
        lose_the_followers(s, P1);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.wait(secs(2));
        let leader = s.leader(P2);
        let before = bytes_on(s, leader, P2);
        s.reconnect_all();
        s.resume(producer);
        s.until("the heir has a batch", |world| bytes_on(world, leader, P2) > before);
        s.cut_one_way(&nodes, &[producer]);
        s.wait(secs(2));
        s.reconnect_all();
        s.wait(secs(5));
        s.settle_slots();
    });
}

fn bytes_on(world: &tidelog_sim::World, node: usize, id: tidelog_protocol::PartitionId) -> u64 {
    world.replicas_on(node).iter().filter(|it| it.log == id.into()).map(|it| it.bytes).sum()
}

/// Found by the search: `journal/bugs/a-key-was-refused-after-a-loss.md`.
#[test]
fn a_new_key_goes_on_after_a_forced_seal_though_the_heirs_first_answer_is_lost() {
    in_small_pieces(Scenario::of(7, 1)).reaches("producer asked again for a key_seq status").play(|s| {
        let ([a, b, _], voters, entry_node) = (s.members(P1), s.members::<3>(METADATA), s.outsider(P1));
        s.assume(!voters.contains(&a) || !voters.contains(&b));
        s.write_through(entry_node);
        save_numbers(s, 0..3);
        s.wait(secs(1));
        let (_, gateway) = (s.hold(appends(P1)), s.gateway());
        let writes = [0, 1].map(|key_seq| s.send(numbered(99, key_seq)));
        s.wait(ms(50));
        s.pause(gateway);
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        let leader = s.leader(P2);
        s.assume(leader != entry_node);
        let resent = s.hold(requests(P2));
        s.resume(gateway);
        s.catch(resent);
        let lost = s.hold(answers().from(leader));
        s.release(resent);
        s.wait(ms(100));
        s.lift(lost);
        writes.into_iter().for_each(|write| expect_outcome_of(s, write, "unknown"));
        expect_jumps(s, [numbered(99, 2)]);
    });
}

#[test]
fn a_restore_has_the_keys_of_a_range_that_has_been_quiet_for_longer_than_its_retention() {
    for is_by_size in [false, true] {
        let scenario = archiving(3, 2).with_stream(|it| match is_by_size {
            true => it.retention.bytes = Some(4000),
            false => it.retention.age = Some(secs(30)),
        });
        scenario.losing_records().variant(format!("by size: {is_by_size}")).play(|s| {
            let (quiet, busy) = (s.van_in(P1).0, s.van_in(P2));
            (0..3).for_each(|key_seq| _ = s.save(numbered(quiet, key_seq)));
            s.rolled(P1);
            let mut open = P2;
            while s.map().standing(P1) != tidelog_control::Standing::Gone {
                (0..4).for_each(|_| _ = s.save(busy));
                open = s.rolled(open);
                s.wait(secs(4));
            }
            s.wait(secs(60));
            restore(s, 0);
            expect_outcome(s, numbered(quiet, 2), "repeat");
        });
    }
}

/// The first restore's heir is younger than all the records.
#[test]
fn a_second_restore_has_the_keys_of_a_range_that_has_been_quiet_since_the_first() {
    archiving(3, 1).with_stream(|it| it.retention.age = Some(secs(30))).losing_records().play(|s| {
        (0..3).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        restore(s, 0);
        s.wait(secs(70));
        restore(s, 0);
        expect_outcome(s, numbered(1, 2), "repeat");
    });
}

/// Its history goes at once, and so before it could roll.
#[test]
fn a_restore_has_the_keys_of_a_quiet_range_whose_retention_was_shortened() {
    archiving(3, 1).with_nodes(|node| node.control.rest = secs(40)).losing_records().play(|s| {
        (0..3).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        let stream = s.map().streams().next().unwrap().clone();
        let mut settings = stream.settings;
        settings.retention.age = Some(secs(1));
        s.change(AdminChange::ConfigureStream(stream.name, settings));
        s.until("it has expired", |world| {
            matches!(world.map().standing(P1), tidelog_control::Standing::Gone)
        });
        s.wait(secs(70));
        restore(s, 0);
        expect_outcome(s, numbered(1, 2), "repeat");
    });
}

#[test]
fn a_restore_has_the_keys_of_a_range_that_has_been_quiet_since_a_forced_seal() {
    archiving(6, 1).with_stream(|it| it.retention.age = Some(secs(30))).losing_records().play(|s| {
        (0..3).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
        s.wait(secs(2));
        let leader = lose_the_followers(s, P1);
        s.connect_operator(Some(leader));
        crate::forced_seals::force(s, P1);
        s.wait(secs(70));
        restore(s, 0);
        expect_outcome(s, numbered(1, 2), "repeat");
    });
}
