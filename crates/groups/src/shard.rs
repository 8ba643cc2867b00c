//! The replicated state of one shard of the consumer groups.

mod claims;
mod legacy;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::codec::{Malformed, stored};
use tidelog_protocol::wire::kafka_group::{self, Action, Rights, Ticket};
use tidelog_protocol::wire::kafka_transaction::NoticeDate;
use tidelog_protocol::wire::{
    Commits, GroupChange, GroupKey, GroupRequest, GroupResponse, Heartbeat, Lifeline, Nonce, Refusal, Shards,
    Tenure,
};
use tidelog_protocol::{MemberId, Numbered, StreamId, Version};

use crate::deletions::DeletedGroups;
use crate::group::Group;
use crate::kafka::{KafkaGroups, Timeout};
use crate::owners::{Claim, Owners};
use crate::transactions::{Chore, Transactions};

const MAX_GROUPS: usize = 10_000;
const MAX_MEMBERS: usize = 20_000;
/// The memory of one stream's groups, counted in runs of hashes. The largest group has room to spare.
const MAX_STREAM_SIZE: usize = 1 << 18;
/// Beyond that only new groups are refused, since those that are left over must not harm the ones in use. New members
/// are refused beyond this, and those that there are only beyond the next.
const MAX_STREAM_SIZE_TO_JOIN: usize = MAX_STREAM_SIZE / 2 * 3;
const MAX_STREAM_SIZE_TO_GO_ON: usize = MAX_STREAM_SIZE * 2;
/// Kafka's groups have no runs, so their work is counted in bytes.
pub(crate) const BYTES_PER_RUN: usize = 32;
/// How many clean leaves, and how many other changes, are remembered for the sake of retries.
const REMEMBERED: usize = 4096;

/// One log entry: all that was waiting when it was proposed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command(pub(crate) Vec<Step>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// A question changes nothing, but its entry's commit shows that the answer is not stale.
    Request(GroupRequest),
    /// The member has been quiet for longer than its lease.
    Expire(GroupKey, MemberId),
    /// The lifeline has closed, and its lease has run out. Its member may have withdrawn it meanwhile.
    Disconnect(GroupKey, Lifeline),
    /// The stream has been deleted.
    Forget(StreamId),
    /// The cluster was restored with these groups, and its fences begin here. Only the first one counts.
    Inherit(u64, Commits),
    /// A timer of the Kafka group of this name has run out.
    TimeOut(String, Timeout),
    /// The cluster has its safeguards, so this entry goes by [`Rules::Safeguards`]. It is the entry's first step.
    Safeguards,
    /// The coordinator's memory gives the shard room for so many KiB. If it is there, it follows [`Self::Safeguards`].
    Room(u32),
    /// A change with a nonce that this entry refuses stays refused. It is the entry's last step.
    RefuseForGood,
    /// As [`Self::Forget`], but a Kafka group that loses its last offsets stays open to those who could use it.
    ForgetKeepingRights(StreamId),
    /// The cluster has begun a new history, and its fences begin here. It needs the safeguards.
    RaiseFences(u64),
    /// The maker or a member of the Kafka group of this name may consume these streams, so the group asks for no others.
    NoteRights(String, Vec<String>),
    /// The coordinator does something to transactions by itself.
    Chore(Chore),
    /// As [`Self::RaiseFences`], but the folders have only been moved, so each producer may still end its transaction.
    RaiseFencesAfterAMove(u64),
    /// In place of [`Self::Safeguards`] from version 5 on: this entry goes by [`Rules::Shares`].
    Shares,
    /// It takes effect once all the steps of its entry have.
    Claim(Claim),
    /// The shard becomes this one, its leader's. Replicas that began from different snapshots of an older build may have made
    /// different shards of its entries. It is its entry's only step.
    Migrate(Box<CoordinatorShard>),
}

/// How an entry is applied. Every build must apply an old entry as the first one did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    First,
    Safeguards,
    /// Those of version 5, by which no tenant can fill a table for the others.
    Shares,
}

