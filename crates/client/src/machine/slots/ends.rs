//! Where a topic's slots end, from leaders that a majority has just confirmed. One call serves a whole partition.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{
    CallId, End, Jump, Lull, Postdated, Refusal, Request, Response, Routes, SlotEnds, SlotLedger, Void,
};
use tidelog_protocol::{FastMap, Instant, Offset, PartitionId, Slots, Stream};

use super::routing::Routing;
use super::voids::Voids;
use crate::Error;
use crate::machine::Endpoints;

/// In order of slots.
type BySlot<T> = [(u32, T)];

/// Counts calls. An answer is fresh enough for a ticket if its call came after that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// Where one slot ended.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlotEnd {
    pub slot_offset: u64,
    /// Where its partition ended at that moment.
    pub offset: Offset,
    /// No record below this slot offset was of an open transaction.
    pub stable: u64,
    /// The offsets below this have been deleted on request, by the log of its partition.
    pub start: u64,
    /// Its [ledger](Ends::ledger) speaks for the records from this native offset on.
    pub ledger_from: Offset,
    call: Ticket,
}

#[cfg(test)]
impl SlotEnd {
    pub fn at(slot_offset: u64, offset: Offset) -> Self {
        Self {
            slot_offset,
            offset,
            stable: slot_offset,
            start: 0,
            ledger_from: offset,
            call: Ticket::default(),
        }
    }
}

#[derive(Debug)]
pub(super) struct Ends {
    slots: Slots,
    routing: Routing,
    /// When the routes may next be looked up, if they should be.
    look_up_at: Instant,
    calls: Ticket,
    /// With when each was first made.
    open: BTreeMap<PartitionId, (CallId, Ticket, Instant)>,
    wanted: BTreeMap<u32, Ticket>,
    known: FastMap<u32, SlotEnd>,
    /// The slots whose voids must come from a call after this.
    lacking_voids: BTreeMap<u32, Ticket>,
    /// It asks only for the jumps among them.
    pub wants_only_jumps: bool,
    voids: FastMap<u32, Voids>,
    postdated: FastMap<u32, Vec<Postdated>>,
    /// If there is a list, it gathers those that come with voids.
    pub lulls: Option<Vec<Lull>>,
    /// If there is one, calls ask for the slots' ledgers from this offset on.
    ledgers_from: Option<Offset>,
    ledgers: FastMap<u32, SlotLedger>,
    /// From zero to the topic's [first offset](Stream::first_offset), if that is higher. It is every slot's first jump.
    origin: Option<Jump>,
    /// The topic's, when the reader was made.
    starts: BTreeMap<u32, u64>,
    /// Something has happened since it last chose what to ask.
    has_news: bool,
}

impl Ends {
    pub fn new(stream: &Stream, slots: Slots) -> Self {
        let (calls, open, wanted, known, voids, has_news) = Default::default();
        Self {
            slots,
            routing: Routing::new(stream),
            look_up_at: Instant(0),
            calls,
            open,
            wanted,
            known,
            lacking_voids: BTreeMap::new(),
            postdated: FastMap::default(),
            wants_only_jumps: false,
            lulls: None,
            ledgers_from: None,
            ledgers: FastMap::default(),
            voids,
            origin: Some(Jump { from: 0, to: stream.first_offset() }).filter(|it| it.to > 0),
            starts: stream.settings.added.slot_starts.clone(),
            has_news,
        }
    }

    /// Asks for an end that is no older than this moment.
    pub fn want(&mut self, slot: u32) -> Ticket {
        self.wanted.insert(slot, self.calls);
        self.has_news = true;
        self.calls
    }

    /// The same, for several.
    pub fn want_all(&mut self, slots: impl Iterator<Item = u32>) -> Ticket {
        let count = self.slots.count();
        slots.filter(|slot| *slot < count).for_each(|slot| _ = self.want(slot));
        self.calls
    }

    /// Has the slot's voids come no later than the next end that is asked for.
    pub fn want_voids(&mut self, slot: u32) {
        self.lacking_voids.insert(slot, self.calls);
    }

    /// Asks for the slot's ledger too, as far as it is about records from the native offset `from` on.
    pub fn want_ledger(&mut self, slot: u32, from: Offset) {
        self.ledgers_from = Some(from);
        self.want(slot);
    }

