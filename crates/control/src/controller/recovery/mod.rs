//! The controller's part in recovering from a disaster. The rest of the controller sees only [`Recovery`].
//!
//! | part | decides |
//! |---|---|
//! | [`force_seal`] | what an operator's request puts at risk, and whether they have agreed to it |
//! | [`consents`] | which nodes a forced seal under way may do without |
//! | [`endings`], [`survivors`] | where it ends each partition |
//! | [`holdings`] | what can be kept of a sealed partition whose file is gone or damaged |
//! | [`lost_objects`] | whether a released partition may be given up |
//! | [`heirs`] | when an heir may stop waiting for an ancestor's keys |
//! | [`jumps`] | which partitions' offsets jump, because their disks may have gone back in time |

mod consents;
mod endings;
mod force_seal;
mod heirs;
mod holdings;
mod jumps;
mod lost_objects;
mod replicas;
mod survivors;

use std::collections::BTreeSet;

use tidelog_protocol::wire::{AdminChange, Nonce, Refusal, Risk};
use tidelog_protocol::{BootId, Ending, NodeId, Now, PartitionId};

use super::Controller;
use super::placement::Placer;
use super::survey::Survey;
use crate::{Change, Edit, Holding, Map, Survivor};
use consents::Consents;
use force_seal::Asked;
use holdings::Holdings;
use survivors::Survivors;

/// What nodes and operators have told this controller about the forced seals that are under way or being weighed.
#[derive(Debug, Default)]
pub(super) struct Recovery {
    consents: Consents,
    holdings: Holdings,
    survivors: Survivors,
    /// The partitions that nodes have lately found to rest on copied folders.
    copied: BTreeSet<PartitionId>,
}

impl Recovery {
    /// An operator is asking about a forced seal of `id`. Says whether a node has yet to tell what it holds of it.
    pub fn inquire(&mut self, survey: &Survey, id: PartitionId) -> bool {
        self.holdings.ask(survey, id);
        holdings::are_awaited(survey, &self.holdings, id)
    }

    /// Call this for each attempt at a change. If it asks for a forced seal that is under way, gives the nonce that began that.
    pub fn on_request(&mut self, survey: &Survey, nonce: Nonce, change: &AdminChange) -> Option<Nonce> {
        self.consents.on_request(survey, &self.holdings, nonce, change)
    }

    /// What forcing the seal of `id` would put at risk.
    pub fn assess(&self, survey: &Survey, stream: &str, id: PartitionId) -> Result<Vec<Risk>, Refusal> {
        force_seal::assess(survey, &self.holdings, stream, id)
    }

    /// What an operator's request to force a seal comes to.
    pub fn edit(&self, survey: &Survey, placer: &mut Placer, asked: Asked) -> Result<Edit, Refusal> {
        force_seal::edit(survey, &self.holdings, placer, asked)
    }

    /// Begins the forced seals that need no operator.
    pub fn begin_jumps(&mut self, survey: &Survey) -> Vec<Change> {
        jumps::changes(survey, &mut self.copied)
    }

    /// Ends each forced seal whose survivors have all reported.
    pub fn finish_seals(&mut self, survey: &Survey, placer: &mut Placer) -> Vec<Change> {
        self.consents.forget_the_answered(survey.map);
        endings::changes(survey, (&mut self.survivors, &self.consents), placer)
    }

    /// What waits for a node or an operator, for `status`.
    pub fn problems(&self, survey: &Survey) -> Vec<String> {
        let mut problems = heirs::problems(survey);
        problems.extend(force_seal::problems(survey.map));
        problems.extend(holdings::problems(survey));
        problems.extend(jumps::problem(survey.map));
        problems
    }
}

impl Controller {
    /// Takes the partitions that a node has found to rest on copied folders.
    pub fn on_copied(&mut self, partitions: Vec<PartitionId>) {
        self.recovery.copied.extend(partitions);
    }

    /// Takes what a node has of the partitions that are being sealed by force.
    pub fn on_survivors(&mut self, node: NodeId, boot: BootId, logs: Vec<Survivor>) {
        self.recovery.survivors.record((node, boot), logs);
    }

    /// The sealed partitions of which a run of a node is to say what it holds, each with its ending.
    pub fn holdings_wanted(
        &mut self,
        now: Now,
        map: &Map,
        run: (NodeId, BootId),
    ) -> Vec<(PartitionId, Ending)> {
        self.recovery.holdings.wanted(now.instant, self.liveness.patience(map), run)
    }

    /// Takes its answer.
    pub fn on_holding(
        &mut self,
        now: Now,
        run: (NodeId, BootId),
        of: (PartitionId, Ending),
        holding: Holding,
    ) {
        self.recovery.holdings.record(now.instant, run, of, holding);
    }
}
