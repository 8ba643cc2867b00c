//! Which members may be replaced: those whose lease has certainly run out.
//!
//! That takes [`LEASE`] after a member was last heard. If it has hung up its lifeline it takes only [`LIFELINE_LEASE`].
//! But a proxy may hang up one connection, and replacing a live member repeats records. So the connection that
//! carried its last heartbeat must have closed too.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::wire::{Caller, GroupKey, LEASE, LIFELINE_LEASE, Lifeline};
use tidelog_protocol::{FastMap, Instant, MemberId, marks, timing};

use crate::shard::{CoordinatorShard, Step};

/// Each lease, and some slack for clocks that run at different rates.
const EXPIRE_AFTER: Duration = LEASE.saturating_add(SLACK);
const DISCONNECT_AFTER: Duration = LIFELINE_LEASE.saturating_add(timing::RETRY);
pub(crate) const SLACK: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Liveness {
    members: BTreeMap<GroupKey, FastMap<MemberId, Presence>>,
    /// The lifelines that have closed, and when each is next looked at.
    closed: BTreeMap<(Instant, MemberId), (GroupKey, Lifeline)>,
}

#[derive(Debug)]
struct Presence {
    heard_at: Instant,
    /// Where its last heartbeat came from.
    caller: Option<Caller>,
    is_connected: bool,
    /// It has been asked for another heartbeat.
    is_notified: bool,
}

impl Liveness {
    /// Starts every member's timer afresh.
    pub fn new(now: Instant, shard: &CoordinatorShard) -> Self {
        let mut liveness = Self { members: BTreeMap::new(), closed: BTreeMap::new() };
        shard.members().for_each(|(key, member)| liveness.on_heard(now, key, member, None));
        liveness
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn on_heard(&mut self, now: Instant, key: &GroupKey, member: MemberId, caller: Option<Caller>) {
        let presence = Presence { heard_at: now, caller, is_connected: true, is_notified: false };
        self.members.entry(key.clone()).or_default().insert(member, presence);
    }

    /// A member's lease runs from when it sent its heartbeat. The time at which that arrived may have been read
    /// before a pause, but this one cannot have been.
    ///
    /// Whoever is no member is forgotten, though it may have another heartbeat on its way that makes it one.
    pub fn on_answered(&mut self, now: Instant, key: &GroupKey, member: MemberId, shard: &CoordinatorShard) {
        match self.presence(key, member) {
            _ if !shard.has_member(key, member) => self.forget(key, member),
            Some(presence) => presence.heard_at = now,
            None => self.on_heard(now, key, member, None),
        }
    }

    pub fn knows(&self, key: &GroupKey, member: MemberId) -> bool {
        self.members.get(key).is_some_and(|members| members.contains_key(&member))
    }

    pub fn forget(&mut self, key: &GroupKey, member: MemberId) {
        let Some(members) = self.members.get_mut(key) else { return };
        members.remove(&member);
        if members.is_empty() {
            self.members.remove(key);
        }
    }

    pub fn on_connection_closed(&mut self, key: &GroupKey, member: MemberId, closed: Caller) {
        // The same connection's calls may come by different ways.
        let is_same = |caller: Caller| Caller { relay: closed.relay, ..caller } == closed;
        if let Some(presence) = self.presence(key, member).filter(|it| it.caller.is_some_and(is_same)) {
            presence.is_connected = false;
        }
    }

    pub fn on_lifeline_closed(
        &mut self,
        now: Instant,
        key: &GroupKey,
        lifeline: Lifeline,
        since_probe: Duration,
    ) {
        let due = now + DISCONNECT_AFTER.saturating_sub(since_probe);
        self.closed.insert((due, lifeline.member), (key.clone(), lifeline));
    }

    /// Where to ask a member for a heartbeat, unless it has been asked since its last.
    pub fn notify(&mut self, key: &GroupKey, member: MemberId) -> Option<Caller> {
        let presence = self.presence(key, member)?;
        presence.caller.filter(|_| !std::mem::replace(&mut presence.is_notified, true))
    }

    /// When [`disconnected`](Self::disconnected) may next have something.
    pub fn next_disconnection(&self) -> Instant {
        self.closed.keys().next().map_or(Instant::NEVER, |(due, _)| *due)
    }

    /// Dismisses the members whose connections have closed, and who have neither been heard nor withdrawn it in time.
    pub fn disconnected(&mut self, now: Instant, shard: &CoordinatorShard) -> Vec<Step> {
        let mut steps = Vec::new();
        while self.next_disconnection() <= now
            && let Some((_, (key, lifeline))) = self.closed.pop_first()
        {
            let presence = self.presence(&key, lifeline.member).filter(|_| shard.relies_on(&key, lifeline));
            let due = |it: &mut Presence| {
                if it.is_connected { now + timing::RETRY } else { it.heard_at + DISCONNECT_AFTER }
            };
            match presence.map(due) {
                Some(due) if now < due => _ = self.closed.insert((due, lifeline.member), (key, lifeline)),
                Some(_) => {
                    marks::reached("coordinator dismissed a member whose lifeline had closed");
                    let member = lifeline.member;
                    tracing::info!(group = key.name, %member, "a member has disconnected, so its keys are handed on");
                    steps.push(Step::Disconnect(key, lifeline));
                }
                None => marks::reached("a lifeline that had closed was no longer relied on"),
            }
        }
        steps
    }

    /// Dismisses the members that have gone quiet. This check is `late` by so much.
    pub fn expired(&mut self, now: Instant, late: Duration, shard: &CoordinatorShard) -> Vec<Step> {
        if late >= SLACK {
            marks::reached("coordinator forgave the silence of its own absence");
            self.members.values_mut().flat_map(FastMap::values_mut).for_each(|it| it.heard_at = now);
        }
        let mut steps = Vec::new();
        self.members.retain(|key, members| {
            for (member, _) in members.extract_if(|_, presence| now - presence.heard_at >= EXPIRE_AFTER) {
                if shard.has_member(key, member) {
                    marks::reached("coordinator expired a member");
                    tracing::info!(group = key.name, %member, "a member has gone quiet, so its keys are handed on");
                }
                steps.push(Step::Expire(key.clone(), member));
            }
            !members.is_empty()
        });
        steps
    }

    fn presence(&mut self, key: &GroupKey, member: MemberId) -> Option<&mut Presence> {
        self.members.get_mut(key)?.get_mut(&member)
    }
}
