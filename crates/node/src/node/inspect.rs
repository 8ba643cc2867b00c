//! What can be seen of a node from outside: its report to the controller, its metrics, and the simulator's closer view.

use std::time::Duration;

use tidelog_consensus::{Group, Peers};
use tidelog_control::{Capacity, MAX_LACKING, Map, Report};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::{BootId, Brokers, Member, NodeId, PartitionId, UnsupportedVersion, Version};

use super::Node;
use crate::Verdicts;
use crate::message::Channel;
use crate::{Audience, Metrics, ReplicaView, brokers, clients};

impl Node {
    /// Its incarnation and its boot.
    pub fn identity(&self) -> (NodeId, BootId) {
        (self.cx.me, self.cx.store.boot())
    }

    /// Its copy of the cluster map.
    pub fn map(&self) -> &Map {
        self.map.map()
    }

    /// Whether it is part of a cluster, has a map, and is not stopping.
    pub fn is_ready(&self) -> bool {
        self.has_joined() && !self.cx.is_stopping && self.closed_by().is_none()
    }

    /// The map that its replica of the metadata group has got to. Its own is another if that log has gone back in time.
    pub fn map_of_its_log(&self) -> Option<&Map> {
        self.metadata.map()
    }

    /// Whether its key tables are so full that it refuses some stream's new keys.
    pub fn refuses_new_keys(&self) -> bool {
        self.partitions.tables().is_short_of_keys(self.cx.me)
    }

    /// Whether it is in its own map.
    pub fn has_joined(&self) -> bool {
        self.map().node(self.cx.me).is_some()
    }

    /// Whether its map may be from long before this start, and is likely to be current in a moment.
    pub fn is_map_catching_up(&self) -> bool {
        clients::is_catching_up(self.map(), &self.cx)
    }

    /// The cluster version that it runs at.
    pub fn version(&self) -> Version {
        self.cx.store.version()
    }

    /// Look after each turn. If there is one, the process must stop.
    pub fn unsupported_version(&self) -> Option<UnsupportedVersion> {
        self.cx.version.unsupported()
    }

    /// The cluster's Kafka listeners, once this node has joined it.
    pub fn brokers(&self) -> Option<Brokers> {
        brokers::list(self.map(), &self.cx)
    }

    /// The stream that has this name in its map, and when it saw that change.
    pub fn name_in_map(&self, name: &str) -> tidelog_protocol::NameInMap {
        self.map.look_up(name)
    }

    /// Whether it is cut off from most other nodes, or serves nobody. Kafka's clients leave such a node only if it hangs up on them.
    pub fn is_isolated(&self) -> bool {
        brokers::is_isolated(self.map(), &self.cx) || !self.may_serve()
    }

    /// Whether it is out of touch though its links are not cut, but only too sick to carry records.
    pub fn is_limping(&self) -> bool {
        self.cx.peers.health().is_limping() && self.may_serve()
    }

    /// Whether most of its links have lately been slow or lossy, so that its clients' may be too.
    pub fn has_sick_links(&self) -> bool {
        self.cx.peers.health().has_sick_links()
    }

    /// How often it has found a peer down.
    pub fn peers_lost(&self) -> u64 {
        self.cx.peers.health().losses()
    }

    /// Whether its links are so slow or lossy that Kafka's clients would do better elsewhere.
    pub fn is_choked(&self) -> bool {
        self.cx.peers.health().is_choked()
    }

    /// Whether `conn` has greeted it as a client.
    pub fn is_client(&self, conn: ConnId) -> bool {
        self.clients.contains(conn)
    }

    /// Who is on `conn`, once its [deputy](crate::Deputy) may speak there.
    pub fn audience_on(&self, conn: ConnId) -> Option<Audience> {
        let peer = || self.cx.peers.transport().peer_on(conn).map(|_| Audience::Peer);
        self.is_client(conn).then_some(Audience::Client).or_else(peer)
    }

    /// Whether `conn` is a peer's control connection, which must be read in every turn.
    pub fn is_control(&self, conn: ConnId) -> bool {
        matches!(self.cx.peers.transport().channel_on(conn), Some((_, Channel::Control)))
    }

    /// Every Raft group with a replica here.
    pub(super) fn groups(&self) -> impl Iterator<Item = &Group> {
        self.partitions.active().map(|replica| &replica.group).chain(self.system_groups())
    }

    fn system_groups(&self) -> impl Iterator<Item = &Group> {
        self.metadata.group().into_iter().chain(self.shards.groups())
    }

