//! The Rust client's async API, for what the command line does not use.

use std::collections::BTreeMap;

use tidelog_client::{Client, ClientOptions, Error, Outcome, PoolOptions, ReaderOptions, Write};
use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Offset, PartitionId};

use crate::support::{PATIENCE, TestCluster};

const VANS: u64 = 4000;
const ROUNDS: u64 = 12;

fn client_of(cluster: &TestCluster, pool: PoolOptions) -> Client {
    let options = ClientOptions { call_timeout: PATIENCE, pool, ..ClientOptions::default() };
    Client::with_options(&cluster.addresses(), options).unwrap()
}

/// Where each record is, by the number that is its value. Each key's numbers must rise.
async fn read_back(client: &Client) -> BTreeMap<u64, (PartitionId, Offset)> {
    let options = ReaderOptions { until_end: true, ..ReaderOptions::default() };
    let (mut reader, mut places, mut last) =
        (client.reader("s", options).await.unwrap(), BTreeMap::new(), BTreeMap::new());
    while let Some(records) = reader.next().await.unwrap() {
        for saved in records.iter() {
            let number = u64::from_le_bytes(saved.record.value.try_into().unwrap());
            assert!(last.insert(saved.record.key.to_vec(), number) < Some(number), "doubled or reordered");
            places.insert(number, (records.partition(), saved.offset));
        }
    }
    places
}

async fn fleet_rides_out_faults() {
    let mut cluster = TestCluster::with_stream(3, 4);
    let client = client_of(&cluster, PoolOptions::default());
    let (pool, admin, mut outcomes) = (client.pool(), client.admin(), Vec::new());
    let gateways: Vec<_> = (0..500).map(|_| pool.open("s")).collect();
    for round in 0..ROUNDS {
        let numbers = round * VANS..(round + 1) * VANS;
        let records: Vec<_> = numbers.map(|n| (n, (n % VANS).to_le_bytes(), n.to_le_bytes())).collect();
        let gateway = |n| gateways[n as usize % gateways.len()];
        pool.submit(records.iter().map(|(n, key, value)| (gateway(*n), *n, Write::new(key, value)))).await;
        pool.outcomes(&mut outcomes).await;
        // Every node has its turn, so one of them is the pool's entry node.
        let node = round as usize / 4;
        match round % 4 {
            0 => cluster.pause(node).unwrap(),
            1 => cluster.kill(node).unwrap(),
            2 => cluster.start(node).unwrap(),
            _ => {
                let oldest = admin.describe("s", false).await.unwrap().partitions[0].partition.id;
                // It may be refused, or roll back, and the records must come to no harm either way.
                let _ = admin.reshard("s", Reshard::Split(oldest, None)).await;
            }
        }
    }
    pool.flush().await;
    while outcomes.len() < (ROUNDS * VANS) as usize {
        pool.outcomes(&mut outcomes).await;
    }
    let places = read_back(&client).await;
    assert_eq!(places.len(), outcomes.len());
    for (number, outcome) in outcomes {
        let Outcome::Saved { partition, offset } = outcome else { panic!("{number} got {outcome:?}") };
        assert_eq!(places[&number], (partition, offset.unwrap_or(places[&number].1)));
    }
    assert!(pool.stats().redirects > 0);
}

#[tokio::test]
async fn a_relayed_fleet_rides_out_faults() {
    tokio::time::timeout(PATIENCE, fleet_rides_out_faults()).await.unwrap();
}

#[tokio::test]
async fn siblings_share_a_small_buffer_and_flush_waits_for_it() {
    let cluster = TestCluster::with_stream(1, 2);
    let client = client_of(&cluster, PoolOptions { buffer_bytes: 10_000, ..PoolOptions::default() });
    let first = client.producer("s").await.unwrap();
    assert!(first.sibling("missing").await.unwrap_err().to_string().contains("no stream"));
    let producers = [first.sibling("s").await.unwrap(), first];
    let tasks = producers.into_iter().zip([0..1000u64, 1000..2000]).map(|(producer, numbers)| {
        tokio::spawn(async move {
            for n in numbers {
                drop(producer.send(Write::new(&(n / 100).to_le_bytes(), &n.to_le_bytes())).await);
            }
            producer.flush().await.unwrap();
        })
    });
    for task in tasks.collect::<Vec<_>>() {
        task.await.unwrap();
    }
    assert_eq!(read_back(&client).await.len(), 2000);
}

#[tokio::test]
async fn a_flush_reorders_nothing_and_reports_what_failed() {
    let cluster = TestCluster::with_stream(1, 1);
    let client = client_of(&cluster, PoolOptions::default());
    let producer = &client.producer("s").await.unwrap();
    let send = async |number: u64| drop(producer.send(Write::new("van", &number.to_le_bytes())).await);
    send(0).await;
    let flush_and_send = async {
        producer.flush().await.unwrap();
        send(2).await;
    };
    // These are polled in order, so the second is called during the flush, and is last to hear that it is over.
    futures_util::future::join(flush_and_send, send(1)).await;
    producer.flush().await.unwrap();
    assert_eq!(read_back(&client).await.len(), 3);

    drop(producer.send(Write::new(&vec![0; 65_537], "the key is too long")).await);
    assert!(matches!(producer.flush().await, Err(Error::NotSaved { refused: 1, unknown: 0, .. })));
}
