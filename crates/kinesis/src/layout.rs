//! Which partition is which shard, and where a 128-bit hash key falls among 64-bit hashes.
//!
//! A hash stands for the 2⁶⁴ hash keys that begin with it, which is close enough for any key that MD5 gives. But
//! programs also aim at the very edge of a shard, having worked it out as Kinesis does, or chosen it in a split. So each
//! hash has a first key, its *edge*, and the edges of shards are moved to just where Kinesis would have them.

use tidelog_protocol::{HashRange, KeyHash, KinesisState, PartitionId, Stream};

use crate::names::{HashKey, HashKeyRange, ShardId};

#[derive(Clone, Copy)]
pub(crate) struct Layout<'a>(pub &'a KinesisState);

impl<'a> Layout<'a> {
    pub fn of(stream: &'a Stream) -> Self {
        Self(&stream.kinesis)
    }

    /// Partitions are numbered across the cluster, so after a stream's first shards there may be gaps.
    pub fn shard(self, partition: PartitionId) -> ShardId {
        ShardId(partition.0.saturating_sub(self.0.first_partition.0))
    }

    pub fn partition(self, shard: ShardId) -> PartitionId {
        PartitionId(self.0.first_partition.0.saturating_add(shard.0))
    }

    /// The hash that stands for `key`.
    pub fn hash(self, key: HashKey) -> KeyHash {
        let own = (key.0 >> 64) as u64;
        let near = [own.saturating_add(1), own, own.saturating_sub(1)].map(KeyHash);
        near.into_iter()
            .find(|hash| self.edge(*hash).0 <= key.0)
            .expect("an edge is below the next hash's keys")
    }

    pub fn range(self, range: HashRange) -> HashKeyRange {
        let next = range.last().0.checked_add(1).map(|next| self.edge(KeyHash(next)));
        let ending_hash_key = HashKey(next.map_or(u128::MAX, |next| next.0 - 1));
        HashKeyRange { starting_hash_key: self.edge(range.first()), ending_hash_key }
    }

    /// The first key that `hash` stands for.
    pub fn edge(self, hash: KeyHash) -> HashKey {
        let plain = u128::from(hash.0) << 64;
        let chosen = self.0.edges.get(&hash).map(|low_bits| plain | u128::from(*low_bits));
        HashKey(chosen.or_else(|| self.first_edge(hash)).unwrap_or(plain))
    }

    /// If one of the stream's first shards began at `hash`. Kinesis makes all but the last 2¹²⁸ / count keys wide,
    /// rounded down.
    fn first_edge(self, hash: KeyHash) -> Option<u128> {
        let (hash, count) = (u128::from(hash.0), u128::from(self.0.first_count));
        let number = (hash * count).div_ceil(1 << 64);
        let is_edge = (1..count).contains(&number) && (number << 64) / count == hash;
        is_edge.then(|| number * (u128::MAX / count + u128::from(count.is_power_of_two())))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn three_shards_have_the_edges_that_kinesis_documents() {
        let state = KinesisState { first_count: 3, ..KinesisState::default() };
        let second = Layout(&state).range(HashRange::ALL.slices(3).nth(1).unwrap());
        assert_eq!(second.starting_hash_key.0, 113427455640312821154458202477256070485);
        assert_eq!(second.ending_hash_key.0, 226854911280625642308916404954512140969);
    }

    proptest! {
        #[test]
        fn shards_tile_the_keys_and_each_has_its_ends(first_count in 1..200u32, cut in 1..u64::MAX, low_bits: u64) {
            let edges = [(KeyHash(cut), low_bits)].into();
            let state = KinesisState { first_count, edges, ..KinesisState::default() };
            let (layout, mut next) = (Layout(&state), Some(0));
            let cut = |range: HashRange| range.split_at(KeyHash(cut)).map_or(vec![range], |(a, b)| vec![a, b]);
            for range in HashRange::ALL.slices(first_count).flat_map(cut) {
                let HashKeyRange { starting_hash_key: first, ending_hash_key: last } = layout.range(range);
                prop_assert_eq!(Some(first.0), next);
                prop_assert_eq!((layout.hash(first), layout.hash(last)), (range.first(), range.last()));
                next = last.0.checked_add(1);
            }
            prop_assert_eq!(next, None);
        }
    }
}
