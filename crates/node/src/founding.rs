//! How a node comes to belong to a cluster. It never founds one unasked.

use tidelog_consensus::Replicated;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AdminResponse, Founding, Refusal, Response};
use tidelog_protocol::{LogId, NodeId, codec};
use tidelog_storage::Store;

use crate::Node;
use crate::ledgers::Ledgers;
use crate::message::Hello;
use crate::metadata::Metadata;

const FOUNDING_NOTE: &str = "founding";
const MAX_FOUNDERS: usize = 7;

pub(crate) fn load(store: &Store) -> Option<Founding> {
    codec::decode(&store.note(FOUNDING_NOTE)?).ok()
}

impl Node {
    /// `tidelog init` has asked.
    pub(crate) fn found(&mut self, founding: Founding) -> Result<Response, Refusal> {
        let mut voters: Vec<_> = founding.voters.iter().map(|voter| voter.id).collect();
        voters.sort();
        let is_sound = (1..=MAX_FOUNDERS).contains(&voters.len())
            && voters[0].0 != 0
            && voters.is_sorted_by(|a, b| a < b);
        match &self.base.links.founding {
            Some(ours) if ours.cluster == founding.cluster => {}
            Some(ours) => {
                return Err(Refusal::Invalid(format!(
                    "this node already belongs to cluster {}",
                    ours.cluster
                )));
            }
            None if is_sound => self.join(founding),
            None => {
                return Err(Refusal::Invalid(format!(
                    "a cluster is founded by 1 to {MAX_FOUNDERS} different nodes"
                )));
            }
        }
        Ok(Response::Admin(AdminResponse::Done))
    }

    /// A node without a cluster joins that of a seed, or one that names it as a founder. Anyone else who
    /// calls may be a stranger, looking for whoever had this address before.
    pub(crate) fn consider_joining(&mut self, conn: ConnId, hello: &Hello) {
        let Some(founding) = hello.founding.as_ref().filter(|_| self.base.links.founding.is_none()) else {
            return;
        };
        let is_seed = self.base.links.was_dialled(conn) || self.config.seeds.contains(&hello.member.address);
        if is_seed || founding.voters.iter().any(|voter| voter.id == self.base.me) {
            self.join(founding.clone());
        }
    }

    fn join(&mut self, founding: Founding) {
        tracing::info!(cluster = %founding.cluster, "joining the cluster");
        let voters: Vec<NodeId> = founding.voters.iter().map(|voter| voter.id).collect();
        let (base, map) = (&mut self.base, self.map.map());
        if voters.contains(&base.me) && map.index() == 0 && !base.store.has_log(LogId::Metadata) {
            // Asked while the log is still empty, so that a disk from before the founding is demoted.
            base.suspicion.trust(LogId::Metadata, 0, map, &mut base.store);
            Replicated::<Metadata>::found(LogId::Metadata, &voters, &mut base.store);
            Ledgers::found(&voters, map, base);
        }
        base.store.set_note(FOUNDING_NOTE, codec::encode(&founding).into());
        base.links.founding = Some(founding);
        self.reconcile_seats();
        self.reporter.report_soon(self.base.now.instant);
    }
}
