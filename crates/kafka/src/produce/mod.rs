//! Writing: Produce and InitProducerId.

pub(crate) mod claims;
pub(crate) mod idempotent;
pub(crate) mod plain;
pub(crate) mod request;
