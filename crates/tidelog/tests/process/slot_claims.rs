//! Native producers, and Kafka producers that place keys in their own way, never share a key.

use tidelog_client::{Client, Outcome, SlotClaim, Write};
use tidelog_protocol::wire::{ClaimStep, Reshard};

use crate::support::{PATIENCE, TestCluster};

#[tokio::test]
async fn whoever_places_a_key_first_keeps_its_slot_through_a_merge() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --slots 2 --partitions 2 --replicas 1").succeeds();
    let client = Client::new(&cluster.addresses()).unwrap();
    let (admin, writer, producer) =
        (client.admin(), client.slot_writer(), client.producer("s").await.unwrap());
    let topic = admin.stream("s").await.unwrap();
    let slot_of = |key: &String| topic.hash.slots().unwrap().of_key(key.as_bytes());
    let [theirs, ours] =
        [0, 1].map(|slot| (0..).map(|n| format!("van-{n}")).find(|it| slot_of(it) == slot).unwrap());
    let write = async |key: &String| producer.send(Write::new(key, "native")).await.await;

    for is_merged in [false, true] {
        if is_merged {
            let open = admin.describe("s", false).await.unwrap().partitions;
            admin.reshard("s", Reshard::Merge(open[0].partition.id, open[1].partition.id)).await.unwrap();
        } else {
            assert_eq!(writer.claim_step(&topic, 1, ClaimStep::Ask, PATIENCE).await, Ok(SlotClaim::Free));
            assert_eq!(writer.claim(&topic, 0, PATIENCE).await, Ok(SlotClaim::Granted));
        }
        // It is unknown, and no less refused, if an ack is lost.
        let outcome = write(&theirs).await;
        assert!(matches!(&outcome, Outcome::Refused(_) | Outcome::Unknown(_)), "{outcome:?}");
        assert!(write(&ours).await.is_saved());
        assert_eq!(writer.claim(&topic, 1, PATIENCE).await, Ok(SlotClaim::Refused));
    }
}
