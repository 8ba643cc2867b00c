//! The nodes that each forced seal under way may do without.
//!
//! Only the operator's request says so. A new controller hears it from that request's retries. If those have ended, the
//! seal waits for every replica, or for the command to be given again.

use std::collections::BTreeMap;

use tidelog_protocol::wire::{AdminChange, Nonce};
use tidelog_protocol::{Address, NodeId};

use super::force_seal;
use super::holdings::Holdings;
use crate::Map;
use crate::controller::survey::Survey;
use crate::map::Answer;

#[derive(Debug, Default)]
pub(super) struct Consents(BTreeMap<Nonce, Vec<Address>>);

impl Consents {
    /// Call this for each attempt at a change. If it asks for a forced seal that is under way, gives the nonce that began that.
    pub fn on_request(
        &mut self,
        survey: &Survey,
        holdings: &Holdings,
        nonce: Nonce,
        change: &AdminChange,
    ) -> Option<Nonce> {
        let asked @ (_, id, consent) = match change {
            AdminChange::ForceSeal(stream, id) => (&**stream, *id, None),
            AdminChange::ForceSealAsAgreed(stream, id, consent, old_commits) => {
                (&**stream, *id, Some((&**consent, *old_commits)))
            }
            _ => return None,
        };
        let lost = match (survey.map.answer(nonce), consent) {
            (Some(Answer::Given(_)), _) => return None,
            (Some(Answer::Awaited), _) if self.0.contains_key(&nonce) => return None,
            (Some(Answer::Awaited), Some((consent, _))) => consent.lost.clone(),
            _ => force_seal::agree(survey, holdings, asked).ok()?.lost,
        };
        let first = survey.map.nonce_of_forcing(id);
        self.0.insert(first.unwrap_or(nonce), lost);
        first
    }

    /// Whether an operator has agreed to the seal that `nonce` began.
    pub fn has(&self, nonce: Nonce) -> bool {
        self.0.contains_key(&nonce)
    }

    /// Whether the seal that `nonce` began may do without `node`.
    pub fn name(&self, nonce: Nonce, node: NodeId, map: &Map) -> bool {
        self.0.get(&nonce).zip(map.member(node)).is_some_and(|(lost, it)| lost.contains(&it.address))
    }

    pub fn forget_the_answered(&mut self, map: &Map) {
        self.0.retain(|nonce, _| !matches!(map.answer(*nonce), Some(Answer::Given(_))));
    }
}
