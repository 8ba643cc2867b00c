//! A map that takes a link far longer to carry than a peer may be silent for.

use tidelog_protocol::StreamSettings;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Conditions;

use crate::script::*;

/// Makes about 2 MB of map, out of tags, and then slows every link to 4 Mbit/s.
fn inflate_the_map(s: &mut Stage) {
    let tags = (0..50).map(|n| (n.to_string(), "x".repeat(500))).collect();
    let settings = StreamSettings { tags, replicas: 1, ..StreamSettings::default() };
    for n in 0..80 {
        let (name, hash, settings) = (format!("ballast-{n}"), Default::default(), settings.clone());
        s.administer(AdminChange::CreateStream { name, partitions: 1, hash, settings });
    }
    s.wait(secs(1));
    s.set_conditions(Conditions { bytes_per_ms: 500, ..Conditions::FAIR });
}

#[test]
fn a_new_node_is_sent_a_large_map_through_lost_connections() {
    Scenario::of(3, 1).reaches("message sent in fragments").play(|s| {
        inflate_the_map(s);
        let index = s.map().index();
        s.join();
        for _ in 0..10 {
            s.wait(secs(2));
            s.break_connection(Host::Node(3), Closing::Reset);
        }
        s.expect(Promise::Recovery, s.map_on(3).is_some_and(|map| map.index() >= index), "it has no map");
    });
}

#[test]
fn a_new_voter_is_sent_a_large_snapshot_while_writes_go_on() {
    Scenario::of(4, 1).reaches("snapshot installed").play(|s| {
        let ([.., leaver], heir) = (s.members::<3>(METADATA), s.outsider(METADATA));
        inflate_the_map(s);
        s.start_traffic();
        s.administer(AdminChange::Drain(Host::Node(leaver).address()));
        let id = s.id_of(heir).expect("it is running");
        let votes = s
            .comes_true(secs(20), |world| world.replicas_of(METADATA).any(|(_, it)| it.voters.contains(&id)));
        s.expect(Promise::Recovery, votes, "the newcomer never gets its vote");
    });
}

/// A write that needs this node's map may have an election to wait for as well.
#[test]
fn a_node_whose_map_stops_arriving_asks_another() {
    Scenario::of(3, 1).play(|s| {
        inflate_the_map(s);
        let index = s.map().index();
        s.join();
        s.wait(secs(1));
        let sent = [0, 1, 2].map(|node| s.count(Mail::about(|_| true).from(node).to(3)));
        s.wait(secs(1));
        let has_map = |world: &World| world.map_on(3).is_some_and(|map| map.index() >= index);
        s.assume(!has_map(s));
        let sender = (0..3).max_by_key(|node| sent[*node].get()).expect("there are three");
        s.cut(&[Host::Node(sender)], &[Host::Node(3)]);
        s.set_conditions(Conditions::FAIR);
        let is_in_time = s.comes_true(secs(2), has_map);
        s.expect(Promise::Recovery, is_in_time, "nobody else is asked for the map");
    });
}

/// Partitions roll to shed the producers that have gone, and with no store or retention each stays in the map.
#[test]
#[should_panic(expected = "history alone takes more than the memory")]
fn known_issue_history_with_neither_a_store_nor_a_retention_outgrows_the_memory() {
    const MEMORY_BYTES: usize = 200_000;
    let scenario = Scenario::of(3, 2)
        .with_nodes(|node| (node.control.memory_bytes, node.control.max_producers) = (MEMORY_BYTES, 2));
    scenario.on_seeds(1).play(|s| {
        let (producer, voter) = (s.write_through(0), s.map().voters()[0]);
        for _ in 0..400 {
            s.save_everywhere();
            s.restart_gateway(producer.gateway);
            s.wait(secs(1));
            let fits = s.map().history_bytes_on(voter) <= MEMORY_BYTES;
            s.expect(Promise::Overload, fits, "history alone takes more than the memory");
        }
    });
}
