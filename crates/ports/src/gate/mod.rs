//! Stands between the sockets and the node, and holds each client to its credential.
//!
//! The node itself knows nothing of rights. With security off no connection is restricted, and every
//! frame goes straight through.

mod allowance;
mod audit;
mod quota;
mod rules;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidelog_flow::Meters;
use tidelog_node::Node;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{
    AdminRequest, AdminResponse, ClientFrame, GREETING_TIME, NodeFrame, Refusal, Request, Response,
    StorePlan, Undecoded,
};
use tidelog_protocol::{Credential, CredentialId, FastMap, FastSet, Hidden, Instant, Now, codec};
use tidelog_security::{ClusterKey, Secret};
use tidelog_trail::{Action, Trail};

use allowance::Allowance;
pub use audit::Visitor;
use audit::{Audit, Change};
use quota::WriteQuota;
use rules::{Bearer, CUT_OFF};

/// For how long a node that hears from no other goes on honouring credentials.
const CUT_OFF_AFTER: Duration = Duration::from_secs(30);
/// How many connections may wait for the map to know their credentials.
const MOST_UNKNOWN: usize = 64;

/// A node, behind its access checks.
pub struct Gate {
    /// Whatever is given to it directly is not checked.
    pub node: Node,
    cluster_key: Option<ClusterKey>,
    restricted: FastMap<ConnId, CredentialId>,
    /// Those of them that are the node's own Kafka gateway's.
    gateways: FastSet<ConnId>,
    /// And those that have had a batch denied.
    denied: FastSet<ConnId>,
    /// Only credentials that the cluster's key has signed get this far.
    accounts: FastMap<CredentialId, Account>,
    /// Whether the map has ever shown this node. A new node's first map has `admin.toml` as it was at the start.
    has_joined: bool,
    /// The node closes connections without telling us, so they are looked for when there are this many.
    prune_at: usize,
    /// The map's count of revocations when the connections were last looked over.
    revocations: u64,
    was_cut_off: bool,
    /// Connections whose credential the map did not know, and by when it must.
    unknown: VecDeque<(Instant, ConnId)>,
    audit: Option<Audit>,
}

/// What the gate keeps of a credential that has used it.
struct Account {
    allowance: Allowance,
    meters: Arc<Meters>,
    /// The credential's count when its connections were last looked over.
    withdrawals: u64,
}

impl Gate {
    /// Only a secured cluster has a key.
    pub fn new(node: Node, cluster_key: Option<ClusterKey>) -> Self {
        Self {
            node,
            cluster_key,
            restricted: FastMap::default(),
            gateways: FastSet::default(),
            denied: FastSet::default(),
            accounts: FastMap::default(),
            has_joined: false,
            prune_at: 0,
            revocations: 0,
            was_cut_off: false,
            unknown: VecDeque::new(),
            audit: None,
        }
    }

    /// From now on it records changes, refusals and failed logins, which somebody must [save](tidelog_trail::keep).
    pub fn audit_in(&mut self, trail: Trail) {
        self.node.take_overheard();
        self.audit = Some(Audit::new(trail));
    }

    /// Where it records them.
    pub fn trail(&self) -> Option<&Trail> {
        self.audit.as_ref().map(|it| &it.trail)
    }

    /// Says who is on a connection, before it is restricted or its login fails.
    pub fn on_visitor(&mut self, conn: ConnId, visitor: Visitor) {
        self.audit.iter_mut().for_each(|it| _ = it.visitors.insert(conn, visitor));
    }

    /// The native client on `conn`, which `claimed` to be that credential, is being turned away.
    pub fn on_failed_login(&mut self, conn: ConnId, claimed: Option<CredentialId>, why: &str) {
        let Some(audit) = &mut self.audit else { return };
        audit.reporter(conn).into_iter().for_each(|it| it.failed_login(claimed, why));
        audit.visitors.remove(&conn);
    }

    /// Whether the credential is valid, if the map can say.
    pub fn honours(&self, id: CredentialId) -> Option<bool> {
        let credential = self.node.map().credential(id)?;
        if credential.revoked { Some(false) } else { self.has_joined.then_some(true) }
    }

    /// A credential, valid or revoked, if the map can say which.
    pub fn credential(&self, id: CredentialId) -> Option<Credential> {
        self.honours(id).and(self.node.map().credential(id)).cloned()
    }

    /// The meters of each credential that has used this node.
    pub fn meters(&self) -> impl Iterator<Item = (&Credential, &Meters)> {
        self.accounts.iter().filter_map(|(id, it)| Some((self.node.map().credential(*id)?, &*it.meters)))
    }

    /// The client that is about to be restricted is this node's own Kafka gateway.
    pub fn on_gateway(&mut self, conn: ConnId) {
        self.gateways.insert(conn);
    }