    /// Whether the node or client on `conn` is known to be in another zone.
    pub fn crosses_zones(&self, conn: ConnId) -> bool {
        let is_elsewhere = |zone: &str| !zone.is_empty() && zone != self.config.zone;
        match self.cx.peers.transport().peer_on(conn) {
            _ if self.config.zone.is_empty() => false,
            Some(peer) => self.map().node(peer).is_some_and(|peer| is_elsewhere(&peer.zone)),
            None => self.clients.is_in_another_zone(conn),
        }
    }

    /// How it is, and how it has been in the `interval` since its last report.
    pub(super) fn report(&mut self, interval: Duration) -> Report {
        self.cx.wall_clock.on_report(self.cx.now, self.map.map().nodes().len());
        let now = self.cx.agreed_now();
        self.partitions.verdicts.retain(|stream, _| self.map.map().stream(*stream).is_some());
        let (led, commit_waits) = self.partitions.take_report(interval, now);
        let (busy_percent, was_behind) = (
            self.load.take_busy_percent(interval),
            self.admission.take_was_behind() || self.cx.pace.is_behind(self.cx.now.instant),
        );
        self.partitions.piece_pace.on_busy(busy_percent);
        let outliers = self.cx.peers.take_outliers(self.map.map());
        let mut laggards = std::mem::take(&mut self.laggards);
        let lagging = laggards.find(&self.groups().collect::<Vec<_>>(), &self.cx);
        self.laggards = laggards;
        let unreadable = crate::partitions::with_bad_objects(self.map.map(), &mut self.cx.tiering);
        let sizes = self.partitions.sizes.report(self.map.map(), &mut self.cx.store);
        let (cx, files) = (&self.cx, self.partitions.files());
        // Until a change of members is over, the voter that has left may be needed for an election.
        let groups_led = self.system_groups().filter(|it| it.leading_term().is_some());
        let groups_led = groups_led.filter(|it| it.has_settled_members() && !it.is_changing_members());
        Report {
            member: Member { id: cx.me, address: self.config.advertise.clone() },
            zone: self.config.zone.clone(),
            kafka: self.config.kafka.clone(),
            versions: cx.version.build,
            boot: cx.store.boot(),
            clock: cx.now.wall,
            map_index: self.map().index(),
            disk_full: cx.store.is_full(),
            disk_filling: cx.store.is_filling(),
            stopping: cx.is_stopping,
            overloaded: cx.is_overloaded || was_behind,
            lateness: self.load.lateness(),
            busy_percent,
            clients: self.clients.count_entered(),
            writers: self.clients.writers().count() as u32,
            bytes: tidelog_protocol::wire::ByteCounts {
                across_zones: cx.counters.bytes_across_zones,
                saved: cx.counters.bytes_saved,
                packed: cx.counters.packed_bytes_saved,
            },
            sync_time: cx.peers.sync_time(cx.me),
            capacity: Capacity {
                records_per_s: self.config.records_per_s,
                key_table_share: self.partitions.tables().key_bytes as f32
                    / self.admission.budget().for_keys() as f32,
                free_bytes: cx.store.free_bytes(),
                used_bytes: cx.store.used_bytes(),
            },
            led,
            lacking: self.partitions.lacking().take(MAX_LACKING).collect(),
            rounds: self.partitions.round_progress(),
            waits: self.partitions.waiting_heirs(cx.now.instant).take(MAX_LACKING).collect(),
            lacking_count: self.partitions.lacking_count(),
            no_room_for: files.archive().no_room_for().take(MAX_LACKING).collect(),
            unchecked: self.partitions.unchecked(self.map(), &cx.store),
            recovering: self.groups().filter(|group| group.is_recovering()).map(Group::id).collect(),
            lagging,
            slow_peers: outliers.slow,
            quick_peers: outliers.quick,
            delay_in_zone: outliers.delay_in_zone,
            lost_peers: cx.peers.health().lost_members().collect(),
            commit_waits,
            remains: self.partitions.durable_remains(&cx.store),
            uploads: cx.tiering.upload_outcomes(),
            store_error: cx.tiering.error().map(ToString::to_string),
            bad_objects: cx.tiering.bad_objects().map(|name| name.to_string()).collect(),
            unreadable,
            sizes,
            shared_groups: self.shards.shared_groups(self.map()),
            groups_led: groups_led.map(|group| (group.id(), group.members().voters.clone())).collect(),
        }
    }

