//! Nodes that do what the map says, one step later, whenever a majority of them is up.

use tidelog_control::{Capacity, Change, MAX_LACKING, Order, PartitionReport, Report, Standing, StoredSize};
use tidelog_protocol::Versions;
use tidelog_protocol::*;

use super::{Cluster, Group, Node};

impl Cluster {
    fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize - 1]
    }

    fn has_majority(&self, replicas: &[NodeId]) -> bool {
        2 * replicas.iter().filter(|id| self.node(**id).up).count() > replicas.len()
    }

    fn parent(&self, id: PartitionId) -> Option<&Partition> {
        match self.map.standing(id) {
            Standing::Open(parent) if self.has_majority(&parent.replicas) => Some(parent),
            _ => None,
        }
    }

    pub(super) fn decide_intents(&mut self) {
        if self.map.intents().count() > self.most_intents {
            return;
        }
        let ending = |id| {
            let (start, records) = (self.parent(id)?.start, self.groups[&id].records);
            let (position, digest, last_saved_at) = Default::default();
            let bytes = records * self.traffic.record_bytes;
            Some(Ending { offset: start + records, position, digest, bytes, last_saved_at, kept_tail: 0 })
        };
        let ready =
            self.map.intents().filter(|it| it.children.iter().all(|it| self.has_majority(&it.replicas)));
        let ready = ready.filter(|it| Some(it.coordinator) != self.stuck);
        let sealed: Vec<_> =
            ready.filter_map(|it| Some((it.id, it.parents().map(ending).collect::<Option<_>>()?))).collect();
        for (intent, endings) in sealed {
            self.controller.on_outcome(
                self.now,
                &self.map,
                intent,
                Decision::Sealed(endings),
                &mut self.orders,
            );
        }
    }

    pub fn obey(&mut self, order: Order) {
        match order {
            Order::Propose(change) => self.commit(&change),
            Order::Reply(call, reply) => _ = self.replies.insert(call.id, reply),
            Order::DemandDecision(intent) | Order::GiveUp(intent)
                if self.parent(intent.coordinator).is_some() =>
            {
                self.controller.on_outcome(
                    self.now,
                    &self.map,
                    intent.id,
                    Decision::Aborted,
                    &mut self.orders,
                );
            }
            Order::TransferLeader { log: LogId::Partition(id), to, .. } => {
                self.tally.transfers += 1;
                self.groups.entry(id).and_modify(|group| group.leader = to);
            }
            Order::DemandDecision(_) | Order::GiveUp(_) | Order::TransferLeader { .. } => {}
        }
    }

    fn commit(&mut self, change: &Change) {
        let applied = self.map.apply(self.map.index() + 1, change);
        for intent in &applied.ended {
            *match (self.map.standing(intent.coordinator), intent.participant, intent.children.len()) {
                (Standing::Open(_), ..) => &mut self.tally.rollbacks,
                (_, Some(_), _) => &mut self.tally.merges,
                (_, None, 1) => &mut self.tally.rolls,
                (_, None, _) => &mut self.tally.splits,
            } += 1;
        }
        if let Change::MoveFiles { drop, .. } = change {
            drop.iter().for_each(|(id, node)| _ = self.nodes[node.0 as usize - 1].files.remove(id));
        }
        applied.touched.iter().for_each(|id| self.reconcile(*id));
        self.controller.on_applied(self.now, &self.map, change, &applied, &mut self.orders);
    }

    fn reconcile(&mut self, id: PartitionId) {
        match self.map.standing(id) {
            Standing::Open(open) => {
                let group = Group { leader: open.replicas[0], records: 0, reported_at: self.now.instant };
                self.groups.entry(id).or_insert(group);
            }
            Standing::Sealed(sealed) => {
                let had_logs = self.groups.remove(&id).is_some();
                for holder in &sealed.replicas {
                    let node = &mut self.nodes[holder.0 as usize - 1];
                    if had_logs && node.up { &mut node.files } else { &mut node.lacking }.insert(id);
                }
            }
            _ => _ = self.groups.remove(&id),
        }
    }

    pub(super) fn fetch_files(&mut self, n: usize) {
        for id in std::mem::take(&mut self.nodes[n].lacking) {
            let has_source =
                !self.copying_stalls && self.nodes.iter().any(|it| it.up && it.files.contains(&id));
            let node = &mut self.nodes[n];
            if self.map.should_hold(node.member.id, id) && !node.files.contains(&id) {
                let has_source = has_source && !node.is_cramped;
                if has_source { &mut node.files } else { &mut node.lacking }.insert(id);
                self.tally.copies += usize::from(has_source);
            }
        }
    }

    /// Its files are stored in a quarter of their size.
    fn sizes(&self, me: NodeId) -> Vec<(PartitionId, StoredSize)> {
        let unmeasured = self.map.unmeasured(me).filter(|_| !self.copying_stalls);
        let size = |it: tidelog_protocol::Ending| StoredSize {
            digest: it.digest,
            bytes: it.bytes / 4,
            slots: Default::default(),
        };
        unmeasured.map(|(id, ending, _)| (id, size(ending))).collect()
    }

    pub fn report(&mut self, n: usize) -> Report {
        self.nodes[n].report_at = self.now.instant + self.map.report_interval();
        let me = self.nodes[n].member.id;
        let placed: Vec<_> = self.map.placed_on(me).filter(|id| self.groups.contains_key(id)).collect();
        let led: Vec<_> = placed.into_iter().filter_map(|id| self.lead(me, id)).collect();
        let followers = led.iter().filter_map(|it| self.parent(it.partition)).flat_map(|partition| {
            partition.replicas.iter().map(|node| (LogId::Partition(partition.id), *node))
        });
        let lagging = followers.filter(|(_, node)| self.node(*node).lags).collect();
        let coordinator_shards = (0..)
            .zip(self.map.coordinator_shards())
            .map(|(shard, voters)| (LogId::CoordinatorShard(shard), voters.clone()));
        let groups = coordinator_shards.chain([(LogId::Metadata, self.map.voters().to_vec())]);
        let node = &self.nodes[n];
        // To a slow node, it may be the others that seem slow.
        let blames_all = self.nodes.iter().position(|node| node.slow) == Some(n);
        let peers = self.nodes.iter().take(16).filter(|peer| peer.member.id != me);
        Report {
            shared_groups: Vec::new(),
            clients: node.clients,
            bytes: Default::default(),
            waits: Vec::new(),
            member: node.member.clone(),
            zone: node.zone.clone(),
            kafka: None,
            versions: Versions { oldest: tidelog_protocol::Version::FOURTH, ..Versions::OF_THIS_BUILD },
            lagging,
            boot: node.boot,
            clock: Timestamp(self.now.wall.0 + node.clock_ahead_ms),
            map_index: self.map.index(),
            disk_full: node.disk_full,
            disk_filling: node.disk_filling || node.disk_full,
            stopping: false,
            overloaded: node.overloaded,
            lateness: Default::default(),
            busy_percent: node.busy_percent,
            sync_time: node.sync_time,
            capacity: Capacity {
                records_per_s: 20_000.0,
                key_table_share: 0.0,
                free_bytes: node.free_bytes,
                used_bytes: node.used_bytes,
            },
            led,
            lacking: node.lacking.iter().copied().take(MAX_LACKING).collect(),
            lacking_count: node.lacking.len(),
            no_room_for: node.lacking.iter().copied().filter(|_| node.is_cramped).collect(),
            unchecked: 0,
            recovering: node.recovering.clone(),
            commit_waits: Vec::new(),
            slow_peers: peers.filter(|peer| peer.slow || blames_all).map(|peer| peer.member.id).collect(),
            quick_peers: Vec::new(),
            delay_in_zone: Some(node.delay_in_zone),
            writers: 0,
            lost_peers: Vec::new(),
            remains: Vec::new(),
            uploads: Vec::new(),
            sizes: self.sizes(me),
            rounds: self.round_progress(),
            store_error: None,
            bad_objects: Vec::new(),
            unreadable: Vec::new(),
            groups_led: groups.filter(|(_, voters)| n == 0 && self.has_majority(voters)).collect(),
        }
    }

    /// The partition's report, if `me` leads it or can take over from a leader that is down.
    fn lead(&mut self, me: NodeId, id: PartitionId) -> Option<PartitionReport> {
        let (&Partition { range, start, .. }, leader) = (self.parent(id)?, self.groups[&id].leader);
        if leader != me && self.node(leader).up {
            return None;
        }
        let group = self.groups.get_mut(&id)?;
        let interval = self.now.instant - group.reported_at;
        let (records, sample) = self.traffic.draw(range, interval, &mut self.random);
        *group = Group { leader: me, records: group.records + records, reported_at: self.now.instant };
        Some(PartitionReport {
            partition: id,
            term: 1,
            next_offset: start + group.records,
            total_bytes: group.records * self.traffic.record_bytes,
            records,
            bytes: records * self.traffic.record_bytes,
            interval,
            sample,
            producers: 0,
            key_table_fullness: 0.0,
            has_refused_keys: false,
            has_ignored_key_seqs: false,
            crowds_a_node: false,
            is_beyond_repair: false,
        })
    }
}
