//! Telling the metadata leader how far the logs that this node leads are committed, for a cut.
//!
//! A leader that has been deposed may lack saved records. So each mark waits for a majority to confirm it.

use std::collections::BTreeMap;

use tidelog_consensus::Round;
use tidelog_protocol::{NodeId, PartitionId};
use tidelog_replica::Phase;
use tidelog_tiering::{Mark, MarkId, Shipping};

use super::Partitions;
use crate::context::Context;
use crate::message::PeerMessage;

/// The latest request, and the logs whose marks wait.
#[derive(Default)]
pub(super) struct Marking {
    asked: Option<(NodeId, MarkId)>,
    /// Each with the term that it leads in.
    rounds: BTreeMap<PartitionId, (u64, Round)>,
}

impl Partitions {
    pub fn on_marks_wanted(&mut self, asked: (NodeId, MarkId), logs: Vec<PartitionId>) {
        if self.marking.asked.replace(asked) != Some(asked) {
            self.marking.rounds.clear();
        }
        for id in logs {
            // A new round for each repeat might never be the confirmed one.
            if !self.marking.rounds.contains_key(&id)
                && let Some(term) = self.replicas.get(id).and_then(|it| it.group.leading_term())
                && let Some(replica) = self.replicas.touch(id)
            {
                self.marking.rounds.insert(id, (term, replica.group.confirm_leadership()));
            }
        }
    }

    /// Call this once the replicas have been advanced.
    pub fn send_marks(&mut self, cx: &mut Context) {
        let mut marks = Vec::new();
        self.marking.rounds.retain(|&partition, (term, round)| {
            let replica = self.replicas.get(partition).filter(|it| it.group.leading_term() == Some(*term));
            let Some(confirmed) = replica.filter(|it| it.group.is_confirmed(*round)) else {
                return replica.is_some();
            };
            let is_sealed = matches!(confirmed.phase(), Phase::Sealed(..));
            marks.push(Mark { partition, end: confirmed.ending_so_far(), is_sealed });
            false
        });
        if let Some((leader, id)) = self.marking.asked.filter(|_| !marks.is_empty()) {
            cx.peers.post(leader, PeerMessage::Shipping(Shipping::Marks(id, marks)));
        }
    }
}
