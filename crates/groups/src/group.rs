//! One consumer group.
//!
//! A hash has at most one owner. It passes to another only through having none, which happens when
//! the owner lets go of it, in the same heartbeat that commits its last progress, or is dismissed.
//! Only the owner can commit for it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{
    Assignment, Earliest, GroupChange, GroupState, Heartbeat, Lifeline, MemberState, Probe, RecordId,
    Refusal, Tenure,
};
use tidelog_protocol::{HashRange, KeyHash, MemberId, Numbered, Offset, RangeMap, marks};

use crate::birth::Birth;
use crate::shares::Shares;
use crate::skips::Skips;

/// Small groups send heartbeats often, so that a death repeats little. Large ones cannot afford to.
const INTERVAL_PER_MEMBER: Duration = Duration::from_millis(2);
const SHORTEST_INTERVAL: Duration = Duration::from_millis(200);
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);
/// A member takes about as much memory as this many runs.
pub(crate) const MEMBER_SIZE: usize = 8;
/// A group counts for more than its memory, so that one stream cannot have all the groups that there may be.
const GROUP_SIZE: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct Group {
    committed: RangeMap<Offset>,
    unowned: RangeMap<bool>,
    memberships: BTreeMap<MemberId, Membership>,
    shares: Shares,
    #[number(1)]
    pub skips: Skips,
    #[number(2)]
    birth: Option<Birth>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Membership {
    label: String,
    /// The index of the entry that let it in.
    since: u64,
    last_seq: u64,
    /// The one that its last heartbeat named.
    lifeline: Option<u64>,
    owned: RangeMap<bool>,
}

impl Group {
    pub fn new(committed: RangeMap<Offset>) -> Self {
        Self {
            committed,
            unowned: RangeMap::filled(true),
            memberships: BTreeMap::new(),
            shares: Shares::default(),
            skips: Skips::default(),
            birth: None,
        }
    }

    pub fn at_earliest(Earliest { start, open }: Earliest) -> Self {
        Self { birth: Some(Birth::new(open)), ..Self::new(start) }
    }

    pub fn committed(&self) -> &RangeMap<Offset> {
        &self.committed
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = MemberId> {
        self.memberships.keys().copied()
    }

    /// Its memory, counted in runs, without what its members own.
    pub fn size(&self) -> usize {
        Self::size_without_runs(1, self.memberships.len())
            + self.committed.run_count()
            + self.unowned.run_count()
            + self.birth.as_ref().map_or(0, Birth::size)
    }

    pub fn size_without_runs(groups: usize, members: usize) -> usize {
        GROUP_SIZE * groups + MEMBER_SIZE * members
    }

    /// The most runs that `change` can add, other than by a grant. It walks no more than applying it would.
    pub fn most_added_by(&self, change: &GroupChange) -> usize {
        match change {
            GroupChange::Heartbeat(Heartbeat { member, progress, holding, .. }) => {
                let Some(Membership { owned, .. }) = self.memberships.get(member) else { return 0 };
                let commits = progress.iter().flat_map(|(range, next)| {
                    owned.ranges_within(*range).filter(|part| self.committed.lowest(*part) < *next)
                });
                // What it lets go of is cut out of what it owns, and into what nobody does.
                cuts(&self.committed, commits) + 2 * cuts(owned, owned.without(holding))
            }
            // The same entry may change what its member owns first.
            GroupChange::LifelineClosed { probe, .. } => 2 * probe.progress.len(),
            GroupChange::Reset(_, start) => start.run_count().saturating_sub(self.committed.run_count()),
            GroupChange::ResetToEarliest(_, Earliest { start, open }) => {
                start.run_count().saturating_sub(self.committed.run_count()) + open.run_count()
            }
            GroupChange::Create(_)
            | GroupChange::CreateAtEarliest(..)
            | GroupChange::CreateOnce(..)
            | GroupChange::Delete(_)
            | GroupChange::Skip(..)
            | GroupChange::Dated { .. }
            | GroupChange::DatedToEarliest(..)
            | GroupChange::ConnectionClosed(_) => 0,
        }
    }

    /// The memory of what one member owns.
    pub fn size_owned_by(&self, member: MemberId) -> usize {
        self.memberships.get(&member).map_or(0, |membership| membership.owned.run_count())
    }

    /// What each request for it may cost beyond the runs of its own member, counted in runs walked. Runs are moved
    /// far faster than they are walked, and only those that nobody owns can be walked by one member after another.
    pub fn overhead(&self) -> usize {
        self.size() / 512 + self.unowned.run_count() / 16
    }

    /// Whether the sender of `heartbeat` is a member.
    pub fn has(&self, heartbeat: &Heartbeat) -> bool {
        self.memberships.get(&heartbeat.member).is_some_and(|membership| match heartbeat.tenure {
            Tenure::Joining(_) => true,
            Tenure::Since(since) => since == membership.since,
        })
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.memberships.contains_key(&member)
    }

    pub fn relies_on(&self, lifeline: Lifeline) -> bool {
        self.memberships.get(&lifeline.member).is_some_and(|it| it.lifeline == Some(lifeline.number))
    }

    /// The members whose next heartbeat will be granted something.
    pub fn successors(&self) -> impl Iterator<Item = MemberId> {
        let shares = self.unowned.ranges().next().into_iter().flat_map(|_| self.shares.iter());
        shares
            .filter(|(_, share)| self.unowned.ranges_within(*share).next().is_some())
            .map(|(member, _)| member)
    }

    pub fn admit(&mut self, index: u64, member: MemberId, label: &str) {
        let membership = Membership {
            label: label.into(),
            since: index,
            last_seq: 0,
            lifeline: None,
            owned: RangeMap::default(),
        };
        let earlier = self.memberships.insert(member, membership);
        assert!(earlier.is_none(), "a member is admitted once, or what it owns would be lost");
        self.shares.add(member);
    }

    /// Commits a member's progress, takes back what it has let go of, and grants what has come free.
    pub fn on_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let is_member = self.has(heartbeat);
        let Some(membership) = self.memberships.get_mut(&heartbeat.member).filter(|_| is_member) else {
            return marks::reached("a replaced member's heartbeat was refused");
        };
        // A repeat must not let go of hashes that the answer to the original has granted since.
        if heartbeat.seq > membership.last_seq {
            (membership.last_seq, membership.lifeline) = (heartbeat.seq, heartbeat.lifeline);
            self.birth.take_if(|birth| {
                let is_further = |(range, next): &(HashRange, Offset)| self.committed.lowest(*range) < *next;
                birth.is_first_owner(heartbeat.member) && heartbeat.progress.iter().any(is_further)
            });
            membership.commit(&heartbeat.progress, &mut self.committed);
            let released = membership.owned.without(&heartbeat.holding).collect();
            transfer(released, &mut membership.owned, &mut self.unowned);
        }
        let Some(share) = self.shares.of(heartbeat.member) else { return };
        let granted: Vec<_> = self.unowned.ranges_within(share).collect();
        if !granted.is_empty() {
            self.birth = self.birth.take().and_then(|birth| birth.after_a_grant(heartbeat.member));
        }
        transfer(granted, &mut self.unowned, &mut membership.owned);
    }

    /// Commits what a member had processed when it last probed a lifeline that has closed.
    pub fn on_last_probe(&mut self, probe: &Probe) {
        if self.relies_on(probe.lifeline) {
            self.memberships[&probe.lifeline.member].commit(&probe.progress, &mut self.committed);
        }
    }

    /// Removes a member. Its hashes go on from their last commit. It gives false if there was none.
    pub fn dismiss(&mut self, member: MemberId) -> bool {
        let Some(membership) = self.memberships.remove(&member) else { return false };
        set_all(&mut self.unowned, membership.owned.ranges(), true);
        self.shares.remove(member);
        self.birth.take_if(|birth| birth.is_first_owner(member));
        assert_eq!(self.shares.iter().count(), self.memberships.len(), "each member has one share");
        assert!(
            !self.memberships.is_empty() || self.unowned.lowest(HashRange::ALL),
            "only members own hashes"
        );
        true
    }

    pub fn skip(&mut self, record: RecordId) -> Result<(), Refusal> {
        self.skips.add(record, &self.committed)
    }

    pub fn assignment(&self, member: MemberId, fence: u64) -> Option<Assignment> {
        let (membership, share) = (self.memberships.get(&member)?, self.shares.of(member)?);
        let runs = membership.owned.ranges_within(share).flat_map(|range| self.committed.within(range));
        let interval =
            (INTERVAL_PER_MEMBER * self.memberships.len() as u32).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        Some(Assignment {
            since: membership.since,
            fence,
            share,
            ranges: runs.map(|(range, next)| (range, *next)).collect(),
            next_heartbeat_in: interval,
            skipped: self.skips.within(share),
            follows_floor: self.birth.as_ref().and_then(|birth| birth.leeway_of(member)),
        })
    }

    pub fn describe(&self) -> GroupState {
        let members = self.shares.iter().filter_map(|(id, share)| {
            let membership = self.memberships.get(&id)?;
            Some(MemberState {
                id,
                label: membership.label.clone(),
                share,
                owned: membership.owned.ranges().collect(),
            })
        });
        GroupState {
            committed: self.committed.clone(),
            members: members.collect(),
            skipped: self.skips.within(HashRange::ALL),
        }
    }
}

impl Membership {
    fn commit(&self, progress: &[(HashRange, Offset)], committed: &mut RangeMap<Offset>) {
        let owned = |(range, next): &(HashRange, Offset)| {
            self.owned.ranges_within(*range).zip(std::iter::repeat(*next))
        };
        committed.update_all(progress.iter().flat_map(owned), |committed, next| {
            *committed = (*next).max(*committed)
        });
    }
}

/// How many bounds of `ranges`, which ascend, fall within runs of `map`.
fn cuts<T: Clone + PartialEq>(map: &RangeMap<T>, ranges: impl Iterator<Item = HashRange>) -> usize {
    let mut last = 0;
    let bounds = ranges.flat_map(|range| [Some(range.first().0), range.last().0.checked_add(1)]).flatten();
    let fresh = bounds.filter(|bound| std::mem::replace(&mut last, *bound) != *bound);
    fresh.filter(|bound| map.get(KeyHash(bound - 1)) == map.get(KeyHash(*bound))).count()
}

fn transfer(ranges: Vec<HashRange>, from: &mut RangeMap<bool>, to: &mut RangeMap<bool>) {
    set_all(from, ranges.iter().copied(), false);
    set_all(to, ranges.into_iter(), true);
}

fn set_all(set: &mut RangeMap<bool>, ranges: impl Iterator<Item = HashRange>, is_in: bool) {
    set.update_all(ranges.map(|range| (range, ())), |old, ()| *old = is_in);
}