impl Step {
    /// What all copies of one request have, if it must take effect only once.
    pub fn nonce(&self) -> Option<Nonce> {
        match self {
            Self::Request(GroupRequest::Change(
                _,
                GroupChange::CreateOnce(nonce, _)
                | GroupChange::CreateAtEarliest(nonce, _)
                | GroupChange::Reset(nonce, _)
                | GroupChange::ResetToEarliest(nonce, _)
                | GroupChange::Delete(nonce)
                | GroupChange::Skip(nonce, _),
            )) => Some(*nonce),
            Self::Request(GroupRequest::Kafka(_, _, action)) => nonce_of(action),
            _ => None,
        }
    }

    /// The native group that it is about, and the member.
    pub fn subject(&self) -> (Option<&GroupKey>, Option<MemberId>) {
        match self {
            Self::Request(GroupRequest::Change(key, GroupChange::Heartbeat(it))) => {
                (Some(key), Some(it.member))
            }
            Self::Expire(key, member) => (Some(key), Some(*member)),
            Self::Disconnect(key, lifeline) => (Some(key), Some(lifeline.member)),
            Self::Request(GroupRequest::Change(key, _) | GroupRequest::Describe(key)) => (Some(key), None),
            Self::Request(
                GroupRequest::List(_)
                | GroupRequest::ListKafka(..)
                | GroupRequest::Kafka(..)
                | GroupRequest::Transaction(_),
            )
            | Self::Chore(_)
            | Self::Forget(_)
            | Self::ForgetKeepingRights(_)
            | Self::Inherit(..)
            | Self::Safeguards
            | Self::Shares
            | Self::Migrate(_)
            | Self::Room(_)
            | Self::RefuseForGood
            | Self::RaiseFences(_)
            | Self::RaiseFencesAfterAMove(_)
            | Self::NoteRights(..)
            | Self::Claim(_)
            | Self::TimeOut(..) => (None, None),
        }
    }
}

/// Which steps of a [`Command`] were refused or have changed a transaction, and the answer to each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effect(pub(crate) BTreeMap<usize, Result<GroupResponse, Refusal>>);

/// Consumer groups, their members and their commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct CoordinatorShard {
    /// The last entry's, counted from `first_fence`.
    index: u64,
    first_fence: u64,
    groups: BTreeMap<GroupKey, Group>,
    /// The memory of each stream's groups.
    sizes: BTreeMap<StreamId, usize>,
    left_cleanly: VecDeque<MemberId>,
    done: VecDeque<Nonce>,
    kafka: KafkaGroups,
    /// The groups that were deleted since a loss, so that they are not taken for lost ones.
    #[number(1)]
    pub deleted: DeletedGroups,
    /// The answers to the last changes that were refused, since a copy of one may still lie in a paused node.
    #[number(2)]
    pub(crate) refused: VecDeque<(Nonce, Result<GroupResponse, Refusal>)>,
    /// Kafka's transactions.
    #[number(3)]
    pub transactions: Transactions,
    #[number(9)]
    pub(crate) owners: Owners,
    /// The version that it was last migrated to, if any.
    #[number(20)]
    migrated_to: Version,
}

impl CoordinatorShard {
    /// The shard whose snapshot is exactly `bytes`, whichever release wrote it.
    pub fn from_snapshot(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut shard: Self =
            if stored::is_marked(bytes) { stored::decode(bytes)? } else { legacy::decode(bytes)? };
        shard.transactions.recount();
        Ok(shard)
    }

    /// Whether it has had the entry that takes it to `version`.
    pub fn has_migrated_to(&self, version: Version) -> bool {
        self.migrated_to >= version
    }

    /// That entry. No other may be on its way.
    pub fn migration(&self, version: Version) -> Command {
        Command(vec![Step::Migrate(Box::new(Self { migrated_to: version, ..self.clone() }))])
    }

