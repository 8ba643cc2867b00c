//! Keeping a backup of the cluster from taking the cluster's object store.
//!
//! A backup of a stopped cluster has every catalogue in its past, so only its folders can give it away. A node whose
//! folder is a copy, or is new, changes nothing in the store as leader until it is known to be *of the real cluster*: it has
//! seen a stamp that is later than its own start. Only a leader that is known so commits one, or one that an operator
//! has told to take the store over.
//!
//! A clone of the disks' blocks is given away by nothing, but its machines have all booted. So a leader whose machine has, and which
//! meets no run that has seen a stamp, has the map keep the store's objects before it commits one.

use tidelog_control::Map;
use tidelog_protocol::codec;
use tidelog_storage::{COPIED_NOTE, Proof, Store};

use crate::suspicion::registered_at;
use crate::transport::Transport;
use crate::{Config, identity};

/// Whether a start has had no proof, since this node last saw a stamp.
const BOOTED_NOTE: &str = "booted";

/// The store itself notes files that are copies.
pub(crate) fn at_start(Config { suspect_disk, advertise, .. }: &Config, store: &mut Store) {
    let is_declared = *suspect_disk && store.proof() != Proof::Complete;
    if is_declared || identity::has_moved(advertise, store) {
        store.set_note(COPIED_NOTE, codec::encode(&true).into());
    }
    if store.proof() != Proof::Complete {
        store.set_note(BOOTED_NOTE, codec::encode(&true).into());
    }
}

/// Whether this node is known to be of the real cluster.
pub(crate) fn review(map: &Map, store: &mut Store) -> bool {
    let is_founder = || map.bootstrap().is_some_and(|it| it.voters.iter().any(|it| it.id == store.node()));
    if store.note(COPIED_NOTE).map_or_else(is_founder, |note| codec::decode(&note).ok() == Some(false)) {
        return true;
    }
    let is_vouched_for = registered_at(map, store).is_some_and(|start| has_stamp_after(map, start));
    if is_vouched_for {
        store.set_note(COPIED_NOTE, codec::encode(&false).into());
    }
    is_vouched_for
}

/// Whether this node's disk could be a clone, for all that it has seen itself.
pub(crate) fn review_boot(map: &Map, store: &mut Store) -> bool {
    if store.note(BOOTED_NOTE).is_none_or(|note| codec::decode(&note).ok() == Some(false)) {
        return false;
    }
    let is_vouched_for = registered_at(map, store).is_some_and(|start| has_stamp_after(map, start));
    if is_vouched_for {
        store.set_note(BOOTED_NOTE, codec::encode(&false).into());
    }
    !is_vouched_for
}

/// Whether it is connected to a node that has been running since before the last stamp.
pub(crate) fn meets_an_older_run(map: &Map, transport: &Transport) -> bool {
    map.nodes()
        .any(|it| transport.boot_of(it.member.id) == Some(it.boot) && has_stamp_after(map, it.boot_since))
}

/// A cluster that does not stamp catalogues has nothing to be told from.
fn has_stamp_after(map: &Map, start: u64) -> bool {
    map.last_stamp().map_or(!map.is_stamped_from_now_on(), |(index, _)| index > start)
}
