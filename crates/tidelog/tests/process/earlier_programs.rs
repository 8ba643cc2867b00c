//! Rust as it was written for the last library. If this stops compiling, so do users' programs: mend the library, or give
//! the step in docs/upgrading.md.

use serde_json::{from_value, json, to_value};
use tidelog_client::protocol::wire::{Act, Consent};
use tidelog_client::protocol::{PartitionId, StreamSettings};
use tidelog_client::{Client, Filter, GroupEvent, GroupOptions, Outcome, ReaderOptions, Start, Write};

use crate::support::TestCluster;

#[tokio::test]
async fn a_program_for_the_last_library_compiles_and_works() {
    let cluster = TestCluster::with_stream(1, 1);
    let client = Client::new(&cluster.addresses()).unwrap();
    let (admin, producer) = (client.admin(), client.producer("s").await.unwrap());
    match producer.send(Write { key_seq: Some(1), ..Write::new("van-7", "km 1") }).await.await {
        Outcome::Saved { partition: _, offset: _ } => {}
        Outcome::Refused(why) | Outcome::Unknown(why) => panic!("{why}"),
    }

    let options = ReaderOptions { start: Start::Earliest, until_end: true, ..Default::default() };
    let filter = Filter { key: Some("van-7".into()), ..Default::default() };
    let mut reader = client.filtered_reader("s", options, &filter).await.unwrap();
    assert_eq!(reader.next().await.unwrap().unwrap().iter().count(), 1);

    let options = GroupOptions { start: Start::Earliest, until_end: true, ..Default::default() };
    let (mut member, mut count) = (client.join("s", "billing", options).await.unwrap(), 0);
    while let Some(event) = member.next().await.unwrap() {
        match event {
            GroupEvent::Records(records) => count += records.iter().count(),
            GroupEvent::Gained { .. } | GroupEvent::Lost(_) | GroupEvent::Expelled => {}
        }
    }
    assert_eq!(count, 1);

    assert!(!admin.may_be_a_drill().await.unwrap());
    let consent = Consent { act: Act::Seal, lost: Vec::new(), partitions: None };
    assert!(admin.force_seal("s", PartitionId(999), consent).await.is_err());

    assert_eq!(to_value(admin.status().await.unwrap()).unwrap()["nodes"][0]["up"], json!(true));
    let mut saved = to_value(StreamSettings::default()).unwrap();
    saved.as_object_mut().unwrap().remove("key_seq_wait").unwrap();
    assert_eq!(from_value::<StreamSettings>(saved).unwrap(), StreamSettings::default());
}
