//! Bootstrapping a cluster, administering it, and looking into its nodes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tidelog_client::ReaderOptions;
use tidelog_client::machine::bootstrap_for;
use tidelog_control::Map;
use tidelog_control::Standing;
use tidelog_node::{Config, Node};
use tidelog_protocol::wire::{
    Act, AdminChange, AdminRequest, AdminResponse, CallId, Consent, Nonce, OldCommits, Request, Response,
};
use tidelog_protocol::{Address, HashFunction, Instant, LogId, NodeId, Stream, StreamSettings, Versions};

use super::World;
use super::object_store::URL;
use super::server::Server;
use crate::clients::Progress;
use crate::dice::{ms, secs};
use crate::{Checked, Host, ReplicaState, broken, require};

/// How long a cluster without faults has to answer, deliver and repair everything.
pub(crate) const RECOVERY_TIME: Duration = secs(30);

impl World {
    /// Starts `nodes` nodes, bootstraps a cluster of the first `bootstrap_nodes`, and waits for the rest to join.
    pub fn bootstrap(&mut self, nodes: usize, bootstrap_nodes: usize) -> Checked {
        for _ in 0..nodes {
            self.add_node(bootstrap_nodes)?;
        }
        let (mut identities, is_restore) = (Vec::new(), self.predecessor.is_some());
        for node in 0..if is_restore { nodes } else { bootstrap_nodes } {
            self.connect_operator(Some(node));
            let Ok(Response::Identify(identity)) = self.ask(Request::Identify)? else {
                broken!(Sanity, "n{node} does not say who it is");
            };
            identities.push(identity);
        }
        let mut bootstrap =
            bootstrap_for(&identities[..bootstrap_nodes]).expect("none of them is in a cluster");
        bootstrap.restore_from = is_restore.then(|| URL.into());
        let mut shares = Vec::new();
        if is_restore {
            shares = self.replay_cut(&bootstrap, nodes)?;
            self.connect_operator(Some(bootstrap_nodes - 1));
        }
        if self.setup.store.is_some() {
            self.claim_store(&bootstrap, &identities, shares)?;
        }
        for node in 0..bootstrap_nodes {
            self.connect_operator(Some(node));
            let answer = self.ask(Request::Bootstrap(bootstrap.clone()))?;
            require!(Sanity, answer.is_ok(), "n{node} does not bootstrap the cluster: {answer:?}");
        }
        self.connect_operator(None);
        let has_joined =
            |world: &Self| world.map().nodes().filter(|node| node.boot_since > 0).count() == nodes;
        require!(Recovery, self.run_until(RECOVERY_TIME, has_joined)?, "some node never joins");
        if self.setup.store.is_some() && !is_restore {
            let answer = self.ask(Request::Admin(AdminRequest::Change(
                Nonce(0),
                AdminChange::UseStore(URL.into()),
                None,
            )))?;
            require!(Sanity, answer.is_ok(), "the cluster does not take its store: {answer:?}");
        }
        Ok(())
    }

    /// From now on, new machines run a build that speaks these cluster versions.
    pub(crate) fn give_new_machines(&mut self, build: Versions) {
        self.setup.config.storage.versions = build;
    }

    /// Starts a node on a new machine, with the first `seeds` nodes as its seeds.
    pub fn add_node(&mut self, seeds: usize) -> Checked<usize> {
        let node = self.add_machine(seeds);
        self.start(node)?;
        Ok(node)
    }

    pub(super) fn add_machine(&mut self, seeds: usize) -> usize {
        let node = self.servers.len();
        let zone = self.machine_of(node) / self.setup.zone_run % self.setup.zones;
        self.net.zones.insert(Host::Node(node), zone);
        let config = Config {
            advertise: self.address_of(node),
            kafka: self.kafka_address_of(node),
            seeds: (0..seeds).map(|seed| self.address_of(seed)).collect(),
            zone: format!("zone-{zone}"),
            ..self.setup.config.clone()
        };
        self.servers.push(Server::new(config));
        node
    }

    /// The first node on the machine that `node` is on.
    pub fn machine_of(&self, node: usize) -> usize {
        self.setup.machines.get(node).copied().unwrap_or(node)
    }

    /// Where a node can be dialled, whatever it advertises.
    pub fn address_of(&self, node: usize) -> Address {
        Host::address_beside(node, self.machine_of(node))
    }

