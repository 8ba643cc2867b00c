//! Telling a topic's slots whose keys it had before the cluster kept claims, and where they ended before each jump.
//!
//! Only its records say so. Those of Kafka's producers have a time of their own, and native ones have none.

use std::collections::{BTreeMap, VecDeque};

use tidelog_protocol::wire::{AdminChange, ClaimStep, Jump, Refusal, Writers};
use tidelog_protocol::{KeyHash, RangeMap, Slots};

use crate::{AppendError, Client, Error, ReaderOptions, SlotClaim, SlotWriter};

/// Keys of one side, by their homes.
#[derive(Default)]
struct Keys(BTreeMap<u32, BTreeMap<KeyHash, Box<[u8]>>>);

impl Keys {
    /// One more than a slot lists tells it that there are too many.
    fn add(&mut self, slots: Slots, key: &[u8]) {
        let home = slots.of_key(key);
        let keys = self.0.entry(home).or_default();
        if keys.len() <= slots.listed_keys() {
            keys.entry(slots.place(home, key)).or_insert_with(|| key.into());
        }
    }
}

/// For each slot, the offset that follows each of its runs of records. Jumps divide those.
#[derive(Default)]
struct Ends(BTreeMap<u32, Vec<u64>>);

impl Ends {
    fn add(&mut self, slot: u32, slot_offset: u64) {
        let ends = self.0.entry(slot).or_default();
        ends.pop_if(|end| slot_offset < *end + Jump::LEAST);
        ends.push(slot_offset + 1);
    }
}

impl Client {
    /// Reads a topic to its end, and claims each key for the kind of producer that has placed it, so that the other is
    /// refused it. One that both have written is left to native producers. Returns how many such keys it has found.
    ///
    /// The cluster is not healthy until that has been done for each topic that it had before version 3.
    pub async fn claim_old_keys(&self, topic: &str) -> Result<usize, Error> {
        // The map must be able to tell whether a loss has come since the read began.
        let (_, routes) = self.admin().routes_afresh(topic).await?;
        let mut homes = RangeMap::default();
        routes.partitions.iter().for_each(|(range, id)| homes.raise(*range, *id));
        let mut reader = self.reader(topic, ReaderOptions { until_end: true, ..Default::default() }).await?;
        let (topic, mut native, mut strays) = (reader.stream().clone(), Keys::default(), Keys::default());
        let Some(slots) = topic.hash.slots() else { return Ok(0) };
        let mut ends = Ends::default();
        while let Some(records) = reader.next().await? {
            for record in records.iter().map(|it| it.record) {
                record.slot_offset.into_iter().for_each(|it| ends.add(slots.of_hash(record.hash), it));
                if record.null_key || slots.count() == 1 {
                    continue;
                }
                if !record.explicit_hash && record.created_at.is_none() {
                    native.add(slots, record.key);
                } else if record.explicit_hash
                    && record.hash == slots.place(slots.of_hash(record.hash), record.key)
                {
                    strays.add(slots, record.key);
                }
            }
        }
        let (writer, timeout) = (self.slot_writer(), self.options().call_timeout);
        let writers = Writers { has_native: !native.0.is_empty(), has_strays: !strays.0.is_empty() };
        let mut claims: Vec<_> = [(ClaimStep::Leave, &native), (ClaimStep::Recall, &strays)]
            .into_iter()
            .flat_map(|(step, keys)| {
                keys.0.iter().map(move |(home, keys)| {
                    (step, *home, Vec::from_iter(keys.iter().map(|(hash, key)| (*hash, &key[..]))))
                })
            })
            .collect();
        // A side that has too many to list goes last, since it gets all the rest.
        claims.sort_by_key(|(_, _, keys)| keys.len() > slots.listed_keys());
        let begin = |step, home, keys| {
            let partition = *homes.get(slots.range(home).first());
            (step, home, keys, writer.claim_from(partition, &topic, (home, keys), step, timeout))
        };
        let mut calls = VecDeque::new();
        for (step, home, keys) in &claims {
            calls.extend(keys.chunks(SlotWriter::MAX_CLAIMED_KEYS).map(|keys| begin(*step, *home, keys)));
        }
        let unfinished =
            |why: &str| Err(Refusal::Unavailable(format!("topic `{}`: {why}", topic.name)).into());
        let mut shared = 0;
        while let Some((step, home, keys, answer)) = calls.pop_front() {
            match answer.await {
                Ok(SlotClaim::Refused) if keys.len() == 1 => shared += 1,
                Ok(SlotClaim::Refused) => {
                    calls.extend(keys.chunks(keys.len() / 2).map(|it| begin(step, home, it)))
                }
                Ok(SlotClaim::NotKept) => return unfinished("a leader keeps no claims yet"),
                Ok(_) => {}
                Err(AppendError::StreamDeleted) => return Err(Error::StreamDeleted(topic.name.clone())),
                Err(error) => return unfinished(&error.to_string()),
            }
        }
        let notes = ends.0.iter().map(|(slot, ends)| writer.note_ends(&topic, (*slot, ends), timeout));
        for note in Vec::from_iter(notes) {
            match note.await {
                Ok(_) => {}
                Err(AppendError::AlreadyStored) => return unfinished("a leader keeps no claims yet"),
                Err(AppendError::StreamDeleted) => return Err(Error::StreamDeleted(topic.name.clone())),
                Err(error) => return unfinished(&error.to_string()),
            }
        }
        self.admin().change(AdminChange::OldKeysClaimed(topic.id, routes.epoch, writers)).await?;
        Ok(shared)
    }
}
