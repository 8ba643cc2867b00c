//! A drain that begins while the voters are changing (`journal/bugs/a-drain-ended-on-an-old-report.md`), or as a lost node returns.

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Response};

use crate::forced_seals::force;
use crate::script::*;

#[test]
fn a_node_is_drained_just_after_it_was_given_a_vote() {
    Scenario::of(5, 1).on_seeds(6).play(|s| {
        let shard = LogId::CoordinatorShard(0);
        let [leader, follower, leaver] = s.members(shard);
        let votes = |world: &World, node| {
            let mut own = world.replicas_on(leader).iter().filter(|it| it.log == shard);
            own.any(|it| it.voters.iter().any(|voter| Some(*voter) == world.id_of(node)))
        };
        let spares: Vec<_> = s.nodes().filter(|it| ![leader, follower, leaver].contains(it)).collect();
        s.change(AdminChange::Drain(Host::Node(leaver).address()));
        s.until("a newcomer votes", |world| spares.iter().any(|spare| votes(world, *spare)));
        let newcomer = s.cast_one(spares.into_iter().filter(|spare| votes(s, *spare)));
        let (address, held) = (Host::Node(newcomer).address(), s.hold(acks(shard)));
        s.change(AdminChange::Drain(address.clone()));
        for _ in 0..40 {
            if let Ok(Ok(Response::Admin(AdminResponse::Status(status)))) =
                s.ask(Request::Admin(AdminRequest::Status))
            {
                let is_drained = status.nodes.iter().any(|it| it.member.address == address && it.drained);
                let is_early = is_drained && votes(s, newcomer);
                s.expect(Promise::Majority, !is_early, "a node is drained while it has a vote");
            }
            s.wait(ms(50));
        }
        s.release(held);
    });
}

#[test]
fn a_lost_node_that_returns_is_not_drained_before_it_warns_of_what_it_sets_aside() {
    Scenario::of(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let [holder] = s.members(P1);
        let (address, alive) =
            (Host::Node(holder).address(), s.cast_one(s.nodes().filter(|it| *it != holder)));
        s.write_through(alive);
        s.save(Van(1));
        s.cut_power(holder);
        force(s, P1);
        s.administer(AdminChange::Drain(address.clone()));
        s.wait(secs(10));
        s.start(holder);
        for _ in 0..200 {
            if let Ok(Ok(Response::Admin(AdminResponse::Status(status)))) =
                s.ask(Request::Admin(AdminRequest::Status))
                && status.nodes.iter().any(|it| it.member.address == address && it.up && it.drained)
            {
                let warns = status.warnings.iter().any(|it| it.contains("set-aside-1"));
                return s.expect(Promise::Saved, warns, "it is drained, and nothing warns of its records");
            }
            s.wait(ms(50));
        }
        s.expect(Promise::Recovery, false, "it is never drained");
    });
}
