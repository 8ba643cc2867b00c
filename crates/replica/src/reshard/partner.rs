//! The right parent of a merge freezes when asked, and stays frozen until it learns the decision.

use std::time::Duration;

use tidelog_protocol::{Decision, Instant, Intent, IntentId, marks};

use super::{Bequest, REPEAT_EVERY, Signal, Turn};
use crate::state::{Command, Phase};

/// How long it stays frozen before it presses the decider.
const PATIENCE: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct AsPartner {
    asked_to_prepare: Option<IntentId>,
    asked_to_freeze: Option<Intent>,
    decision: Option<(IntentId, Decision)>,
    /// The intent that it is frozen for, and when to press for a decision.
    press: Option<(IntentId, Instant)>,
}

impl AsPartner {
    pub fn on_prepare(&mut self, intent: IntentId) {
        self.asked_to_prepare = Some(intent);
    }

    pub fn on_freeze(&mut self, intent: Intent) {
        self.asked_to_freeze = Some(intent);
    }

    pub fn on_decided(&mut self, intent: IntentId, decision: Decision) {
        self.decision = Some((intent, decision));
    }

    pub fn advance(&mut self, bequest: Option<&Bequest>, turn: &mut Turn<'_>) -> Option<Command> {
        let state = turn.state;
        // There is a bequest once its own map shows the intent, and then it knows where to send its answers.
        if let Some(intent) = bequest.filter(|bequest| bequest.is_nearly_done(turn)).map(Bequest::intent)
            && self.asked_to_prepare.take_if(|id| *id == intent.id).is_some()
        {
            turn.signal(intent, intent.decider, Signal::Prepared(intent.id, turn.spec.id));
        }
        let asked = self.asked_to_freeze.take_if(|intent| !state.may_stop_for(intent.id));
        self.press.take_if(|_| !matches!(state.phase, Phase::Frozen(..)));
        if let Phase::Frozen(intent, ending) = &state.phase {
            if asked.is_some_and(|asked| asked.id == intent.id)
                && let Some(piece) =
                    bequest.zip(intent.children.first()).and_then(|(it, child)| it.last_piece(child.id, turn))
            {
                turn.signal(intent, intent.decider, Signal::Frozen(intent.id, *ending, piece));
            }
            let has_waited_long = self.press_for_decision(intent, turn);
            let is_this = |void| {
                void == intent.id || !marks::rule("the map's word voids only the freeze that it is about")
            };
            if turn.outlook.void_freeze.is_some_and(is_this) && marks::rule("a frozen parent asks the map") {
                marks::reached("frozen parent learnt of the abort from the map");
                return Some(Command::Abort(intent.id));
            }
            if has_waited_long && !marks::rule("a frozen parent never thaws alone") {
                return Some(Command::Abort(intent.id));
            }
        }
        let frozen_for = |id| matches!(&state.phase, Phase::Frozen(intent, _) if intent.id == id);
        match &self.decision {
            Some((id, Decision::Sealed(endings))) if frozen_for(*id) => {
                Some(Command::Concur(*id, endings.clone()))
            }
            // Even when not frozen, so that a late `Freeze` finds the floor raised.
            Some((id, Decision::Aborted)) if state.decision(*id).is_none() => Some(Command::Abort(*id)),
            _ => self.asked_to_freeze.clone().map(Command::Freeze),
        }
    }

    fn press_for_decision(&mut self, intent: &Intent, turn: &mut Turn<'_>) -> bool {
        self.press.take_if(|(id, _)| *id != intent.id);
        let (_, at) = self.press.get_or_insert((intent.id, turn.now + PATIENCE));
        let due = turn.now >= *at;
        if due {
            marks::reached("frozen parent pressed for a decision");
            *at = turn.now + REPEAT_EVERY;
            turn.signal(intent, intent.decider, Signal::Decide(intent.clone()));
        }
        due
    }

    pub fn wake_at(&self) -> Instant {
        self.press.map_or(Instant::NEVER, |(_, at)| at)
    }
}
