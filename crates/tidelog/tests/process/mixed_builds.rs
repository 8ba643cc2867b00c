//! Builds from between two releases, which all say that they speak the next version.

use tidelog_client::Client;
use tidelog_protocol::Version;
use tidelog_protocol::wire::{AdminResponse, NodeFrame, Response};

use crate::slot_claims::at_version_2;
use crate::stale_entry::proxy;

/// One proxy stands for a node of an earlier build, and another puts it in the cluster's status.
#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_is_refused_beside_a_node_of_an_earlier_build() {
    let cluster = at_version_2().await;
    cluster.expect_healthy();
    let admin = Client::new(&cluster.addresses()).unwrap().admin();
    let identity = admin.identify().await.unwrap();
    let earlier = proxy(cluster.addresses(), move |frame| {
        if let NodeFrame::Reply(_, Ok(answer @ Response::Build(_))) = frame {
            *answer = Response::Identify(identity.clone());
        }
    });
    let named = format!("{earlier} runs an earlier build");
    let entry = proxy(cluster.addresses(), move |frame| {
        if let NodeFrame::Reply(_, Ok(Response::Admin(AdminResponse::Status(status)))) = frame {
            status.nodes.push(status.nodes[0].clone());
            status.nodes[1].member.address = earlier.as_str().into();
        }
    });
    let refusal = Client::new(&entry).unwrap().pinned().admin().upgrade(Version(3)).await.unwrap_err();
    assert!(refusal.to_string().contains(&named), "{refusal}");
    assert_eq!(admin.status().await.unwrap().version, Version(2));
    admin.upgrade(Version(3)).await.unwrap();
}

#[test]
fn so_is_a_new_cluster_of_two_builds() {
    let mut cluster = crate::support::TestCluster::planned(2);
    (0..2).for_each(|node| cluster.start(node).unwrap());
    let [first, second] = [0, 1].map(|node| cluster.nodes()[node].listen.clone());
    crate::support::eventually("it listens", || std::net::TcpStream::connect(&second).ok());
    let earlier = proxy(second, |frame| {
        if let NodeFrame::Reply(_, Ok(Response::Build(build))) = frame {
            *build -= 1;
        }
    });
    crate::support::tidelog(&format!("init --cluster {first},{earlier}")).fails(1, "runs an earlier build");
}
