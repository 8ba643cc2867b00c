//! The right parent of a merge freezes when asked, and stays frozen until it learns the decision.

use tidelog_protocol::timing::{DOWN_AFTER, RETRY};
use tidelog_protocol::{Decision, Instant, Intent, IntentId, marks};

use super::{Signal, StateTransfer, Turn};
use crate::state::{Command, Phase};

#[derive(Default)]
pub(super) struct AsParticipant {
    asked_to_prepare: Option<IntentId>,
    asked_to_freeze: Option<Intent>,
    decision: Option<(IntentId, Decision)>,
    /// The intent that it is frozen for, and when to press for a decision.
    press: Option<(IntentId, Instant)>,
}

impl AsParticipant {
    pub fn on_prepare(&mut self, intent: IntentId) {
        self.asked_to_prepare = Some(intent);
    }

    pub fn on_freeze(&mut self, intent: Intent) {
        self.asked_to_freeze = Some(intent);
    }

    pub fn on_decided(&mut self, intent: IntentId, decision: Decision) {
        self.decision = Some((intent, decision));
    }

    pub fn advance(
        &mut self,
        state_transfer: Option<&StateTransfer>,
        turn: &mut Turn<'_>,
    ) -> Option<Command> {
        let state = turn.state;
        self.answer_prepare(state_transfer, turn);
        // A freeze that can no longer be applied has been already, or never will be.
        let settled = self.asked_to_freeze.take_if(|intent| !state.may_stop_for(intent.id));
        let Phase::Frozen(intent, ending) = &state.phase else {
            self.press = None;
            return self.obey(None, turn);
        };
        if settled.is_some_and(|asked| asked.id == intent.id)
            && let Some(child) = intent.children.first()
            && let Some(piece) =
                state_transfer.and_then(|state_transfer| state_transfer.last_piece(child.id, turn))
        {
            turn.signal(intent, intent.coordinator, Signal::Frozen(intent.id, *ending, piece));
        }
        self.press_for_decision(intent, turn);
        if is_void(intent.id, turn) {
            return Some(Command::Abort(intent.id));
        }
        self.obey(Some(intent.id), turn)
    }

    /// There is a state transfer once its own map shows the intent, and then it knows where to send its answers.
    fn answer_prepare(&mut self, state_transfer: Option<&StateTransfer>, turn: &mut Turn<'_>) {
        if let Some(intent) = state_transfer
            .filter(|state_transfer| state_transfer.is_nearly_done(turn))
            .map(StateTransfer::intent)
            && self.asked_to_prepare.take_if(|id| *id == intent.id).is_some()
        {
            turn.signal(intent, intent.coordinator, Signal::Prepared(intent.id, turn.spec.id));
        }
    }

    /// What the coordinator has said that this log does not show yet.
    fn obey(&self, frozen_by: Option<IntentId>, turn: &Turn<'_>) -> Option<Command> {
        match &self.decision {
            Some((id, Decision::Sealed(endings))) if frozen_by == Some(*id) => {
                Some(Command::Concur(*id, endings.clone()))
            }
            // Even when not frozen, so that a late `Freeze` finds the floor raised.
            Some((id, Decision::Aborted)) if turn.state.decision(*id).is_none() => Some(Command::Abort(*id)),
            _ => self.asked_to_freeze.clone().map(Command::Freeze),
        }
    }

    fn press_for_decision(&mut self, intent: &Intent, turn: &mut Turn<'_>) {
        self.press.take_if(|(id, _)| *id != intent.id);
        let (_, at) = self.press.get_or_insert((intent.id, turn.now + DOWN_AFTER));
        if turn.now >= *at {
            marks::reached("frozen parent pressed for a decision");
            *at = turn.now + RETRY;
            turn.signal(intent, intent.coordinator, Signal::Decide(intent.clone()));
        }
    }

    pub fn wake_at(&self) -> Instant {
        self.press.map_or(Instant::NEVER, |(_, at)| at)
    }
}

/// Whether the map says that the intent which froze this partition was aborted.
fn is_void(frozen_by: IntentId, turn: &Turn<'_>) -> bool {
    let is_void = turn.outlook.void_freeze == Some(frozen_by);
    if is_void {
        marks::reached("frozen parent learnt of the abort from the map");
    }
    is_void
}
