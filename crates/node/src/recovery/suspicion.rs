//! Whether this node's disk may have gone back in time, and the watermarks that help peers judge theirs.
//!
//! Every envelope carries a *watermark*: the sender's boot, and the number of its last durable write. Peers save
//! the latest, and show it when they next connect. A disk that has not made that write is an old one.
//!
//! They also keep two running copies of one folder from both counting. A peer talks to one boot of a node at a
//! time, and shows the watermark of one to the other. That one then has to hear enough members of each group that
//! it shares with the peer to meet every majority, and by doing so it takes them away from its rival.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_consensus::{Loss, Message, Misgivings, Trust};
use tidelog_control::Map;
use tidelog_protocol::{BootId, LogId, NodeId, codec, marks};
use tidelog_storage::{Accepted, COPIED_NOTE, LogEnds, Proof, Store, Watermark};

use crate::Config;
use crate::peers::Peers;
use crate::recovery::doubt::Doubt;
use crate::recovery::{identity, witness};

/// Set while the node may be missing whole logs that it once had. It outlasts a restart.
const SUSPECT_NOTE: &str = "suspect";
/// Earlier boots whose writes this disk is known to lack. Every log has been demoted since each of them ended.
const LOST_BOOTS_NOTE: &str = "lost boots";
const MAX_LOST_BOOTS: usize = 16;
const MISGIVINGS_NOTE: &str = "misgivings";
const EXPOSED_NOTE: &str = "exposed";
/// The index of the map's last branch that this disk has been through while it was known to be old.
const WENT_ON_NOTE: &str = "went on";
const ACCEPTED_NOTE: &str = "accepted before a loss";
/// Whether the loss among those is that of a copy.
const COPY_NOTE: &str = "loss of a copy";

#[derive(Default)]
pub(crate) struct Suspicion {
    strict: bool,
    pub doubt: Doubt,
    /// The write that last narrowed it.
    pub doubt_write: u64,
    pub misgivings: Misgivings,
    /// While there is a loss, what the logs had accepted before it.
    pub accepted: Accepted,
    /// The running nodes whose lost writes an operator has given up.
    pub written_off: BTreeSet<NodeId>,
    /// The nodes that others say have been given up, until that is acted on.
    pub said_to_be_given_up: BTreeSet<NodeId>,
    /// The peers that have shown writes which this disk lacks, each with the index of the map's latest branch then.
    pub exposed_by: BTreeMap<NodeId, u64>,
    /// The map has just had a branch, while this disk was known to be old.
    pub has_just_gone_on: bool,
    /// Every log has been demoted during this boot, so a further sign says nothing new.
    has_demoted_all: bool,
    /// The write that makes those demotions durable.
    demoting_write: u64,
    /// Another copy of this node may have taken part in any group that was planned up to this index of the map.
    contested_through: u64,
    /// The index of the last registration of another copy's boot that has been acted on.
    heeded_registration: u64,
    /// The write that saves the latest boot of each peer.
    witnessing_write: u64,
    /// The questions that wait for that write.
    held_inquiries: BTreeMap<(NodeId, LogId), Message>,
}

/// Which of the node's groups must catch up before they vote again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Exposed {
    AllGroups,
    /// Those of which the peer that has shown the watermark is a member.
    CommonGroups,
}

impl Suspicion {
    pub fn at_start(config: &Config, store: &mut Store) -> Self {
        let proof = store.proof();
        let mut doubt = Doubt::at_start(proof == Proof::Complete || config.trust_disk, store);
        // The setting is most likely to be given once the wait has begun.
        if config.trust_disk && !doubt.is_over() {
            doubt = Doubt::default();
            doubt.save(store);
        }
        let mut misgivings: Misgivings =
            store.note(MISGIVINGS_NOTE).and_then(|it| codec::decode(&it).ok()).unwrap_or_default();
        misgivings.unmet_witnesses = witness::load_unmet(store);
        misgivings.is_exposed = store.note(EXPOSED_NOTE).is_some_and(|it| codec::decode(&it).unwrap_or(true));
        witness::forget_unmet(&mut misgivings.unmet_witnesses, |_| config.trust_disk, store);
        let mut suspicion = Self { strict: config.strict_recovery, doubt, misgivings, ..Self::default() };
        // A copy that was made beneath the file system shows in nothing but its address.
        let has_moved = identity::has_moved(&config.advertise, store);
        let is_old = proof == Proof::CutShort || (config.suspect_disk && proof != Proof::Complete);
        if is_old || (proof == Proof::None && (has_moved || store.was_damaged())) {
            let is_certain = is_old || suspicion.misgivings.loss.as_ref().is_some_and(|it| it.is_certain);
            let ends = store.lost_ends().clone();
            let was_copy = suspicion.misgivings.loss.is_some() && is_noted(COPY_NOTE, store);
            let is_copy = was_copy || store.was_damaged() && is_noted(COPIED_NOTE, store);
            store.set_note(COPY_NOTE, codec::encode(&is_copy).into());
            suspicion.misgivings.loss = Some(Loss { is_certain, ends, ..Loss::default() });
            suspicion.save_misgivings(store);
        }
        suspicion.misgivings.loss.iter_mut().for_each(|loss| loss.is_copy = is_noted(COPY_NOTE, store));
        let accepted = store.take_accepted();
        if suspicion.misgivings.loss.is_some() {
            let noted = store.note(ACCEPTED_NOTE).and_then(|it| codec::decode::<Accepted>(&it).ok());
            let noted = noted.into_iter().flatten().filter(|(id, _)| store.has_log((*id).into()));
            suspicion.accepted = noted.chain(accepted).collect();
            store.set_note(ACCEPTED_NOTE, codec::encode(&suspicion.accepted).into());
        }
        suspicion.pass_on_lost_ends(store);
        if config.suspect_disk || has_moved {
            suspicion.demote_all(store);
        } else if store.was_damaged() {
            store.set_note(SUSPECT_NOTE, codec::encode(&true).into());
        }
        suspicion
    }

