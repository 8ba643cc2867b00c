//! The rules that went by a library's name, against those that go by the table's habits, on generated batches.

#[path = "../../../kafka/src/clients/table.rs"]
#[allow(unreachable_pub, reason = "it is another crate's file")]
mod table;

use std::cell::Cell;
use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use tidelog_protocol::wire::{AckStatus, Batch, Caution, Habit, Habits, SlotAppend, Tag, Times};
use tidelog_protocol::{ProducerId, Random, Record, Timestamp, codec};

pub(crate) use self::table::Software as Library;
use crate::slots::for_comparison::{batch, spec};
use crate::{Heir, Spec, old_slots, slots};

const ALL: [Library; 6] =
    [Library::Other, Library::Java, Library::Librdkafka, Library::Franz, Library::Sarama, Library::KafkaJs];

thread_local!(static LIBRARY: Cell<Library> = const { Cell::new(Library::Other) });

/// What the old header would have said.
pub(crate) fn library() -> Library {
    LIBRARY.get()
}

/// Has one leader judge a batch. Gives the answer, whether it is stored, and the bytes of the entry and of the table.
macro_rules! judge {
    ($rules:ident, $table:expr, $batch:expr, $count:expr, $spec:expr, $wall:expr) => {{
        let drafting = $rules::Drafting {
            number: 0,
            refuses_new_rows: false,
            has_safeguards: true,
            has_key: &|_| false,
            may_forget_keys: false,
            forgotten_writers: Default::default(),
            is_unread: false,
            epoch: 5,
            wall: $wall,
        };
        let mut stamper = $rules::Stamper::default();
        let placed =
            stamper.place(&$batch, (&$spec, &$table), drafting).map(|it| (it.status, it.is_new, it.left_out));
        if let Ok((_, true, left_out)) = placed {
            (left_out..$count).for_each(|_| _ = stamper.stamp(0, &$table));
        }
        let (advances, checks) = stamper.finish_draft(&$table);
        let entry = codec::encode(&(&advances, &checks));
        $table.apply(advances, checks);
        (placed, entry, codec::encode(&$table))
    }};
}

/// Whether the two agree on all of one producer's 60 batches.
fn agree(library: Library, habits: Habits, seed: u64, tally: &mut BTreeMap<String, usize>) -> bool {
    LIBRARY.set(library);
    let random = &mut Random::seed_from_u64(seed);
    let mut spec = Spec { heir: Some(Heir { may_follow_a_loss: random.random(), epoch: 2 }), ..spec() };
    if random.random() {
        spec.forgotten_producers.set(spec.range, 9);
    }
    let (mut old, mut new) = (old_slots::SlotTable::new(0..1, 0), slots::SlotTable::new(0..1, 0));
    let (mut epoch, mut next, mut connection, mut start) = (0u16, 0u32, 1, 0);
    let mut sent: Vec<(u32, Vec<(u8, u64)>)> = Vec::new();
    (0..60).all(|step| {
        let earlier = (!sent.is_empty() && random.random_bool(0.5)).then(|| {
            sent[sent.len() - 1 - random.random_range(0..sent.len().min(9)) * random.random_range(0..2)]
                .clone()
        });
        let fresh = (0..random.random_range(1..4)).map(|_| (random.random_range(0..4), step / 3)).collect();
        let (mut first, mut values) = earlier.unwrap_or((next, fresh));
        match random.random_range(0..12) {
            0 => values.iter_mut().for_each(|it| it.1 += 1),
            1 if values.len() > 1 => _ = values.remove(0),
            2 => values.push((9, step)),
            _ => {}
        }
        match random.random_range(0..40) {
            0..3 => (epoch, first, next) = (epoch + 1, 0, 0),
            3..6 => first = next,
            6..9 => first = sent.last().map_or(0, |it| it.0),
            9..13 => first += random.random_range(1..4),
            13..17 => connection += 1,
            17 => {
                start += 1 << 33;
                let rows = (old.rows_for(0..1, 0..1), new.rows_for(0..1, 0..1));
                (old, new) = (old_slots::SlotTable::new(0..1, start), slots::SlotTable::new(0..1, start));
                old.adopt(&rows.0, start, true);
                new.adopt(&rows.1, start, true);
            }
            _ => {}
        }
        let request = random.random_bool(0.1).then(|| random.random_range(0..600));
        let caution = Caution {
            may_repeat_old_epoch: random.random_bool(0.8),
            may_be_given_up: random.random_bool(0.3),
            times: [Times::Own, Times::Unknown, Times::Restamped][random.random_range(0..3)],
            follows_a_contest: random.random_bool(0.2),
            habits,
            repeats_a_failure: random.random_bool(0.2),
            follows_a_failure: random.random_bool(0.2),
            may_ignore_answers: random.random(),
            may_be_sent_twice: random.random_bool(0.2),
            connection: if request.is_some() { 0 } else { connection },
            request,
            turn: 0,
        };
        let (mut records, count) = (Vec::new(), values.len() as u32);
        for (value, time) in &values {
            let hash = spec.hash.slots().unwrap().place(0, b"");
            Record {
                explicit_hash: true,
                null_key: true,
                created_at: Some(Timestamp(*time)),
                ..Record::new(hash, b"", &[*value])
            }
            .encode_into(&mut records);
        }
        let producer_epoch = epoch.saturating_sub(random.random_bool(0.02).into());
        let slot = Some(SlotAppend { producer_epoch, caution, ..SlotAppend::default() }.into());
        let (tag, unsettled) = (Tag(0, random.random_range(0..4)), random.random_bool(0.2).into());
        let batch = Batch { tag, unsettled, first_seq: first.into(), slot, ..batch(&records) };
        let wall = Timestamp(step * 20_000);
        let (before, now) =
            (judge!(old_slots, old, batch, count, spec, wall), judge!(slots, new, batch, count, spec, wall));
        if matches!(before.0, Ok((_, true, _))) {
            next = first + count;
        }
        sent.push((first, values));
        *tally.entry(format!("{:?}", before.0).replace(|it: char| it.is_ascii_digit(), "")).or_default() += 1;
        before == now
    })
}

#[test]
fn habits_judge_as_names_did() {
    let mut tally = BTreeMap::new();
    for library in ALL {
        (0..10_000).for_each(|seed| {
            assert!(agree(library, library.habits(), seed, &mut tally), "{library:?}, seed {seed}")
        });
    }
    println!("{tally:#?}");
}

#[test]
fn any_wrong_cell_of_the_table_would_show() {
    for (library, wrong) in ALL.into_iter().flat_map(|library| Habit::ALL.map(|it| (library, it))) {
        let habits = Habit::ALL
            .into_iter()
            .filter(|it| library.habits().has(*it) != (*it == wrong))
            .fold(Habits::NONE, Habits::with);
        assert!(
            (0..10_000).any(|seed| !agree(library, habits, seed, &mut BTreeMap::new())),
            "{library:?}, {wrong:?}"
        );
    }
}
