//! Nodes die, restart, lose their disks, fill up, slow down, join and leave.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_control::{Order, Policy};
use tidelog_protocol::wire::{AdminChange, AdminRequest, NodeStatus, Nonce, Refusal};
use tidelog_protocol::{HashFunction, LogId, NodeId, StreamSettings};

use crate::cluster::{Cluster, STREAM, Tally};

/// A cluster under load, with 24 open partitions and `depth` generations of sealed ones.
fn busy(nodes: usize, depth: usize) -> Cluster {
    let mut cluster = Cluster::with_stream(nodes, 24, StreamSettings::default(), 1);
    cluster.traffic.records_per_s = 4800.0;
    cluster.run(1);
    while cluster.tally.rolls < 24 * depth {
        cluster.make_history(1);
    }
    cluster.run(10);
    assert!(cluster.is_healthy());
    cluster.tally = Tally::default();
    cluster
}

fn open_on(cluster: &Cluster, n: usize) -> usize {
    cluster.open().iter().filter(|open| open.replicas.contains(&cluster.nodes[n].member.id)).count()
}

fn status_of(cluster: &mut Cluster, n: usize) -> NodeStatus {
    cluster.status().nodes.into_iter().find(|node| node.member == cluster.nodes[n].member).unwrap()
}

fn is_member(cluster: &Cluster, node: NodeId) -> bool {
    cluster.map.voters().contains(&node)
        || cluster.map.coordinator_shards().iter().flatten().any(|it| *it == node)
}

#[test]
fn partitions_span_the_zones_and_load_and_leaders_are_even() {
    let mut cluster = busy(9, 3);
    for open in cluster.open() {
        let mut zones: Vec<_> = open.replicas.iter().map(|id| &cluster.map.node(*id).unwrap().zone).collect();
        zones.sort();
        assert_eq!(zones, ["zone0", "zone1", "zone2"]);
    }
    let nodes = cluster.status().nodes;
    assert!(
        nodes.iter().all(|it| (7..=9).contains(&it.open_replicas) && (1..=4).contains(&it.leads)),
        "{nodes:?}"
    );
    cluster.run(300);
    assert_eq!(cluster.tally, Tally::default());
}

#[test]
fn replicas_never_share_a_machine_even_while_one_of_three_is_lost() {
    let mut cluster = Cluster::bootstrap(9, 1);
    for (n, node) in cluster.nodes.iter_mut().enumerate().skip(3) {
        node.member.address = format!("node{}:{}", n % 3, 7000 + n).as_str().into();
    }
    cluster.nodes.iter_mut().for_each(|node| node.zone.clear());
    cluster.run(5);
    cluster.create(24, StreamSettings::default()).unwrap();
    cluster.traffic.records_per_s = 4800.0;
    cluster.make_history(1);
    let assert_apart = |cluster: &Cluster| {
        let groups = cluster.map.coordinator_shards().iter().cloned().chain([cluster.map.voters().to_vec()]);
        for nodes in cluster.open().iter().map(|open| open.replicas.clone()).chain(groups) {
            let machines: BTreeSet<_> = nodes.iter().map(|id| (id.0 - 1) % 3).collect();
            assert_eq!(machines.len(), 3, "{nodes:?}");
        }
    };

    cluster.nodes[1].up = false;
    cluster.run_until(120, |cluster| open_on(cluster, 1) == 0 && !is_member(cluster, NodeId(2)));
    cluster.run_until(120, Cluster::is_healthy);
    assert_apart(&cluster);

    (cluster.nodes[4].up, cluster.nodes[7].up, cluster.tally) = (false, false, Tally::default());
    cluster.run(120);
    assert_apart(&cluster);
    assert_eq!(Tally { transfers: 0, ..cluster.tally }, Tally::default());
}

