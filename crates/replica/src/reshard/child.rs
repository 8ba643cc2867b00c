//! A reserved child waits to be told that its parents are sealed. It never drops itself.

use tidelog_protocol::{Decision, Intent, Offset};

use super::{Signal, Turn};
use crate::state::{Command, Phase};

#[derive(Default)]
pub(super) struct AsChild {
    /// The intent that wants this partition open, and at which offset.
    opening: Option<(Intent, Offset)>,
}

impl AsChild {
    pub fn on_prepare(intent: &Intent, turn: &mut Turn<'_>) {
        turn.signal(intent, intent.decider, Signal::Prepared(intent.id, turn.id));
    }

    pub fn on_decided(&mut self, intent: Intent, decision: &Decision) {
        if let Decision::Sealed(endings) = decision {
            self.opening = endings.iter().map(|ending| ending.offset).max().map(|start| (intent, start));
        }
    }

    pub fn advance(&mut self, turn: &mut Turn<'_>) -> Option<Command> {
        if turn.state.phase == Phase::Reserved {
            return self.opening.as_ref().map(|(_, start)| Command::Open(*start));
        }
        let (intent, _) = self.opening.take()?;
        turn.signal(&intent, intent.decider, Signal::Opened(intent.id, turn.id));
        None
    }
}
