//! Keeping the markers and the uncommitted records of Kafka's transactions from a topic's Kinesis consumers.

use std::collections::VecDeque;
use std::sync::Mutex;

use tidelog_client::machine::Screen;
use tidelog_client::{Client, TransactionScreen};
use tidelog_protocol::{PartitionId, StreamId};
use tokio::time::timeout;

use crate::PATIENCE;
use crate::error::{Kind, Result, made_again};
use crate::reading::Reading;
use crate::session::lock;

/// Each has connections, and may have read ahead for its shard's next request.
const MOST_IDLE: usize = 32;

/// One caller's screens. A request has one to itself.
pub(crate) struct Screens {
    client: Client,
    /// With the shard that each last served, the latest last.
    idle: Mutex<VecDeque<(StreamId, PartitionId, TransactionScreen)>>,
}

impl Screens {
    pub fn new(client: Client) -> Self {
        Self { client, idle: Mutex::default() }
    }

    /// Leaves the records of a shard that its consumer may have, and stops the reading at any whose transaction is open.
    pub async fn screen(
        &self,
        (name, stream, shard): (&str, StreamId, PartitionId),
        reading: &mut Reading<'_>,
    ) -> Result<()> {
        let records = std::mem::take(&mut reading.records);
        let give = |saved| reading.records.push(saved);
        if records.iter().all(|saved| saved.record.transaction.is_none()) {
            Screen::default().pass(records, |_| None, give);
            return Ok(());
        }
        let mut screen = match self.take(stream, shard) {
            Some(screen) => screen,
            None => {
                let topic = Some(self.client.admin().stream(name).await?).filter(|it| it.id == stream);
                topic.and_then(|it| self.client.transaction_screen(&it)).ok_or_else(made_again)?
            }
        };
        let stop = timeout(PATIENCE, screen.pass(&records, give)).await;
        let mut idle = lock(&self.idle);
        if idle.len() == MOST_IDLE {
            idle.pop_front();
        }
        idle.push_back((stream, shard, screen));
        let unknown = |_| {
            Kind::ServiceUnavailable
                .because("it is not yet known whether the next records' transaction committed")
        };
        if let Some(doubt) = stop.map_err(unknown)?? {
            reading.hold_at(&records[records.partition_point(|saved| saved.offset < doubt.offset)]);
        }
        Ok(())
    }

    fn take(&self, stream: StreamId, shard: PartitionId) -> Option<TransactionScreen> {
        let mut idle = lock(&self.idle);
        let of_stream = idle.iter().enumerate().filter(|(_, it)| it.0 == stream);
        let (place, _) = of_stream.min_by_key(|(_, it)| it.1 != shard)?;
        idle.remove(place).map(|(.., screen)| screen)
    }
}
