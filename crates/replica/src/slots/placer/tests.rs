use tidelog_protocol::wire::{AckStatus, Batch, Caution, ClaimStep, SlotAppend, SlotCall, SlotHeader, Tag};
use tidelog_protocol::{
    HashFunction, HashRange, PartitionId, Partitioner, ProducerId, RangeMap, Record, Slots, StreamId, codec,
};

use super::{Change, Side};
use crate::inheritance::{Inheritance, Tables};
use crate::slots::{Drafting, SlotTable, Stamper};
use crate::state::State;
use crate::{Heir, Spec};

/// The only partition of a topic. It has a new leader for each entry, which starts from a snapshot.
pub(crate) struct Partition {
    pub table: SlotTable,
}

fn slots() -> Slots {
    Slots::new(Slots::MAX / 4, Partitioner::Murmur2).unwrap()
}

pub(crate) fn spec() -> Spec {
    Spec {
        id: PartitionId(1),
        cluster: tidelog_protocol::ClusterId(1),
        stream: StreamId(1),
        range: HashRange::ALL,
        hash: HashFunction::Slots(slots()),
        replicas: Vec::new(),
        opens_at: Some(0),
        forgotten_producers: RangeMap::filled(0),
        last_loss: RangeMap::default(),
        heir: None,
    }
}

pub(crate) fn batch(records: &[u8]) -> Batch<'_> {
    Batch {
        tag: Tag(0, 0),
        producer: ProducerId(7),
        stream: StreamId(1),
        partition: PartitionId(1),
        epoch: 0,
        first_seq: 0,
        unsettled: 0,
        numbering: SlotAppend::default().into(),
        records,
        shapes: &[],
    }
}

pub(crate) fn cautious(records: &[u8], caution: Caution) -> Batch<'_> {
    Batch { numbering: SlotAppend { caution, ..SlotAppend::default() }.into(), ..batch(records) }
}

/// To slot 0.
pub(crate) fn call(call: SlotCall, keys: &[u8]) -> Batch<'_> {
    Batch { numbering: SlotHeader::of_call(0, call).into(), ..batch(keys) }
}

/// Keys whose home is slot 0.
pub(crate) fn vans(count: usize) -> Vec<String> {
    (0..).map(|n| format!("van-{n}")).filter(|it| slots().of_key(it.as_bytes()) == 0).take(count).collect()
}

pub(crate) fn record_in(slot: u32, key: &str) -> Vec<u8> {
    let (mut encoded, key) = (Vec::new(), key.as_bytes());
    Record { explicit_hash: slot != 0, ..Record::new(slots().place(slot, key), key, b"") }
        .encode_into(&mut encoded);
    encoded
}

