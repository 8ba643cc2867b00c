use tidelog_protocol::wire::{AckStatus, Batch, ClaimStep, Tag};
use tidelog_protocol::{
    HashFunction, HashRange, PartitionId, Partitioner, ProducerId, Record, Slots, StreamId, codec,
};

use crate::Spec;
use crate::slots::{Drafting, SlotTable, Stamper};

const KEY: &[u8] = b"van-7";

/// The only partition of a topic. It has a new leader for each entry, which starts from a snapshot.
struct Partition {
    table: SlotTable,
    has_safeguards: bool,
}

fn slots() -> Slots {
    Slots::new(2, Partitioner::Murmur2).unwrap()
}

fn batch(records: &[u8]) -> Batch<'_> {
    Batch {
        tag: Tag(0, 0),
        producer: ProducerId(7),
        stream: StreamId(1),
        partition: PartitionId(1),
        epoch: 0,
        first_seq: 0,
        unsettled: 0,
        fresh: false,
        for_slot: true,
        follows_gaps: false,
        records,
    }
}

fn record_in(slot: u32) -> Vec<u8> {
    let (mut encoded, explicit_hash) = (Vec::new(), slot != slots().of_key(KEY));
    Record { explicit_hash, ..Record::new(slots().place(slot, KEY), KEY, b"") }.encode_into(&mut encoded);
    encoded
}

impl Partition {
    fn entry<T>(&mut self, act: impl FnOnce(&mut Stamper, &SlotTable, Drafting) -> T) -> T {
        let (mut stamper, has_safeguards) = (Stamper::default(), self.has_safeguards);
        let drafting = Drafting { number: 0, refuses_new_rows: false, has_safeguards, second: 0 };
        let outcome = act(&mut stamper, &self.table, drafting);
        let (advances, checks) = stamper.finish_draft(&self.table);
        self.table.apply(advances, checks);
        self.table = codec::decode(&codec::encode(&self.table)).unwrap();
        outcome
    }

    /// The offset in its ack, if that covers a number.
    fn place(&mut self, batch: Batch<'_>) -> Result<Option<u64>, AckStatus> {
        let spec = Spec {
            id: batch.partition,
            stream: batch.stream,
            range: HashRange::ALL,
            hash: HashFunction::Slots(slots()),
            replicas: Vec::new(),
            opens_at: Some(0),
            forgotten_producers: tidelog_protocol::RangeMap::filled(0),
            heir: None,
        };
        match self.entry(|it, table, drafting| it.place(&batch, (&spec, table), drafting))?.status {
            AckStatus::Committed { first_seq, next_seq, first_offset, .. } => {
                Ok((next_seq > first_seq).then_some(first_offset))
            }
            other => Err(other),
        }
    }

    fn claim(&mut self, step: ClaimStep) -> Result<Option<u64>, AckStatus> {
        self.place(Batch { first_seq: step as u64, ..batch(&[]).claiming(0) })
    }

    fn admits_native(&mut self) -> bool {
        let record = record_in(slots().of_key(KEY));
        self.entry(|it, table, drafting| it.admit_native(&batch(&record), (slots(), table), drafting).is_ok())
    }
}

fn partition(has_safeguards: bool) -> Partition {
    Partition { table: SlotTable::new(0..2, 0), has_safeguards }
}

#[test]
fn to_ask_who_has_a_slot_does_not_take_it() {
    let mut partition = partition(true);
    assert_eq!(partition.claim(ClaimStep::Ask), Ok(Some(ClaimStep::FREE)));
    assert!(partition.admits_native());
    for step in [ClaimStep::Ask, ClaimStep::Take, ClaimStep::Confirm] {
        assert_eq!(partition.claim(step), Err(AckStatus::Behind));
    }
}

#[test]
fn a_slot_remembers_that_the_whole_topic_is_claimed() {
    let mut partition = partition(false);
    assert_eq!([ClaimStep::Ask, ClaimStep::Confirm].map(|it| partition.claim(it)), [Ok(None), Ok(None)]);
    partition.has_safeguards = true;
    for step in [ClaimStep::Take, ClaimStep::Ask, ClaimStep::Confirm] {
        assert_eq!(partition.claim(step), Ok(Some(ClaimStep::TAKEN)));
        assert!(!partition.admits_native());
    }
    assert_eq!(partition.claim(ClaimStep::Ask), Ok(Some(ClaimStep::ALL_TAKEN)));
}

#[test]
#[should_panic(expected = "the key is in two slots")]
fn known_issue_a_key_that_was_misplaced_before_the_upgrade_is_not_put_in_a_second_slot() {
    let mut partition = partition(false);
    assert_eq!(partition.place(batch(&record_in(1 - slots().of_key(KEY)))), Ok(Some(0)));
    partition.has_safeguards = true;
    assert!(!partition.admits_native(), "the key is in two slots");
}
