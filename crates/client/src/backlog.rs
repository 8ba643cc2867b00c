//! The oldest records that a group has yet to commit, and passing over one of them.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{
    GroupChange, GroupKey, GroupRequest, Nonce, RecordId, Refusal, Request, Response,
};
use tidelog_protocol::{Checkpoint, HashRange, Offset, PartitionId, RangeMap, SavedRecord, Slots, Timestamp};

use crate::client::fresh_random;
use crate::{Admin, Driver, Error, GroupDescription, ReaderOptions, Start, machine};

/// Only the first record or few of each partition are wanted.
pub(crate) const BUFFER_BYTES: usize = 64 << 10;

/// A record that a group has not committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uncommitted {
    /// The partition that it was saved in.
    pub partition: PartitionId,
    /// Its hash, and its offset there.
    pub id: RecordId,
    /// In a topic, its slot and its offset in that: Kafka's partition and offset.
    pub in_slot: Option<(u32, u64)>,
    /// Its key.
    pub key: Vec<u8>,
    /// When it was saved.
    pub saved_at: Timestamp,
}

impl Uncommitted {
    pub(crate) fn new(partition: PartitionId, saved: &SavedRecord<'_>, slots: Option<Slots>) -> Self {
        let SavedRecord { saved_at, record, .. } = *saved;
        let in_slot = slots.map(|it| it.of_hash(record.hash)).zip(record.slot_offset);
        Self { partition, id: RecordId::of(saved), in_slot, key: record.key.into(), saved_at }
    }

    /// How long ago it was saved, by this machine's clock.
    pub fn age(&self) -> Duration {
        Duration::from_millis(Timestamp::from(crate::ambient::wall_clock()).0.saturating_sub(self.saved_at.0))
    }

    /// Its partition and offset, as a native client sees them or as one of Kafka's does.
    pub fn place_for(&self, is_kafka: bool) -> (u64, u64) {
        let in_slot = self.in_slot.filter(|_| is_kafka);
        in_slot.map_or((self.partition.0, self.id.offset), |(slot, offset)| (slot.into(), offset))
    }

    fn order(&self) -> (Timestamp, Offset) {
        (self.saved_at, self.id.offset)
    }
}

/// Where a group's uncommitted records begin.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backlog(BTreeMap<Owner, Uncommitted>);

/// Whose some hashes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Nobody,
    /// By its place in the group's description.
    Member(usize),
}

impl Backlog {
    /// The whole group's oldest, unless it has committed everything.
    pub fn oldest(&self) -> Option<&Uncommitted> {
        self.0.values().min_by_key(|it| it.order())
    }

    /// The same for the member at this place in the group's description.
    pub fn oldest_of(&self, member: usize) -> Option<&Uncommitted> {
        self.0.get(&Owner::Member(member))
    }
}

impl Admin {
    /// Finds a group's oldest uncommitted records, by reading a little of each partition in which it is behind.
    pub async fn backlog(&self, stream: &str, group: &GroupDescription) -> Result<Backlog, Error> {
        let mut owners = RangeMap::filled(Some(Owner::Nobody));
        for (place, (member, _)) in group.members.iter().enumerate() {
            owners.set(member.share, Some(Owner::Member(place)));
        }
        self.first_records(stream, &group.committed, &owners, &group.skipped).await
    }

