//! Ending the pause of librdkafka's producers before they dial. No slot moves, since one without an id could overtake itself.
//!
//! The pause doubles with each dial of a broker, up to 10 s, and belongs to the client's handle for that broker. It drops the
//! handle when an answer to Metadata leaves the broker out, and makes a new one when the next lists it. But it also hangs
//! up, and sends again what it had in flight. So a broker is left out only when nothing can be in flight there that is stored:
//!
//! - by the others, while its process has [ended](crate::brokers::probes).
//! - by itself, once after each reset, if it is asked. Earlier writes have been answered by then, and it begins no later one.
//!   After several resets it prompts the client to ask.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kafka_protocol::messages::BrokerId;
use tidelog_protocol::timing::RETRY;
use tokio::sync::OwnedMutexGuard;
use twox_hash::XxHash3_64;

use crate::brokers::Cluster;
use crate::brokers::probes::Presence;
use crate::clients::software::Software;
use crate::context::{Connection, Context};
use crate::lock;

/// librdkafka's pause ends by itself if it has not dialled for twice its longest.
const PAUSE_LASTS: Duration = Duration::from_secs(20);
const MAX_RESETS: usize = 4096;
/// After so many the pause is up to 0.6 s, and after four more it can be over five.
const DIALS_TO_PROMPT: u32 = 3;
const PROMPTS_FOR: Duration = Duration::from_secs(1);
const FIRST_PRODUCE_TO_PROMPT: i16 = 10;
/// A librdkafka that asks in an older version may keep its handle.
const FIRST_METADATA_TO_DROP: i16 = 13;

/// An address, and a checksum of a `client.id`. Several producers may share one.
type Name = (IpAddr, u64);

/// The connections that have been reset and not yet replaced.
#[derive(Default)]
pub(crate) struct Resets(Mutex<VecDeque<Reset>>);

struct Reset {
    name: Name,
    dials: u32,
    at: Instant,
}

#[derive(Clone, Copy)]
struct Producer {
    name: Name,
    /// How often its handle has lately dialled, as far as can be told.
    dials: u32,
    since: Instant,
    prompt_at: Instant,
}

/// One connection's.
#[derive(Default)]
pub(crate) struct Redial {
    /// Known once librdkafka has written.
    producer: Mutex<Option<Producer>>,
    /// Held from when a question that may end the connection is read, until it is answered.
    turn: Arc<tokio::sync::Mutex<()>>,
    is_deciding: AtomicBool,
    /// What such a producer has written to its socket counts as delivered, so it must not be made to hang up.
    wants_no_acks: AtomicBool,
    has_left_itself_out: AtomicBool,
}

impl Redial {
    /// Whether a write may begin. If not, its client is about to hang up, and puts it back in its order.
    pub async fn admits_write(&self, acks: i16) -> bool {
        self.wants_no_acks.fetch_or(acks == 0, Relaxed);
        drop(self.turn.lock().await);
        acks == 0 || !self.has_left_itself_out.load(Relaxed)
    }

    /// A question has been read. No write begins until what this gives is dropped.
    pub fn on_question(&self, version: i16) -> Option<OwnedMutexGuard<()>> {
        let Producer { dials, since, .. } = (*lock(&self.producer))?;
        (version >= FIRST_METADATA_TO_DROP && dials > 1 && since.elapsed() < PAUSE_LASTS).then_some(())?;
        self.turn.clone().try_lock_owned().ok()
    }

    /// That question's turn to be answered has come, or has passed.
    pub fn set_deciding(&self, is_deciding: bool) {
        self.is_deciding.store(is_deciding, Relaxed);
    }
}

pub(crate) fn on_write(cx: &Context) {
    let mut producer = lock(&cx.connection.redial.producer);
    if producer.is_none() && *lock(&cx.connection.software) == Software::Librdkafka {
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
pub(crate) fn on_reset(Connection { redial, .. }: &Connection, Resets(resets): &Resets) {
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
    let since = Instant::now();
    let has_ended = async |(id, node): &(BrokerId, _)| {
        let presence = tokio::time::timeout(2 * RETRY, cx.session.probes.of(node, since)).await;
        (presence == Ok(Presence::Ended)).then_some(*id)
    };
    let mut left_out: Vec<_> =
        join_all(cluster.down.iter().map(has_ended)).await.into_iter().flatten().collect();
    // A retry on another connection would not be known for one.
    let may_hang_up = !redial.wants_no_acks.load(Relaxed) && !lock(&cx.connection.keeper).expects_repeats();
    if !redial.is_deciding.load(Relaxed) {
        return left_out;
    }
    // It has asked, so more prompts would gain nothing, whatever the answer.
    lock(&redial.producer).iter_mut().for_each(|it| it.prompt_at = it.since + PROMPTS_FOR);
    if may_hang_up && cluster.brokers.len() > 1 {
        left_out.extend(cluster.own().inspect(|_| redial.has_left_itself_out.store(true, Relaxed)));
    }
    left_out
}
