//! Each check is shown to fail, on a story in which only that one thing goes wrong.

use tidelog_protocol::{Ending, HashRange, Instant, KeyHash, Offset, Partition, PartitionId};

use super::*;

const PARENT: PartitionId = PartitionId(1);
const CHILD: PartitionId = PartitionId(2);

/// A van's first reading is saved, its partition rolls, and its second is saved in the child.
struct Story {
    producers: [usize; 2],
    /// Whether the second write starts before the first is answered.
    is_pipelined: bool,
    answers: [Answer<()>; 2],
    deliveries: Vec<(usize, PartitionId, Offset)>,
    lineage: [Partition; 2],
}

impl Story {
    fn new() -> Self {
        let (position, digest, last_saved_at, stream, replicas) = Default::default();
        let ending = Some(Ending { offset: 1, position, digest, bytes: 0, last_saved_at, kept_tail: 0 });
        let (range, parents, children) = (HashRange::ALL, vec![], vec![CHILD]);
        let parent = Partition { id: PARENT, stream, range, parents, children, replicas, start: 0, ending };
        let (parents, children) = (vec![PARENT], vec![]);
        let child = Partition { id: CHILD, parents, children, start: 1, ending: None, ..parent.clone() };
        Self {
            producers: [1, 2],
            is_pipelined: false,
            answers: [Answer::Saved(PARENT, Some(0)), Answer::Saved(CHILD, None)],
            deliveries: vec![(0, PARENT, 0), (1, CHILD, 1)],
            lineage: [parent, child],
        }
    }

    /// The first write ends up in the child, and the second in the parent.
    fn swap(&mut self) {
        self.answers = [Answer::Saved(CHILD, None), Answer::Saved(PARENT, None)];
        self.deliveries = vec![(1, PARENT, 0), (0, CHILD, 1)];
    }

    fn check(self) -> Checked {
        let (mut history, now, [first, second]) = (History::default(), Instant(0), self.answers);
        let start = |history: &mut History<()>, nth: usize| {
            history.start(now, self.producers[nth], Van(1).into(), None)
        };
        let first_id = start(&mut history, 0);
        let early_id = self.is_pipelined.then(|| start(&mut history, 1));
        history.on_answer(now, first_id, first)?;
        let second_id = early_id.unwrap_or_else(|| start(&mut history, 1));
        history.on_answer(now, second_id, second)?;
        for (nth, partition, offset) in self.deliveries {
            history.on_delivery(WriteId(nth), Place { partition, offset })?;
        }
        history.check_nothing_is_lost(|_, _| false)?;
        history.check_order(|_| None)?;
        history.check_places(|id| self.lineage.iter().find(|it| it.id == id))?;
        check_lineage(&self.lineage)?;
        history.check_offsets_are_dense(&self.lineage)
    }
}

#[track_caller]
fn fails(saying: &str, change: impl FnOnce(&mut Story)) {
    let mut story = Story::new();
    change(&mut story);
    let violation = story.check().unwrap_err();
    assert!(violation.detail.contains(saying), "{violation}");
}

#[test]
fn a_true_story_passes_and_so_does_either_order_of_concurrent_writes() {
    Story::new().check().unwrap();
    let mut story = Story { is_pipelined: true, ..Story::new() };
    story.swap();
    story.check().unwrap();
}

#[test]
fn a_saved_record_is_stored_once_and_a_refused_one_never() {
    fails("write 0 of van-1 was saved in p1, and is lost", |story| _ = story.deliveries.remove(0));
    fails("write 1 of van-1 was saved in p2, and is lost", |story| _ = story.deliveries.remove(1));
    fails("and also at", |story| story.deliveries.push((1, CHILD, 2)));
    fails("and now holds", |story| story.deliveries[1] = (1, PARENT, 0));
    fails("was refused", |story| story.answers[1] = Answer::Refused(()));
    fails("was saved in p1, but is at", |story| story.answers[1] = Answer::Saved(PARENT, None));
}

#[test]
fn a_keys_order_agrees_with_what_its_producers_saw() {
    fails("was saved before", Story::swap);
    fails("one producer sent", |story| {
        (story.producers, story.is_pipelined) = ([1, 1], true);
        story.swap();
    });
    fails("has records at", |story| story.deliveries[1] = (1, CHILD, 0));
}

#[test]
fn a_record_lies_inside_its_partition() {
    fails("outside", |story| {
        story.answers[1] = Answer::Unknown(());
        story.deliveries[1] = (1, PARENT, 1);
    });
    fails("outside", |story| story.lineage[0].range = HashRange::only(KeyHash(7)));
    fails("never opened", |story| story.lineage[1].id = PartitionId(3));
}

#[test]
fn one_generation_is_open_and_follows_the_last_without_a_gap() {
    fails("a listing shows", |story| story.lineage[0].ending = None);
    fails("with the child", |story| story.lineage[1].start = 0);
    fails("do not tile", |story| story.lineage[1].range = HashRange::only(Van(1).hash()));
    let move_child = |story: &mut Story| (story.lineage[1].start, story.deliveries[1]) = (2, (1, CHILD, 2));
    fails("its parents end at", move_child);
    fails("no record was found", |story| {
        move_child(story);
        story.lineage[0].ending.as_mut().unwrap().offset = 2;
    });
}

#[test]
fn extents_count_what_lies_outside_a_partition() {
    let [mut partition, _] = Story::new().lineage;
    (partition.range, partition.start) = (HashRange::only(KeyHash(7)), 10);
    partition.ending.as_mut().unwrap().offset = 20;
    for (hash, offset, trespasses) in [(7, 19, 0), (7, 20, 1), (7, 9, 1), (8, 15, 1)] {
        let mut extents = Extents::default();
        extents.add(PARENT, Extent::of(KeyHash(7), 10));
        extents.add(PARENT, Extent::of(KeyHash(hash), offset));
        assert_eq!(extents.trespasses(&partition), trespasses);
    }
}
