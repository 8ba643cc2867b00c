//! Every Kinesis operation under each lesser credential. The floods try only one of those on each.

use rand::{Rng, SeedableRng};
use tidelog_client::{Client, ClientOptions};
use tidelog_protocol::Random;

use super::{
    Attack, MEMORY_MIB, Tally, Target, check, check_after_a_restart, http, issue_credentials, setting,
};
use crate::support::secured::{issue, secured_with};
use crate::support::{PATIENCE, TestCluster};

const DESCRIBING: [&str; 7] = [
    "DescribeStream",
    "DescribeStreamSummary",
    "DescribeStreamConsumer",
    "ListShards",
    "ListStreamConsumers",
    "ListTagsForResource",
    "ListTagsForStream",
];
const READING: [&str; 5] = [
    "GetShardIterator",
    "GetRecords",
    "SubscribeToShard",
    "RegisterStreamConsumer",
    "DeregisterStreamConsumer",
];

fn may(who: &str, operation: &str) -> bool {
    match who {
        "producer" => DESCRIBING.contains(&operation) || operation.starts_with("PutRecord"),
        "consumer" => DESCRIBING.contains(&operation) || READING.contains(&operation),
        _ => false,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lesser_credentials_harm_no_node_and_are_served_only_what_they_may() {
    let mut random = Random::seed_from_u64(setting("HOSTILE_SEED", 1));
    let mut cluster = secured_with(3, &format!("--memory={MEMORY_MIB}MiB"));
    let (ours, mut attackers) = issue_credentials(&mut cluster);
    attackers.drain(..2);
    attackers.push(("neighbour", issue(&cluster, "neighbour", "--admin unrelated")));
    let options =
        ClientOptions { credentials: Some(ours.clone()), call_timeout: PATIENCE, ..Default::default() };
    let client = Client::with_options(&cluster.addresses(), options).unwrap();
    let victim = client.producer("other").await.unwrap();
    client.admin().delete_stream("s").await.unwrap();
    let target = Target::make("s", 2, &cluster, &client).await.unwrap();
    let operations = http::operations(&cluster.nodes()[0].http, &ours).await;
    let records = |cluster: &TestCluster| cluster.tidelog("consume s --until-end").succeeds().lines().count();
    let before = records(&cluster);

    // The two that may change something come last.
    for (who, credentials) in attackers.iter().rev() {
        let answers = Tally::default();
        for operation in &operations {
            for _ in 0..3 * setting("HOSTILE_PASSES", 1) {
                let node = cluster.nodes()[random.random_range(0..3)].clone();
                let attack = Attack { node, is_deaf: false, answers: answers.clone() };
                let request = http::kinesis(operation, &target, credentials.proof(), &mut random);
                let sending = http::send(attack, credentials.clone(), request, 1, random.random());
                // A subscription's answer goes on for minutes.
                _ = tokio::time::timeout(super::BETWEEN_ATTACKS * 20, sending).await;
            }
            let is_served = answers.has(&format!(".{operation} 200"));
            assert!(may(who, operation) || !is_served, "the {who} was served {operation}");
        }
        assert!(answers.has(" 40"), "the {who} got no answer");
        assert_eq!(answers.has("200 OK"), may(who, "ListShards"), "the {who} got {answers:#?}");
        assert!(*who == "producer" || records(&cluster) == before, "the {who} has written");
        check(&mut cluster, &victim).await;
    }
    check_after_a_restart(&mut cluster, &victim).await;
}
