//! Lets a walk hand out only the committed records of Kafka's transactions.
//!
//! A leg stops at its first undecided record, so a checkpoint never passes one, and each key keeps its order. The marker usually
//! arrives while the leg's feed still has credit. If it cannot, [`Verdicts`] finds out.

use std::collections::BTreeMap;

use tidelog_protocol::net::Network;
use tidelog_protocol::{HashRange, Instant, Outcome, SavedRecord, Slots, Stream, TransactionId, marks};

use super::Records;
use super::feed::Feed;
use super::position::Leg;
use crate::Error;
use crate::machine::Endpoints;
use crate::machine::slots::{Doubt, Verdicts};

#[derive(Debug)]
pub(super) struct Committed {
    slots: Slots,
    /// Nodes may leave markers out.
    is_sifted: bool,
    pub verdicts: Verdicts,
    /// Those that have arrived, and have yet to be passed.
    markers: BTreeMap<(u32, TransactionId), Outcome>,
    /// The legs that have stopped, each with the record that it waits at.
    held: BTreeMap<Leg, Doubt>,
}

impl Committed {
    pub fn new(stream: &Stream, is_sifted: bool) -> Option<Self> {
        let slots = stream.hash.slots()?;
        Some(Self {
            slots,
            is_sifted,
            verdicts: Verdicts::new(stream, slots),
            markers: BTreeMap::new(),
            held: BTreeMap::new(),
        })
    }

    /// These have arrived.
    pub fn note_markers(&mut self, records: &Records) {
        let all = records.iter().filter_map(|saved| Doubt::of(&saved, self.slots));
        self.markers.extend(all.filter_map(|(it, outcome)| Some(((it.slot, it.transaction), outcome?))));
    }

    /// Gives the committed ones of a feed's next `records`. The feed gets back all from the first undecided one on.
    pub fn screen(&mut self, (leg, feed): (Leg, &mut Feed), records: Records) -> Records {
        let (span, mut last) = (records.span(), None);
        let is_wanted = |saved: &SavedRecord<'_>| match Doubt::of(saved, self.slots) {
            None => Some(true),
            Some((marker, Some(_))) => {
                self.markers.remove(&(marker.slot, marker.transaction));
                Some(false)
            }
            Some((doubt, None)) => {
                let key = (doubt.slot, doubt.transaction);
                last = last.filter(|(same, _)| *same == key).or_else(|| Some((key, self.outcome_of(doubt)?)));
                if last.is_none() {
                    self.held.insert(leg, doubt);
                }
                last.map(|(_, outcome)| outcome == Outcome::Committed)
            }
        };
        let decided = records.sift(span.start, is_wanted);
        if decided.span().end < span.end {
            marks::reached("a reader waited for a transaction");
            feed.hold(records.sift(decided.span().end, |_| Some(true)));
            self.want((leg, feed), self.held[&leg]);
        }
        decided
    }

    /// Has the legs go on whose transactions are decided, and gives each of them to `on_released`.
    pub fn turn(
        &mut self,
        now: Instant,
        feeds: &mut BTreeMap<Leg, Feed>,
        (endpoints, net): (&mut Endpoints, &mut dyn Network),
        mut on_released: impl FnMut(Leg, &mut Feed),
    ) -> Result<Instant, Error> {
        self.release(feeds, &mut on_released);
        let due = self.verdicts.turn(now, endpoints, net)?;
        self.release(feeds, &mut on_released);
        Ok(due)
    }

    fn release(&mut self, feeds: &mut BTreeMap<Leg, Feed>, on_released: &mut impl FnMut(Leg, &mut Feed)) {
        let mut held = std::mem::take(&mut self.held);
        held.retain(|leg, doubt| {
            match feeds.get_mut(leg).filter(|feed| feed.is_held) {
                Some(feed) if self.outcome_of(*doubt).is_none() => {
                    self.want((*leg, feed), *doubt);
                    return true;
                }
                Some(feed) => {
                    feed.is_held = false;
                    on_released(*leg, feed);
                }
                None => {}
            }
            self.verdicts.want_nothing_of(doubt.slot);
            false
        });
        self.held = held;
    }

    /// A reader of only part of a slot may never be sent its markers.
    fn want(&mut self, (leg, feed): (Leg, &Feed), doubt: Doubt) {
        let may_meet_marker = feed.expects_more() && leg.range.contains(self.slots.place(doubt.slot, &[]));
        self.verdicts.want(doubt, self.is_sifted || !may_meet_marker);
    }

    /// The walk has dropped what it had of `range`.
    pub fn forget(&mut self, range: HashRange) {
        self.markers.retain(|(slot, _), _| !self.slots.range(*slot).overlaps(range));
    }

    pub fn held_slot(&self) -> Option<u32> {
        self.held.values().next().map(|doubt| doubt.slot)
    }

    fn outcome_of(&self, doubt: Doubt) -> Option<Outcome> {
        self.markers
            .get(&(doubt.slot, doubt.transaction))
            .copied()
            .or_else(|| self.verdicts.of(doubt).outcome())
    }
}
