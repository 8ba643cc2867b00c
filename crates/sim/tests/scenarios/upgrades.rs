//! A later release beside this one, switching a new version on, and knowing when a node may be stopped.

use tidelog_node::Purpose;
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, CallId, Request, Response};
use tidelog_protocol::{Version, Versions};

use crate::script::*;

const OLD: Versions = Versions::OF_THIS_BUILD;
const NEW: Versions = Versions { newest: Version(OLD.newest.0 + 1), ..OLD };
const UNSUPPORTED: &str = "cluster is at a version that this build does not speak";

fn cluster_of(nodes: usize, build: Versions) -> Scenario {
    Scenario::of(nodes, 2).with_nodes(|config| config.storage.versions = build)
}

#[track_caller]
pub fn start_with(s: &mut Stage, node: usize, build: Versions) {
    s.reconfigure(node, |config| config.storage.versions = build);
    s.start(node);
}

/// As an operator would.
#[track_caller]
fn restart_with(s: &mut Stage, node: usize, build: Versions) {
    let is_safe = (0..20).any(|_| obstacles(s, node).is_empty());
    s.expect(Promise::Recovery, is_safe, format_args!("n{node} is never safe to stop"));
    s.shut_down(node);
    s.until("it stops", |world| !world.is_running(node));
    start_with(s, node, build);
}

#[track_caller]
fn restart_all_with(s: &mut Stage, build: Versions) {
    s.nodes().for_each(|node| restart_with(s, node, build));
    s.until_healthy();
}

#[track_caller]
fn answer(s: &mut Stage, call: CallId) -> Option<Response> {
    s.until("the operator is answered", |world| world.reply(call).is_some());
    s.reply(call).cloned()?.ok()
}

#[track_caller]
fn obstacles(s: &mut Stage, node: usize) -> Vec<String> {
    let call = s.call(Request::Admin(AdminRequest::SafeToStop(Host::Node(node).address())));
    let Some(Response::Admin(AdminResponse::Obstacles(all))) = answer(s, call) else {
        panic!("no such node")
    };
    all
}

#[track_caller]
fn upgrades(s: &mut Stage, version: Version) -> bool {
    let call = s.change(AdminChange::Upgrade(version));
    answer(s, call).is_some()
}

#[track_caller]
fn expect_all_at(s: &mut Stage, version: Version) {
    let are_there =
        |world: &World| world.nodes().all(|n| world.node(n).is_some_and(|it| it.version() == version));
    let holds = s.comes_true(secs(2), are_there);
    s.expect(Promise::Agreement, holds, format_args!("some node does not run at version {version}"));
}

#[track_caller]
pub fn expect_to_stop(s: &mut Stage, node: usize) {
    let has_stopped = s.comes_true(secs(3), |world| !world.is_running(node));
    s.expect(Promise::Agreement, has_stopped, format_args!("n{node} runs a build that is too old"));
}

#[track_caller]
fn expect_unsafe(s: &mut Stage, node: usize, why: &str) {
    let found = obstacles(s, node);
    let is_told = found.iter().any(|obstacle| obstacle.contains(why));
    s.expect(
        Promise::Majority,
        is_told,
        format_args!("nothing `{why}` in the way of stopping n{node}: {found:?}"),
    );
}

#[test]
fn nodes_go_forward_and_back_under_load_until_the_new_version_is_switched_on() {
    cluster_of(3, OLD).on_seeds(1).reaches("writes were sent without a return address").play(|s| {
        s.start_traffic();
        for build in [NEW, OLD, NEW] {
            restart_all_with(s, build);
            expect_all_at(s, OLD.newest);
        }
        assert!(upgrades(s, NEW.newest));
        expect_all_at(s, NEW.newest);
        restart_with(s, 0, NEW);
        let goes_back = upgrades(s, OLD.newest);
        s.expect(Promise::Agreement, !goes_back, "the cluster version fell");
    });
}

#[test]
fn a_version_is_not_switched_on_while_one_node_runs_an_old_build() {
    cluster_of(4, OLD).play(|s| {
        (0..3).for_each(|node| restart_with(s, node, NEW));
        s.until_healthy();
        let is_upgraded = upgrades(s, NEW.newest);
        s.expect(Promise::Agreement, !is_upgraded, "n3 was left behind");
    });
}

#[test]
fn a_version_is_not_switched_on_while_a_node_is_down() {
    cluster_of(3, OLD).play(|s| {
        restart_all_with(s, NEW);
        s.kill(2);
        s.wait(secs(4));
        let is_upgraded = upgrades(s, NEW.newest);
        s.expect(Promise::Agreement, !is_upgraded, "n2 was left behind");
        start_with(s, 2, OLD);
    });
}

#[test]
fn an_old_build_refuses_a_folder_that_has_run_at_the_new_version() {
    cluster_of(3, OLD).play(|s| {
        restart_all_with(s, NEW);
        assert!(upgrades(s, NEW.newest));
        s.wait(secs(1));
        s.cut_power(2);
        start_with(s, 2, OLD);
        s.expect(Promise::Agreement, !s.is_running(2), "the old build opened the folder");
        start_with(s, 2, NEW);
    });
}

#[test]
fn a_node_that_missed_the_switch_follows_it_or_stops() {
    cluster_of(3, OLD).reaches(UNSUPPORTED).play(|s| {
        restart_all_with(s, NEW);
        let [_, missing, _] = s.members(METADATA);
        s.start_traffic();
        s.kill(missing);
        assert!(upgrades(s, NEW.newest));
        s.wait(secs(1));
        // Neither the map nor the metadata group's log tells it.
        let trap = s.hold(Mail::about(|_| true).to(missing));
        start_with(s, missing, OLD);
        expect_to_stop(s, missing);
        s.lift(trap);
        start_with(s, missing, NEW);
        expect_all_at(s, NEW.newest);
    });
}

