//! Splits, merges and rolls, as the leaders of the partitions involved carry them out.
//!
//! The *coordinator* (the only parent, or the left one) drives. Its log holds the single commit point. The
//! *participant* (a merge's right parent) and the children only answer, and never give up on their own.
//!
//! All that matters is in the logs. What is here is a leader's notes, and its successor starts without
//! them, so every signal may be lost or repeated. `docs/internals/resharding.md` tells the whole story.

mod child;
mod coordinator;
mod expiry;
mod participant;
mod roll_call;
mod state_transfer;

use bytes::Bytes;
use tidelog_consensus::Group;
use tidelog_protocol::{Decision, Instant, Intent, IntentId, PartitionId, codec};

use self::child::AsChild;
use self::coordinator::AsCoordinator;
use self::expiry::Expiry;
use self::participant::AsParticipant;
use self::state_transfer::StateTransfer;
use crate::keys::KeyTable;
use crate::state::{Command, State};
use crate::{Effect, Outlook, Phase, Signal, Spec, Tuning};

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
    coordinator: AsCoordinator,
    participant: AsParticipant,
    child: AsChild,
    state_transfer: Option<StateTransfer>,
    expiry: Expiry,
    /// The index of the last command proposed. One is in flight at a time.
    proposed: u64,
    /// A seal waits for the entries in flight, whose keys its pieces must have.
    is_draining: bool,
    /// How many entries of records may be in flight, while they would otherwise outrun the state transfer.
    pub most_entries: Option<u64>,
}

impl Resharding {
    pub fn on_signal(&mut self, signal: Signal, turn: &mut Turn<'_>) {
        match signal {
            Signal::Prepare { intent, .. } if intent.participant == Some(turn.spec.id) => {
                self.participant.on_prepare(intent.id)
            }
            Signal::Prepare { intent, .. } => AsChild::on_prepare(&intent, turn),
            Signal::Freeze(intent) => self.participant.on_freeze(intent),
            Signal::Decided(intent, decision) => self.participant.on_decided(intent, decision),
            Signal::TransferState(intent, piece) => self.child.on_transfer_state(intent, piece),
            Signal::Inherited { child, source, reached, leader } => {
                if let Some(state_transfer) =
                    self.state_transfer.as_mut().filter(|state_transfer| state_transfer.is_from(source))
                {
                    state_transfer.on_inherited(child, reached, leader, turn);
                    if state_transfer.has_progressed(turn) {
                        report_progress(state_transfer.intent(), &mut self.coordinator, turn);
                    }
                }
            }
            Signal::Open(intent, endings, last_pieces) => self.child.on_open(intent, endings, last_pieces),
            Signal::Prepared(intent, from) => {
                self.coordinator.on_prepared(intent, from);
                self.state_transfer.iter_mut().for_each(|it| it.on_prepared(turn.now, from));
            }
            Signal::Progress(intent) => self.coordinator.on_progress(turn.now, intent),
            Signal::Frozen(intent, ending, piece) => self.coordinator.on_frozen(intent, (ending, piece)),
            Signal::Opened(intent, child) => {
                self.coordinator.on_opened(intent, child);
                self.state_transfer.iter_mut().for_each(|state_transfer| state_transfer.on_opened(child));
            }
            Signal::Decide(intent) => self.coordinator.on_demand(intent, turn),
            Signal::Overdue(intent) => self.coordinator.on_overdue(intent, turn),
            Signal::Present(intent, partition, node) => {
                self.coordinator.on_present(turn.now, intent, partition, node)
            }
            Signal::WantStrays(..) | Signal::Strays(..) => {}
        }
    }

