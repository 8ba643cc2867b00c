//! Each check is shown to fail, on a story in which only that one thing goes wrong.

use std::ops::Range;

use tidelog_protocol::{HashRange, KeyHash, RangeMap, Record, SavedRecord, Timestamp};

use super::*;
use crate::fleet::{Reading, Series, Stamp};

const KEY: &[u8] = b"van";
/// With one key, this is the series of its second producer.
const SECOND_SERIES: Series = 1;

/// Three members of a group, reading a key of which ten records were saved.
struct Story {
    stamp: Stamp,
    members: [Trail; 3],
    written: Written,
    owed_from: Vec<u32>,
    now_ns: u64,
}

impl Story {
    fn new() -> Self {
        let day = include_str!("../../../../workloads/day.toml");
        let workload = crate::workload::Workload::parse(day, &["fleet.keys=1".into()]).unwrap();
        let range = HashRange::new(KeyHash(6), KeyHash(7)).unwrap();
        let members = std::array::from_fn(|_| Trail::new(&workload, range).in_group());
        let written = Written { sent: vec![10, 0], ..Written::default() };
        Self { stamp: Stamp::new(&workload), members, written, owed_from: Vec::new(), now_ns: 0 }
    }

    fn value(&self, series: Series, seq: u32, after: Option<u32>) -> Vec<u8> {
        let mut value = Vec::new();
        self.stamp.write(KEY, Reading { series, seq, after, intended: 0 }, &mut value);
        value
    }

    fn gets(mut self, member: usize, record: Record<'_>) -> Self {
        self.now_ns += 1;
        let saved = SavedRecord { offset: self.now_ns, saved_at: Timestamp(0), record };
        self.members[member].deliver([saved].into_iter(), self.now_ns, &mut Vec::new());
        self
    }

    fn reads_one(self, member: usize, series: Series, seq: u32, after: Option<u32>) -> Self {
        let value = self.value(series, seq, after);
        self.gets(member, Record::new(KeyHash(7), KEY, &value))
    }

    fn reads(self, member: usize, seqs: Range<u32>) -> Self {
        seqs.fold(self, |story, seq| story.reads_one(member, 0, seq, None))
    }

    fn dies(mut self, member: usize) -> Self {
        self.members[member].die(&RangeMap::default());
        self
    }

    /// The group accepts a commit of all that the member has had.
    fn commits(mut self, member: usize) -> Self {
        self.members[member].on_confirmed(&RangeMap::filled(self.now_ns + 1));
        self
    }

    fn hands_in(mut self, member: usize) -> Self {
        self.members[member].end_runs(u64::MAX);
        self
    }

    /// The errors and the redeliveries, which must not depend on whose findings arrive first.
    fn verdict(mut self) -> (Errors, u64) {
        self.members.iter_mut().for_each(|trail| trail.end_runs(u64::MAX));
        let findings = self.members.each_mut().map(|trail| trail.take_findings().unwrap_or_default());
        let verdicts = [[0, 1, 2], [2, 1, 0], [0, 2, 1]].map(|order| {
            let mut audit = Audit::new(0);
            order.into_iter().for_each(|member| audit.add(findings[member].clone()));
            (audit.verdict(&self.written, &self.owed_from), audit.redelivered())
        });
        assert!(verdicts.iter().all(|verdict| *verdict == verdicts[0]), "{verdicts:?}");
        verdicts[0]
    }

    fn errors(self) -> Errors {
        self.verdict().0
    }
}

macro_rules! only {
    ($error:ident: $count:expr) => {
        Errors { $error: $count, ..Errors::default() }
    };
}

#[test]
fn handovers_there_and_back_are_no_error() {
    let story = Story::new().reads(0, 0..3).reads(1, 3..5).reads(2, 5..8).reads(0, 8..10);
    assert_eq!(story.verdict(), (Errors::default(), 0));
}

#[test]
fn a_gap_is_lost_even_in_a_handover_or_at_a_death() {
    assert_eq!(Story::new().reads(0, 2..10).errors(), only!(lost: 2));
    assert_eq!(Story::new().reads(0, 0..4).reads(0, 5..10).errors(), only!(lost: 1));
    assert_eq!(Story::new().reads(0, 0..4).reads(1, 5..10).errors(), only!(lost: 1));
    assert_eq!(Story::new().reads(0, 0..4).dies(0).reads(1, 7..10).errors(), only!(lost: 3));
}

#[test]
fn a_missing_tail_is_undelivered_unless_it_was_never_acknowledged() {
    assert_eq!(Story::new().errors(), only!(undelivered: 10));
    let mut story = Story::new().reads(0, 0..6);
    story.written.in_doubt_from.insert(0, 8);
    assert_eq!(story.errors(), only!(undelivered: 2));
}

#[test]
fn a_repeat_is_a_duplicate_unless_a_dead_member_had_it() {
    assert_eq!(Story::new().reads(0, 0..6).reads(0, 5..10).dies(0).errors(), only!(duplicated: 1));
    assert_eq!(Story::new().reads(0, 0..6).reads(1, 4..10).errors(), only!(duplicated: 2));
    assert_eq!(Story::new().reads(0, 0..6).dies(0).reads(1, 4..10).verdict(), (Errors::default(), 2));
    let later = Story::new().reads(0, 0..3).dies(0).reads(1, 3..7).reads(2, 6..10);
    assert_eq!(later.errors(), only!(duplicated: 1));
}

