//! What the shell's access checks need to know about how far the map can be trusted.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Bootstrap, NodeFrame, Refusal};

use super::Node;

impl Node {
    /// Whether someone who is known only to have had `admin.toml` may use this node, which has no map, to found the
    /// cluster `plan`.
    pub fn may_found(
        &mut self,
        now: Instant,
        plan: &Bootstrap,
        net: &mut dyn Network,
    ) -> Result<(), Refusal> {
        if let Some(ours) = &self.cx.peers.transport().bootstrap {
            // An `init` that was cut short is being finished.
            let is_founder = ours == plan && ours.voters.iter().any(|voter| voter.id == self.cx.me);
            let joining = || Refusal::Unavailable(format!("this node is joining cluster {}", ours.cluster));
            return is_founder.then_some(()).ok_or_else(joining);
        }
        let seeds = (&self.config.advertise, &*self.config.seeds);
        match self.seed_check.unanswered(now, seeds, &mut self.cx.peers, net).first() {
            None => Ok(()),
            Some(seed) => Err(Refusal::Unavailable(format!(
                "{seed}, a seed of this node or of its seeds, has not said whether it has a cluster: start it, or take it out of --seeds"
            ))),
        }
    }

    /// Gives the replies to [the gate's calls](tidelog_protocol::wire::CallId::of_gate), and those that deny a client's. From the
    /// first time that this is called, the node leaves those for its caller to send.
    pub fn take_overheard(&mut self) -> Vec<(ConnId, NodeFrame)> {
        std::mem::take(self.clients.overheard.0.get_or_insert_default())
    }

    /// Where others reach it.
    pub fn address(&self) -> &tidelog_protocol::Address {
        &self.config.advertise
    }

    /// For how long the map may have been missing a change that any peer could have told it of.
    pub fn map_unchecked_for(&self, now: Instant) -> Duration {
        if self.map().voters() == [self.cx.me] { Duration::ZERO } else { now - self.map_compared_at }
    }
}
