//! How far behind one of Kafka's groups is, and passing over a record for it.

use std::collections::BTreeSet;

use bytes::Buf;
use rand::Rng;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::kafka_group::{self, Action, Answer, Committed, Offsets, TopicOffsets};
use tidelog_protocol::wire::{Jump, Nonce, Refusal};
use tidelog_protocol::{Checkpoint, HashRange, RangeMap, Stream};

use crate::backlog::{BUFFER_BYTES, Owner};
use crate::client::fresh_random;
use crate::{Admin, Backlog, Error, Fetch, Fetched, Mark, ReaderMemory, Uncommitted};

/// One of Kafka's consumer groups at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KafkaGroup {
    /// Its `group.id`.
    pub name: String,
    /// Its members, whichever topics they read.
    pub members: Vec<KafkaMember>,
    /// What it has committed.
    pub offsets: Offsets,
}

/// One member of a [`KafkaGroup`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KafkaMember {
    /// Kafka's member id.
    pub id: String,
    /// Its `client.id`.
    pub client_id: String,
    /// What it is assigned.
    pub slots: kafka_group::Slots,
}

impl KafkaMember {
    /// Its slots of one topic.
    pub fn slots_of(&self, topic: &Stream) -> impl Iterator<Item = u32> + use<'_> {
        self.slots.get(&topic.name).into_iter().flatten().copied()
    }
}

impl KafkaGroup {
    /// The topics in which it has offsets, or its members have slots.
    pub fn topics(&self) -> BTreeSet<&str> {
        let assigned = self.members.iter().flat_map(|member| member.slots.keys());
        self.offsets.keys().chain(assigned).map(String::as_str).collect()
    }

    /// How many offsets it has yet to commit in `slots`, given the topic's [ends](Admin::slot_ends_for). As in Kafka's tools,
    /// a slot in which it has never committed does not count.
    pub fn lag(&self, topic: &Stream, ends: &[(u64, Vec<Jump>)], slots: impl Iterator<Item = u32>) -> u64 {
        let behind = |slot: u32| {
            let ((end, jumps), offset) = (ends.get(slot as usize)?, self.next_offset(topic, slot)?);
            let passed_over: u64 = jumps.iter().map(|it| it.to.saturating_sub(it.from.max(offset))).sum();
            Some(end.saturating_sub(offset).saturating_sub(passed_over))
        };
        slots.filter_map(behind).fold(0, u64::saturating_add)
    }

    /// The same in all of them.
    pub fn whole_lag(&self, topic: &Stream, ends: &[(u64, Vec<Jump>)]) -> u64 {
        self.lag(topic, ends, 0..ends.len() as u32)
    }

    fn committed(&self, topic: &Stream, slot: u32) -> Option<&Committed> {
        self.offsets.get(&topic.name).filter(|it| it.stream == topic.id)?.slots.get(&slot)
    }

    /// Its commit in one slot.
    pub fn next_offset(&self, topic: &Stream, slot: u32) -> Option<u64> {
        self.committed(topic, slot)?.offset.try_into().ok()
    }
}

impl Admin {
    /// A Kafka group's members and commits, if there is such a group.
    pub async fn kafka_group(&self, name: &str) -> Result<Option<KafkaGroup>, Error> {
        let members = match self.ask_kafka_group(name, Action::Describe).await? {
            Ok(Answer::Description(summary, members)) => Vec::from_iter(members.into_iter().map(|it| {
                let slots = assigned_slots(&it.assignment).filter(|_| summary.protocol_type == "consumer");
                KafkaMember { id: it.name.id, client_id: it.client_id, slots: slots.unwrap_or_default() }
            })),
            Ok(Answer::Consumers(group)) => Vec::from_iter(group.members.into_iter().map(|it| {
                let mut slots = kafka_group::Slots::new();
                for (topic, slot) in it.slots {
                    it.subscription
                        .topics
                        .get(&topic)
                        .map(|(name, _)| slots.entry(name.clone()).or_default().insert(slot));
                }
                KafkaMember { id: it.name.id, client_id: it.profile.client_id, slots }
            })),
            Err(kafka_group::Error::GroupNotFound) => return Ok(None),
            Err(error) => return Err(refusal(name, error)),
            Ok(_) => return Err(Error::Protocol),
        };
        Ok(Some(KafkaGroup { name: name.into(), members, offsets: self.kafka_offsets(name).await? }))
    }

