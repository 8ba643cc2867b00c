//! Where [`recovery`](crate::recovery) acts on the whole node. Its state is private to this module.
//!
//! | the rest of the node asks | of |
//! |---|---|
//! | may this replica vote? | [`Suspicion::trust`](crate::recovery::suspicion::Suspicion::trust), when it opens a log. The group then holds itself back |
//! | may I serve clients? | [`Node::may_serve`] |
//! | may I link with that peer, and send to any? | [`Node::may_link`], [`Node::may_speak`] |
//! | may I take a turn at all? | [`Node::hold_turn`] |
//!
//! Its other calls only pass on what has happened.

mod closure;
mod doubt;
mod histories;
mod links;
mod superseded;
mod waking;

use tidelog_control::{Archival, Map};
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Writes, closed_by};
use tidelog_protocol::{Instant, Now};
use tidelog_storage::Store;

use self::histories::Histories;
pub(super) use self::histories::{is_for_an_operator, load_causes};
use self::waking::Sleep;
pub use self::waking::Suspended;
use super::Node;
use crate::recovery::backups::{self, Keeping};
use crate::recovery::departure::{Departure, Told};
use crate::recovery::identity::IdentityCheck;
use crate::recovery::roll_call::RollCall;
use crate::recovery::send_off::SendOffs;
use crate::recovery::witness::{Claims, Farewell, LastWords};
use crate::transport::Transport;
use crate::{Config, DuplicateNode, GivenUp};

pub(super) const IS_A_DRILL: &str =
    "this cluster is a restore drill, and takes no records: see `tidelog init --allow-writes`";

/// What a node keeps for disasters, apart from the suspicion that it lends to its hosts.
pub(super) struct Recovery {
    identity: IdentityCheck,
    claims: Claims,
    last_words: LastWords,
    farewell: Farewell,
    is_handover_prolonged: bool,
    /// Present once it knows that it has been given up.
    departure: Option<Departure>,
    send_offs: SendOffs,
    histories: Histories,
    roll_call: RollCall,
    keeping: Keeping,
    sleep: Sleep,
    /// What its clients have sent before the store has said whether the cluster has been replaced.
    early_writes: Vec<Writes>,
    /// It could serve at its last turn.
    was_serving: bool,
}

impl Recovery {
    pub fn at_start(config: &Config, store: &mut Store) -> Self {
        Self {
            identity: IdentityCheck::at_start(config.advertise.clone(), store),
            claims: if config.strict_recovery { Claims::default() } else { Claims::load(store) },
            last_words: LastWords::load(store),
            farewell: Farewell::default(),
            is_handover_prolonged: false,
            departure: None,
            send_offs: SendOffs::default(),
            histories: Histories::default(),
            roll_call: RollCall::load(store),
            keeping: Keeping::new(config.control.keep_after_boot),
            sleep: Sleep::default(),
            early_writes: Vec::new(),
            was_serving: true,
        }
    }

    pub fn on_time(&mut self, now: Now, is_strict: bool) {
        self.sleep.on_time(now, is_strict);
    }

    /// A node that has been given up hands over every frame.
    pub fn takes_frames_on(&self, conn: ConnId) -> bool {
        self.departure.is_some() || self.send_offs.owns(conn) || self.identity.owns(conn)
    }

    /// Whether hellos have been exchanged on `conn`, though no link came of it.
    pub fn has_peer_on(&self, conn: ConnId) -> bool {
        self.departure.as_ref().is_some_and(|it| it.awaits(conn)) || self.send_offs.owns(conn)
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.identity.on_closed(conn);
        self.send_offs.on_closed(conn);
        self.departure.iter_mut().for_each(|it| it.on_closed(conn));
    }

    /// A holder has answered on behalf of a node that was given up.
    pub fn on_history(&mut self, told: Told) {
        self.send_offs.on_history(told);
    }

    /// Whether it is dialling the seeds, so that nothing else need.
    pub fn dials_seeds(&self) -> bool {
        self.roll_call.dials_seeds()
    }

