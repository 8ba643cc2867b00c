//! A shard's log is applied on the node's one thread, and again at every start. So no short step may be costly.

#![allow(clippy::disallowed_methods, reason = "it tells milliseconds from minutes")]

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidelog_groups::{Command, Coordinator, CoordinatorShard, Order};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::kafka_group::{Action, Join, MemberName, Profile, Rights, Ticket};
use tidelog_protocol::wire::{Call, CallId, Caller, GroupRequest, Shards};
use tidelog_protocol::{BootId, NodeId};

const MEMBERS: usize = 6000;

/// The entry for one join. Each letter is a protocol.
fn join(id: &str, instance: Option<&str>, protocols: &str) -> Command {
    join_in("g", id, instance, protocols)
}

fn join_in(group: &str, id: &str, instance: Option<&str>, protocols: &str) -> Command {
    let profile = Profile {
        client_id: String::new(),
        host: String::new(),
        session_timeout: Duration::from_secs(60),
        rebalance_timeout: Duration::from_secs(60),
        protocols: protocols.chars().map(|name| (name.into(), Bytes::new())).collect(),
    };
    let name = MemberName { id: id.into(), instance: instance.map(Into::into) };
    let join = Join { name, is_new: true, ticket: Ticket::default(), protocol_type: "t".into(), profile };
    let request = GroupRequest::Kafka(group.into(), Rights::All, Action::Join(join).into());

    let (now, empty, mut orders) = (tidelog_protocol::Instant(0), CoordinatorShard::default(), Vec::new());
    let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None };
    let mut coordinator = Coordinator::new(now, &empty, Shards(1));
    coordinator.on_request(now, Call { caller, id: CallId(1) }, request, &mut orders);
    coordinator.turn(now, &empty, |_| Some(tidelog_groups::Partitions { open: 1, all: 1 }), &mut orders);
    let Some(Order::Propose(command)) = orders.pop() else { panic!("nothing was proposed") };
    command
}

/// Only the member that comes last lacks the protocol `p`.
fn large_group() -> CoordinatorShard {
    let mut shard = CoordinatorShard::default();
    shard.apply(1, &join("last", None, "a"));
    (0..MEMBERS).for_each(|n| _ = shard.apply(2, &join(&n.to_string(), None, "abcdefghijklmnop")));
    shard
}

#[test]
fn a_refused_join_does_not_look_at_every_member() {
    let (mut shard, refused, began) = (large_group(), join("new", None, &"p".repeat(16)), Instant::now());
    for index in 3..100_000 {
        shard.apply(index, &refused);
        assert!(began.elapsed() < Duration::from_secs(60), "only {index} joins were refused in a minute");
    }
}

#[test]
fn a_join_that_does_look_at_every_member_brings_a_snapshot_nearer() {
    assert!(large_group().work_of(&join("new", Some("static"), "p")) >= MEMBERS);
}

#[test]
fn so_does_one_that_may_look_at_every_group() {
    let mut shard = CoordinatorShard::default();
    (0..1000).for_each(|n| _ = shard.apply(1, &join_in(&n.to_string(), "a", None, "p")));
    assert!(shard.work_of(&join_in("0", "b", None, "p")) >= 1000);
}