    /// Has a group's members pass over the record at `offset` in `partition`, and no other. The group may be running.
    /// The record stays in the stream, and a reset of the group forgets this.
    pub async fn skip_record(
        &self,
        stream: &str,
        group: &str,
        (partition, offset): (PartitionId, Offset),
    ) -> Result<Uncommitted, Error> {
        let GroupDescription { committed, .. } = self.describe_group(stream, group).await?;
        let missing = || {
            let why = format!(
                "group `{group}` has no uncommitted record at offset {offset} of partition {partition}"
            );
            Error::from(Refusal::Invalid(why))
        };
        let range = self.range_of_unread(&committed, partition).await?.ok_or_else(missing)?;
        let (mut from, mut owners) = (committed.clone(), RangeMap::filled(None));
        from.next.raise(range, offset);
        owners.set(range, Some(Owner::Nobody));
        let found = match self.first_records(stream, &from, &owners, &[]).await {
            Err(Error::BeyondEnd { .. }) => Backlog::default(),
            found => found?,
        };
        let is_named = |it: &&Uncommitted| (it.partition, it.id.offset) == (partition, offset);
        let record = found.oldest().filter(is_named).ok_or_else(missing)?;
        let key = GroupKey { stream: committed.stream, name: group.into() };
        let skip = GroupChange::Skip(Nonce(fresh_random().random()), record.id);
        self.ask_group(GroupRequest::Change(key, skip)).await?;
        Ok(record.clone())
    }

    /// The hashes of `partition`, if it may have records above `from`.
    async fn range_of_unread(
        &self,
        from: &Checkpoint,
        partition: PartitionId,
    ) -> Result<Option<HashRange>, Error> {
        let after = PartitionId(partition.0.saturating_sub(1));
        let Response::Lineage(page) = self.call(Request::Lineage { from: from.clone(), after }).await? else {
            return Err(Error::Protocol);
        };
        Ok(page.partitions.iter().find(|it| it.partition.id == partition).map(|it| it.partition.range))
    }

    /// Each owner's oldest record above `from`, apart from the `skipped`. Hashes without an owner do not count.
    pub(crate) async fn first_records(
        &self,
        stream: &str,
        from: &Checkpoint,
        owners: &RangeMap<Option<Owner>>,
        skipped: &[RecordId],
    ) -> Result<Backlog, Error> {
        let counted = owners.iter().filter(|(_, owner)| owner.is_some()).map(|(run, _)| run);
        let Some(range) =
            counted.reduce(|all, run| HashRange::new(all.first(), run.last()).expect("runs ascend"))
        else {
            return Ok(Backlog::default());
        };
        let options = ReaderOptions {
            shows_kept: false,
            range,
            start: Start::Checkpoint(Checkpoint { range, ..from.clone() }),
            until_end: true,
            eager: true,
            skips_expired: true,
            buffer_bytes: BUFFER_BYTES,
        };
        let driver =
            Driver::spawn(&self.client, machine::Reader::new(self.client.endpoints(), stream, options));
        let reading = async {
            let slots =
                driver.poll(|it, _| it.opened().map_ok(|stream| stream.hash.slots()), |_, _| false).await?;
            let mut found = BTreeMap::<_, Uncommitted>::new();
            while let Some(records) = driver.poll(|it, _| it.poll(), |it, _| it.wants_turn()).await? {
                let (records, mut met) = (records.without(skipped), BTreeMap::new());
                for saved in records.iter() {
                    owners.get(saved.record.hash).map(|owner| met.entry(owner).or_insert(saved));
                }
                // All that is still to come of these hashes is later than what has been met.
                let is_done = |owner: &Option<Owner>| owner.is_none_or(|it| met.contains_key(&it));
                let done: RangeMap<bool> = owners
                    .within(records.range())
                    .filter(|(_, it)| is_done(it))
                    .map(|(run, _)| run)
                    .collect();
                driver.with(|reader, _| done.ranges().for_each(|run| reader.abandon(run)));
                for (owner, saved) in met {
                    if found.get(&owner).is_none_or(|it| (saved.saved_at, saved.offset) < it.order()) {
                        found.insert(owner, Uncommitted::new(records.partition(), &saved, slots));
                    }
                }
            }
            Ok(Backlog(found))
        };
        let waited = self.client.options().call_timeout;
        if let Ok(found) = tokio::time::timeout(waited, reading).await {
            return found;
        }
        let open = tokio::time::timeout(RECENT, self.describe_open_transactions(stream, range)).await;
        let trouble = open.ok().and_then(Result::ok).flatten();
        Err(Error::TimedOut { waited, trouble: trouble.unwrap_or("a partition is not being served".into()) })
    }
}