    pub fn advance(&mut self, turn: &mut Turn<'_>) {
        self.mind_state_transfer(turn);
        let state_transfer = self.state_transfer.as_ref();
        self.most_entries = state_transfer.and_then(|it| it.most_entries(turn));
        let wanted = [
            self.child.advance(turn),
            self.participant.advance(state_transfer, turn),
            self.coordinator.advance(state_transfer, turn),
            self.expiry.advance(turn),
        ];
        self.is_draining = false;
        if let Some(command) = wanted.into_iter().flatten().next()
            && turn.group.can_propose()
            && !self.holds_writes(turn.group)
            && let Some(command) = self.with_last_pieces(command, turn)
        {
            // It may hold a piece, which a vector that grew would copy again.
            let mut encoded = Vec::with_capacity(codec::encoded_bytes(&command));
            codec::encode_into::<Command>(&command, &mut encoded);
            self.proposed = turn.group.propose(&encoded, Bytes::new());
        }
    }

    /// Adds them to the seal of a large table. There is no command while that has to wait.
    fn with_last_pieces(&mut self, command: Command, turn: &Turn<'_>) -> Option<Command> {
        let large = self.state_transfer.as_ref().filter(|_| StateTransfer::is_long(turn));
        match (command, large) {
            (Command::Seal(intent, participant), Some(state_transfer)) => {
                self.is_draining = turn.group.entries_in_flight() > 0;
                let pieces = || state_transfer.last_pieces(turn);
                (!self.is_draining).then(|| Command::SealWithPieces(intent, participant, pieces()))
            }
            (command, _) => Some(command),
        }
    }

    /// A parent transfers its state for as long as it is in an intent.
    fn mind_state_transfer(&mut self, turn: &mut Turn<'_>) {
        // Once sealed, the log is enough to go on with, however far behind this node's map may be.
        let intent = match &turn.state.phase {
            Phase::Sealed(intent, _) => {
                Some(intent).filter(|it| it.coordinator == turn.spec.id && !turn.outlook.is_published)
            }
            Phase::Reserved => None,
            Phase::Open | Phase::Frozen(..) => turn.outlook.intent,
        };
        self.state_transfer
            .take_if(|state_transfer| intent.is_none_or(|intent| intent.id != state_transfer.intent().id));
        // The command in flight may be an expiry, which moves every row.
        if self.state_transfer.is_none() && !self.holds_writes(turn.group) {
            self.state_transfer = intent.map(|intent| StateTransfer::begin(intent, turn));
        }
        if let Some(state_transfer) = &mut self.state_transfer
            && state_transfer.advance(turn)
        {
            report_progress(state_transfer.intent(), &mut self.coordinator, turn);
        }
    }

    pub fn forget_needless_changes(&mut self, keys: &mut KeyTable) {
        self.state_transfer.iter_mut().for_each(|it| it.forget_needless_changes(keys));
    }

    pub fn transfers_state_for(&self, intent: IntentId) -> bool {
        self.state_transfer.as_ref().is_some_and(|it| it.intent().id == intent)
    }

    /// An aborted intent stays in the map for as long as the metadata group is away, and needs no more of it.
    pub fn is_transferring_state(&self, state: &State) -> bool {
        self.state_transfer
            .as_ref()
            .is_some_and(|it| state.decision(it.intent().id) != Some(Decision::Aborted))
    }

    /// Whether a command is in flight, or about to be. It may be a seal, so nothing may be appended behind it.
    pub fn holds_writes(&self, group: &Group) -> bool {
        self.is_draining || self.proposed > group.applied().index
    }

    pub fn wake_at(&self) -> Instant {
        let state_transfer = self.state_transfer.as_ref().map_or(Instant::NEVER, StateTransfer::wake_at);
        self.coordinator
            .wake_at()
            .min(self.participant.wake_at())
            .min(state_transfer)
            .min(self.expiry.wake_at())
    }
}

/// Keeps the coordinator from giving up on a parent whose tables are on their way.
fn report_progress(intent: &Intent, coordinator: &mut AsCoordinator, turn: &mut Turn<'_>) {
    if intent.coordinator == turn.spec.id {
        coordinator.on_progress(turn.now, intent.id);
    } else {
        turn.signal(intent, intent.coordinator, Signal::Progress(intent.id));
    }
}
