//! Nodes change their addresses, or advertise another's.

use tidelog_protocol::NodeId;

use crate::script::*;

/// `journal/bugs/nodes-that-moved-together-never-met.md`
#[test]
fn most_nodes_change_their_addresses_at_once() {
    for movers in [2, 3] {
        Scenario::of(3, 2).variant(format!("{movers} move")).play(|s| {
            s.save(Van(1));
            s.wait(secs(3));
            s.nodes().for_each(|node| s.kill(node));
            let nodes: Vec<_> =
                (0..3).map(|node| if node < movers { s.move_machine(node) } else { node }).collect();
            for node in &nodes {
                s.reconfigure(*node, |it| {
                    it.seeds = nodes.iter().map(|it| Host::Node(*it).address()).collect()
                });
                s.start(*node);
            }
            s.connect_operator(None);
            s.write_through(nodes[0]);
            s.save_everywhere();
        });
    }
}

/// Starts a node with an empty folder, and the settings of `original`.
fn join_as(s: &mut Stage, original: usize) -> usize {
    s.join();
    let newcomer = s.nodes().len() - 1;
    s.wipe(newcomer);
    s.reconfigure(newcomer, |config| config.advertise = Host::Node(original).address());
    newcomer
}

fn is_superseded(world: &World, id: Option<NodeId>) -> bool {
    id.and_then(|id| world.map().node(id)).is_none_or(|node| node.superseded)
}

/// `journal/bugs/a-copied-address-evicted-a-running-node.md`
#[test]
fn a_new_node_that_advertises_a_running_nodes_address_stops() {
    Scenario::of(3, 2).reaches("found another node at this address").play(|s| {
        let newcomer = join_as(s, 1);
        s.start(newcomer);
        let has_stopped = s.comes_true(secs(5), |world| !world.is_running(newcomer));
        s.expect(
            Promise::Agreement,
            has_stopped && !is_superseded(s, s.id_of(1)),
            "it takes the other's place",
        );
        s.scrap(newcomer);
    });
}

#[test]
fn a_new_node_that_cannot_reach_the_address_that_it_has_copied_is_kept_out() {
    Scenario::of(3, 2).reaches("found another node at this address").play(|s| {
        let controller = s.leader(METADATA);
        let original = (controller + 1) % 3;
        let (newcomer, id) = (join_as(s, original), s.id_of(original));
        s.cut(&[Host::Node(newcomer)], &[Host::Node(original)]);
        s.start(newcomer);
        let is_evicted = s.comes_true(secs(15), |world| is_superseded(world, id));
        s.expect(Promise::Agreement, !is_evicted, "a node that reports is taken to have lost its disk");
        s.reconnect_all();
        let has_stopped = s.comes_true(secs(10), |world| !world.is_running(newcomer));
        s.expect(Promise::Recovery, has_stopped, "the newcomer never finds out");
        s.scrap(newcomer);
    });
}
