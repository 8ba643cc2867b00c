//! Errors, under the codes by which Kafka's clients decide whether to try again.

use kafka_protocol::ResponseError;
use kafka_protocol::protocol::StrBytes;
use tidelog_client::{AppendError, Error as ClientError};
use tidelog_protocol::wire::Refusal;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Why something could not be done to a topic.
#[derive(Clone, Debug)]
pub(crate) struct Error {
    pub kind: ResponseError,
    /// Only some answers have a place for it.
    pub message: Option<StrBytes>,
}

impl Error {
    pub fn new(kind: ResponseError, message: impl ToString) -> Self {
        Self { kind, message: Some(message.to_string().into()) }
    }
}

impl From<ResponseError> for Error {
    fn from(kind: ResponseError) -> Self {
        Self { kind, message: None }
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        let kind = match &error {
            ClientError::Refused(Refusal::UnknownStream(_) | Refusal::NotFound(_))
            | ClientError::StreamDeleted(_) => ResponseError::UnknownTopicOrPartition,
            ClientError::Refused(Refusal::StreamExists(_)) => ResponseError::TopicAlreadyExists,
            ClientError::Refused(Refusal::Invalid(_)) => ResponseError::InvalidRequest,
            ClientError::Refused(Refusal::Denied(_)) => ResponseError::TopicAuthorizationFailed,
            ClientError::Refused(Refusal::Unavailable(_) | Refusal::NoCluster)
            | ClientError::TimedOut { .. } => ResponseError::RequestTimedOut,
            ClientError::BadObject { .. } | ClientError::Damaged { .. } => ResponseError::CorruptMessage,
            // Clients show this to their application, and stay where they are.
            ClientError::TornTransactions => ResponseError::PolicyViolation,
            _ => ResponseError::UnknownServerError,
        };
        Self::new(kind, error)
    }
}

impl From<AppendError> for Error {
    fn from(error: AppendError) -> Self {
        let kind = match error {
            AppendError::Gap | AppendError::Unclaimed | AppendError::Contested => {
                ResponseError::NotEnoughReplicas
            }
            // Of the errors that no client retries, only this one does not say that nothing was stored.
            AppendError::MayBeStored | AppendError::Abandoned => ResponseError::UnknownServerError,
            AppendError::NoRoom | AppendError::NoRoomForKey(_) => ResponseError::KafkaStorageError,
            AppendError::Behind => ResponseError::OutOfOrderSequenceNumber,
            // Clients take it for success.
            AppendError::AlreadyStored => ResponseError::DuplicateSequenceNumber,
            AppendError::StaleEpoch => ResponseError::InvalidProducerEpoch,
            AppendError::NotInTransaction => ResponseError::InvalidTxnState,
            AppendError::TimedOut => ResponseError::RequestTimedOut,
            AppendError::StreamDeleted => ResponseError::UnknownTopicOrPartition,
            AppendError::Denied(_) => ResponseError::TopicAuthorizationFailed,
            AppendError::Invalid(_) | AppendError::Misnumbered(_) => ResponseError::InvalidRecord,
        };
        Self::new(kind, error)
    }
}

/// Java's consumer throws at any code that it does not expect here, even one that can be retried.
pub(crate) fn for_consumer(error: &Error) -> ResponseError {
    match error.kind {
        ResponseError::RequestTimedOut => ResponseError::NotLeaderOrFollower,
        ResponseError::InvalidTopicException => ResponseError::UnknownTopicOrPartition,
        kind => kind,
    }
}
