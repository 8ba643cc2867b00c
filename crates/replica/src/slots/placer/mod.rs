//! Who decides which slot a key goes to.
//!
//! A Kafka producer may put a key in any slot, and a native one always puts it in its *home*, by the topic's partitioner.
//! If both wrote one key, its records would be in two slots and in no order. So each key belongs to whichever side
//! writes it first, and its home has the list. Neither side waits for another partition while it has a topic to itself:
//!
//! - Once native producers write a topic, a gateway claims a *stray* key at its home before it puts it elsewhere.
//! - Until then, a gateway takes the whole topic, and strays are only listed where they land. The first native write
//!   then waits while its leader [gathers](super::gathering) those lists, which ends that.
//!
//! A claim and its record are in different partitions, so a forced seal or a restore can lose one and keep the other. So
//! every stray is listed where it lands, and a partition that follows a loss gathers those lists again. A gateway may not
//! have heard of the loss. So a batch says in which epoch its keys were claimed, and a slot that has given its list refuses
//! those from before the loss.
//!
//! Keys from before there were claims are claimed by a read of the topic, and listed nowhere else. So after a loss, a side
//! gets no new key there if the other had any that old, until the topic has been read again.
//!
//! Lists are bounded. The side that fills one gets all the slot's keys that the other has not listed. But the
//! key table has each native key that came with a `key_seq`, even from before there were claims. Those stay native
//! unless they are listed as Kafka's, so a slot lets its list *spill* over into that table.
//! And the read takes old keys back from a side that has got the rest meanwhile.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{HashRange, KeyHash, Slots};

use super::after_loss::Refusal;
use super::copies::Request;
use super::row::RowKey;

/// How far a slot has got. It only rises, until something is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    /// Its partition has had no entry since the cluster got its safeguards.
    #[default]
    Unguarded,
    /// Neither side has come.
    Undecided,
    /// It takes strays that nobody has claimed, and other slots may have some of its keys.
    Taken,
    /// The same is true of every slot of the topic, so a gateway need not hear from the others.
    TakenEverywhere,
    /// It takes no more of those.
    Fenced,
    /// Nor has any slot a key of its that it does not know of. So native producers may write here.
    Native,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Side {
    Native,
    Kafka,
}

/// What an entry does to a partition's slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Change {
    /// Those that may go straight to this stage do so.
    Reach(Stage),
    /// They have all heard of their strays.
    Gathered,
    /// A slot lists a key, by the hash that it has in its home.
    List(u32, Side, KeyHash),
    /// A slot's unlisted keys are that side's.
    GiveRest(u32, Side),
    /// A stray has landed in a slot, which lists it.
    Land(u32, KeyHash),
    /// More have landed there than it can list.
    Overflow(u32),
    /// They hear that claims from before this epoch may be lost, or are revoked.
    Loss(u64),
    /// A slot notes a batch that may have been read before a loss. That is nothing to its placer.
    Refuse(Refusal),
    /// A slot hears that it ended at this offset before a jump. Nor is that.
    Ended(u32, u64),
    /// A slot has native keys that only the key table has.
    Spill(u32),
    /// A row notes a request, once it has had the entry's batches. That is nothing to a placer either.
    Accept(RowKey, Request),
    /// A producer's [turn](super::turns) begins. Nor is that.
    Begin(RowKey, u64),
    /// A slot's [ledger](super::ledger) changes. Nor is that.
    Ledger(u32, super::ledger::Event),
    /// A slot ends in a [void](super::voids), and has room for so many. Nor is that.
    Void(u32, super::voids::Tail, u8),
    /// A slot has taken [postdated](super::postdated) records. Nor is that, and it too is from version 5 on.
    Postdated(u32, tidelog_protocol::wire::Postdated),
    /// A slot that ends in a void keeps its partition's [lull](super::lulls). The same goes for that.
    Lull(u32, tidelog_protocol::wire::Lull),
}

/// One slot's part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placer {
    pub(super) stage: Stage,
    rest: Option<Side>,
    /// For each side, its keys whose home this is.
    lists: Option<Box<[BTreeSet<KeyHash>; 2]>>,
    /// Some of its native keys are only in the key table.
    pub(super) has_spilled: bool,
    /// The strays that have been stored here, until there are too many.
    landed: BTreeSet<KeyHash>,
    has_overflowed: bool,
    /// It takes no stray that was claimed before this epoch.
    pub(super) last_loss: u64,
}

impl Side {
    fn other(self) -> Self {
        if self == Self::Native { Self::Kafka } else { Self::Native }
    }
}

impl Change {
    /// The only slot that it is for, unless it is for all.
    pub fn slot(self) -> Option<u32> {
        match self {
            Self::Reach(_) | Self::Gathered | Self::Loss(_) => None,
            Self::Accept((slot, ..), _) | Self::Begin((slot, ..), _) => Some(slot.into()),
            Self::Refuse(refusal) => Some(refusal.key.0.into()),
            Self::List(slot, ..)
            | Self::GiveRest(slot, _)
            | Self::Land(slot, _)
            | Self::Overflow(slot)
            | Self::Ended(slot, _)
            | Self::Ledger(slot, _)
            | Self::Void(slot, ..)
            | Self::Postdated(slot, _)
            | Self::Lull(slot, _)
            | Self::Spill(slot) => Some(slot),
        }
    }
}

