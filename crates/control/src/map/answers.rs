//! The answers to recent requests, so that one that is asked twice is done once.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{AdminResponse, Nonce, Refusal};

/// Enough to cover a client's retries while every partition of the largest stream is resharded.
const REMEMBERED: usize = 8192;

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
}

impl Answers {
    pub fn get(&self, nonce: Nonce) -> Option<&Answer> {
        self.by_nonce.get(&nonce)
    }

    pub fn promise(&mut self, nonce: Nonce) {
        self.by_nonce.insert(nonce, Answer::Awaited);
    }

    pub fn give(&mut self, nonce: Nonce, answer: Result<AdminResponse, Refusal>) {
        self.by_nonce.insert(nonce, Answer::Given(Box::new(answer)));
        self.given.push_back(nonce);
        if self.given.len() > REMEMBERED
            && let Some(oldest) = self.given.pop_front()
        {
            self.by_nonce.remove(&oldest);
        }
    }
}
