//! A restore's first step, in which the new nodes replay a cut, and what can go wrong in it.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::wire::{
    Bootstrap, CutShare, Nonce, Refusal, ReplayedShare, Request, Response, RestoreAs, RestoreOptions,
    StorePlan,
};

use super::object_store::{CLAIM_TRIES, URL};
use super::{Setup, World};
use crate::objects::Service;
use crate::{Checked, broken};

#[derive(Default)]
pub(super) struct Mishaps {
    lacks_tails: bool,
    abandons_a_try: bool,
    lost_share: Option<usize>,
    meanwhile: Option<fn(&mut World) -> Checked>,
}

impl World {
    /// This cluster's restore gets nothing of the shipped logs, since every tail seems damaged.
    pub fn do_without_tails(&mut self) {
        self.mishaps.lacks_tails = true;
    }

    /// That is so only in an earlier try, which is abandoned before its claim.
    pub fn abandon_a_try_without_tails(&mut self) {
        self.mishaps.abandons_a_try = true;
    }

    /// At the first try of this cluster's restore that goes on to a claim, nothing of one node's share gets to the store.
    pub fn lose_share_of(&mut self, node: usize) {
        self.mishaps.lost_share = Some(node);
    }

    /// This happens once, when the first node has chosen a cut and no other has begun.
    pub fn once_a_cut_is_chosen(&mut self, meanwhile: fn(&mut Self) -> Checked) {
        self.mishaps.meanwhile = Some(meanwhile);
    }

    /// Has `node` claim the store that it sees for a cluster that never starts. A spare machine first replays the cut, in no time.
    pub fn claim_through(
        &mut self,
        node: usize,
        bootstrap: Bootstrap,
        purpose: RestoreAs,
    ) -> Checked<Result<Response, Refusal>> {
        let url = bootstrap.restore_from.clone().unwrap_or(URL.into());
        let mut plan = plan(url, bootstrap, purpose.into());
        let store = self.servers[node].own_store.as_ref().unwrap_or(&self.objects).clone();
        let mut spare = Self::new(Setup { store: Some(Service::GOOD), ..self.setup.clone() }, self.now.0);
        spare.checker.stored.is_excused = true;
        spare.objects.state().objects = store.state().objects.clone();
        spare.add_node(1)?;
        plan.shares = spare.try_to_replay(&plan, [0], 1)?.unwrap_or_default();
        let made = spare.objects.state();
        made.writes.keys().for_each(|name| store.state().put(name.clone(), made.objects[name].clone()));
        self.connect_operator(Some(node));
        self.ask(Request::PrepareStore(StorePlan { claim: true, ..plan }))
    }

    /// Has each of the first `nodes` replay its share of a cut, as `tidelog init --restore` does.
    pub(super) fn replay_cut(&mut self, bootstrap: &Bootstrap, nodes: usize) -> Checked<Vec<ReplayedShare>> {
        let chosen = RestoreOptions { purpose: RestoreAs::Real, after_gaps: self.after_gaps };
        let plan = plan(URL.into(), bootstrap.clone(), chosen);
        if take(&mut self.mishaps.abandons_a_try) {
            self.objects.state().spoils_tails = true;
            self.try_to_replay(&plan, 0..nodes, nodes)?;
        }
        self.objects.state().spoils_tails = self.mishaps.lacks_tails;
        let lost = self.mishaps.lost_share.take();
        for _ in 0..CLAIM_TRIES {
            if let Some(shares) =
                self.try_to_replay(&plan, (0..nodes).filter(|it| Some(*it) != lost), nodes)?
            {
                self.objects.state().spoils_tails = false;
                return Ok(shares);
            }
        }
        broken!(Recovery, "the cut is never replayed")
    }

    fn try_to_replay(
        &mut self,
        plan: &StorePlan,
        nodes: impl IntoIterator<Item = usize>,
        of: usize,
    ) -> Checked<Option<Vec<ReplayedShare>>> {
        let mut share =
            CutShare { nonce: Nonce(self.random.random()), index: 0, of: of as u32, catalogue: None };
        let (mut busy, mut shares) = (VecDeque::from_iter(nodes), Vec::new());
        while let Some(node) = busy.pop_front() {
            self.connect_operator(Some(node));
            let request = Request::ReplayCut(plan.clone(), CutShare { index: node as u32, ..share });
            let Ok(Response::ReplayCut(progress)) = self.ask(request)? else { return Ok(None) };
            share.catalogue = share.catalogue.or(progress.catalogue);
            shares.extend(progress.replayed);
            if let Some(meanwhile) = self.mishaps.meanwhile.take_if(|_| share.catalogue.is_some()) {
                meanwhile(self)?;
            }
            match (share.catalogue, progress.is_over) {
                (None, true) => break,
                (None, false) => busy.push_front(node),
                (Some(_), false) => busy.push_back(node),
                (Some(_), true) => continue,
            }
            self.run_for(Duration::from_millis(10))?;
        }
        Ok(Some(shares))
    }
}

fn plan(url: String, bootstrap: Bootstrap, chosen: RestoreOptions) -> StorePlan {
    StorePlan { url, bootstrap, claim: false, restore: Some(chosen), nodes: Vec::new(), shares: Vec::new() }
}