    /// From its greeting on, the client on `conn` may do only what this credential allows.
    pub fn restrict(&mut self, now: Now, conn: ConnId, id: CredentialId, net: &mut dyn Network) {
        self.restricted.insert(conn, id);
        match self.node.map().credential(id) {
            None => self.unknown.push_back((now.instant + GREETING_TIME, conn)),
            Some(credential) if credential.revoked => {
                self.on_failed_login(conn, Some(id), &Refusal::revoked().to_string());
                self.expel(now, conn, &revoked(), net);
            }
            Some(_) => {}
        }
    }

    fn is_cut_off(&self, now: Now) -> bool {
        self.has_joined && self.node.map_unchecked_for(now.instant) >= CUT_OFF_AFTER
    }

    fn on_restricted_frame(
        &mut self,
        now: Now,
        conn: ConnId,
        id: CredentialId,
        body: &[u8],
        net: &mut dyn Network,
    ) {
        if self.follow_credentials(now, net) && !self.restricted.contains_key(&conn) {
            return;
        }
        if self.node.map().is_revoked(id) {
            return self.expel(now, conn, &revoked(), net);
        }
        let frame = match ClientFrame::decode(body).map_err(Undecoded::answer) {
            Ok(frame) => frame,
            Err(Some(refusal)) => return net.send(conn, &refusal),
            Err(None) => {
                return self.expel(now, conn, &NodeFrame::Goodbye("that frame makes no sense".into()), net);
            }
        };
        let (mut origin, mut action) = (None, None);
        match (&frame, &mut self.audit) {
            (ClientFrame::Origin(origin), Some(audit)) => return audit.on_origin(conn, *origin),
            (ClientFrame::Call(call, _), Some(_)) if call.is_gates() => {
                let reserved = Refusal::Invalid("that call's id is reserved".into());
                return net.send(conn, &NodeFrame::Reply(*call, Err(reserved)));
            }
            (ClientFrame::Call(_, request), Some(audit)) => {
                origin = audit.take_origin(conn);
                action = Action::of(request, |id| Some(self.node.map().stream(id)?.name.clone()));
            }
            _ => {}
        }
        let (mut refusals, is_cut_off) = (Vec::new(), self.is_cut_off(now));
        let open_account = || Account {
            allowance: Allowance::default(),
            meters: self.node.meters_of(id),
            withdrawals: withdrawals_of(self.node.map(), id),
        };
        let (map, Account { allowance, meters, .. }) =
            (self.node.map(), self.accounts.entry(id).or_insert_with(open_account));
        let is_map_old = !self.has_joined || self.node.is_map_catching_up();
        let is_metered = matches!(frame, ClientFrame::Produce(_) | ClientFrame::ProducePacked(_))
            && self.node.quota_of(id).write_bytes_per_s.is_some();
        let quota = is_metered.then(|| WriteQuota { meters: self.node.meters_of(id), now: now.instant });
        let mut bearer = Bearer {
            quota: quota.as_ref(),
            map,
            is_map_old,
            is_cut_off,
            is_gateway: self.gateways.contains(&conn),
            id,
            allowance,
            written: &meters.written_total,
            now: now.instant,
            has_changed_batches: false,
            denial: None,
            granted: Default::default(),
        };
        let (allowed, is_unchanged) = (bearer.screen(frame, &mut refusals), !bearer.has_changed_batches);
        self.denied.extend((bearer.denial.is_some() && bearer.has_changed_batches).then_some(conn));
        if let Some((what, why)) = bearer.denial
            && let Some(reporter) = self.audit.as_ref().and_then(|it| it.reporter(conn))
        {
            reporter.refusal(id, action.take().map_or(what.into(), |it| it.words), &why);
        }
        refusals.extend(quota.and_then(|it| it.notice()));
        refusals.iter().for_each(|refusal| net.send(conn, refusal));
        if let Some(ClientFrame::Call(call, request)) = &allowed
            && let Request::Bootstrap(bootstrap)
            | Request::PrepareStore(StorePlan { bootstrap, .. })
            | Request::ReplayCut(StorePlan { bootstrap, .. }, _) = request
            && self.node.map().bootstrap().is_none()
            && let Err(why) = self.node.may_found(now.instant, bootstrap, net)
        {
            return net.send(conn, &NodeFrame::Reply(*call, Err(why)));
        }
        match (allowed, &self.cluster_key) {
            (Some(ClientFrame::Call(call, Request::Admin(AdminRequest::Claim(ticket)))), Some(key)) => {
                let secret = AdminResponse::Secret(Hidden(key.secret_of(Secret(ticket.0).claims()).0));
                net.send(conn, &NodeFrame::Reply(call, Ok(Response::Admin(secret))));
            }
            (Some(ClientFrame::Call(call, request)), _) if action.is_some() => {
                let (audit, action) =
                    self.audit.as_mut().zip(action).expect("only an audit looks for actions");
                let change = Change { conn, call, credential: id, origin, action };
                audit.on_change(now, change, request, (&mut self.node, net));
            }
            (Some(ClientFrame::Produce(_)), _) if is_unchanged => self.node.on_frame(now, conn, body, net),
            (Some(rest), _) => self.node.on_frame_from(now, (Some(id), conn), &codec::encode(&rest), net),
            (None, _) => {}
        }
    }

