//! A range map against an array, over a few hashes at the bottom of the space and a few at the top.

use proptest::collection::vec;
use proptest::prelude::*;
use tidelog_protocol::{HashRange, KeyHash, RangeMap, codec};

const POINTS: usize = 12;

fn hash(point: usize) -> KeyHash {
    KeyHash(if point < POINTS / 2 { point as u64 } else { u64::MAX - (POINTS - 1 - point) as u64 })
}

fn span() -> impl Strategy<Value = (usize, usize, HashRange)> {
    (0..POINTS, 0..POINTS).prop_map(|(a, b)| {
        let (first, last) = (a.min(b), a.max(b));
        (first, last, HashRange::new(hash(first), hash(last)).unwrap())
    })
}

proptest! {
    #[test]
    fn many_ranges_at_once_are_as_one_at_a_time(changes in vec((span(), 0..4u8), 0..12), at in 0..12usize) {
        let (mut map, mut raises) = (RangeMap::default(), RangeMap::default());
        for (number, ((_, _, range), value)) in changes.into_iter().enumerate() {
            if number < at { map.set(range, value) } else { raises.set(range, value) }
        }
        let (raises, mut expected) = (|| raises.iter().filter(|(_, value)| **value > 0), map.clone());
        raises().for_each(|(range, value)| expected.raise(range, *value));
        map.update_all(raises(), |old, value| *old = (**value).max(*old));
        prop_assert_eq!(map, expected);
    }

    #[test]
    fn a_copy_is_as_setting_each_run(changes in vec((span(), 0..4u8, any::<bool>()), 0..12), (_, _, copied) in span()) {
        let (mut map, mut source) = (RangeMap::default(), RangeMap::default());
        map.set(copied, 1);
        for ((_, _, range), value, is_of_source) in changes {
            if is_of_source { source.set(range, value) } else { map.set(range, value) }
        }
        let mut expected = map.clone();
        source.within(copied).for_each(|(run, value)| expected.set(run, *value));
        map.copy(copied, &source);
        prop_assert_eq!(map, expected);
    }

    #[test]
    fn it_agrees_with_an_array(changes in vec((span(), 0..4u8, any::<bool>()), 0..20), asked in span()) {
        let (mut map, mut model) = (RangeMap::default(), [0; POINTS]);
        for ((first, last, range), value, only_raise) in changes {
            if only_raise { map.raise(range, value) } else { map.set(range, value) }
            for old in &mut model[first..=last] {
                *old = if only_raise { value.max(*old) } else { value };
            }
        }
        prop_assert_eq!(std::array::from_fn(|point| *map.get(hash(point))), model);

        let runs: Vec<_> = map.iter().collect();
        prop_assert!(runs.windows(2).all(|pair| pair[0].1 != pair[1].1), "equal neighbours are one run");
        prop_assert_eq!(codec::decode(&codec::encode(&map)), Ok(map.clone()));

        let (first, last, range) = asked;
        let tiled = map.within(range).map(|(run, _)| Some(run)).reduce(|left, right| left?.join(right?));
        prop_assert_eq!(tiled.flatten(), Some(range));
        prop_assert!(map.within(range).all(|(run, value)| map.get(run.first()) == value));
        prop_assert!(model[first..=last].iter().all(|value| map.lowest(range) <= *value));
        prop_assert!(map.within(range).any(|(_, value)| *value == map.lowest(range)));
    }
}
