//! Kafka's consumer groups. They share the shards, the log and the coordinator of native
//! groups, and nothing else: they go by name alone, since one may read many topics.
//! A group's members are all of the classic protocol ([`membership`]), or all of the consumer protocol ([`consumers`]).
//!
//! All that Kafka's broker keeps in memory during a rebalance is replicated here, so a new coordinator carries on with
//! it. Only the [`Timers`] start afresh.

mod consumers;
mod group;
mod membership;
mod offsets;
mod room;
mod staging;
mod subscription;
mod takers;
mod timers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidelog_protocol::wire::kafka_group::{
    Action, Answer, Error, Held, Hold, Offsets, Rights, Slots, Stamp, Ticket,
};
use tidelog_protocol::wire::{Commits, MAX_NAME_BYTES};
use tidelog_protocol::{Numbered, StreamId, codec};

use crate::shard::{BYTES_PER_RUN, Rules};
use crate::tenants::{Tenant, tenant_of};
pub use consumers::Consumers;
use group::Group;
use offsets::GroupOffsets;
pub(crate) use offsets::most_bytes_of;
use room::{MAX_GROUP_BYTES, Need};
pub(crate) use timers::{Timeout, Timers};

/// Kafka has the same limit on a group's assignments together.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// Kafka's default bounds.
const SESSION_TIMEOUTS: RangeInclusive<Duration> = Duration::from_secs(6)..=Duration::from_mins(30);
/// The memory of a group or a topic, and of a member, apart from their texts.
const ITEM_BYTES: usize = 512;
/// As much work as a member's vote among the most protocols that it can have.
const BYTES_PER_VOTE: usize = 32;

/// The Kafka groups of one shard. A group exists for as long as it has members or offsets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct KafkaGroups {
    groups: BTreeMap<String, Group>,
    /// Of the groups that each has made.
    bytes: BTreeMap<Tenant, usize>,
    /// When a group or its offsets were last deleted. An older commit must not bring them back.
    deleted_at: Ticket,
    /// The groups that a restore has put in doubt, until they are deleted. They need not have offsets, or exist.
    #[number(1)]
    doubted: BTreeSet<String>,
}

/// Refuses what no state would accept, before it takes up room in the log.
pub(crate) fn vet(name: &str, rights: &Rights, action: &Action) -> Result<(), Error> {
    match action {
        _ if name.is_empty() || name.len() > MAX_NAME_BYTES => Err(Error::InvalidGroupId),
        _ if codec::encoded_bytes(&(rights, action)) > MAX_REQUEST_BYTES => Err(Error::TooLarge),
        _ if session_timeout(action).is_some_and(|it| !SESSION_TIMEOUTS.contains(&it)) => {
            Err(Error::InvalidSessionTimeout)
        }
        _ => Ok(()),
    }
}

fn session_timeout(action: &Action) -> Option<Duration> {
    match action {
        Action::Beat(beat) => beat.profile.as_ref().map(|it| it.session_timeout),
        _ => action.join().map(|it| it.profile.session_timeout),
    }
}

/// Changes.
impl KafkaGroups {
    /// Does `action`, whose place in the log is `now`.
    pub fn apply(
        &mut self,
        (now, rules, shards_room): (Ticket, Rules, Option<usize>),
        name: &str,
        rights: &Rights,
        action: &Action,
    ) -> Result<(), Error> {
        let group = self.groups.get(name);
        if group.is_some_and(|group| !group.is_open_to(rights, rules)) {
            return Err(Error::Unauthorized);
        }
        let maker = group.map_or_else(|| tenant_of(rights), |group| group.maker);
        let room = self.room((rules, shards_room), group, maker, Need::of(action));
        let note_maker = |group: &mut Group| {
            if let (true, Some(streams)) = (group.is_empty() && rules >= Rules::Safeguards, rights.streams())
            {
                group.makers_streams = Some(streams.to_vec());
            }
        };
        let has_consumers = group.is_some_and(|it| !it.consumers.is_empty());
        match action {
            Action::Beat(beat) => self.change(name, maker, |group| {
                note_maker(group);
                group.make_way_for_consumer(beat, rules)?;
                group.consumers.beat(beat, rules, room)
            }),
            Action::Resolve(id, stamp, topics) => {
                self.change(name, maker, |group| group.consumers.resolve((id, *stamp), topics.clone(), room))
            }
            Action::Leave(_, member) if has_consumers => {
                self.change(name, maker, |group| group.consumers.leave(member))
            }
            Action::Join(join) | Action::JoinComparingTopics(join) => self.change(name, maker, |group| {
                note_maker(group);
                group.make_way_for_classic_member(rules)?;
                let joined = group.members.join(join, room, matches!(action, Action::JoinComparingTopics(_)));
                joined.inspect(|_| group.consumers = Consumers::default())
            }),
            Action::Sync(speaker, assignments) => {
                self.change(name, maker, |group| group.members.sync(speaker, assignments, room))
            }
            Action::Leave(_, member) => self.change(name, maker, |group| group.members.leave(member)),
            Action::Commit(speaker, stamp, offsets) => {
                let absent = if speaker.is_none() { self.deleted_at.into() } else { Stamp::default() };
                self.change(name, maker, |group| {
                    group.may_commit(speaker.as_ref(), offsets)?;
                    group.offsets.commit(*stamp, absent, offsets, room)
                })
            }
            Action::DeleteOffsets(..) | Action::Delete(_) if group.is_none() => Err(Error::GroupNotFound),
            Action::Delete(_) if group.is_some_and(Group::has_members) => Err(Error::NonEmptyGroup),
            Action::Delete(_) => {
                self.deleted_at = now;
                self.doubted.remove(name);
                self.change(name, maker, |group| group.offsets = GroupOffsets::default());
                Ok(())
            }
            Action::DeleteOffsets(_, slots) if slots.is_empty() && rules >= Rules::Shares => Ok(()),
            Action::DeleteOffsets(_, slots) => {
                self.deleted_at = now;
                self.change(name, maker, |group| {
                    group.drop_offsets(rules >= Rules::Shares, |it| it.delete(slots))
                });
                Ok(())
            }
            Action::TakeTicket
            | Action::AwaitJoin(_)
            | Action::Heartbeat(_)
            | Action::Fetch(_)
            | Action::FetchStable(_)
            | Action::Describe => Ok(()),
        }
    }

