//! Sending a consumer to a broker in its `client.rack`, as Kafka sends one to a follower.
//!
//! Only a slot that has records to give is sent on. A consumer takes a follower's errors back to the leader, and must hear them
//! there. And one that comes straight back cannot use that broker, so it is served here for a while.

use std::time::Duration;

use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use tidelog_protocol::{FastMap, StreamId};
use tokio::time::Instant;

use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;

/// librdkafka pauses a slot for 5 s if it is sent on twice within a minute.
const SERVED_HERE_FOR: Duration = Duration::from_secs(90);

/// When each of one connection's slots was last sent on, or would have been if its rack had a broker.
#[derive(Default)]
pub(crate) struct Referrals(FastMap<(StreamId, u32), Instant>);

/// Replaces the records in these answers with the name of a broker in `rack`, where that is due.
pub(super) async fn refer(cx: &Context, rack: &str, answers: &mut [FetchableTopicResponse]) {
    let (referrals, now) = (&cx.connection.fetch.referrals, Instant::now());
    lock(referrals).0.retain(|_, at| now - *at < SERVED_HERE_FOR);
    if cx.client_has(Quirk::LeavesAFrozenBrokerIfPrompted) {
        lock(&cx.connection.prompts).rack.get_or_insert_with(|| rack.into());
    }
    let mut cluster = None;
    for answer in answers.iter_mut().filter(|it| it.partitions.iter().any(has_records)) {
        let Ok(topic) = cx.topic(&answer.topic).await else { continue };
        let kept = slot_kept_outside(cx, rack, topic.slots.count());
        for data in answer.partitions.iter_mut().filter(|it| has_records(it)) {
            let slot = data.partition_index as u32;
            if Some(slot) == kept || lock(referrals).0.contains_key(&(topic.stream.id, slot)) {
                continue;
            }
            lock(referrals).0.insert((topic.stream.id, slot), now);
            if cluster.is_none() {
                cluster = Some(cx.cluster().await);
            }
            if let Some(broker) =
                cluster.as_ref().and_then(|it| it.replica_in(rack, slot, topic.slots.count()))
            {
                (data.preferred_read_replica, data.records) = (broker, Some(Default::default()));
            }
        }
    }
}

fn has_records(data: &PartitionData) -> bool {
    data.records.as_ref().is_some_and(|records| !records.is_empty())
}

/// The slot through which a broker outside `rack` can tell the consumer that its rack has frozen.
fn slot_kept_outside(cx: &Context, rack: &str, slots: u32) -> Option<u32> {
    let is_led_in_rack = cx.connection.whereabouts.zone(&cx.client_id).is_none_or(|zone| zone == rack);
    (slots > 1 && cx.client_has(Quirk::LeavesAFrozenBrokerIfPrompted))
        .then(|| if is_led_in_rack { slots - 1 } else { 0 })
}
