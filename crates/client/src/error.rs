//! What can go wrong with a call. What becomes of a record is an outcome, not an error.

use std::time::Duration;

use tidelog_protocol::wire::Refusal;

/// Why a call to the cluster failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The list of nodes is not one.
    #[error("`{0}` is not a list of nodes: give HOST:PORT, or several with commas between them")]
    BadAddress(String),
    /// The cluster said no, and would say so again.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No answer came in time. A change that was asked for may or may not have been made.
    #[error("no answer from the cluster in {} s: {trouble}", waited.as_secs_f32())]
    TimedOut {
        /// How long was allowed.
        waited: Duration,
        /// The last thing that went wrong.
        trouble: String,
    },
    /// The answer does not go with the question.
    #[error("the node's answer makes no sense: check that it runs the same version as this client")]
    Protocol,
}
