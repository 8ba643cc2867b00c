//! Clients keep to their zones. See `journal/clients-in-their-zones.md`.

use tidelog_protocol::wire::{AdminRequest, AdminResponse, Request, Response};

use crate::script::*;

const ZONES: usize = 3;

/// Each gateway's entry node. It first lets the connections close that were only for a look at a node.
fn entry_nodes(s: &mut Stage, fleet: &mut Fleet) -> Vec<usize> {
    s.wait(secs(4));
    fleet.round(s);
    fleet.gateways().map(|gateway| s.connected_to(gateway).next().unwrap()).collect()
}

fn are_all_at_home(entry_nodes: &[usize]) -> bool {
    entry_nodes.iter().enumerate().all(|(gateway, node)| gateway % ZONES == node % ZONES)
}

/// Gateway `n` is given zone `n % ZONES`.
fn fleet_in_zones(s: &mut Stage, gateways: usize) -> Fleet {
    s.configure_clients(&[0, 1, 2], &[0, 1, 2].map(Some));
    Fleet::start(s, gateways, 1)
}

#[test]
fn clients_are_spread_evenly_over_the_nodes_of_their_zones() {
    Scenario::of(9, 2).in_zones(ZONES).play(|s| {
        let mut fleet = fleet_in_zones(s, 90);
        let entry_nodes = entry_nodes(s, &mut fleet);
        let is_even = |node| (7..=13).contains(&entry_nodes.iter().filter(|it| **it == node).count());
        assert!(are_all_at_home(&entry_nodes) && s.nodes().all(is_even), "{entry_nodes:?}");
        assert!(fleet.gateways().all(|gateway| s.dials_of(gateway) <= 2));
    });
}

#[test]
fn clients_leave_a_lost_zone_at_once_and_return_once_it_is_back() {
    Scenario::of(6, 2).in_zones(ZONES).reaches("client returned to its zone").play(|s| {
        let mut fleet = fleet_in_zones(s, 9);
        [1, 4].into_iter().for_each(|node| s.kill_silently(node));
        fleet.round_within(s, secs(3));
        [1, 4].into_iter().for_each(|node| s.start(node));
        fleet.send_for(s, secs(20));
        assert!(are_all_at_home(&entry_nodes(s, &mut fleet)));
    });
}

#[test]
fn a_zone_that_only_the_client_cannot_reach_holds_up_no_later_write() {
    Scenario::of(6, 2).in_zones(ZONES).play(|s| {
        let mut fleet = fleet_in_zones(s, 1);
        s.cut(&Vec::from_iter(fleet.gateways()), &[Host::Node(0), Host::Node(3)]);
        fleet.round_within(s, secs(3));
        let writes = fleet.send_for(s, secs(30));
        fleet.round(s);
        let longest = writes.iter().map(|write| s.wait_of(*write).unwrap()).max();
        assert!(longest < Some(ms(300)), "{longest:?}");
    });
}

#[test]
fn a_zone_that_no_node_has_is_as_good_as_none() {
    Scenario::of(6, 2).in_zones(ZONES).play(|s| {
        s.configure_clients(&[0], &[Some(7)]);
        let mut fleet = Fleet::start(s, 36, 1);
        let entry_nodes = entry_nodes(s, &mut fleet);
        assert!(s.nodes().all(|node| entry_nodes.contains(&node)), "{entry_nodes:?}");
    });
}

#[test]
fn an_address_for_each_zone_is_enough_even_if_the_zones_start_one_after_another() {
    Scenario::of(6, 2).in_zones(ZONES).play(|s| {
        let mut fleet = Fleet::start(s, 0, 0);
        for zone in 0..ZONES {
            s.configure_clients(&[zone], &[]);
            fleet.add(s, 30);
        }
        for _ in 0..8 {
            entry_nodes(s, &mut fleet);
        }
        let entry_nodes = entry_nodes(s, &mut fleet);
        assert!(entry_nodes.iter().enumerate().all(|(n, node)| n / 30 == node % ZONES), "{entry_nodes:?}");
    });
}

