//! Transactions. A client's entry node is named as its coordinator, and relays to the real one, as it does for groups.
//!
//! Clients add each slot and group to a transaction themselves, since no node claims the second version of Kafka's protocol.

pub(crate) mod admin;
pub(crate) mod batches;
pub(crate) mod forwarding;
pub(crate) mod offsets;
pub(crate) mod producers;
pub(crate) mod waking;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProducerId;
use tidelog_client::{BatchSender, Error as ClientError};
use tidelog_protocol::timing::POLL;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::wire::kafka_group::Stamp;
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Error, Producer};
use tokio::time::Instant;

use crate::context::Context;
use crate::groups::state::{GroupState, Stamps};
use crate::groups::{self, TRY_AGAIN};
use crate::{PATIENCE, lock};

type Result<T> = std::result::Result<T, ResponseError>;

async fn ask(cx: &Context, name: &str, action: Action) -> Result<Answer> {
    Box::pin(cx.session.admin.ask_about_transaction(name, action))
        .await
        .map_err(trouble)?
        .map_err(kafka_error)
}

/// Asks for a change, under a stamp from these of the connection's `stamps`, for as long as the coordinator says to wait.
async fn change(
    cx: &Context,
    (name, stamps): (&str, fn(&mut GroupState) -> &mut Stamps),
    action: impl Fn(Stamp) -> Action,
) -> Result<Answer> {
    forwarding::note_client(cx);
    let deadline = Instant::now() + PATIENCE;
    let take_ticket = || async {
        // Its client may have gone on elsewhere, and a new ticket would make this request the later.
        if cx.is_late {
            return Err(TRY_AGAIN);
        }
        match ask(cx, name, Action::TakeTicket).await? {
            Answer::Ticket(_) if cx.connection.plain.presence.has_gone() => Err(TRY_AGAIN),
            Answer::Ticket(ticket) => Ok(ticket),
            _ => Err(ResponseError::UnknownServerError),
        }
    };
    loop {
        let (ticket, seq) = stamps(&mut lock(&cx.connection.groups)).next(name);
        let stamp = Stamp { ticket: *ticket.get_or_try_init(take_ticket).await?, seq };
        match ask(cx, name, action(stamp)).await {
            Ok(Answer::Wait) if Instant::now() < deadline => tokio::time::sleep(POLL).await,
            Ok(Answer::Wait) => return Err(ResponseError::ConcurrentTransactions),
            // Another connection has been used since. If the client asks again here, this one is the later after all.
            Err(TRY_AGAIN) => {
                stamps(&mut lock(&cx.connection.groups)).discard(name, &ticket);
                return Err(TRY_AGAIN);
            }
            answer => return answer,
        }
    }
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