    /// Whether some peer may know better than this node's history does.
    pub fn is_disputed(&self) -> bool {
        self.histories.is_disputed()
    }

    /// Whether the cluster is known not to be a backup, and which objects it must keep in case it is a clone.
    pub fn review_backups(
        &mut self,
        now: Instant,
        map: &Map,
        leaders_links: Option<&Transport>,
        store: &mut Store,
    ) -> (bool, Option<Archival>) {
        (backups::review(map, store), self.keeping.review(now, map, leaders_links, store))
    }
}

impl Node {
    /// Whether it may serve clients and acknowledge records.
    pub(super) fn may_serve(&self) -> bool {
        self.closed_by().is_none() && !self.is_held()
    }

    /// What a client is told if it may not.
    pub(super) fn why_not_serving(&self) -> String {
        self.closed_by().map_or_else(|| histories::HELD.into(), closed_by)
    }

    /// Readers that wait for records would never ask again.
    pub(super) fn send_clients_away(&mut self, net: &mut dyn Network) {
        let may_serve = self.may_serve();
        if std::mem::replace(&mut self.recovery.was_serving, may_serve) && !may_serve {
            let why = self.why_not_serving();
            self.clients.connections().into_iter().for_each(|conn| self.dismiss(conn, &why, net));
            if self.is_held() {
                tidelog_protocol::marks::reached("a node was held at a fork");
                self.watch_forks();
            }
        }
    }

    /// Whether it may send envelopes.
    pub(super) fn may_speak(&self) -> bool {
        self.recovery.identity.has_passed() && self.cx.suspicion.may_speak(&self.cx.store)
    }

    /// Says when to try again, if it must do nothing else in this turn: it has been suspended or given up, or may be a copy.
    pub(super) fn hold_turn(&mut self, net: &mut dyn Network) -> Option<Instant> {
        let now = self.cx.now.instant;
        self.wake(net);
        if self.suspended().is_some() {
            return Some(Instant::NEVER);
        }
        if let Some(departure) = &mut self.recovery.departure {
            return Some(departure.turn(now, &mut self.cx.store));
        }
        let hello = || self.cx.peers.transport().hello(Some(self.cx.me));
        self.recovery.identity.turn(now, hello, &mut self.cx.store, net)
    }

    /// Call this after the groups have had their turn, and before anything is sent.
    pub(super) fn end_recovery_turn(&mut self, net: &mut dyn Network) {
        self.send_clients_away(net);
        self.mind_doubt();
        self.mind_farewell();
        self.recovery.send_offs.flush(self.cx.now.instant, net);
    }

    pub(super) fn maintain_recovery(&mut self) {
        self.watch_forks();
        self.tell_of_closure();
        self.post_notices();
    }

    /// Call this before each report to the controller.
    pub(super) fn report_losses(&mut self) {
        self.mind_copies();
        self.tell_causes();
        self.ask_for_jumps();
        self.offer_files();
    }

    /// Look after each turn. If there is one, the process must stop.
    pub fn duplicate(&self) -> Option<&DuplicateNode> {
        self.recovery.identity.duplicate()
    }

    /// Look after each turn. If it has been, the process must stop.
    pub fn given_up(&self) -> Option<GivenUp> {
        self.recovery.departure.as_ref().filter(|it| it.is_over()).map(|_| GivenUp)
    }

    /// Whether it has been asked to stop, and that would now cost no election and leave nothing unsaid.
    pub fn may_stop(&self) -> bool {
        self.recovery.farewell.is_over(&self.cx.store)
    }

    /// While this is set, a node that stops stays in its groups until it leads none. They would elect nobody before it ended.
    pub fn prolong_handover(&mut self, is_prolonged: bool) {
        self.recovery.is_handover_prolonged = is_prolonged;
    }

    /// Whether each of its groups has a majority in reach without it.
    pub fn is_dispensable(&self) -> bool {
        let is_there = |node| node != self.cx.me && self.cx.peers.health().is_reachable(node);
        self.groups().all(|group| group.members().has_majority(is_there))
    }
}
