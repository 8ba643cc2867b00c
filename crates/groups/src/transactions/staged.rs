//! A group's part in a transaction: the offsets that it keeps aside until the coordinator says how that has ended.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::StagedCommit;
use tidelog_protocol::wire::kafka_group::{
    self, Committed, Offsets, Rights, Slots, Speaker, Stamp, Ticket, TopicOffsets,
};
use tidelog_protocol::wire::kafka_transaction::{Answer, Error, News, Notice, NoticeDate, Producer, Request};
use tidelog_protocol::{Numbered, Outcome, StreamId, Timestamp, TransactionId};

use super::Remains;
use crate::kafka::{KafkaGroups, most_bytes_of};
use crate::shard::Rules;
use crate::tenants::{Tally, Tenant, tenant_of};

/// The memory of one staged offset, apart from its texts.
const OFFSET_BYTES: usize = 192;
/// That of an entry, if its group has no other.
pub(super) const ENTRY_BYTES: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct Staged {
    /// By group and producer id.
    entries: BTreeMap<String, BTreeMap<u64, Entry>>,
    /// By coordinator shard.
    floors: BTreeMap<u32, TransactionId>,
    /// The latest of any entry that has been swept. A new entry heeds no request from before that.
    swept: Stamp,
    /// Of all the offsets.
    bytes: usize,
    #[not_stored]
    tallies: Tallies,
}

/// In bytes, by who has last staged anything in each entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Tallies {
    offsets: Tally,
    /// The most that those can add to their groups.
    growth: Tally,
    /// The entries whose transactions have ended.
    ended: Tally,
}

