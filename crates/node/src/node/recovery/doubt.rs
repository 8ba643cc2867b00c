//! The node's part in [doubt](crate::recovery::doubt): ending it, saying what it waits for, and sparing the next start.

use std::collections::BTreeSet;

use tidelog_consensus::{Group, Peers};
use tidelog_control::{Cause, Map, Standing};
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{AdminResponse, GiveUp, Refusal, Response, WaitingGroup, Waits};
use tidelog_protocol::{Address, LogId, Member, NodeId, PartitionId};

use crate::message::witness::Message;
use crate::message::{ControllerRequest, Notices, PeerMessage};
use crate::node::Node;
use crate::recovery::witness::{Farewell, forget_unmet, load_unmet};

impl Node {
    /// Call this after the groups have had their turn.
    pub(super) fn mind_doubt(&mut self) {
        let (cx, now) = (&self.cx, self.cx.now.instant);
        if cx.suspicion.doubt.is_over() {
            return;
        }
        let has_every_group = cx.suspicion.has_every_log(self.map(), &cx.store);
        if let Some(narrowed) = cx.suspicion.doubt.narrowed(self.groups(), has_every_group) {
            narrowed.save(&mut self.cx.store);
            self.cx.suspicion.doubt_write = self.cx.store.written();
            self.cx.suspicion.doubt = narrowed;
        }
        for (witness, claim) in self.recovery.claims.ask(now, |log| self.cx.suspicion.doubt.covers(log)) {
            self.cx.peers.post(witness, PeerMessage::Witness(claim));
        }
    }

    pub(in crate::node) fn begin_roll_call(&mut self) {
        let is_alone = self.groups().any(Group::is_alone);
        self.recovery.roll_call.begin(is_alone, self.map.map(), self.cx.me);
        self.cx.suspicion.misgivings.awaits_roll_call = !self.recovery.roll_call.is_over();
    }

    pub(in crate::node) fn mind_roll_call(&mut self, net: &mut dyn Network) {
        self.recovery.roll_call.probe_seeds(&self.config, self.map.map(), &mut self.cx.peers, net);
        if !self.cx.suspicion.misgivings.awaits_roll_call {
            return;
        }
        let is_alone = self.groups().any(Group::is_alone);
        let (cx, map) = (&mut self.cx, self.map.map());
        self.recovery.roll_call.call_voters(
            |voter| self.recovery.histories.forked_peers().any(|it| it == voter),
            map,
            &mut cx.peers,
        );
        self.recovery.roll_call.call_others(
            is_alone,
            &self.config,
            map,
            &cx.suspicion.misgivings.given_up,
            &mut cx.peers,
            net,
        );
        if self.recovery.roll_call.is_over() {
            cx.suspicion.misgivings.awaits_roll_call = false;
            self.for_each_group(Group::is_recovering, |_| {});
        }
    }

    /// What a sole voter waits for: the nodes that can be given up, and the seeds that are not in its map.
    fn unheard(&self) -> (Vec<Member>, Vec<Address>) {
        let (map, unheard) = (
            self.map(),
            self.recovery.roll_call.unheard(
                &self.config,
                self.map(),
                &self.cx.suspicion.misgivings.given_up,
                self.cx.me,
            ),
        );
        let nodes = unheard.iter().filter_map(|address| Some(map.node_at(address)?.member.clone()));
        let silent = nodes.filter(|node| !self.cx.peers.health().is_connected(node.id)).collect();
        (silent, unheard.into_iter().filter(|address| map.node_at(address).is_none()).collect())
    }

    /// Whether a restart of the process would find any log in doubt for lack of proof.
    pub fn is_in_doubt(&self) -> bool {
        !self.cx.suspicion.doubt.is_over() || self.cx.store.durable() < self.cx.suspicion.doubt_write
    }

    /// The nodes that it, or its next run, must meet before it promises anything in some group.
    pub fn unmet_witnesses(&self) -> BTreeSet<NodeId> {
        load_unmet(&self.cx.store).into_iter().map(|(_, witness)| witness).collect()
    }

