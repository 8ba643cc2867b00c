//! Only an operator's word leaves a gap in a key's history, and the partitions after it go on soundly.

use tidelog_control::Standing;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Partition, PartitionId, StreamSettings};
use tidelog_sim::{Sending, Service};
use tidelog_storage::{Disk, FileName};

use crate::forced_seals::force;
use crate::given_up_history::{sole_copies, write_anew};
use crate::heirs::{expect_outcome, numbered};
use crate::histories::{back_up, put_back};
use crate::script::*;
use crate::topics::LOSSY;

/// Nothing says that the holder's folder is lost. With a prefix, a van can send all the rest again.
#[test]
fn a_salvage_of_a_minority_keeps_a_prefix() {
    sole_copies().play(|s| {
        s.save(numbered(1, 0));
        s.set_store(Service::DOWN);
        let [holder] = s.members(P1);
        let child = s.rolled(P1);
        let [other] = s.members(child);
        s.assume(other != holder);
        s.save(numbered(1, 1));
        s.rolled(child);
        s.wait(secs(1));
        s.nodes().for_each(|node| s.cut_power(node));
        s.salvage(other).unwrap();
        s.restore_beside(3);
        s.expect(Promise::Order, s.object_of(child).is_none(), "it follows a gap");
        s.write_through(0);
        (0..2).for_each(|key_seq| expect_outcome(s, numbered(1, key_seq), "stored"));
    });
}

/// The old map has nowhere to note the gap, and the new cluster reads the salvaged tables all the same.
#[test]
fn no_number_in_a_gap_is_called_saved_after_the_restore_of_an_older_cluster() {
    sole_copies().on_sample("given-up-history-2").play(|s| {
        let holder = s.cast[0];
        s.nodes().filter(|node| *node != holder).for_each(|node| s.salvage(node).unwrap());
        s.restore_beside_with(3, |new| {
            new.accept_gaps();
        });
        s.write_through(0);
        for (key_seq, outcome) in [(1, "unknown"), (4, "unknown"), (5, "stored")] {
            expect_outcome(s, numbered(1, key_seq), outcome);
        }
    });
}

/// P1 has one replica, and its descendants three. It is sealed, and its holder is gone. Gives the partition that is open.
fn lose_p1(s: &mut Stage) -> PartitionId {
    let ([holder], stream) = (s.members(P1), s.map().stream_named(STREAM).unwrap().clone());
    s.administer(AdminChange::ConfigureStream(
        STREAM.into(),
        StreamSettings { replicas: 3, ..stream.settings },
    ));
    s.rolled(P1);
    // Before any other node has a copy.
    s.cut_power(holder);
    write_anew(s, holder);
    s.wait(secs(20));
    s.map().open_partitions(stream.id).next().unwrap().id
}

fn with_one_copy_of_p1(nodes: usize) -> Scenario {
    Scenario::of(nodes, 1).with_stream(|it| it.replicas = 1).losing_records()
}

#[test]
fn a_batch_that_was_stored_after_a_gap_is_known_after_a_forced_seal() {
    with_one_copy_of_p1(9).with_slots(1).play(|s| {
        let child = lose_p1(s);
        force(s, P1);
        let ([_, a, b], voters) = (s.members(child), s.members::<3>(METADATA));
        s.assume(voters.iter().filter(|it| [a, b].contains(it) || !s.is_running(**it)).count() <= 1);
        let producer = s.add_idempotent_producer(Sending { loss: 0.0, timeout: secs(60), ..LOSSY });
        s.save_in_every_slot();
        let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
        s.cut_one_way(&nodes, &[producer]);
        s.wait(ms(300));
        s.pause(producer);
        s.wait(secs(1));
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        force(s, child);
        s.reconnect_all();
        s.resume(producer);
        s.save_in_every_slot();
        s.add_slot_consumer(64 << 10, false);
        s.wait(secs(5));
        s.expect(Promise::Resent, !s.has_a_batch_twice(), "a batch is stored twice");
        s.expect(Promise::Saved, s.batches_doubted_at_gaps() == 0, "a batch that is in the log fails");
    });
}

#[test]
fn a_retry_of_a_batch_that_was_stored_after_a_gap_is_acknowledged() {
    with_one_copy_of_p1(9).with_slots(1).reaches("slot recognised a repeated batch").play(|s| {
        s.add_idempotent_producer(LOSSY);
        s.save_in_every_slot();
        let child = lose_p1(s);
        force(s, P1);
        s.wait(secs(5));
        let doubted = s.batches_doubted_at_gaps();
        s.wait(secs(2));
        s.rolled(child);
        s.wait(secs(2));
        s.save_in_every_slot();
        s.expect(Promise::Saved, s.batches_doubted_at_gaps() == doubted, "a batch that is in the log fails");
    });
}

