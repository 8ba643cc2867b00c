//! Splits, merges and rolls, as the leaders of the partitions involved carry them out.
//!
//! The *decider* (the only parent, or the left one) drives. Its log holds the single commit point. The
//! *partner* (a merge's right parent) and the children only answer, and never give up on their own.
//!
//! All that matters is in the logs. What is here is a leader's notes, and its successor starts without
//! them, so every signal may be lost or repeated. `docs/resharding.md` tells the whole story.

mod child;
mod decider;
mod partner;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_consensus::Group;
use tidelog_protocol::{Decision, Ending, Instant, Intent, IntentId, PartitionId, codec};

use self::child::AsChild;
use self::decider::AsDecider;
use self::partner::AsPartner;
use crate::state::{Command, State};
use crate::{Effect, Outlook};

/// How often a signal is repeated until it has had its effect.
const REPEAT_EVERY: Duration = Duration::from_millis(50);

/// From the leader of one partition in a reshard to the leader of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// To the children and the partner, while writes still flow: "Have you a leader?"
    Prepare(Intent),
    /// The answer.
    Prepared(IntentId, PartitionId),
    /// To the partner: "Stop, and tell me where."
    Freeze(Intent),
    /// The answer, once it is committed.
    Frozen(IntentId, Ending),
    /// To the decider, from whoever has waited too long: "Abort, unless you have decided."
    Decide(Intent),
    /// To the children and the partner: the committed decision.
    Decided(Intent, Decision),
    /// A child's answer, once it takes writes.
    Opened(IntentId, PartitionId),
}

/// What the roles work with.
pub(crate) struct Turn<'a> {
    pub now: Instant,
    pub id: PartitionId,
    pub state: &'a State,
    pub outlook: Outlook<'a>,
    pub group: &'a mut Group,
    pub effects: &'a mut Vec<Effect>,
}

impl Turn<'_> {
    /// Sends `signal` to a partition of `intent`. The intent knows the children even if the map does not.
    fn signal(&mut self, intent: &Intent, to: PartitionId, signal: Signal) {
        let child = intent.children.iter().find(|child| child.id == to);
        self.effects.push(Effect::Signal(to, child.map(|child| child.replicas.clone()), signal));
    }
}

/// A leader's notes on the reshards that its partition is part of.
#[derive(Default)]
pub(crate) struct Resharding {
    decider: AsDecider,
    partner: AsPartner,
    child: AsChild,
    /// The index of the last command proposed. One is in flight at a time.
    proposed: u64,
}

impl Resharding {
    pub fn on_signal(&mut self, signal: Signal, turn: &mut Turn<'_>) {
        match signal {
            Signal::Prepare(intent) if intent.partner == Some(turn.id) => {
                AsPartner::on_prepare(&intent, turn)
            }
            Signal::Prepare(intent) => AsChild::on_prepare(&intent, turn),
            Signal::Freeze(intent) => self.partner.on_freeze(intent),
            Signal::Decided(intent, decision) if intent.partner == Some(turn.id) => {
                self.partner.on_decided(intent.id, decision);
            }
            Signal::Decided(intent, decision) => self.child.on_decided(intent, &decision),
            Signal::Prepared(intent, from) => self.decider.on_prepared(intent, from),
            Signal::Frozen(intent, ending) => self.decider.on_frozen(intent, ending),
            Signal::Opened(intent, child) => self.decider.on_opened(intent, child),
            Signal::Decide(intent) => self.decider.on_demand(intent, turn),
        }
    }

    pub fn advance(&mut self, turn: &mut Turn<'_>) {
        let wanted = [self.child.advance(turn), self.partner.advance(turn), self.decider.advance(turn)];
        if let Some(command) = wanted.into_iter().flatten().next()
            && turn.group.can_propose()
            && !self.holds_writes(turn.group)
        {
            self.proposed = turn.group.propose(&codec::encode::<Command>(&command), Bytes::new());
        }
    }

    /// Whether a command is in flight. It may be a seal, so nothing may be appended behind it.
    pub fn holds_writes(&self, group: &Group) -> bool {
        self.proposed > group.applied().index
    }

    pub fn wake_at(&self) -> Instant {
        self.decider.wake_at().min(self.partner.wake_at())
    }
}