    /// Once it has handed over all that it can, a node that is stopping takes no more part in any group.
    pub(super) fn mind_farewell(&mut self) {
        for (node, boot) in self.recovery.last_words.take_saved(&self.cx.store) {
            self.cx.peers.post(node, PeerMessage::Witness(Message::Heard(boot)));
        }
        let (now, peers) = (self.cx.now.instant, &self.cx.peers);
        if !self.cx.is_stopping {
            return;
        }
        let mut farewell = std::mem::take(&mut self.recovery.farewell);
        let is_due = farewell.is_due(now, self.recovery.is_handover_prolonged, || {
            self.groups().any(|group| group.could_transfer_leadership(peers))
        });
        self.recovery.farewell = farewell;
        if is_due {
            let told: BTreeSet<_> = self.groups().flat_map(Group::peers).collect();
            self.cx.peers.leave_all_groups();
            for member in &told {
                self.cx.peers.post(*member, PeerMessage::Witness(Message::LastWord(self.cx.store.boot())));
            }
            self.recovery.farewell = Farewell::begin(told, now);
        }
        if let Some(named) =
            self.recovery
                .farewell
                .name(now, self.groups(), &self.recovery.last_words, |node| self.cx.peers.is_reachable(node))
        {
            self.recovery.farewell = Farewell::write(&named, &mut self.cx.store);
        }
    }

    /// Call this for each envelope. A witness answers only once its disk has caught up, so it is asked again and again.
    pub(super) fn greet_if_witness(&mut self, peer: NodeId) {
        let unmet = &self.cx.suspicion.misgivings.unmet_witnesses;
        if !self.cx.is_stopping && unmet.iter().any(|(_, witness)| *witness == peer) {
            self.cx.peers.post(peer, PeerMessage::Witness(Message::Back));
        }
    }

    /// `peer` has met this run, or never will, so it vouches for no earlier disk to a later one.
    fn on_met(&mut self, peer: NodeId) {
        // The note may by now name it again.
        if !self.cx.is_stopping {
            forget_unmet(
                &mut self.cx.suspicion.misgivings.unmet_witnesses,
                |it| it == peer,
                &mut self.cx.store,
            );
        }
    }

    pub(in crate::node) fn on_witness_message(&mut self, from: NodeId, message: Message) {
        match message {
            Message::LastWord(boot) => {
                self.recovery.last_words.hear(from, boot, self.cx.now.instant);
                self.recovery.last_words.save(&mut self.cx.store);
            }
            Message::Heard(_) => self.recovery.farewell.on_heard(from),
            Message::Claim(boot) if self.recovery.last_words.vouches_for(from, boot) => {
                self.cx.peers.post(from, PeerMessage::Witness(Message::Vouch(boot)))
            }
            Message::Back if self.recovery.last_words.are_durable(&self.cx.store) => {
                self.cx.peers.post(from, PeerMessage::Witness(Message::Met))
            }
            Message::Claim(_) | Message::Back => {}
            Message::Met => self.on_met(from),
            Message::Vouch(boot) => {
                let logs = self.recovery.claims.on_vouch(from, boot);
                self.for_each_group(|group| logs.contains(&group.id()), |group| group.on_vouched_for(from));
            }
        }
    }