/// Its first answer is lost, and its retry comes through another gateway once `mishap` has followed P1's loss.
fn retry_a_batch_of_p1(s: &mut Stage, mishap: impl Fn(&mut Stage, PartitionId)) {
    let producer = s.add_idempotent_producer(Sending { loss: 0.0, timeout: secs(60), ..LOSSY });
    s.save_in_every_slot();
    let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
    s.cut_one_way(&nodes, &[producer]);
    s.wait(ms(300));
    s.pause(producer);
    let child = lose_p1(s);
    let Standing::Open(&Partition { start, .. }) = s.map().standing(child) else { unreachable!() };
    mishap(s, child);
    let since = s.now();
    s.restart_slot_gateway(producer);
    s.reconnect_all();
    s.wait(secs(5));
    let is_sound = s.lowest_acked_since(since).is_none_or(|offset| offset >= start);
    s.expect(Promise::Saved, is_sound, "a batch that was given up is acknowledged");
    s.save_in_every_slot();
}

fn with_a_topic_that_doubts() -> Scenario {
    with_one_copy_of_p1(9).with_slots(1).reaches("a repeated batch may have been given up")
}

#[test]
fn a_late_retry_of_a_batch_that_was_given_up_is_not_acknowledged() {
    with_a_topic_that_doubts().play(|s| retry_a_batch_of_p1(s, |s, _| force(s, P1)));
}

#[test]
fn a_child_does_not_acknowledge_a_late_retry_of_a_batch_that_was_given_up() {
    with_a_topic_that_doubts().play(|s| {
        retry_a_batch_of_p1(s, |s, child| {
            force(s, P1);
            s.rolled(child);
        })
    });
}

/// The child has lost its majority, and so never notes the gap.
#[test]
fn an_heir_does_not_acknowledge_a_late_retry_of_a_batch_that_was_given_up() {
    with_a_topic_that_doubts().play(|s| {
        retry_a_batch_of_p1(s, |s, child| {
            let ([_, a, b], voters) = (s.members(child), s.members::<3>(METADATA));
            s.assume(voters.iter().filter(|it| [a, b].contains(it) || !s.is_running(**it)).count() <= 1);
            [a, b].into_iter().for_each(|node| s.cut_power(node));
            force(s, P1);
            force(s, child);
        })
    });
}

const VANS: u32 = 40;

/// Every van has its first number in P1, whose holder is gone. Gives the two halves that are open.
fn lose_p1_and_split(s: &mut Stage) -> [PartitionId; 2] {
    (0..VANS).for_each(|van| _ = s.save(numbered(van, 0)));
    let child = lose_p1(s);
    let split = s.split(child);
    s.succeeds(&split);
    [0, 1].map(|side| split.0.children[side].id)
}

fn expect_the_gap_to_be_known(s: &mut Stage) {
    for van in 0..VANS {
        expect_outcome(s, numbered(van, 0), "unknown");
        expect_outcome(s, numbered(van, 1), "stored");
    }
}

fn in_small_pieces() -> Scenario {
    with_one_copy_of_p1(9).with_nodes(|node| node.tuning.piece_bytes = 256)
}

#[test]
fn a_gap_is_known_whichever_step_a_merge_is_at() {
    for step in Step::ALL.into_iter().filter(|step| *step <= Step::Published) {
        in_small_pieces().variant(format!("{step:?}")).play(|s| {
            let [left, right] = lose_p1_and_split(s);
            let merge = s.merge(left, right);
            s.reach(&merge, step);
            let since = s.now();
            s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
            s.succeeds(&merge);
            s.wait(ms(100));
            s.save(Van(VANS));
            s.expect(Promise::Majority, s.now() - since < secs(1), "writes have stalled");
            expect_the_gap_to_be_known(s);
        });
    }
}

/// It hears all at once that one merge was rolled back, that there is a gap, and that another merge has begun.
#[test]
fn a_parent_that_is_frozen_for_an_old_merge_notes_a_gap_before_it_sends_its_table() {
    in_small_pieces().play(|s| {
        let [left, right] = lose_p1_and_split(s);
        let (coordinator, participant) = (s.leader(left), s.leader(right));
        s.assume(participant != coordinator && s.replicas_of(METADATA).all(|(node, _)| node != participant));
        let signals = s.hold(signals!(Frozen | Decided));
        let first = s.merge(left, right);
        s.reach(&first, Step::Frozen);
        let news = s.hold(map_news().to(participant));
        s.rolls_back(&first);
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        let second = s.merge(left, right);
        s.wait(ms(200));
        s.lift(news);
        s.until("it has the news", |world| {
            world.map_on(participant).unwrap().intent_of(right) == Some(&second.0)
        });
        s.lift(signals);
        s.succeeds(&second);
        expect_the_gap_to_be_known(s);
    });
}

