//! How a walk takes in listings of the lineage, and finds that some hashes can go no further.

use tidelog_protocol::wire::{LineagePage, Refusal, Response};
use tidelog_protocol::{HashRange, Instant};

use super::{AT_ONCE, Leg, Walk};
use crate::Error;
use crate::machine::Endpoints;
use crate::machine::slots::Lulls;

impl Walk {
    /// While one waits for the topic's lulls, it says when it next needs a turn.
    pub(super) fn take_listings(
        &mut self,
        now: Instant,
        endpoints: &mut Endpoints,
    ) -> Result<Option<Instant>, Error> {
        let mut lulls_due = self.await_lulls(now, endpoints)?;
        while self.overtaken.is_none()
            && let Some((answer, places)) = self.lookups.take_answer(&self.position, endpoints)?
        {
            match answer {
                Ok(Response::Lineage(page)) => {
                    let topic = self.topic.as_deref().and_then(|it| Some((it, it.hash.slots()?)));
                    match topic.filter(|_| self.position.is_overtaken_by(page.missed_below())) {
                        Some(topic) => self.overtaken = Some((page, places, Lulls::ask(now, topic)).into()),
                        None => self.on_listing(page, places)?,
                    }
                    lulls_due = self.await_lulls(now, endpoints)?;
                }
                Err(Refusal::UnknownStream(_)) => return Err(Error::StreamDeleted(self.stream_name.clone())),
                Err(refusal) => return Err(refusal.into()),
                Ok(_) => return Err(Error::Protocol),
            }
            self.must_replan = true;
        }
        Ok(lulls_due)
    }

    fn on_listing(&mut self, page: LineagePage, places: Option<HashRange>) -> Result<(), Error> {
        // Had retention deleted an object, the page would have said so.
        self.position.on_lineage(page, places)?;
        self.is_listed |= places.is_some();
        self.lookups.minds_strays &= !self.is_placed();
        places.filter(|_| self.lookups.bad_page().is_none()).map_or(Ok(()), |range| self.check_objects(range))
    }

    /// Takes in the listing that has overtaken it, or else says when to try again.
    fn await_lulls(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<Option<Instant>, Error> {
        let due = self.overtaken.as_mut().and_then(|it| it.2.turn(now, endpoints));
        if let Some((page, places, lulls)) = self.overtaken.take_if(|_| due.is_none()).map(|it| *it) {
            self.position.pass_lulls(&lulls.end(endpoints), page.missed_below());
            self.must_replan = true;
            self.on_listing(page, places)?;
        }
        Ok(due)
    }

    /// Fails if some hashes of `range` can go no further, because an object or every copy of a file is missing or damaged.
    fn check_objects(&self, range: HashRange) -> Result<(), Error> {
        let mut legs = self.feeds.keys().filter(|leg| range.covers(leg.range));
        legs.find_map(|leg| self.dead_end(*leg)).map_or(Ok(()), Err)
    }

    /// A leg that has been read to its end lacks only its children, and a listing may yet give some of those.
    fn dead_end(&self, leg: Leg) -> Option<Error> {
        let error = self.feeds.get(&leg)?.unreadable(self.position.known(leg.partition)?)?;
        let is_final = !self.position.has_read(leg) || self.lookups.is_stuck(leg.range);
        is_final.then_some(error)
    }

    /// Fails if some hashes are stuck at a bad page of the map, once the others have no history left that can be read.
    pub(super) fn check_pages(&mut self) -> Result<(), Error> {
        let Some(refusal) = self.lookups.bad_page().cloned() else { return Ok(()) };
        let can_go_on = |leg: &Leg| {
            self.position.known(leg.partition).is_some_and(|known| known.is_sealed())
                && self.dead_end(*leg).is_none()
        };
        if self.position.ready().iter().any(can_go_on)
            || !self.position.unplaced().all(|it| self.lookups.is_stuck(it))
        {
            return Ok(());
        }
        self.check_objects(HashRange::ALL)?;
        if self.is_placed() {
            return Ok(());
        }
        self.sweep_at = AT_ONCE;
        if self.lookups.recheck_bad_page() { Ok(()) } else { Err(refusal.into()) }
    }
}
