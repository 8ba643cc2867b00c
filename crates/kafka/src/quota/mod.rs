//! Holding a credential's producers and consumers to its quota, and telling them so in `throttle_time_ms`.
//!
//! As in Kafka, the request that overdraws a quota is answered at once, and its client is asked to pause. One that does not
//! pause has its next Produce wait, or gets no records. No other request waits for a quota.
//!
//! A Produce whose client has hung up is dropped uncharged. One without a producer id must be answered before its client would hang up,
//! since a retry on another connection could not be told from new records. So librdkafka's or KafkaJS's is then refused, and that of a client which pauses is let in
//! as a *loan*, which is charged as usual and lengthens its client's pause.

mod account;
mod line;
mod reserve;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use kafka_protocol::messages::fetch_response::FetchableTopicResponse;
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use tidelog_flow::Meters;
use tidelog_protocol::Instant;
use tidelog_protocol::timing::BACKOFF;
use tokio::time::sleep;

use crate::context::Context;
use crate::wire::MAX_REQUEST_BYTES;
use crate::{PATIENCE, lock};
pub(crate) use account::Account;

/// A credential's meters, and when the clock by which they go began.
pub type Metering = (Arc<Meters>, tokio::time::Instant);

/// One credential's. Without security it has no meters.
#[derive(Default)]
pub(crate) struct Throttle {
    pub metering: OnceLock<Metering>,
    line: line::Line,
    reserve: Mutex<reserve::Reserve>,
    /// How many requests have been let in from its front.
    turns: AtomicU64,
}

/// What becomes of a request whose client will soon give it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IfLate {
    Wait,
    Refuse,
    /// Only its own wait counts, and not how long it may have lain unread. Its client has few retries.
    RefuseIfSure,
    Borrow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Granted,
    Overdue,
    Abandoned,
}

impl Throttle {
    fn meters(&self) -> Option<(&Meters, impl Fn() -> Instant)> {
        self.metering.get().map(|(meters, began)| (&**meters, || Instant(0) + began.elapsed()))
    }

    pub fn limits_writes(&self) -> bool {
        self.meters().is_some_and(|(it, _)| it.produced.bytes_per_s().is_some())
    }

    /// Waits until the credential has no debt, and then counts a Produce request of so many `bytes`. Its `terms` say at what age it is late.
    /// It gives up when its client `has_gone`. One that `is_for_one_slot` by its library's habit may go by the [`reserve`].
    pub async fn admit_produce(
        &self,
        (bytes, is_for_one_slot): (usize, bool),
        (account, terms): (&Mutex<Account>, impl FnOnce() -> (Duration, IfLate)),
        has_gone: impl Fn() -> bool,
    ) -> Admission {
        let Some((meters, now)) = self.meters().filter(|_| self.limits_writes()) else {
            return Admission::Granted;
        };
        let grant = || {
            if has_gone() {
                return Admission::Abandoned;
            }
            meters.produced.spend(now(), bytes);
            meters.vouch(now() + PATIENCE);
            Admission::Granted
        };
        if is_for_one_slot && lock(&self.reserve).covers(bytes) {
            lock(account).on_judged(tokio::time::Instant::now());
            return grant();
        }
        let place = self.line.join(lock(account).place.take());
        let paid_up = async {
            loop {
                place.until_first().await;
                // Loans to those behind it are not for it to wait for. The quota may be raised meanwhile.
                let (due, turns) =
                    (now() + Duration::from_millis(self.produce_pause_ms() as u64), self.turns.load(Relaxed));
                while now() < due && self.produce_pause_ms() > 0 && place.is_first() {
                    sleep(BACKOFF.min(due - now())).await;
                }
                // A retry may have come back ahead of it, and had this turn.
                if place.is_first() && self.turns.compare_exchange(turns, turns + 1, Relaxed, Relaxed).is_ok()
                {
                    return;
                }
            }
        };
        let until_gone = async {
            while !has_gone() {
                sleep(BACKOFF).await;
            }
        };
        let once_late = async {
            let (patience, if_late) = terms();
            let age = lock(account).age(tokio::time::Instant::now());
            sleep(if if_late == IfLate::RefuseIfSure { patience } else { patience.saturating_sub(age) })
                .await;
            loop {
                // All loans together overdraw the quota by no more than one request may.
                let is_lending = if_late == IfLate::Borrow
                    && meters.produced.owed_bytes(now()) + bytes <= MAX_REQUEST_BYTES;
                if is_lending && lock(account).may_borrow(tokio::time::Instant::now()) {
                    let (admission, debt) = (grant(), meters.produced.debt(now()));
                    lock(account).on_loan(tokio::time::Instant::now(), debt);
                    return admission;
                } else if matches!(if_late, IfLate::Refuse | IfLate::RefuseIfSure) {
                    return Admission::Overdue;
                }
                sleep(BACKOFF).await;
            }
        };
        let admission = Box::pin(async {
            tokio::select! {
                biased;
                () = paid_up => grant(),
                () = until_gone => Admission::Abandoned,
                admission = once_late => admission,
            }
        })
        .await;
        if admission == Admission::Granted
            && let Some(bytes_per_s) = meters.produced.bytes_per_s()
        {
            lock(&self.reserve).on_turn(bytes, bytes_per_s.get() as usize);
        }
        lock(account).place = (admission == Admission::Overdue).then_some(place.number);
        lock(account).on_judged(tokio::time::Instant::now());
        admission
    }

    /// Nothing of a request that was granted has been queued.
    pub fn refund_produce(&self, bytes: usize) {
        self.meters().into_iter().for_each(|(it, _)| it.produced.refund(bytes));
    }

    /// Counts the records of an answer to a Fetch, before they are compressed.
    pub fn on_fetched(&self, answers: &[FetchableTopicResponse]) {
        if let Some((meters, now)) = self.meters().filter(|(it, _)| it.fetched.bytes_per_s().is_some()) {
            let slots = answers.iter().flat_map(|topic| &topic.partitions);
            meters.fetched.spend(now(), slots.filter_map(|slot| Some(slot.records.as_ref()?.len())).sum());
        }
    }

    /// For how long its producers should send nothing.
    pub fn produce_pause_ms(&self) -> i32 {
        self.meters().map_or(0, |(it, now)| millis(it.produced.debt(now()).max(it.written.debt(now()))))
    }
}

/// Answers a Fetch within the quota.
pub(crate) async fn fetch(cx: &Context, mut request: FetchRequest) -> FetchResponse {
    let metering =
        cx.session.throttle.meters().and_then(|(it, now)| Some((it, it.fetched.bytes_per_s()?, now)));
    if let Some((meters, bytes_per_s, now)) = &metering {
        let patience = PATIENCE.min(Duration::from_millis(request.max_wait_ms.max(0) as u64));
        sleep(meters.fetched.debt(now()).min(patience)).await;
        if let pause @ 1.. = millis(meters.fetched.debt(now())) {
            return FetchResponse::default().with_throttle_time_ms(pause);
        }
        request.max_bytes = request.max_bytes.min(bytes_per_s.get().try_into().unwrap_or(i32::MAX));
    }
    let mut response = crate::fetch::request::fetch(cx, request).await;
    if let Some((meters, _, now)) = metering {
        response.throttle_time_ms = millis(meters.fetched.debt(now()).max(meters.read.debt(now())));
    }
    response
}

fn millis(pause: Duration) -> i32 {
    pause.as_millis().try_into().unwrap_or(i32::MAX)
}
