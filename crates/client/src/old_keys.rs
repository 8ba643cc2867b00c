//! Telling a topic's slots whose keys it had before the cluster kept claims, and where they ended before each jump.
//!
//! Only its records say so. Those of Kafka's producers have a time of their own, and native ones have none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidelog_protocol::timing::{IDLE_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{
    AdminChange, ClaimStep, Jump, Refusal, Reshard, ReshardOutcome, SlotCall, Writers,
};
use tidelog_protocol::{KeyHash, PartitionId, RangeMap, Record, Slots, Stream};

use crate::{AppendError, Client, Error, Reader, ReaderOptions, Records, SlotClaim, SlotWriter, Waiting};

/// So many rolls may fail before the read does. A partition may be in another reshard.
const MAX_FAILED_ROLLS: usize = 10;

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

    fn remove(&mut self, slots: Slots, key: &[u8]) {
        let home = slots.of_key(key);
        self.0.entry(home).and_modify(|keys| _ = keys.remove(&slots.place(home, key)));
    }

    /// How many are in homes for which the read of these `others` has kept every key.
    fn count_where_whole(&self, slots: Slots, others: &Self) -> usize {
        let is_whole = |home| others.0.get(home).is_none_or(|it| it.len() <= slots.listed_keys());
        self.0.iter().filter(|(home, _)| is_whole(*home)).map(|(_, keys)| keys.len()).sum()
    }

    fn all(&self) -> impl Iterator<Item = &[u8]> {
        self.0.values().flat_map(|keys| keys.values().map(|key| &key[..]))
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

/// What the homes have said to some claims.
#[derive(Default)]
struct Answers {
    refused: Keys,
    /// The hashes of those in which native keys may have been taken back from Kafka's producers.
    taken_back: RangeMap<bool>,
}

/// The part of a read that talks to a topic's slots.
struct Claimer<'a> {
    client: &'a Client,
    writer: SlotWriter,
    topic: Stream,
    slots: Slots,
    /// Those from when the read began.
    homes: RangeMap<PartitionId>,
}

fn is_native(record: &Record<'_>) -> bool {
    !record.null_key && !record.explicit_hash && record.created_at.is_none()
}

/// A node reads only a few topics at once, and the others take no writes until their turn.
async fn next_unless_stuck(reader: &mut Reader) -> Result<Option<Records>, Error> {
    loop {
        if let Ok(next) = tokio::time::timeout(IDLE_TIMEOUT, reader.next()).await {
            return next;
        }
        // An open transaction ends by itself, and a new read would only meet the next one.
        if let Some(waiting @ Waiting::Partition { .. }) = reader.waiting_for() {
            return Err(Error::TimedOut { waited: IDLE_TIMEOUT, trouble: waiting.to_string() });
        }
    }
}

impl Client {
    /// Reads a topic to its end, and claims each key for the kind of producer that has placed it, so that the other is
    /// refused it. One that both have written is left to native producers, unless the others have claimed it already.
    /// Returns how many such keys it has found.
    ///
    /// The metadata leader's node does this by itself, for each topic from before cluster version 3.
    pub async fn claim_old_keys(&self, topic: &str) -> Result<usize, Error> {
        // The map must be able to tell whether a loss has come since the read began.
        let (_, routes) = self.admin().routes_afresh(topic).await?;
        let mut homes = RangeMap::default();
        routes.partitions.iter().for_each(|(range, id)| homes.raise(*range, *id));
        let mut reader = self.reader_of_all(topic).await?;
        let (topic, mut native, mut strays) = (reader.stream().clone(), Keys::default(), Keys::default());
        let Some(slots) = topic.hash.slots() else { return Ok(0) };
        let mut ends = Ends::default();
        while let Some(records) = next_unless_stuck(&mut reader).await? {
            for record in records.iter().map(|it| it.record) {
                record.slot_offset.into_iter().for_each(|it| ends.add(slots.of_hash(record.hash), it));
                if record.null_key || slots.count() == 1 {
                    continue;
                }
                if is_native(&record) {
                    native.add(slots, record.key);
                } else if record.explicit_hash
                    && record.hash == slots.place(slots.of_hash(record.hash), record.key)
                {
                    strays.add(slots, record.key);
                }
            }
        }
        let writers = Writers { has_native: !native.0.is_empty(), has_strays: !strays.0.is_empty() };
        let claimer = Claimer { client: self, writer: self.slot_writer(), topic, slots, homes };
        let answers = claimer.claim(&[(ClaimStep::Leave, &native), (ClaimStep::Recall, &strays)]).await?;
        claimer.tell(SlotCall::NoteEnd, &ends.0).await?;
        claimer.revoke_claims(answers.taken_back).await?;
        let refused = answers.refused.all().count();
        // No claim is refused for one that Kafka's producers have taken since the cluster began to keep claims.
        let mut granted: BTreeSet<_> = strays.all().collect();
        answers.refused.all().for_each(|key| _ = granted.remove(key));
        let theirs = native.all().filter(|key| granted.contains(key)).count();
        let shared = theirs + refused - claimer.reclaim(answers.refused, &native, &strays).await?;
        self.admin().change(AdminChange::OldKeysClaimed(claimer.topic.id, routes.epoch, writers)).await?;
        Ok(shared)
    }

    async fn reader_of_all(&self, topic: &str) -> Result<Reader, Error> {
        // To begin again would move the end too, and a topic may be written faster than this reads.
        self.reader(topic, ReaderOptions { until_end: true, skips_expired: true, ..Default::default() }).await
    }
}

