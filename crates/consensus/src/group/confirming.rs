//! A leader may have been deposed without knowing it. Before it answers a question, it asks a majority.

use raft::ReadState;
use tidelog_protocol::codec;

use super::Group;

/// One round of asking a majority whether this replica still leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    term: u64,
    number: u64,
}

/// The numbers of the last rounds of this term.
#[derive(Default)]
pub(super) struct Rounds {
    wanted: u64,
    begun: u64,
    /// The last that a majority has answered.
    confirmed: u64,
    /// The commit index when that one began.
    confirmed_index: u64,
}

impl Group {
    /// Asks a majority to confirm that this replica still leads. Questions share rounds.
    pub fn confirm_leadership(&mut self) -> Round {
        let tenure = self.tenure();
        tenure.rounds.wanted = tenure.rounds.begun + 1;
        Round { term: tenure.term, number: tenure.rounds.wanted }
    }

    /// Whether all that was committed, by anyone, before `round` was asked for has been applied here.
    pub fn is_confirmed(&self, round: Round) -> bool {
        self.tenure.as_ref().is_some_and(|tenure| {
            tenure.term == round.term
                && tenure.rounds.confirmed >= round.number
                && self.applied.index >= tenure.rounds.confirmed_index
        })
    }

    pub(super) fn note_confirmations(&mut self, answers: Vec<ReadState>) {
        for answer in answers {
            if let (Some(tenure), Ok((term, number))) = (&mut self.tenure, codec::decode(&answer.request_ctx))
                && tenure.term == term
            {
                (tenure.rounds.confirmed, tenure.rounds.confirmed_index) = (number, answer.index);
            }
        }
    }

    pub(super) fn begin_round(&mut self) {
        // The library asks nobody in a group of one voter, even when that is not the leader.
        let informed = self.leading_term().is_some() && !self.is_outgoing_leader();
        let tenure = self.tenure();
        if informed && tenure.rounds.wanted > tenure.rounds.begun {
            tenure.rounds.begun = tenure.rounds.wanted;
            let round = codec::encode(&(tenure.term, tenure.rounds.begun));
            self.raw.read_index(round);
        }
    }
}
