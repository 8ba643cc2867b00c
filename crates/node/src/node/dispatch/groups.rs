//! The Raft groups taken together, be they partitions, coordinator shards or the metadata group.

use tidelog_consensus::{Group, Surroundings};
use tidelog_protocol::{LogId, NodeId, marks};

use crate::message::PeerMessage;
use crate::node::Node;
use crate::peers::PeerEvent;

impl Node {
    pub(super) fn on_raft_message(&mut self, from: NodeId, log: LogId, message: tidelog_consensus::Message) {
        let mut has_room = || {
            let bytes = message.blocks().map(|block| block.len()).sum();
            self.admission.may_follow((&self.cx.store).into())
                && crate::admission::has_disk_room_for(&message, log, self.map.map(), &self.cx.store)
                && self.cx.pace.may_follow(bytes, !message.carries_uncommitted(), (&self.cx.store).into())
        };
        if message.carries_records() && !has_room() {
            marks::reached("follower had no room for records");
        } else if message.is_doubted_inquiry()
            && !self.cx.suspicion.may_vouch(&mut self.cx.peers, &mut self.cx.store)
        {
            self.cx.suspicion.hold_inquiry(from, log, message);
        } else if !matches!(log, LogId::Partition(_))
            && let Some(answer) = message.answer_without_replica()
            && self.groups().all(|group| group.id() != log)
        {
            self.cx.peers.post(from, PeerMessage::Raft(log, answer));
        } else if let LogId::Partition(id) = log {
            self.partitions.on_raft_message(from, id, message, &mut self.cx);
        } else {
            match log {
                _ if !message.is_doubted_inquiry() => {}
                LogId::CoordinatorShard(shard) => {
                    self.shards.on_doubted_inquiry(shard, self.map.map(), &mut self.cx)
                }
                _ => self.metadata.on_doubted_inquiry(self.map.map(), &mut self.cx),
            }
            self.with_group(log, |group, around| group.receive(from, message, around));
        }
    }

    pub(in crate::node) fn spread_peer_events(&mut self) {
        while let Some(event @ (PeerEvent::Health(peer) | PeerEvent::Restarted(peer))) =
            self.cx.peers.next_event()
        {
            if matches!(event, PeerEvent::Restarted(_)) {
                self.on_peer_restarted(peer);
            }
            if self.cx.peers.health().is_reachable(peer) {
                self.cx.pace.on_peer_reached(self.cx.now.instant, peer);
            } else {
                self.cx.pace.on_peer_lost(self.cx.now.instant, peer);
                for (entry_node, lost) in self.passed_on.on_peer_lost(self.cx.now.instant, peer) {
                    self.cx.peers.post(entry_node, PeerMessage::LostWrites(lost));
                }
            }
            let tell = |group: &mut Group| {
                if let PeerEvent::Restarted(_) = event {
                    group.on_peer_restarted(peer);
                }
            };
            self.for_each_group(|group| group.peers().any(|node| node == peer), tell);
        }
    }

    /// Has these groups catch up before they vote again.
    pub(in crate::node) fn demote_groups(&mut self, filter: impl Fn(&Group) -> bool) {
        let now = self.cx.now.instant;
        self.for_each_group(filter, |group| group.demote(now));
        self.cx.suspicion.on_demoted(&self.cx.store);
    }

    /// Acts on one group, which is then advanced in the next turn.
    pub(super) fn with_group(&mut self, id: LogId, act: impl FnOnce(&mut Group, &mut Surroundings<'_>)) {
        let group = match id {
            LogId::Partition(id) => self.partitions.group_mut(id),
            LogId::Metadata => self.metadata.group_mut(),
            LogId::CoordinatorShard(shard) => self.shards.group_mut(shard),
            LogId::Map => None,
        };
        if let Some(group) = group {
            act(group, &mut self.cx.around());
        }
    }

    pub(in crate::node) fn for_each_group(
        &mut self,
        filter: impl Fn(&Group) -> bool,
        mut act: impl FnMut(&mut Group),
    ) {
        let chosen: Vec<_> = self.groups().filter(|group| filter(group)).map(Group::id).collect();
        chosen.into_iter().for_each(|id| self.with_group(id, |group, _| act(group)));
    }
}