    /// What a node advertises to Kafka's clients. A scenario may give nodes an address though they have no gateways.
    pub(super) fn kafka_address_of(&self, node: usize) -> Option<Address> {
        if self.setup.has_ports { Some(Host::Kafka(node).address()) } else { self.setup.config.kafka.clone() }
    }

    /// Changes what one node is next started with.
    pub fn reconfigure(&mut self, node: usize, change: impl FnOnce(&mut Config)) {
        change(&mut self.servers[node].config);
    }

    /// Has the operator ask for a change, without waiting. One who forces a partition that the map shows sealed, and not
    /// archived, means to give it up, and says so.
    pub fn change(&mut self, mut change: AdminChange) -> CallId {
        let lineage = &mut self.checker.lineage;
        lineage.is_force_allowed |=
            matches!(change, AdminChange::ForceSeal(..) | AdminChange::ForceSealAsAgreed(..));
        if matches!(change, AdminChange::TakeOverStore) {
            lineage.jumps.on_takeover(&lineage.map);
        }
        if let AdminChange::ForceSeal(stream, id) = &change
            && let Standing::Sealed(sealed) = self.map().standing(*id)
            && self.map().object(*id).is_none()
        {
            let lost = sealed.replicas.iter().filter_map(|it| Some(self.map().member(*it)?.address.clone()));
            let consent = Consent { act: Act::GiveUpHistory, lost: lost.collect(), partitions: None };
            change = AdminChange::ForceSealAsAgreed(stream.clone(), *id, Box::new(consent), OldCommits::Hide);
        }
        let nonce = Nonce(self.random.random());
        self.call(Request::Admin(AdminRequest::Change(nonce, change, None)))
    }

    /// An operator is about to force a seal, by a request that the script sends itself.
    pub fn allow_force(&mut self) {
        self.checker.lineage.is_force_allowed = true;
    }

    /// Makes a stream, and waits until that is done.
    pub fn create_stream(&mut self, name: &str, partitions: u32, settings: StreamSettings) -> Checked {
        let change =
            AdminChange::CreateStream { name: name.into(), partitions, hash: HashFunction::Xxh3, settings };
        let request = Request::Admin(AdminRequest::Change(Nonce(self.random.random()), change, None));
        let answer = self.ask(request)?;
        require!(Sanity, answer.is_ok(), "stream {name} is not created: {answer:?}");
        Ok(())
    }

    /// Tells the checks that a key may be forgotten once it has been silent for this long.
    pub fn let_keys_expire(&mut self, life: Duration) {
        self.checker.clocks.key_life = Some(life);
    }

    /// Every node's number.
    pub fn nodes(&self) -> Range<usize> {
        0..self.servers.len()
    }

    /// Whether a node's process exists, paused or not.
    pub fn is_running(&self, node: usize) -> bool {
        self.servers[node].process.is_some()
    }

    /// Whether a node has been asked to stop, and has not yet.
    pub fn is_stopping(&self, node: usize) -> bool {
        self.servers[node].process.as_ref().is_some_and(|process| process.is_stopping)
    }

    /// The most advanced map that any node has had.
    pub fn map(&self) -> &Map {
        &self.checker.lineage.map
    }

    /// A running node.
    pub fn node(&self, node: usize) -> Option<&Node> {
        Some(&self.servers[node].process.as_ref()?.gate.node)
    }

    /// A running node's own map.
    pub fn map_on(&self, node: usize) -> Option<&Map> {
        Some(self.servers[node].process.as_ref()?.gate.node.map())
    }

    /// The incarnation that a node is running as.
    pub fn id_of(&self, node: usize) -> Option<NodeId> {
        Some(self.servers[node].process.as_ref()?.id)
    }

    /// The machine that the map has an incarnation on.
    pub fn node_of(&self, id: NodeId) -> Option<usize> {
        match Host::at(&self.map().member(id)?.address) {
            Some(Host::Node(node)) => Some(node),
            _ => None,
        }
    }

    /// A node's replicas, as of its last turn. None if it is not running.
    pub fn replicas_on(&self, node: usize) -> &[ReplicaState] {
        self.servers[node].process.as_ref().map_or(&[], |process| &process.replicas)
    }

    /// The running nodes that have a replica of `log`.
    pub fn replicas_of(&self, log: LogId) -> impl Iterator<Item = (usize, &ReplicaState)> {
        self.nodes()
            .filter_map(move |node| Some((node, self.replicas_on(node).iter().find(|it| it.log == log)?)))
    }

