//! Keeping a producer without an id in order through a planned stop, and after it.
//!
//! When its slot moves, it goes on at the new node without waiting for what it has in flight at the old one, and nothing in
//! a batch says what it follows. So a node that stops gives it no reason to move before it has taken its batches back, and one
//! that has come back takes none until the client has settled, and its stand-in has had time to store the earlier ones.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use kafka_protocol::messages::ProduceRequest;
use tidelog_protocol::timing::{BACKOFF, REQUEST_TIMEOUT};

use crate::context::Context;
use crate::records::Batch;

/// A client keeps its stand-in until it next asks who leads. By default that is within five minutes, or ten for Sarama.
const MOVES_BACK_WITHIN: Duration = Duration::from_secs(11 * 60);

pub(crate) fn may_be_moving_back(restarted_at: Instant) -> bool {
    restarted_at.elapsed() < MOVES_BACK_WITHIN
}

/// Keeps a client that was hung up on from being greeted while it may yet be told to move, and leave a batch behind here.
pub(crate) async fn let_clients_leave(restarted_at: Instant) {
    tokio::time::sleep_until((restarted_at + REQUEST_TIMEOUT).into()).await;
}

/// Holds a connection's first write. What makes a client move back is often the next node's stop, so its last batch at
/// the stand-in may be waiting for a handover.
pub(crate) async fn let_earlier_batches_land(cx: &Context, request: &ProduceRequest) {
    if cx.connection.may_be_moving_back.swap(false, Relaxed) && needs_order(request) {
        tokio::time::sleep(BACKOFF).await;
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
    request.acks != 0 && first.is_some_and(|it| Batch::decode(it).is_ok_and(|it| it.sequence.is_none()))
}
