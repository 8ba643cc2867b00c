//! What is kept for one connection about its idempotent producers.

use std::sync::Mutex;

use super::epoch_bumps::EpochBumps;
use super::out_of_order::EarlyBatches;

#[derive(Default)]
pub(crate) struct IdempotentState {
    pub epoch_bumps: Mutex<EpochBumps>,
    pub early_batches: Mutex<EarlyBatches>,
}
