//! The deciding parent takes an intent from the map to its outcome: prepare, freeze, seal, open, report.

use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, RETRY};
use tidelog_protocol::{Decision, Ending, Instant, Intent, IntentId, NodeId, PartitionId, marks};

use super::roll_call::RollCall;
use super::{Signal, StateTransfer, Turn};
use crate::Effect;
use crate::piece::Piece;
use crate::state::Command;

/// How long the others have to get ready, counted from the last roll call that all their nodes answered, or
/// from when a key table last got further on its way.
const PREPARING_TIME: Duration = Duration::from_millis(2500);
/// The roll is called only in this part of an attempt. A healthy one is over before, and a hopeless one must end.
const ROLL_CALLS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(10);
/// The children's replicas hear of the intent at about the same time as the coordinator, so the first
/// `Prepare` usually finds no leader yet. It is repeated sooner at first.
pub(super) const FIRST_REPEAT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct AsCoordinator {
    attempt: Option<Attempt>,
    /// An intent that somebody wants decided now.
    demanded: Option<Intent>,
}

struct Attempt {
    intent: Intent,
    began: Instant,
    step: Step,
    step_began: Instant,
    repeat_at: Instant,
    prepared: Vec<PartitionId>,
    roll_call: RollCall,
    /// When either parent's state transfer last made progress.
    progressed_at: Instant,
    frozen_participant: Option<(Ending, Piece)>,
    opened: Vec<PartitionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Preparing,
    Freezing,
    Sealing,
    Opening,
    Reporting,
}

impl AsCoordinator {
    fn attempt_at(&mut self, intent: IntentId) -> Option<&mut Attempt> {
        self.attempt.as_mut().filter(|attempt| attempt.intent.id == intent)
    }

    pub fn on_prepared(&mut self, intent: IntentId, from: PartitionId) {
        if let Some(attempt) = self.attempt_at(intent).filter(|attempt| !attempt.prepared.contains(&from)) {
            attempt.prepared.push(from);
        }
    }

    /// Answers count only while preparing, so they can never add to the time for which a participant is frozen.
    pub fn on_present(&mut self, now: Instant, intent: IntentId, partition: PartitionId, node: NodeId) {
        if let Some(attempt) = self.attempt_at(intent).filter(|attempt| attempt.step == Step::Preparing) {
            attempt.roll_call.on_present(now, partition, node);
        }
    }

    pub fn on_progress(&mut self, now: Instant, intent: IntentId) {
        if let Some(attempt) = self.attempt_at(intent).filter(|attempt| attempt.step == Step::Preparing) {
            attempt.progressed_at = now;
        }
    }

    pub fn on_frozen(&mut self, intent: IntentId, frozen: (Ending, Piece)) {
        if let Some(attempt) = self.attempt_at(intent) {
            attempt.frozen_participant = Some(frozen);
        }
    }

    pub fn on_opened(&mut self, intent: IntentId, child: PartitionId) {
        if let Some(attempt) = self.attempt_at(intent).filter(|attempt| !attempt.opened.contains(&child)) {
            attempt.opened.push(child);
        }
    }

    pub fn on_demand(&mut self, intent: Intent, turn: &mut Turn<'_>) {
        if intent.coordinator == turn.spec.id {
            self.demanded = Some(intent);
        }
    }

    pub fn on_overdue(&mut self, intent: Intent, turn: &mut Turn<'_>) {
        // An attempt that is under way gives up by itself, and knows better than the controller when to.
        if turn.state.decision(intent.id).is_none() && self.attempt_at(intent.id).is_some() {
            marks::reached("coordinator waited for slow participants");
        } else {
            self.on_demand(intent, turn);
        }
    }

    pub fn advance(
        &mut self,
        state_transfer: Option<&StateTransfer>,
        turn: &mut Turn<'_>,
    ) -> Option<Command> {
        let abort = self.answer_demand(turn);
        let state_transfer =
            state_transfer.filter(|state_transfer| state_transfer.intent().coordinator == turn.spec.id);
        self.attempt.take_if(|attempt| {
            state_transfer.is_none_or(|state_transfer| state_transfer.intent().id != attempt.intent.id)
        });
        let Some(state_transfer) = state_transfer else { return abort };
        let attempt = self.attempt.get_or_insert_with(|| Attempt::begin(state_transfer.intent(), turn));
        abort.or(attempt.advance(state_transfer, turn))
    }

    /// The answer needs nothing but the log, so it can be given for an intent that the map never showed.
    fn answer_demand(&mut self, turn: &mut Turn<'_>) -> Option<Command> {
        let id = self.demanded.as_ref()?.id;
        let Some(decision) = turn.state.decision(id) else { return Some(Command::Abort(id)) };
        let intent = self.demanded.take()?;
        if let Some(participant) = intent.participant {
            turn.signal(&intent, participant, Signal::Decided(id, decision.clone()));
        }
        if decision == Decision::Aborted {
            turn.effects.push(Effect::Outcome(id, decision));
        }
        None
    }

    pub fn wake_at(&self) -> Instant {
        self.attempt.as_ref().map_or(Instant::NEVER, |attempt| attempt.repeat_at)
    }
}