impl Placer {
    pub(super) fn apply(&mut self, change: Change) {
        match change {
            Change::Reach(Stage::Native) if self.stage > Stage::Undecided => {}
            Change::Reach(Stage::TakenEverywhere) if self.stage != Stage::Taken => {}
            Change::Reach(stage) => self.stage = self.stage.max(stage),
            Change::Gathered => self.stage = Stage::Native,
            Change::List(_, side, _) if self.rest == Some(side) => {}
            Change::List(_, side, key) => _ = self.lists.get_or_insert_default()[side as usize].insert(key),
            Change::GiveRest(_, side) => {
                let side = *self.rest.get_or_insert(side);
                self.lists.iter_mut().for_each(|lists| lists[side as usize].clear());
            }
            Change::Land(_, key) => self.landed.extend((!self.has_overflowed).then_some(key)),
            Change::Overflow(_) => (self.landed, self.has_overflowed) = (BTreeSet::new(), true),
            Change::Spill(_) => self.has_spilled = true,
            Change::Loss(epoch) => self.last_loss = self.last_loss.max(epoch),
            Change::Refuse(_)
            | Change::Ended(..)
            | Change::Accept(..)
            | Change::Begin(..)
            | Change::Ledger(..)
            | Change::Void(..)
            | Change::Lull(..)
            | Change::Postdated(..) => {}
        }
    }

    /// Takes in a parent's copy, which may be the older.
    pub fn inherit(&mut self, theirs: &Self) {
        self.stage = self.stage.max(theirs.stage);
        self.has_spilled |= theirs.has_spilled;
        self.apply(Change::Loss(theirs.last_loss));
        theirs.rest.into_iter().for_each(|side| self.apply(Change::GiveRest(0, side)));
        for side in [Side::Native, Side::Kafka] {
            theirs.list(side).iter().for_each(|key| self.apply(Change::List(0, side, *key)));
        }
        theirs.landed.iter().for_each(|key| self.apply(Change::Land(0, *key)));
        if theirs.has_overflowed {
            self.apply(Change::Overflow(0));
        }
    }

    pub(super) fn lists_any(&self, side: Side) -> bool {
        !self.list(side).is_empty()
    }

    /// Whether the key is known to be that side's.
    pub(super) fn has(&self, side: Side, key: KeyHash) -> bool {
        self.list(side).contains(&key) || self.rest == Some(side) && !self.list(side.other()).contains(&key)
    }

    pub(super) fn refuses(&self, side: Side, key: KeyHash) -> bool {
        self.has(side.other(), key)
    }

    /// Whether a key is a native one if the key table has it, whoever has the rest.
    pub(super) fn goes_by_key_table(&self, key: KeyHash) -> bool {
        !self.list(Side::Kafka).contains(&key)
    }

    /// Whether Kafka's producers can have these keys without being given the rest.
    pub(super) fn has_room_for(
        &self,
        keys: impl Iterator<Item = KeyHash>,
        slots: Slots,
        is_short: bool,
    ) -> bool {
        let new = keys.filter(|key| !self.has(Side::Kafka, *key)).count();
        new == 0 || !is_short && self.list(Side::Kafka).len() + new <= slots.listed_keys()
    }

    pub(super) fn gives_rest_to(&self, side: Side) -> bool {
        self.rest == Some(side)
    }

    /// Whether the read may list an old key as that side's. New keys may have filled its list, so it has as much room again.
    pub(super) fn may_take_back(&self, side: Side, key: KeyHash, slots: Slots) -> bool {
        !self.list(side.other()).contains(&key) && self.list(side).len() < 2 * slots.listed_keys()
    }

    /// What gives `key` to `side` in this slot, if anything is needed.
    pub(super) fn giving(
        &self,
        (slots, slot): (Slots, u32),
        side: Side,
        key: KeyHash,
        is_short: bool,
    ) -> Option<Change> {
        let is_full = self.rest.is_none() && (is_short || self.list(side).len() >= slots.listed_keys());
        let change = if is_full { Change::GiveRest(slot, side) } else { Change::List(slot, side, key) };
        (!self.has(side, key)).then_some(change)
    }

    /// What notes that a stray is stored in this slot, if anything is needed.
    pub(super) fn landing(
        &self,
        (slots, slot): (Slots, u32),
        key: KeyHash,
        is_short: bool,
    ) -> Option<Change> {
        let is_full = is_short || self.landed.len() >= slots.listed_keys();
        let change = if is_full { Change::Overflow(slot) } else { Change::Land(slot, key) };
        (!self.has_overflowed && !self.landed.contains(&key)).then_some(change)
    }

    /// Its strays whose homes are in `range`, unless it has had too many to list.
    pub fn strays(&self, range: HashRange) -> Option<impl Iterator<Item = KeyHash>> {
        (!self.has_overflowed).then(|| self.landed.range(range.first()..=range.last()).copied())
    }

    pub fn count_listed(&self) -> usize {
        self.list(Side::Native).len() + self.list(Side::Kafka).len() + self.landed.len()
    }

    fn list(&self, side: Side) -> &BTreeSet<KeyHash> {
        static EMPTY: BTreeSet<KeyHash> = BTreeSet::new();
        self.lists.as_ref().map_or(&EMPTY, |lists| &lists[side as usize])
    }
}

pub(super) const NOT_FOR_NATIVE_PRODUCERS: &str = "a Kafka producer has put this key in another slot than the topic's \
    partitioner does, or has put too many there to tell, so this write could leave a key in two slots and in no order: \
    write through Kafka as it does, or make a topic with its --partitioner (murmur2, crc32 or fnv1a)";

pub(super) const MAY_BE_FORGOTTEN: &str = "a forced seal or a restore may have made this topic forget that a Kafka \
    producer has put this key in another slot: try again once a node has read the topic, as `tidelog status` shows";

#[cfg(test)]
pub(super) mod tests;
