//! The real client machines, each with the little program that would use it.

mod consumer;
mod gateway;
mod operator;
mod topic;
mod worker;

use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Instant, Now};

pub(crate) use self::consumer::Consumer;
pub use self::consumer::Progress;
pub(crate) use self::gateway::Gateway;
pub(crate) use self::operator::Operator;
pub(crate) use self::topic::{ChangeWriter, Scanner, ScriptedWriter};
pub(crate) use self::topic::{
    CommittedReader, NativeProducer, RenumberingProducer, ResendingGateway, SlotConsumer, SlotProducer,
    TopicClient, Transactor,
};
pub use self::topic::{Conduct, Sending, SlotAnswers, SlotErrand, Transacting};
pub use self::worker::Application;
pub(crate) use self::worker::Worker;
use crate::Checked;
use crate::check::Checker;

pub(crate) trait Client {
    fn endpoint(&mut self) -> &mut dyn Endpoint;

    /// Gives the machine its turn, and shows the checker whatever came out.
    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant>;
}

/// A point in time.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    /// By the simulator's clock.
    pub real: Instant,
    /// By the clocks of the machine in question.
    pub local: Now,
}
