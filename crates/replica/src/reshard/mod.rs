//! Splits, merges and rolls, as the leaders of the partitions involved carry them out.
//!
//! The *decider* (the only parent, or the left one) drives. Its log holds the single commit point. The
//! *partner* (a merge's right parent) and the children only answer, and never give up on their own.
//!
//! All that matters is in the logs. What is here is a leader's notes, and its successor starts without
//! them, so every signal may be lost or repeated. `docs/resharding.md` tells the whole story.

mod bequest;
mod child;
mod decider;
mod expiry;
mod partner;
mod roll_call;

use std::time::Duration;

use bytes::Bytes;
use tidelog_consensus::Group;
use tidelog_protocol::{Instant, Intent, PartitionId, codec};

use self::bequest::Bequest;
use self::child::AsChild;
use self::decider::AsDecider;
use self::expiry::Expiry;
use self::partner::AsPartner;
use crate::state::{Command, State};
use crate::{Effect, Outlook, Phase, Signal, Spec, Tuning};

/// How often a signal is repeated until it has had its effect.
const REPEAT_EVERY: Duration = Duration::from_millis(50);

/// What the roles work with.
pub(crate) struct Turn<'a> {
    pub now: Instant,
    pub spec: &'a Spec,
    pub tuning: &'a Tuning,
    pub term: u64,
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
    bequest: Option<Bequest>,
    expiry: Expiry,
    /// The index of the last command proposed. One is in flight at a time.
    proposed: u64,
}

impl Resharding {
    pub fn on_signal(&mut self, signal: Signal, turn: &mut Turn<'_>) {
        match signal {
            Signal::Prepare { intent, .. } if intent.partner == Some(turn.spec.id) => {
                self.partner.on_prepare(intent.id)
            }
            Signal::Prepare { intent, .. } => AsChild::on_prepare(&intent, turn),
            Signal::Freeze(intent) => self.partner.on_freeze(intent),
            Signal::Decided(intent, decision) => self.partner.on_decided(intent, decision),
            Signal::Bequeath(intent, piece) => self.child.on_bequeath(intent, piece),
            Signal::Inherited { child, source, reached, leader } => {
                if let Some(bequest) = self.bequest.as_mut().filter(|bequest| bequest.is_from(source)) {
                    bequest.on_inherited(turn.now, child, reached, leader);
                }
            }
            Signal::Open(intent, start, last_pieces) => self.child.on_open(intent, start, last_pieces),
            Signal::Prepared(intent, from) => self.decider.on_prepared(intent, from),
            Signal::Frozen(intent, ending, piece) => self.decider.on_frozen(intent, (ending, piece)),
            Signal::Opened(intent, child) => {
                self.decider.on_opened(intent, child);
                self.bequest.iter_mut().for_each(|bequest| bequest.on_opened(child));
            }
            Signal::Decide(intent) => self.decider.on_demand(intent, turn),
            Signal::Overdue(intent) => self.decider.on_overdue(intent, turn),
            Signal::Present(intent, partition, node) => {
                self.decider.on_present(turn.now, intent, partition, node)
            }
        }
    }

    pub fn advance(&mut self, turn: &mut Turn<'_>) {
        self.mind_bequest(turn);
        let bequest = self.bequest.as_ref();
        let wanted = [
            self.child.advance(turn),
            self.partner.advance(bequest, turn),
            self.decider.advance(bequest, turn),
            self.expiry.advance(turn),
        ];
        if let Some(command) = wanted.into_iter().flatten().next()
            && turn.group.can_propose()
            && !self.holds_writes(turn.group)
        {
            self.proposed = turn.group.propose(&codec::encode::<Command>(&command), Bytes::new());
        }
    }

    /// A parent bequeaths for as long as it is in an intent.
    fn mind_bequest(&mut self, turn: &mut Turn<'_>) {
        // Once sealed, the log is enough to go on with, however far behind this node's map may be.
        let intent = match &turn.state.phase {
            Phase::Sealed(intent, _) => {
                Some(intent).filter(|it| it.decider == turn.spec.id && !turn.outlook.is_published)
            }
            Phase::Reserved => None,
            Phase::Open | Phase::Frozen(..) => turn.outlook.intent,
        };
        self.bequest.take_if(|bequest| intent.is_none_or(|intent| intent.id != bequest.intent().id));
        // The command in flight may be an expiry, which moves every row.
        if self.bequest.is_none() && !self.holds_writes(turn.group) {
            self.bequest = intent.map(|intent| Bequest::begin(intent, turn));
        }
        self.bequest.iter_mut().for_each(|bequest| bequest.advance(turn));
    }

    pub fn is_bequeathing(&self) -> bool {
        self.bequest.is_some()
    }

    /// Whether a command is in flight. It may be a seal, so nothing may be appended behind it.
    pub fn holds_writes(&self, group: &Group) -> bool {
        self.proposed > group.applied().index
    }

    pub fn wake_at(&self) -> Instant {
        let bequest = self.bequest.as_ref().map_or(Instant::NEVER, Bequest::wake_at);
        self.decider.wake_at().min(self.partner.wake_at()).min(bequest).min(self.expiry.wake_at())
    }
}