#[test]
fn a_successor_may_go_back_to_the_last_commit_and_no_further() {
    let death = || Story::new().reads(0, 0..4).commits(0).reads(0, 4..6).dies(0);
    assert_eq!(death().reads(1, 4..10).verdict(), (Errors::default(), 2));
    assert_eq!(death().reads(1, 3..10).verdict(), (only!(duplicated: 1), 2));
    assert_eq!(death().reads(0, 3..10).verdict(), (only!(duplicated: 1), 2));
}

#[test]
fn one_death_excuses_one_repeat() {
    let twice = |story: Story| story.reads(2, 4..10).verdict();
    let once = || Story::new().reads(0, 0..6).dies(0).reads(1, 4..6);
    assert_eq!(twice(once()), (only!(duplicated: 2), 2));
    assert_eq!(twice(once().dies(1)), (Errors::default(), 4));
}

#[test]
fn a_later_death_does_not_excuse_a_repeat_in_a_handover() {
    let handover = || Story::new().reads(0, 0..6).commits(0).reads(1, 4..10).commits(1);
    assert_eq!(handover().dies(0).errors(), only!(duplicated: 2));
    assert_eq!(handover().dies(1).errors(), only!(duplicated: 2));
}

#[test]
fn a_later_death_does_not_excuse_a_range_that_was_given_up_uncommitted() {
    let mut story = Story::new().reads(0, 0..6).reads(1, 4..10);
    let (kept, value) = (KeyHash(6), story.value(SECOND_SERIES, 0, None));
    story = story.gets(0, Record::new(kept, KEY, &value));
    story.written.sent[1] = 1;
    let mut confirmed = RangeMap::default();
    confirmed.raise(HashRange::only(kept), story.now_ns + 1);
    story.members[0].die(&confirmed);
    assert_eq!(story.errors(), only!(duplicated: 2));
}

#[test]
fn a_member_may_hear_that_it_was_expelled_after_its_runs_were_handed_in() {
    let story = Story::new().reads(0, 0..6).hands_in(0).reads(1, 4..10).dies(0);
    assert_eq!(story.verdict(), (Errors::default(), 2));
}

#[test]
fn a_swap_is_a_reorder_even_between_members() {
    let alone = Story::new().reads(0, 0..4).reads(0, 5..6).reads(0, 4..5).reads(0, 6..10).errors();
    assert!(alone.reordered > 0 && alone.total() == alone.reordered);
    let overtaken = Story::new().reads(0, 0..4).reads(1, 5..10).reads(0, 4..5);
    assert_eq!(overtaken.errors(), only!(reordered: 1));
}

#[test]
fn a_shared_key_keeps_what_was_acknowledged_before_what_was_sent_later() {
    let story = |after| {
        let mut story = Story::new().reads_one(0, SECOND_SERIES, 0, Some(after)).reads_one(0, 0, 0, Some(0));
        story.written.sent = vec![1, 1];
        story
    };
    assert_eq!(story(0).errors(), Errors::default());
    assert_eq!(story(1).errors(), only!(reordered: 1));
}

#[test]
fn readers_that_disagree_on_a_shared_keys_order_have_different_digests() {
    let digest = |series: [Series; 2]| {
        let mut story = Story::new().reads_one(0, series[0], 0, Some(0)).reads_one(0, series[1], 0, Some(0));
        story.members[0].take_findings().unwrap().order_digest
    };
    assert_ne!(digest([0, SECOND_SERIES]), digest([SECOND_SERIES, 0]));
}

#[test]
fn any_changed_byte_or_key_is_corrupt() {
    let value = Story::new().value(0, 0, None);
    let with = |key: &[u8], value: &[u8]| Story::new().gets(0, Record::new(KeyHash(7), key, value));
    for position in 0..value.len() {
        let mut flipped = value.clone();
        flipped[position] ^= 1;
        assert_eq!(with(KEY, &flipped).reads(0, 0..10).errors(), only!(corrupt: 1));
        assert_eq!(with(KEY, &value[..position]).reads(0, 0..10).errors(), only!(corrupt: 1));
    }
    assert_eq!(with(b"bus", &value).reads(0, 0..10).errors(), only!(corrupt: 1));
}

#[test]
fn a_record_that_was_never_sent_or_not_asked_for_is_a_phantom() {
    assert_eq!(Story::new().reads(0, 0..12).errors(), only!(phantom: 2));
    let value = Story::new().value(0, 0, None);
    let stray = Story::new().gets(1, Record::new(KeyHash(8), KEY, &value));
    assert_eq!(stray.reads(0, 0..10).errors(), only!(phantom: 1));
}

#[test]
fn a_reader_from_the_end_owes_all_that_was_sent_once_it_had_begun() {
    let from_end = || Story { owed_from: vec![5, 0], ..Story::new() };
    assert_eq!(from_end().reads(0, 3..10).errors(), Errors::default());
    assert_eq!(from_end().reads(0, 6..10).errors(), only!(lost: 1));
    assert_eq!(from_end().reads(0, 2..3).reads(0, 4..10).errors(), only!(lost: 1));
}
