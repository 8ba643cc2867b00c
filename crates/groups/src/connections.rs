//! The connections that members hold to one node. Any node may have some, whether or not it coordinates.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{GroupChange, GroupKey, GroupRequest, MAX_NAME_BYTES, Probe};
use tidelog_protocol::{CredentialId, FastMap, Instant, MemberId};

/// How much of a probe's progress is kept. The rest is only repeated if the member dies.
const MAX_KEPT_RUNS: usize = 64;

/// Remembers whose each connection is, so that a coordinator can be told when it closes.
#[derive(Debug, Default)]
pub struct MemberConnections {
    by_conn: FastMap<ConnId, (GroupKey, Purpose, Option<CredentialId>)>,
    /// The lifelines that were probed at the latest time that is known. A node reads its clock before its sockets, and
    /// may be paused in between, so only a later time is sure not to be before the probe was sent.
    undated: Vec<ConnId>,
    latest: Instant,
}

#[derive(Debug)]
enum Purpose {
    Heartbeats(MemberId),
    Lifeline { probe: Probe, probed_at: Instant, has_hung_up: bool },
}

impl MemberConnections {
    /// A client has sent `request` on `conn`.
    pub fn on_request(&mut self, (by, conn): (Option<CredentialId>, ConnId), request: &GroupRequest) {
        if let GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat)) = request {
            self.note((by, conn), key, Purpose::Heartbeats(heartbeat.member));
        }
    }

    /// A member has probed `conn`, which makes that its lifeline.
    pub fn on_probe(
        &mut self,
        now: Instant,
        (by, conn): (Option<CredentialId>, ConnId),
        key: &GroupKey,
        mut probe: Probe,
    ) {
        probe.progress.truncate(MAX_KEPT_RUNS);
        probe.progress.shrink_to(MAX_KEPT_RUNS);
        self.on_time(now);
        self.note((by, conn), key, Purpose::Lifeline { probe, probed_at: now, has_hung_up: false });
        self.undated.push(conn);
    }

    /// Call this in every turn.
    pub fn on_time(&mut self, now: Instant) {
        if std::mem::replace(&mut self.latest, now) < now {
            for conn in self.undated.drain(..) {
                if let Some((_, Purpose::Lifeline { probed_at, .. }, _)) = self.by_conn.get_mut(&conn) {
                    *probed_at = now;
                }
            }
        }
    }

    /// The node itself has closed `conn`, which says nothing of the member.
    pub fn forget(&mut self, conn: ConnId) {
        self.by_conn.remove(&conn);
    }

    /// The other side has closed its end of `conn` in good order.
    pub fn on_hangup(&mut self, conn: ConnId) {
        if let Some((_, Purpose::Lifeline { has_hung_up, .. }, _)) = self.by_conn.get_mut(&conn) {
            *has_hung_up = true;
        }
    }

    /// `conn` has ended. If it was a member's, this is what to tell the coordinator, and with which credential.
    ///
    /// A lifeline that was reset says nothing, since a firewall does that to live members. A dead process's kernel
    /// resets only connections with unread bytes, and a lifeline hardly ever has any.
    pub fn on_closed(&mut self, now: Instant, conn: ConnId) -> Option<(GroupRequest, Option<CredentialId>)> {
        self.on_time(now);
        let (key, purpose, by) = self.by_conn.remove(&conn)?;
        let change = match purpose {
            Purpose::Heartbeats(member) => GroupChange::ConnectionClosed(member),
            Purpose::Lifeline { probe, probed_at, has_hung_up } => {
                has_hung_up.then(|| GroupChange::LifelineClosed { probe, since_probe: now - probed_at })?
            }
        };
        Some((GroupRequest::Change(key, change), by))
    }

    fn note(&mut self, (by, conn): (Option<CredentialId>, ConnId), key: &GroupKey, purpose: Purpose) {
        // No group has a longer name, and it would take memory for as long as the connection lasts.
        if key.name.len() <= MAX_NAME_BYTES {
            self.by_conn.insert(conn, (key.clone(), purpose, by));
        }
    }
}