#[test]
fn a_node_whose_rollback_is_overtaken_by_the_switch_stops_before_it_reads_a_new_format() {
    cluster_of(4, OLD).reaches(UNSUPPORTED).play(|s| {
        restart_all_with(s, NEW);
        let late = s.outsider(METADATA);
        s.start_traffic();
        // Its links are made before the switch, and neither its report nor the map gets through.
        let traps = [s.hold(Mail::about(|_| true).from(late)), s.hold(map_news().to(late))];
        s.kill(late);
        start_with(s, late, OLD);
        s.wait(ms(300));
        s.assume(s.map().nodes().all(|node| node.versions == NEW));
        assert!(upgrades(s, NEW.newest));
        let has_stopped = s.comes_true(ms(200), |world| !world.is_running(late));
        s.expect(Promise::Agreement, has_stopped, "the old build reads on");
        traps.into_iter().for_each(|trap| s.lift(trap));
        start_with(s, late, NEW);
    });
}

#[test]
fn an_empty_node_with_an_old_build_does_not_join() {
    Scenario::of(3, 1).with_nodes(|config| config.storage.versions = NEW).reaches(UNSUPPORTED).play(|s| {
        expect_all_at(s, NEW.newest);
        s.kill(2);
        s.wipe(2);
        start_with(s, 2, OLD);
        expect_to_stop(s, 2);
        start_with(s, 2, NEW);
    });
}

#[test]
fn a_node_is_not_safe_to_stop_just_after_another_has_died() {
    Scenario::of(3, 1).play(|s| {
        let [_, dead, next] = s.members(METADATA);
        s.connect_operator(Some(next));
        assert_eq!(obstacles(s, next), [""; 0]);
        s.cut_power(dead);
        s.wait(ms(10));
        expect_unsafe(s, next, "is down");
    });
}

/// Nodes report less often in a large cluster, so the controller holds the question for longer than a client waits
/// for a node that says nothing.
#[test]
fn an_operator_waits_for_a_large_clusters_reports() {
    Scenario::of(72, 1).in_zones(3).play(|s| {
        let [_, dead, next] = s.members(P1);
        let is_in_touch =
            s.connected_to(Host::Operator).any(|node| node != dead) && s.leader_of(METADATA) != Some(dead);
        s.cut_power(dead);
        let call = s.call(Request::Admin(AdminRequest::SafeToStop(Host::Node(next).address())));
        let dials = s.dials_of(Host::Operator);
        let is_answered = s.comes_true(secs(5), |world| world.reply(call).is_some());
        s.expect(Promise::Recovery, is_answered, "safe-to-stop is never answered");
        let has_left = s.dials_of(Host::Operator) != dials;
        s.expect(Promise::Recovery, !(is_in_touch && has_left), "it leaves a node that is in touch");
    });
}

/// `tidelog node drain` polls the status. While no voters meet, a client gives up leaving the nodes that say that they
/// are cut off. The one that it is at then answers from its own map after a second, which is soon enough for some.
#[test]
fn an_operator_who_polls_the_status_leaves_a_node_that_is_cut_off() {
    let poll = |s: &mut Stage| {
        s.wait(ms(500));
        let call = s.call(Request::Admin(AdminRequest::Status));
        s.comes_true(secs(5), |world| world.reply(call).is_some());
        matches!(s.reply(call), Some(Ok(Response::Admin(AdminResponse::Status(it)))) if it.leader.is_some())
    };
    Scenario::of(5, 1).play(|s| {
        for node in s.nodes() {
            let hosts: Vec<_> = s.nodes().map(Host::Node).collect();
            s.cut(&hosts, &hosts);
            (0..4).for_each(|_| _ = poll(s));
            let others: Vec<_> = hosts.into_iter().filter(|other| *other != Host::Node(node)).collect();
            s.reconnect(&others, &others);
            s.wait(secs(4));
            let is_current = (0..3).any(|_| poll(s));
            s.expect(Promise::Recovery, is_current, "the status stays out of date");
            s.reconnect_all();
            s.wait(secs(3));
        }
    });
}

#[test]
fn a_node_is_not_safe_to_stop_while_another_is_behind() {
    Scenario::of(3, 1).play(|s| {
        let [_, behind, next] = s.members(P1);
        s.start_traffic();
        s.hold(raft(P1).to(behind));
        s.wait(secs(1));
        expect_unsafe(s, next, "is behind its leader");
        assert_eq!(obstacles(s, behind), [""; 0]);
    });
}

#[test]
fn a_node_is_not_safe_to_stop_until_the_last_one_may_vote_again() {
    Scenario::of(3, 1).play(|s| {
        let [_, restarted, next] = s.members(P1);
        s.hold(raft_to(Purpose::Inquiry, P1).to(restarted));
        restart_with(s, restarted, Versions::OF_THIS_BUILD);
        s.wait(secs(2));
        expect_unsafe(s, next, "is catching up");
    });
}

#[test]
fn the_only_holder_of_a_sealed_partition_is_not_safe_to_stop() {
    Scenario::of(3, 1).with_stream(|settings| settings.replicas = 1).play(|s| {
        let [holder] = s.members(P1);
        expect_unsafe(s, holder, "has only 1 replica");
        s.rolled(P1);
        s.wait(secs(2));
        expect_unsafe(s, holder, "partition 1 has no other good copy");
    });
}
