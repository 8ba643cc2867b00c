//! Writing: Produce and InitProducerId.

pub(crate) mod claims;
mod copy;
pub(crate) mod idempotent;
pub(crate) mod key_seqs;
pub(crate) mod plain;
mod queue;
pub(crate) mod request;
mod sender;
mod verdicts;
