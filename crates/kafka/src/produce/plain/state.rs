//! What is kept for one connection about its batches without a producer id.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use tidelog_client::SlotWriter;

use super::keeping::Keeper;
use super::presence::Presence;
use super::stay::Stay;

pub(crate) struct PlainState {
    pub keeper: Mutex<Keeper>,
    pub stay: Stay,
    pub presence: Arc<Presence>,
    /// When a request last waited in vain to know that its keys were taken.
    pub stalled_at: Mutex<Option<Instant>>,
    /// The connection was made soon after a restart, and has not written yet.
    pub may_be_moving_back: AtomicBool,
}

impl PlainState {
    pub fn new(writer: SlotWriter, may_be_moving_back: bool, presence: Presence) -> Self {
        Self {
            keeper: Keeper::new(writer).into(),
            stay: Stay::default(),
            presence: presence.into(),
            stalled_at: Mutex::default(),
            may_be_moving_back: may_be_moving_back.into(),
        }
    }
}
