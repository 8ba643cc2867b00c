//! Keeping a producer without an id in order through a planned stop, and after it.
//!
//! When its slot moves, it goes on at the new node without waiting for what it has in flight at the old one, and nothing in
//! a batch says what it follows. So a node that stops gives it no reason to move before it has taken its batches back, and one
//! that has come back takes none until the client has settled, and its stand-in has had time to store the earlier ones.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kafka_protocol::messages::ProduceRequest;
use tidelog_protocol::timing::{BACKOFF, POLL, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::ClaimStep;

use crate::clients::software::{Software, is_kafka_pythons_id};
use crate::context::Context;
use crate::records::Batch;
use crate::topic::Topic;
use crate::wire::Label;
use crate::{TooLate, lock};

/// A client keeps its stand-in until it next asks who leads. By default that is within five minutes, or ten for Sarama.
const MOVES_BACK_WITHIN: Duration = Duration::from_secs(11 * 60);
/// What is left of a stop by the time that a client has moved.
const LONGEST_HANDOVER: Duration = Duration::from_millis(2500);

/// By then, whatever Java had sent before its last answer has come, and it is still pausing.
const QUIET: Duration = Duration::from_millis(400);
/// One that is resting has been told nothing, and may begin a burst just as it is hung up on. So its next request is awaited for
/// as long as leaves time to answer that before the node must refuse other clients.
const REST: Duration = Duration::from_millis(1500);

/// One that stays connected must also pause for as long as the node takes to hang up, once its time is over.
const EXIT: Duration = Duration::from_millis(1500);

/// From this version on, it is the client that pauses for a quota.
const FIRST_PRODUCE_TO_PAUSE: i16 = 6;
/// From its 2.3 on. Earlier versions are those of KafkaJS and aiokafka too, and only a `client.id` that is made up tells them apart.
const PRODUCE_OF_KAFKA_PYTHON: i16 = 8;

/// A connection of Java's, which puts the batches that it was hung up on back last first.
///
/// So it keeps a stopping node running, which stores all that comes, and has it pause as for a quota. Once it has nothing in
/// flight it is hung up on.
///
/// kafka-python and Java up to 2.3 do the same, but do not name themselves. They cannot be turned away before they write, so they
/// are left connected, and paused, until the node ends. In case one does not pause, what it sends in the last second is treated
/// as any other client's.
#[derive(Default)]
pub(crate) struct Stay {
    write: Mutex<Option<Box<dyn Send + Sync>>>,
    is_of_java: AtomicBool,
    is_ending: AtomicBool,
    /// An answer has told it to pause.
    is_told: AtomicBool,
    /// When its last request had been begun, unless another is being read.
    quiet_since: Mutex<Option<Instant>>,
    /// Each write has a share of it until it has been answered.
    writes: Arc<()>,
}

impl Stay {
    fn is_held(&self) -> bool {
        lock(&self.write).is_some()
    }

    /// Whether its writes are stored even once the node takes no others.
    pub fn outlasts_others(&self) -> bool {
        self.is_of_java.load(Relaxed)
    }

    pub fn set_reading(&self, is_reading: bool) {
        *lock(&self.quiet_since) = (!is_reading).then(Instant::now);
    }

    pub fn is_reading(&self) -> bool {
        lock(&self.quiet_since).is_none()
    }

    /// For how long its client should send nothing. That is as long as a stop can take, or it would go on while slow answers are due.
    pub fn throttle_ms(&self) -> i32 {
        let is_ending = self.is_ending.load(Relaxed);
        self.is_told.store(is_ending, Relaxed);
        let pause = if self.is_of_java.load(Relaxed) { RECENT } else { RECENT + EXIT };
        if is_ending { pause.as_millis() as i32 } else { 0 }
    }

    /// Ends when it is time to hang up.
    pub async fn until_over(&self, stopping: impl Future<Output = ()>) {
        stopping.await;
        let (began, mut idle_since) = (Instant::now(), Instant::now());
        loop {
            self.is_ending.store(self.is_held(), Relaxed);
            let quiet_since =
                lock(&self.quiet_since).filter(|_| self.is_held() && Arc::strong_count(&self.writes) == 1);
            let may_hang_up = self.is_told.load(Relaxed) || began.elapsed() >= REST;
            match quiet_since {
                Some(since) if may_hang_up && since.max(idle_since).elapsed() >= QUIET => {
                    if self.is_of_java.load(Relaxed) {
                        return;
                    }
                    *lock(&self.write) = None;
                }
                Some(_) => {}
                None => idle_since = Instant::now(),
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

/// A write has been begun, or refused.
pub(crate) fn on_write(cx: &mut Context, request: &ProduceRequest) {
    let (stay, software) = (&cx.connection.stay, *lock(&cx.connection.software));
    if !stay.is_held()
        && (software == Software::Java
            || software == Software::Other && may_be_javas_kin(cx.version, &cx.client_id))
        && needs_order(request)
        && let Some(write) = &mut cx.write
    {
        let write = std::mem::replace(write, Box::new(()));
        *lock(&stay.write) = Some(Box::new((write, (cx.connection.keep_listening)())));
        stay.is_of_java.store(software == Software::Java, Relaxed);
    }
    if cx.write.is_some() && stay.is_held() {
        cx.write = Some(Box::new(stay.writes.clone()));
    }
}

fn may_be_javas_kin(version: i16, client_id: &str) -> bool {
    let is_made_up = || {
        is_kafka_pythons_id(client_id)
            || client_id.strip_prefix("producer-").is_some_and(|it| it.parse::<u32>().is_ok())
    };
    version >= PRODUCE_OF_KAFKA_PYTHON || version >= FIRST_PRODUCE_TO_PAUSE && is_made_up()
}

pub(crate) fn may_be_moving_back(restarted_at: Instant) -> bool {
    restarted_at.elapsed() < MOVES_BACK_WITHIN
}

/// Keeps a client that was hung up on from being greeted while it may yet be told to move, and leave a batch behind here.
pub(crate) async fn let_clients_leave(restarted_at: Instant) {
    tokio::time::sleep_until((restarted_at + REQUEST_TIMEOUT).into()).await;
}

/// Holds a connection's first write. What makes a client move back is often the next node's stop, so its last batch at
/// the stand-in may be waiting for a handover. That takes as long as the disks do, so the time runs once every partition answers.
pub(crate) async fn let_earlier_batches_land(cx: &Context, request: &ProduceRequest) {
    if cx.connection.may_be_moving_back.swap(false, Relaxed) && needs_order(request) {
        let asking = join_all(request.topic_data.iter().map(|it| ask_every_partition(cx, &it.name)));
        _ = tokio::time::timeout(LONGEST_HANDOVER, Box::pin(asking)).await;
        tokio::time::sleep(BACKOFF).await;
    }
}

async fn ask_every_partition(Context { session, .. }: &Context, topic: &str) {
    let Ok(Topic { stream, slots, routes, .. }) = session.topic(topic).await else { return };
    let firsts = routes.iter().map(|(range, _)| slots.of_hash(range.first()));
    join_all(firsts.map(|it| session.writer.claim(&stream, (it, &[]), ClaimStep::Ask, LONGEST_HANDOVER)))
        .await;
}

/// Whether a stopping node should serve a new connection that has begun with these bytes. Java may just have been hung up on, and
/// there would be no time to have it pause again. It sends nothing until its first request, which names it, has been answered.
pub(crate) fn may_come_late(first: &[u8]) -> bool {
    let Some((length, frame)) = first.split_first_chunk() else { return false };
    let mut software = Software::default();
    Label::of(frame).into_iter().for_each(|it| software.on_api_versions(it.version, frame));
    frame.len() >= u32::from_be_bytes(*length) as usize && software != Software::Java
}

/// Holds a stopping node's refusal. Its client would be sent straight back here, and Sarama has only three retries.
pub(crate) async fn let_others_see_it_go(cx: &Context) {
    while (cx.connection.begin_write)().is_err_and(|why| why == TooLate::Stopping) {
        tokio::time::sleep(POLL).await;
    }
}

/// Whether a stopping node should leave the request unanswered. Refused, its client would move all its slots at once, and
/// overtake the batches whose refusals were still on their way. Hung up on, it first puts them all back in their order.
pub(crate) fn needs_hang_up(request: &ProduceRequest) -> bool {
    needs_order(request)
}

/// A producer that wants no acks sends nothing again, and hangs up when it likes.
fn needs_order(request: &ProduceRequest) -> bool {
    let first =
        request.topic_data.iter().flat_map(|it| &it.partition_data).find_map(|it| it.records.as_deref());
    request.acks != 0 && first.is_some_and(Batch::lacks_a_producer_id)
}
