//! Whether this node's disk may have gone back in time, and the watermarks that help peers judge theirs.
//!
//! Every envelope carries a *watermark*: the sender's boot, and the number of its last durable write. Peers save
//! the latest, and show it when they next connect. A disk that has not made that write is an old one.

use std::collections::BTreeMap;

use tidelog_consensus::Trust;
use tidelog_control::Map;
use tidelog_protocol::{BootId, LogId, NodeId, codec, marks};
use tidelog_storage::{Store, Watermark};

use crate::Config;

/// Set while the node may be missing whole logs that it once had. It outlasts a restart.
const SUSPECT_NOTE: &str = "suspect";
const WATERMARKS_NOTE: &str = "marks";
/// Earlier boots whose writes this disk is known to lack. Every log has been demoted since each of them ended.
const LOST_BOOTS_NOTE: &str = "lost boots";
const MAX_LOST_BOOTS: usize = 16;

pub(crate) struct Suspicion {
    strict: bool,
    /// Every log has been demoted during this boot, so a further sign says nothing new.
    has_demoted_all: bool,
    /// The write that makes those demotions durable.
    demoting_write: u64,
}

impl Suspicion {
    pub fn at_start(config: &Config, store: &mut Store) -> Self {
        let mut suspicion =
            Self { strict: config.strict_recovery, has_demoted_all: false, demoting_write: 0 };
        if config.suspect_disk {
            suspicion.demote_all(store);
        } else if store.was_damaged() {
            store.set_note(SUSPECT_NOTE, codec::encode(&true).into());
        }
        suspicion
    }

    /// Checks a watermark that a peer holds of this node. Returns whether that has demoted every log.
    pub fn on_shown(&mut self, watermark: Watermark, store: &mut Store) -> bool {
        if store.has_written(watermark) {
            return false;
        }
        // A peer may show a watermark long after the rollback has been made good.
        let mut lost_boots: Vec<BootId> =
            store.note(LOST_BOOTS_NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or_default();
        if lost_boots.contains(&watermark.boot) {
            return false;
        }
        let is_news = !self.has_demoted_all;
        if is_news {
            marks::reached("a peer's watermark exposed an old disk");
            tracing::warn!("a peer remembers writes that this disk lacks: catching up before voting");
            self.demote_all(store);
        }
        // This is written after the demotions, so no disk has it without them.
        lost_boots.insert(0, watermark.boot);
        lost_boots.truncate(MAX_LOST_BOOTS);
        store.set_note(LOST_BOOTS_NOTE, codec::encode(&lost_boots).into());
        is_news
    }

    fn demote_all(&mut self, store: &mut Store) {
        self.has_demoted_all = true;
        store.set_note(SUSPECT_NOTE, codec::encode(&true).into());
        for id in store.logs().into_iter().filter(|id| *id != LogId::Map) {
            store.log(id).set_demoted(true);
        }
        self.demoting_write = store.written();
    }

    /// An envelope replaces the watermark that its receiver holds, and that may be the only evidence against
    /// this disk. So none is sent until the demotions would survive a crash.
    pub fn may_speak(&self, store: &Store) -> bool {
        store.durable() >= self.demoting_write
    }

    /// How far to trust the log `id`, of a group that was planned at that index of the map. If the log is
    /// missing and may once have existed, it is made, and demoted.
    pub fn trust(&self, id: LogId, planned_at: u64, map: &Map, store: &mut Store) -> Trust {
        if registered_at(map, store).is_some_and(|registered_at| planned_at > registered_at) {
            return Trust::Fresh;
        }
        if is_suspect(store) && store.log(id).last_index() == 0 {
            store.log(id).set_demoted(true);
        }
        if self.strict { Trust::Doubted } else { Trust::Restarted }
    }

    /// Call once the node has every log that `map` gives it. If the map is newer than this boot, none can
    /// still be missing.
    pub fn on_reconciled(&self, map: &Map, store: &mut Store) {
        if registered_at(map, store).is_some() && is_suspect(store) {
            store.set_note(SUSPECT_NOTE, codec::encode(&false).into());
        }
    }
}

fn is_suspect(store: &Store) -> bool {
    store.note(SUSPECT_NOTE).is_some_and(|note| codec::decode(&note).unwrap_or(true))
}

/// The index at which `map` learnt of this boot.
pub(crate) fn registered_at(map: &Map, store: &Store) -> Option<u64> {
    map.node(store.node()).filter(|me| me.boot == store.boot()).map(|me| me.boot_since)
}

pub(crate) fn load_watermarks(store: &Store) -> BTreeMap<NodeId, Watermark> {
    store.note(WATERMARKS_NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or_default()
}

pub(crate) fn save_watermarks(peer_watermarks: &BTreeMap<NodeId, Watermark>, store: &mut Store) {
    let encoded = codec::encode(peer_watermarks);
    if store.note(WATERMARKS_NOTE).is_none_or(|saved| saved != encoded) {
        store.set_note(WATERMARKS_NOTE, encoded.into());
    }
}