    pub fn time_out(&mut self, name: &str, timeout: &Timeout) {
        self.change(name, None, |group| match timeout {
            Timeout::Session(member) if group.consumers.has(member) => group.consumers.expel(member),
            Timeout::Session(member) => group.members.expel(member),
            Timeout::Release(member, epoch) => group.consumers.stop_waiting(member, *epoch),
            Timeout::Rebalance(stage) => group.members.stop_waiting(*stage),
        })
    }

    /// Forgets the offsets in a stream that has been deleted.
    pub fn forget(&mut self, stream: StreamId, keeps_rights: bool) {
        let readers =
            self.groups.iter().filter(|(_, group)| group.offsets.topics().any(|(_, it)| it == stream));
        for name in readers.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.change(&name, None, |group| group.drop_offsets(keeps_rights, |it| it.forget(stream)));
        }
    }

    pub fn note_rights(&mut self, name: &str, streams: &[String]) {
        if let Some(narrowed) = self.groups.get(name).and_then(|group| group.narrowed_to(streams)) {
            self.change(name, None, |group| group.makers_streams = Some(narrowed));
        }
    }

    /// Takes over the groups of the cluster that this one was restored from.
    pub fn inherit(&mut self, commits: &Commits) {
        let first = Stamp::default();
        for (name, offsets) in &commits.kafka {
            self.change(name, None, |group| {
                _ = group.offsets.commit(first, first, offsets, usize::MAX);
                commits.doubted.get(name).into_iter().for_each(|slots| group.offsets.doubt(slots));
            });
        }
        self.doubted.extend(commits.doubted.keys().cloned());
    }

    /// Makes the group if need be, and drops it if it ends up with nothing.
    fn change<T>(&mut self, name: &str, maker: Tenant, change: impl FnOnce(&mut Group) -> T) -> T {
        let group = self.groups.entry(name.into()).or_insert_with(|| Group { maker, ..Group::default() });
        let others = self.bytes.get(&group.maker).map_or(0, |bytes| bytes - group.bytes());
        let result = change(group);
        match others + group.bytes() {
            0 => self.bytes.remove(&group.maker),
            bytes => self.bytes.insert(group.maker, bytes),
        };
        if group.is_empty() {
            self.groups.remove(name);
        }
        result
    }
}

/// Questions.
impl KafkaGroups {
    /// The answer to an action that was not refused. Later steps of its entry have been applied too.
    pub fn answer(&self, ticket: Ticket, name: &str, action: &Action) -> Result<Answer, Error> {
        let group = self.groups.get(name);
        let members = || group.map(|group| &group.members).ok_or(Error::UnknownMember);
        match action {
            Action::TakeTicket => Ok(Answer::Ticket(ticket)),
            Action::Join(join) | Action::JoinComparingTopics(join) => members()?.answer_join(&join.name),
            Action::AwaitJoin(member) => members()?.answer_join(member),
            Action::Sync(speaker, _) => members()?.answer_sync(speaker, ticket),
            Action::Heartbeat(speaker) => members()?.answer_heartbeat(speaker),
            Action::Fetch(slots) | Action::FetchStable(slots) => {
                Ok(Answer::Offsets(group.map(|it| it.offsets.fetch(slots.as_ref())).unwrap_or_default()))
            }
            Action::Describe => Ok(group.ok_or(Error::GroupNotFound)?.describe()),
            Action::Beat(beat) => group.unwrap_or(&Group::default()).consumers.answer_beat(beat, ticket),
            Action::Resolve(..)
            | Action::Leave(..)
            | Action::Commit(..)
            | Action::DeleteOffsets(..)
            | Action::Delete(_) => Ok(Answer::Done),
        }
    }

