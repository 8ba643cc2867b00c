//! What is kept for one connection about its batches without a producer id.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use futures_util::future::Shared;
use tidelog_client::{Appending, SlotWriter};
use tidelog_protocol::PartitionId;

use super::keeping::Keeper;
use super::presence::Presence;
use super::spares::Spares;
use super::stay::Stay;

pub(crate) struct PlainState {
    pub keeper: Mutex<Keeper>,
    pub stay: Stay,
    pub presence: Arc<Presence>,
    /// The partitions that have been waited for in vain, each until that batch has its answer.
    pub stalled: Mutex<BTreeMap<PartitionId, Shared<Appending>>>,
    pub spares: Mutex<Spares>,
    /// The connection was made soon after a restart, and has not written yet.
    pub may_be_moving_back: AtomicBool,
}

impl PlainState {
    pub fn new(
        writer: SlotWriter,
        has_sick_links: Arc<AtomicBool>,
        may_be_moving_back: bool,
        presence: Presence,
    ) -> Self {
        Self {
            keeper: Keeper::new(writer).minding(has_sick_links).into(),
            stay: Stay::default(),
            presence: presence.into(),
            stalled: Mutex::default(),
            spares: Mutex::default(),
            may_be_moving_back: may_be_moving_back.into(),
        }
    }
}