/// Found by the audit: `journal/bugs/balance-ignored-machines.md`.
#[test]
fn a_replica_that_moves_for_balance_does_not_join_another_on_its_machine() {
    let mut cluster = Cluster::bootstrap(3, 1);
    cluster.nodes.iter_mut().for_each(|node| node.zone.clear());
    cluster.run(5);
    cluster.create(24, StreamSettings::default()).unwrap();
    cluster.traffic.records_per_s = 4800.0;
    for n in 3..6 {
        cluster.add_node();
        cluster.nodes[n].member.address = format!("node{}:{}", n % 3, 7000 + n).as_str().into();
        cluster.nodes[n].zone.clear();
    }
    cluster.run_until(120, |cluster| {
        for open in cluster.open() {
            let machines: BTreeSet<_> = open.replicas.iter().map(|id| (id.0 - 1) % 3).collect();
            assert_eq!(machines.len(), 3, "{:?}", open.replicas);
        }
        (3..6).all(|n| open_on(cluster, n) >= 8)
    });
}

/// Six nodes on three machines, with sealed files, and some nodes down until those are due to move.
fn three_machines_with_long_down(down: &[usize]) -> Cluster {
    let mut cluster = Cluster::bootstrap(6, 1);
    for (n, node) in cluster.nodes.iter_mut().enumerate().skip(3) {
        node.member.address = format!("node{}:{}", n % 3, 7000 + n).as_str().into();
    }
    cluster.run(5);
    cluster.create(8, StreamSettings::default()).unwrap();
    cluster.traffic.records_per_s = 1600.0;
    cluster.make_history(2);
    cluster.run(1);
    cluster.copying_stalls = true;
    down.iter().for_each(|n| cluster.nodes[*n].up = false);
    cluster.run(40);
    cluster
}

#[test]
fn the_first_node_of_a_machine_to_return_is_not_given_the_files_of_the_next() {
    let mut cluster = three_machines_with_long_down(&[1, 4]);
    cluster.restart(1);
    cluster.run(1);
    let first: BTreeSet<_> = cluster.map.placed_on(NodeId(2)).collect();
    assert_eq!(cluster.map.placed_on(NodeId(5)).find(|id| first.contains(id)), None);
}

#[test]
fn two_copies_on_one_machine_do_not_stand_in_for_a_holder_that_is_down() {
    let mut cluster = three_machines_with_long_down(&[1]);
    (cluster.nodes[2].up, cluster.nodes[5].up) = (false, false);
    cluster.run(4);
    cluster.restart(1);
    cluster.copying_stalls = false;
    cluster.run(5);
    let on_machine = |n: u64| -> BTreeSet<_> {
        [n, n + 3].into_iter().flat_map(|id| cluster.map.placed_on(NodeId(id))).collect()
    };
    assert_eq!(on_machine(3), on_machine(1));
}

#[test]
fn a_short_restart_moves_no_data_and_the_node_gets_its_leaders_back() {
    let mut cluster = busy(4, 3);
    cluster.nodes[1].up = false;
    assert!(!cluster.is_healthy(), "a node that has only just died must not pass for healthy");
    cluster.run(8);
    cluster.restart(1);
    cluster.run(20);
    assert_eq!(Tally { transfers: 0, ..cluster.tally }, Tally::default());
    assert!(cluster.is_healthy() && status_of(&mut cluster, 1).leads >= 4);
}

/// Too few nodes are overloaded for the whole cluster to count as that.
#[test]
fn no_leader_is_moved_back_while_one_replica_is_overloaded_and_another_is_away() {
    for is_overloaded in [false, true] {
        let mut cluster = busy(3, 0);
        (0..2).for_each(|_| cluster.add_node());
        cluster.nodes[3..].iter_mut().for_each(|it| it.disk_full = true);
        cluster.run(20);
        (cluster.nodes[0].overloaded, cluster.nodes[2].up) = (is_overloaded, false);
        cluster.run(3);
        let to = cluster.nodes[0].member.id;
        for open in cluster.open() {
            cluster.obey(Order::TransferLeader { log: open.id.into(), from: to, to });
        }
        cluster.tally = Tally::default();
        cluster.run(6);
        assert_eq!(cluster.tally.transfers == 0, is_overloaded);
    }
}