impl Attempt {
    fn begin(intent: &Intent, turn: &Turn<'_>) -> Self {
        let attempt = Self {
            intent: intent.clone(),
            began: turn.now,
            step: Step::Preparing,
            step_began: turn.now,
            repeat_at: turn.now,
            prepared: Vec::new(),
            roll_call: RollCall::default(),
            progressed_at: turn.now,
            frozen_participant: None,
            opened: Vec::new(),
        };
        if turn.state.decision(intent.id).is_some() {
            marks::reached("new leader carried on a decided reshard");
        }
        attempt.log("begun");
        attempt
    }

    fn advance(&mut self, state_transfer: &StateTransfer, turn: &mut Turn<'_>) -> Option<Command> {
        let decision = turn.state.decision(self.intent.id);
        let step = self
            .step_for(decision.as_ref(), self.step != Step::Preparing || state_transfer.is_nearly_done(turn));
        assert!(step >= self.step, "a reshard never goes back, as from {:?} to {step:?}", self.step);
        if step != self.step {
            (self.step, self.step_began, self.repeat_at) = (step, turn.now, turn.now);
            self.log_step(decision.as_ref());
        }
        if turn.now >= self.repeat_at {
            self.repeat_at = turn.now + self.send_signals(decision, state_transfer, turn);
        }
        let waiting_since =
            self.roll_call.all_present_at(&self.intent).unwrap_or(self.began).max(self.progressed_at);
        match step {
            Step::Sealing => Some(Command::Seal(self.intent.clone(), self.frozen_participant.clone())),
            Step::Preparing | Step::Freezing if turn.now - waiting_since >= PREPARING_TIME => {
                marks::reached("coordinator gave up on an intent");
                Some(Command::Abort(self.intent.id))
            }
            _ => None,
        }
    }

    fn step_for(&self, decision: Option<&Decision>, has_transferred_state: bool) -> Step {
        let unopened = self.children().any(|child| !self.opened.contains(&child));
        match decision {
            Some(Decision::Sealed(_)) if unopened => Step::Opening,
            Some(_) => Step::Reporting,
            None if !has_transferred_state => Step::Preparing,
            None if self.others().any(|other| !self.prepared.contains(&other)) => Step::Preparing,
            None if self.intent.participant.is_some() && self.frozen_participant.is_none() => Step::Freezing,
            None => Step::Sealing,
        }
    }

    /// Asks for what this step is waiting for, and says how long to wait before asking again.
    fn send_signals(
        &self,
        decision: Option<Decision>,
        state_transfer: &StateTransfer,
        turn: &mut Turn<'_>,
    ) -> Duration {
        let intent = &self.intent;
        match (self.step, decision) {
            (Step::Preparing, _) => {
                let calls_roll = ROLL_CALLS.contains(&(turn.now - self.began));
                for other in self.others().filter(|other| calls_roll || !self.prepared.contains(other)) {
                    turn.signal(intent, other, Signal::Prepare { intent: intent.clone(), calls_roll });
                }
                return (turn.now - self.began).clamp(FIRST_REPEAT, RETRY);
            }
            (Step::Freezing, _) => {
                intent
                    .participant
                    .into_iter()
                    .for_each(|to| turn.signal(intent, to, Signal::Freeze(intent.clone())));
            }
            (_, Some(decision)) => {
                if let Some(participant) = intent.participant {
                    turn.signal(intent, participant, Signal::Decided(intent.id, decision.clone()));
                }
                if let Decision::Sealed(endings) = &decision {
                    self.open_children(endings, state_transfer, turn);
                }
                if self.step == Step::Reporting {
                    turn.effects.push(Effect::Outcome(intent.id, decision));
                    // The controller may be gone for long, and nothing waits for it but the next reshard.
                    return ACK_TIMEOUT;
                }
                // An `Open` carries a piece of a table. On a full link, its repeats would only hold up the first.
                return (turn.now - self.step_began).clamp(RETRY, ACK_TIMEOUT);
            }
            (_, None) => {}
        }
        RETRY
    }

    fn open_children(&self, endings: &[Ending], state_transfer: &StateTransfer, turn: &mut Turn<'_>) {
        for child in self.children().filter(|child| !self.opened.contains(child)) {
            if let Some(piece) = state_transfer.last_piece(child, turn) {
                let pieces =
                    std::iter::once(piece).chain(turn.state.participants_last_piece.clone()).collect();
                turn.signal(&self.intent, child, Signal::Open(self.intent.clone(), endings.to_vec(), pieces));
            }
        }
    }

    fn children(&self) -> impl Iterator<Item = PartitionId> {
        self.intent.children.iter().map(|child| child.id)
    }

    fn others(&self) -> impl Iterator<Item = PartitionId> {
        self.children().chain(self.intent.participant)
    }

    fn log_step(&self, decision: Option<&Decision>) {
        self.log(match (self.step, decision) {
            (Step::Preparing, _) => "begun",
            (Step::Freezing, _) => "freezing",
            (Step::Sealing, _) => "sealing",
            (Step::Opening, _) => "sealed",
            (Step::Reporting, Some(Decision::Aborted)) => "aborted",
            (Step::Reporting, _) => "opened",
        });
    }

    fn log(&self, step: &str) {
        tracing::info!(intent = %self.intent.id, partition = %self.intent.coordinator, step = %step, "reshard");
    }
}
