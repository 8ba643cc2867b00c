//! The legs of a walk that have stopped at an undecided record, so that no checkpoint passes it and each key keeps its order.
//!
//! The marker usually arrives while the leg's feed still has credit. If it cannot, [`Verdicts`] finds out.

use std::collections::BTreeMap;

use tidelog_protocol::net::Network;
use tidelog_protocol::{Instant, Slots, Stream, marks};

use super::feed::Feed;
use super::position::Leg;
use crate::Error;
use crate::machine::slots::Verdicts;
use crate::machine::{Doubt, Endpoints, Screen};

#[derive(Debug)]
pub(super) struct Held {
    slots: Slots,
    /// Nodes may leave markers out.
    is_sifted: bool,
    pub verdicts: Verdicts,
    /// Each with the record that it waits at.
    legs: BTreeMap<Leg, Doubt>,
}

impl Held {
    pub fn new(stream: &Stream, is_sifted: bool) -> Option<Self> {
        let slots = stream.hash.slots()?;
        Some(Self { slots, is_sifted, verdicts: Verdicts::new(stream, slots), legs: BTreeMap::new() })
    }

    pub fn add(&mut self, (leg, feed): (Leg, &Feed), doubt: Doubt) {
        marks::reached("a reader waited for a transaction");
        self.legs.insert(leg, doubt);
        self.want((leg, feed), doubt);
    }

    /// Has the legs go on whose transactions are decided, and gives each of them to `on_released`.
    pub fn turn(
        &mut self,
        now: Instant,
        (screen, feeds): (&Screen, &mut BTreeMap<Leg, Feed>),
        (endpoints, net): (&mut Endpoints, &mut dyn Network),
        mut on_released: impl FnMut(Leg, &mut Feed),
    ) -> Result<Instant, Error> {
        self.release(screen, feeds, &mut on_released);
        let due = self.verdicts.turn(now, endpoints, net)?;
        self.release(screen, feeds, &mut on_released);
        Ok(due)
    }

    fn release(
        &mut self,
        screen: &Screen,
        feeds: &mut BTreeMap<Leg, Feed>,
        on_released: &mut impl FnMut(Leg, &mut Feed),
    ) {
        let mut legs = std::mem::take(&mut self.legs);
        legs.retain(|leg, doubt| {
            match feeds.get_mut(leg).filter(|feed| feed.is_held) {
                Some(feed) if screen.outcome_of(*doubt, |it| self.verdicts.outcome_of(it)).is_none() => {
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
        self.legs = legs;
    }

    /// A reader of only part of a slot may never be sent its markers.
    fn want(&mut self, (leg, feed): (Leg, &Feed), doubt: Doubt) {
        let may_meet_marker = feed.expects_more() && leg.range.contains(self.slots.place(doubt.slot, &[]));
        self.verdicts.want(doubt, self.is_sifted || !may_meet_marker);
    }

    pub fn first_slot(&self) -> Option<u32> {
        self.legs.values().next().map(|doubt| doubt.slot)
    }
}
