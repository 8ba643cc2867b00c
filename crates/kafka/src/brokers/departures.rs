//! Telling a client that one of its entry nodes is lost.
//!
//! A frozen node closes no connection, so its clients would wait until their requests time out. The protocol has no
//! way to tell them. But a client that hears `NOT_LEADER_OR_FOLLOWER` from a healthy node asks again who leads, and
//! librdkafka then drops a broker that is no longer listed. So for a moment after a loss, a few requests are refused.
//!
//! Only fetches and idempotent batches are. Any other producer would store what it had in flight a second time.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tidelog_client::Sequence;
use tidelog_protocol::timing::{ACK_TIMEOUT, BACKOFF};
use tidelog_protocol::{Address, Brokers, StreamId};
use tokio::time::Instant;

use crate::brokers::probes::Presence;
use crate::brokers::redials;
use crate::brokers::{Broker, Cluster};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;

/// A client may well put its question to the frozen node, so it is prompted more than once.
pub(super) const NEWS_FOR: Duration = Duration::from_secs(4);
/// A client that uses a single node cannot be prompted if that one freezes. So it is soon made to ask again.
const LED_FOR: Duration = Duration::from_secs(3);

/// Several prompts fit in it, and with the wait for the news it is well within five seconds.
const REFUSALS_WAIT_FOR: Duration = Duration::from_secs(2);

/// KafkaJS would join its group afresh, and repeat what it had not committed. It has a single entry node anyway.
const FIRST_FETCH_TO_PROMPT: i16 = 12;
const FIRST_PRODUCE_TO_PROMPT: i16 = 8;

/// The brokers that a client is shown although they lead nothing.
///
/// librdkafka hangs up on a broker that is no longer listed, and sends again what it had in flight there. That frees it
/// from a frozen node, but without a producer id it doubles records. So such a producer is left to wait for its answers.
pub(crate) fn still_listed(cx: &Context, unusable: Vec<(Broker, bool)>, names_topics: bool) -> Vec<Broker> {
    let may_repeat = lock(&cx.connection.prompts).may_repeat;
    // An admin client names none, and asks something of every broker that it is shown. But librdkafka's producers name none
    // on a new connection either.
    let may_be_a_producer = names_topics || cx.client_has(Quirk::HangsUpOnUnlistedBrokers);
    let is_listed = |is_up| may_repeat.map_or(is_up && may_be_a_producer, |may_repeat| !may_repeat);
    unusable.into_iter().filter(|(_, is_up)| is_listed(*is_up)).map(|(broker, _)| broker).collect()
}

pub(crate) fn should_refuse_fetch(cx: &Context) -> bool {
    lock(&cx.connection.prompts).may_repeat.get_or_insert(true);
    should_prompt(cx, FIRST_FETCH_TO_PROMPT)
}

/// The batches behind one that is refused are refused too. It may be a repeat, and if the next were acknowledged,
/// librdkafka would call it delivered without ever learning its offset.
pub(crate) fn should_refuse_batch(cx: &Context, slot: (StreamId, u32), sequence: Option<Sequence>) -> bool {
    let mut prompts = lock(&cx.connection.prompts);
    prompts.may_repeat = Some(sequence.is_some() && prompts.may_repeat != Some(false));
    prompts.has_written = true;
    let Some(sequence) = sequence else { return false };
    match prompts.batch {
        Some((_, _, at)) if at.elapsed() >= BACKOFF => prompts.batch = None,
        Some((place, refused, _)) if place == slot && sequence.is_past(refused.first) => return true,
        Some((place, ..)) if place == slot => prompts.batch = None,
        _ => {}
    }
    drop(prompts);
    let is_prompt = should_prompt(cx, FIRST_PRODUCE_TO_PROMPT) || redials::should_prompt(cx);
    if is_prompt {
        lock(&cx.connection.prompts).batch = Some((slot, sequence, Instant::now()));
    }
    is_prompt
}