    /// Tells the log and the controller what its groups wait for.
    pub(super) fn post_notices(&mut self) {
        let has_demoted_groups = self.groups().any(Group::is_demoted);
        self.cx.suspicion.review_loss(has_demoted_groups, &mut self.cx.store);
        let untold = self.cx.peers.untold_of_copies(self.map.map());
        let mut notices = Notices::of(&self.config.advertise, &self.waits().groups, &untold, &self.cx.store);
        notices.add_silent_seeds(&self.config.advertise, &self.unheard().1);
        notices.faults.extend(self.faults_of_history());
        notices.warnings.extend(self.cx.tiering.warning());
        notices.warnings.extend(self.shards.warnings(self.cx.now.instant, self.map.map()));
        notices.faults.extend(self.closed_by().map(tidelog_protocol::wire::closed_by));
        let (map, store) = (self.map.map(), &self.cx.store);
        notices.has_searched_folder = map.node(self.cx.me).is_some_and(|me| me.draining)
            && crate::recovery::suspicion::registered_at(map, store).is_some()
            && !self.partitions.is_setting_aside()
            && store.has_listed_set_aside();
        let earlier = self.cx.notices.post(self.cx.now.instant, self.cx.me, notices.clone());
        notices.problems.difference(&earlier.problems).for_each(|problem| tracing::warn!("{problem}"));
        if notices != Notices::default() {
            self.cx.ask_controller(ControllerRequest::Notices(self.cx.me, notices));
        }
        // The controller of this map's history knows of the others. Any other would take the word for its operator's.
        let mut given_up = self.cx.suspicion.given_up_to_tell().unwrap_or_default();
        given_up.retain(|node| !self.map().has_settled(Cause::GivenUp(*node)));
        if !given_up.is_empty() {
            self.cx.ask_controller(ControllerRequest::GivenUp(given_up));
        }
    }

    /// What its groups wait for, because a disk may have gone back in time.
    pub fn waits(&self) -> Waits {
        let (cx, map) = (&self.cx, self.map());
        let members = |nodes: Vec<NodeId>| nodes.into_iter().map(|node| self.member(node)).collect();
        let waiting = |group: &Group| {
            let wait = group.wait(cx.now.instant, &cx.suspicion.misgivings, &cx.peers)?;
            let to_seal = if let LogId::Partition(id) = group.id() { to_seal(id, map) } else { None };
            let (silent, cut_short) = (members(wait.silent), members(wait.cut_short));
            Some(WaitingGroup { log: group.id(), to_seal, silent, cut_short, last_index: wait.last_index })
        };
        // Other nodes' maps are known to be further on, and that is what would be given up.
        let halted = self.metadata.is_long_halted(cx.now.instant).then(|| WaitingGroup {
            log: LogId::Metadata,
            to_seal: None,
            silent: Vec::new(),
            cut_short: members(vec![cx.me]),
            last_index: u64::MAX,
        });
        let alone = Some(self.unheard().0).filter(|it| !it.is_empty()).map(|silent| WaitingGroup {
            log: LogId::Metadata,
            to_seal: None,
            silent,
            cut_short: Vec::new(),
            last_index: self.metadata.group().map_or(0, |it| it.applied().index + it.entries_in_flight()),
        });
        // These have no replicas running, and their offsets jump only once every member is there or has been given up.
        let is_away = |node: &NodeId| {
            cx.suspicion.misgivings.given_up.contains(node)
                || map.silent().contains(node) && *node != cx.me && !cx.peers.health().is_connected(*node)
        };
        let stale =
            map.placed_on(cx.me).filter(|id| map.is_stale(*id) && !map.is_condemned(*id)).filter_map(|id| {
                let Standing::Open(open) = map.standing(id) else { return None };
                let silent = members(open.replicas.iter().copied().filter(is_away).collect());
                let (log, to_seal) = (id.into(), to_seal(id, map));
                (!silent.is_empty()).then(|| WaitingGroup {
                    log,
                    to_seal,
                    silent,
                    cut_short: Vec::new(),
                    last_index: 0,
                })
            });
        let mut groups: Vec<_> = self
            .groups()
            .filter_map(waiting)
            .chain(halted)
            .chain(alone)
            .chain(self.wait_of_a_superseded_log())
            .chain(stale)
            .collect();
        self.add_wait_of_a_migration(&mut groups);
        let silent: BTreeSet<_> = groups.iter().flat_map(|group| &group.silent).map(|it| it.id).collect();
        let is_only_copy = |id: &PartitionId| matches!(map.standing(*id), Standing::Open(it) | Standing::Sealed(it) if it.replicas.len() == 1);
        let count = |node| (node, map.placed_on(node).filter(is_only_copy).count() as u64);
        let given_up = cx.suspicion.misgivings.given_up.iter().copied().collect();
        // A backup's map is no reason to keep changes that the voters' backups lack. It is left behind at the branch.
        let is_a_backup = self.config.suspect_disk && cx.suspicion.misgivings.loss.is_some();
        Waits {
            map_index: if is_a_backup { 0 } else { map.log_index() },
            groups,
            given_up,
            only_copies: silent.into_iter().map(count).collect(),
        }
    }

