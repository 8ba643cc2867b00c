//! Batches without a producer id: how they are queued, and what the gateway learns from the answers.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Shared;
use kafka_protocol::ResponseError;
use tidelog_client::{AppendError, Appending, SlotBatch};
use tokio::time::{Instant, timeout_at};

use super::keeping::{Kept, Terms};
use super::spares::Spare;
use crate::brokers::redials;
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::produce::copy::copy;
use crate::produce::sender::{LONGEST_TIMEOUT, Sender, TIME_TO_ANSWER};
use crate::records::Batch;
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// A batch that is on its way to its slot.
pub(crate) struct Queued {
    wait: Wait,
    has_strays: bool,
    pub(super) spare: Option<Box<Spare>>,
}

enum Wait {
    /// Since when. It may have been joined to a batch that is kept, and its client would not wait for that.
    Unnumbered(Shared<Appending>, Instant, Terms),
    /// Since when, and its overtime.
    Kept(Kept, Instant, Duration),
    Refused(Error, Kept),
    /// It is being waited for elsewhere.
    Taken,
}

impl Queued {
    /// What will become of the batch, if its slot may refuse its keys.
    pub fn fate_if_refusable(&self) -> Option<Shared<Appending>> {
        match &self.wait {
            Wait::Unnumbered(appending, ..) if self.has_strays => Some(appending.clone()),
            Wait::Kept(kept, ..) if self.has_strays => kept.fate(),
            _ => None,
        }
    }

    /// Those on which it has gone, if it may be refused for them and its retry would get no turn.
    pub(super) fn unguarded_terms(&self) -> Option<Terms> {
        if let Wait::Unnumbered(.., terms) = self.wait {
            Some(terms).filter(|it| it.may_be_refused())
        } else {
            None
        }
    }

    /// Waits for the fate of a batch that is not kept.
    pub(super) async fn is_refused_for_its_keys(&self) -> bool {
        let Wait::Unnumbered(appending, since, _) = &self.wait else { return false };
        outcome_in_time(appending.clone(), *since).await == Err(AppendError::Unclaimed)
    }

    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self { wait: Wait::Taken, has_strays: false, spare: None })
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.wait, Wait::Refused(..))
    }

    /// Whether its slot has been sent just its records, as one batch.
    pub fn is_whole(&self) -> bool {
        !matches!(&self.wait, Wait::Kept(kept, ..) if kept.count() > kept.new.len() as u64)
    }

    pub fn into_kept(self) -> Option<Kept> {
        match self.wait {
            Wait::Kept(kept, ..) | Wait::Refused(_, kept) => Some(kept),
            Wait::Unnumbered(..) | Wait::Taken => None,
        }
    }
}

async fn outcome_in_time(
    appending: Shared<Appending>,
    since: Instant,
) -> std::result::Result<u64, AppendError> {
    let until = since + LONGEST_TIMEOUT - TIME_TO_ANSWER / 2;
    timeout_at(until, appending).await.unwrap_or(Err(AppendError::TimedOut))
}

/// A batch is stored only while its producer waits for it. One that wants no acks may hang up at once, and sends nothing again.
fn limit_wait(cx: &Context, ours: &mut SlotBatch, sender: Sender) {
    ours.overtime = sender.overtime;
    ours.sender = sender.wants_acks.then(|| cx.connection.plain.presence.clone() as _);
}

/// For a batch whose retry could not be told from a new one.
pub(crate) fn append(
    cx: &Context,
    (topic, slot): (&Topic, u32),
    (mut ours, has_strays): (SlotBatch, bool),
    sender: Sender,
) -> Queued {
    limit_wait(cx, &mut ours, sender);
    let earlier =
        lock(&cx.connection.plain.spares).last((topic.stream.id, slot)).filter(|_| !sender.is_claiming_again);
    earlier.iter().for_each(|(terms, _)| terms.impose_on(&mut ours));
    let (terms, has_strays) = (Terms::of(&ours), has_strays || earlier.is_some());
    let appending = cx.session.writer.append(&topic.stream, ours, None, PATIENCE).shared();
    Queued { wait: Wait::Unnumbered(appending, Instant::now(), terms), has_strays, spare: None }
}