#[test]
fn clients_that_all_dial_one_address_do_not_crowd_its_zone_even_after_its_return() {
    Scenario::of(6, 2).in_zones(ZONES).play(|s| {
        s.configure_clients(&[0], &[]);
        let mut fleet = Fleet::start(s, 120, 0);
        for round in 0..14 {
            match round {
                5 => [0, 3].into_iter().for_each(|node| s.kill(node)),
                6 => [0, 3].into_iter().for_each(|node| s.start(node)),
                _ => {}
            }
            let there = entry_nodes(s, &mut fleet).iter().filter(|node| *node % ZONES == 0).count();
            assert!(there <= 60, "it has {there} in round {round}");
        }
    });
}

fn brokers(nodes: usize) -> Scenario {
    Scenario::of(nodes, 1).in_zones(ZONES).with_nodes(|node| node.kafka = Some("kafka:1".into()))
}

fn zone_of_kafka_client(s: &mut Stage, node: usize, client: u64) -> String {
    s.connect_operator(Some(node));
    let Ok(Ok(Response::KafkaZone(Some(zone)))) = s.ask(Request::KafkaZone(client)) else {
        panic!("node {node} gives no zone");
    };
    s.connect_operator(None);
    zone
}

#[test]
fn every_node_gives_a_kafka_client_the_zone_that_it_first_dialled_though_that_is_lost() {
    brokers(9).play(|s| {
        for client in 0..3 {
            assert_eq!(zone_of_kafka_client(s, 4, client), "zone-1");
        }
        s.nodes().for_each(|node| assert_eq!(zone_of_kafka_client(s, node, 0), "zone-1"));
        [1, 4, 7].into_iter().for_each(|node| s.kill_silently(node));
        [0, 5, 6].into_iter().for_each(|node| assert_eq!(zone_of_kafka_client(s, node, 1), "zone-1"));
        assert_eq!(zone_of_kafka_client(s, 0, 3), "zone-0");
        [1, 4, 7].into_iter().for_each(|node| s.start(node));
        s.until_healthy();
        s.nodes().for_each(|node| assert_eq!(zone_of_kafka_client(s, node, 2), "zone-1"));
        assert_eq!(zone_of_kafka_client(s, 7, 3), "zone-0");
    });
}

#[test]
fn nodes_on_both_sides_of_a_cut_never_give_a_kafka_client_two_zones() {
    for nodes in [3, 9] {
        brokers(nodes).variant(format!("{nodes} nodes")).play(|s| {
            s.connect_operator(Some(0));
            s.cut(&[Host::Node(0)], &Vec::from_iter((1..nodes).map(Host::Node)));
            let alone = s.ask(Request::KafkaZone(7));
            let mut zones = vec![zone_of_kafka_client(s, 1, 7)];
            s.reconnect_all();
            s.until_healthy();
            s.nodes().for_each(|node| zones.push(zone_of_kafka_client(s, node, 7)));
            if let Ok(Ok(Response::KafkaZone(zone))) = alone {
                zones.extend(zone);
            }
            s.expect(
                Promise::Order,
                zones.iter().all(|zone| zone == "zone-1"),
                format_args!("it is in {zones:?}"),
            );
        });
    }
}

#[test]
fn kafka_clients_that_all_dial_one_address_do_not_crowd_its_zone() {
    brokers(6).play(|s| {
        let there = (0..120).filter(|client| zone_of_kafka_client(s, 0, *client) == "zone-0").count();
        assert!((40..=60).contains(&there), "it has {there}");
    });
}

#[test]
fn the_status_warns_if_the_loss_of_a_zone_would_stop_writes() {
    for zones in [2, 3] {
        Scenario::of(3, 2).in_zones(zones).variant(format!("{zones} zones")).play(|s| {
            let Ok(Ok(Response::Admin(AdminResponse::Status(status)))) = s.ask(Request::Admin(AdminRequest::Status)) else {
                panic!("there is no status");
            };
            let warning = "the loss of zone `zone-0` would stop writes to 2 partition(s), and the metadata group: \
                           run nodes in three zones";
            assert_eq!(status.warnings, Vec::from_iter((zones == 2).then_some(warning)));
        });
    }
}