#[test]
fn the_map_names_a_silent_node_through_an_election_and_until_it_reports() {
    let mut cluster = busy(5, 1);
    let id = cluster.nodes[3].member.id;
    cluster.nodes[3].up = false;
    cluster.run_until(3, |cluster| cluster.map.silent().iter().eq([&id]));
    cluster.fail_over();
    cluster.run(1);
    assert!(cluster.map.silent().iter().eq([&id]));
    cluster.restart(3);
    cluster.run_until(2, |cluster| cluster.map.silent().is_empty());
}

#[test]
fn a_node_that_returns_without_a_restart_has_been_there_for_the_shortest_time() {
    let mut cluster = busy(5, 1);
    let senior = cluster.map.nodes().min_by_key(|it| cluster.map.present_since(it)).unwrap().member.id;
    let place = cluster.nodes.iter().position(|it| it.member.id == senior).unwrap();
    cluster.nodes[place].up = false;
    cluster.run_until(3, |cluster| !cluster.map.silent().is_empty());
    let index = cluster.map.index();
    cluster.nodes[place].up = true;
    cluster.run_until(2, |cluster| cluster.map.silent().is_empty());
    let newcomers = cluster.map.nodes().filter(|it| cluster.map.present_since(it) >= index);
    assert!(newcomers.map(|it| it.member.id).eq([senior]));
}

#[test]
fn a_node_that_ceases_to_be_slow_has_been_there_for_the_shortest_time() {
    let cluster = busy(5, 1);
    let mut map = cluster.map.clone();
    let senior = map.nodes().min_by_key(|it| map.present_since(it)).unwrap().member.id;
    for slow in [[senior].into(), [].into()] {
        map.apply(map.log_index() + 1, &tidelog_control::Change::Slow(slow));
    }
    assert_eq!(map.nodes().max_by_key(|it| map.present_since(it)).unwrap().member.id, senior);
}

#[test]
fn a_dead_node_loses_its_open_partitions_and_memberships_and_later_its_files() {
    let mut cluster = busy(5, 10);
    cluster.nodes[1].up = false;
    cluster.run_until(15, |cluster| open_on(cluster, 1) == 0 && !is_member(cluster, NodeId(2)));
    assert_eq!(cluster.tally.copies, 0);
    cluster.run_until(25, Cluster::is_healthy);
    assert_eq!(cluster.fewest_copies(), Some(3));
}

#[test]
fn files_that_do_not_fit_on_their_new_holder_go_to_another() {
    let mut cluster = busy(3, 2);
    cluster.add_node();
    (cluster.nodes[1].up, cluster.nodes[3].is_cramped) = (false, true);
    cluster.run(60);
    assert!(cluster.status().problems.iter().any(|problem| problem.contains("has no room for")));
    cluster.add_node();
    cluster.run_until(60, Cluster::is_healthy);
    assert_eq!(cluster.fewest_copies(), Some(3));
}

#[test]
fn no_roll_is_tried_without_a_better_node_or_without_a_majority() {
    let mut cluster = busy(3, 2);
    cluster.nodes[1].up = false;
    cluster.run(120);
    cluster.nodes[2].up = false;
    cluster.run(5);
    cluster.add_node();
    cluster.run(120);
    assert_eq!((cluster.tally.rolls, cluster.tally.rollbacks, cluster.map.intents().len()), (0, 0, 0));
    cluster.restart(2);
    cluster.run_until(30, Cluster::is_healthy);
}

