//! A native caller has no say in what the audit trail records of it, and a lost node takes none of it.

use tidelog_protocol::wire::{
    AdminChange, AdminRequest, CallId, ClientFrame, NodeFrame, Nonce, Origin, Port, Refusal, Request,
};

use crate::support::secured::{Connection, file_of, issue, secured};

#[test]
fn a_caller_chooses_neither_its_address_nor_its_changes_outcome() {
    let cluster = secured(1);
    cluster.tidelog("stream create payroll --replicas 1").succeeds();
    let tenant = issue(&cluster, "tenant", "--admin payroll");
    let mut connection = Connection::open(&cluster.nodes()[0].listen, &tenant).unwrap();
    let deletion = AdminRequest::Change(Nonce(1), AdminChange::DeleteStream("payroll".into()), None);
    let unknown = Request::Admin(AdminRequest::Describe { stream: "other".into(), lineage: false });
    for frame in [
        ClientFrame::Origin(Origin { port: Port::Kafka, address: [192, 0, 2, 1].into() }),
        ClientFrame::Call(CallId(1), Request::Admin(deletion)),
        ClientFrame::Call(CallId(1), unknown),
        ClientFrame::Call(CallId::of_gate(1), Request::Identify),
    ] {
        connection.send(&frame).unwrap();
    }
    let replies = std::iter::repeat_with(|| connection.receive().unwrap()).filter_map(|frame| match frame {
        NodeFrame::Reply(_, reply) => Some(reply.map(drop)),
        _ => None,
    });
    let replies = Vec::from_iter(replies.take(3));
    assert!(
        matches!(replies[..], [Err(Refusal::Denied(_)), Err(Refusal::Invalid(_)), Ok(())]),
        "{replies:?}"
    );

    let trail = cluster.tidelog("audit --json").lines();
    let entry = trail.iter().find(|it| it["action"] == "delete stream `payroll`").unwrap();
    assert_eq!([&entry["address"], &entry["port"], &entry["outcome"]], ["127.0.0.1", "native", "done"]);
}

#[test]
fn a_cluster_that_has_grown_is_healthy_only_once_its_trail_can_lose_a_node() {
    let mut cluster = secured(1);
    let flags = cluster.nodes()[0].flags.clone();
    cluster.add_nodes(2).unwrap();
    cluster.nodes_mut().iter_mut().for_each(|node| node.flags = flags.clone());
    cluster.up().unwrap();
    cluster.expect_healthy();
    let trail = cluster.tidelog("stream describe @audit --lineage --json").json();
    for partition in trail["partitions"].as_array().unwrap() {
        assert_eq!(partition["replicas"].as_array().unwrap().len(), 3, "{trail}");
    }

    issue(&cluster, "late", "--consume s");
    let entries = cluster.tidelog("audit --json").lines();
    assert!(
        entries.iter().any(|it| it["action"].as_str().unwrap().starts_with("create stream `s`")),
        "{entries:?}"
    );
    cluster.kill(0).unwrap();
    assert_eq!(cluster.tidelog("audit --json").lines(), entries);
}

#[test]
fn nobody_is_granted_a_right_to_write_the_trail() {
    let cluster = secured(1);
    let id = issue(&cluster, "siem", "--consume @audit --describe @audit").proof().id;
    let file = file_of(&cluster, "writer");
    for command in [format!("create writer --out {}", file.display()), format!("grant {id}")] {
        for right in ["produce", "create"] {
            let ran = cluster.tidelog(&format!("credential {command} --{right} s,@audit")).run();
            assert!(ran.code == Some(1) && ran.stderr.contains("only the nodes write `@audit`"), "{ran:?}");
        }
    }
}

#[test]
fn a_refused_creation_names_the_least_right_that_would_do() {
    let cluster = secured(1);
    issue(&cluster, "reader", "--consume s");
    let file = file_of(&cluster, "reader");
    let ran = cluster.tidelog(&format!("stream create new --credentials {}", file.display())).run();
    assert!(ran.stderr.contains("lacks the right create:new"), "{ran:?}");
}
