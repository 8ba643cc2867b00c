//! A restore's first step, in which the new nodes replay a cut, and what can go wrong in it.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::Instant;
use tidelog_protocol::wire::{
    Bootstrap, CutShare, Nonce, Refusal, ReplayedShare, Request, Response, RestoreAs, RestoreOptions,
    StorePlan,
};

use super::object_store::{CLAIM_TRIES, URL};
use super::{Setup, World};
use crate::objects::Service;
use crate::{Checked, broken};

/// For all of an operator's tries together. An old cluster that still writes makes each longer than the last.
const LONGEST_REPLAY: Duration = Duration::from_secs(600);

/// One run of `tidelog init --restore`.
struct Try {
    share: CutShare,
    busy: VecDeque<usize>,
    shares: Vec<ReplayedShare>,
}

#[derive(Default)]
pub(super) struct Mishaps {
    lacks_tails: bool,
    abandons_a_try: bool,
    has_a_rival: bool,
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

    /// Another operator restores onto the same nodes at the same time, as far as the claim.
    pub fn restore_twice_at_once(&mut self) {
        self.mishaps.has_a_rival = true;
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
        let deadline = spare.now + LONGEST_REPLAY;
        plan.shares = spare.try_to_replay(&plan, ([0], 1), deadline)?.unwrap_or_default();
        let made = spare.objects.state();
        made.writes.keys().for_each(|name| store.state().put(name.clone(), made.objects[name].clone()));
        self.connect_operator(Some(node));
        self.ask(Request::PrepareStore(StorePlan { claim: true, ..plan }))
    }

    /// Has each of the first `nodes` replay its share of a cut, as `tidelog init --restore` does.
    pub(super) fn replay_cut(&mut self, bootstrap: &Bootstrap, nodes: usize) -> Checked<Vec<ReplayedShare>> {
        let chosen = RestoreOptions { purpose: RestoreAs::Real, after_gaps: self.after_gaps };
        let plan = plan(URL.into(), bootstrap.clone(), chosen);
        let deadline = self.now + LONGEST_REPLAY;
        if take(&mut self.mishaps.abandons_a_try) {
            self.objects.state().spoils_tails = true;
            self.try_to_replay(&plan, (0..nodes, nodes), deadline)?.ok();
        }
        self.objects.state().spoils_tails = self.mishaps.lacks_tails;
        let lost = self.mishaps.lost_share.take();
        let mut failures = Vec::new();
        while failures.len() < CLAIM_TRIES && self.now < deadline {
            match self.try_to_replay(&plan, ((0..nodes).filter(|it| Some(*it) != lost), nodes), deadline)? {
                Ok(shares) => {
                    self.objects.state().spoils_tails = false;
                    return Ok(shares);
                }
                Err(why) => failures.push(why),
            }
        }
        let tries = failures.len();
        failures.dedup();
        broken!(Recovery, "the cut is never replayed, in {tries} tries: {}", failures.join("; then "))
    }

    /// Gives the nodes' receipts, or says why not.
    fn try_to_replay(
        &mut self,
        plan: &StorePlan,
        (nodes, of): (impl IntoIterator<Item = usize>, usize),
        deadline: Instant,
    ) -> Checked<Result<Vec<ReplayedShare>, String>> {
        let busy = VecDeque::from_iter(nodes);
        let begin = |_| {
            let share =
                CutShare { nonce: Nonce(self.random.random()), index: 0, of: of as u32, catalogue: None };
            Try { share, busy: busy.clone(), shares: Vec::new() }
        };
        let mut tries = Vec::from_iter((0..=usize::from(self.mishaps.has_a_rival)).map(begin));
        while let Some(node) = tries.iter().find_map(|it| it.busy.front()) {
            if self.now >= deadline {
                return Ok(Err(format!(
                    "n{node} is still at it, {LONGEST_REPLAY:?} after the first try began"
                )));
            }
            for attempt in &mut tries {
                if let Some(refusal) = self.ask_about(plan, attempt)? {
                    return Ok(Err(refusal.to_string()));
                }
            }
        }
        Ok(Ok(tries.pop().expect("there is a try").shares))
    }

    /// Asks the next node that is busy, and gives the refusal that ends the try, if any.
    fn ask_about(
        &mut self,
        plan: &StorePlan,
        Try { share, busy, shares }: &mut Try,
    ) -> Checked<Option<Refusal>> {
        let Some(node) = busy.pop_front() else { return Ok(None) };
        self.connect_operator(Some(node));
        let request = Request::ReplayCut(plan.clone(), CutShare { index: node as u32, ..*share });
        let progress = match self.ask(request)? {
            Ok(Response::ReplayCut(progress)) => progress,
            Ok(other) => broken!(Sanity, "n{node} answers a replay with {other:?}"),
            Err(refusal) => return Ok(Some(refusal)),
        };
        share.catalogue = share.catalogue.or(progress.catalogue);
        shares.extend(progress.replayed);
        if let Some(meanwhile) = self.mishaps.meanwhile.take_if(|_| share.catalogue.is_some()) {
            meanwhile(self)?;
        }
        match (share.catalogue, progress.is_over) {
            (None, true) => busy.clear(),
            (None, false) => busy.push_front(node),
            (Some(_), false) => busy.push_back(node),
            (Some(_), true) => {}
        }
        if !progress.is_over {
            self.run_for(Duration::from_millis(10))?;
        }
        Ok(None)
    }
}

fn plan(url: String, bootstrap: Bootstrap, chosen: RestoreOptions) -> StorePlan {
    StorePlan { url, bootstrap, claim: false, restore: Some(chosen), nodes: Vec::new(), shares: Vec::new() }
}
