//! What administrators ask for is done once, or refused with a reason.

use tidelog_protocol::wire::{
    AdminChange, AdminRequest, AdminResponse, Nonce, Refusal, Reshard, ReshardOutcome,
};
use tidelog_protocol::{
    Credential, CredentialId, Grant, HashFunction, KeyHash, PartitionId, Right, StreamSettings,
};

use crate::cluster::{Cluster, STREAM};

fn reshard(nonce: u64, reshard: Reshard) -> AdminRequest {
    AdminRequest::Change(Nonce(nonce), AdminChange::Reshard(STREAM.into(), reshard), None)
}

fn split(id: u64) -> Reshard {
    Reshard::Split(PartitionId(id), None)
}

fn done(children: &[u64]) -> Result<AdminResponse, Refusal> {
    Ok(AdminResponse::Resharded(ReshardOutcome::Done(children.iter().copied().map(PartitionId).collect())))
}

#[track_caller]
fn assert_refused(answer: Result<AdminResponse, Refusal>, reason: &str) {
    let refusal = answer.unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

#[test]
fn a_stream_that_is_asked_for_straight_after_init_is_spread_over_every_node() {
    for seed in 0..10 {
        let mut cluster = Cluster::bootstrap(9, seed);
        assert_eq!(cluster.create(9, StreamSettings::default()), Ok(AdminResponse::Done));
        assert!(cluster.nodes.iter().all(|node| cluster.map.placed_on(node.member.id).count() == 3));
    }
}

#[test]
fn nonsense_is_refused_with_advice() {
    let mut cluster = Cluster::bootstrap(1, 1);
    let single = StreamSettings { replicas: 1, ..Default::default() };
    assert_refused(cluster.create(4, StreamSettings::default()), "pass --replicas 1");
    assert_refused(cluster.create(0, single.clone()), "1 to 16384 partitions");
    let (name, hash) = ("a b".into(), HashFunction::Xxh3);
    let misnamed = AdminChange::CreateStream { name, partitions: 1, hash, settings: single.clone() };
    assert_refused(cluster.change(misnamed), "letters, digits");
    cluster.create(4, single.clone()).unwrap();
    assert_refused(cluster.create(4, single), "already exists");

    assert_refused(cluster.ask(reshard(1, Reshard::Merge(PartitionId(1), PartitionId(3)))), "not neighbours");
    assert_refused(cluster.ask(reshard(2, Reshard::Merge(PartitionId(1), PartitionId(1)))), "not neighbours");
    assert_refused(cluster.ask(reshard(3, Reshard::Split(PartitionId(1), Some(KeyHash(0))))), "no hashes");
    assert_refused(cluster.ask(reshard(4, split(99))), "no partition 99");
    assert_eq!(cluster.ask(reshard(5, split(1))), done(&[5, 6]));
    assert_refused(cluster.ask(reshard(6, split(1))), "sealed, and its keys went on to 5 and 6");
}

#[test]
fn a_request_that_is_repeated_gets_its_first_answer_even_from_the_next_controller() {
    let mut cluster = Cluster::with_stream(3, 2, StreamSettings::default(), 1);
    let merge = reshard(2, Reshard::Merge(PartitionId(2), PartitionId(1)));
    cluster.send(reshard(1, Reshard::Roll(PartitionId(1))));
    let rival = cluster.send(merge.clone());
    assert_refused(cluster.receive(rival), "already being resharded");
    cluster.fail_over();
    assert_eq!(cluster.ask(reshard(1, Reshard::Roll(PartitionId(1)))), done(&[3]));
    assert_refused(cluster.ask(merge), "already being resharded");
    assert_eq!(cluster.tally.rolls, 1);
}

#[test]
fn a_reshard_whose_children_die_is_rolled_back_and_the_parent_can_go_again() {
    let mut cluster = Cluster::with_stream(9, 1, StreamSettings::default(), 1);
    let call = cluster.send(reshard(1, split(1)));
    cluster.step();
    let parent = cluster.open().remove(0);
    cluster.nodes.iter_mut().for_each(|node| node.up = parent.replicas.contains(&node.member.id));
    assert_eq!(cluster.receive(call), Ok(AdminResponse::Resharded(ReshardOutcome::RolledBack)));
    assert_eq!(cluster.ask(reshard(2, split(1))), done(&[4, 5]));
}

#[test]
fn a_late_change_leaves_the_next_stream_of_that_name_alone() {
    let mut cluster = Cluster::with_stream(3, 1, StreamSettings::default(), 1);
    let (name, first) = (|| STREAM.to_string(), cluster.map.stream_named(STREAM).unwrap().clone());
    let deletion = AdminChange::DeleteThisStream(name(), first.id);
    cluster.change(deletion.clone()).unwrap();
    let (hash, settings) = (first.hash, first.settings);
    cluster.change(AdminChange::CreateStream { name: name(), partitions: 1, hash, settings }).unwrap();
    let register = tidelog_protocol::KinesisChange::RegisterConsumer("billing".into());
    for late in [deletion, AdminChange::KinesisOfThisStream(name(), first.id, register)] {
        assert_refused(cluster.change(late), "no stream `vans`");
    }
}

#[test]
fn deleting_a_stream_ends_its_intents() {
    let mut cluster = Cluster::with_stream(3, 1, StreamSettings::default(), 1);
    let call = cluster.send(reshard(1, split(1)));
    cluster.change(AdminChange::DeleteStream(STREAM.into())).unwrap();
    assert_refused(cluster.receive(call), "no stream `vans`");
    assert!(cluster.nodes.iter().all(|node| cluster.map.placed_on(node.member.id).count() == 0));
}

#[test]
fn a_description_names_the_leaders_of_children_that_have_only_just_opened() {
    let mut cluster = Cluster::with_stream(3, 1, StreamSettings::default(), 1);
    cluster.ask(reshard(1, split(1))).unwrap();
    let answer = cluster.ask(AdminRequest::Describe { stream: STREAM.into(), lineage: true });
    let Ok(AdminResponse::Description(description)) = answer else { panic!("{answer:?}") };
    let led: Vec<_> = description.partitions.iter().map(|status| status.leader.is_some()).collect();
    assert_eq!((description.epoch, led), (2, vec![false, true, true]));
}

#[test]
fn a_revoked_credential_changes_nothing_even_through_a_node_that_has_not_heard() {
    let mut cluster = Cluster::bootstrap(3, 1);
    let issue = |id| {
        let grants = vec![Grant { right: Right::Admin, stream: None }];
        AdminChange::Issue(Credential::new(CredentialId(id), "ops", grants))
    };
    let by_first = |nonce, change| AdminRequest::Change(Nonce(nonce), change, Some(CredentialId::FIRST));
    cluster.ask(by_first(1, issue(1))).unwrap();

    // The revocation is still on its way through the log when the controller takes the next request.
    cluster.send(by_first(2, AdminChange::Revoke(CredentialId::FIRST)));
    assert_eq!(cluster.ask(by_first(3, issue(2))), Err(Refusal::revoked()));
    assert_eq!(cluster.map.credential(CredentialId(2)), None);
}

#[test]
fn a_crowd_that_asks_whether_a_node_can_stop_shares_its_answers() {
    let mut cluster = Cluster::with_stream(4, 4, StreamSettings::default(), 1);
    cluster.run_until(60, Cluster::is_healthy);
    let question = AdminRequest::SafeToStop(cluster.map.nodes().next().unwrap().member.address.clone());
    let (answers, marks) = tidelog_protocol::marks::watch(|| {
        let calls: Vec<_> = (0..1000).map(|_| cluster.send(question.clone())).collect();
        calls.into_iter().map(|call| cluster.receive(call)).collect::<Vec<_>>()
    });
    assert!(answers.iter().all(|it| *it == Ok(AdminResponse::Obstacles(Vec::new()))));
    assert!(marks["controller worked out whether a node can stop"] < 100, "{marks:?}");
}
