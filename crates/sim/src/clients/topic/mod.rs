//! The clients of the one topic. Each acts by itself, on dice of its own, until it is told to finish.

mod changelog;
mod committed;
mod consumer;
mod native;
mod producer;
mod renumbering;
mod resending;
mod scripted;
mod transactor;

use std::collections::BTreeSet;

use tidelog_client::machine::Endpoints;

pub(crate) use self::changelog::{ChangeWriter, Scanner};
pub(crate) use self::committed::CommittedReader;
pub(crate) use self::consumer::SlotConsumer;
pub(crate) use self::native::NativeProducer;
pub(crate) use self::producer::SlotProducer;
pub use self::producer::{Conduct, Sending};
pub(crate) use self::renumbering::RenumberingProducer;
pub(crate) use self::resending::ResendingGateway;
pub(crate) use self::scripted::ScriptedWriter;
pub use self::scripted::{SlotAnswers, SlotErrand};
pub use self::transactor::Transacting;
pub(crate) use self::transactor::Transactor;
use super::Client;
use crate::check::Checker;
use crate::check::transactions::Place;

pub(crate) trait TopicClient: Client {
    /// The gateway that serves it dies, and it carries on through another.
    fn reconnect(&mut self, endpoints: Endpoints);

    /// It begins nothing more, and sees through what it has begun.
    fn finish(&mut self);

    /// Whether it has stopped at a topic that may be torn.
    fn is_refused(&self) -> bool {
        false
    }

    /// How many records it has read and kept.
    fn records_read(&self) -> u64 {
        0
    }

    /// Which committed records it has read, if it reads the transactions' topic.
    fn places_read(&self) -> Option<&BTreeSet<Place>> {
        None
    }

    /// Whether its buffer is so small that each few records take a round trip.
    fn has_tiny_buffer(&self) -> bool {
        false
    }

    /// What it is still waiting for.
    fn lag(&self, checker: &Checker) -> Option<String>;
}
