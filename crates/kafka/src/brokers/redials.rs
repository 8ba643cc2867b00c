//! Ending the pause of librdkafka's producers before they dial. No slot moves, since one without an id could overtake itself.
//!
//! The pause doubles with each dial of a broker, up to 10 s, and belongs to the client's handle for that broker. It drops the
//! handle when an answer to Metadata leaves the broker out, and makes a new one when the next lists it. But it also hangs
//! up, and sends again what it had in flight. So a broker is left out only when nothing can be in flight there that is stored:
//!
//! - by the others, while its process has [ended](crate::brokers::probes).
//! - by itself, once after each reset, if it is asked. Earlier writes have been answered by then, and it begins no later one.
//!   After several resets it prompts the client to ask.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kafka_protocol::messages::BrokerId;
use tidelog_protocol::timing::RETRY;
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::brokers::Cluster;
use crate::brokers::dials::{PAUSE_LASTS, Producer, Redial, Reset, Resets};
use crate::clients::table::Quirk;
use crate::context::{Connection, Context};
use crate::lock;

const MAX_RESETS: usize = 4096;
/// After so many the pause is up to 0.6 s, and after four more it can be over five.
const DIALS_TO_PROMPT: u32 = 3;
const PROMPTS_FOR: Duration = Duration::from_secs(1);
const FIRST_PRODUCE_TO_PROMPT: i16 = 10;
pub(crate) fn on_write(cx: &Context) {
    let mut producer = lock(&cx.connection.redial.producer);
    if producer.is_none() && cx.client_has(Quirk::KeepsADialPauseForEachBroker) {
        let name = (cx.connection.peer, XxHash3_64::oneshot(cx.client_id.as_bytes()));
        let mut resets = lock(&cx.session.resets.0);
        resets.retain(|it| it.at.elapsed() < PAUSE_LASTS);
        let reset = resets.iter().position(|it| it.name == name).and_then(|place| resets.remove(place));
        let (dials, now) = (reset.map_or(1, |it| it.dials + 1), Instant::now());
        *producer = Some(Producer { name, dials, since: now, prompt_at: now });
    }
}

/// Whether to refuse a batch, in its order, so that its client asks who leads. It asks any of its nodes, so it takes a few.
pub(crate) fn should_prompt(cx: &Context) -> bool {
    let (mut producer, now) = (lock(&cx.connection.redial.producer), Instant::now());
    let producer =
        producer.as_mut().filter(|it| it.dials >= DIALS_TO_PROMPT && cx.version >= FIRST_PRODUCE_TO_PROMPT);
    let due = producer.filter(|it| it.prompt_at <= now && now - it.since < PROMPTS_FOR);
    due.map(|it| it.prompt_at = now + 2 * RETRY).is_some()
}

/// It has ended with an error.
pub(crate) fn on_reset(redial: &Redial, Resets(resets): &Resets) {
    if let Some(Producer { name, dials, since, .. }) = *lock(&redial.producer)
        && !redial.has_left_itself_out.load(Relaxed)
    {
        let mut resets = lock(resets);
        if resets.len() >= MAX_RESETS {
            resets.pop_front();
        }
        let dials = if since.elapsed() < PAUSE_LASTS { dials } else { 0 };
        resets.push_back(Reset { name, dials, at: Instant::now() });
    }
}

/// The brokers that this answer to Metadata leaves out, though it would otherwise list them.
pub(crate) async fn left_out(cx: &Context, cluster: &Cluster) -> Vec<BrokerId> {
    let redial = &cx.connection.redial;
    if lock(&redial.producer).is_none() {
        return Vec::new();
    }
    let mut left_out = super::forwarding::ended(cx, cluster).await;
    if !redial.is_deciding.load(Relaxed) {
        return left_out;
    }
    // It has asked, so more prompts would gain nothing, whatever the answer.
    lock(&redial.producer).iter_mut().for_each(|it| it.prompt_at = it.since + PROMPTS_FOR);
    if may_hang_up(&cx.connection) && cluster.brokers.len() > 1 {
        left_out.extend(cluster.own().inspect(|_| redial.has_left_itself_out.store(true, Relaxed)));
    }
    left_out
}

/// Whether a hang-up would lose or double nothing, once all its requests have been answered. A batch that has timed out may yet be
/// stored, and its retry on another connection would not be known for one.
pub(super) fn may_hang_up(connection: &Connection) -> bool {
    !connection.redial.wants_no_acks.load(Relaxed) && !lock(&connection.plain.keeper).expects_repeats()
}
