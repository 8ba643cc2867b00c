//! Transactions. A client's entry node is named as its coordinator, and relays to the real one, as it does for groups.
//!
//! Clients add each slot and group to a transaction themselves, since no node claims the second version of Kafka's protocol.

pub(crate) mod admin;
pub(crate) mod batches;
pub(crate) mod forwarding;
pub(crate) mod holders;
pub(crate) mod offsets;
pub(crate) mod producers;
pub(crate) mod tickets;
pub(crate) mod unretried;
pub(crate) mod waking;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProducerId;
use tidelog_client::Error as ClientError;
use tidelog_protocol::timing::POLL;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::wire::kafka_group::Stamp;
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Error, Producer};
use tokio::time::Instant;

use crate::context::Context;
use crate::groups::{self, TRY_AGAIN};
use crate::{PATIENCE, lock};
use tickets::{Footing, Subject, first_stamp};

type Result<T> = std::result::Result<T, ResponseError>;

async fn ask(cx: &Context, name: &str, action: Action) -> Result<Answer> {
    Box::pin(cx.session.admin.ask_about_transaction(name, action))
        .await
        .map_err(trouble)?
        .map_err(kafka_error)
}

/// Asks for a change, under the connection's [ticket](tickets), for as long as the coordinator says to wait.
async fn change(cx: &Context, subject: Subject<'_>, action: impl Fn(Stamp) -> Action) -> Result<Answer> {
    forwarding::note_client(cx);
    let deadline = Instant::now() + PATIENCE;
    let footing = lock(&cx.connection.groups).transaction_tickets.footing(subject, cx.date);
    let (name, refused_starts) = (subject.name(), &cx.session.refused_starts);
    let is_start = || matches!(action(Stamp::default()), Action::Init(..));
    let mut prover = unretried::prover(cx, name);
    // The client must be there after the ticket is taken.
    let proved_stamp = async |prover| -> Result<Stamp> {
        let stamp = take_ticket(cx, subject).await?;
        unretried::prove(cx, name, prover).await;
        Ok(stamp)
    };
    let (mut stamp, mut is_first) = match footing {
        Footing::Stamp(stamp) => (stamp, false),
        Footing::NoTicket if !cx.is_late => {
            let is_older = |_, at| at < cx.connection.calendar.opened_at();
            let older = refused_starts.latest(name, is_older).filter(|_| is_start());
            (first_stamp(older.unwrap_or_default()), true)
        }
        Footing::NoTicket | Footing::OlderThanTicket => {
            (proved_stamp(prover.take().ok_or(TRY_AGAIN)?).await?, false)
        }
    };
    let mut started = None;
    loop {
        let mut action = action(stamp);
        if let Action::Init(_, init) = &mut action {
            // Under its ticket a start only confirms the producer that it was given, and fences none that has started since.
            // One that raises an epoch names a producer already, by which its copies are known.
            init.former = init.former.or(started);
        }
        let answer = ask(cx, name, action).await;
        let is_overtaken = started.is_some() && answer == Err(ResponseError::ProducerFenced);
        match if is_overtaken { Err(TRY_AGAIN) } else { answer } {
            Ok(Answer::Wait) if Instant::now() < deadline => tokio::time::sleep(POLL).await,
            Ok(Answer::Wait) => return Err(ResponseError::ConcurrentTransactions),
            // Made again under a ticket of its own, it keeps out its copies on other connections.
            Ok(answer) if is_first => {
                started = if let Answer::Producer(producer) = answer { Some(producer) } else { None };
                (stamp, is_first) = (take_ticket(cx, subject).await?, false)
            }
            Err(TRY_AGAIN) if let Some(prover) = prover.take() => {
                (stamp, is_first) = (proved_stamp(prover).await?, false)
            }
            // Another connection may have been used since. If the client asks again here, this one is the later after all.
            Err(TRY_AGAIN) => {
                let renewed = take_ticket(cx, subject).await?;
                if is_start() {
                    refused_starts.note(name, renewed.ticket);
                }
                return Err(TRY_AGAIN);
            }
            answer => return answer,
        }
    }
}

/// It is for the requests that are read after the next answer.
async fn take_ticket(cx: &Context, subject: Subject<'_>) -> Result<Stamp> {
    let Answer::Ticket(ticket) = ask(cx, subject.name(), Action::TakeTicket).await? else {
        return Err(ResponseError::UnknownServerError);
    };
    Ok(lock(&cx.connection.groups).transaction_tickets.keep(subject, ticket, cx.connection.calendar.today()))
}

fn producer(ProducerId(id): ProducerId, epoch: i16) -> Producer {
    Producer { id: id as u64, epoch: epoch as u16 }
}

/// The error code in a request's answer. Its versions below `first_with_fenced` have another for a fenced producer.
fn code<T>(cx: &Context, first_with_fenced: i16, result: &Result<T>) -> i16 {
    match result {
        Ok(_) => 0,
        Err(ResponseError::ProducerFenced) if cx.version < first_with_fenced => {
            ResponseError::InvalidProducerEpoch.code()
        }
        Err(error) => error.code(),
    }
}

fn kafka_error(error: Error) -> ResponseError {
    match error {
        Error::Superseded => TRY_AGAIN,
        Error::Fenced => ResponseError::ProducerFenced,
        Error::UnknownId => ResponseError::InvalidProducerIdMapping,
        Error::InvalidState => ResponseError::InvalidTxnState,
        Error::InvalidTimeout => ResponseError::InvalidTransactionTimeout,
        Error::InvalidRequest => ResponseError::InvalidRequest,
        Error::NoRoom => {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "a coordinator has no room for more transactional ids: use fewer, or raise --memory"
                )
            });
            ResponseError::CoordinatorNotAvailable
        }
        Error::Unauthorized => ResponseError::TransactionalIdAuthorizationFailed,
        Error::Group(error) => groups::kafka_error(error),
    }
}

fn trouble(error: ClientError) -> ResponseError {
    match error {
        ClientError::Refused(Refusal::Denied(_)) => ResponseError::TransactionalIdAuthorizationFailed,
        error => groups::trouble(error),
    }
}
