//! Each way of getting in without the right to.

use std::path::PathBuf;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tidelog_protocol::compression::padded;
use tidelog_protocol::wire::{
    AckStatus, AdminRequest, Batch, Batches, CallId, ClaimStep, ClientFrame, Greeting, GroupChange, GroupKey,
    GroupRequest, NodeFrame, PackedBatches, Refusal, Request, Role, SlotCall, SlotHeader, Subscription,
    SubscriptionId, Tag,
};
use tidelog_protocol::{
    HashFunction, HashRange, Hidden, PartitionId, ProducerId, RangeMap, Record, StreamId, frame,
};
use tidelog_security::{Credentials, NodeIdentity, Proof, Secret};

use crate::support::secured::{Connection, exchange_in_tls, file_of, issue, make_certs, secured};
use crate::support::{Load, Run, TestCluster, eventually, exchange, http_request, noise, tidelog};

fn run_as(cluster: &TestCluster, name: &str, args: &str) -> Run {
    cluster.tidelog(args).env("TIDELOG_CREDENTIALS", file_of(cluster, name))
}

fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write(message, &mut bytes);
    bytes
}

#[test]
fn the_promises_hold_over_tls() {
    let mut cluster = secured(3);
    let mut load = Load::start(&cluster);
    let large = format!("key {}\n", noise(0, 1 << 20)).repeat(8);
    cluster.tidelog("produce other").input(large.clone()).succeeds();
    assert_eq!(cluster.tidelog("consume other --until-end").succeeds().len(), large.len() - 1);
    cluster.reshard(&format!("split s {}", cluster.open()[0]["id"]));
    cluster.kill(0).unwrap();
    load.expect_writes_to_resume();
    cluster.start(0).unwrap();
    load.check(&cluster);
}

#[test]
fn a_credential_gives_its_rights_and_no_others_until_it_is_revoked() {
    let cluster = secured(3);
    let gateway = issue(&cluster, "gateway", "--produce s");
    let billing = issue(&cluster, "billing", "--consume s");
    issue(&cluster, "owner", "--admin s");
    run_as(&cluster, "gateway", "produce s").input("van 1\n").succeeds();
    assert_eq!(run_as(&cluster, "billing", "consume s --until-end --group g").succeeds(), "van\t1");
    run_as(&cluster, "owner", &format!("partition roll s {}", cluster.open()[0]["id"])).succeeds();
    for (name, args) in [
        ("gateway", "produce other"),
        ("gateway", "consume s"),
        ("gateway", "stream delete s"),
        ("billing", "produce s"),
        ("billing", "consume other"),
        ("billing", "group delete s g"),
        ("owner", "stream delete other"),
        ("owner", "credential list"),
        ("owner", "node drain 127.0.0.1:1"),
        ("owner", "node remove 127.0.0.1:1"),
    ] {
        run_as(&cluster, name, args).input("van 2\n").fails(1, "lacks the right");
    }
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "van\t1");

    let tail = run_as(&cluster, "billing", "consume s --json").spawn();
    tail.next_json();
    cluster.tidelog(&format!("credential revoke {}", billing.proof().id)).succeeds();
    assert!(tail.finish().stderr.contains("revoked"));
    cluster.tidelog("credential revoke 0").fails(1, "nobody could administer");

    let secret = gateway.proof().secret.clone();
    let files = cluster
        .nodes()
        .iter()
        .flat_map(|node| node.dir.read_dir().unwrap().map(|it| it.unwrap().path()).chain([node.log_path()]));
    for bytes in files.filter_map(|path| std::fs::read(path).ok()) {
        assert!(!bytes.windows(32).any(|run| run == secret.0 || run == &secret.reveal().as_bytes()[..32]));
    }
}

