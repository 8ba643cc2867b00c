//! How a node comes to belong to a cluster. It never bootstraps one unasked.

use tidelog_consensus::Replicated;
use tidelog_control::Map;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AdminResponse, Bootstrap, Refusal, Response};
use tidelog_protocol::{Address, LogId, NodeId, codec};
use tidelog_storage::Store;

use crate::context::{Context, Effect};
use crate::groups::CoordinatorShards;
use crate::message::Hello;
use crate::metadata::Metadata;

pub(crate) const BOOTSTRAP_NOTE: &str = "founding";
const MAX_BOOTSTRAP_NODES: usize = 7;

pub(crate) fn load(store: &Store) -> Option<Bootstrap> {
    codec::decode(&store.note(BOOTSTRAP_NOTE)?).ok()
}

/// `tidelog init` has asked.
pub(crate) fn on_request(bootstrap: Bootstrap, map: &Map, cx: &mut Context) -> Result<Response, Refusal> {
    let mut voters: Vec<_> = bootstrap.voters.iter().map(|voter| voter.id).collect();
    voters.sort();
    let is_sound = (1..=MAX_BOOTSTRAP_NODES).contains(&voters.len())
        && voters[0].0 != 0
        && voters.is_sorted_by(|a, b| a < b);
    match &cx.peers.transport().bootstrap {
        Some(ours) if ours.is_of_same_cluster(&bootstrap) => {}
        Some(ours) => {
            return Err(Refusal::Invalid(format!("this node already belongs to cluster {}", ours.cluster)));
        }
        None if let Err(why) = cx.version.build.check(bootstrap.version) => {
            return Err(Refusal::Invalid(why.to_string()));
        }
        None if is_sound => {
            cx.learn_version(bootstrap.version);
            join(bootstrap, map, cx)
        }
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
pub(crate) fn on_hello(conn: ConnId, hello: &Hello, seeds: &[Address], map: &Map, cx: &mut Context) {
    let Some(bootstrap) = hello.bootstrap.as_ref().filter(|_| cx.peers.transport().bootstrap.is_none())
    else {
        return;
    };
    let is_seed = cx.peers.transport().was_dialled(conn) || seeds.contains(&hello.member.address);
    if is_seed || bootstrap.voters.iter().any(|voter| voter.id == cx.me) {
        join(bootstrap.clone(), map, cx);
    }
}

fn join(bootstrap: Bootstrap, map: &Map, cx: &mut Context) {
    tracing::info!(cluster = %bootstrap.cluster, "joining the cluster");
    let voters: Vec<NodeId> = bootstrap.voters.iter().map(|voter| voter.id).collect();

    if voters.contains(&cx.me) && map.index() == 0 && !cx.store.has_log(LogId::Metadata) {
        // Asked while the log is still empty, so that a disk from before the bootstrap is demoted.
        cx.suspicion.trust(LogId::Metadata, 0, map, &mut cx.store);
        Replicated::<Metadata>::bootstrap(LogId::Metadata, &voters, &mut cx.store);
        CoordinatorShards::bootstrap(&voters, map, cx);
    }
    cx.store.set_note(BOOTSTRAP_NOTE, codec::encode(&bootstrap).into());
    cx.peers.join(bootstrap);
    cx.effects.push_back(Effect::Joined);
}
