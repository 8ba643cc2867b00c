use tidelog_protocol::wire::SlotLedger;
use tidelog_protocol::wire::kafka_transaction::{News, Notice, NoticeDate, Producer};
use tidelog_protocol::{Outcome, Partitioner, Slots, TransactionId, codec};

use crate::slots::SlotRows;
use crate::slots::placer::tests::{partition, spec};

/// A transaction with a record is open at a jump. Its coordinator then tells of its end, or only of a higher floor.
fn after_a_jump(outcome: Option<Outcome>, may_be_stale: bool) -> (Vec<Option<Outcome>>, SlotLedger) {
    let (mut partition, slot) = (partition(), (spec().hash.slots().unwrap(), 0));
    let [transaction, floor] = [1, 2].map(|serial| TransactionId::new(0, serial));
    let news = News { transaction, producer: Producer { id: 7, epoch: 0 }, outcome: None };
    partition.entry(|stamper, table, _| {
        stamper.ledgers.hear(slot, Notice { floor: transaction, news: Some(news) }, (0, false), table);
        stamper.ledgers.on_stored(0, (7, 0), table);
    });
    partition.table.adopt(&SlotRows::default(), 1 << 40, true);
    let notice = match outcome {
        Some(_) => Notice { floor: transaction, news: Some(News { outcome, ..news }) },
        None => Notice { floor, news: None },
    };
    let markers =
        partition.entry(|it, table, _| it.ledgers.hear(slot, notice, (1 << 40, may_be_stale), table));
    let ledger = partition.table.slot(0).ledger.as_ref().unwrap().tell(0);
    (markers.iter().map(|it| it.outcome()).collect(), ledger)
}

#[test]
fn a_ledger_that_may_be_stale_gives_no_verdict_of_its_own() {
    assert_eq!(after_a_jump(None, false).0, [Some(Outcome::Aborted)]);
    assert_eq!(after_a_jump(None, true), Default::default());
    assert_eq!(after_a_jump(Some(Outcome::Committed), true).0, [Some(Outcome::Committed)]);
}

#[test]
fn a_transaction_that_was_open_at_a_jump_is_asked_about_before_a_floor_or_a_later_one_aborts_it() {
    let (mut partition, slot) = (partition(), (spec().hash.slots().unwrap(), 0));
    let [lowest, transaction, next] = [0, 1, 2].map(|serial| TransactionId::new(0, serial));
    let news = News { transaction, producer: Producer { id: 7, epoch: 0 }, outcome: None };
    let told = |news| Notice { floor: lowest, news: Some(news) };
    partition.entry(|stamper, table, _| {
        stamper.ledgers.hear(slot, told(news), (0, false), table);
        stamper.ledgers.on_stored(0, (7, 0), table);
    });
    partition.table.adopt(&SlotRows::default(), 1 << 40, true);
    partition.entry(|stamper, table, _| {
        let notices = [Notice { floor: next, news: None }, told(News { transaction: next, ..news })];
        let [by_floor, by_later] = notices.map(|it| stamper.ledgers.in_doubt(0, it, table).unwrap());
        assert_eq!(News::asked_about(&by_floor.as_question()), Some(by_later));
        let answer = told(News { outcome: Some(Outcome::Committed), ..by_floor });
        assert_eq!(stamper.ledgers.in_doubt(0, answer, table), None);
        let markers = stamper.ledgers.hear(slot, answer, (1 << 40, false), table);
        assert!(markers.iter().map(|it| it.outcome()).eq([Some(Outcome::Committed)]));
        assert_eq!(notices.map(|it| stamper.ledgers.in_doubt(0, it, table)), [None, None]);
    });
}

#[test]
fn a_full_ledger_drops_ended_transactions_under_a_low_floor_and_none_begins_again() {
    let (mut partition, slot) = (partition(), (Slots::new(Slots::MAX, Partitioner::Murmur2).unwrap(), 0));
    let mut tell = |id: u64, outcome: Option<Outcome>, date| {
        let news =
            News { transaction: TransactionId::new(0, id), producer: Producer { id, epoch: 0 }, outcome };
        let notice = Notice { floor: TransactionId(0), news: Some(news) };
        partition.table = codec::decode(&codec::encode(&partition.table)).unwrap();
        partition.entry(|stamper, table, _| {
            stamper.ledgers.make_room(slot, (notice, Some(NoticeDate(date))), table).then(|| {
                stamper.ledgers.hear(slot, notice, (0, false), table);
                stamper.ledgers.date_end(0, (news, NoticeDate(date)), table);
            })
        })
    };
    assert!(
        (2..200)
            .all(|id| tell(id, None, 2 * id).and(tell(id, Some(Outcome::Committed), 2 * id + 1)).is_some())
    );
    assert!(tell(1, None, 2).is_none() && tell(1, None, 400).is_some(), "one that is open is told again");
    (2..200).for_each(|id| _ = tell(id, None, 2 * id));
    assert_eq!(partition.table.slot(0).ledger.as_ref().unwrap().tell(0).open.len(), 1);
}