#[test]
fn a_client_cannot_reach_another_stream_by_naming_its_partition() {
    let cluster = secured(1);
    let ours = issue(&cluster, "ours", "--admin other");
    cluster.tidelog("produce s").input("van private\n").succeeds();
    let partition = PartitionId(cluster.open()[0]["id"].as_u64().unwrap());
    let mut records = Vec::new();
    Record::new(HashFunction::Xxh3.hash(b"van"), b"van", b"forged").encode_into(&mut records);
    let batch = Batch {
        tag: Tag::default(),
        producer: ProducerId(1),
        partition,
        stream: cluster.place_at_end("other").stream,
        epoch: 0,
        first_seq: 0,
        unsettled: 0,
        numbering: tidelog_protocol::wire::BatchNumbering::FRESH,
        records: &records,
        shapes: &[],
    };
    let subscription = Subscription {
        id: SubscriptionId(1),
        partition,
        range: HashRange::ALL,
        from: 0,
        credit: 9999,
        anchor: Default::default(),
        sieve: None,
    };
    let mut connection = Connection::open(&cluster.nodes()[0].listen, &ours).unwrap();
    connection.send(&ClientFrame::Produce([batch].into_iter().collect())).unwrap();
    connection.send(&ClientFrame::Subscribe(subscription)).unwrap();
    let Ok(NodeFrame::Acks(acks)) = connection.receive() else { panic!("no acks came") };
    assert!(format!("{:?}", acks.iter().next()).contains("lacks the right produce:s"));
    assert!(format!("{:?}", connection.receive().unwrap()).contains("Elsewhere"));

    let mut packed = Vec::new();
    assert!(padded::compress_sampled(
        &tidelog_protocol::codec::encode(&Batches::from_iter([batch; 9])),
        &mut Default::default(),
        &mut packed
    ));
    connection.send(&ClientFrame::ProducePacked(PackedBatches(packed.into()))).unwrap();
    let Ok(NodeFrame::Acks(acks)) = connection.receive() else { panic!("no acks came") };
    assert_eq!(acks.iter().filter(|ack| matches!(ack.status, AckStatus::Denied(_))).count(), 9);
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "van\tprivate");
}

#[test]
fn only_the_clusters_administrator_may_tell_a_slot_what_a_read_has_found() {
    use ClaimStep::{Ask, Confirm, Leave, Recall, Reclaim, Take};
    let cluster = secured(1);
    cluster.tidelog("stream create t --slots 2 --partitions 1 --replicas 1").succeeds();
    let (gateway, ops) = (issue(&cluster, "gateway", "--produce t"), issue(&cluster, "ops", "--admin *"));
    run_as(&cluster, "gateway", "produce t").input("van 1\n").succeeds();
    let described = &cluster.tidelog("stream describe t --json").lines()[0];
    let native = Batch {
        tag: Tag::default(),
        producer: ProducerId(1),
        partition: PartitionId(described["partitions"][0]["id"].as_u64().unwrap()),
        stream: cluster.place_at_end("t").stream,
        epoch: 0,
        first_seq: 0,
        unsettled: 0,
        numbering: tidelog_protocol::wire::BatchNumbering::FRESH,
        records: &[],
        shapes: &[],
    };
    let is_denied = |credentials, call: Option<SlotCall>| {
        let batch = Batch {
            numbering: call.map_or(native.numbering, |it| SlotHeader::of_call(0, it).into()),
            ..native
        };
        let mut connection = Connection::open(&cluster.nodes()[0].listen, credentials).unwrap();
        connection.send(&ClientFrame::Produce([batch].into_iter().collect())).unwrap();
        let Ok(NodeFrame::Acks(acks)) = connection.receive() else { panic!("no acks came") };
        acks.iter().any(|ack| matches!(ack.status, AckStatus::Denied(_)))
    };
    for step in [Leave, Recall, Reclaim]
        .map(SlotCall::Claim)
        .into_iter()
        .chain([SlotCall::NoteEnd(1), SlotCall::Revoke(0)])
    {
        assert!(is_denied(&gateway, Some(step)), "a writer may send {step:?}");
        assert!(!is_denied(&ops, Some(step)));
    }
    assert!(!is_denied(&gateway, None));
    assert!([Ask, Take, Confirm].into_iter().all(|step| !is_denied(&gateway, Some(SlotCall::Claim(step)))));
    run_as(&cluster, "ops", "upgrade --to 3").succeeds();
}

#[test]
fn a_new_node_honours_no_credential_until_it_has_the_map() {
    let mut cluster = secured(1);
    issue(&cluster, "ops", "--admin *");
    cluster.tidelog("credential revoke 0").succeeds();
    cluster.add_nodes(1).unwrap();
    cluster.nodes_mut()[1].flags = cluster.nodes()[0].flags.clone();
    cluster.kill(0).unwrap();
    cluster.start(1).unwrap();

    let revoked = Credentials::load(file_of(&cluster, "admin")).unwrap();
    let mut connection =
        eventually("it listens", || Connection::open(&cluster.nodes()[1].listen, &revoked).ok());
    let claim = Request::Admin(AdminRequest::Claim(Hidden([7; 32])));
    connection.send(&ClientFrame::Call(CallId(1), claim)).unwrap();
    assert!(matches!(connection.receive().unwrap(), NodeFrame::Reply(_, Err(Refusal::Unavailable(_)))));
}