    /// A node that is not in the map yet, or any more, is known by what it has said.
    pub(in crate::node) fn member(&self, id: NodeId) -> Member {
        let transport = self.cx.peers.transport();
        let founder = || transport.bootstrap.as_ref()?.voters.iter().find(|voter| voter.id == id);
        let address = match self.map().member(id) {
            _ if id == self.cx.me => Some(&self.config.advertise),
            Some(member) => Some(&member.address),
            None => transport.address_of(id).or_else(|| founder().map(|it| &it.address)),
        };
        Member { id, address: address.cloned().unwrap_or_else(|| format!("node-{id}:1").as_str().into()) }
    }

    pub(in crate::node) fn give_up(
        &mut self,
        what: GiveUp,
        net: &mut dyn Network,
    ) -> Result<Response, Refusal> {
        let cx = &mut self.cx;
        match what {
            GiveUp::Node(node) if node == cx.me || cx.peers.health().is_connected(node) => {
                return Err(Refusal::Invalid(format!("node {node} is running: switch it off first")));
            }
            GiveUp::Node(node) => self.shut_out(node, net),
            GiveUp::LostWrites(node) => {
                tracing::warn!(%node, "an operator has given up the writes that this node has lost");
                let own_loss = cx.suspicion.misgivings.loss.as_mut().filter(|_| node == cx.me);
                own_loss.into_iter().for_each(|loss| loss.is_accepted = true);
                if node == cx.me {
                    cx.suspicion.set_exposed(false, &mut cx.store);
                    cx.suspicion.pass_on_lost_ends(&mut cx.store);
                }
                cx.suspicion.written_off.insert(node);
                let boot = cx.store.boot();
                let cause = match self.metadata.is_long_halted(cx.now.instant) {
                    true => Some(Cause::WentBack(boot.0 ^ cx.now.instant.0)),
                    false => (node == cx.me).then_some(Cause::LostWrites(boot)),
                };
                self.review_causes(cause);
            }
        }
        self.act_on_misgivings();
        // It answers `status` itself, and must not go on asking for this.
        if self.is_migrating() {
            self.post_notices();
        }
        Ok(Response::Admin(AdminResponse::Done))
    }

    /// A node that was down during the command hears of it from the controller.
    pub(in crate::node) fn heed_word_of_given_up(&mut self, net: &mut dyn Network) {
        for node in std::mem::take(&mut self.cx.suspicion.said_to_be_given_up) {
            if node != self.cx.me && !self.cx.suspicion.misgivings.given_up.contains(&node) {
                self.shut_out(node, net);
                self.act_on_misgivings();
            }
        }
    }

    fn shut_out(&mut self, node: NodeId, net: &mut dyn Network) {
        tracing::warn!(%node, "an operator has given this node up");
        self.cx.suspicion.misgivings.given_up.insert(node);
        self.cx.peers.shut_out(node, net);
        self.on_met(node);
    }

    pub(super) fn act_on_misgivings(&mut self) {
        self.review_causes([]);
        self.cx.suspicion.save_misgivings(&mut self.cx.store);
        self.cx.suspicion.on_demoted(&self.cx.store);
        self.for_each_group(Group::is_recovering, |_| {});
    }
}

/// A child that is only reserved shares the fate of its parents.
pub(in crate::node) fn to_seal(id: PartitionId, map: &Map) -> Option<(String, PartitionId)> {
    let (stream, open) = match map.standing(id) {
        Standing::Open(partition) => (partition.stream, id),
        Standing::Reserved(intent, _) => (intent.stream, intent.coordinator),
        Standing::Unborn | Standing::Sealed(_) | Standing::Paged | Standing::Gone => return None,
    };
    Some((map.stream(stream)?.name.clone(), open))
}
