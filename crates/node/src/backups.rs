//! Keeping a backup of the cluster from taking the cluster's object store.
//!
//! A backup of a stopped cluster has every catalogue in its past, so only its folders can give it away. A node whose
//! folder is a copy, or is new, changes nothing in the store as leader until it is known to be *of the real cluster*: it has
//! seen a stamp that is later than its own start. Only a leader that is known so commits one, or one that an operator
//! has told to take the store over.

use tidelog_control::Map;
use tidelog_protocol::codec;
use tidelog_storage::{COPIED_NOTE, Proof, Store};

use crate::suspicion::registered_at;
use crate::{Config, identity};

/// The store itself notes files that are copies.
pub(crate) fn at_start(Config { suspect_disk, advertise, .. }: &Config, store: &mut Store) {
    let is_declared = *suspect_disk && store.proof() != Proof::Complete;
    if is_declared || identity::has_moved(advertise, store) {
        store.set_note(COPIED_NOTE, codec::encode(&true).into());
    }
}

/// Whether this node is known to be of the real cluster.
pub(crate) fn review(map: &Map, store: &mut Store) -> bool {
    let is_founder = || map.bootstrap().is_some_and(|it| it.voters.iter().any(|it| it.id == store.node()));
    if store.note(COPIED_NOTE).map_or_else(is_founder, |note| codec::decode(&note).ok() == Some(false)) {
        return true;
    }
    // A cluster that does not stamp catalogues has nothing to be told from.
    let is_later = |start| map.last_stamp().map_or(!map.is_stamped_from_now_on(), |(index, _)| index > start);
    let is_vouched_for = registered_at(map, store).is_some_and(is_later);
    if is_vouched_for {
        store.set_note(COPIED_NOTE, codec::encode(&false).into());
    }
    is_vouched_for
}