#[test]
fn a_stream_that_does_not_exist_has_no_groups_to_change() {
    let cluster = secured(1);
    let mut connection =
        Connection::open(&cluster.nodes()[0].listen, &issue(&cluster, "m", "--monitor")).unwrap();
    let key = GroupKey { stream: StreamId(0), name: "g".into() };
    let create = Request::Group(GroupRequest::Change(key, GroupChange::Create(RangeMap::default())));
    connection.send(&ClientFrame::Call(CallId(1), create)).unwrap();
    assert!(matches!(connection.receive().unwrap(), NodeFrame::Reply(_, Err(Refusal::UnknownStream(_)))));
}

#[test]
fn strangers_are_turned_away() {
    let cluster = secured(1);
    let (listen, admin) =
        (&cluster.nodes()[0].listen, Credentials::load(file_of(&cluster, "admin")).unwrap());
    tidelog(&format!("status --cluster {listen}")).fails(1, "this cluster is secured");

    let guess = Proof { secret: Secret::random(), ..admin.proof().clone() };
    admin.with_proof(guess).save(&file_of(&cluster, "guess")).unwrap();
    run_as(&cluster, "guess", "status").fails(1, "not credentials of this cluster");

    let as_node = framed(&Greeting::from(Role::Node));
    assert!(exchange_in_tls(listen, admin.tls(), &as_node).contains("not credentials of this cluster"));
    let as_admin_and_node = [framed(admin.proof()), as_node.clone()].concat();
    assert!(exchange_in_tls(listen, admin.tls(), &as_admin_and_node).contains("only a node's certificate"));

    let foreign = make_certs(&cluster.folder().join("foreign"));
    eventually("a client distrusts another authority's node", || {
        run_as(&cluster, "foreign/admin", "status --timeout 1")
            .run()
            .stderr
            .contains("do not trust")
            .then_some(())
    });
    // A node of another authority, which is willing to trust ours.
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap();
    let mut intruder = read(foreign.join("node-127.0.0.1.toml"));
    intruder["authority"] = read(file_of(&cluster, "admin"))["authority"].clone();
    std::fs::write(file_of(&cluster, "intruder"), intruder.to_string()).unwrap();
    let intruder = NodeIdentity::load(&file_of(&cluster, "intruder")).unwrap();
    exchange_in_tls(listen, intruder.dialler(), &as_node);
    eventually("the certificate is refused", || {
        cluster.log(0).contains("invalid peer certificate").then_some(())
    });
}

#[test]
fn http_needs_tls_and_for_all_but_health_a_credential() {
    let cluster = secured(1);
    let (http, monitor) = (&cluster.nodes()[0].http, issue(&cluster, "monitor", "--monitor"));
    let basic = |Proof { id, secret }: &Proof| {
        format!("Authorization: Basic {}\r\n", STANDARD.encode(format!("{id}:{}", secret.reveal())))
    };
    let get = |path, headers: &str| exchange_in_tls(http, monitor.tls(), &http_request(path, headers));
    assert!(!exchange(http, &http_request("/healthz", "")).contains("HTTP"));
    assert!(get("/healthz", "").contains(" 200 "));
    assert!(get("/metrics", "").contains(" 401 "));
    assert!(
        get("/metrics", &basic(&Proof { secret: Secret::random(), ..monitor.proof().clone() }))
            .contains(" 401 ")
    );
    assert!(get("/metrics", &basic(monitor.proof())).contains("tidelog_ready 1"));
    run_as(&cluster, "monitor", "stream list").fails(1, "lacks the right");
    cluster.tidelog(&format!("credential revoke {}", monitor.proof().id)).succeeds();
    eventually("it is refused", || get("/metrics", &basic(monitor.proof())).contains(" 401 ").then_some(()));
}

#[test]
fn without_security_a_node_stays_on_loopback_and_out_of_other_sites_reach() {
    let cluster = TestCluster::running(1);
    let dir = cluster.folder().join("exposed");
    for flags in
        ["--listen 0.0.0.0:1 --advertise host:1", "--listen 127.0.0.1:0 --advertise host:1 --http 0.0.0.0:1"]
    {
        tidelog(&format!("node --dir {} {flags}", dir.display())).fails(1, "--insecure");
    }
    let http = &cluster.nodes()[0].http;
    for (headers, status) in [
        (format!("Host: {http}\r\nOrigin: http://{http}\r\n"), " 200 "),
        (format!("Host: {http}\r\nOrigin: https://evil.example\r\n"), " 403 "),
        (format!("Host: {http}\r\nOrigin: null\r\n"), " 403 "),
        ("Host: rebound.example\r\nOrigin: http://rebound.example\r\n".into(), " 403 "),
    ] {
        assert!(exchange(http, &http_request("/metrics", &headers)).contains(status), "{headers}");
    }
}