    /// Closes the connections that a revocation or a change of rights bears on, and says whether the map has any that is new.
    ///
    /// A subscriber need never send another frame, so waiting for one will not do. And a producer takes a denial to hold for
    /// all that it has sent on that connection, so none may have one batch denied and another let in.
    fn follow_credentials(&mut self, now: Now, net: &mut dyn Network) -> bool {
        let map = self.node.map();
        if std::mem::replace(&mut self.revocations, map.revocations()) == self.revocations {
            return false;
        }
        let mut demoted = FastSet::default();
        for (id, account) in &mut self.accounts {
            let before = std::mem::replace(&mut account.withdrawals, withdrawals_of(map, *id));
            demoted.extend((before != account.withdrawals).then_some(*id));
        }
        let farewell = |(&conn, &id): (&ConnId, &CredentialId)| match map.is_revoked(id) {
            true => Some((conn, revoked())),
            false => (demoted.contains(&id) || self.denied.contains(&conn))
                .then(|| (conn, NodeFrame::Goodbye("its credential's rights may have changed".into()))),
        };
        for (conn, farewell) in self.restricted.iter().filter_map(farewell).collect::<Vec<_>>() {
            self.expel(now, conn, &farewell, net);
        }
        true
    }

    /// Their subscriptions would otherwise go on.
    fn expel_all_if_cut_off(&mut self, now: Now, net: &mut dyn Network) {
        let is_cut_off = self.is_cut_off(now);
        let is_news = !std::mem::replace(&mut self.was_cut_off, is_cut_off) && is_cut_off;
        if !is_news || self.cluster_key.is_none() {
            return;
        }
        tracing::warn!("{CUT_OFF}: it refuses clients until it does");
        for conn in self.restricted.keys().copied().collect::<Vec<_>>() {
            self.expel(now, conn, &NodeFrame::Goodbye(CUT_OFF.into()), net);
        }
    }

    /// An administrator can work out the secrets of credentials that are never issued, and so can never be revoked.
    fn expel_unknown(&mut self, now: Now, net: &mut dyn Network) {
        // Each has a share of the places, so they could otherwise take them all.
        while self
            .unknown
            .front()
            .is_some_and(|(by, _)| *by <= now.instant || self.unknown.len() > MOST_UNKNOWN)
            && let Some((_, conn)) = self.unknown.pop_front()
        {
            if self.restricted.get(&conn).is_some_and(|id| self.node.map().credential(*id).is_none()) {
                let why = "this node has not heard of that credential";
                self.on_failed_login(conn, self.restricted.get(&conn).copied(), why);
                self.expel(now, conn, &NodeFrame::Goodbye(why.into()), net);
            }
        }
    }

    fn expel(&mut self, now: Now, conn: ConnId, farewell: &NodeFrame, net: &mut dyn Network) {
        net.send(conn, farewell);
        net.close(conn);
        self.on_closed(now, conn, net);
    }
}

fn withdrawals_of(map: &tidelog_control::Map, id: CredentialId) -> u64 {
    map.credential(id).map_or(0, |it| it.withdrawals)
}

fn revoked() -> NodeFrame {
    NodeFrame::Denied(Refusal::revoked().to_string())
}

impl Endpoint for Gate {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.node.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match self.restricted.get(&conn) {
            None => self.node.on_frame(now, conn, body, net),
            Some(&id) => self.on_restricted_frame(now, conn, id, body, net),
        }
    }

    fn on_hangup(&mut self, conn: ConnId) {
        self.node.on_hangup(conn);
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.restricted.remove(&conn);
        self.gateways.remove(&conn);
        self.denied.remove(&conn);
        self.audit.iter_mut().for_each(|it| _ = it.visitors.remove(&conn));
        self.node.on_closed(now, conn, net);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        self.expel_all_if_cut_off(now, net);
        self.expel_unknown(now, net);
        self.follow_credentials(now, net);
        self.audit.iter_mut().for_each(|it| it.release(now, &mut self.node, net));
        let mut due = self.node.turn(now, net);
        if let Some(audit) = &mut self.audit {
            due = due.min(audit.turn(now, |conn| self.restricted.get(&conn).copied(), &mut self.node, net));
        }
        self.has_joined = self.has_joined || self.node.is_ready();
        if self.restricted.len() > self.prune_at {
            self.restricted.retain(|&conn, _| net.outbox(conn).is_some());
            self.gateways.retain(|conn| self.restricted.contains_key(conn));
            self.denied.retain(|conn| self.restricted.contains_key(conn));
            self.audit.iter_mut().for_each(|it| it.visitors.retain(|conn, _| net.outbox(*conn).is_some()));
            self.prune_at = 2 * self.restricted.len();
        }
        if self.follow_credentials(now, net) { now.instant } else { due }
    }

    fn frame_limit(&self, conn: ConnId) -> usize {
        self.node.frame_limit(conn)
    }
}