/// For a batch without a producer id, whose retry can be known.
pub(crate) async fn append_and_keep(
    cx @ Context { session, connection, .. }: &Context,
    (topic, slot): (&Topic, u32),
    (theirs, has_room): (&std::result::Result<Batch<'_>, ResponseError>, bool),
    sender @ Sender { overtime, allowance, .. }: Sender,
) -> Result<Queued> {
    let mut ours = SlotBatch::new(topic.slots, slot).ok_or(ResponseError::UnknownTopicOrPartition)?;
    let (theirs, slot_id) = (theirs.as_ref().map_err(|error| *error)?, (topic.stream.id, slot));
    let terms = lock(&connection.plain.keeper).terms(slot_id, &session.rooms.retries);
    let (mut kept, refusal) = {
        let mut keeper = lock(&connection.plain.keeper);
        let mut kept = keeper.begin(slot_id);
        theirs.for_each_into(&mut ours, |it, ours| {
            if keeper.is_new(&mut kept, &it) { copy(it, topic, ours) } else { Ok(()) }
        })?;
        keeper.on_seen(&kept);
        let refusal =
            if has_room { keeper.refusal_of(&kept) } else { Some(ResponseError::NotEnoughReplicas) };
        (kept, refusal)
    };
    let has_strays = terms.may_be_refused() || !ours.strays().is_empty();
    // A client that asked who leads might be moved from here, and overtake what it has in flight.
    let may_prompt = !lock(&connection.plain.keeper).has_sick_links();
    let admitted = if let Some(refusal) = refusal.filter(|_| !kept.new.is_empty()) {
        Err(refusal.into())
    } else if !kept.new.is_empty() && may_prompt && redials::should_prompt(cx) {
        Err(ResponseError::NotLeaderOrFollower.into())
    } else if terms.is_unclaimed || ours.strays().is_empty() {
        Ok(())
    } else {
        session.on_misplaced_keys(topic);
        Box::pin(session.claims.make(&session.writer, topic, slot, &mut ours, allowance)).await
    };
    let mut keeper = lock(&connection.plain.keeper);
    if admitted.is_ok() && !kept.new.is_empty() {
        limit_wait(cx, &mut ours, sender);
        terms.impose_on(&mut ours);
        let terms = Terms::of(&ours);
        keeper.queue(&mut kept, &topic.stream, ours);
        if terms.may_be_refused() {
            keeper.on_terms(&kept, terms);
        }
    }
    keeper.keep(slot_id, overtime);
    let wait = match admitted {
        Ok(()) => Wait::Kept(kept, Instant::now(), overtime),
        Err(error) if error.kind.is_retriable() => {
            keeper.on_refused(&mut kept, error.kind, &session.rooms.retries);
            Wait::Refused(error, kept)
        }
        Err(error) => return Err(error),
    };
    Ok(Queued { wait, has_strays, spare: None })
}

/// What has become of a request's batches.
#[derive(Default)]
pub(crate) struct Outcomes {
    /// Those that their producer will send again once it has the answer, which may yet wait for other slots.
    expected: Vec<Kept>,
    /// The pieces of the present batch that are saved.
    saved: Vec<Kept>,
}

impl Outcomes {
    /// The outer error is the gateway's own refusal.
    pub async fn wait_for(
        &mut self,
        batch: Queued,
        cx @ Context { session, .. }: &Context,
    ) -> Result<std::result::Result<u64, AppendError>> {
        Ok(match batch.wait {
            Wait::Unnumbered(appending, since, _) => outcome_in_time(appending, since).await,
            Wait::Kept(kept, since, overtime) => {
                let mut outcome = kept.outcome(&session.writer, since, overtime).await;
                if cx.client_has(Quirk::ResendsAllBehindAFailure)
                    && lock(&cx.connection.plain.keeper).recalls(&kept, since, outcome.is_err())
                {
                    outcome = outcome.and(Err(AppendError::TimedOut));
                }
                if outcome.is_err() { &mut self.expected } else { &mut self.saved }.push(kept);
                outcome
                    .map(|offset| offset.unwrap_or_else(|| lock(&cx.connection.client.software).no_offset()))
            }
            Wait::Refused(error, kept) => {
                self.expected.push(kept);
                return Err(error);
            }
            Wait::Taken => unreachable!("a batch is waited for once"),
        })
    }

    pub fn count_of_last_piece(&self) -> u64 {
        self.saved.last().map_or(0, Kept::count)
    }

    /// Every piece of a batch has its outcome. A retry will bring the saved ones again too.
    pub fn end_batch(&mut self, will_be_retried: bool) {
        self.expected.extend(std::mem::take(&mut self.saved).into_iter().filter(|_| will_be_retried));
    }

    /// The request is about to be answered.
    pub fn report(self, cx: &Context) {
        for kept in self.expected {
            lock(&cx.connection.plain.keeper).on_failed(kept, &cx.session.rooms.retries);
        }
    }
}
