//! A gateway that sends just the batches that a script has given it, and keeps their answers.

use std::cell::RefCell;
use std::rc::Rc;

use tidelog_client::machine::{AppendError, Endpoints, SlotBatch, SlotWriter};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::{Sequence, SlotCall};
use tidelog_protocol::{Instant, Stream};

use super::TopicClient;
use crate::Checked;
use crate::check::Checker;
use crate::clients::{Client, Moment};
use crate::dice::secs;

/// In the order in which they have come.
pub type SlotAnswers = Rc<RefCell<Vec<Result<u64, AppendError>>>>;

/// What a script has a gateway send.
pub enum SlotErrand {
    /// Without a sequence, the gateway numbers it.
    Batch(SlotBatch, Option<Sequence>),
    /// To this slot.
    Call(u32, SlotCall),
}

pub(crate) struct ScriptedWriter {
    writer: SlotWriter<()>,
    topic: Stream,
    unsent: Vec<SlotErrand>,
    pub answers: SlotAnswers,
}

impl ScriptedWriter {
    pub fn start(endpoints: Endpoints, topic: Stream, unsent: Vec<SlotErrand>) -> Self {
        Self { writer: SlotWriter::new(endpoints, 1 << 20), topic, unsent, answers: SlotAnswers::default() }
    }
}

impl Client for ScriptedWriter {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.writer
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, _: &mut Checker) -> Checked<Instant> {
        let deadline = moment.local.instant + secs(30);
        for errand in self.unsent.drain(..) {
            match errand {
                SlotErrand::Batch(batch, sequence) => {
                    self.writer.submit((), &self.topic, (batch, sequence), deadline)
                }
                SlotErrand::Call(slot, call) => self.writer.call((), &self.topic, (slot, call), deadline),
            }
        }
        let due = self.writer.turn(moment.local, net);
        while let Some(((), answer)) = self.writer.next_answer() {
            self.answers.borrow_mut().push(answer);
        }
        Ok(due)
    }
}

impl TopicClient for ScriptedWriter {
    fn reconnect(&mut self, endpoints: Endpoints) {
        self.writer = SlotWriter::new(endpoints, 1 << 20);
    }

    fn finish(&mut self) {}

    fn lag(&self, _: &Checker) -> Option<String> {
        None
    }
}
