//! How large a call may be. It is checked where the call enters, before any of it is queued, sent on or proposed.

use tidelog_protocol::codec;
use tidelog_protocol::wire::kafka_transaction::Action;
use tidelog_protocol::wire::{GroupRequest, Refusal, Request};

/// A stream's settings with all their tags, or a credential for hundreds of streams.
const MAX_BYTES: usize = 64 << 10;
/// A checkpoint has a run for each edge between partitions, and a stream has at most 16,384 open.
const MAX_CHECKPOINT_BYTES: usize = 1 << 20;

pub(super) fn check(request: &Request) -> Result<(), Refusal> {
    let limit = match request {
        Request::Group(GroupRequest::Transaction(it)) if matches!(it.action, Action::Notify(_)) => {
            return Err(Refusal::Invalid("only a coordinator tells a group of a transaction".into()));
        }
        // Their coordinator has limits of its own, and answers in each kind of group's own terms.
        Request::Group(_) | Request::Lifeline(..) => return Ok(()),
        Request::Lineage { .. } | Request::EarlierLineage(..) => MAX_CHECKPOINT_BYTES,
        _ => MAX_BYTES,
    };
    let too_large = || Refusal::Invalid(format!("such a request is at most {} KiB", limit >> 10));
    (codec::encoded_bytes(request) <= limit).then_some(()).ok_or_else(too_large)
}
