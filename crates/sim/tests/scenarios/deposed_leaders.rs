//! A slot's leader that cannot commit gives no answer that a client takes as final. Nobody reads these topics.

use tidelog_client::machine::{AppendError, SlotBatch};
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Participants, Producer};
use tidelog_protocol::wire::{Caution, Look, Sequence, SlotCall};
use tidelog_protocol::{KeyHash, PartitionId, Record};
use tidelog_sim::{SlotAnswers, SlotErrand};

use crate::script::*;
use crate::transactions::stamp;

fn batch(world: &World, record: Record<'_>) -> SlotBatch {
    let slots = world.map().stream_named(World::TRANSACTIONS).unwrap().hash.slots().unwrap();
    let mut batch = SlotBatch::new(slots, 0).unwrap();
    batch.push(record).unwrap();
    batch
}

fn reading(world: &World, key_seq: u64) -> SlotErrand {
    SlotErrand::Batch(
        batch(world, Record { key_seq: Some(key_seq), ..Record::new(KeyHash(0), b"van", b"parked") }),
        None,
    )
}

fn by(world: &World, Producer { id, epoch }: Producer, first: u32, is_transactional: bool) -> SlotErrand {
    let mut batch = batch(world, Record::new(KeyHash(0), b"van", &first.to_le_bytes()));
    batch.caution = Caution { is_transactional, ..Caution::default() };
    SlotErrand::Batch(batch, Some(Sequence { producer: id, epoch, first }))
}

#[track_caller]
fn answer(s: &mut Stage, answers: &SlotAnswers) -> Result<u64, AppendError> {
    s.until("it is answered", |_| !answers.borrow().is_empty());
    answers.borrow()[0].clone()
}

#[track_caller]
fn save(s: &mut Stage, node: usize, batch: SlotErrand) {
    let answers = s.write_to_slot(node, vec![batch]);
    let answer = answer(s, &answers);
    s.expect(Promise::Scenario, answer.is_ok(), format_args!("it is not saved: {answer:?}"));
}

/// Has the partition go on without its leader, and gives that one and its successor.
fn depose(s: &mut Stage, partition: PartitionId) -> (usize, usize) {
    let old = s.leader(partition);
    s.wait(secs(1));
    s.isolate(old);
    s.pause(Host::Node(old));
    let new = s.successor(partition, old);
    s.connect_operator(Some(new));
    (old, new)
}

/// The batch reaches a leader that has yet to hear of its successor.
#[track_caller]
fn ask_the_deposed(s: &mut Stage, old: usize, batch: SlotErrand) -> Result<u64, AppendError> {
    s.resume(Host::Node(old));
    let answers = s.write_to_slot(old, vec![batch]);
    s.wait(ms(500));
    s.reconnect_all();
    answer(s, &answers)
}

fn begin(s: &mut Stage) -> Producer {
    let (producer, topic) =
        (s.start_producer("job", 1, 1), s.map().stream_named(World::TRANSACTIONS).unwrap().id);
    let topics = [(topic, (World::TRANSACTIONS.into(), [0].into()))].into();
    let added =
        s.transact("job", Action::Add(stamp(2), producer, Participants { topics, groups: [].into() }));
    s.expect(Promise::Scenario, added == Ok(Answer::Done), format_args!("the slot is not added: {added:?}"));
    producer
}

#[test]
fn a_deposed_leader_calls_no_batch_outside_its_transaction() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let partition = s.transactions_topic((1, 1))[0];
        let (old, _) = depose(s, partition);
        let producer = begin(s);
        let batch = by(s, producer, 0, true);
        let answer = ask_the_deposed(s, old, batch);
        s.expect(Promise::Saved, answer == Ok(0), format_args!("it is told {answer:?}"));
    });
}

#[test]
fn a_deposed_leader_refuses_no_reading_whose_predecessor_it_lacks() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let partition = s.transactions_topic((1, 1))[0];
        let [first, second, third] = [1, 2, 3].map(|it| reading(s, it));
        save(s, 0, first);
        let (old, new) = depose(s, partition);
        save(s, new, second);
        let answer = ask_the_deposed(s, old, third);
        s.expect(Promise::Saved, answer == Ok(2), format_args!("it is told {answer:?}"));
    });
}

/// Told that there is none, a gateway would let the batch's retry be stored in another slot.
#[test]
fn a_deposed_leader_does_not_say_that_a_transaction_has_no_batch() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let partition = s.transactions_topic((1, 1))[0];
        // A slot's very first request makes an entry, whatever it is.
        let first = reading(s, 1);
        save(s, 0, first);
        let (old, new) = depose(s, partition);
        let producer = begin(s);
        let batch = by(s, producer, 0, true);
        save(s, new, batch);
        let look = SlotErrand::Call(0, SlotCall::Look(producer.id, Look::IN_TRANSACTION));
        let answer = ask_the_deposed(s, old, look);
        s.expect(Promise::Order, matches!(answer, Ok(1..)), format_args!("it is told {answer:?}"));
    });
}

/// A gateway that has numbered a batch itself takes that answer to mean that it is saved.
#[test]
fn no_batch_is_called_behind_others_that_are_not_yet_saved() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let partition = s.transactions_topic((1, 1))[0];
        let (leader, producer) = (s.leader(partition), Producer { id: 1, epoch: 0 });
        let batches = Vec::from_iter((0..8).map(|first| by(s, producer, first, false)));
        let trap = s.hold(appends(partition));
        s.write_to_slot(leader, batches);
        s.catch(trap);
        let again = by(s, producer, 0, false);
        let answers = s.write_to_slot(leader, vec![again]);
        s.wait(ms(100));
        s.expect(Promise::Saved, answers.borrow().is_empty(), format_args!("it is told {answers:?}"));
        s.release(trap);
        let answer = answer(s, &answers);
        s.expect(
            Promise::Scenario,
            answer == Err(AppendError::Behind),
            format_args!("it is told {answer:?}"),
        );
    });
}
