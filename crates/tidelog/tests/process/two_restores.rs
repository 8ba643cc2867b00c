//! Two restores at once name different sets of the same nodes, and so different clusters. Their steps come in the worst orders.
//!
//! `journal/bugs/two-restores-of-different-nodes.md`

use tidelog_client::machine::bootstrap_for;
use tidelog_client::{Client, ClientOptions, Error};
use tidelog_protocol::wire::{Bootstrap, CutShare, Identity, Nonce, Request, Response, RestoreAs, StorePlan};

use crate::object_store::archiving;
use crate::support::{PATIENCE, TestCluster, eventually};

/// A cluster that is lost with ten records, three empty nodes, and the store's URL.
fn after_a_loss() -> (TestCluster, TestCluster, String) {
    let (mut old, store) = archiving(3, "");
    old.save_numbers(0..10);
    old.roll_all();
    old.until_archived();
    old.kill_all().unwrap();
    let mut new = TestCluster::planned(3);
    (0..3).for_each(|node| new.start(node).unwrap());
    (old, new, format!("file://{}", store.display()))
}

fn ask(nodes: &TestCluster, node: usize, request: Request) -> Result<Response, Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let options = ClientOptions { call_timeout: PATIENCE, ..ClientOptions::default() };
        let client = Client::with_options(&nodes.addresses(), options).unwrap();
        client.admin().only(&nodes.nodes()[node].listen.as_str().into()).call(request).await
    })
}

/// Takes a restore onto the first `count` nodes as far as its claim, and gives that request.
fn replay(nodes: &TestCluster, count: usize, url: &str) -> StorePlan {
    let identify = |node| match ask(nodes, node, Request::Identify) {
        Ok(Response::Identify(identity)) => identity,
        other => panic!("{other:?}"),
    };
    let identities: Vec<Identity> = (0..count).map(identify).collect();
    let plan = StorePlan {
        url: url.into(),
        bootstrap: Bootstrap { restore_from: Some(url.into()), ..bootstrap_for(&identities).unwrap() },
        claim: false,
        restore: Some(RestoreAs::Real.into()),
        nodes: identities.iter().map(Into::into).collect(),
        shares: Vec::new(),
    };
    let all = CutShare { nonce: Nonce(count as u64), index: 0, of: 1, catalogue: None };
    let receipt =
        eventually("it is replayed", || match ask(nodes, 0, Request::ReplayCut(plan.clone(), all)) {
            Ok(Response::ReplayCut(progress)) => progress.is_over.then_some(progress.replayed),
            other => panic!("{other:?}"),
        });
    StorePlan { claim: true, shares: Vec::from_iter(receipt), ..plan }
}

fn claim(nodes: &TestCluster, count: usize, url: &str) -> Bootstrap {
    let plan = replay(nodes, count, url);
    ask(nodes, 0, Request::PrepareStore(plan.clone())).unwrap();
    plan.bootstrap
}

#[track_caller]
fn expect_to_serve(cluster: &TestCluster) {
    cluster.save_numbers(10..20);
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..20));
}

#[test]
fn a_restore_whose_nodes_have_joined_another_does_not_take_that_ones_store() {
    let (_old, new, url) = after_a_loss();
    claim(&new, 3, &url);
    let second = replay(&new, 2, &url);
    new.tidelog(&format!("init --restore {url}")).succeeds();
    let answer = ask(&new, 0, Request::PrepareStore(second));
    assert!(answer.as_ref().is_err_and(|it| it.to_string().contains("in a cluster already")), "{answer:?}");
    expect_to_serve(&new);
}

#[test]
fn a_restore_that_has_the_nodes_and_has_lost_the_store_says_what_to_do() {
    let (_old, new, url) = after_a_loss();
    let (first, second) = (claim(&new, 3, &url), claim(&new, 2, &url));
    (0..3).for_each(|node| _ = ask(&new, node, Request::Bootstrap(first.clone())).unwrap());
    let words = format!("a later restore has taken it from these nodes, for cluster {}", second.cluster);
    new.tidelog(&format!("init --restore {url} --timeout 10")).fails(1, &words);

    let mut fresh = TestCluster::planned(3);
    fresh.up_with(&["--restore".into(), url]).unwrap();
    expect_to_serve(&fresh);
}

#[test]
fn nodes_that_take_the_store_back_from_another_restore_do_not_close() {
    let (_old, new, url) = after_a_loss();
    claim(&new, 3, &url);
    claim(&new, 2, &url);
    new.tidelog(&format!("init --restore {url}")).succeeds();
    expect_to_serve(&new);
}
