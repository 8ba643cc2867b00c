//! A transaction's batches. Their slots know by themselves which transaction is open, so the coordinator is asked only after a refusal.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Producer};
use tidelog_protocol::wire::{Caution, Habit, Habits};

use super::ask;
use crate::clients::software::is_kafka_pythons_id;
use crate::clients::table::{Quirk, Software};
use crate::context::Context;
use crate::lock;
use crate::records::Batch;

/// What a slot is told of this library's transactional producers. It guesses nothing for one: where only a guess
/// would do, the batch fails, and the producer aborts.
pub(crate) fn caution(cx: &Context, library: Software) -> Caution {
    let habits = library.habits();
    let facts = [Habit::NeverReusesNumbers, Habit::OvertakesItself].into_iter().filter(|it| habits.has(*it));
    // An old franz-go gives no name where it writes, and would wait five seconds before a retry.
    let may_be_franz =
        library == Software::Other && lock(&cx.connection.client.contests).is_nameless_and_new(cx.version);
    let may_be_given_up = library.has(Quirk::AbortsUnansweredBatches)
        && !library.has(Quirk::TakesAnEpochToAbort)
        && (!may_be_franz || is_kafka_pythons_id(&cx.client_id));
    Caution {
        is_transactional: true,
        may_be_given_up,
        habits: facts.fold(Habits::NONE, Habits::with),
        ..Caution::default()
    }
}

/// The transactional id and the producer that a Produce request names.
pub(crate) struct Writer(String, Producer);

impl Writer {
    pub fn of(request: &ProduceRequest) -> Option<Self> {
        let id = request.transactional_id.as_ref()?;
        let first = request.topic_data.first()?.partition_data.first()?;
        let (producer, epoch) = Batch::producer_of(first.records.as_deref()?)?;
        Some(Self(id.to_string(), Producer { id: producer, epoch }))
    }

    /// It must come before the request's batches are queued.
    pub async fn check(&self, cx: &Context) {
        super::holders::check(cx, &self.0, self.1).await;
    }

    /// A slot that has no transaction open may have forgotten that it fenced the producer. Or its leader may have been deposed,
    /// and never have heard of the transaction.
    pub async fn explain_refusals(&self, cx: &Context, response: &mut ProduceResponse) {
        super::forwarding::note_client(cx);
        let refused = ResponseError::InvalidTxnState.code();
        if response.responses.iter().flat_map(|it| &it.partition_responses).all(|it| it.error_code != refused)
        {
            return;
        }
        let described = ask(cx, &self.0, Action::Describe).await;
        for topic in &mut response.responses {
            let stream = cx.topic(&topic.name).await.map(|it| it.stream.id);
            for slot in topic.partition_responses.iter_mut().filter(|it| it.error_code == refused) {
                let error = match &described {
                    Ok(Answer::Description(summary, _)) if summary.producer != self.1 => {
                        ResponseError::InvalidProducerEpoch
                    }
                    Ok(Answer::Description(summary, participants)) if summary.outcome.is_none() => {
                        let has = |stream| {
                            participants
                                .topics
                                .get(&stream)
                                .is_some_and(|it| it.1.contains(&(slot.index as u32)))
                        };
                        if !stream.map_or(true, has) {
                            continue;
                        }
                        ResponseError::NotEnoughReplicas
                    }
                    Err(error) if error.is_retriable() => ResponseError::NotEnoughReplicas,
                    Err(error) => *error,
                    Ok(_) => continue,
                };
                (slot.error_code, slot.error_message) = (error.code(), None);
            }
        }
    }
}
