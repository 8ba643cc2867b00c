//! A drain that begins while the voters are changing: `journal/bugs/a-drain-ended-on-an-old-report.md`.

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Response};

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
