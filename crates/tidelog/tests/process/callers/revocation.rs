//! What a credential can still do once it is revoked.

use tidelog_protocol::wire::{AdminRequest, Bootstrap, Refusal, Request, Response, StorePlan};
use tidelog_protocol::{ClusterId, Version};
use tidelog_security::{Credentials, NodeIdentity};

use super::kafka::Kafka;
use super::{ask, is_hang_up};
use crate::support::secured::{Connection, file_of, issue, make_certs, secured};
use crate::support::{TestCluster, eventually, tidelog};

#[test]
fn a_node_whose_seed_is_silent_founds_no_cluster_and_touches_no_store() {
    let mut cluster = secured(1);
    issue(&cluster, "ops", "--admin *");
    cluster.tidelog("credential revoke 0").succeeds();
    cluster.add_nodes(1).unwrap();
    cluster.nodes_mut()[1].flags = cluster.nodes()[0].flags.clone();
    cluster.pause(0).unwrap();
    cluster.start(1).unwrap();

    let (new, revoked) = (&cluster.nodes()[1].listen, Credentials::load(file_of(&cluster, "admin")).unwrap());
    let Ok(Response::Identify(identity)) = ask(new, &revoked, Request::Identify) else {
        panic!("it is nobody")
    };
    let bootstrap = Bootstrap {
        cluster: ClusterId(7),
        voters: vec![identity.member],
        restore_from: None,
        version: Version::FOURTH,
    };
    let url = format!("file://{}", cluster.folder().join("store").display());
    let claim = StorePlan {
        url,
        bootstrap: bootstrap.clone(),
        claim: true,
        restore: Some(tidelog_protocol::wire::RestoreAs::Real.into()),
        nodes: Vec::new(),
        shares: Vec::new(),
    };
    for request in [Request::PrepareStore(claim), Request::Bootstrap(bootstrap)] {
        let answer = ask(new, &revoked, request);
        assert!(matches!(&answer, Err(Refusal::Unavailable(why)) if why.contains("--seeds")), "{answer:?}");
    }
}

/// The last node's seed is new, and so is that one's, whose own is the old node.
#[test]
fn a_node_whose_seeds_lead_to_a_silent_one_founds_no_cluster() {
    let mut cluster = secured(1);
    issue(&cluster, "ops", "--admin *");
    cluster.tidelog("credential revoke 0").succeeds();
    cluster.add_nodes(3).unwrap();
    cluster.pause(0).unwrap();
    let _running = [1, 2, 3].map(|node| {
        cluster.nodes_mut()[node].flags = cluster.nodes()[0].flags.clone();
        let command = cluster.argv(node)[1..].join(" ");
        tidelog(&command.replace(&cluster.seeds(), &cluster.nodes()[node - 1].listen)).spawn()
    });
    for node in &cluster.nodes()[1..] {
        eventually("it listens", || std::net::TcpStream::connect(&node.listen).ok());
    }

    let (new, revoked) =
        (&cluster.nodes()[3].listen.clone(), Credentials::load(file_of(&cluster, "admin")).unwrap());
    let Ok(Response::Identify(identity)) = ask(new, &revoked, Request::Identify) else {
        panic!("it is nobody")
    };
    let (voters, silent) = (vec![identity.member], cluster.nodes()[0].listen.clone());
    let bootstrap = Bootstrap { cluster: ClusterId(7), voters, restore_from: None, version: Version::FOURTH };
    eventually("it names the silent node", || {
        match ask(new, &revoked, Request::Bootstrap(bootstrap.clone())) {
            Err(Refusal::Unavailable(why)) => why.contains(&silent).then_some(()),
            other => panic!("a revoked administrator is answered with {other:?}"),
        }
    });
    cluster.resume(0).unwrap();
    eventually("it joins the real cluster", || {
        match ask(new, &revoked, Request::Bootstrap(bootstrap.clone())) {
            Err(Refusal::Unavailable(why)) if why.contains("--seeds") => None,
            Err(_) => Some(()),
            Ok(_) => panic!("a revoked administrator has founded a cluster"),
        }
    });
}

/// Node 0 founds it alone, so the others are only ever asked as seeds, or as seeds of seeds.
#[test]
fn a_cluster_is_founded_through_a_chain_or_a_ring_of_seeds_once_all_are_running() {
    for last_seed in [4, 2, 0] {
        let mut cluster = TestCluster::planned(5);
        let certs = make_certs(cluster.folder());
        let identity = format!("--identity={}", certs.join("node-127.0.0.1.toml").display());
        cluster.nodes_mut().iter_mut().for_each(|node| node.flags = vec![identity.clone()]);
        cluster.use_credentials(certs.join("admin.toml"));
        let address = |node: usize| &cluster.nodes()[node].listen;
        let start = |node: usize| {
            let seed = address(if node == 4 { last_seed } else { node + 1 });
            tidelog(&cluster.argv(node)[1..].join(" ").replace(&cluster.seeds(), seed)).spawn()
        };
        let init = |flags| cluster.tidelog(&format!("init --cluster {} {flags}", address(0)));
        let _running = [0, 1, 2, 3].map(start);
        eventually("it names the node that is down", || {
            let refused = init("--timeout 3s").run();
            assert_eq!(refused.code, Some(1), "{}", refused.stderr);
            refused.stderr.contains(address(4)).then_some(())
        });
        let _last = start(4);
        init("").succeeds();
    }
}