    /// Checks a watermark of this node that is held by a peer whose map has got to `map_index`. Demote the groups that
    /// it exposes, and then call [`on_demoted`](Self::on_demoted).
    pub fn on_shown(&mut self, watermark: Watermark, map_index: u64, store: &mut Store) -> Option<Exposed> {
        // That peer remembers the history which the cluster has left, and every log has been demoted for that.
        if store.has_written(watermark) || map_index < went_on_at(store) {
            return None;
        }
        self.contested_through = self.contested_through.max(map_index);
        store.set_note(SUSPECT_NOTE, codec::encode(&true).into());
        Some(if self.on_lost_boot(watermark.boot, store) {
            Exposed::AllGroups
        } else {
            Exposed::CommonGroups
        })
    }

    /// The map remembers boots too. Only it can tell of a group that another copy began without hearing every member.
    /// Returns whether it has demoted every log.
    pub fn on_map(&mut self, map: &Map, store: &mut Store) -> bool {
        if (self.has_demoted_all || self.misgivings.loss.is_some())
            && map.has_branched_since(went_on_at(store))
        {
            self.has_just_gone_on |= self.misgivings.loss.is_some();
            store.set_note(WENT_ON_NOTE, codec::encode(&map.branched_at()).into());
        }
        self.misgivings.is_unregistered = map.bootstrap().is_some() && registered_at(map, store).is_none();
        let Some(me) = map.node(store.node()) else { return false };
        let lost: Vec<_> =
            me.boots().filter(|&boot| !store.has_written(Watermark { boot, write: 0 })).collect();
        // A copy of a running node counts that node's boot among its own, and may yet be displaced by it.
        let is_copy = self.has_demoted_all || store.was_damaged();
        let is_displaced = is_copy && me.boot != store.boot() && me.boots().any(|boot| boot == store.boot());
        let mut is_exposed =
            (lost.contains(&me.boot) || is_displaced) && me.boot_since > self.heeded_registration;
        if is_exposed {
            marks::reached("the map exposed another copy");
            self.heeded_registration = me.boot_since;
            self.set_exposed(true, store);
            self.demote_all(store);
        }
        lost.into_iter().for_each(|boot| is_exposed |= self.on_lost_boot(boot, store));
        is_exposed
    }

