//! Which of a node's logs may have gone back in time, though nothing shows that they have.
//!
//! A start is in doubt unless there is proof for it: the machine's count of the node's writes, or a
//! [witness](crate::recovery::witness). A log stays in doubt, through any restarts, until its replica has caught up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_consensus::Group;
use tidelog_protocol::{LogId, codec, marks};
use tidelog_storage::Store;

const DOUBT_NOTE: &str = "doubt";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Doubt {
    /// The disk may even lack logs that it once had, and the map has yet to name them.
    AllBut(BTreeSet<LogId>),
    Only(BTreeSet<LogId>),
}

impl Default for Doubt {
    fn default() -> Self {
        Self::Only(BTreeSet::new())
    }
}

impl Doubt {
    /// This must make the boot's first change, since the next start takes any change for proof.
    pub fn at_start(is_proven: bool, store: &mut Store) -> Self {
        let everything = Self::AllBut(BTreeSet::new());
        if is_proven {
            return store
                .note(DOUBT_NOTE)
                .map_or(Self::default(), |it| codec::decode(&it).unwrap_or(everything));
        }
        marks::reached("a start was in doubt");
        tracing::info!(
            "nothing proves that the disk is as this node left it: hearing the others before voting"
        );
        everything.save(store);
        everything
    }

    pub fn covers(&self, log: LogId) -> bool {
        match self {
            Self::AllBut(cleared) => !cleared.contains(&log),
            Self::Only(doubted) => doubted.contains(&log),
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self, Self::Only(doubted) if doubted.is_empty())
    }

    /// What the doubt has come to, if that is news. Unless `has_every_group`, others may yet join `groups`.
    pub fn narrowed<'a>(
        &self,
        groups: impl Iterator<Item = &'a Group>,
        has_every_group: bool,
    ) -> Option<Self> {
        let narrowed = match self {
            Self::AllBut(cleared) if !has_every_group => {
                let caught_up = groups.filter(|group| !group.is_in_doubt()).map(Group::id);
                Self::AllBut(cleared.iter().copied().chain(caught_up).collect())
            }
            _ => {
                let doubted = groups.filter(|group| group.is_in_doubt()).map(Group::id);
                Self::Only(doubted.filter(|log| self.covers(*log)).collect())
            }
        };
        (narrowed != *self).then_some(narrowed)
    }

    pub fn save(&self, store: &mut Store) {
        store.set_note(DOUBT_NOTE, codec::encode(self).into());
    }
}
