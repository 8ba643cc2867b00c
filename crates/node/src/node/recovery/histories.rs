//! The node's part in the map's history: seeing to it that a branch is made, and keeping other histories' nodes apart.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_consensus::Group;
use tidelog_control::{Archival, Cause, Change, Kinship, Point};
use tidelog_protocol::timing::{RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{AdminRequest, ClientFrame, Request};
use tidelog_protocol::{Instant, LogId, NodeId, codec, marks};
use tidelog_storage::Store;

use super::doubt::to_seal;
use crate::message::{ControllerRequest, MapUpdate, PeerMessage};
use crate::node::Node;
use crate::recovery::notices::HALTED;
use crate::recovery::superseded::SupersededLog;

const CAUSES_NOTE: &str = "causes";
const FILES_AN_OFFER: usize = 1024;
pub(super) const HELD: &str =
    "this node's map may be of a history that the cluster does not follow: see `tidelog status`";

/// What the node knows of other histories than its map's.
#[derive(Default)]
pub(in crate::node) struct Histories {
    /// The peers whose maps have forked from this node's, and when each was last heard.
    forks: BTreeMap<NodeId, Instant>,
    /// Those of them that are known to run on old copies. They are only ignored.
    copies: BTreeSet<NodeId>,
    /// Those whose maps have been seen to leave this node's behind.
    chosen: BTreeSet<NodeId>,
    /// When a controller of this node's own history last answered a report.
    led_at: Option<Instant>,
    /// When a peer last said that this history is disputed, and its latest branch then.
    told_of_dispute: Option<(Instant, u64)>,
    /// Present while its log of the metadata group is of a history that its map has left.
    pub(super) superseded: Option<SupersededLog>,
}

impl Histories {
    pub fn forked_peers(&self) -> impl Iterator<Item = NodeId> {
        self.forks.keys().copied()
    }

    /// Whether some peer may know better than this node's history does.
    pub fn is_disputed(&self) -> bool {
        self.disputers().next().is_some()
    }

    fn disputers(&self) -> impl Iterator<Item = NodeId> {
        self.forked_peers().filter(|peer| !self.copies.contains(peer))
    }
}

pub(in crate::node) fn load_causes(store: &Store) -> BTreeSet<Cause> {
    store.note(CAUSES_NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or_default()
}

/// Whether it takes this to find out what is wrong, or to say how to go on.
pub(in crate::node) fn is_for_an_operator(frame: &ClientFrame) -> bool {
    use Request::{Admin, GiveUp, Identify, Members, Reopen, Waits};
    matches!(
        frame,
        ClientFrame::Ping
            | ClientFrame::Zone(_)
            | ClientFrame::Origin(_)
            | ClientFrame::Call(
                _,
                Identify | Members | Waits | GiveUp(_) | Reopen | Admin(AdminRequest::Status)
            )
    )
}

/// Whether it is a client's request, or would have this node acknowledge records.
fn is_for_clients(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Raft(_, message) => message.carries_records(),
        message => matches!(message, PeerMessage::PartitionRequest(_) | PeerMessage::GroupCall(..)),
    }
}

impl Node {
    /// Whether it must serve no client and acknowledge no record, since another history may be the one that lasts.
    /// Old copies do not hold a node that has a controller.
    pub(super) fn is_held(&self) -> bool {
        self.is_told_of_dispute()
            || self.metadata.has_gone_back()
            || !self.recovery.histories.forks.is_empty()
                && (self.recovery.histories.is_disputed()
                    || !self.reporter.is_heard(self.cx.now.instant, self.map()))
    }

    /// Nothing holds the cluster once the other history falls silent. So if that has shown this disk to be the old one, offsets
    /// must jump first. Only the metadata leader acts on it: an old disk's word must not reach the cluster that it has left.
    pub(in crate::node) fn cause_of_a_dispute(&self) -> Option<Cause> {
        let branch = self.map().branched_at();
        let has_shown = |peer| self.cx.suspicion.exposed_by.get(&peer) == Some(&branch);
        // A branch would put this map's index past theirs, and they could no longer tell that they have left it behind.
        let is_left =
            self.recovery.histories.disputers().any(|peer| self.recovery.histories.chosen.contains(&peer));
        (self.recovery.histories.disputers().any(has_shown) && !is_left).then_some(Cause::ShownUp(branch))
    }

    fn is_told_of_dispute(&self) -> bool {
        let is_current =
            |(at, branch)| self.cx.now.instant - at < RECENT && branch == self.map().branched_at();
        self.recovery.histories.told_of_dispute.is_some_and(is_current)
    }

    /// Word from before a branch says nothing of the history that follows it.
    pub(in crate::node) fn on_disputed(&mut self, branch: u64) {
        if branch == self.map().branched_at() {
            self.recovery.histories.told_of_dispute = Some((self.cx.now.instant, branch));
        }
    }

    /// Adds to the causes for a branch, and drops those that the map has had one for.
    pub(in crate::node) fn review_causes(&mut self, more: impl IntoIterator<Item = Cause>) {
        let (cx, map) = (&mut self.cx, self.map.map());
        let given_up = cx.suspicion.misgivings.given_up.iter().map(|node| Cause::GivenUp(*node));
        let all = cx.peers.causes().iter().copied().chain(given_up).chain(more);
        let causes: BTreeSet<_> = all.filter(|cause| !map.has_settled(*cause)).collect();
        if causes != *cx.peers.causes() {
            cx.store.set_note(CAUSES_NOTE, codec::encode(&causes).into());
            cx.peers.set_causes(causes);
        }
    }

    /// Call this when the map has changed, before anything else acts on it.
    pub(in crate::node) fn follow_history(&mut self, has_left_another: bool) {
        if has_left_another {
            self.take_back_the_given_up();
        }
        self.review_causes([]);
        let (cx, map) = (&mut self.cx, self.map.map());
        self.recovery.roll_call.review_seeds(&self.config.seeds, map, &mut cx.store);
        cx.suspicion.misgivings.last_partitions = map.given_up().collect();
        // Later partitions count on its never hearing of them.
        for (node, _) in map.given_up().filter(|(node, _)| !cx.suspicion.misgivings.given_up.contains(node)) {
            cx.suspicion.said_to_be_given_up.insert(node);
        }
        if has_left_another {
            (self.recovery.histories.forks, self.recovery.histories.copies, self.recovery.histories.chosen) =
                Default::default();
            self.metadata.leave_other_history(map, cx);
            self.shards.leave_other_history(map, cx);
        }
        if self.cx.suspicion.on_map(self.map.map(), &mut self.cx.store) {
            self.demote_groups(|_| true);
        }
    }

    /// A node that only the history which is left had given up may be running from its backup.
    fn take_back_the_given_up(&mut self) {
        let (cx, map) = (&mut self.cx, self.map.map());
        let given_up = &mut cx.suspicion.misgivings.given_up;
        for node in given_up.extract_if(.., |node| !map.has_settled(Cause::GivenUp(*node))) {
            cx.peers.take_back(node);
        }
        cx.suspicion.save_misgivings(&mut cx.store);
        cx.store.set_note(CAUSES_NOTE, codec::encode(cx.peers.causes()).into());
    }

    /// A node without a vote says nothing in the metadata group, so its causes would not be heard of.
    pub(super) fn tell_causes(&mut self) {
        let (causes, voters) =
            (Vec::from_iter(self.cx.peers.causes().iter().copied()), self.map.map().voters());
        if !causes.is_empty() && !voters.contains(&self.cx.me) {
            voters.iter().for_each(|voter| self.cx.peers.post(*voter, PeerMessage::Causes(causes.clone())));
        }
    }

    /// A partition that only a lost history had sealed has gone back in time, and only this node may know that.
    pub(super) fn ask_for_jumps(&mut self) {
        let partitions =
            Vec::from_iter(self.partitions.left_behind().filter_map(|id| Some(to_seal(id, self.map())?.1)));
        if !partitions.is_empty() {
            self.cx.ask_controller(ControllerRequest::Copied(partitions));
        }
    }

    /// So may it alone have a sealed file that only the lost history had moved.
    pub(super) fn offer_files(&mut self) {
        let files = Vec::from_iter(self.partitions.handed_on().take(FILES_AN_OFFER));
        if !files.is_empty() {
            self.cx.ask_controller(ControllerRequest::HandedOn(self.cx.me, files));
        }
    }

    /// Where most of a group's folders are copies, nothing says whether they were moved or are an old backup. So the
    /// cluster goes on with all that they have, but only after the jumps that a backup needs.
    pub(super) fn mind_copies(&mut self) {
        if self.cx.suspicion.misgivings.loss.as_ref().is_none_or(|loss| !loss.is_copy || loss.is_certain) {
            return;
        }
        // Nodes that know of later changes get a moment to say so.
        if self.cx.now.instant - self.cx.started_at < REQUEST_TIMEOUT {
            return;
        }
        let logs = Vec::from_iter(self.groups().filter(|group| group.rests_on_copies()).map(Group::id));
        let loss = self.cx.suspicion.misgivings.loss.as_mut();
        if let Some(loss) = loss.filter(|loss| !loss.is_accepted && !logs.is_empty()) {
            marks::reached("copies went on after a jump");
            tracing::warn!("most of a group's folders are copies, and may be old: ids and offsets will jump");
            loss.is_accepted = true;
            self.cx.suspicion.pass_on_lost_ends(&mut self.cx.store);
            self.review_causes([Cause::Copied(self.cx.store.boot())]);
            self.act_on_misgivings();
        }
        let to_seal =
            |log| if let LogId::Partition(id) = log { Some(to_seal(id, self.map())?.1) } else { None };
        let partitions = Vec::from_iter(logs.into_iter().filter_map(to_seal));
        if !partitions.is_empty() && self.cx.peers.causes().is_empty() {
            self.cx.ask_controller(ControllerRequest::Copied(partitions));
        }
    }

    /// A takeover supersedes a catalogue that is not in the map's past, which may be the only sign that the cluster has gone back.
    pub(in crate::node) fn propose_for_the_store(&mut self, mut change: Change) {
        if let Change::Archive(Archival::Missing(objects)) = &mut change {
            objects.retain(|(id, _)| self.metadata.may_forget_object(self.cx.now, *id));
            if objects.is_empty() {
                return;
            }
        }
        let map = self.map.map();
        let went_back = match &change {
            Change::Archive(Archival::TakeOver(theirs)) if !map.has_branched_since(theirs.index()) => {
                Some(Cause::WentBack(self.cx.store.boot().0 ^ theirs.index()))
            }
            _ => None,
        };
        self.metadata.propose(change);
        self.review_causes(went_back);
    }

    /// Says what the map of the peer that has sent an envelope is to this node's.
    pub(super) fn judge_history(&mut self, peer: NodeId, theirs: Point) -> Kinship {
        let kinship = match self.map.map().kinship(theirs) {
            Kinship::Ahead if self.recovery.histories.forks.contains_key(&peer) => Kinship::Forked,
            kinship => kinship,
        };
        if kinship == Kinship::Forked {
            self.note_fork(peer);
        } else {
            self.recovery.histories.forks.remove(&peer);
            self.recovery.histories.copies.remove(&peer);
        }
        if self.recovery.histories.copies.contains(&peer) { Kinship::Superseded } else { kinship }
    }

    fn note_fork(&mut self, peer: NodeId) {
        if self.recovery.histories.forks.insert(peer, self.cx.now.instant).is_none() {
            marks::reached("a peer's map has forked");
            tracing::error!(%peer, "a peer's map is of another history than this node's");
        }
    }

    /// Takes a message, unless it may mean something else in its sender's history.
    pub(in crate::node) fn on_message_of(&mut self, from: NodeId, kinship: Kinship, message: PeerMessage) {
        let is_voter = || self.map().voters().contains(&from);
        let is_understood = match (kinship, &message) {
            _ if (self.is_held() || self.is_migrating()) && is_for_clients(&message) => false,
            (Kinship::Past, PeerMessage::Leader(LogId::Metadata, _)) => {
                self.recovery.histories.led_at = Some(self.cx.now.instant);
                true
            }
            (Kinship::Past | Kinship::Ahead, _) => true,
            (_, PeerMessage::WantMap(_) | PeerMessage::Map(_) | PeerMessage::Witness(_)) => true,
            (_, PeerMessage::Fragment(fragment)) if fragment.subject == LogId::Map => true,
            (Kinship::Superseded, _) => false,
            // The operator must be able to ask what is wrong, and to have a branch committed.
            (Kinship::Forked, PeerMessage::Raft(LogId::Metadata, _)) if is_voter() => true,
            (Kinship::Forked, PeerMessage::Fragment(it)) => it.subject == LogId::Metadata && is_voter(),
            // Any other log of that history could win an election here, if it is longer.
            (Kinship::Forked, PeerMessage::Raft(log, it)) => {
                !matches!(log, LogId::Partition(_)) && !it.is_of_raft()
            }
            (Kinship::Forked, PeerMessage::ControllerRequest(_, request)) => {
                matches!(**request, ControllerRequest::Call(..) | ControllerRequest::Notices(..))
            }
            (Kinship::Forked, it) => matches!(it, PeerMessage::Answer(..) | PeerMessage::Causes(_)),
        };
        if is_understood {
            self.on_message(from, message);
        }
    }

    /// A node leaves no history that still has a controller. The other may be that of a backup which has been started.
    pub(in crate::node) fn on_map_update(&mut self, from: NodeId, update: MapUpdate) {
        let (now, patience) = (self.cx.now.instant, self.map.map().report_interval() * 3);
        // Voters that have just started may yet elect one.
        let is_voter = self.map.map().voters().contains(&self.cx.me);
        let may_be_left = !self.metadata.is_in_office()
            && self.recovery.histories.led_at.is_none_or(|at| now - at >= patience)
            && now - self.cx.started_at >= if is_voter { 2 * RECENT } else { patience };
        let before = self.map.map().index();
        if let Err(parted) = self.map.on_update(update, may_be_left) {
            self.note_fork(from);
            self.recovery.histories.copies.extend(parted.is_of_copies.then_some(from));
            self.recovery.histories.chosen.extend(parted.is_chosen.then_some(from));
        } else if self.map.map().index() > before {
            self.recovery.histories.forks.remove(&from);
        }
        self.follow_map();
    }

    /// A fork counts for as long as its node answers.
    pub(super) fn watch_forks(&mut self) {
        let now = self.cx.now.instant;
        if self.recovery.histories.forks.extract_if(.., |_, at| now - *at >= 2 * RECENT).count() > 0 {
            self.map.stop_asking();
        }
        self.recovery.histories.forked_peers().for_each(|peer| self.cx.peers.watch(peer));
        // Few nodes may be in touch with it. The controller's is in touch with all, and only that passes the word on.
        let is_in_touch =
            self.recovery.histories.forked_peers().any(|peer| self.cx.peers.health().is_connected(peer));
        let knows = self.recovery.histories.is_disputed() && is_in_touch
            || self.is_told_of_dispute() && self.metadata.is_in_office()
            || self.metadata.has_gone_back();
        if knows {
            for peer in Vec::from_iter(self.cx.peers.health().connected()) {
                self.cx.peers.post(peer, PeerMessage::Disputed(self.map.map().branched_at()));
            }
        }
    }

    /// What `status` is to say of forks.
    pub(super) fn faults_of_history(&self) -> Vec<String> {
        let me = &self.config.advertise;
        let fork =
            |peer| format!("the maps of {me} and {} are of different histories", self.member(peer).address);
        let halt = self.metadata.is_long_halted(self.cx.now.instant).then(|| {
            format!(
                "{HALTED}, so disks have gone back in time, and the \
                 controller changes nothing. Start the voters with their latest folders, or salvage and restore. To go on \
                 without those changes, see `tidelog node give-up {me}`"
            )
        });
        let held = self.is_held().then(|| {
            format!(
                "no client is served at {me} while a node of another history is in reach. Switch off the nodes whose disks are \
                 old, unless the cluster is to go on from those"
            )
        });
        halt.into_iter().chain(held).chain(self.recovery.histories.forked_peers().map(fork)).collect()
    }
}
