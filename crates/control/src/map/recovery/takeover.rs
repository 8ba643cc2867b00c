//! Taking the store over, on an operator's word that this is the real cluster.
//!
//! Its folders may be copies. Or the store may have catalogues that are not in its past, because a copy has written them or
//! because the metadata group has gone back. What those name may be the last copies of saved records. So the attempts jump
//! past them, and no object in between is ever deleted.
//!
//! Nothing tells a cluster whose machines have all booted from a clone of its disks. So that goes on archiving, but *keeps* every
//! earlier object for some hours, or until it has that word.

use serde::{Deserialize, Serialize};
use tidelog_protocol::Numbered;
use tidelog_protocol::wire::Refusal;

use crate::map::{Attempt, JUMP, Map};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Takeover {
    /// The index at which it was asked for, until it has been done or has proved needless.
    pub asked_at: Option<u64>,
    /// The one catalogue that may be followed though it is not in this map's past.
    pub superseded: Option<Superseded>,
    /// The first and last of each run of attempts that has been jumped over. One from [`KEPT`] is of those that are kept instead.
    skipped: Vec<(Attempt, Attempt)>,
}

/// No attempt has this number.
const KEPT: Attempt = Attempt(0);

impl Takeover {
    /// An operator has said which cluster is the real one, or no other has come to claim the store.
    pub fn stop_keeping(&mut self) {
        self.skipped.retain(|(first, _)| *first != KEPT);
    }
}

/// What tells one catalogue's map from any other's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded {
    index: u64,
    last_stamp: Option<(u64, u64)>,
    last_attempt: Attempt,
}

impl Superseded {
    /// How far that map had got.
    pub fn index(self) -> u64 {
        self.index
    }
}

impl From<&Map> for Superseded {
    fn from(map: &Map) -> Self {
        Self { index: map.index, last_stamp: map.last_stamp(), last_attempt: map.last_attempt() }
    }
}

impl Map {
    /// Whether an operator has asked for a takeover that has yet to be done.
    pub fn is_taking_over(&self) -> bool {
        self.takeover.asked_at.is_some()
    }

    /// Whether it has taken the store over from the catalogue that has `catalogued`.
    pub fn supersedes(&self, catalogued: &Self) -> bool {
        self.takeover.superseded == Some(catalogued.into())
    }

    /// Whether a takeover or a branch has jumped over this attempt, so that any object of it is of the history that was superseded.
    pub fn has_skipped(&self, attempt: Attempt) -> bool {
        let mut skipped = self.takeover.skipped.iter().filter(|(first, _)| *first != KEPT);
        skipped.any(|(first, last)| (*first..=*last).contains(&attempt))
    }

    /// The last attempt whose object is kept, while the cluster may be a clone.
    pub fn keeps_through(&self) -> Option<Attempt> {
        self.takeover.skipped.iter().find(|(first, _)| *first == KEPT).map(|(_, last)| *last)
    }

    /// Whether that holds for this one's object. It does for a salvage's too, whose attempts are yet to come.
    pub fn keeps(&self, attempt: Attempt) -> bool {
        self.keeps_through().is_some_and(|last| attempt <= last || self.last_attempt() < attempt)
    }

    pub(in crate::map) fn keep_objects(&mut self) {
        if self.last_attempt() != KEPT && !self.is_taking_over() {
            self.takeover.stop_keeping();
            self.takeover.skipped.push((KEPT, self.last_attempt()));
        }
    }

    pub(in crate::map) fn ask_for_takeover(&mut self) -> Result<(), Refusal> {
        let ours = self.bootstrap().map(|it| it.cluster);
        let why = match self.replaced_by().filter(|other| Some(*other) != ours) {
            _ if !self.has_safeguards() => "that needs a newer cluster version".into(),
            _ if self.store_url().is_none() => "the cluster has no object store".into(),
            Some(other) => format!("cluster {other} has been restored from the store, and keeps it"),
            None => {
                (self.archive.replaced_by, self.takeover.asked_at) = (None, Some(self.index));
                self.replace_forebears();
                self.takeover.stop_keeping();
                return Ok(());
            }
        };
        Err(Refusal::Invalid(why))
    }

    pub(in crate::map) fn take_over(&mut self, theirs: Superseded) {
        if self.takeover.asked_at.take().is_some() {
            self.skip_attempts_through(self.last_attempt().max(theirs.last_attempt).0 + JUMP);
            self.takeover.superseded = Some(theirs);
            // The other may have made these already.
            self.archive.uploads.clear();
            self.archive.paging = None;
        }
    }

    pub(super) fn skip_attempts_through(&mut self, last: u64) {
        let before = std::mem::replace(&mut self.archive.last_attempt, Attempt(last));
        self.takeover.skipped.push((Attempt(before.0 + 1), Attempt(last)));
    }
}
