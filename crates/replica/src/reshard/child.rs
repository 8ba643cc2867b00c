//! A reserved child takes in its parents' keys, and waits to hear that they are sealed. It never drops itself.

use tidelog_protocol::{Ending, Intent};

use super::{Signal, Turn};
use crate::piece::{Piece, Source};
use crate::state::{Command, Phase};

#[derive(Default)]
pub(super) struct AsChild {
    /// The intent that reserved this partition, once a parent has called.
    intent: Option<Intent>,
    /// The latest piece from each parent, until it has been answered.
    pieces: Vec<Piece>,
    /// Each parent's ending and last piece.
    opening: Option<(Vec<Ending>, Vec<Piece>)>,
}

impl AsChild {
    pub fn on_prepare(intent: &Intent, turn: &mut Turn<'_>) {
        turn.signal(intent, intent.coordinator, Signal::Prepared(intent.id, turn.spec.id));
    }

    pub fn on_transfer_state(&mut self, intent: Intent, piece: Piece) {
        self.intent = Some(intent);
        self.pieces.retain(|earlier| earlier.source.0 != piece.source.0);
        self.pieces.push(piece);
    }

    pub fn on_open(&mut self, intent: Intent, endings: Vec<Ending>, last_pieces: Vec<Piece>) {
        (self.intent, self.opening) = (Some(intent), Some((endings, last_pieces)));
    }

    pub fn advance(&mut self, turn: &mut Turn<'_>) -> Option<Command> {
        let (intent, state) = (self.intent.as_ref()?, turn.state);
        if state.phase != Phase::Reserved {
            turn.signal(intent, intent.coordinator, Signal::Opened(intent.id, turn.spec.id));
            *self = Self::default();
            return None;
        }
        for piece in self.pieces.extract_if(.., |piece| state.inherited(piece.source) >= piece.to) {
            let (source @ Source(parent, _), reached) = (piece.source, state.inherited(piece.source));
            turn.signal(
                intent,
                parent,
                Signal::Inherited { child: turn.spec.id, source, reached, leader: turn.group.me() },
            );
        }
        // Whatever would be ignored when applied is not worth proposing, again and again.
        self.pieces.retain(|piece| state.may_inherit(piece));
        self.opening.take_if(|(_, pieces)| !pieces.iter().all(|piece| state.may_inherit(piece)));
        match &self.opening {
            Some((endings, last_pieces)) => Some(Command::Open(endings.clone(), last_pieces.clone())),
            None => self.pieces.first().cloned().map(Command::Inherit),
        }
    }
}
