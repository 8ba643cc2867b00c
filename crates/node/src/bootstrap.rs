//! How a node comes to belong to a cluster. It never bootstraps one unasked.

use tidelog_consensus::Replicated;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AdminResponse, Bootstrap, Refusal, Response};
use tidelog_protocol::{LogId, NodeId, codec};
use tidelog_storage::Store;

use crate::Node;
use crate::coordinator_shards::CoordinatorShards;
use crate::message::Hello;
use crate::metadata::Metadata;

const BOOTSTRAP_NOTE: &str = "founding";
const MAX_BOOTSTRAP_NODES: usize = 7;

pub(crate) fn load(store: &Store) -> Option<Bootstrap> {
    codec::decode(&store.note(BOOTSTRAP_NOTE)?).ok()
}

impl Node {
    /// `tidelog init` has asked.
    pub(crate) fn bootstrap(&mut self, bootstrap: Bootstrap) -> Result<Response, Refusal> {
        let mut voters: Vec<_> = bootstrap.voters.iter().map(|voter| voter.id).collect();
        voters.sort();
        let is_sound = (1..=MAX_BOOTSTRAP_NODES).contains(&voters.len())
            && voters[0].0 != 0
            && voters.is_sorted_by(|a, b| a < b);
        match &self.base.links.bootstrap {
            Some(ours) if ours.cluster == bootstrap.cluster => {}
            Some(ours) => {
                return Err(Refusal::Invalid(format!(
                    "this node already belongs to cluster {}",
                    ours.cluster
                )));
            }
            None if is_sound => self.join(bootstrap),
            None => {
                return Err(Refusal::Invalid(format!(
                    "a cluster is bootstrapped by 1 to {MAX_BOOTSTRAP_NODES} different nodes"
                )));
            }
        }
        Ok(Response::Admin(AdminResponse::Done))
    }

    /// A node without a cluster joins that of a seed, or one that names it as a bootstrap node. Anyone else who
    /// calls may be a stranger, looking for whoever had this address before.
    pub(crate) fn consider_joining(&mut self, conn: ConnId, hello: &Hello) {
        let Some(bootstrap) = hello.bootstrap.as_ref().filter(|_| self.base.links.bootstrap.is_none()) else {
            return;
        };
        let is_seed = self.base.links.was_dialled(conn) || self.config.seeds.contains(&hello.member.address);
        if is_seed || bootstrap.voters.iter().any(|voter| voter.id == self.base.me) {
            self.join(bootstrap.clone());
        }
    }

    fn join(&mut self, bootstrap: Bootstrap) {
        tracing::info!(cluster = %bootstrap.cluster, "joining the cluster");
        let voters: Vec<NodeId> = bootstrap.voters.iter().map(|voter| voter.id).collect();
        let (base, map) = (&mut self.base, self.map.map());
        if voters.contains(&base.me) && map.index() == 0 && !base.store.has_log(LogId::Metadata) {
            // Asked while the log is still empty, so that a disk from before the bootstrap is demoted.
            base.suspicion.trust(LogId::Metadata, 0, map, &mut base.store);
            Replicated::<Metadata>::bootstrap(LogId::Metadata, &voters, &mut base.store);
            CoordinatorShards::bootstrap(&voters, map, base);
        }
        base.store.set_note(BOOTSTRAP_NOTE, codec::encode(&bootstrap).into());
        base.links.bootstrap = Some(bootstrap);
        self.reconcile_memberships();
        self.reporter.report_soon(self.base.now.instant);
    }
}
