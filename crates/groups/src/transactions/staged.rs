//! A group's part in a transaction: the offsets that it keeps aside until the coordinator says how that has ended.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::kafka_group::{self, Committed, Offsets, Slots, Stamp, Ticket};
use tidelog_protocol::wire::kafka_transaction::{Answer, Error, News, Notice, Producer, Request};
use tidelog_protocol::{Outcome, StreamId, Timestamp, TransactionId};

use crate::kafka::{KafkaGroups, Tenant, tenant_of};

/// The memory of one staged offset, apart from its texts.
const OFFSET_BYTES: usize = 192;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Staged {
    /// By group and producer id.
    entries: BTreeMap<String, BTreeMap<u64, Entry>>,
    /// By coordinator shard.
    floors: BTreeMap<u32, TransactionId>,
    /// The latest of any entry that has been swept. A new entry heeds no request from before that.
    swept: Stamp,
    bytes: usize,
}

/// One producer's latest transaction in one group. It outlasts that, since its stamp keeps late requests out of the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    news: News,
    /// That of its last request, and the transaction that was open then.
    stamp: (Stamp, TransactionId),
    used_at: Timestamp,
    maker: Tenant,
    /// By topic and slot.
    offsets: BTreeMap<(String, u32), StagedOffset>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StagedOffset {
    pub stream: StreamId,
    pub committed: Committed,
    /// Its place in the log.
    pub at: Ticket,
    /// That of the offset which the group had then.
    pub replaces: Option<Stamp>,
}

impl Staged {
    pub(super) fn stage(
        &mut self,
        (now, room): (Ticket, usize),
        Request { name: group, rights, .. }: &Request,
        (stamp, producer, offsets): (Stamp, Producer, &Offsets),
        groups: &KafkaGroups,
    ) -> Result<Answer, Error> {
        let entry =
            self.entries.get_mut(group).and_then(|it| it.get_mut(&producer.id)).ok_or(Error::InvalidState)?;
        if producer.epoch < entry.news.producer.epoch {
            return Err(Error::Fenced);
        } else if stamp <= entry.stamp.0 && (stamp, entry.news.transaction) != entry.stamp {
            return Err(Error::Superseded);
        }
        (entry.stamp, entry.maker) = ((stamp, entry.news.transaction), tenant_of(rights));
        if producer != entry.news.producer || entry.news.outcome.is_some() {
            return Err(Error::InvalidState);
        } else if self.bytes >= room {
            return Err(Error::NoRoom);
        } else if entry.bytes() >= room / 2 {
            return Err(Error::Group(kafka_group::Error::TooLarge));
        }
        self.bytes -= entry.bytes();
        for (name, topic) in offsets {
            for (&slot, committed) in &topic.slots {
                let (committed, replaces) = (committed.clone(), groups.stamp_of(group, name, slot));
                entry.offsets.insert(
                    (name.clone(), slot),
                    StagedOffset { stream: topic.stream, committed, at: now, replaces },
                );
            }
        }
        self.bytes += entry.bytes();
        Ok(Answer::Done)
    }

    pub(super) fn hear(
        &mut self,
        request: &Request,
        Notice { floor, news }: Notice,
        groups: &mut KafkaGroups,
    ) {
        let floor = *self.floors.entry(floor.shard()).and_modify(|it| *it = floor.max(*it)).or_insert(floor);
        if news.is_none() {
            self.abort_below(floor);
        }
        let Some(news) = news.filter(|news| news.transaction >= floor) else { return };
        let new = || Entry {
            news,
            stamp: (self.swept, TransactionId(0)),
            used_at: request.at,
            maker: None,
            offsets: BTreeMap::new(),
        };
        let entry =
            self.entries.entry(request.name.clone()).or_default().entry(news.producer.id).or_insert_with(new);
        let order = |news: News| (news.transaction, news.outcome.is_some());
        if order(news) <= order(entry.news) {
            return;
        }
        self.bytes -= entry.bytes();
        let is_committed =
            news.transaction == entry.news.transaction && news.outcome == Some(Outcome::Committed);
        for (place, offset) in std::mem::take(&mut entry.offsets).into_iter().filter(|_| is_committed) {
            groups.commit_staged((&request.name, entry.maker), place, offset);
        }
        (entry.news, entry.used_at) = (news, request.at);
    }

    /// Their coordinator will never speak of these again.
    fn abort_below(&mut self, floor: TransactionId) {
        let is_below = |id: TransactionId| id.shard() == floor.shard() && id < floor;
        let entries = self.entries.values_mut().flat_map(BTreeMap::values_mut);
        for entry in entries.filter(|it| is_below(it.news.transaction)) {
            self.bytes -= entry.bytes();
            entry.news.outcome.get_or_insert(Outcome::Aborted);
            entry.offsets.clear();
        }
    }

    pub(super) fn sweep(&mut self, idle_since: Timestamp) {
        let Self { entries, floors, swept, .. } = self;
        entries.retain(|_, of_group| {
            for (_, entry) in of_group.extract_if(.., |_, entry| entry.is_spent(floors, idle_since)) {
                *swept = entry.stamp.0.max(*swept);
            }
            !of_group.is_empty()
        });
    }

    pub(super) fn needs_sweep(&self, idle_since: Timestamp) -> bool {
        self.entries.values().flat_map(BTreeMap::values).any(|entry| entry.is_spent(&self.floors, idle_since))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The group's slots whose offsets a transaction may be about to change.
    pub fn unstable(&self, group: &str) -> Slots {
        let mut slots = Slots::new();
        let entries = self.entries.get(group).into_iter().flat_map(BTreeMap::values);
        for (topic, slot) in entries.flat_map(|entry| entry.offsets.keys()) {
            slots.entry(topic.clone()).or_default().insert(*slot);
        }
        slots
    }
}

impl Entry {
    fn bytes(&self) -> usize {
        self.offsets
            .iter()
            .map(|((topic, _), it)| OFFSET_BYTES + topic.len() + it.committed.metadata.len())
            .sum()
    }

    /// Only the floor keeps a late notice from opening its transaction again, once it is gone.
    fn is_spent(&self, floors: &BTreeMap<u32, TransactionId>, idle_since: Timestamp) -> bool {
        let News { transaction, outcome, .. } = self.news;
        outcome.is_some()
            && self.used_at < idle_since
            && floors.get(&transaction.shard()) > Some(&transaction)
    }
}