/// Whether a request that came at `since`, and is refused for good, should be refused as a prompt for now.
///
/// Idempotent librdkafka would send nothing more until every node had answered it, so it could not be told to leave a frozen one.
pub(crate) async fn should_put_off_refusal(cx: &Context, since: Instant) -> bool {
    let may_repeat = lock(&cx.connection.prompts).may_repeat == Some(true);
    if !may_repeat || !cx.client_has(Quirk::DrainsAfterARefusal) {
        return false;
    }
    join_all(cx.cluster().await.others.iter().map(|node| cx.session.probes.of(node, since))).await;
    let Some(brokers) = cx.connection.node.brokers().await else { return false };
    let Cluster { passed_over, .. } = cx.view_of(brokers.clone());
    let informed_at = lock(&cx.connection.prompts).informed_at;
    let mut seen = lock(&cx.session.departures.0);
    seen.update(brokers);
    let is_news = |at: Instant| at.elapsed() < REFUSALS_WAIT_FOR && informed_at < Some(at);
    seen.lost.iter().any(|(address, at)| is_news(*at) && passed_over.contains(address))
}

/// Whether this request should be refused, so that its client asks again who leads.
fn should_prompt(cx: &Context, first_version: i16) -> bool {
    if cx.version < first_version {
        return false;
    }
    let producer = (first_version == FIRST_PRODUCE_TO_PROMPT).then(|| *lock(&cx.connection.client.software));
    if lock(&cx.connection.prompts).led_at.take_if(|at| at.elapsed() >= LED_FOR).is_some() {
        return true;
    }
    // It would move only the slot that was refused, and has only three retries.
    if producer.is_some_and(|it| it.has(Quirk::MovesOnlyTheRefusedSlot)) {
        return false;
    }
    let mut seen = lock(&cx.session.departures.0);
    if seen.looked_at.is_none_or(|at| at.elapsed() >= ACK_TIMEOUT) {
        seen.looked_at = Some(Instant::now());
        let (looking, session) = (cx.connection.node.brokers(), cx.session.clone());
        tokio::spawn(async move { looking.await.map(|brokers| lock(&session.departures.0).update(brokers)) });
    }
    seen.lost.retain(|(_, at)| at.elapsed() < NEWS_FOR);
    let mut prompts = lock(&cx.connection.prompts);
    let news = seen.lost.iter().filter(|(_, at)| prompts.informed_at < Some(*at));
    let news: Vec<_> = news.map(|(address, _)| address.clone()).collect();
    let is_due = !news.is_empty() && prompts.checked_at.is_none_or(|at| at.elapsed() >= BACKOFF);
    let Some(brokers) = seen.brokers.clone().filter(|_| is_due) else { return false };
    prompts.checked_at = Some(Instant::now());
    let is_in_rack = |it: &&tidelog_protocol::Broker| prompts.rack.as_ref() == Some(&it.zone);
    let is_news_of_rack =
        brokers.all.iter().filter(is_in_rack).any(|it| !it.is_usable && news.contains(&it.address));
    drop((prompts, seen));
    let cluster = cx.view_of(Brokers::clone(&brokers));
    let is_news = is_news_of_rack || cluster.passed_over.iter().any(|address| news.contains(address));
    if is_news && producer.is_some_and(|it| it.has(Quirk::AsksWhoLeadsSeldom)) {
        // It sends a refused slot nothing until it has asked, which it does every five seconds at most. So it is prompted
        // once, and not for a node that has ended, which it finds for itself. It asks through another connection.
        let since = Instant::now().checked_sub(NEWS_FOR / 2).unwrap_or_else(Instant::now);
        let is_frozen = |(_, node): &(_, Address)| {
            cx.session.probes.of(node, since).now_or_never() == Some(Presence::Unknown)
        };
        let is_due = cluster.down.iter().any(is_frozen);
        if is_due {
            lock(&cx.connection.prompts).informed_at = Some(Instant::now());
        }
        return is_due;
    }
    is_news
}
