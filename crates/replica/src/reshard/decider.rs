//! The deciding parent takes an intent from the map to its outcome: prepare, freeze, seal, open, report.

use std::time::Duration;

use tidelog_protocol::{Decision, Ending, Instant, Intent, IntentId, PartitionId, marks};

use super::{REPEAT_EVERY, Signal, Turn};
use crate::Effect;
use crate::state::{Command, Phase};

/// How long the others have to get ready. Writes flow meanwhile, so it can be generous.
const PREPARING_TIME: Duration = Duration::from_millis(2500);
/// The children's replicas hear of the intent at about the same time as the decider, so the first
/// `Prepare` usually finds no leader yet. It is repeated sooner at first.
const FIRST_REPEAT: Duration = Duration::from_millis(5);
/// The controller may be gone for long, and nothing waits for it but the next reshard.
const REPORT_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct AsDecider {
    attempt: Option<Attempt>,
    /// An intent that somebody wants decided now.
    demanded: Option<Intent>,
}

struct Attempt {
    intent: Intent,
    began: Instant,
    step: Step,
    repeat_at: Instant,
    prepared: Vec<PartitionId>,
    partner_ending: Option<Ending>,
    opened: Vec<PartitionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Preparing,
    Freezing,
    Sealing,
    Opening,
    Reporting,
}

impl AsDecider {
    fn attempt_at(&mut self, intent: IntentId) -> Option<&mut Attempt> {
        self.attempt.as_mut().filter(|attempt| attempt.intent.id == intent)
    }

    pub fn on_prepared(&mut self, intent: IntentId, from: PartitionId) {
        if let Some(attempt) = self.attempt_at(intent).filter(|attempt| !attempt.prepared.contains(&from)) {
            attempt.prepared.push(from);
        }
    }

    pub fn on_frozen(&mut self, intent: IntentId, ending: Ending) {
        if let Some(attempt) = self.attempt_at(intent) {
            attempt.partner_ending = Some(ending);
        }
    }

    pub fn on_opened(&mut self, intent: IntentId, child: PartitionId) {
        if let Some(attempt) = self.attempt_at(intent).filter(|attempt| !attempt.opened.contains(&child)) {
            attempt.opened.push(child);
        }
    }

    pub fn on_demand(&mut self, intent: Intent, turn: &mut Turn<'_>) {
        if intent.decider == turn.id {
            self.demanded = Some(intent);
        }
    }

    pub fn advance(&mut self, turn: &mut Turn<'_>) -> Option<Command> {
        let abort = self.answer_demand(turn);
        // Once sealed, the log is enough to go on with, however far behind this node's map may be.
        let intent = match &turn.state.phase {
            Phase::Sealed(intent, _) if !turn.outlook.is_published => Some(intent),
            _ => turn.outlook.intent,
        };
        let intent = intent.filter(|intent| intent.decider == turn.id);
        self.attempt.take_if(|attempt| intent.is_none_or(|intent| intent.id != attempt.intent.id));
        let Some(intent) = intent else { return abort };
        let attempt = self.attempt.get_or_insert_with(|| Attempt::begin(intent, turn));
        abort.or(attempt.advance(turn))
    }

    /// The answer needs nothing but the log, so it can be given for an intent that the map never showed.
    fn answer_demand(&mut self, turn: &mut Turn<'_>) -> Option<Command> {
        let id = self.demanded.as_ref()?.id;
        let Some(decision) = turn.state.decision(id) else { return Some(Command::Abort(id)) };
        let intent = self.demanded.take()?;
        if let Some(partner) = intent.partner {
            turn.signal(&intent, partner, Signal::Decided(intent.clone(), decision.clone()));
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
            repeat_at: turn.now,
            prepared: Vec::new(),
            partner_ending: None,
            opened: Vec::new(),
        };
        if turn.state.decision(intent.id).is_some() {
            marks::reached("new leader carried on a decided reshard");
        }
        attempt.log("begun");
        attempt
    }

    fn advance(&mut self, turn: &mut Turn<'_>) -> Option<Command> {
        let decision = turn.state.decision(self.intent.id);
        let step = self.step_for(decision.as_ref());
        if step != self.step {
            (self.step, self.repeat_at) = (step, turn.now);
            self.log_step(decision.as_ref());
        }
        if turn.now >= self.repeat_at {
            self.repeat_at = turn.now + self.send_signals(decision, turn);
        }
        match step {
            Step::Sealing => Some(Command::Seal(self.intent.clone(), self.partner_ending)),
            Step::Preparing | Step::Freezing if turn.now - self.began >= PREPARING_TIME => {
                marks::reached("decider gave up on an intent");
                Some(Command::Abort(self.intent.id))
            }
            _ => None,
        }
    }

    fn step_for(&self, decision: Option<&Decision>) -> Step {
        let unopened = self.children().any(|child| !self.opened.contains(&child));
        match decision {
            Some(Decision::Sealed(_)) if unopened && marks::rule("children-open-before-publishing") => {
                Step::Opening
            }
            Some(_) => Step::Reporting,
            None if self.others().any(|other| !self.prepared.contains(&other)) => Step::Preparing,
            None if self.intent.partner.is_some() && self.partner_ending.is_none() => Step::Freezing,
            None => Step::Sealing,
        }
    }

    /// Asks for what this step is waiting for, and says how long to wait before asking again.
    fn send_signals(&self, decision: Option<Decision>, turn: &mut Turn<'_>) -> Duration {
        let intent = &self.intent;
        match (self.step, decision) {
            (Step::Preparing, _) => {
                for other in self.others().filter(|other| !self.prepared.contains(other)) {
                    turn.signal(intent, other, Signal::Prepare(intent.clone()));
                }
                return (turn.now - self.began).clamp(FIRST_REPEAT, REPEAT_EVERY);
            }
            (Step::Freezing, _) => {
                intent
                    .partner
                    .into_iter()
                    .for_each(|to| turn.signal(intent, to, Signal::Freeze(intent.clone())));
            }
            (_, Some(decision)) => {
                for other in self.others().filter(|other| !self.opened.contains(other)) {
                    turn.signal(intent, other, Signal::Decided(intent.clone(), decision.clone()));
                }
                if self.step == Step::Reporting {
                    turn.effects.push(Effect::Outcome(intent.id, decision));
                    return REPORT_EVERY;
                }
            }
            (_, None) => {}
        }
        REPEAT_EVERY
    }

    fn children(&self) -> impl Iterator<Item = PartitionId> {
        self.intent.children.iter().map(|child| child.id)
    }

    fn others(&self) -> impl Iterator<Item = PartitionId> {
        self.children().chain(self.intent.partner)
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
        tracing::info!(intent = %self.intent.id, partition = %self.intent.decider, step = %step, "reshard");
    }
}
