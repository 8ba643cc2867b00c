//! The answers to recent requests, so that one that is asked twice is done once.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{AdminResponse, Nonce, Refusal};

/// Enough to cover a client's retries while every partition of the largest stream is resharded.
const REMEMBERED: usize = 8192;
/// To issue producer ids twice does no harm. Any producer may ask for them, so they must not push out other answers.
const REMEMBERED_ID_ANSWERS: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// A reshard or a forced seal has begun, and has no outcome yet.
    Awaited,
    Given(Box<Result<AdminResponse, Refusal>>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Answers {
    by_nonce: BTreeMap<Nonce, Answer>,
    /// Those that were given, oldest first. Awaited ones are never forgotten.
    given: VecDeque<Nonce>,
    given_ids: VecDeque<Nonce>,
}

impl Answers {
    pub fn get(&self, nonce: Nonce) -> Option<&Answer> {
        self.by_nonce.get(&nonce)
    }

    pub fn promise(&mut self, nonce: Nonce) {
        self.by_nonce.insert(nonce, Answer::Awaited);
    }

    pub fn give(&mut self, nonce: Nonce, answer: Result<AdminResponse, Refusal>) {
        let (given, limit) = match answer {
            Ok(AdminResponse::ProducerIds(_)) => (&mut self.given_ids, REMEMBERED_ID_ANSWERS),
            _ => (&mut self.given, REMEMBERED),
        };
        self.by_nonce.insert(nonce, Answer::Given(Box::new(answer)));
        given.push_back(nonce);
        if given.len() > limit
            && let Some(oldest) = given.pop_front()
        {
            self.by_nonce.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn producer_ids_push_out_no_other_answer() {
        let mut answers = Answers::default();
        answers.give(Nonce(0), Ok(AdminResponse::Done));
        (1..20_000).for_each(|n| answers.give(Nonce(n), Ok(AdminResponse::ProducerIds(n..n + 1))));
        assert!(answers.get(Nonce(0)).is_some() && answers.by_nonce.len() == 1 + REMEMBERED_ID_ANSWERS);
    }
}
