//! A reader's [searches](super::search), a few at a time.
//!
//! Each has a walk of its own. In a shared one, neighbouring slots would be read together, from the lowest guess of any.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{NodeFrame, SubscriptionId};
use tidelog_protocol::{FastMap, HashRange, Instant, Offset, RangeMap, SavedRecord, Slots, Stream};

use super::Mark;
use super::ancestors::Listing;
use super::ends::{Ends, Ticket};
use super::search::{Place, Search};
use crate::Error;
use crate::machine::Endpoints;
use crate::machine::read::Walk;

const MAX_RUNNING: usize = 64;
/// Little more than the first record of a probe is wanted.
const PROBE_BUFFER_BYTES: usize = 16 << 10;
/// One that has to read on may hold as much as it has read so far, up to its share of this.
const SCAN_BUFFER_BYTES: usize = 2 << 20;
/// The walks share connections, so the top of a subscription's id says whose it is. Zero is the reader's own.
const WALK_SHIFT: u32 = 48;

/// Names a search until its outcome has been taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SearchId(u64);

#[derive(Debug)]
pub(super) struct Searches {
    stream: Stream,
    slots: Slots,
    last_id: u64,
    /// Those that wait to hear where their slots end, and whether each needs its slot's ancestors.
    unbounded: BTreeMap<SearchId, (u32, Mark, Ticket, bool)>,
    /// Those that wait for these.
    unlisted: BTreeMap<SearchId, Search>,
    listing: Option<Listing>,
    queued: VecDeque<(SearchId, Search)>,
    probers: Vec<Prober>,
    outcomes: FastMap<SearchId, Result<Place, Error>>,
}

#[derive(Debug)]
struct Prober {
    walk: Walk,
    running: Option<(SearchId, Search)>,
    /// When the probe under way is taken to be waiting for the object store.
    stalls_at: Option<Instant>,
    /// About how much the probe under way has read.
    read_bytes: usize,
}

impl Searches {
    pub fn new(stream: &Stream, slots: Slots) -> Self {
        let (last_id, unbounded, unlisted, listing, queued, probers, outcomes) = Default::default();
        Self {
            stream: stream.clone(),
            slots,
            last_id,
            unbounded,
            unlisted,
            listing,
            queued,
            probers,
            outcomes,
        }
    }

    pub fn begin(&mut self, slot: u32, mark: Mark, ends: &mut Ends) -> SearchId {
        self.begin_with(slot, (mark, matches!(mark, Mark::Time(_))), ends)
    }

    /// For a slot offset, and the [next start](Place::next_start) of a partition.
    pub fn begin_among_ancestors(&mut self, slot: u32, offset: u64, ends: &mut Ends) -> SearchId {
        self.begin_with(slot, (Mark::Offset(offset), true), ends)
    }

    /// See [`Search::for_span`].
    pub fn begin_for_span(&mut self, slot: u32, offsets: Range<Offset>) -> [SearchId; 2] {
        Search::for_span(slot, offsets).map(|search| {
            self.last_id += 1;
            self.queued.push_back((SearchId(self.last_id), search));
            SearchId(self.last_id)
        })
    }

    fn begin_with(&mut self, slot: u32, (mark, needs_ancestors): (Mark, bool), ends: &mut Ends) -> SearchId {
        self.last_id += 1;
        let id = SearchId(self.last_id);
        if slot < self.slots.count() {
            if matches!(mark, Mark::Time(_)) {
                ends.want_voids(slot);
            }
            self.unbounded.insert(id, (slot, mark, ends.want(slot), needs_ancestors));
        } else {
            let why = format!("topic `{}` has no slot {slot}", self.stream.name);
            self.outcomes.insert(id, Err(tidelog_protocol::wire::Refusal::NotFound(why).into()));
        }
        id
    }

    pub fn take(&mut self, id: SearchId) -> Option<Result<Place, Error>> {
        self.outcomes.remove(&id)
    }

    pub fn cancel(&mut self, id: SearchId, endpoints: &mut Endpoints) {
        if self.unbounded.remove(&id).is_some() || self.outcomes.remove(&id).is_some() {
            return;
        }
        self.unlisted.remove(&id);
        self.queued.retain(|(other, _)| *other != id);
        for Prober { walk, running, .. } in &mut self.probers {
            if let Some((_, search)) = running.take_if(|(other, _)| *other == id) {
                walk.abandon(self.slots.range(search.slot), endpoints);
            }
        }
    }

    /// Fails those that wait for their ends.
    pub fn fail_unbounded(&mut self, error: &Error) {
        self.outcomes
            .extend(std::mem::take(&mut self.unbounded).into_keys().map(|id| (id, Err(error.clone()))));
    }

    /// Takes in a frame if it is for one of its walks, and otherwise gives it back.
    pub fn on_frame(
        &mut self,
        now: Instant,
        conn: ConnId,
        frame: NodeFrame,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        let NodeFrame::Push(SubscriptionId(id), _) = frame else { return Some(frame) };
        let place = ((id >> WALK_SHIFT) as usize).checked_sub(1);
        let Some(prober) = place.and_then(|place| self.probers.get_mut(place)) else { return Some(frame) };
        prober.walk.on_frame(now, conn, frame, endpoints, net);
        None
    }

    pub fn on_connections_changed(&mut self, endpoints: &Endpoints) {
        self.probers.iter_mut().for_each(|prober| prober.walk.on_connections_changed(endpoints));
    }

