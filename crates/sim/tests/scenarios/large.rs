//! What only a large cluster does: `journal/a-thousand-nodes.md` and `journal/packets.md`.

use crate::script::*;

/// It has relays, as a cluster of hundreds would.
fn with_relays(partitions: u32) -> Scenario {
    Scenario::of(72, partitions).in_zones(3).reaches("request went through a relay")
}

/// Gateways whose entry nodes have had the time to choose their relays.
fn settled_fleet(s: &mut Stage) -> Fleet {
    let mut fleet = Fleet::start(s, 24, 2);
    s.wait(secs(1));
    fleet.round(s);
    fleet
}

#[test]
fn writes_go_through_relays_while_their_partitions_reshard() {
    with_relays(2).play(|s| {
        let mut fleet = settled_fleet(s);
        let split = s.split(P1);
        for _ in 0..8 {
            fleet.send(s);
            s.wait(ms(15));
        }
        s.succeeds(&split);
        fleet.round_within(s, secs(1));
    });
}

#[test]
fn a_third_of_the_relays_are_cut_off_with_writes_in_their_hands() {
    with_relays(8).play(|s| {
        let mut fleet = settled_fleet(s);
        let (zone, rest): (Vec<_>, Vec<_>) = s.nodes().partition(|node| node % 3 == 2);
        let hosts = |nodes: Vec<usize>| nodes.into_iter().map(Host::Node).collect::<Vec<_>>();
        fleet.send(s);
        s.wait(ms(15));
        s.cut(&hosts(zone), &hosts(rest));
        fleet.round_within(s, secs(5));
    });
}

#[test]
fn gateways_that_share_three_seeds_are_spread_evenly() {
    Scenario::of(24, 1).in_zones(3).play(|s| {
        Fleet::start(s, 24 * 8, 0);
        let entry_nodes: Vec<_> = s.clients().flat_map(|client| s.connected_to(client)).collect();
        // The seeds keep the shares of all three between them.
        let most = (3..24).map(|node| entry_nodes.iter().filter(|it| **it == node).count()).max();
        s.expect(Promise::Sanity, most <= Some(10), format_args!("one node has {most:?}, and the mean is 8"));
    });
}

#[test]
fn writes_that_trickle_in_through_many_entry_nodes_share_entries() {
    Scenario::of(18, 1).play(|s| {
        let leader = s.leader(P1);
        let producers: Vec<_> = s
            .nodes()
            .flat_map(|entry_node| s.add_gateway(&[STREAM], Default::default(), Some(entry_node)))
            .collect();
        s.wait(secs(1));
        let answers = s.count(acks(P1).to(leader));
        for (producer, van) in producers.iter().cycle().zip(0..200) {
            s.write(*producer, Van(van), None);
            s.wait(ms(1));
        }
        s.until("all are saved", |world| world.unanswered().next().is_none());
        let count = answers.get();
        s.expect(
            Promise::Sanity,
            count < 70,
            format_args!("followers answered {count} times for 200 writes"),
        );
    });
}