impl Claimer<'_> {
    async fn claim(&self, sides: &[(ClaimStep, &Keys)]) -> Result<Answers, Error> {
        let (slots, timeout) = (self.slots, self.client.options().call_timeout);
        let mut claims = Vec::new();
        for (step, keys) in sides {
            claims.extend(keys.0.iter().map(|(home, keys)| {
                (*step, *home, Vec::from_iter(keys.iter().map(|(hash, key)| (*hash, &key[..]))))
            }));
        }
        // A side that has too many to list goes last, since it gets all the rest.
        claims.sort_by_key(|(_, _, keys)| keys.len() > slots.listed_keys());
        let begin = |step, home, keys| {
            let partition = *self.homes.get(slots.range(home).first());
            (step, home, keys, self.writer.claim_from(partition, &self.topic, (home, keys), step, timeout))
        };
        let (mut calls, mut answers) = (VecDeque::new(), Answers::default());
        for (step, home, keys) in &claims {
            calls.extend(keys.chunks(SlotWriter::MAX_CLAIMED_KEYS).map(|keys| begin(*step, *home, keys)));
        }
        // An earlier read may have taken keys back whose records have expired since, and been interrupted.
        for (step, keys) in sides.iter().filter(|(step, _)| *step == ClaimStep::Leave) {
            let others = (0..slots.count()).filter(|home| !keys.0.contains_key(home));
            calls.extend(others.map(|home| begin(*step, home, &[])));
        }
        while let Some((step, home, keys, answer)) = calls.pop_front() {
            match answer.await.map_err(|error| self.failure(error))? {
                SlotClaim::Refused if keys.len() == 1 => answers.refused.add(slots, keys[0].1),
                SlotClaim::Refused => {
                    calls.extend(keys.chunks(keys.len() / 2).map(|it| begin(step, home, it)))
                }
                SlotClaim::GrantedEverywhere => answers.taken_back.set(slots.range(home), true),
                SlotClaim::Granted | SlotClaim::Free => {}
            }
        }
        Ok(answers)
    }

    /// A stray may have been refused only because native producers have filled their list. The read has kept no more of
    /// their keys than that, so it takes a second to tell. Returns how many it has taken back, but for homes with more
    /// `strays` than it has kept: the others are still native producers', and the operator must hear of it.
    async fn reclaim(&self, mut refused: Keys, native: &Keys, strays: &Keys) -> Result<usize, Error> {
        native.all().for_each(|key| refused.remove(self.slots, key));
        if refused.all().next().is_none() {
            return Ok(0);
        }
        let mut reader = self.client.reader_of_all(&self.topic.name).await?;
        while let Some(records) = reader.next().await? {
            let native = records.iter().map(|it| it.record).filter(is_native);
            native.for_each(|it| refused.remove(self.slots, it.key));
        }
        let answers = self.claim(&[(ClaimStep::Reclaim, &refused)]).await?;
        let count = |keys: &Keys| keys.count_where_whole(self.slots, strays);
        Ok(count(&refused) - count(&answers.refused))
    }

    /// A gateway remembers a claim while the partition that granted it is open. So those of these `homes` are rolled, and
    /// every slot then refuses the batches of a gateway that has not heard so.
    async fn revoke_claims(&self, mut homes: RangeMap<bool>) -> Result<(), Error> {
        if homes.ranges().next().is_none() {
            return Ok(());
        }
        let (admin, name, mut failures) = (self.client.admin(), &self.topic.name, 0);
        let epoch = loop {
            let (_, routes) = admin.routes_afresh(name).await?;
            let next =
                routes.partitions.iter().find(|(range, _)| homes.ranges_within(*range).next().is_some());
            let Some(&(range, id)) = next else { break routes.epoch };
            // Another's reshard will not do, since its children may have opened before the keys were taken back.
            match admin.reshard(name, Reshard::Roll(id)).await {
                Ok(ReshardOutcome::Done(_)) => homes.set(range, false),
                outcome if failures == MAX_FAILED_ROLLS => {
                    return Err(outcome.err().unwrap_or_else(|| self.unfinished("a roll is rolled back")));
                }
                _ => {
                    failures += 1;
                    tokio::time::sleep(REQUEST_TIMEOUT).await;
                }
            }
        };
        self.tell(SlotCall::Revoke, &(0..self.slots.count()).map(|slot| (slot, vec![epoch])).collect()).await
    }

    /// Tells each slot its numbers, from the last to the first, and each only once the one before is committed.
    async fn tell(&self, call: fn(u64) -> SlotCall, numbers: &BTreeMap<u32, Vec<u64>>) -> Result<(), Error> {
        let timeout = self.client.options().call_timeout;
        for round in 0..numbers.values().map(Vec::len).max().unwrap_or(0) {
            let next =
                numbers.iter().filter_map(|(slot, it)| Some((*slot, call(*it.iter().nth_back(round)?))));
            for answer in Vec::from_iter(next.map(|it| self.writer.call(&self.topic, it, timeout))) {
                answer.await.map_err(|error| self.failure(error))?;
            }
        }
        Ok(())
    }

    fn failure(&self, error: AppendError) -> Error {
        match error {
            AppendError::StreamDeleted => Error::StreamDeleted(self.topic.name.clone()),
            error => self.unfinished(&error.to_string()),
        }
    }

    fn unfinished(&self, why: &str) -> Error {
        Refusal::Unavailable(format!("topic `{}`: {why}", self.topic.name)).into()
    }
}
