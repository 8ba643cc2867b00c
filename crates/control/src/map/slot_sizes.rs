//! How much each of a topic's slots has in some sealed history.
//!
//! Kafka's `retention.bytes` is for each slot, and slots share files. So a file goes only if every slot that has records in it has
//! its own limit in later ones. A quiet slot can thus keep its neighbours' records, for as long as the topic's age limit lets it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{HashRange, Offset, PartitionId, Slots, Stream};

use super::pages::PageSummary;
use super::{Entry, Lineage, Map};

/// The map keeps no more sizes than this for one file or page.
const MOST_SIZES: usize = 64;

/// The slots that may have records, each with a size that it has at least.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotSizes {
    occupied: Vec<Range<u32>>,
    /// The smallest size in each of so many equal runs of those slots.
    least: Vec<u64>,
}

impl From<BTreeMap<u32, u64>> for SlotSizes {
    fn from(sizes: BTreeMap<u32, u64>) -> Self {
        let bytes = Vec::from_iter(sizes.values().copied());
        let least = bytes.chunks(run_length(bytes.len())).flat_map(|run| run.iter().min()).copied().collect();
        let slots = Vec::from_iter(sizes.into_keys());
        let occupied =
            slots.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len() as u32).collect();
        Self { occupied, least }
    }
}

fn run_length(occupied: usize) -> usize {
    occupied.div_ceil(MOST_SIZES).max(1)
}

impl SlotSizes {
    fn iter(&self) -> impl Iterator<Item = (u32, u64)> {
        let length = run_length(self.occupied.iter().map(Range::len).sum());
        let least = move |place: usize| self.least.get(place / length).copied().unwrap_or(0);
        self.occupied.iter().cloned().flatten().enumerate().map(move |(place, slot)| (slot, least(place)))
    }

    /// Of these partitions together.
    pub(super) fn sum(entries: &[&Entry], slots: Slots) -> Self {
        let mut sizes = BTreeMap::<u32, u64>::new();
        for (slot, bytes) in entries.iter().flat_map(|it| it.slot_sizes(slots)) {
            *sizes.entry(slot).or_default() += bytes;
        }
        sizes.into()
    }
}

impl Entry {
    /// Until it is measured, any of its slots may have records in it, and none is known to.
    fn slot_sizes(&self, slots: Slots) -> Vec<(u32, u64)> {
        let own = slots.within(self.partition.range);
        match self.measured() {
            _ if self.bytes() == 0 => Vec::new(),
            _ if own.len() == 1 => vec![(own.start, self.stored_bytes())],
            Some(size) => size.slots.iter().collect(),
            None => own.map(|slot| (slot, 0)).collect(),
        }
    }
}

impl PageSummary {
    fn slot_sizes(&self, slots: Slots) -> Vec<(u32, u64)> {
        match &self.slot_sizes {
            Some(sizes) => sizes.iter().collect(),
            None if slots.count() == 1 => vec![(0, self.stored_bytes)],
            None => slots.within(HashRange::ALL).map(|slot| (slot, 0)).collect(),
        }
    }
}

/// Goes through a topic's pages and then its sealed partitions, oldest first, and knows what each slot has in the rest.
pub(crate) struct SlotTotals<'a> {
    map: &'a Map,
    lineage: &'a Lineage,
    slots: Slots,
    bytes: Vec<u64>,
}

impl<'a> SlotTotals<'a> {
    /// There are none unless the stream's limit on bytes is for each slot.
    pub fn of(map: &'a Map, lineage: &'a Lineage) -> Option<Self> {
        let Stream { hash, settings, .. } = &lineage.stream;
        let slots = hash.slots().filter(|_| settings.retains_stored_bytes)?;
        let paged = lineage.pages.iter().flat_map(|it| it.slot_sizes(slots));
        let listed = lineage.sealed().filter_map(|id| map.entry(id)).flat_map(|it| it.slot_sizes(slots));
        let mut bytes = vec![0u64; slots.count() as usize];
        paged.chain(listed).for_each(|(slot, size)| bytes[slot as usize] += size);
        Some(Self { map, lineage, slots, bytes })
    }

    /// Takes away the next partition, or the page that ends with it. Gives a slot that would lose a record, and be left without
    /// its share of the topic's `limit`.
    pub fn remove(&mut self, id: PartitionId, limit: u64) -> Option<u32> {
        let (map, lineage, slots) = (self.map, self.lineage, self.slots);
        let page = || lineage.pages.iter().find(|it| it.last == id).expect("it is listed or ends a page");
        let entry = map.entry(id);
        let sizes = entry.map_or_else(|| page().slot_sizes(slots), |it| it.slot_sizes(slots));
        let end = |hashes: HashRange| -> Offset {
            match entry.and_then(|it| it.partition.ending) {
                Some(ending) => ending.offset,
                None => page().ends.within(hashes).map(|(_, end)| *end).max().unwrap_or(0),
            }
        };
        sizes.iter().for_each(|(slot, size)| self.bytes[*slot as usize] -= size);
        let can_spare_it = |slot: u32| {
            let hashes = slots.range(slot);
            self.bytes[slot as usize] >= limit / u64::from(slots.count())
                || map.is_vacant_below(lineage.stream.id, hashes, end(hashes))
        };
        sizes.iter().map(|(slot, _)| *slot).find(|slot| !can_spare_it(*slot))
    }
}

#[test]
fn many_slots_share_sizes_and_none_is_overstated() {
    let sizes = BTreeMap::from_iter((0..1000).map(|n| (3 * n / 2, 500 + u64::from(n * n % 17))));
    let kept = SlotSizes::from(sizes.clone());
    assert!(kept.least.len() <= MOST_SIZES);
    assert!(kept.iter().map(|(slot, _)| slot).eq(sizes.keys().copied()));
    assert!(kept.iter().all(|(slot, bytes)| (500..=sizes[&slot]).contains(&bytes)));
    let few = BTreeMap::from([(1, 7), (5, 900)]);
    assert!(SlotSizes::from(few.clone()).iter().eq(few));
}