#[test]
fn a_wiped_node_is_refilled_at_once_and_its_old_self_forgotten() {
    let mut cluster = busy(3, 200);
    let stale = cluster.report(1);
    cluster.wipe(1);
    let seconds = cluster.run_until(30, Cluster::is_healthy);
    println!("healthy after {seconds} s: {:?}", cluster.tally);
    assert_eq!(cluster.fewest_copies(), Some(3));
    cluster.run(2);
    assert!(cluster.map.node(NodeId(2)).is_none());

    cluster.nodes[3].up = false;
    cluster.run(5);
    cluster.deliver(stale);
    cluster.run(1);
    assert!(cluster.map.node(NodeId(2)).is_none() && !cluster.map.node(NodeId(4)).unwrap().superseded);
}

#[test]
fn a_superseded_node_that_is_restored_from_a_backup_is_taken_back() {
    let mut cluster = busy(3, 2);
    cluster.wipe(1);
    cluster.run(20);
    cluster.nodes[3].up = false;
    cluster.restart(1);
    cluster.run(1);
    cluster.run_until(30, Cluster::is_healthy);
    assert_eq!(open_on(&cluster, 1), 24);
}

#[test]
fn a_draining_node_keeps_each_file_until_the_new_holder_has_it() {
    let mut cluster = busy(4, 5);
    let address = cluster.nodes[1].member.address.clone();
    cluster.copying_stalls = true;
    cluster.change(AdminChange::Drain(address)).unwrap();
    for _ in 0..3 {
        cluster.run(10);
        cluster.fail_over();
        assert!(cluster.fewest_copies() == Some(3) && !status_of(&mut cluster, 1).drained);
    }
    cluster.copying_stalls = false;
    cluster.run_until(10, |cluster| status_of(cluster, 1).drained);
    cluster.nodes[1].up = false;
    assert!(cluster.is_healthy() && cluster.fewest_copies() == Some(3) && !is_member(&cluster, NodeId(2)));

    let another = cluster.nodes[2].member.address.clone();
    assert!(matches!(cluster.change(AdminChange::Drain(another)), Err(Refusal::Invalid(_))));
}

#[test]
fn a_drained_node_is_given_nothing_whatever_becomes_of_the_others() {
    let mut cluster = busy(5, 1);
    for n in [3, 4] {
        cluster.change(AdminChange::Drain(cluster.nodes[n].member.address.clone())).unwrap();
        cluster.run_until(20, |cluster| status_of(cluster, n).drained);
    }
    for (is_up, is_full) in [(true, true), (false, false)] {
        (cluster.nodes[2].up, cluster.nodes[2].disk_full) = (is_up, is_full);
        cluster.run(3);
        cluster.make_history(1);
        assert_eq!([3, 4].map(|n| open_on(&cluster, n)), [0, 0]);
    }
}

#[test]
fn a_node_is_not_drained_while_a_plan_that_names_it_is_on_its_way() {
    let mut cluster = Cluster::bootstrap(4, 1);
    cluster.run(10);
    let spare = (0..4).find(|n| !is_member(&cluster, cluster.nodes[*n].member.id)).unwrap();
    let drain = AdminChange::Drain(cluster.nodes[spare].member.address.clone());
    let (name, hash, settings) = (STREAM.into(), HashFunction::Xxh3, StreamSettings::default());
    cluster.send(AdminRequest::Change(Nonce(1), drain, None));
    let create = AdminChange::CreateStream { name, partitions: 8, hash, settings };
    cluster.send(AdminRequest::Change(Nonce(2), create, None));
    let status = cluster.status_after_one_commit();
    assert!(status.nodes.iter().any(|it| it.draining) && !status.nodes.iter().any(|it| it.drained));
}

#[test]
fn an_address_is_not_drained_once_a_new_node_is_running_there() {
    let mut cluster = busy(4, 1);
    cluster.change(AdminChange::Drain(cluster.nodes[3].member.address.clone())).unwrap();
    cluster.run_until(20, |cluster| status_of(cluster, 3).drained);
    cluster.wipe(3);
    cluster.run(1);
    assert!(!status_of(&mut cluster, 3).drained);
}

