//! A cluster with one stream, whose keys each count up from zero.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidelog_client::{Admin, Client, Outcome, Producer, Write};
use tidelog_protocol::wire::Reshard;

use crate::support::{PATIENCE, TestCluster};

pub const STREAM: &str = "readings";
pub const GROUP: &str = "billing";

/// For each key, the numbers that were delivered, in the order in which they were.
pub type Deliveries = BTreeMap<String, Vec<u64>>;

pub struct Rig {
    pub cluster: TestCluster,
    pub client: Client,
    pub admin: Admin,
    producer: Producer,
    keys: usize,
    rounds: u64,
}

impl Rig {
    pub async fn new(nodes: usize, partitions: u32, keys: usize) -> Result<Self> {
        let cluster = TestCluster::running(nodes);
        let client = Client::new(&cluster.addresses())?;
        let admin = client.admin();
        admin.create_stream(STREAM, partitions, Default::default(), Default::default()).await?;
        let producer = client.producer(STREAM).await?;
        Ok(Self { cluster, client, admin, producer, keys, rounds: 0 })
    }

    /// Saves each key's next number.
    pub async fn write_round(&mut self) -> Result<()> {
        let (value, mut deliveries) = (self.rounds.to_string(), Vec::new());
        for key in (0..self.keys).map(|key| format!("van-{key}")) {
            deliveries.push(self.producer.send(Write::new(key.as_bytes(), value.as_bytes())).await);
        }
        for delivery in deliveries {
            let outcome = tokio::time::timeout(PATIENCE, delivery).await?;
            ensure!(matches!(outcome, Outcome::Saved { .. }), "{outcome:?}");
        }
        self.rounds += 1;
        Ok(())
    }

    /// Keeps writing until the group has so many members, and each owns just its share.
    pub async fn write_until_settled(&mut self, members: usize) -> Result<()> {
        let mut wait = Wait::on("the group to settle");
        loop {
            self.write_round().await?;
            if let Ok(group) = self.admin.describe_group(STREAM, GROUP).await
                && group.members.len() == members
                && group.members.iter().all(|(member, _)| member.owned == [member.share])
            {
                return Ok(());
            }
            wait.a_little().await?;
        }
    }

    /// Merges the first two partitions if there are over four, and otherwise splits the first.
    pub async fn reshard(&mut self) -> Result<()> {
        let open = self.admin.describe(STREAM, false).await?.partitions;
        let mut open: Vec<_> = open.into_iter().map(|status| status.partition).collect();
        open.sort_by_key(|partition| partition.range);
        let reshard = if open.len() > 4 {
            Reshard::Merge(open[0].id, open[1].id)
        } else {
            Reshard::Split(open[0].id, None)
        };
        self.admin.reshard(STREAM, reshard).await?;
        self.write_round().await
    }

    /// What is delivered if every record is, once and in order.
    pub fn written(&self) -> Deliveries {
        (0..self.keys).map(|key| (format!("van-{key}"), (0..self.rounds).collect())).collect()
    }

    /// Waits until `delivered` has each key's last record, and gives it.
    pub async fn wait_for(&self, delivered: impl Fn() -> Deliveries) -> Result<Deliveries> {
        let mut wait = Wait::on("every key's last record");
        loop {
            let deliveries = delivered();
            if deliveries.values().filter(|numbers| numbers.contains(&(self.rounds - 1))).count() == self.keys
            {
                return Ok(deliveries);
            }
            wait.a_little().await?;
        }
    }
}

/// A wait that gives up in the end.
pub struct Wait(&'static str, Instant);

impl Wait {
    pub fn on(what: &'static str) -> Self {
        Self(what, Instant::now())
    }

    pub async fn a_little(&mut self) -> Result<()> {
        ensure!(self.1.elapsed() < PATIENCE, "gave up waiting for {}", self.0);
        tokio::time::sleep(Duration::from_millis(25)).await;
        Ok(())
    }
}