/// One producer's latest transaction in one group. It outlasts that, since its stamp keeps late requests out of the next.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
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
        (now, rules, room): (Ticket, Rules, usize),
        Request { name: group, rights, .. }: &Request,
        (stamp, producer): (Stamp, Producer),
        (speaker, offsets): (Option<&Speaker>, &Offsets),
        groups: &KafkaGroups,
    ) -> Result<Answer, Error> {
        if rules >= Rules::Shares && !self.is_open_to(group, rights) {
            return Err(Error::Group(kafka_group::Error::Unauthorized));
        }
        let groups_room =
            groups.may_stage((group, rights), (speaker, offsets), (rules, room)).map_err(Error::Group)?;
        let (maker, is_full) = (tenant_of(rights), self.bytes >= room);
        let stage = |entry: &mut Entry, others: &Tallies| {
            entry.heed(stamp, producer, maker)?;
            let mut all = entry.offsets.clone();
            for (name, topic) in offsets {
                for (&slot, committed) in &topic.slots {
                    let (committed, replaces) = (committed.clone(), groups.stamp_of(group, name, slot));
                    all.insert(
                        (name.clone(), slot),
                        StagedOffset { stream: topic.stream, committed, at: now, replaces },
                    );
                }
            }
            let (is_too_large, must_wait) = match rules {
                Rules::Shares if offsets.is_empty() => (false, false),
                Rules::Shares => {
                    let growth = groups.growth(group, places(&all));
                    let is_crowded = growth > 0 && growth + others.growth.of(maker) > groups_room;
                    let is_more = bytes_of(&all) > entry.bytes();
                    (
                        growth > groups_room || is_more && entry.bytes() >= room / 2,
                        is_more && (is_crowded || others.offsets.left(room, maker) <= entry.bytes()),
                    )
                }
                _ => (!is_full && entry.bytes() >= room / 2, is_full),
            };
            if is_too_large {
                return Err(Error::Group(kafka_group::Error::TooLarge));
            } else if must_wait {
                return Err(Error::NoRoom);
            }
            entry.offsets = all;
            Ok(Answer::Done)
        };
        self.change(group, producer.id, stage).unwrap_or(Err(Error::InvalidState))
    }

    /// A notice that is refused is sent again with a later date, unless it is out of date.
    pub(super) fn hear(
        &mut self,
        request: &Request,
        (Notice { floor, news }, date): (Notice, Option<NoticeDate>),
        remains: &Remains,
        groups: &mut KafkaGroups,
    ) -> Result<Answer, Error> {
        let floor = *self.floors.entry(floor.shard()).and_modify(|it| *it = floor.max(*it)).or_insert(floor);
        if news.is_none() {
            self.abort_below(floor);
        }
        let Some(news) = news.filter(|news| news.transaction >= floor) else { return Ok(Answer::Done) };
        if news.outcome.is_none() && remains.may_be_outdated(news.transaction, date) {
            return Err(Error::Superseded);
        }
        self.entries.entry(request.name.clone()).or_default().entry(news.producer.id).or_insert_with(|| {
            let (stamp, offsets) = ((self.swept, TransactionId(0)), BTreeMap::new());
            let entry = Entry { news, stamp, used_at: request.at, maker: None, offsets };
            self.tallies.count(&entry, Tally::add);
            entry
        });
        self.change(&request.name, news.producer.id, |entry, _| {
            let order = |news: News| (news.transaction, news.outcome.is_some());
            if order(news) <= order(entry.news) {
                return;
            }
            let is_committed =
                news.transaction == entry.news.transaction && news.outcome == Some(Outcome::Committed);
            for (place, offset) in std::mem::take(&mut entry.offsets).into_iter().filter(|_| is_committed) {
                groups.commit_staged((&request.name, entry.maker), place, offset);
            }
            (entry.news, entry.used_at) = (news, request.at);
        });
        Ok(Answer::Done)
    }

    /// The group's offsets in these slots, or all of them, have been deleted. As in Kafka, that takes those which were staged before.
    pub fn delete(&mut self, group: &str, slots: Option<&Slots>) {
        let is_kept = |(topic, slot): &(String, u32)| {
            slots.is_some_and(|it| it.get(topic).is_none_or(|it| !it.contains(slot)))
        };
        for producer in Vec::from_iter(self.entries.get(group).into_iter().flat_map(BTreeMap::keys).copied())
        {
            self.change(group, producer, |entry, _| entry.offsets.retain(|place, _| is_kept(place)));
        }
    }

    /// `change` is also given the tallies of all other entries.
    fn change<T>(
        &mut self,
        group: &str,
        producer: u64,
        change: impl FnOnce(&mut Entry, &Tallies) -> T,
    ) -> Option<T> {
        let entry = self.entries.get_mut(group)?.get_mut(&producer)?;
        self.bytes -= entry.bytes();
        self.tallies.count(entry, Tally::remove);
        let result = change(entry, &self.tallies);
        self.bytes += entry.bytes();
        self.tallies.count(entry, Tally::add);
        Some(result)
    }

    /// Their coordinator will never speak of these again.
    fn abort_below(&mut self, floor: TransactionId) {
        let is_below = |id: TransactionId| id.shard() == floor.shard() && id < floor;
        for (group, producer) in self.find(|it| it.news.outcome.is_none() && is_below(it.news.transaction)) {
            self.change(&group, producer, |entry, _| {
                (entry.news.outcome, entry.offsets) = (Some(Outcome::Aborted), BTreeMap::new())
            });
        }
    }

    pub(super) fn sweep(&mut self, idle_since: Timestamp) {
        self.find(|entry| entry.is_spent(&self.floors, idle_since))
            .iter()
            .for_each(|key| _ = self.remove(key));
    }

    /// If the entries of ended transactions take more than `room`, the tenant that has the most loses half of its own.
    pub(super) fn shed(&mut self, room: usize, remains: &mut Remains) {
        let Some(tenant) = self.tallies.ended.largest_beyond(room) else { return };
        let mut ended = self.find(|entry| entry.maker == tenant && entry.news.outcome.is_some());
        ended.sort_by_cached_key(|(group, producer)| {
            let entry = &self.entries[group][producer];
            (entry.has_had_a_request(), entry.used_at)
        });
        ended[..ended.len().div_ceil(2)].iter().for_each(|key| remains.note_shed(self.remove(key)));
    }

    /// Gives its transaction.
    fn remove(&mut self, (group, producer): &(String, u64)) -> TransactionId {
        let of_group = self.entries.get_mut(group).expect("it has been found");
        let entry = of_group.remove(producer).expect("it has been found");
        if of_group.is_empty() {
            self.entries.remove(group);
        }
        self.tallies.count(&entry, Tally::remove);
        self.swept = entry.stamp.0.max(self.swept);
        entry.news.transaction
    }

    /// The group and producer id of each such entry.
    fn find(&self, is_such: impl Fn(&Entry) -> bool) -> Vec<(String, u64)> {
        let all = self.entries.iter().flat_map(|(group, all)| all.iter().map(move |it| (group, it)));
        all.filter(|(_, (_, entry))| is_such(entry)).map(|(group, (id, _))| (group.clone(), *id)).collect()
    }

    pub(super) fn recount(&mut self) {
        self.tallies = Tallies::default();
        self.entries.values().flat_map(BTreeMap::values).for_each(|it| self.tallies.count(it, Tally::add));
    }

    /// Staged offsets close a group as committed ones do, even one that does not exist yet, since their commit cannot be refused.
    pub fn is_open_to(&self, group: &str, rights: &Rights) -> bool {
        let mut entries = self.entries.get(group).into_iter().flat_map(BTreeMap::values);
        *rights == Rights::All || entries.all(|entry| entry.topics().all(|topic| rights.cover(topic)))
    }

    pub fn has_offsets(&self, group: &str) -> bool {
        self.entries.get(group).is_some_and(|all| all.values().any(|entry| !entry.offsets.is_empty()))
    }

    /// How many offsets it walks to stage more for this producer.
    pub(super) fn walked_for(&self, group: &str, producer: u64) -> usize {
        self.entries.get(group).map_or(0, |all| all.get(&producer).map_or(0, |it| it.offsets.len()))
    }

    pub(super) fn needs_sweep(&self, idle_since: Timestamp) -> bool {
        self.entries.values().flat_map(BTreeMap::values).any(|entry| entry.is_spent(&self.floors, idle_since))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The offsets that would count if their transactions committed, in the order in which they were staged.
    pub fn commits(&self, groups: &KafkaGroups) -> Vec<StagedCommit> {
        let mut found = Vec::new();
        for (group, entry) in
            self.entries.iter().flat_map(|(group, all)| all.values().map(move |it| (group, it)))
        {
            for ((topic, slot), it) in &entry.offsets {
                let is_outdated =
                    groups.stamp_of(group, topic, *slot).is_some_and(|stamp| stamp.ticket > it.at);
                if !is_outdated && groups.would_commit(group, (topic, *slot), it) {
                    let offsets =
                        TopicOffsets { stream: it.stream, slots: [(*slot, it.committed.clone())].into() };
                    let (transaction, group, topic) = (entry.news.transaction, group.clone(), topic.clone());
                    found.push((it.at, StagedCommit { transaction, group, topic, offsets }));
                }
            }
        }
        found.sort_by_key(|(at, _)| *at);
        found.into_iter().map(|(_, it)| it).collect()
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

impl Tallies {
    fn count(&mut self, entry: &Entry, count: fn(&mut Tally, Tenant, usize)) {
        count(&mut self.offsets, entry.maker, entry.bytes());
        count(&mut self.growth, entry.maker, most_bytes_of(places(&entry.offsets)));
        count(&mut self.ended, entry.maker, entry.news.outcome.map_or(0, |_| ENTRY_BYTES));
    }
}

fn places(offsets: &BTreeMap<(String, u32), StagedOffset>) -> impl Iterator<Item = (&str, u32, &Committed)> {
    offsets.iter().map(|((topic, slot), it)| (topic.as_str(), *slot, &it.committed))
}

fn bytes_of(offsets: &BTreeMap<(String, u32), StagedOffset>) -> usize {
    places(offsets).map(|(topic, _, committed)| OFFSET_BYTES + topic.len() + committed.metadata.len()).sum()
}

impl Entry {
    fn heed(&mut self, stamp: Stamp, producer: Producer, maker: Tenant) -> Result<(), Error> {
        if producer.epoch < self.news.producer.epoch {
            return Err(Error::Fenced);
        } else if stamp <= self.stamp.0 && (stamp, self.news.transaction) != self.stamp {
            return Err(Error::Superseded);
        }
        (self.stamp, self.maker) = ((stamp, self.news.transaction), maker);
        if producer == self.news.producer && self.news.outcome.is_none() {
            Ok(())
        } else {
            Err(Error::InvalidState)
        }
    }

    fn has_had_a_request(&self) -> bool {
        self.stamp.1 != TransactionId(0)
    }

    fn topics(&self) -> impl Iterator<Item = &String> {
        let before =
            |topic: &&String| self.offsets.range(..((*topic).clone(), 0)).next_back().map(|it| &it.0.0);
        std::iter::successors(self.offsets.keys().next_back().map(|it| &it.0), before)
    }

    fn bytes(&self) -> usize {
        bytes_of(&self.offsets)
    }

    /// Only the floor keeps a late notice from opening its transaction again, once it is gone.
    fn is_spent(&self, floors: &BTreeMap<u32, TransactionId>, idle_since: Timestamp) -> bool {
        let News { transaction, outcome, .. } = self.news;
        outcome.is_some()
            && self.used_at < idle_since
            && floors.get(&transaction.shard()) > Some(&transaction)
    }
}