    /// As [`backlog`](Self::backlog), in the slots of `topic` where a Kafka group has committed.
    pub async fn kafka_backlog(&self, topic: &Stream, group: &KafkaGroup) -> Result<Backlog, Error> {
        let mut owners = vec![Owner::Nobody; topic.hash.slots().map_or(0, |it| it.count() as usize)];
        for (place, member) in group.members.iter().enumerate() {
            for slot in member.slots_of(topic) {
                owners.get_mut(slot as usize).into_iter().for_each(|owner| *owner = Owner::Member(place));
            }
        }
        // A partition is read from the lowest place of any slot, so those that do not count are put at their ends.
        let places = (0..).zip(owners).map(|(slot, owner)| match group.next_offset(topic, slot) {
            Some(offset) => (slot, offset, Some(owner)),
            None => (slot, u64::MAX, None),
        });
        self.first_in_slots(topic, places.collect()).await
    }

    /// Commits past the record at `offset` in `slot`, for a Kafka group that has no members. A slot has only one commit, so
    /// it must be the first there that the group has not committed.
    pub async fn skip_kafka_record(
        &self,
        topic: &Stream,
        name: &str,
        (slot, offset): (u32, u64),
    ) -> Result<Uncommitted, Error> {
        // A commit takes only `consume`. To delete no offsets changes nothing, and takes `admin`, as a skip must.
        let nothing = Action::DeleteOffsets(Nonce(fresh_random().random()), kafka_group::Slots::new());
        self.ask_kafka_group(name, nothing).await?.map_err(|error| refusal(name, error))?;
        // A member that joins after this has a later ticket, so the commit below cannot undo any of its own.
        let ticket = match self.ask_kafka_group(name, Action::TakeTicket).await? {
            Ok(Answer::Ticket(ticket)) => ticket,
            answer => return Err(answer.err().map_or(Error::Protocol, |error| refusal(name, error))),
        };
        let group = self.kafka_group(name).await?;
        let group = group.ok_or_else(|| refusal(name, kafka_group::Error::GroupNotFound))?;
        let from = group.next_offset(topic, slot).unwrap_or(0);
        // This comes first, so that the read below meets every committed record before it.
        let decided = self.decided_record(topic, slot, offset).await?.filter(|_| from <= offset);
        let found = self.first_in_slots(topic, vec![(slot, from, Some(Owner::Nobody))]).await?;
        let record = match found.oldest().and_then(|it| Some((it, it.in_slot?.1))) {
            Some((record, first)) if first == offset => record.clone(),
            Some((_, first)) if first < offset => Err(Refusal::Invalid(format!(
                "Kafka group `{name}` has not committed offset {first} of partition {slot}, and would skip all from there on: \
                 have a consumer commit each record until it gets to offset {offset}"
            )))?,
            _ => decided.ok_or_else(|| {
                Refusal::Invalid(format!(
                    "Kafka group `{name}` has no uncommitted record at offset {offset} of partition {slot}"
                ))
            })?,
        };
        let metadata = group.committed(topic, slot).map(|it| it.metadata.clone()).unwrap_or_default();
        let slots = [(slot, Committed { offset: offset as i64 + 1, metadata })].into();
        let offsets = [(topic.name.clone(), TopicOffsets { stream: topic.id, slots })].into();
        let answer = self.ask_kafka_group(name, Action::Commit(None, ticket.into(), offsets)).await?;
        answer.map(|_| record).map_err(|error| refusal(name, error))
    }

