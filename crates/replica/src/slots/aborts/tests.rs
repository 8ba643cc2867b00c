use tidelog_protocol::wire::kafka_transaction::{News, Notice, Producer};
use tidelog_protocol::wire::{AckStatus, Batch, Caution, Habits, Look, SlotCall, SlotHeader};
use tidelog_protocol::{Outcome, ProducerId, TransactionId};

use crate::slots::kinds::OVERTAKING;
use crate::slots::placer::tests::{Partition, call, cautious, partition, record_in, spec, vans};

type Answer = Result<u64, AckStatus>;
const CONTESTED: Answer = Err(AckStatus::Contested);
const BEHIND: Answer = Err(AckStatus::Behind);

/// One producer's transactions in slot 0 of a secured cluster, with a new leader for each step.
struct Slot {
    partition: Partition,
    serial: u64,
    producer: u64,
    /// Zero without security.
    owner: u32,
    caution: Caution,
}

impl Slot {
    /// With a transaction open.
    fn new(caution: Caution) -> Self {
        let caution = Caution { is_transactional: true, ..caution };
        let mut slot = Self { partition: partition(), serial: 1, producer: 7, owner: 9, caution };
        slot.tell(None);
        slot
    }

    fn tell(&mut self, outcome: Option<Outcome>) {
        let transaction = TransactionId::new((self.producer != 7).into(), self.serial);
        let news = News { transaction, producer: Producer { id: self.producer, epoch: 0 }, outcome };
        self.partition.entry(|stamper, table, _| {
            let notice = Notice { floor: transaction, news: Some(news) };
            stamper.note_abort((0, news), table, (0, false));
            for _ in stamper.ledgers.hear((spec().hash.slots().unwrap(), 0), notice, (0, false), table) {
                stamper.stamp(0, table);
            }
        });
    }

    /// Ends the transaction, and begins the next.
    fn end(&mut self, outcome: Outcome) {
        self.tell(Some(outcome));
        self.serial += 1;
        self.tell(None);
    }

    /// Twenty other producers commit a record each, and then room is short.
    fn crowd(&mut self, first: u64) {
        let own = (self.producer, self.serial);
        for producer in first..first + 20 {
            (self.producer, self.serial) = (producer, producer);
            self.tell(None);
            self.send(0, Some(0)).unwrap();
            self.tell(Some(Outcome::Committed));
        }
        (self.producer, self.serial) = own;
        assert!(self.partition.table.has_rows_to_shed());
        self.partition.table.shed_rows();
        assert!(self.partition.table.row_count() < 10 && !self.partition.table.has_rows_to_shed());
    }

    fn answer(&mut self, batch: Batch<'_>) -> Answer {
        let batch =
            Batch { numbering: SlotHeader { owner: self.owner, ..batch.slot().unwrap() }.into(), ..batch };
        self.partition.entry(|stamper, table, drafting| {
            let placement = stamper.place(&batch, (&spec(), table), drafting)?;
            placement.is_new.then(|| stamper.stamp(0, table));
            match placement.status {
                AckStatus::Committed { first_offset, .. } => Ok(first_offset),
                other => Err(other),
            }
        })
    }

    fn latest_abort(&mut self) -> u64 {
        self.answer(call(SlotCall::Look(7, Look::Turn), &[])).unwrap()
    }

    /// Always the same record. Without an abort, it comes through a gateway that never names one.
    fn send(&mut self, first_seq: u64, abort: Option<u64>) -> Answer {
        let caution = abort.map_or(self.caution, |abort| self.caution.sent_after(abort));
        self.answer(Batch {
            first_seq,
            producer: ProducerId(self.producer.into()),
            ..cautious(&record_in(0, &vans(1)[0]), caution)
        })
    }
}

fn plain() -> Caution {
    Caution { habits: Habits::NONE, ..Caution::default() }
}

#[test]
fn a_batch_that_is_done_again_is_stored_only_if_it_was_sent_after_the_abort() {
    let mut slot = Slot::new(plain());
    assert_eq!([0, 1, 1].map(|first| slot.send(first, Some(0))), [0, 1, 1].map(Ok));
    slot.end(Outcome::Aborted);
    assert_eq!([None, Some(0)].map(|abort| slot.send(1, abort)), [BEHIND, CONTESTED]);
    let first = slot.latest_abort();
    assert_eq!([1, 1, 2].map(|number| slot.send(number, Some(first))), [3, 3, 4].map(Ok));

    slot.end(Outcome::Aborted);
    assert_eq!(slot.send(1, Some(first)), CONTESTED, "it is a late copy of the second try");
    let second = slot.latest_abort();
    assert_eq!([1, 2].map(|number| slot.send(number, Some(second))), [6, 7].map(Ok));
}

