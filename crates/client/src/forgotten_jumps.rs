//! Finding again the jumps that a slot has forgotten, which would count as a Kafka group's lag.
//!
//! Slot offsets jump only where native ones do. So the lineage divides a slot into *stretches* that have no jump, and a search of
//! each says which slot offsets it has.

use std::ops::Range;

use tidelog_protocol::timing::CONNECT_TIMEOUT;
use tidelog_protocol::wire::{Jump, Request, Response};
use tidelog_protocol::{Checkpoint, HashRange, Offset, Partition, PartitionId, RangeMap, Stream};

use crate::{Admin, Error, KafkaGroup, ReaderMemory};

impl Admin {
    /// The topic's [ends](Self::slot_ends), for these groups' lag. A slot remembers only its [latest](Jump::REMEMBERED) jumps,
    /// so any earlier long run of offsets without a kept record is given as one too. One that is not soon found is left out.
    pub async fn slot_ends_for(
        &self,
        topic: &Stream,
        groups: &[&KafkaGroup],
    ) -> Result<Vec<(u64, Vec<Jump>)>, Error> {
        let mut ends = self.slot_ends(topic).await?;
        let mut doubts = Vec::new();
        for (slot, (_, jumps)) in (0..).zip(&ends).filter(|(_, it)| it.1.len() >= Jump::REMEMBERED) {
            let earliest = groups.iter().filter_map(|it| it.next_offset(topic, slot)).min();
            doubts.extend(earliest.map(|from| (slot, from..jumps[0].from)).filter(|(_, it)| is_long(it)));
        }
        _ = tokio::time::timeout(CONNECT_TIMEOUT, self.find_jumps(topic, doubts, &mut ends)).await;
        Ok(ends)
    }

    /// Adds to `ends` those among these offsets of these slots.
    async fn find_jumps(
        &self,
        topic: &Stream,
        doubts: Vec<(u32, Range<u64>)>,
        ends: &mut [(u64, Vec<Jump>)],
    ) -> Result<(), Error> {
        let lowest = doubts.iter().map(|(_, it)| it.start).min();
        let Some((lowest, slots)) = lowest.zip(topic.hash.slots()) else { return Ok(()) };
        // A slot offset is never above its record's native one.
        let lineage = self.partitions_above(topic, HashRange::ALL, lowest).await?;
        let (reader, mut searches) = (self.client.slot_reader(topic, ReaderMemory::new(0))?, Vec::new());
        for (slot, doubt) in doubts {
            let (range, remembered) = (slots.range(slot), ends[slot as usize].1[0].to);
            let own = lineage.iter().filter(|it| it.range.covers(range) && it.start < remembered);
            let stretches = stretches(own.filter_map(|it| Some(it.start..it.ending?.offset)));
            searches.push((
                slot,
                doubt,
                Vec::from_iter(stretches.into_iter().map(|it| reader.span(slot, it))),
            ));
        }
        for (slot, doubt, searches) in searches {
            let mut spans = Vec::new();
            for search in searches {
                spans.push(search.await?);
            }
            ends[slot as usize].1.splice(..0, jumps_between(doubt, spans));
        }
        Ok(())
    }

    /// Those that may have records in `range` from `offset` on, parents first.
    pub(crate) async fn partitions_above(
        &self,
        topic: &Stream,
        range: HashRange,
        offset: Offset,
    ) -> Result<Vec<Partition>, Error> {
        let from = Checkpoint::in_stream(topic, self.mark(), range, &RangeMap::filled(offset));
        let mut found = Vec::<Partition>::new();
        loop {
            let after = found.last().map_or(PartitionId(0), |it| it.id);
            let Response::Lineage(page) = self.call(Request::Lineage { from: from.clone(), after }).await?
            else {
                return Err(Error::Protocol);
            };
            found.extend(page.partitions.into_iter().map(|it| it.partition));
            if !page.more {
                return Ok(found);
            }
        }
    }
}

fn is_long(offsets: &Range<u64>) -> bool {
    offsets.end.saturating_sub(offsets.start) >= Jump::SHORTEST
}

fn stretches(partitions: impl Iterator<Item = Range<Offset>>) -> Vec<Range<Offset>> {
    let mut joined = Vec::<Range<Offset>>::new();
    for next in partitions.filter(|it| !it.is_empty()) {
        match joined.last_mut().filter(|last| !is_long(&(last.end..next.start))) {
            Some(last) => last.end = next.end,
            None => joined.push(next),
        }
    }
    joined
}

/// The long parts of `doubt` that none of the `spans` has. Those ascend, unless they are empty.
fn jumps_between(doubt: Range<u64>, spans: Vec<Range<u64>>) -> Vec<Jump> {
    let (mut jumps, mut from) = (Vec::new(), doubt.start);
    for span in spans.into_iter().filter(|it| !it.is_empty()).chain(std::iter::once(doubt.end..doubt.end)) {
        let to = span.start.min(doubt.end);
        jumps.extend(is_long(&(from..to)).then_some(Jump { from, to }));
        from = from.max(span.end);
    }
    jumps
}

#[test]
fn just_the_long_gaps_between_a_slots_records_are_jumps() {
    const FAR: u64 = 1 << 40;
    let partitions = [0..20, 30..40, FAR..FAR, 2 * FAR..2 * FAR + 9];
    assert_eq!(stretches(partitions.into_iter()), [0..40, 2 * FAR..2 * FAR + 9]);
    let spans = vec![0..10, 15..17, FAR..FAR, 2 * FAR..2 * FAR + 2];
    let jumps = [(17, 2 * FAR), (2 * FAR + 2, 3 * FAR)].map(|(from, to)| Jump { from, to });
    assert_eq!(jumps_between(3..3 * FAR, spans.clone()), jumps);
    assert_eq!(jumps_between(2 * FAR + 1..3 * FAR, spans), jumps[1..]);
}