impl Partition {
    pub fn entry<T>(&mut self, act: impl FnOnce(&mut Stamper, &SlotTable, Drafting<'_>) -> T) -> T {
        let mut stamper = Stamper::default();
        let drafting = Drafting {
            number: 0,
            refuses_new_rows: false,
            numbers_of: &|_| None,
            terms: Default::default(),
            may_forget_keys: false,
            forgotten_writers: Default::default(),
            is_unread: false,
            epoch: 5,
            wall: Default::default(),
            time: Default::default(),
        };
        let outcome = act(&mut stamper, &self.table, drafting);
        let (advances, checks) = stamper.finish_draft(&self.table);
        self.table.apply(advances, checks);
        self.table = codec::decode(&codec::encode(&self.table)).unwrap();
        outcome
    }

    /// The offset in its ack, if that covers a number.
    fn place(&mut self, batch: Batch<'_>) -> Result<Option<u64>, AckStatus> {
        match self.entry(|it, table, drafting| it.place(&batch, (&spec(), table), drafting))?.status {
            AckStatus::Committed { first_seq, next_seq, first_offset, .. } => {
                Ok((next_seq > first_seq).then_some(first_offset))
            }
            other => Err(other),
        }
    }

    fn claim(&mut self, step: ClaimStep) -> Result<Option<u64>, AckStatus> {
        self.place(call(SlotCall::Claim(step), &[]))
    }

    fn claim_key(&mut self, key: &str, step: ClaimStep) -> Result<Option<u64>, AckStatus> {
        self.place(call(SlotCall::Claim(step), &record_in(0, key)))
    }

    /// In slot 1, as a gateway that has taken the whole topic does.
    fn put_unclaimed(&mut self, key: &str, number: usize) -> Result<Option<u64>, AckStatus> {
        let numbering = SlotAppend { has_unclaimed_keys: true, ..SlotAppend::default() }.into();
        self.place(Batch { first_seq: number as u64, numbering, ..batch(&record_in(1, key)) })
    }

    fn put_claimed(&mut self, key: &str, epoch: u64) -> Result<Option<u64>, AckStatus> {
        let numbering = SlotAppend { claimed_in: Some(epoch), ..SlotAppend::default() }.into();
        self.place(Batch { numbering, ..batch(&record_in(1, key)) })
    }

    fn write_native(&mut self, key: &str) -> Result<(), AckStatus> {
        let record = record_in(0, key);
        self.entry(|it, table, drafting| it.claims.admit_native(&batch(&record), (slots(), table), drafting))
    }

    fn refuses_native(&mut self, key: &str) -> bool {
        matches!(self.write_native(key), Err(AckStatus::KeysRefused(..)))
    }

    fn gather(&mut self) {
        self.entry(|it, table, _| it.claims.fence(table, 0));
        assert!(self.table.is_fenced(0));
        let strays = self.table.strays(HashRange::ALL).map(|it| it.into_iter().collect());
        self.entry(|it, table, _| it.claims.on_gathered(strays, (slots(), table)));
    }
}

pub(crate) fn partition() -> Partition {
    Partition { table: SlotTable::new(0..slots().count(), 0) }
}

#[test]
fn to_ask_who_has_a_slot_does_not_take_it() {
    let mut partition = partition();
    assert_eq!(partition.claim(ClaimStep::Ask), Ok(Some(ClaimStep::FREE)));
    assert_eq!(partition.write_native(&vans(1)[0]), Ok(()));
    for step in [ClaimStep::Ask, ClaimStep::Take, ClaimStep::Confirm] {
        assert_eq!(partition.claim(step), Err(AckStatus::Behind));
    }
}

#[test]
fn a_slot_remembers_that_the_whole_topic_is_claimed() {
    let mut partition = partition();
    for step in [ClaimStep::Take, ClaimStep::Ask, ClaimStep::Confirm] {
        assert_eq!(partition.claim(step), Ok(Some(ClaimStep::TAKEN)));
        assert_eq!(partition.write_native(&vans(1)[0]), Err(AckStatus::Busy));
    }
    assert_eq!(partition.claim(ClaimStep::Ask), Ok(Some(ClaimStep::ALL_TAKEN)));
}

#[test]
fn each_key_stays_with_the_side_that_had_it_first() {
    let (mut partition, vans) = (partition(), vans(3));
    assert_eq!(partition.write_native(&vans[0]), Ok(()));
    assert_eq!(partition.claim_key(&vans[0], ClaimStep::Take), Err(AckStatus::Behind));
    assert_eq!(partition.claim_key(&vans[1], ClaimStep::Take), Ok(Some(ClaimStep::TAKEN)));
    assert_eq!(partition.claim_key(&vans[1], ClaimStep::Ask), Ok(Some(ClaimStep::TAKEN)));
    assert_eq!(partition.claim_key(&vans[2], ClaimStep::Ask), Ok(Some(ClaimStep::FREE)));
    assert_eq!([0, 1, 2].map(|it| partition.refuses_native(&vans[it])), [false, true, false]);
}

#[test]
fn a_slot_takes_no_unclaimed_key_once_it_has_told_of_its_strays() {
    let (mut partition, vans) = (partition(), vans(2));
    assert_eq!(partition.put_unclaimed(&vans[0], 0), Ok(Some(0)));
    assert_eq!(partition.write_native(&vans[0]), Err(AckStatus::Busy));
    partition.gather();
    assert_eq!(partition.put_unclaimed(&vans[1], 1), Err(AckStatus::Unclaimed));
    // A repeat is still answered.
    assert_eq!(partition.put_unclaimed(&vans[0], 0), Ok(Some(0)));
    assert!(partition.refuses_native(&vans[0]));
    assert_eq!(partition.write_native(&vans[1]), Ok(()));
}

#[test]
fn the_side_that_fills_its_list_gets_the_keys_that_are_left() {
    let (mut ours, mut theirs, mut vans) = (partition(), partition(), vans(slots().listed_keys() + 3));
    let (first, last) = (vans.remove(0), vans.pop().unwrap());
    assert!(ours.claim_key(&first, ClaimStep::Take).is_ok());
    for (number, van) in vans.iter().enumerate() {
        assert!(ours.write_native(van).is_ok() && theirs.put_unclaimed(van, number).is_ok());
    }
    theirs.gather();
    for van in vans.iter().chain([&last]) {
        assert!(ours.claim_key(van, ClaimStep::Take).is_err() && theirs.refuses_native(van));
    }
    assert!(ours.refuses_native(&first) && ours.claim_key(&first, ClaimStep::Take).is_ok());
    assert_eq!(ours.table.slot(0).placer.count_listed(), 1);
}

#[test]
fn a_stray_takes_no_room_from_the_keys_whose_home_it_lands_in() {
    let mut partition = partition();
    let at_home_in_1 =
        (0..).map(|n| format!("lorry-{n}")).find(|it| slots().of_key(it.as_bytes()) == 1).unwrap();
    for (number, van) in vans(slots().listed_keys()).iter().enumerate() {
        partition.put_unclaimed(van, number).unwrap();
    }
    partition.gather();
    let key = slots().place(1, at_home_in_1.as_bytes());
    assert_eq!(
        partition.table.slot(1).placer.giving((slots(), 1), Side::Kafka, key, false),
        Some(Change::List(1, Side::Kafka, key))
    );
}

/// See docs/known-issues.md#two-partitioners-in-one-topic
#[test]
#[should_panic(expected = "a key that nobody has is refused")]
fn known_issue_kafkas_producers_may_place_new_keys_beside_any_number_of_native_ones() {
    let (mut partition, mut vans) = (partition(), vans(slots().listed_keys() + 2));
    let new = vans.pop().unwrap();
    vans.iter().for_each(|van| partition.write_native(van).unwrap());
    assert!(partition.claim_key(&new, ClaimStep::Take).is_ok(), "a key that nobody has is refused");
}

#[test]
fn a_refusal_names_only_the_keys_that_are_refused() {
    let (mut partition, vans) = (partition(), vans(2));
    partition.write_native(&vans[0]).unwrap();
    partition.claim_key(&vans[1], ClaimStep::Take).unwrap();
    let records = [record_in(0, &vans[0]), record_in(0, &vans[1])].concat();
    let answer = partition
        .entry(|it, table, drafting| it.claims.admit_native(&batch(&records), (slots(), table), drafting));
    assert!(matches!(answer, Err(AckStatus::KeysRefused(keys, _)) if keys.len() == 1));
}

/// The older ancestor's table comes first, and fences every slot.
#[test]
fn an_heir_lists_its_strays_only_once_it_has_all_its_tables() {
    let (mut older, mut newer, van) = (partition(), partition(), &vans(1)[0]);
    older.claim(ClaimStep::Take).unwrap();
    newer.put_unclaimed(van, 0).unwrap();
    let tables = [newer, older].map(|it| {
        let mut state = State::new(&spec());
        state.slots = it.table;
        Tables::new(HashRange::ALL, state.take_tables())
    });
    let spec = Spec {
        heir: Some(Heir { may_follow_a_loss: true, has_passed_an_ancestor: false, epoch: 2 }),
        ..spec()
    };
    let (mut heir, mut inheritance) = (State::new(&spec), Inheritance::new(&spec, tables.into(), 1 << 10));
    let mut lists = Vec::new();
    while let Some(piece) = inheritance.next(&spec, 1 << 10) {
        heir.apply(Default::default(), piece, None);
        lists.extend(heir.may_list_strays(&spec, 0).then(|| heir.slots.strays(HashRange::ALL)));
    }
    assert_eq!(lists, [Some(vec![slots().place(0, van.as_bytes())])]);
}

#[test]
fn a_slot_that_has_heard_of_a_loss_refuses_older_claims_and_so_do_its_children() {
    let (mut parent, mut child, van) = (partition(), partition(), &vans(1)[0]);
    parent.gather();
    assert!(!parent.table.is_fenced(5));
    for loss in [5, 3] {
        parent.entry(|it, table, _| it.claims.fence(table, loss));
    }
    child.table.inherit(&parent.table.rows_for(0..u32::MAX, 0..0));
    for mut partition in [parent, child] {
        assert!(partition.table.is_fenced(5));
        assert_eq!(partition.put_claimed(van, 4), Err(AckStatus::Unclaimed));
        assert_eq!(partition.put_claimed(van, 5), Ok(Some(0)));
        // A repeat is still answered.
        assert_eq!(partition.put_claimed(van, 4), Ok(Some(0)));
    }
}

/// Or else any writer could shut out all strays for good.
#[test]
fn claims_are_revoked_only_up_to_an_epoch_that_has_come() {
    let (mut partition, van) = (partition(), &vans(1)[0]);
    for (epoch, answer) in [(6u64, Err(AckStatus::Busy)), (5, Ok(Some(ClaimStep::TAKEN)))] {
        assert_eq!(partition.place(call(SlotCall::Revoke(epoch), &[])), answer);
    }
    assert_eq!(partition.put_claimed(van, 4), Err(AckStatus::Unclaimed));
    assert_eq!(partition.put_claimed(van, 5), Ok(Some(0)));
}

/// Its ancestor may have promised that to the heir of another partition, in an entry that is lost.
#[test]
fn an_heir_refuses_the_claims_from_before_it_opened() {
    let spec = Spec {
        heir: Some(Heir { may_follow_a_loss: true, has_passed_an_ancestor: false, epoch: 5 }),
        ..spec()
    };
    let (mut state, mut inheritance) = (State::new(&spec), Inheritance::new(&spec, Vec::new(), 1 << 10));
    while let Some(piece) = inheritance.next(&spec, 1 << 10) {
        state.apply(Default::default(), piece, None);
    }
    let (mut heir, van) = (Partition { table: state.slots }, &vans(1)[0]);
    assert_eq!(heir.put_claimed(van, 4), Err(AckStatus::Unclaimed));
    assert!(heir.put_claimed(van, 5).is_ok());
}

/// A claimed stray may land in its parent after the first piece has left.
#[test]
fn a_child_lists_no_strays_before_it_opens() {
    let (mut parent, spec) = (partition(), Spec { opens_at: None, ..spec() });
    parent.gather();
    let mut child = State::new(&spec);
    child.slots.inherit(&parent.table.rows_for(0..u32::MAX, 0..0));
    assert!(!child.may_list_strays(&spec, 0));
}