    /// Does what is due, and says when something next is.
    pub fn turn(
        &mut self,
        now: Instant,
        ends: &Ends,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Instant {
        self.unbounded.retain(|&id, &mut (slot, mark, ticket, needs_ancestors)| {
            let Some(search) = ends.get(slot, ticket).map(|end| Search::new(slot, mark, end, ends)) else {
                return true;
            };
            match search.place() {
                Some(place) => _ = self.outcomes.insert(id, Ok(place)),
                None if needs_ancestors => _ = self.unlisted.insert(id, search),
                None => self.queued.push_back((id, search)),
            }
            false
        });
        self.list_ancestors(endpoints);
        let running = self.probers.iter().filter(|prober| prober.running.is_some()).count();
        while self.probers.len() < MAX_RUNNING.min(running + self.queued.len()) {
            let walk = Walk::new(&self.stream, true, PROBE_BUFFER_BYTES);
            let walk = walk.for_probes((self.probers.len() as u64 + 1) << WALK_SHIFT);
            self.probers.push(Prober { walk, running: None, stalls_at: None, read_bytes: 0 });
        }
        let (mut due, share_bytes) = (Instant::NEVER, SCAN_BUFFER_BYTES / running.max(1));
        for prober in &mut self.probers {
            if prober.running.is_none() {
                prober.running = self.queued.pop_front();
                self.outcomes.extend(prober.next_probe(self.slots, endpoints));
            }
            due = due.min(match prober.turn(now, (self.slots, share_bytes), endpoints, net) {
                Ok(Some(due)) => due,
                Ok(None) => {
                    self.outcomes.extend(prober.next_probe(self.slots, endpoints));
                    now
                }
                Err(error) => {
                    self.outcomes.extend(prober.running.take().map(|(id, _)| (id, Err(error))));
                    now
                }
            });
        }
        due
    }

    fn list_ancestors(&mut self, endpoints: &mut Endpoints) {
        if self.listing.is_none() && !self.unlisted.is_empty() {
            self.listing = Some(Listing::begin(&self.stream, endpoints));
        }
        let Some(listed) = self.listing.as_mut().and_then(|it| it.advance(&self.stream, endpoints)) else {
            return;
        };
        self.listing = None;
        for (id, search) in std::mem::take(&mut self.unlisted) {
            let range = self.slots.range(search.slot);
            match &listed {
                Ok(all) => {
                    self.queued.push_back((id, search.among(all.iter().filter(|it| it.range.covers(range)))))
                }
                Err(error) => _ = self.outcomes.insert(id, Err(error.clone())),
            }
        }
    }
}

impl Prober {
    /// Begins the next probe, or else gives the search's outcome.
    fn next_probe(
        &mut self,
        slots: Slots,
        endpoints: &mut Endpoints,
    ) -> Option<(SearchId, Result<Place, Error>)> {
        (self.stalls_at, self.read_bytes) = (None, 0);
        self.walk.set_buffer_bytes(PROBE_BUFFER_BYTES);
        let (id, search) = self.running.as_mut()?;
        if let Some(outcome) = search.place().map(|place| (*id, Ok(place))) {
            self.running = None;
            return Some(outcome);
        }
        let from = search.begin_probe();
        self.walk.set_sieve(search.sieve());
        self.walk.adopt(slots.range(search.slot), &RangeMap::filled(from), endpoints);
        None
    }

    /// Says when it next needs a turn, unless the probe is over.
    fn turn(
        &mut self,
        now: Instant,
        (slots, share_bytes): (Slots, usize),
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Result<Option<Instant>, Error> {
        let Self { walk, running, stalls_at, read_bytes } = self;
        walk.set_buffer_bytes(share_bytes.min(*read_bytes).max(PROBE_BUFFER_BYTES));
        let due = walk.turn_beside_others(now, endpoints, net);
        let Some((_, search)) = running else { return due.map(Some) };
        search.follows_emptied |= walk.has_passed_emptied();
        let range = slots.range(search.slot);
        let outcome = match due {
            Ok(due) => {
                let mut take = |saved: SavedRecord<'_>| {
                    *read_bytes += size_of::<SavedRecord<'_>>() + saved.record.value.len();
                    search.on_record(&saved)
                };
                let goes_on = std::iter::from_fn(|| walk.poll()).all(|it| it.iter().all(&mut take))
                    && search.on_progress(walk.next().lowest(range));
                let has_stalled = stalls_at.take_if(|at| *at <= now).is_some();
                let goes_on = goes_on && !(has_stalled && step_over(walk, search, range));
                let due = due.min(*stalls_at.get_or_insert(now + REQUEST_TIMEOUT));
                Ok(goes_on.then_some(if walk.wants_turn() { now } else { due }))
            }
            Err(Error::BadObject { .. } | Error::Damaged { .. } | Error::Refused(_))
                if step_over(walk, search, range) =>
            {
                Ok(None)
            }
            Err(Error::Expired { missing, .. }) => {
                search.on_floor(missing.end);
                Ok(None)
            }
            Err(error) => Err(error),
        };
        if !matches!(outcome, Ok(Some(_))) {
            walk.abandon(range, endpoints);
        }
        outcome
    }
}

/// Whether a probe that gets nothing should make way for one further on, which may not need the object store.
fn step_over(walk: &Walk, search: &mut Search, range: HashRange) -> bool {
    if walk.is_placed() { search.step_over(walk.released_end(range)) } else { search.step_over_unlisted() }
}