    /// The record at an offset, unless a transaction is open there or before. It may be aborted: some consumers get those too.
    async fn decided_record(
        &self,
        topic: &Stream,
        slot: u32,
        offset: u64,
    ) -> Result<Option<Uncommitted>, Error> {
        let reader = self.client.slot_reader(topic, ReaderMemory::new(BUFFER_BYTES))?;
        reader.read_uncommitted(true);
        let finding = async {
            let stable = reader.search(slot, Mark::Stable).outcome().await?.offset;
            if !(topic.slot_start(slot)..stable).contains(&offset) {
                return Ok(None);
            }
            let fetch = [Fetch { slot, offset, max_bytes: BUFFER_BYTES }];
            let fetched = reader.fetch(&fetch, BUFFER_BYTES, RECENT).await.remove(0);
            let first = fetched.iter().flat_map(Fetched::iter).next();
            let Some(saved) = first.filter(|it| it.record.slot_offset == Some(offset)) else {
                return Ok(None);
            };
            let slots = topic.hash.slots().expect("only a topic has a slot reader");
            let lineage = self.partitions_above(topic, slots.range(slot), saved.offset).await?;
            Ok(lineage.first().map(|it| Uncommitted::new(it.id, &saved, Some(slots))))
        };
        let waited = self.client.options().call_timeout;
        let timed_out = |_| Error::TimedOut { waited, trouble: "the slot is not being served".into() };
        tokio::time::timeout(waited, finding).await.map_err(timed_out)?
    }

    /// Each owner's oldest record from these offsets of these slots on.
    async fn first_in_slots(
        &self,
        topic: &Stream,
        places: Vec<(u32, u64, Option<Owner>)>,
    ) -> Result<Backlog, Error> {
        let reader = self.client.slot_reader(topic, ReaderMemory::new(0))?;
        let slots = topic.hash.slots().expect("only a topic has a slot reader");
        let search = |(slot, offset, owner): (u32, u64, _)| {
            (slot, owner, reader.search(slot, Mark::Offset(offset.max(topic.slot_start(slot)))))
        };
        let searches = Vec::from_iter(places.into_iter().map(search));
        let (mut next, mut owners) = (RangeMap::default(), RangeMap::filled(None));
        let searching = async {
            for (slot, owner, search) in searches {
                let (_, from) = search.place().await?;
                next.set(slots.range(slot), from);
                owners.set(slots.range(slot), owner);
            }
            Ok::<_, Error>(())
        };
        let waited = self.client.options().call_timeout;
        let timed_out = |_| Error::TimedOut { waited, trouble: "some slot is not being served".into() };
        tokio::time::timeout(waited, searching).await.map_err(timed_out)??;
        let from = Checkpoint::in_stream(topic, self.mark(), HashRange::ALL, &next);
        self.first_records(&topic.name, &from, &owners, &[]).await
    }
}

/// Every version of a classic consumer's assignment begins with its number and these.
fn assigned_slots(mut assignment: &[u8]) -> Option<kafka_group::Slots> {
    let (_version, topics) = (assignment.try_get_i16().ok()?, assignment.try_get_u32().ok()?);
    let topic = |_| {
        let length = assignment.try_get_u16().ok()?;
        let name = String::from_utf8(assignment.split_off(..usize::from(length))?.into()).ok()?;
        let slots = (0..assignment.try_get_u32().ok()?).map(|_| assignment.try_get_u32().ok());
        Some((name, slots.collect::<Option<_>>()?))
    };
    (0..topics).map(topic).collect()
}

fn refusal(group: &str, error: kafka_group::Error) -> Error {
    use kafka_group::Error::{GroupNotFound, Superseded, Unauthorized, UnknownMember};
    Error::from(match error {
        GroupNotFound => Refusal::NotFound(format!("there is no Kafka group `{group}`")),
        Unauthorized => Refusal::Denied(format!(
            "Kafka group `{group}` is another credential's, or reads a topic that these credentials may not"
        )),
        UnknownMember | Superseded => Refusal::Invalid(format!(
            "Kafka group `{group}` has members: stop them, and allow their session timeout for any that were killed"
        )),
        error => Refusal::Invalid(format!("Kafka group `{group}` has refused this: {error:?}")),
    })
}