    /// Applies the command of the entry at `index`. It is total and deterministic.
    pub fn apply(&mut self, index: u64, command: &Command) -> Effect {
        if let [Step::Migrate(leaders)] = &command.0[..] {
            self.clone_from(leaders);
            self.transactions.recount();
            self.index = self.first_fence + index;
            return Effect::default();
        }
        self.index = self.first_fence + index;
        let rules = match command.0.first() {
            Some(Step::Shares) => Rules::Shares,
            Some(Step::Safeguards) => Rules::Safeguards,
            _ => Rules::First,
        };
        let room = match command.0.get(1) {
            Some(Step::Room(kib)) => Some((*kib as usize) << 10),
            _ => None,
        };
        let is_for_good = command.0.last() == Some(&Step::RefuseForGood);
        let refusals = command.0.iter().enumerate().filter_map(|(number, step)| {
            let nonce = step.nonce().filter(|_| is_for_good);
            if let Some((_, answer)) = nonce.and_then(|nonce| self.refused.iter().find(|it| it.0 == nonce)) {
                return Some((number, answer.clone()));
            }
            let answer = match step {
                Step::Request(GroupRequest::Kafka(name, rights, action)) => {
                    let error = self.kafka_step((number, rules, room), name, rights, action).err()?;
                    Ok(GroupResponse::Kafka(Err(error)))
                }
                Step::Request(GroupRequest::Transaction(request)) => {
                    self.transactions.number_from(self.first_fence);
                    let place = (self.ticket(number), rules, room.unwrap_or(usize::MAX));
                    Ok(GroupResponse::Transaction(self.transactions.apply(
                        place,
                        request,
                        &mut self.kafka,
                    )?))
                }
                Step::Chore(chore) => {
                    self.transactions.do_chore(chore, rules, room.unwrap_or(usize::MAX));
                    return None;
                }
                _ => Err(self.measured_step(step, rules, room).err()?),
            };
            nonce.into_iter().for_each(|nonce| remember(&mut self.refused, (nonce, answer.clone())));
            Some((number, answer))
        });
        let effect = Effect(refusals.collect());
        self.settle_claims(command, &effect);
        effect
    }

    /// Each native group and how many members it has.
    pub fn groups(&self) -> impl Iterator<Item = (&GroupKey, usize)> {
        self.groups.iter().map(|(key, group)| (key, group.members().len()))
    }

    /// Where its fences begin. It is zero until it has [inherited](crate::Coordinator::inherit) anything.
    pub fn first_fence(&self) -> u64 {
        self.first_fence
    }

    /// The date of a notice that is sent now.
    pub fn notice_date(&self) -> NoticeDate {
        NoticeDate(self.index)
    }

    /// A number that rises with every entry.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// That number, and all that a restore needs of it.
    pub fn commits(&self) -> (u64, Commits) {
        let native = self.groups.iter().map(|(key, group)| (key.clone(), group.committed().clone()));
        let commits = Commits {
            native: native.collect(),
            kafka: self.kafka.commits(),
            doubted: self.kafka.doubted(),
            owners: self.owners.clone().into_iter().collect(),
            transactions: self.transactions.all_commits(),
            staged: self.transactions.staged.commits(&self.kafka),
            undecided: Vec::new(),
        };
        (self.index, commits)
    }

    /// The same for a cut, which must also know what the shard of this number has yet to decide.
    pub fn commits_for_a_cut(&self, number: u32) -> (u64, Commits) {
        let (index, commits) = self.commits();
        (index, Commits { undecided: self.transactions.undecided(number, self.first_fence), ..commits })
    }

    /// That of a [change](crate::dates) whose caller is answered now.
    pub(crate) fn date(&self) -> u64 {
        self.index
    }

    pub(crate) fn may_have_lost(&self, key: &GroupKey) -> bool {
        self.first_fence > 0 && !self.groups.contains_key(key) && !self.has_deleted(key)
    }

    /// An earlier deletion says nothing, since the history that was lost may have made the group again.
    fn has_deleted(&self, key: &GroupKey) -> bool {
        self.deleted.has_since(key, self.first_fence)
    }

    pub(crate) fn group(&self, key: &GroupKey) -> Option<&Group> {
        self.groups.get(key)
    }

    /// The memory of all native groups, counted in runs of hashes.
    pub(crate) fn size(&self) -> usize {
        self.sizes.values().sum()
    }

    pub(crate) fn size_of(&self, stream: StreamId) -> usize {
        self.sizes.get(&stream).copied().unwrap_or(0)
    }