    /// Returns whether that has demoted every log.
    fn on_lost_boot(&mut self, boot: BootId, store: &mut Store) -> bool {
        // A peer may show a watermark long after the rollback has been made good.
        let mut lost_boots: Vec<BootId> =
            store.note(LOST_BOOTS_NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or_default();
        if lost_boots.contains(&boot) {
            return false;
        }
        self.set_exposed(true, store);
        let is_news = !self.has_demoted_all;
        if is_news {
            marks::reached("a peer's watermark exposed an old disk");
            tracing::warn!("a peer remembers writes that this disk lacks: catching up before voting");
            self.demote_all(store);
        }
        // This is written after the demotions, so no disk has it without them.
        lost_boots.insert(0, boot);
        lost_boots.truncate(MAX_LOST_BOOTS);
        store.set_note(LOST_BOOTS_NOTE, codec::encode(&lost_boots).into());
        is_news
    }

    pub fn set_exposed(&mut self, is_exposed: bool, store: &mut Store) {
        if std::mem::replace(&mut self.misgivings.is_exposed, is_exposed) != is_exposed {
            store.set_note(EXPOSED_NOTE, codec::encode(&is_exposed).into());
        }
    }

    fn demote_all(&mut self, store: &mut Store) {
        self.has_demoted_all = true;
        store.set_note(SUSPECT_NOTE, codec::encode(&true).into());
        for id in store.logs().into_iter().filter(|id| *id != LogId::Map) {
            store.log(id).set_demoted(true);
        }
        self.on_demoted(store);
    }

    pub fn save_misgivings(&self, store: &mut Store) {
        if self.misgivings != Misgivings::default() || store.note(MISGIVINGS_NOTE).is_some() {
            store.set_note(MISGIVINGS_NOTE, codec::encode(&self.misgivings).into());
        }
    }

    /// The nodes that have been given up, if there are any.
    pub fn given_up_to_tell(&self) -> Option<Vec<NodeId>> {
        let given_up = &self.misgivings.given_up;
        (!given_up.is_empty()).then(|| given_up.iter().copied().collect())
    }

    /// A loss is made good once every log has caught up.
    pub fn review_loss(&mut self, has_demoted_groups: bool, store: &mut Store) {
        if !has_demoted_groups && !is_suspect(store) {
            self.set_exposed(false, store);
        }
        if self.misgivings.loss.is_some() {
            self.misgivings.loss.take_if(|_| !has_demoted_groups && !is_suspect(store));
            self.pass_on_lost_ends(store);
            self.save_misgivings(store);
        }
    }

    /// Once a loss is accepted, the cluster goes on without the logs that this folder lacks. A later backup that has
    /// one of them must not pass for whole.
    pub fn pass_on_lost_ends(&self, store: &mut Store) {
        let ends = self.misgivings.loss.as_ref().map(|loss| {
            let is_owed = |(id, _): &(LogId, _)| !loss.is_accepted || store.has_log(*id);
            LogEnds::from_iter(loss.ends.clone().into_iter().filter(is_owed))
        });
        store.set_unmended_loss(ends);
    }

    pub fn on_demoted(&mut self, store: &Store) {
        self.demoting_write = store.written();
    }

    /// Whether a doubted replica may be answered. It takes the answer to mean that any other copy of its node will
    /// be shown its watermark here, even after a crash.
    pub fn may_vouch(&mut self, peers: &mut Peers, store: &mut Store) -> bool {
        if peers.transport().has_unsaved_boots {
            self.save_watermarks(peers, store);
        }
        store.durable() >= self.witnessing_write
    }

    pub fn hold_inquiry(&mut self, from: NodeId, log: LogId, message: Message) {
        self.held_inquiries.insert((from, log), message);
    }

    /// The held questions, once they may be answered.
    pub fn release_inquiries(&mut self, store: &Store) -> BTreeMap<(NodeId, LogId), Message> {
        if store.durable() >= self.witnessing_write {
            std::mem::take(&mut self.held_inquiries)
        } else {
            BTreeMap::new()
        }
    }

    pub fn save_watermarks(&mut self, peers: &mut Peers, store: &mut Store) {
        if peers.save_watermarks(store) {
            self.witnessing_write = store.written();
        }
    }

    /// An envelope replaces the watermark that its receiver holds, and that may be the only evidence against
    /// this disk. So none is sent until the demotions would survive a crash.
    pub fn may_speak(&self, store: &Store) -> bool {
        store.durable() >= self.demoting_write
    }

    /// How far to trust the log `id`, of a group that was planned at that index of the map. If the log is
    /// missing and may once have existed, it is made, and demoted.
    pub fn trust(&self, id: LogId, planned_at: u64, map: &Map, store: &mut Store) -> Trust {
        if registered_at(map, store)
            .is_some_and(|registered_at| planned_at > registered_at.max(self.contested_through))
        {
            return Trust::Fresh;
        }
        if is_suspect(store) && store.log(id).last_index() == 0 {
            store.log(id).set_demoted(true);
        }
        if self.strict || self.doubt.covers(id) { Trust::Doubted } else { Trust::Restarted }
    }

    /// Call once the node has every log that `map` gives it. If the map is newer than this boot, none can
    /// still be missing.
    pub fn on_reconciled(&self, map: &Map, store: &mut Store) {
        if self.has_every_log(map, store) && is_suspect(store) {
            store.set_note(SUSPECT_NOTE, codec::encode(&false).into());
        }
    }

    /// Whether nothing is to be deleted by `map` yet. If the metadata group has gone back in time with this disk, that may be
    /// of a history which the cluster is about to leave.
    pub fn spares_files(&self, map: &Map, store: &Store) -> bool {
        (!self.doubt.is_over() || is_suspect(store)) && registered_at(map, store).is_none()
    }

    /// Whether `map` names every group that an earlier run can have been part of.
    pub fn has_every_log(&self, map: &Map, store: &Store) -> bool {
        registered_at(map, store).is_some() && map.index() >= self.contested_through
    }
}

fn went_on_at(store: &Store) -> u64 {
    store.note(WENT_ON_NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or(0)
}

fn is_noted(name: &str, store: &Store) -> bool {
    store.note(name).is_some_and(|note| codec::decode(&note) == Ok(true))
}

pub(crate) fn is_suspect(store: &Store) -> bool {
    store.note(SUSPECT_NOTE).is_some_and(|note| codec::decode(&note).unwrap_or(true))
}

/// The index at which `map` learnt of this boot.
pub(crate) fn registered_at(map: &Map, store: &Store) -> Option<u64> {
    map.node(store.node()).filter(|me| me.boot == store.boot()).map(|me| me.boot_since)
}