#[test]
fn new_nodes_take_load_within_seconds_and_then_all_is_still() {
    let mut cluster = busy(3, 1);
    (0..3).for_each(|_| cluster.add_node());
    cluster.run_until(8, |cluster| (3..6).all(|n| open_on(cluster, n) >= 9));
    cluster.run(30);
    cluster.tally = Tally::default();
    cluster.run(300);
    assert_eq!(cluster.tally, Tally::default());
}

#[test]
fn a_full_node_is_emptied_of_open_partitions_until_it_has_room() {
    let mut cluster = busy(6, 1);
    cluster.nodes[1].disk_full = true;
    cluster.run_until(3, |cluster| open_on(cluster, 1) == 0);
    cluster.nodes[1].disk_full = false;
    cluster.run_until(10, |cluster| open_on(cluster, 1) >= 6);
}

#[test]
fn a_slow_node_is_quarantined_and_the_peers_that_it_blames_are_not() {
    let mut cluster = busy(6, 1);
    let before = open_on(&cluster, 1);
    cluster.nodes[1].slow = true;
    cluster.run_until(5, |cluster| open_on(cluster, 1) == 0);
    assert_eq!(cluster.tally.rolls, before);
    cluster.nodes[1].slow = false;
    cluster.run(50);
    assert_eq!(open_on(&cluster, 1), 0);
    cluster.run_until(30, |cluster| open_on(cluster, 1) > 0);
}

#[test]
fn a_slow_node_is_better_than_none() {
    let mut cluster = busy(4, 2);
    cluster.nodes[3].slow = true;
    cluster.run(10);
    cluster.nodes[1].up = false;
    cluster.run_until(40, Cluster::is_healthy);
    assert_eq!((open_on(&cluster, 3), cluster.fewest_copies()), (24, Some(3)));
}

#[test]
fn a_zone_that_is_far_away_keeps_its_replicas_and_loses_its_leads() {
    let mut cluster = busy(6, 1);
    (cluster.nodes[1].slow, cluster.nodes[4].slow) = (true, true);
    let leads = leads_by_zone(&mut cluster)[1];
    cluster.run(30);
    assert_eq!(cluster.tally, Tally { transfers: cluster.tally.transfers.min(12), ..Tally::default() });
    assert!(leads > 0 && leads_by_zone(&mut cluster)[1] == 0 && cluster.map.slow().is_empty());
}

#[test]
fn only_a_replica_that_is_wanted_has_to_catch_up() {
    let mut cluster = busy(4, 0);
    cluster.nodes[3].recovering = vec![LogId::CoordinatorShard(0)];
    assert!(cluster.is_healthy());
    cluster.nodes[2].recovering = vec![LogId::CoordinatorShard(0)];
    assert!(!cluster.is_healthy());
}

#[test]
fn a_cluster_of_one_grows_into_three_voters_and_three_replicas() {
    let mut cluster = Cluster::with_stream(1, 2, StreamSettings { replicas: 1, ..Default::default() }, 1);
    cluster.add_node();
    cluster.run(20);
    assert_eq!(cluster.map.voters().len(), 1);
    cluster.add_node();
    cluster.run(20);
    cluster.change(AdminChange::ConfigureStream(STREAM.into(), StreamSettings::default())).unwrap();
    cluster.run_until(10, Cluster::is_healthy);
    assert!(cluster.map.voters().len() == 3 && cluster.open().iter().all(|open| open.replicas.len() == 3));
}

#[test]
fn a_busy_cluster_rolls_off_a_lost_zone_a_few_partitions_at_a_time() {
    for (records_per_s, is_spread) in [(1000.0, false), (120_000.0, true)] {
        let mut cluster = busy(9, 0);
        cluster.traffic.records_per_s = records_per_s;
        [2, 5, 8].into_iter().for_each(|n| cluster.nodes[n].up = false);
        cluster.run_until(20, |cluster| cluster.tally.rolls > 0);
        cluster.run(2);
        assert_eq!(cluster.tally.rolls < 12, is_spread);
        cluster.run_until(6, |cluster| [2, 5, 8].iter().all(|n| open_on(cluster, *n) == 0));
    }
}