    /// The one that came with the slot's [latest](Self::latest) end, unless it was empty.
    pub fn ledger(&self, slot: u32) -> Option<&SlotLedger> {
        self.ledgers.get(&slot)
    }

    /// Forgets the ledgers that have open transactions, and their slots' ends.
    pub fn forget_open_ledgers(&mut self) {
        self.known.retain(|slot, _| self.ledgers.get(slot).is_none_or(|it| it.open.is_empty()));
        self.ledgers.retain(|_, it| it.open.is_empty());
    }

    /// No record of the topic has a lower offset, native or in its slot.
    pub fn first_offset(&self) -> Offset {
        self.origin.map_or(0, |it| it.to)
    }

    /// The slot's offsets below this have been deleted on request.
    pub fn start(&self, slot: u32) -> u64 {
        self.starts.get(&slot).copied().unwrap_or(0).max(self.latest(slot).map_or(0, |end| end.start))
    }

    /// As of the last end that came with them.
    pub fn voids(&self, slot: u32) -> Option<&Voids> {
        self.voids.get(&slot)
    }

    /// They come with the voids.
    pub fn postdated(&self, slot: u32) -> &[Postdated] {
        self.postdated.get(&slot).map_or(&[], |it| it)
    }

    /// Since when the slot's partition has owed an answer.
    pub fn owed_since(&self, slot: u32) -> Option<Instant> {
        let partition = self.routing.partition(self.slots.range(slot).first())?;
        self.open.get(&partition).map(|(_, _, asked_at)| *asked_at)
    }

    /// The last that it has heard, however long ago.
    pub fn latest(&self, slot: u32) -> Option<SlotEnd> {
        self.known.get(&slot).copied()
    }

    pub fn get(&self, slot: u32, ticket: Ticket) -> Option<SlotEnd> {
        self.known.get(&slot).filter(|end| end.call > ticket).copied()
    }

