//! Keeping a backup of the cluster from taking the cluster's object store.
//!
//! A backup of a stopped cluster has every catalogue in its past, so only its folders can give it away. A node whose
//! folder is a copy, or is new, changes nothing in the store as leader until it is known to be *of the real cluster*: it has
//! seen a stamp that is later than its own start. Only a leader that is known so commits one, or one that an operator
//! has told to take the store over.
//!
//! A clone of the disks' blocks is given away by nothing, but its machines have all booted. So a leader whose machine has, and which
//! meets no run that has seen a stamp, has the map keep the store's objects before it commits one. That must need no operator after a
//! loss of power, so a leader that has seen them kept for some hours lets them go again.

use std::time::Duration;

use tidelog_control::{Archival, Attempt, Map};
use tidelog_protocol::{Instant, codec};
use tidelog_storage::{COPIED_NOTE, Proof, Store};

use crate::Config;
use crate::recovery::identity;
use crate::recovery::suspicion::registered_at;
use crate::transport::Transport;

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

/// Times the keeping of the store's objects. Every node does, so that no election begins it anew, and no wall clock ends it.
pub(crate) struct Keeping {
    lasts: Duration,
    /// What this run has seen kept, and since when.
    seen: Option<(Attempt, Instant)>,
}

impl Keeping {
    pub fn new(lasts: Duration) -> Self {
        Self { lasts, seen: None }
    }

    /// What is to come before the next stamp, if this node leads.
    pub fn review(
        &mut self,
        now: Instant,
        map: &Map,
        leaders_links: Option<&Transport>,
        store: &mut Store,
    ) -> Option<Archival> {
        if review_boot(map, store) {
            return leaders_links.filter(|it| !meets_an_older_run(map, it)).map(|_| Archival::Keep);
        }
        let since = |kept| self.seen.filter(|it| it.0 == kept).unwrap_or((kept, now));
        self.seen = map.keeps_through().map(since);
        self.seen.filter(|(_, since)| now - *since >= self.lasts).map(|_| Archival::StopKeeping)
    }
}

/// Whether this node's disk could be a clone, for all that it has seen itself.
fn review_boot(map: &Map, store: &mut Store) -> bool {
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
fn meets_an_older_run(map: &Map, transport: &Transport) -> bool {
    map.nodes()
        .any(|it| transport.boot_of(it.member.id) == Some(it.boot) && has_stamp_after(map, it.boot_since))
}

/// A cluster that does not stamp catalogues has nothing to be told from.
fn has_stamp_after(map: &Map, start: u64) -> bool {
    map.last_stamp().map_or(!map.is_stamped_from_now_on(), |(index, _)| index > start)
}
