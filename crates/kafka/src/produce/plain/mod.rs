//! Producers without an id. Nothing in their batches says what came before, so the gateway keeps their order.

pub(crate) mod hearing;
pub(crate) mod keeping;
pub(crate) mod moves;
pub(crate) mod retries;