    /// The node that leads `log` in the highest term.
    pub fn leader_of(&self, log: LogId) -> Option<usize> {
        self.replicas_of(log)
            .filter(|(_, it)| it.leading_term.is_some())
            .max_by_key(|(_, it)| it.leading_term)
            .map(|(node, _)| node)
    }

    /// Ends all faults, and demands that every write is answered, every consumer catches up, all is
    /// repaired, and a new reader finds everything that was saved.
    pub fn settle(&mut self) -> Checked {
        self.heal()?;
        let healed_at = self.now;
        self.settle_topic()?;
        let deadline = self.now + RECOVERY_TIME;
        self.wait_out(deadline, |world| {
            Ok(world.unanswered().next().map(|id| format!("{id} is not answered")))
        })?;
        self.wait_out(deadline, |world| Ok(world.operator_lag()))?;
        // Files are copied a few at a time, on purpose.
        let rounds = self.checker.lineage.iter().count() / self.setup.config.control.max_copies;
        let deadline = deadline + secs(rounds as u64);
        self.wait_out(deadline, |world| {
            world.restart_originals()?;
            world.accept_torn_transactions();
            let problems = world.problems()?;
            Ok(problems.into_iter().find(|problem| !world.is_about_an_awaited_voter(problem)))
        })?;
        // A vote is not crowded into fewer zones until the dead voter has been waited for.
        let votes_move_at = healed_at + self.setup.config.control.forget_after.min(secs(60));
        let deadline = match self.problem()? {
            Some(problem) if self.is_about_an_awaited_voter(&problem) => {
                deadline.max(votes_move_at + secs(10))
            }
            _ => deadline,
        };
        self.wait_out(deadline, Self::problem)?;
        self.wait_out(deadline, |world| Ok(world.recovering_replica()))?;
        self.audit(deadline + RECOVERY_TIME)?;
        self.wait_out(deadline + RECOVERY_TIME, |world| Ok(world.consumer_lag()))?;
        self.wait_out(deadline + RECOVERY_TIME + self.kafka_group_delay(), |world| {
            Ok(world.kafka_group_lag())
        })?;
        let sealed = self.sealed_partitions();
        self.wait_out(deadline + RECOVERY_TIME, |world| {
            Ok(sealed.iter().find_map(|id| world.file_trouble(*id)))
        })?;
        self.wait_out(deadline + 2 * RECOVERY_TIME, Self::store_trouble)?;
        self.review()
    }

    /// Runs until `trouble` finds none.
    pub(crate) fn wait_out(
        &mut self,
        deadline: Instant,
        trouble: impl Fn(&mut Self) -> Checked<Option<String>>,
    ) -> Checked {
        while let Some(trouble) = trouble(self)? {
            require!(Recovery, self.now < deadline, "long after the last fault, {trouble}");
            self.run_for(ms(200))?;
        }
        Ok(())
    }

    /// A node stops when it hears of a copy of itself, however late that is. The operator starts it again if the copy has gone.
    fn restart_originals(&mut self) -> Checked {
        for node in self.nodes() {
            let is_running = |id| self.servers.iter().flat_map(|it| &it.process).any(|it| it.id == id);
            if self.servers[node].yielded_as.is_some_and(|id| !is_running(id)) {
                self.start(node)?;
            }
        }
        Ok(())
    }

    /// Whether `problem` says that a machine is down which is gone for good, and has nothing left but votes that cannot move.
    fn is_about_an_awaited_voter(&self, problem: &str) -> bool {
        let is_awaited = |id| self.map().placed_on(id).next().is_none() && self.is_irreplaceable(id);
        let mut nodes = self.map().nodes().filter(|it| is_awaited(it.member.id));
        let is_scrapped =
            |address| self.nodes().any(|it| self.servers[it].is_scrapped && self.address_of(it) == address);
        self.setup.zones > 1
            && nodes.any(|it| {
                is_scrapped(it.member.address.clone())
                    && problem.starts_with(&format!("{} is down", it.member.address))
            })
    }