/// Nothing tells such a node from the first of a new cluster.
#[test]
#[should_panic(expected = "a revoked administrator has founded a cluster")]
fn known_issue_a_node_that_has_no_seed_with_a_cluster_honours_a_revoked_administrator() {
    let old = secured(1);
    issue(&old, "ops", "--admin *");
    old.tidelog("credential revoke 0").succeeds();
    let mut new = TestCluster::planned(1);
    new.nodes_mut()[0].flags = old.nodes()[0].flags.clone();
    new.use_credentials(file_of(&old, "admin"));
    assert!(new.up().is_err(), "a revoked administrator has founded a cluster");
}

#[test]
fn a_silent_connection_is_closed_if_its_credential_is_revoked_or_was_never_issued() {
    let cluster = secured(1);
    let revoked = issue(&cluster, "gone", "--monitor");
    cluster.tidelog(&format!("credential revoke {}", revoked.proof().id)).succeeds();
    let identity = NodeIdentity::load(&cluster.folder().join("node-127.0.0.1.toml")).unwrap();
    for credentials in [revoked, identity.credentials_of("abc".parse().unwrap())] {
        let mut connection = Connection::open(&cluster.nodes()[0].listen, &credentials).unwrap();
        let ending = std::iter::repeat_with(|| connection.receive()).find_map(Result::err).unwrap();
        assert!(is_hang_up(&ending), "{ending}");
    }
}

#[test]
fn a_revocation_closes_kafka_connections() {
    let cluster = secured(1);
    let (revoked, other) = (issue(&cluster, "gone", "--monitor"), issue(&cluster, "kept", "--monitor"));
    let (mut closed, mut kept) = (Kafka::secured(&cluster, &revoked), Kafka::secured(&cluster, &other));
    cluster.tidelog(&format!("credential revoke {}", revoked.proof().id)).succeeds();
    assert!(is_hang_up(&closed.receive().unwrap_err()));
    kept.call(&super::kafka::fetch(&["s"], 1)).unwrap();
}

#[test]
fn a_node_that_reaches_no_other_comes_to_refuse_clients_until_it_does() {
    let mut cluster = secured(3);
    let (address, reader) = (cluster.nodes()[0].listen.clone(), issue(&cluster, "reader", "--consume s"));
    let resolve = || ask(&address, &reader, Request::Resolve("s".into()));
    eventually("the node knows the credential", || resolve().ok());
    let mut idle = Connection::open(&address, &reader).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.pause(node).unwrap());

    let ending = std::iter::repeat_with(|| idle.receive()).find_map(Result::err).unwrap();
    assert!(is_hang_up(&ending), "{ending}");
    assert!(matches!(resolve(), Err(Refusal::Unavailable(why)) if why.contains("reaches no other")));
    assert!(ask(&address, &reader, Request::Admin(AdminRequest::Status)).is_ok());

    cluster.resume(1).unwrap();
    eventually("it serves clients again", || resolve().ok());
}

/// The steps of docs/security.md, "If an identity file is stolen".
#[test]
fn a_new_key_shuts_out_whoever_has_the_old_one() {
    let mut cluster = secured(3);
    let ops = issue(&cluster, "ops", "--admin *");
    cluster.tidelog("produce s").input("van 1\n").succeeds();
    cluster.tidelog("credential revoke 0").succeeds();
    let stolen = NodeIdentity::load(&cluster.folder().join("node-127.0.0.1.toml")).unwrap();

    let (id, certs) = (ops.proof().id, make_certs(&cluster.folder().join("new")));
    tidelog(&format!("certs --dir {} --reissue {id}", certs.display())).succeeds();
    cluster.kill_all().unwrap();
    let flag = format!("--identity={}", certs.join("node-127.0.0.1.toml").display());
    cluster.nodes_mut().iter_mut().for_each(|node| node.flags = vec![flag.clone()]);
    let file = certs.join(format!("credential-{id}.toml"));
    cluster.use_credentials(file.clone());
    cluster.up().unwrap();

    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "van\t1");
    let thief = Credentials::load(file).unwrap().with_proof(stolen.credentials_of(id).proof().clone());
    let answer = ask(&cluster.nodes()[0].listen, &thief, Request::Resolve("s".into()));
    assert!(matches!(answer, Err(Refusal::Denied(_))), "{answer:?}");
}

/// The answer races with the end of the caller's connection.
#[test]
fn a_credential_that_revokes_itself_is_told_that_it_has() {
    let mut cluster = secured(3);
    for name in (0..20).map(|n| format!("ops-{n}")) {
        let (first, own) = (file_of(&cluster, "admin"), file_of(&cluster, &name));
        cluster.use_credentials(first);
        let id = issue(&cluster, &name, "--admin *").proof().id;
        cluster.use_credentials(own);
        assert_eq!(cluster.tidelog(&format!("credential revoke {id}")).succeeds(), format!("Revoked {id}."));
        cluster.tidelog("stream create late").fails(1, "revoked");
    }
}