/// The child counts its progress for each parent's term, so a second stream in that term would skip what the first had sent.
#[test]
fn a_gap_does_not_make_a_frozen_parent_begin_its_table_again() {
    in_small_pieces().play(|s| {
        let [left, right] = lose_p1_and_split(s);
        let (coordinator, participant) = (s.leader(left), s.leader(right));
        s.assume(participant != coordinator && s.replicas_of(METADATA).all(|(node, _)| node != participant));
        let signals = s.hold(signals!(Frozen | Decided));
        let first = s.merge(left, right);
        s.reach(&first, Step::Frozen);
        let news = s.hold(map_news().to(participant));
        s.rolls_back(&first);
        let second = s.merge(left, right);
        s.wait(ms(200));
        let thaw = s.hold(acks(right));
        s.lift(news);
        s.wait(ms(150));
        let progress = s.hold(signals!(Inherited));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.wait(ms(20));
        [thaw, signals].into_iter().for_each(|trap| s.lift(trap));
        let writes = Vec::from_iter((0..VANS).map(|van| s.send(numbered(van, 1))));
        writes.into_iter().for_each(|write| _ = s.saved(write));
        s.lift(progress);
        s.succeeds(&second);
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 2), "stored"));
    });
}

/// The command line waits on this answer alone.
#[test]
fn a_partition_whose_holder_has_just_gone_down_cannot_be_given_up_yet() {
    with_one_copy_of_p1(5).play(|s| {
        s.save(Van(1));
        let [holder] = s.members(P1);
        s.rolled(P1);
        s.finalized(P1);
        for is_down in [false, true] {
            if is_down {
                s.cut_power(holder);
                s.wait(secs(5));
            }
            let call = s.change(AdminChange::ForceSeal(STREAM.into(), P1));
            s.until("it is answered", |world| world.reply(call).is_some());
            let answer = s.reply(call).unwrap();
            let is_right = answer.as_ref().is_err_and(|why| why.is_not_yet_gone() == is_down);
            s.expect(Promise::Saved, is_right, format_args!("the answer is {answer:?}"));
        }
        s.start(holder);
    });
}

fn move_folders(s: &mut Stage) {
    let folders = back_up(s);
    put_back(s, &folders, Restoration::Files);
    s.until_healthy();
    s.write_through(0);
}

#[test]
fn a_move_long_after_a_loss_lets_no_key_jump_at_once() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let backups = back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.write_through(0);
        (1..3).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
        move_folders(s);
        expect_outcome(s, numbered(1, 9), "refused");
    });
}

/// The first van saves its first number, whose partition is then rolled and given up.
fn give_up_a_reading(s: &mut Stage) {
    let id = s.save(numbered(1, 1));
    s.rolled(id);
    s.wait(secs(5));
    s.allow_damage();
    s.nodes().for_each(|node| s.stop(node));
    for node in s.nodes() {
        let folder = s.back_up(node);
        folder.remove(FileName::Sealed(id)).unwrap();
        folder.sync_folder().unwrap();
        s.restore(node, &folder, Restoration::Files);
        s.start(node);
    }
    s.wait(secs(20));
    force(s, id);
}

#[test]
fn a_move_forgets_no_number_that_was_saved_after_a_gap() {
    Scenario::of(3, 1).losing_records().play(|s| {
        give_up_a_reading(s);
        s.write_through(0);
        s.save(numbered(1, 2));
        expect_outcome(s, numbered(1, 2), "repeat");
        move_folders(s);
        expect_outcome(s, numbered(1, 2), "repeat");
        expect_outcome(s, numbered(1, 1), "unknown");
    });
}

/// In hashes that have had a loss, a reading is stored again only on the word of the partition that it was sent to.
#[test]
fn a_move_after_a_gap_stores_the_readings_that_are_in_flight() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let backups = back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.write_through(0);
        give_up_a_reading(s);
        s.write_through(0);
        s.save(numbered(2, 1));
        (0..2).for_each(|node| s.stop(node));
        s.write_through(2);
        let in_doubt = s.send(numbered(2, 2));
        s.wait(ms(500));
        s.stop(2);
        crate::moves::copy_folders(s, 0..3);
        s.nodes().for_each(|node| s.start(node));
        s.saved(in_doubt);
    });
}
