//! Putting a plain stream's records in the order of their hashes.
//!
//! A partition's hashes are spread evenly, so a record's place follows nearly from its hash. Comparisons would each be a branch
//! that cannot be foreseen.

use crate::draft::Entry;

/// Fewer records are sorted sooner than they are counted.
const LEAST_COUNTED: usize = 24;

/// The records' indexes, by hash and then as they came.
pub(crate) fn by_hash(records: &[Entry<'_>]) -> Vec<u32> {
    let hash = |index: u32| records[index as usize].hash.0;
    let sort = |order: &mut [u32]| order.sort_unstable_by_key(|index| (hash(*index), *index));
    let indexes = 0..records.len() as u32;
    if records.len() < LEAST_COUNTED {
        let mut order = Vec::from_iter(indexes);
        sort(&mut order);
        return order;
    }
    let (least, most) =
        indexes.clone().map(hash).fold((u64::MAX, 0), |(least, most), it| (it.min(least), it.max(most)));
    let bucket_bits = records.len().ilog2() + 2;
    let shift = (u64::BITS - (most - least).leading_zeros()).saturating_sub(bucket_bits);
    let bucket = |index| ((hash(index) - least) >> shift) as usize;

    let mut table = vec![0u32; records.len() + ((most - least) >> shift) as usize + 1];
    let (order, places) = table.split_at_mut(records.len());
    indexes.clone().for_each(|index| places[bucket(index)] += 1);
    places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for index in indexes {
        let place = &mut places[bucket(index)];
        order[*place as usize] = index;
        *place += 1;
    }
    let mut at = 1;
    while at < order.len() {
        if hash(order[at]) < hash(order[at - 1]) {
            // Each place is now the end of its bucket.
            let shared = bucket(order[at]);
            at = places[shared] as usize;
            sort(&mut order[places[..shared].last().map_or(0, |end| *end as usize)..at]);
        }
        at += 1;
    }
    table.truncate(records.len());
    table
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidelog_protocol::KeyHash;

    use super::*;

    proptest! {
        #[test]
        fn it_is_a_stable_sort_however_the_hashes_are_spread(hashes in prop::collection::vec((any::<u64>(), 0..64u32), 0..200), least_shift in 0..64u32, is_even: bool) {
            let hashes = hashes.into_iter().map(|(bits, shift)| KeyHash(bits >> u32::max(least_shift, if is_even { 0 } else { shift })));
            let mut expected = Vec::from_iter(hashes.zip(0u32..));
            let entry = |&(hash, at): &(KeyHash, u32)| Entry { hash, front: at..at + 1, value: [].as_slice().into(), has_key_seq: false, place: None };
            let sorted = by_hash(&Vec::from_iter(expected.iter().map(entry)));
            expected.sort_unstable();
            prop_assert_eq!(sorted, Vec::from_iter(expected.iter().map(|(_, index)| *index)));
        }
    }
}