#[test]
fn a_node_that_is_slow_for_a_while_after_its_start_is_not_quarantined() {
    let mut cluster = busy(6, 1);
    cluster.nodes[1].up = false;
    cluster.run(1);
    cluster.restart(1);
    cluster.nodes[1].slow = true;
    cluster.run(8);
    assert!(cluster.map.slow().is_empty() && cluster.tally.rolls == 0);
    cluster.run_until(5, |cluster| open_on(cluster, 1) == 0);
}

/// `journal/bugs/a-full-cluster-kept-a-bad-disk.md`
#[test]
fn a_cluster_that_has_found_itself_full_still_empties_a_node_with_a_bad_disk() {
    let mut cluster = busy(15, 0);
    for n in 3..7 {
        cluster.nodes[n].slow = true;
        cluster.run(3);
        cluster.nodes[n].slow = false;
        cluster.run(3);
    }
    cluster.nodes[8].slow = true;
    cluster.run(5);
    assert!(cluster.map.slow().is_empty() && open_on(&cluster, 8) > 0);
    cluster.nodes[8].sync_time = std::time::Duration::from_millis(300);
    cluster.run_until(5, |cluster| open_on(cluster, 8) == 0);
}

/// `journal/bugs/a-lost-zone-filled-one-loop.md`
#[test]
fn a_busy_cluster_that_has_lost_a_third_of_its_nodes_uses_all_the_rest() {
    for (busy_percent, quarantined) in [(30, 2), (75, 0)] {
        let mut cluster = busy(12, 0);
        cluster.nodes[3].slow = true;
        cluster.run(3);
        assert_eq!(cluster.map.slow().len(), 1);
        cluster.nodes[3].slow = false;
        cluster.nodes.iter_mut().for_each(|node| node.busy_percent = busy_percent);
        cluster.nodes.iter_mut().skip(2).step_by(3).for_each(|node| node.up = false);
        cluster.run(3);
        cluster.nodes[6].slow = true;
        cluster.run(5);
        assert_eq!(cluster.map.slow().len(), quarantined);
    }
}

#[test]
fn the_busiest_node_is_emptied_only_if_the_others_have_room_for_its_work() {
    for (others_percent, has_room) in [(40, true), (60, false)] {
        let mut cluster = busy(3, 0);
        cluster.nodes.iter_mut().for_each(|node| node.busy_percent = others_percent);
        let busiest = &mut cluster.nodes[1];
        (busiest.slow, busiest.overloaded, busiest.busy_percent) = (true, true, 99);
        cluster.run(10);
        assert_eq!(cluster.map.slow().len(), usize::from(has_room));
    }
}

fn leads_by_zone(cluster: &mut Cluster) -> [usize; 3] {
    let mut leads = [0; 3];
    (0..cluster.nodes.len()).for_each(|n| leads[n % 3] += status_of(cluster, n).leads as usize);
    leads
}

#[test]
fn the_leader_zones_lead_while_they_have_time() {
    let mut cluster = busy(6, 0);
    cluster.fail_over_to(Policy { leader_zones: vec!["zone1".into()], ..Policy::default() });
    cluster.run_until(10, |cluster| leads_by_zone(cluster) == [0, 24, 0]);
    cluster.make_history(1);
    assert_eq!(leads_by_zone(&mut cluster), [0, 24, 0]);
    for (busy_percent, has_all) in [(90, false), (70, false), (50, true)] {
        [1, 4].into_iter().for_each(|n| cluster.nodes[n].busy_percent = busy_percent);
        cluster.run(10);
        assert_eq!(leads_by_zone(&mut cluster)[1] == 24, has_all, "at {busy_percent}%");
    }
}