    /// Takes answers and asks questions, and says when it next needs a turn. After an error, nothing is wanted.
    pub fn advance(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<Instant, Error> {
        let was_looking_up = self.routing.is_looking_up();
        let answers = self.routing.advance(endpoints).and_then(|()| self.take_answers(now, endpoints));
        answers.inspect_err(|_| {
            self.wanted.clear();
            self.look_up_at = now;
        })?;
        if self.wanted.is_empty() {
            return Ok(Instant::NEVER);
        }
        if self.look_up_at <= now {
            self.look_up_at = Instant::NEVER;
            self.routing.look_up(endpoints);
        }
        self.has_news |= was_looking_up;
        if self.look_up_at == Instant::NEVER
            && !self.routing.is_looking_up()
            && std::mem::take(&mut self.has_news)
        {
            self.ask(now, endpoints);
        }
        Ok(self.look_up_at)
    }

    fn ask(&mut self, now: Instant, endpoints: &mut Endpoints) {
        self.wanted.retain(|slot, ticket| self.known.get(slot).is_none_or(|end| end.call <= *ticket));
        let partition_of = |slot: &u32| self.routing.partition(self.slots.range(*slot).first());
        let lacking_voids = BTreeSet::from_iter(self.lacking_voids.keys().filter_map(partition_of));
        for partition in self.wanted.keys().filter_map(partition_of) {
            self.open.entry(partition).or_insert_with(|| {
                self.calls.0 += 1;
                let request = match self.ledgers_from {
                    Some(from) => Request::SlotLedgers(partition, from),
                    None if !lacking_voids.contains(&partition) => Request::SlotEnds(partition),
                    None if self.wants_only_jumps => Request::SlotJumps(partition),
                    None => Request::SlotVoids(partition),
                };
                (endpoints.call(request), self.calls, now)
            });
        }
    }

    fn take_answers(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<(), Error> {
        let answer_to = |(id, (call, ticket, _)): (&PartitionId, &(_, _, _))| {
            Some((*id, *ticket, endpoints.take_answer(*call)?))
        };
        for (partition, call, answer) in self.open.iter().filter_map(answer_to).collect::<Vec<_>>() {
            self.open.remove(&partition);
            self.has_news = true;
            match answer {
                Ok(Response::SlotEnds(ends)) => self.on_ends(call, ends, (Offset::MAX, Vec::new())),
                Ok(Response::SlotLedgers(ends, from, ledgers)) => self.on_ends(call, ends, (from, ledgers)),
                Ok(Response::SlotJumps(ends, jumps)) => self.on_voids(call, ends, &jumps, (&[], &[])),
                Ok(Response::SlotVoids(ends, jumps, voids, postdated, lulls)) => {
                    self.lulls.iter_mut().for_each(|all| all.extend(&lulls));
                    self.on_voids(call, ends, &jumps, (&voids, &postdated))
                }
                Ok(Response::End(End::Sealed(succession))) => {
                    let children = succession.children.iter().map(|it| (it.partition.range, it.partition.id));
                    self.routing.learn(&Routes { epoch: 0, partitions: children.collect() });
                }
                // Retention has deleted it, or the node's map is behind.
                Err(Refusal::NotFound(_) | Refusal::UnknownStream(_)) => {
                    self.look_up_at = self.look_up_at.min(now + RETRY)
                }
                Err(refusal) => self.failure_of(refusal.into(), endpoints)?,
                Ok(_) => self.failure_of(Error::Protocol, endpoints)?,
            }
        }
        Ok(())
    }

    /// The answers that were taken with a bad one are lost, so their calls must not be waited for.
    fn failure_of(&mut self, error: Error, endpoints: &mut Endpoints) -> Result<(), Error> {
        self.cancel_questions(endpoints);
        Err(error)
    }

    fn cancel_questions(&mut self, endpoints: &mut Endpoints) {
        std::mem::take(&mut self.open).into_values().for_each(|(call, ..)| endpoints.cancel(call));
    }

    /// Ends all its calls, before it is dropped.
    pub fn cancel(&mut self, endpoints: &mut Endpoints) {
        self.cancel_questions(endpoints);
        self.routing.cancel(endpoints);
    }

    fn on_voids(
        &mut self,
        call: Ticket,
        ends: SlotEnds,
        jumps: &BySlot<Jump>,
        (voids, postdated): (&BySlot<Void>, &BySlot<Postdated>),
    ) {
        fn of<T: Copy>(slot: u32, all: &BySlot<T>) -> impl Iterator<Item = T> {
            all[all.partition_point(|it| it.0 < slot)..]
                .iter()
                .take_while(move |it| it.0 == slot)
                .map(|it| it.1)
        }
        let (slots, first) =
            (ends.first_slot..ends.first_slot.saturating_add(ends.next.len() as u32), self.first_offset());
        for (&slot, _) in self.lacking_voids.range(slots.clone()) {
            let later = of(slot, jumps).map(|it| Jump { from: it.from.max(first), ..it });
            let jumps = self.origin.into_iter().chain(later).collect();
            self.voids.insert(slot, Voids { jumps, others: of(slot, voids).collect() });
            self.postdated.insert(slot, of(slot, postdated).collect());
        }
        self.lacking_voids.extract_if(slots, |_, ticket| call > *ticket).for_each(drop);
        self.on_ends(call, ends, (Offset::MAX, Vec::new()))
    }

    fn on_ends(
        &mut self,
        call: Ticket,
        SlotEnds { offset, first_slot, next, undecided, starts }: SlotEnds,
        (ledger_from, ledgers): (Offset, Vec<(u32, SlotLedger)>),
    ) {
        let (mut undecided, mut ledgers) = (undecided.into_iter().peekable(), ledgers.into_iter().peekable());
        let mut starts = starts.into_iter().peekable();
        for (slot, slot_offset) in (first_slot..self.slots.count()).zip(next) {
            let stable = undecided.next_if(|it| it.0 == slot).map_or(slot_offset, |(_, first)| first);
            let start = starts.next_if(|it| it.0 == slot).map_or(0, |(_, start)| start);
            let (end, ledger) = (
                SlotEnd { slot_offset, offset, stable, start, ledger_from, call },
                ledgers.next_if(|it| it.0 == slot),
            );
            let known = self.known.entry(slot).or_insert(end);
            if call >= known.call {
                *known = end;
                match ledger {
                    Some((_, ledger)) => self.ledgers.insert(slot, ledger),
                    None => self.ledgers.remove(&slot),
                };
            }
        }
    }
}
