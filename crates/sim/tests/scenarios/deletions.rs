//! A stream is deleted while some of its replicas cannot hear of it.

use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Refusal, Request};

use crate::script::*;

#[test]
fn a_name_is_not_used_again_while_the_deleted_stream_can_save_records() {
    Scenario::of(6, 1).play(|s| {
        let voters = s.nodes_of(s.map().voters());
        let mut replicas = s.members::<3>(P1);
        replicas.sort_by_key(|node| voters.contains(node));
        let island = &replicas[..2];
        s.assume(2 * voters.iter().filter(|node| !island.contains(node)).count() > voters.len());
        let mainland: Vec<_> = s.nodes().filter(|node| !island.contains(node)).collect();
        let hosts = |nodes: &[usize]| nodes.iter().copied().map(Host::Node).collect::<Vec<_>>();
        s.cut(&hosts(island), &hosts(&mainland));
        s.connect_operator(Some(mainland[0]));
        s.wait(secs(2));
        s.administer(AdminChange::DeleteStream(STREAM.into()));

        let (hash, settings) = Default::default();
        let create = AdminChange::CreateStream { name: STREAM.into(), partitions: 1, hash, settings };
        let answer = s.ask(Request::Admin(AdminRequest::Change(Nonce(1), create, None)));
        let is_refused = matches!(answer, Ok(Err(Refusal::Invalid(why))) if why.contains("have not heard"));
        s.expect(Promise::Saved, is_refused, "two streams of one name can save records");
        s.create("another");

        s.reconnect_all();
        s.until_healthy();
        s.create(STREAM);
        s.wait(ms(100));
        s.write_through(island[0]);
        s.save(Van(1));
    });
}