#[test]
fn a_copy_in_a_transaction_that_has_ended_is_neither_a_repeat_nor_stored_again() {
    let mut slot = Slot::new(Caution { habits: OVERTAKING, ..plain() });
    slot.end(Outcome::Aborted);
    let abort = Some(slot.latest_abort());
    (0..8).for_each(|first| assert_eq!(slot.send(first, abort), Ok(first + 1)));
    assert!(slot.send(0, abort).is_ok(), "it is known though the row has forgotten where it is");
    slot.end(Outcome::Committed);
    assert_eq!([0, 7].map(|first| slot.send(first, abort)), [BEHIND, BEHIND]);
    (8..13).for_each(|first| assert_eq!(slot.send(first, abort), Ok(first + 2)));
    assert_eq!([0, 7].map(|first| slot.send(first, abort)), [BEHIND, BEHIND]);
}

#[test]
fn a_first_try_that_comes_after_its_abort_does_not_land_in_the_next_transaction() {
    let mut slot = Slot::new(Caution { may_be_given_up: true, ..plain() });
    slot.end(Outcome::Aborted);
    assert_eq!(slot.send(0, Some(0)), CONTESTED);
    let abort = slot.latest_abort();
    assert_eq!(slot.send(0, Some(abort)), Ok(1));
    assert_eq!(slot.send(1, Some(0)), CONTESTED, "it was in flight behind the first");
}

#[test]
fn a_producer_whose_row_is_shed_goes_on_and_no_late_copy_is_stored() {
    for (outcome, owner) in [(Outcome::Committed, 9), (Outcome::Aborted, 9), (Outcome::Aborted, 0)] {
        let mut slot = Slot { owner, ..Slot::new(Caution { may_be_given_up: true, ..plain() }) };
        assert_eq!([0, 1].map(|first| slot.send(first, Some(0))), [Ok(0), Ok(1)]);
        slot.crowd(100);
        assert_eq!(slot.send(1, Some(0)), Ok(1), "an open transaction keeps its row");
        slot.end(outcome);
        slot.crowd(200);
        assert_eq!([0, 1, 2].map(|first| slot.send(first, Some(0))), [CONTESTED; 3]);
        let turn = slot.latest_abort();
        slot.crowd(300);
        assert_eq!(slot.send(2, Some(turn)), Ok(123));
        assert!(slot.send(1, Some(0)).is_err());
    }
}

#[test]
fn a_prompt_batch_is_contested_only_if_another_connection_has_had_its_place() {
    let of = |connection| Caution { is_transactional: true, may_be_given_up: true, connection, ..plain() };
    let mut slot = Slot::new(of(1).prompt(true));
    for abort in [1, 3] {
        slot.end(Outcome::Aborted);
        assert_eq!(slot.send(0, Some(0)), Err(AckStatus::Unconfirmed { abort }));
        assert_eq!(slot.send(0, Some(abort)), Ok(abort));
    }
    slot.caution = of(2).prompt(true);
    assert_eq!(slot.send(1, Some(0)), CONTESTED, "no batch of the producer's would meet its numbers");
    slot.caution = of(1);
    assert_eq!(slot.send(1, Some(3)), Ok(4));
    slot.end(Outcome::Aborted);
    assert_eq!(slot.send(2, Some(0)), CONTESTED);
    slot.caution = of(2).prompt(true);
    assert_eq!(
        [1, 2].map(|first| slot.send(first, Some(0))),
        [CONTESTED, Err(AckStatus::Unconfirmed { abort: 6 })]
    );
}

#[test]
fn no_copy_of_a_stored_batch_is_stored_after_an_abort() {
    for (may_be_given_up, refusal) in [(true, Err(AckStatus::Unconfirmed { abort: 3 })), (false, CONTESTED)] {
        let mut slot = Slot::new(Caution { may_be_given_up, connection: 1, ..plain() }.prompt(true));
        assert_eq!([0, 1].map(|first| slot.send(first, Some(0))), [0, 1].map(Ok));
        slot.end(Outcome::Aborted);
        assert_eq!([0, 1].map(|first| slot.send(first, Some(0))), [refusal.clone(), refusal.clone()]);
        if may_be_given_up {
            assert_eq!(slot.send(0, Some(3)), Ok(3), "its producer has taken both numbers back");
            assert_eq!(slot.send(1, Some(0)), refusal, "the copy of the second has the next number");
        }
    }
}