#[test]
fn the_aborts_from_before_a_gap_outlast_any_number_of_later_ones() {
    let (mut partition, slot) = (partition(), (spec().hash.slots().unwrap(), 0));
    for serial in 1..300 {
        let transaction = TransactionId::new(0, serial);
        let notice = |outcome| {
            let news = News { transaction, producer: Producer { id: 7, epoch: 0 }, outcome };
            Notice { floor: transaction, news: Some(news) }
        };
        partition.entry(|stamper, table, _| {
            stamper.ledgers.mind_a_gap(0, 0, table);
            stamper.ledgers.hear(slot, notice(None), (serial, false), table);
            stamper.ledgers.on_stored(0, (7, serial), table);
            stamper.ledgers.hear(slot, notice(Some(Outcome::Aborted)), (serial, false), table);
            stamper.stamp(0, table);
        });
        partition.table.note_gap(|_| serial == 2);
    }
    let (_, told) = &partition.table.ledgers(0, &spec())[0];
    let are_listed =
        [1, 2, 3].map(|serial| told.aborted.binary_search(&TransactionId::new(0, serial)).is_ok());
    assert!(are_listed == [true, true, false] && told.lists_lost_aborts_at(0, 0) && told.listed_from > 3);
}

/// Each transaction has one record, whose offsets are its serial less one. The third is open at the first gap.
#[test]
fn the_aborts_from_before_a_gap_outlast_a_second_gap_and_a_loss() {
    let (mut partition, slot) = (partition(), (spec().hash.slots().unwrap(), 0));
    for serial in 1..300 {
        let transaction = TransactionId::new(0, serial);
        for outcome in [None, Some(if serial == 2 { Outcome::Committed } else { Outcome::Aborted })] {
            let news = Some(News { transaction, producer: Producer { id: 7, epoch: 0 }, outcome });
            partition.entry(|stamper, table, _| {
                stamper.ledgers.mind_a_gap(0, 0, table);
                stamper.ledgers.hear(slot, Notice { floor: transaction, news }, (serial, false), table);
                if outcome.is_none() {
                    stamper.ledgers.on_stored(0, (7, serial - 1), table);
                    stamper.stamp(0, table);
                }
            });
            partition.table.note_gap(|_| outcome.is_none() && [3, 290].contains(&serial));
        }
    }
    let tell = |last_loss| partition.table.slot(0).ledger.as_ref().unwrap().tell_after_gaps(0, last_loss);
    let is_listed = |serial| tell(0).aborted.binary_search(&TransactionId::new(0, serial)).is_ok();
    assert_eq!([1, 2, 3, 4].map(is_listed), [true, false, true, false]);
    let are_whole = |last_loss| [1, 2, 3, 288].map(|at| tell(last_loss).lists_lost_aborts_at(at, at));
    assert_eq!([0, 1 << 40].map(are_whole), [[true, true, false, true], [true, false, false, true]]);
}

/// The controller refuses the ninth, unless the operator insists.
#[test]
fn the_aborts_from_before_a_gap_last_until_the_slots_ninth() {
    let (mut partition, slot) = (partition(), (spec().hash.slots().unwrap(), 0));
    for serial in 1..310 {
        let transaction = TransactionId::new(0, serial);
        for outcome in [None, Some(if serial == 1 { Outcome::Committed } else { Outcome::Aborted })] {
            let news = Some(News { transaction, producer: Producer { id: 7, epoch: 0 }, outcome });
            partition.entry(|stamper, table, _| {
                stamper.ledgers.mind_a_gap(0, 0, table);
                stamper.ledgers.hear(slot, Notice { floor: transaction, news }, (serial, false), table);
                if outcome.is_none() {
                    stamper.ledgers.on_stored(0, (7, serial - 1), table);
                    stamper.stamp(0, table);
                }
            });
        }
        partition.table.note_gap(|_| serial == 1 || (300..308).contains(&serial));
        let told = partition.table.slot(0).ledger.as_ref().unwrap().tell_after_gaps(0, 0);
        assert_eq!(told.lists_lost_aborts_at(0, 0), (2..=307).contains(&serial), "at {serial}");
    }
}
