//! Telling a transactional librdkafka that a node has frozen, when it has no request here that could be [refused](super::departures).
//!
//! Its only batch may be at the frozen node, and it then sends the others nothing for a minute. But it asks who leads whenever one of its
//! connections closes. So for a moment after a loss, its idle connections are hung up on. It may put the question to the frozen node, so
//! those that it opens in their place and does not use are hung up on too.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures_util::future::join_all;
use tidelog_protocol::timing::{BACKOFF, RETRY};
use tokio::time::Instant;

use super::departures::NEWS_FOR;
use super::probes::Presence;
use crate::clients::table::Quirk;
use crate::context::Connection;
use crate::lock;
use crate::session::Session;

/// What one connection has been used for.
#[derive(Default)]
pub(crate) struct Activity {
    requests: AtomicU64,
    answers: AtomicU64,
    is_transactional: AtomicBool,
}

impl Activity {
    /// The first bytes of one have come.
    pub fn on_request(&self) {
        self.requests.fetch_add(1, Relaxed);
    }

    pub fn on_answer(&self) {
        self.answers.fetch_add(1, Relaxed);
    }

    pub(super) fn has_answered_all(&self) -> bool {
        self.requests.load(Relaxed) == self.answers.load(Relaxed)
    }

    pub fn on_transactional_request(&self) {
        self.is_transactional.store(true, Relaxed);
    }
}

/// Ends when it is time to hang up.
pub(crate) async fn until_due(connection: &Connection, session: &Session) {
    let (activity, opened_at) = (&connection.activity, Instant::now());
    let mut lost_at = opened_at.checked_sub(NEWS_FOR).unwrap_or(opened_at);
    loop {
        lost_at = connection.node.until_peer_lost(lost_at).await;
        while lost_at.elapsed() < NEWS_FOR && may_be_unaware(connection, lost_at, opened_at) {
            let answers = activity.answers.load(Relaxed);
            tokio::time::sleep(BACKOFF).await;
            let is_idle = || activity.requests.load(Relaxed) == answers;
            let would_leave = lock(&connection.client.software).has(Quirk::AsksWhoLeadsAtAHangUp);
            if would_leave && is_idle() && Box::pin(is_any_frozen(connection, session)).await && is_idle() {
                return;
            }
        }
    }
}

/// A producer without an id must not be told, since it would overtake what it has in flight at the frozen node.
fn may_be_unaware(connection: &Connection, lost_at: Instant, opened_at: Instant) -> bool {
    let (activity, prompts) = (&connection.activity, lock(&connection.prompts));
    let is_unused_redial = opened_at > lost_at && activity.requests.load(Relaxed) <= 1;
    (activity.is_transactional.load(Relaxed) || is_unused_redial)
        && prompts.may_repeat != Some(false)
        && prompts.informed_at < Some(lost_at)
}

/// Clients find out for themselves about a node that has ended.
async fn is_any_frozen(connection: &Connection, session: &Session) -> bool {
    let Some(brokers) = connection.node.brokers().await else { return false };
    let (down, since) = (brokers.all.iter().filter(|it| !it.is_up), Instant::now());
    let probes = down.map(|it| tokio::time::timeout(3 * RETRY, session.probes.of(&it.node, since)));
    join_all(probes).await.into_iter().any(|it| it.unwrap_or(Presence::Unknown) == Presence::Unknown)
}
