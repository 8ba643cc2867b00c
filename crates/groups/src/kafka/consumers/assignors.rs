//! Sharing topics' slots among the members that subscribe to them.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::StreamId;
use tidelog_protocol::wire::kafka_consumers::{Assignor, SlotSet, Topics};

/// Members with the same topics are even after a few. Others may stay a little uneven, so that the work is bounded.
const MOST_PASSES: usize = 16;

/// Each topic's count of slots, and the places of its subscribers.
type Subscribers = BTreeMap<StreamId, (u32, Vec<usize>)>;

/// Gives each member's next target, from its topics and its last one.
pub(super) fn assign(assignor: Assignor, members: &[(&Topics, &SlotSet)]) -> Vec<SlotSet> {
    let mut topics = Subscribers::new();
    for (place, (wanted, _)) in members.iter().enumerate() {
        wanted
            .iter()
            .for_each(|(id, (_, count))| topics.entry(*id).or_insert((*count, Vec::new())).1.push(place));
    }
    match assignor {
        Assignor::Range => in_runs(&topics, members.len()),
        Assignor::Uniform => {
            let kept = |(wanted, last): &(&Topics, &SlotSet)| {
                last.iter().copied().filter(|it| wanted.contains_key(&it.0)).collect()
            };
            evenly(&topics, members.iter().map(kept).collect())
        }
    }
}

fn in_runs(topics: &Subscribers, members: usize) -> Vec<SlotSet> {
    let mut targets = vec![SlotSet::new(); members];
    for (topic, (count, places)) in topics {
        for slot in 0..*count {
            targets[places[slot as usize * places.len() / *count as usize]].insert((*topic, slot));
        }
    }
    targets
}

fn evenly(topics: &Subscribers, mut targets: Vec<SlotSet>) -> Vec<SlotSet> {
    let taken = SlotSet::from_iter(targets.iter().flatten().copied());
    for (topic, (count, places)) in topics {
        let mut loads = loads(places, &targets);
        for slot in (0..*count).map(|slot| (*topic, slot)).filter(|slot| !taken.contains(slot)) {
            give_to_lightest(slot, &mut loads, &mut targets);
        }
    }
    for _ in 0..MOST_PASSES {
        if topics.iter().map(|(topic, (_, places))| level(*topic, places, &mut targets)).sum::<usize>() == 0 {
            break;
        }
    }
    targets
}

/// Moves one topic's slots from its heaviest subscribers to its lightest, and says how many.
fn level(topic: StreamId, places: &[usize], targets: &mut [SlotSet]) -> usize {
    let (mut loads, mut moved) = (loads(places, targets), 0);
    while let Some((most, heaviest)) = loads.pop_last()
        && loads.first().is_some_and(|(least, _)| most > least + 1)
    {
        if let Some(&slot) = targets[heaviest].range((topic, 0)..=(topic, u32::MAX)).next_back() {
            targets[heaviest].remove(&slot);
            give_to_lightest(slot, &mut loads, targets);
            loads.insert((most - 1, heaviest));
            moved += 1;
        }
    }
    moved
}

/// How many slots each of some members has, of any topic, with its place.
fn loads(places: &[usize], targets: &[SlotSet]) -> BTreeSet<(usize, usize)> {
    places.iter().map(|place| (targets[*place].len(), *place)).collect()
}

fn give_to_lightest(slot: (StreamId, u32), loads: &mut BTreeSet<(usize, usize)>, targets: &mut [SlotSet]) {
    let (least, lightest) = loads.pop_first().expect("a topic has a subscriber");
    targets[lightest].insert(slot);
    loads.insert((least + 1, lightest));
}
