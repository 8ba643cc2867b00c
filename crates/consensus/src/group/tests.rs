//! What the simulator's nodes never send, because their links know of a peer's restart first.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tidelog_protocol::{Now, Random};
use tidelog_storage::{MemoryDisk, Options, Store};

use super::*;

/// All are well, and none says anything.
struct Quiet;

impl Peers for Quiet {
    fn is_sending_snapshot(&self, _: NodeId, _: LogId) -> bool {
        false
    }

    fn is_reachable(&self, _: NodeId) -> bool {
        true
    }

    fn is_slow(&self, _: NodeId) -> bool {
        false
    }

    fn is_lagging(&self, _: NodeId) -> bool {
        false
    }

    fn has_stalled(&self, _: NodeId) -> bool {
        false
    }

    fn round_trip(&self, _: NodeId) -> Duration {
        Duration::ZERO
    }

    fn sync_time(&self, _: NodeId) -> Duration {
        Duration::ZERO
    }

    fn send(&mut self, _: NodeId, _: LogId, _: Message) {}
}

#[test]
fn a_heartbeat_that_commits_beyond_the_log_commits_nothing() {
    let random = &mut Random::seed_from_u64(1);
    let store = &mut Store::open(Arc::new(MemoryDisk::new()), Options::TINY, random).unwrap();
    let (leader, voters) = (NodeId(1), [NodeId(1), NodeId(2), store.node()]);
    let mut around = Surroundings {
        now: Now::default(),
        store,
        peers: &mut Quiet,
        misgivings: &mut Default::default(),
        random,
        reluctant: false,
    };
    let mut group = Group::open(LogId::Metadata, &voters, Trust::Fresh, &mut around);

    let heartbeat = Raft::Heartbeat { commit: 7, round: Bytes::new() };
    group.receive(leader, Message(Body::Raft(2, heartbeat)), &mut around);
    group.advance(&mut around, |_| {});
    assert_eq!((group.leader(), group.applied().index), (Some(leader), 0));
}