#[test]
fn a_sick_zone_is_quarantined_with_its_replicas_unless_the_others_are_full() {
    let mut cluster = busy(6, 0);
    for n in [1, 4] {
        (cluster.nodes[n].slow, cluster.nodes[n].delay_in_zone) = (true, Duration::from_millis(200));
    }
    cluster.run(5);
    assert_eq!((cluster.map.slow().len(), leads_by_zone(&mut cluster)[1], cluster.tally.rolls), (2, 0, 0));
    cluster.make_history(1);
    assert_eq!((open_on(&cluster, 1) + open_on(&cluster, 4), leads_by_zone(&mut cluster)[1]), (24, 0));
    [0, 2, 3, 5].into_iter().for_each(|n| cluster.nodes[n].busy_percent = 95);
    cluster.run(5);
    for _ in 0..90 {
        assert!(cluster.map.slow().is_empty());
        cluster.run(1);
    }
}

#[test]
fn a_sick_zone_that_recovers_has_lost_no_replica() {
    let mut cluster = busy(6, 0);
    for n in [1, 4] {
        (cluster.nodes[n].slow, cluster.nodes[n].delay_in_zone) = (true, Duration::from_millis(200));
    }
    cluster.run(5);
    (cluster.nodes[1].slow, cluster.nodes[4].slow) = (false, false);
    cluster.run_until(70, |cluster| leads_by_zone(cluster)[1] >= 4);
    assert_eq!(cluster.tally.rolls, 0);
}

#[test]
fn a_full_cluster_takes_back_a_node_that_is_quick_again_and_not_one_with_a_bad_disk() {
    for (busy_percent, sync_ms, stays_out) in [(70, 1, true), (90, 1, false), (90, 300, true)] {
        let mut cluster = busy(9, 0);
        cluster.nodes[3].slow = true;
        cluster.run(3);
        assert_eq!(cluster.map.slow().len(), 1);
        cluster.nodes.iter_mut().for_each(|node| node.busy_percent = busy_percent);
        let idle = &mut cluster.nodes[3];
        (idle.slow, idle.busy_percent, idle.sync_time) = (false, 5, Duration::from_millis(sync_ms));
        cluster.run(4);
        assert_eq!(!cluster.map.slow().is_empty(), stays_out, "at {busy_percent}% and {sync_ms} ms");
    }
}

fn set_busy(cluster: &mut Cluster, percent: u8) {
    cluster.nodes.iter_mut().for_each(|node| node.busy_percent = percent);
}

/// `journal/bugs/a-stolen-machine-halved-the-cluster.md`
#[test]
fn a_slow_node_in_a_busy_cluster_loses_its_leads_and_keeps_its_replicas_until_there_is_time() {
    let mut cluster = busy(9, 0);
    set_busy(&mut cluster, 75);
    cluster.nodes[3].slow = true;
    cluster.run(30);
    assert_eq!((cluster.map.slow().len(), status_of(&mut cluster, 3).leads, cluster.tally.rolls), (1, 0, 0));
    set_busy(&mut cluster, 40);
    cluster.run_until(15, |cluster| open_on(cluster, 3) == 0);
}

/// If another replica were lost, writes would wait for all of that node's lag.
#[test]
fn a_busy_cluster_rolls_partitions_off_a_slow_node_one_at_a_time_until_it_keeps_up() {
    let mut cluster = busy(9, 0);
    set_busy(&mut cluster, 75);
    (cluster.nodes[3].slow, cluster.nodes[3].lags) = (true, true);
    cluster.run_until(10, |cluster| open_on(cluster, 3) <= 5);
    cluster.nodes[3].lags = false;
    cluster.run(30);
    assert!((3..=5).contains(&open_on(&cluster, 3)), "{:?}", cluster.tally);
}

