//! A native caller has no say in what the audit trail records of it.

use tidelog_protocol::wire::{
    AdminChange, AdminRequest, CallId, ClientFrame, NodeFrame, Nonce, Origin, Port, Refusal, Request,
};

use crate::support::secured::{Connection, issue, secured};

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
