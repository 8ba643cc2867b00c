//! What the simulator's nodes never send, because their links know of a peer's restart first.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tidelog_protocol::{Now, Random};
use tidelog_storage::{MemoryDisk, Options, Store};

use super::*;
use crate::log::Command;
use crate::recovery::inquiry::LogReport;

mod elections;

/// None says anything. It keeps what is sent to them. All are well, unless one has stalled: then all lag.
#[derive(Default)]
struct Quiet(Vec<Message>, Option<NodeId>);

impl Peers for Quiet {
    fn is_sending_snapshot(&self, _: NodeId, _: LogId) -> bool {
        false
    }

    fn is_reachable(&self, _: NodeId) -> bool {
        true
    }

    fn is_slow(&self, _: NodeId) -> bool {
        self.1.is_some()
    }

    fn is_lagging(&self, _: NodeId) -> bool {
        self.1.is_some()
    }

    fn has_stalled(&self, node: NodeId) -> bool {
        self.1 == Some(node)
    }

    fn round_trip(&self, _: NodeId) -> Duration {
        Duration::ZERO
    }

    fn sync_time(&self, _: NodeId) -> Duration {
        Duration::ZERO
    }

    fn send(&mut self, _: NodeId, _: LogId, message: Message) {
        self.0.push(message);
    }
}

#[test]
fn a_heartbeat_that_commits_beyond_the_log_commits_nothing() {
    let random = &mut Random::seed_from_u64(1);
    let store = &mut Store::open(Arc::new(MemoryDisk::new()), Options::TINY, random).unwrap();
    let (leader, voters) = (NodeId(1), [NodeId(1), NodeId(2), store.node()]);
    let mut around = Surroundings {
        now: Now::default(),
        store,
        peers: &mut Quiet::default(),
        misgivings: &mut Default::default(),
        random,
        reluctant: false,
    };
    let mut group = Group::open(LogId::Metadata, &voters, Trust::Fresh, &mut around);

    let heartbeat = Raft::Heartbeat { commit: 7, round: Bytes::new() };
    group.receive(leader, Message(Body::Raft(2, heartbeat)), &mut around);
    group.advance(&mut around, |_| 0);
    assert_eq!((group.leader(), group.applied().index), (Some(leader), 0));
}

/// The first entries of a log, all of one term.
fn append(term: u64, commands: &[Command<'_>]) -> Message {
    let entry =
        |command| raft::eraftpb::Entry { term, context: codec::encode(command).into(), ..Default::default() };
    let entries = commands.iter().map(entry).collect::<Vec<_>>().into();
    let message = raft::eraftpb::Message {
        msg_type: raft::eraftpb::MessageType::MsgAppend,
        entries,
        ..Default::default()
    };
    Message(Body::Raft(term, Raft::from_library(message).unwrap()))
}

#[test]
fn a_backlog_that_is_large_once_unpacked_is_applied_over_many_turns() {
    let random = &mut Random::seed_from_u64(1);
    let store = &mut Store::open(Arc::new(MemoryDisk::new()), Options::TINY, random).unwrap();
    let (leader, voters, now) = (NodeId(1), [NodeId(1), NodeId(2), store.node()], Now::default());
    let (peers, misgivings) = (&mut Quiet::default(), &mut Default::default());
    let around = &mut Surroundings { now, store, peers, misgivings, random, reluctant: false };
    let mut group = Group::open(LogId::Metadata, &voters, Trust::Fresh, around);
    group.receive(leader, append(2, &[0; 6].map(|_| Command::Owner(b"zeros"))), around);
    group.advance(around, |_| 0);
    while around.store.durable() < around.store.written() {
        let mut jobs = Vec::new();
        around.store.take_jobs(&mut jobs).unwrap();
        assert!(!jobs.is_empty());
        jobs.into_iter().for_each(|job| around.store.finish(job.run()).unwrap());
    }
    assert!(group.learn_committed(LogPosition { term: 2, index: 6 }));
    let turns = |mut group: Group, around: &mut Surroundings<'_>| {
        [0; 3].map(|_| {
            group.carry_on(around, |_| 10 << 20);
            (group.applied().index, group.is_replaying(now.instant) && group.wake_at() <= now.instant)
        })
    };
    assert_eq!(turns(group, around), [(2, true), (4, true), (6, false)]);
    let restarted = Group::open(LogId::Metadata, &voters, Trust::Fresh, around);
    assert_eq!(turns(restarted, around), [(2, true), (4, true), (6, false)]);
}

/// The terms of the entries that a replica in doubt passes on to a member with an empty log. It has `stored` one append,
/// and may have taken another in this very turn.
fn tail_passed_on(stored: Message, unstored: Option<Message>) -> Vec<u64> {
    let random = &mut Random::seed_from_u64(1);
    let store = &mut Store::open(Arc::new(MemoryDisk::new()), Options::TINY, random).unwrap();
    let (leader, asker, now) = (NodeId(1), NodeId(2), Now::default());
    let voters = [leader, asker, store.node()];
    let mut around = Surroundings {
        now,
        store,
        peers: &mut Quiet::default(),
        misgivings: &mut Default::default(),
        random,
        reluctant: false,
    };
    let mut group = Group::open(LogId::Metadata, &voters, Trust::Fresh, &mut around);
    group.receive(leader, stored, &mut around);
    group.advance(&mut around, |_| 0);
    unstored.into_iter().for_each(|append| group.receive(leader, append, &mut around));

    group.start_with(Trust::Doubted, now.instant);
    let inquiry = group.inquiry.as_mut().unwrap();
    inquiry.on_answer(asker, LogReport::default(), Footing::Sound);
    let mut peers = Quiet::default();
    group.pass_tail_on(asker, &mut peers);
    let entries = peers.0.into_iter().filter_map(|Message(body)| match body {
        Body::Raft(_, Raft::Append { entries, .. }) => Some(entries),
        _ => None,
    });
    entries.flatten().map(|entry| entry.term).collect()
}

#[test]
fn a_replica_in_doubt_passes_on_no_entry_that_a_leader_has_just_replaced() {
    let stale = || append(2, &[Command::Owner(b"stale")]);
    assert_eq!(tail_passed_on(stale(), None), [2]);
    assert_eq!(tail_passed_on(stale(), Some(append(3, &[Command::Owner(b"new")]))), [0; 0]);
}

#[test]
fn a_replica_in_doubt_passes_on_no_change_of_members() {
    let change =
        |last| Command::Members { next: Membership::of(&[NodeId(1), NodeId(2), NodeId(last)]), committed: 0 };
    assert_eq!(tail_passed_on(append(2, &[Command::Owner(b"first"), change(4), change(5)]), None), [2]);
}