#[test]
fn a_busy_cluster_rolls_the_partitions_whose_commits_wait_for_a_slow_node() {
    let mut cluster = busy(9, 0);
    set_busy(&mut cluster, 75);
    let mut shared = cluster.open()[0].replicas.clone();
    shared.retain(|id| *id != cluster.nodes[0].member.id);
    shared.truncate(2);
    let with_both = |cluster: &Cluster| {
        cluster.open().iter().filter(|it| shared.iter().all(|id| it.replicas.contains(id))).count()
    };
    let before = with_both(&cluster);
    for node in &mut cluster.nodes {
        (node.slow, node.up) = (node.member.id == shared[0], node.member.id != shared[1]);
    }
    cluster.run(8);
    assert_eq!((with_both(&cluster), cluster.tally.rolls), (0, before));
}

#[test]
fn a_node_that_is_slow_now_and_then_is_released_early_only_once_and_is_not_filled() {
    let mut cluster = busy(9, 0);
    cluster.nodes[3].slow = true;
    cluster.run_until(5, |cluster| open_on(cluster, 3) == 0);
    set_busy(&mut cluster, 90);
    let (rolls, mut quarantined) = (cluster.tally.rolls, vec![1]);
    for is_slow in [false, true].repeat(5) {
        let node = &mut cluster.nodes[3];
        (node.slow, node.sync_time) = (is_slow, Duration::from_millis(if is_slow { 300 } else { 1 }));
        cluster.run(6);
        quarantined.push(cluster.map.slow().len());
    }
    quarantined.dedup();
    assert_eq!((quarantined, cluster.tally.rolls), (vec![1, 0, 1], rolls));
}

#[test]
fn a_busy_cluster_fills_a_new_node_at_once_and_one_that_was_slow_a_roll_at_a_time() {
    let rolls_at_first = |is_new| {
        let mut cluster = busy(6, 0);
        cluster.run(20);
        if is_new {
            cluster.add_node();
        } else {
            cluster.nodes[3].slow = true;
            cluster.run_until(5, |cluster| open_on(cluster, 3) == 0);
            cluster.nodes[3].slow = false;
        }
        set_busy(&mut cluster, 75);
        cluster.tally = Tally::default();
        cluster.run_until(90, |cluster| cluster.tally.rolls > 0);
        let at_first = cluster.tally.rolls;
        cluster.run_until(30, |cluster| open_on(cluster, if is_new { 6 } else { 3 }) >= 4);
        at_first
    };
    assert!(rolls_at_first(true) > 1 && rolls_at_first(false) == 1);
}

#[test]
fn full_loops_are_repaired_slowly_but_surely() {
    let mut cluster = busy(9, 0);
    cluster.nodes.iter_mut().for_each(|node| node.busy_percent = 95);
    [2, 5, 8].into_iter().for_each(|n| cluster.nodes[n].up = false);
    assert!(cluster.run_until(40, |cluster| cluster.tally.rolls > 0) >= 30.0);
    cluster.run(20);
    assert!((4..8).contains(&cluster.tally.rolls), "{:?}", cluster.tally);
    cluster.nodes.iter_mut().for_each(|node| node.busy_percent = 50);
    cluster.run_until(4, |cluster| [2, 5, 8].iter().all(|n| open_on(cluster, *n) == 0));
}

/// `journal/bugs/a-returning-node-was-kept-idle.md`
#[test]
fn a_wiped_node_is_refilled_though_the_other_loops_are_full() {
    let mut cluster = busy(6, 1);
    cluster.nodes.iter_mut().for_each(|node| (node.busy_percent, node.overloaded) = (95, true));
    cluster.wipe(1);
    cluster.run_until(30, Cluster::is_healthy);
}

#[test]
fn a_node_that_is_back_from_a_short_outage_has_time_to_catch_up() {
    let mut cluster = busy(6, 0);
    cluster.nodes[3].up = false;
    cluster.run(4);
    (cluster.nodes[3].up, cluster.nodes[3].slow, cluster.nodes[3].busy_percent) = (true, true, 100);
    let seconds = cluster.run_until(10, |cluster| !cluster.map.slow().is_empty());
    assert!(seconds >= 4.0, "it is quarantined after {seconds} s");
}