    /// A group from before the safeguards has only a checksum of its maker's rights. So it learns what to ask for from those
    /// who are in it: a member's id is told to nobody whom the group is closed to, though release 0.2 told any consumer.
    pub fn rights_to_note(&self, name: &str, rights: &Rights, action: &Action) -> Option<Vec<String>> {
        let (Rights::Only(streams), Some(group)) = (rights, self.groups.get(name)) else { return None };
        let is_inside = || {
            action.member().is_some_and(|it| group.members.may_be_the_member(&it.id, rights))
                || group.has_only_the_checksum_of(rights)
        };
        let narrowed = (group.offsets.is_empty() && is_inside()).then(|| group.narrowed_to(streams))?;
        narrowed.filter(|it| Some(it) != group.makers_streams.as_ref())
    }

    pub fn list(&self, rights: &Rights, shards: u32) -> Answer {
        let open = self.groups.iter().filter(|(_, group)| group.is_open_to(rights, Rules::Shares));
        Answer::Groups(open.map(|(name, group)| (name.clone(), group.summary())).collect(), shards)
    }

    /// About how many bytes `action` walks or is answered with, besides its own.
    pub fn overhead_of(&self, name: &str, action: &Action) -> usize {
        self.groups.get(name).map_or(0, |Group { members, consumers, offsets, .. }| match action {
            Action::Fetch(slots) | Action::FetchStable(slots) => offsets.bytes_of(slots.as_ref()),
            Action::Describe => members.bytes() + consumers.bytes(),
            Action::Join(_)
            | Action::JoinComparingTopics(_)
            | Action::Leave(..)
            | Action::AwaitJoin(_)
            | Action::Sync(..) => members.overhead_of(action.member()),
            _ => 0,
        }) + self.work_of(name, action)
    }

    /// The part of that which goes on looking at every member, or at every group to find room for one.
    pub fn work_of(&self, name: &str, action: &Action) -> usize {
        let groups = if Need::of(action) == Need::Members { self.groups.len() } else { 0 };
        groups
            + self.groups.get(name).map_or(0, |Group { members, consumers, .. }| match action {
                Action::Beat(beat) => {
                    consumers.bytes_walked_by(&beat.speaker) / BYTES_PER_RUN + members.len()
                }
                Action::Resolve(.., topics) => {
                    consumers.bytes() / BYTES_PER_RUN
                        + topics.values().map(|it| it.1 as usize).sum::<usize>().min(MAX_GROUP_BYTES)
                }
                Action::Join(_) | Action::JoinComparingTopics(_) | Action::Leave(..)
                    if !consumers.is_empty() =>
                {
                    consumers.bytes() / BYTES_PER_RUN
                }
                // A static member's return has them all vote on the protocol again.
                _ if action.join().is_some_and(|it| it.name.instance.is_some()) => {
                    members.len() * BYTES_PER_VOTE
                }
                Action::Join(_) | Action::JoinComparingTopics(_) | Action::Leave(..) => members.len(),
                _ if action.member().is_some_and(|it| members.must_search_for(it)) => members.len(),
                _ => 0,
            })
    }

    /// The same, for a listing.
    pub fn overhead_of_list(&self) -> usize {
        self.groups.len() * ITEM_BYTES
    }

    pub fn has(&self, name: &str) -> bool {
        self.groups.contains_key(name)
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.groups.keys()
    }

    /// Those that it has offsets of.
    pub fn topics_of(&self, name: &str) -> Vec<&str> {
        self.groups
            .get(name)
            .into_iter()
            .flat_map(|group| group.offsets.topics())
            .map(|(topic, _)| topic)
            .collect()
    }

    /// The streams that have offsets, with repeats.
    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.groups.values().flat_map(|group| group.offsets.topics().map(|(_, stream)| stream))
    }

    pub fn commits(&self) -> Vec<(String, Offsets)> {
        let with_offsets = self.groups.iter().filter(|(_, group)| !group.offsets.is_empty());
        with_offsets.map(|(name, group)| (name.clone(), group.offsets.fetch(None))).collect()
    }

    /// The groups that are in doubt, each with those of its offsets that still are.
    pub fn doubted(&self) -> BTreeMap<String, Slots> {
        let slots_of = |name| self.groups.get(name).map(|group| group.offsets.doubted()).unwrap_or_default();
        self.doubted.iter().map(|name| (name.clone(), slots_of(name))).collect()
    }

    /// Where a consumer that wants these slots' offsets may have to wait after a loss.
    pub fn held(&self, name: &str, wanted: &Slots) -> Held {
        let none = GroupOffsets::default();
        let offsets = self.groups.get(name).map_or(&none, |group| &group.offsets);
        let topics = wanted.iter().filter_map(|(topic, slots)| match offsets.hold(topic, slots)? {
            Hold::NoCommits if self.doubted.contains(name) => Some((topic.clone(), Hold::FirstCommitInDoubt)),
            hold => Some((topic.clone(), hold)),
        });
        Held { group: name.into(), topics: topics.collect() }
    }

    fn with_members(&self) -> impl Iterator<Item = (&String, &Group)> {
        self.groups.iter().filter(|(_, group)| group.has_members())
    }
}