    /// What it has done, at less cost than [`metrics`](Self::metrics), and without the bytes relayed.
    pub fn counters(&self) -> &crate::Counters {
        &self.cx.counters
    }

    /// How it is. This looks at every group that it hosts, so do not ask at every turn.
    pub fn metrics(&self) -> Metrics {
        let (cx, map, tables) = (&self.cx, self.map(), self.partitions.tables());
        let count = |test: fn(&Group) -> bool| self.groups().filter(|group| test(group)).count();
        let (relayed_plain_bytes, relayed_packed_bytes) = cx.peers.transport().bundled_bytes;
        Metrics {
            counters: crate::Counters { relayed_plain_bytes, relayed_packed_bytes, ..cx.counters },
            disk: cx.store.counters(),
            is_ready: self.is_ready(),
            is_disk_full: cx.store.is_full(),
            is_controller: self.metadata.is_in_office(),
            cluster_problems: self.metadata.count_problems(cx.now),
            is_overloaded: self.load.is_overloaded(cx.now.instant),
            batch_interval: self.batcher.interval(),
            map_index: map.index(),
            version: self.version(),
            wanted_nodes: map.wanted_nodes(),
            open_partitions: map.count_open(),
            reshards_begun: map.intents_begun(),
            pending_reshards: map.intents().len(),
            replicas: self.partitions.active().count(),
            leading: count(|group| group.leading_term().is_some()),
            leaderless: count(|group| group.leader().is_none()),
            recovering: count(Group::is_recovering),
            sealed_files: cx.store.sealed().count(),
            lacking_files: self.partitions.lacking_count(),
            unchecked_files: self.partitions.files().archive().unchecked(),
            is_store_failing: cx.tiering.error().is_some(),
            bad_objects: cx.tiering.bad_objects().count(),
            oldest_unarchived_record: self.metadata.oldest_unarchived_record(cx.now),
            cut_age: cx.tiering.cut_age(cx.agreed_now().wall),
            unarchived: map.unarchived().len(),
            oldest_unarchived: map
                .awaiting_the_store()
                .next()
                .map_or(Duration::ZERO, |(sealed_at, _)| cx.now.wall - sealed_at),
            clients: self.clients.count(),
            peers: cx.peers.health().connected().count(),
            subscriptions: self.partitions.feeds().subscriptions(),
            buffered_bytes: self.admission.buffered_bytes() + self.partitions.waiting_bytes(),
            key_table_bytes: tables.key_bytes,
            key_table_limit_bytes: self.admission.budget().for_keys(),
            producer_table_bytes: tables.producer_bytes,
            refuses_new_keys: self.refuses_new_keys(),
        }
    }

    /// How many log entries it has acknowledged after about each wait, shortest first.
    pub fn commit_waits(&self) -> Vec<(Duration, u64)> {
        self.partitions.commit_waits()
    }

    /// For each stream by its name, the verdicts that it has given on numbered readings since its start.
    pub fn verdicts(&self) -> Vec<(String, Verdicts)> {
        let named =
            |(id, verdicts): (_, &Verdicts)| Some((self.map().stream(id)?.name.clone(), verdicts.clone()));
        self.partitions.verdicts.iter().map(|(id, it)| (*id, it)).filter_map(named).collect()
    }

    /// The size of the records that it has sent to readers who were behind.
    pub fn catch_up_bytes(&self) -> u64 {
        self.partitions.feeds().catch_up_bytes()
    }

    /// Whether it leads `partition`, and has proposed a step of a reshard that is not yet applied.
    pub fn is_in_mid_step(&self, partition: PartitionId) -> bool {
        self.partitions.replica(partition).is_some_and(|replica| replica.is_in_mid_step())
    }

    /// The index of each coordinator shard's state here, as a catalogue would give it.
    pub fn shard_indexes(&self) -> impl Iterator<Item = (u32, u64)> {
        self.shards.indexes()
    }

    /// Every replica that it hosts.
    pub fn inspect(&self) -> impl Iterator<Item = ReplicaView<'_>> {
        let partitions = self.partitions.active().map(|it| ReplicaView {
            group: &it.group,
            partition: Some((it.phase(), it.offsets().end, it.digest())),
            bytes: it.bytes(),
            key_table_bytes: it.key_table_bytes(),
        });
        partitions.chain(self.system_groups().map(|group| ReplicaView {
            group,
            partition: None,
            bytes: 0,
            key_table_bytes: 0,
        }))
    }
}