    /// Whether `voter` has a vote that every running node would crowd: onto a machine that has one, or into a zone that
    /// a majority would then need.
    fn is_irreplaceable(&self, voter: NodeId) -> bool {
        let map = self.map();
        let is_running = |id| self.servers.iter().flat_map(|it| &it.process).any(|it| it.id == id);
        let staying = || map.nodes().filter(|it| !it.draining && !it.superseded);
        let has_three_zones = staying().map(|it| &it.zone).collect::<BTreeSet<_>>().len() >= 3;
        let groups = self.nodes().flat_map(|node| self.replicas_on(node)).map(|it| &it.voters);
        groups.filter(|voters| voters.contains(&voter)).any(|voters| {
            let stayers = || voters.iter().filter(|it| **it != voter).filter_map(|it| map.node(*it));
            let mut spares =
                staying().filter(|it| is_running(it.member.id) && !voters.contains(&it.member.id));
            spares.all(|spare| {
                let in_its_zone = 1 + stayers().filter(|it| it.zone == spare.zone).count();
                has_three_zones && 2 * in_its_zone >= voters.len()
                    || stayers().any(|it| it.member.address.host() == spare.member.address.host())
            })
        })
    }

    /// The cluster's own account of itself may be a report behind.
    fn recovering_replica(&self) -> Option<String> {
        let mut replicas =
            self.nodes().flat_map(|node| self.replicas_on(node).iter().map(move |it| (node, it)));
        replicas.find(|(_, it)| it.is_recovering).map(|(node, replica)| format!("n{node} has {replica}"))
    }

    /// What keeps the cluster from being healthy, by its own account.
    pub fn problem(&mut self) -> Checked<Option<String>> {
        Ok(self.problems()?.into_iter().next())
    }

    /// All of them.
    pub fn problems(&mut self) -> Checked<Vec<String>> {
        let Ok(Response::Admin(AdminResponse::Status(status))) =
            self.ask(Request::Admin(AdminRequest::Status))?
        else {
            broken!(Sanity, "the cluster does not give its status");
        };
        // Only an operator can deal with records that are set aside, or are unchecked on a node that lacks their sealed file.
        let is_of_lines = |warning: &str| warning.contains("set-aside-") || warning.contains("unchecked-");
        // That one asks for nothing, and ends by itself.
        let is_of_a_boot = |warning: &str| warning.starts_with("every machine has booted");
        let warnings = status.warnings.into_iter().filter(|it| !is_of_lines(it) && !is_of_a_boot(it));
        // Where there are zones enough to avoid that, it is a problem too.
        let warnings = warnings.filter(|it| !it.starts_with("the loss of zone"));
        // No fault causes it, and only more memory ends it.
        let warnings = warnings.filter(|it| !it.contains("of its room for keys"));
        let all: Vec<_> = status.problems.into_iter().chain(warnings).collect();
        if all.is_empty() {
            let running = self.nodes().filter(|node| self.is_running(*node));
            let running = Vec::from_iter(running.map(|node| self.address_of(node)));
            let is_back =
                |node| self.node(node).is_some_and(|it| it.map().branched_at() == self.map().branched_at());
            let are_all_back = self.nodes().all(is_back);
            self.checker.lineage.jumps.on_healthy(&running, are_all_back);
        }
        Ok(all)
    }

    /// Every stream but the topic, which has checks of its own.
    pub(super) fn van_streams(&self) -> impl Iterator<Item = &Stream> {
        self.map().streams().filter(|stream| stream.hash.slots().is_none())
    }

    /// Reads every stream from end to end.
    fn audit(&mut self, deadline: Instant) -> Checked {
        for (id, name) in self.van_streams().map(|it| (it.id, it.name.clone())).collect::<Vec<_>>() {
            // Retention may overtake a reader.
            while self.read_to_end(&name, deadline)? != Progress::Finished {}
            self.checker.lineage.note_fully_read(id);
            self.checker.check_nothing_is_lost(id)?;
        }
        Ok(())
    }

    pub(crate) fn read_to_end(&mut self, stream: &str, deadline: Instant) -> Checked<Progress> {
        let options = ReaderOptions { until_end: true, shows_kept: true, ..ReaderOptions::default() };
        let auditor = self.add_consumer(stream, options, Duration::ZERO, None);
        let has_stopped = |world: &Self| *world.progress(auditor) != Progress::Reading;
        if !self.run_until(deadline - self.now, has_stopped)? {
            broken!(Recovery, "{stream} cannot be read: {:?}", self.consumers[auditor].lag(&self.checker));
        }
        Ok(self.progress(auditor).clone())
    }
}