    /// How many groups, members and runs a stream has.
    pub(crate) fn census(&self, stream: StreamId) -> (usize, usize, usize) {
        let later = self.groups.range(GroupKey { stream, name: String::new() }..);
        let (groups, members) = (later.take_while(|(key, _)| key.stream == stream))
            .fold((0, 0), |(groups, members), (_, group)| (groups + 1, members + group.members().len()));
        (groups, members, self.size_of(stream).saturating_sub(Group::size_without_runs(groups, members)))
    }

    pub(crate) fn kafka(&self) -> &KafkaGroups {
        &self.kafka
    }

    /// The streams that some group reads.
    pub(crate) fn streams(&self) -> BTreeSet<StreamId> {
        self.groups.keys().map(|key| key.stream).chain(self.kafka.streams()).collect()
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = (&GroupKey, MemberId)> {
        self.groups.iter().flat_map(|(key, group)| group.members().map(move |member| (key, member)))
    }

    pub(crate) fn has_member(&self, key: &GroupKey, member: MemberId) -> bool {
        self.groups.get(key).is_some_and(|group| group.has_member(member))
    }

    pub(crate) fn relies_on(&self, key: &GroupKey, lifeline: Lifeline) -> bool {
        self.groups.get(key).is_some_and(|group| group.relies_on(lifeline))
    }

    pub(crate) fn successors(&self, key: &GroupKey) -> impl Iterator<Item = MemberId> {
        self.groups.get(key).into_iter().flat_map(Group::successors)
    }

    /// The answer to a request that was step `number` of the last entry, and was not refused.
    pub(crate) fn answer(
        &self,
        number: usize,
        request: &GroupRequest,
        shards: Shards,
    ) -> Result<GroupResponse, Refusal> {
        Ok(match request {
            GroupRequest::List(_) => GroupResponse::Groups(
                self.groups().map(|(key, count)| (key.clone(), count as u32)).collect(),
                shards,
            ),
            GroupRequest::Describe(key) => {
                let missing = || if self.has_deleted(key) { key.as_deleted() } else { no_such(key) };
                GroupResponse::Description(self.groups.get(key).ok_or_else(missing)?.describe())
            }
            GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat)) => {
                self.answer_heartbeat(key, heartbeat)
            }
            GroupRequest::Change(..) => GroupResponse::Done,
            GroupRequest::ListKafka(_, rights) => GroupResponse::Kafka(Ok(self.kafka.list(rights, shards.0))),
            GroupRequest::Kafka(name, _, action) => GroupResponse::Kafka(
                match (&**action, self.kafka.answer(self.ticket(number), name, action)) {
                    (Action::FetchStable(Some(wanted)), Ok(kafka_group::Answer::Offsets(offsets)))
                        if self.first_fence > 0 =>
                    {
                        let (unstable, held) =
                            (self.transactions.staged.unstable(name), self.kafka.held(name, wanted));
                        Ok(kafka_group::Answer::HeldOffsets(offsets, unstable, held))
                    }
                    (Action::FetchStable(_), Ok(kafka_group::Answer::Offsets(offsets))) => Ok(
                        kafka_group::Answer::StableOffsets(offsets, self.transactions.staged.unstable(name)),
                    ),
                    (_, answer) => answer,
                },
            ),
            GroupRequest::Transaction(request) => {
                GroupResponse::Transaction(self.transactions.answer(request, shards.0))
            }
        })
    }

    fn answer_heartbeat(&self, key: &GroupKey, heartbeat: &Heartbeat) -> GroupResponse {
        let group = self.groups.get(key).filter(|group| group.has(heartbeat));
        if let Some(assignment) = group.and_then(|group| group.assignment(heartbeat.member, self.index)) {
            return GroupResponse::Assigned(assignment);
        }
        // The group may exist by now, if a later step of the same entry has made it.
        let cleanly = self.left_cleanly.contains(&heartbeat.member);
        let wants_in = matches!(heartbeat.tenure, Tenure::Joining(_)) && !heartbeat.leaving && !cleanly;
        if wants_in { GroupResponse::Missing } else { GroupResponse::Dismissed { cleanly } }
    }

    /// About how many members and runs it may walk to apply `command`, beside those that the command names.
    pub fn work_of(&self, command: &Command) -> usize {
        let work = |step: &Step| match step {
            Step::Request(GroupRequest::Kafka(name, _, action)) => self.kafka.work_of(name, action),
            Step::Request(GroupRequest::Change(..)) => self.overhead_of(step),
            _ => 0,
        };
        command.0.iter().map(work).sum()
    }

    /// What `step` may cost for the size of its group, counted in runs of hashes.
    pub(crate) fn overhead_of(&self, step: &Step) -> usize {
        let group = step.subject().0.and_then(|key| self.groups.get(key));
        match step {
            Step::Request(GroupRequest::List(_)) => self.groups.len(),
            Step::Request(GroupRequest::Describe(_)) => group.map_or(0, Group::size),
            Step::Request(GroupRequest::ListKafka(..)) => self.kafka.overhead_of_list() / BYTES_PER_RUN,
            Step::Request(GroupRequest::Kafka(name, _, action)) => {
                self.kafka.overhead_of(name, action) / BYTES_PER_RUN
            }
            Step::Request(GroupRequest::Transaction(request)) => {
                self.transactions.overhead_of(request) / BYTES_PER_RUN
            }
            _ => group.map_or(0, Group::overhead),
        }
    }

    fn ticket(&self, step: usize) -> Ticket {
        Ticket { index: self.index, step: step as u32 }
    }

    fn kafka_step(
        &mut self,
        (number, rules, room): (usize, Rules, Option<usize>),
        name: &str,
        rights: &Rights,
        action: &Action,
    ) -> Result<(), kafka_group::Error> {
        let nonce = nonce_of(action);
        if nonce.is_none_or(|nonce| !self.done.contains(&nonce)) {
            if rules >= Rules::Shares && !self.transactions.staged.is_open_to(name, rights) {
                return Err(kafka_group::Error::Unauthorized);
            }
            self.kafka.apply((self.ticket(number), rules, room), name, rights, action)?;
            match action {
                _ if rules < Rules::Shares => {}
                Action::Delete(_) => self.transactions.staged.delete(name, None),
                Action::DeleteOffsets(_, slots) => self.transactions.staged.delete(name, Some(slots)),
                _ => {}
            }
            nonce.into_iter().for_each(|nonce| remember(&mut self.done, nonce));
        }
        Ok(())
    }

    /// A step changes one group, and what at most one of its members owns.
    fn measured_step(&mut self, step: &Step, rules: Rules, room: Option<usize>) -> Result<(), Refusal> {
        let (Some(key), member) = step.subject() else { return self.step(step, rules) };
        let size = |shard: &Self| {
            let group = shard.groups.get(key);
            group.map_or(0, |group| group.size() + member.map_or(0, |member| group.size_owned_by(member)))
        };
        let (total, before) = (self.size_of(key.stream), size(self));
        let may_grow = match step {
            Step::Request(GroupRequest::Change(_, change)) => {
                !matches!(change, GroupChange::Delete(_) | GroupChange::Skip(..))
            }
            _ => false,
        };
        let limit = match self.groups.get(key).filter(|_| rules >= Rules::Safeguards) {
            None => MAX_STREAM_SIZE,
            Some(group) if member.is_some_and(|it| !group.has_member(it)) => MAX_STREAM_SIZE_TO_JOIN,
            Some(_) => MAX_STREAM_SIZE_TO_GO_ON,
        };
        if may_grow && total > limit {
            let why = "this stream has too many groups, members and hash ranges: delete some of its groups";
            return Err(Refusal::Invalid(why.into()));
        }
        // Members that there are go on, whatever the others have taken, and a stream that has little is refused last.
        let allowed = |room| room / BYTES_PER_RUN / 2 * (2 * limit / MAX_STREAM_SIZE);
        if let Some(allowed) = room.filter(|_| may_grow && limit < MAX_STREAM_SIZE_TO_GO_ON).map(allowed)
            && (before == 0 || total > allowed / 8)
            && self.size() > if total > allowed / 8 { allowed } else { 2 * allowed }
        {
            let why =
                "the groups need more memory than the nodes have for them: delete some, or raise --memory";
            return Err(Refusal::Invalid(why.into()));
        }
        self.step(step, rules)?;
        match total + size(self) - before {
            0 => self.sizes.remove(&key.stream),
            total => self.sizes.insert(key.stream, total),
        };
        Ok(())
    }

    fn step(&mut self, step: &Step, rules: Rules) -> Result<(), Refusal> {
        match step {
            Step::Request(GroupRequest::Change(key, change)) => return self.change(key, change, rules),
            Step::Request(_) | Step::Chore(_) | Step::Claim(_) => {}
            Step::Safeguards | Step::Shares | Step::Migrate(_) | Step::Room(_) | Step::RefuseForGood => {}
            Step::TimeOut(name, timeout) => self.kafka.time_out(name, timeout),
            Step::NoteRights(name, streams) => self.kafka.note_rights(name, streams),
            Step::Expire(key, member) => drop(self.groups.get_mut(key).map(|group| group.dismiss(*member))),
            Step::Disconnect(key, lifeline) => {
                let group = self.groups.get_mut(key).filter(|group| group.relies_on(*lifeline));
                group.map(|group| group.dismiss(lifeline.member));
            }
            Step::RaiseFences(first_fence) | Step::RaiseFencesAfterAMove(first_fence) => {
                let rise = first_fence.saturating_sub(self.first_fence);
                match step {
                    _ if rise == 0 => {}
                    Step::RaiseFences(_) => self.transactions.begin_history(),
                    _ => self.transactions.go_on_after_a_move(),
                }
                (self.first_fence, self.index) = (self.first_fence + rise, self.index + rise);
            }
            Step::Inherit(..) if self.first_fence > 0 => {}
            Step::Inherit(first_fence, commits) => {
                (self.first_fence, self.index) = (*first_fence, first_fence + self.index);
                self.transactions.begin_history();
                self.transactions.inherit(&commits.transactions);
                self.kafka.inherit(commits);
                self.owners.extend(commits.owners.iter().cloned());
                for (key, next) in &commits.native {
                    let create = GroupRequest::Change(key.clone(), GroupChange::Create(next.clone()));
                    // They may have grown beyond where a new one is refused.
                    if self.measured_step(&Step::Request(create), Rules::First, None).is_err()
                        && rules >= Rules::Safeguards
                        && !self.groups.contains_key(key)
                    {
                        let group = Group::new(next.clone());
                        *self.sizes.entry(key.stream).or_default() += group.size();
                        self.groups.insert(key.clone(), group);
                    }
                }
            }
            Step::Forget(stream) | Step::ForgetKeepingRights(stream) => {
                self.groups.retain(|key, _| key.stream != *stream);
                self.sizes.remove(stream);
                self.kafka.forget(*stream, matches!(step, Step::ForgetKeepingRights(_)));
                self.deleted.forget(*stream);
            }
        }
        Ok(())
    }

    fn change(&mut self, key: &GroupKey, change: &GroupChange, rules: Rules) -> Result<(), Refusal> {
        match change {
            GroupChange::Heartbeat(heartbeat) => self.heartbeat(key, heartbeat)?,
            GroupChange::LifelineClosed { probe, .. } => {
                self.groups.get_mut(key).into_iter().for_each(|group| group.on_last_probe(probe))
            }
            // No entry has a dated change.
            GroupChange::ConnectionClosed(_)
            | GroupChange::Dated { .. }
            | GroupChange::DatedToEarliest(..) => {}
            GroupChange::Create(_) if self.groups.contains_key(key) => {}
            GroupChange::Create(start) => self.put(key, Group::new(start.clone()))?,
            GroupChange::CreateOnce(nonce, _)
            | GroupChange::CreateAtEarliest(nonce, _)
            | GroupChange::Reset(nonce, _)
            | GroupChange::ResetToEarliest(nonce, _)
            | GroupChange::Delete(nonce)
            | GroupChange::Skip(nonce, _)
                if self.done.contains(nonce) => {}
            GroupChange::CreateOnce(nonce, _) | GroupChange::CreateAtEarliest(nonce, _)
                if self.groups.contains_key(key) =>
            {
                remember(&mut self.done, *nonce)
            }
            GroupChange::CreateOnce(nonce, start) | GroupChange::Reset(nonce, start) => {
                self.put_once(key, Group::new(start.clone()), *nonce)?
            }
            GroupChange::CreateAtEarliest(nonce, earliest)
            | GroupChange::ResetToEarliest(nonce, earliest) => {
                self.put_once(key, Group::at_earliest(earliest.clone()), *nonce)?
            }
            GroupChange::Skip(nonce, record) => {
                self.groups.get_mut(key).ok_or_else(|| no_such(key))?.skip(*record)?;
                remember(&mut self.done, *nonce);
            }
            GroupChange::Delete(nonce) => {
                self.insist_on_no_members(key)?;
                self.groups.remove(key).ok_or_else(|| no_such(key))?;
                remember(&mut self.done, *nonce);
                if rules >= Rules::Safeguards && self.first_fence > 0 {
                    self.deleted.insert(key, self.index);
                }
            }
        }
        Ok(())
    }

    /// Makes a group, or replaces one that has no members.
    fn put_once(&mut self, key: &GroupKey, group: Group, nonce: Nonce) -> Result<(), Refusal> {
        self.insist_on_no_members(key)?;
        self.put(key, group)?;
        remember(&mut self.done, nonce);
        Ok(())
    }

    fn heartbeat(&mut self, key: &GroupKey, heartbeat: &Heartbeat) -> Result<(), Refusal> {
        let Some(group) = self.groups.get_mut(key) else { return Ok(()) };
        if let Tenure::Joining(label) = &heartbeat.tenure
            && !group.has(heartbeat)
            && !self.left_cleanly.contains(&heartbeat.member)
        {
            if group.members().len() >= MAX_MEMBERS {
                return Err(Refusal::Invalid(format!("a group may have at most {MAX_MEMBERS} members")));
            }
            group.admit(self.index, heartbeat.member, label);
        }
        group.on_heartbeat(heartbeat);
        if heartbeat.leaving && group.has(heartbeat) && group.dismiss(heartbeat.member) {
            remember(&mut self.left_cleanly, heartbeat.member);
        }
        Ok(())
    }

    fn put(&mut self, key: &GroupKey, group: Group) -> Result<(), Refusal> {
        if self.groups.len() >= MAX_GROUPS && !self.groups.contains_key(key) {
            return Err(Refusal::Invalid(
                "there are too many groups: delete those that are not in use".into(),
            ));
        }
        self.groups.insert(key.clone(), group);
        Ok(())
    }

    fn insist_on_no_members(&self, key: &GroupKey) -> Result<(), Refusal> {
        match self.groups.get(key).map_or(0, |group| group.members().len()) {
            0 => Ok(()),
            count => Err(Refusal::Invalid(format!(
                "group `{}` has {count} member(s): stop them, and allow a few seconds for any that were killed",
                key.name
            ))),
        }
    }
}

fn nonce_of(action: &Action) -> Option<Nonce> {
    match action {
        Action::Leave(nonce, _) | Action::DeleteOffsets(nonce, _) | Action::Delete(nonce) => Some(*nonce),
        _ => None,
    }
}

fn no_such(key: &GroupKey) -> Refusal {
    Refusal::NotFound(format!("there is no group `{}`: `tidelog group list` lists them all", key.name))
}

fn remember<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == REMEMBERED {
        recent.pop_front();
    }
    recent.push_back(item);
}

/// One has filled a field as it replayed, and the other began from a snapshot that lacked it.
#[test]
fn replicas_that_have_made_different_shards_of_old_entries_agree_after_the_migration() {
    let replayed = CoordinatorShard { done: [Nonce(7)].into(), ..CoordinatorShard::default() };
    let migration = stored::decode(&stored::encode(&replayed.migration(Version::SIXTH))).unwrap();
    let [leader, follower] = [replayed, CoordinatorShard::default()].map(|mut shard| {
        shard.apply(10, &migration);
        shard
    });
    assert!(leader == follower && leader.has_migrated_to(Version::SIXTH) && leader.index == 10);
}
