use tidelog_protocol::{
    BootId, Compaction, NodeId, Outcome, PageWriter, Partitioner, StreamId, Timestamp, TransactionId,
    TransactionPart,
};

use super::*;

/// How far a round learns one partition, whose records and markers are these.
fn learnt_of(parts: &[TransactionPart]) -> Offset {
    let (slots, mut page) = (Slots::new(1, Partitioner::Murmur2).unwrap(), PageWriter::new(0, 0));
    for (offset, part) in (0..).zip(parts) {
        page.push_saved(&SavedRecord {
            offset,
            saved_at: Timestamp(1),
            record: Record::marker(slots, 0, *part),
        });
    }
    let ending = Ending { bytes: 1, ..Ending::empty_at(parts.len() as u64) };
    let round = Round {
        stream: StreamId(1),
        settings: Compaction::default(),
        worker: NodeId(1),
        boot: BootId(1),
        sources: vec![(Sealed { id: PartitionId(1), range: HashRange::ALL, ending }, 0)],
        targets: Vec::new(),
        attempt: None,
        outcome: None,
    };
    let (mut pass, page) = (
        Pass::new(&round, (slots, false), (History::default(), |_| unreachable!()), 1 << 10),
        page.finish(ending.offset),
    );
    while pass.need().is_some() {
        pass.take(Given::Records(vec![page.clone()])).unwrap();
    }
    pass.cleaned.last().map_or(0, |(_, end)| *end)
}

#[test]
fn a_round_gets_past_a_transaction_whose_marker_lies_behind_more_aborts_than_it_can_remember() {
    let part = |id, outcome| TransactionPart::new(TransactionId(id), outcome);
    let aborts = (2..70_000).flat_map(|id| [part(id, None), part(id, Some(Outcome::Aborted))]);
    let mut parts = Vec::from_iter([part(1, None)].into_iter().chain(aborts));
    assert_eq!(learnt_of(&parts), 0);
    parts.push(part(1, Some(Outcome::Committed)));
    assert_eq!(learnt_of(&parts), 1 + 2 * 65_535, "it stops at the first that it has no room for");
}

/// The verdicts on a key's plain record and its leftover, whose marker is in neither of two partitions. The second has this `table`:
/// its first byte says whether there is a ledger, and the others are the transactions that are undecided there.
fn verdicts_on_a_leftover(table: &[u8], lossy_below: Offset) -> Vec<Verdict> {
    let (slots, mut page) = (Slots::new(1, Partitioner::Murmur2).unwrap(), PageWriter::new(0, 0));
    let log = Vec::from_iter((0..).zip([None, Some(TransactionPart::new(TransactionId(7), None))]).map(
        |(offset, transaction)| {
            let record = Record { transaction, ..Record::new(slots.place(0, b"van"), b"van", b"") };
            SavedRecord { offset, saved_at: Timestamp(1), record }
        },
    ));
    log.iter().for_each(|it| page.push_saved(it));
    let (page, range) = (page.finish(2), HashRange::ALL);
    let target = |(id, bytes)| Target {
        members: vec![Sealed {
            id: PartitionId(id),
            range,
            ending: Ending { bytes, ..Ending::empty_at(1 + id) },
        }],
        holders: Vec::new(),
        drops_tombstones_below: 3,
    };
    let round = Round {
        stream: StreamId(1),
        settings: Compaction::default(),
        worker: NodeId(1),
        boot: BootId(1),
        sources: Vec::new(),
        targets: [(1, 1), (2, 0)].map(target).into(),
        attempt: None,
        outcome: None,
    };
    let (spent_below, lossy_below) = (RangeMap::filled(3), RangeMap::filled(lossy_below));
    let history = History { spent_below, lossy_below, ..History::default() };
    let read_ledgers: ReadLedgers = |table| {
        let undecided = table[1..].iter().map(|it| TransactionId((*it).into())).collect();
        (table[0] == 1).then_some((0, undecided)).into_iter().collect()
    };
    let mut pass = Pass::new(&round, (slots, false), (history, read_ledgers), 1 << 10);
    while let Some(Need::Read(want)) = pass.need() {
        let given = match want {
            Want::Table(id, _, _, piece) => {
                // It was open when its own partition ended.
                let table = if id == PartitionId(1) { &[1, 7] } else { table };
                Given::Table(table.get(piece).map(|it| vec![*it].into()).into_iter().collect())
            }
            _ => Given::Records(vec![page.clone()]),
        };
        pass.take(given).unwrap();
    }
    log.iter().map(|it| pass.judge.verdict(it, 3)).collect()
}

#[test]
fn a_record_whose_marker_release_0_3_has_dropped_is_made_plain() {
    assert_eq!(verdicts_on_a_leftover(&[1, 8], 0), [Verdict::Drop, Verdict::KeepAsPlain]);
}

#[test]
fn a_leftover_stays_if_it_is_open_or_its_ledger_or_its_marker_may_be_lost() {
    for (table, lossy_below) in [(&[1, 7][..], 0), (&[0], 0), (&[1], 2)] {
        assert_eq!(verdicts_on_a_leftover(table, lossy_below), [Verdict::Keep; 2], "{table:?}");
    }
}
