//! All the producers of a pool, and the look-ups of their streams.

use std::ops::{Index, IndexMut};

use tidelog_protocol::wire::{CallId, Request};
use tidelog_protocol::{HashFunction, prefetch};

use super::producer::{Producer, StreamLookup};
use super::sessions::Ids;
use crate::machine::Endpoints;

/// Names one producer of one pool, until it is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProducerHandle {
    slot: u32,
    /// A hash of its stream's name. With that here, taking a record needs no look at its producer.
    stream: u32,
}

impl ProducerHandle {
    /// Sets its keys apart from other producers' in the table of unsaved readings.
    pub(super) fn scope(self) -> u64 {
        self.slot.into()
    }

    /// Producers that have the same share what is known of their values.
    pub(super) fn stream(self) -> u64 {
        self.stream.into()
    }

    #[cfg(test)]
    pub(super) const FIRST: Self = Self { slot: 0, stream: 0 };
}

#[derive(Debug)]
pub(super) struct Producers<T> {
    slots: Vec<Option<Producer<T>>>,
    free: Vec<u32>,
    to_reroute: Vec<ProducerHandle>,
    lookups: Vec<Lookup>,
    pub ids: Ids,
}

/// Producers that start on a stream together share one question.
#[derive(Debug)]
struct Lookup {
    call: CallId,
    request: Request,
    waiting: Vec<ProducerHandle>,
}

impl<T> Producers<T> {
    pub fn new() -> Self {
        let (slots, free, to_reroute, lookups, ids) = Default::default();
        Self { slots, free, to_reroute, lookups, ids }
    }

    pub fn open(&mut self, name: &str, endpoints: &mut Endpoints) -> ProducerHandle {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        let handle = ProducerHandle { slot, stream: HashFunction::Xxh3.hash(name.as_bytes()).0 as u32 };
        let id = self.ids.next(endpoints.random());
        self.slots[handle.slot as usize] = Some(Producer::new(handle, name.into(), id));
        self.look_up(handle, endpoints);
        handle
    }

    /// Finds out which stream has the producer's name now.
    pub fn look_up(&mut self, handle: ProducerHandle, endpoints: &mut Endpoints) {
        self.ask(handle, Request::Resolve(self[handle].stream.name.clone()), endpoints);
    }

    /// The same, of the metadata group.
    pub fn look_up_afresh(&mut self, handle: ProducerHandle, endpoints: &mut Endpoints) {
        self.ask(handle, Request::ResolveAfresh(self[handle].stream.name.clone()), endpoints);
    }

    fn ask(&mut self, handle: ProducerHandle, request: Request, endpoints: &mut Endpoints) {
        self[handle].lookup = StreamLookup::Resolving;
        match self.lookups.iter_mut().find(|lookup| lookup.request == request) {
            Some(lookup) => lookup.waiting.push(handle),
            None => {
                let call = endpoints.call(request.clone());
                self.lookups.push(Lookup { call, request, waiting: vec![handle] });
            }
        }
    }

    /// The producers that were waiting for `call`, if it was a look-up.
    pub fn end_lookup(&mut self, call: CallId) -> Option<Vec<ProducerHandle>> {
        let at = self.lookups.iter().position(|lookup| lookup.call == call)?;
        Some(self.lookups.swap_remove(at).waiting)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Producer<T>> {
        self.slots.iter_mut().flatten()
    }

    pub fn prefetch(&self, handle: ProducerHandle) {
        prefetch(&self.slots[handle.slot as usize]);
    }

    pub fn mark_for_reroute(&mut self, handle: ProducerHandle) {
        if !std::mem::replace(&mut self[handle].needs_reroute, true) {
            self.to_reroute.push(handle);
        }
    }

    pub fn next_to_reroute(&mut self) -> Option<ProducerHandle> {
        self.to_reroute.pop()
    }

    pub fn with_records(&self) -> Vec<ProducerHandle> {
        self.slots.iter().flatten().filter(|it| it.has_records()).map(|it| it.handle).collect()
    }

    /// Frees a closed producer's slot, once nothing names it any more.
    pub fn remove_if_finished(&mut self, handle: ProducerHandle) {
        let is_finished = |it: &mut Producer<T>| {
            it.closed
                && !it.has_records()
                && !it.needs_reroute
                && !matches!(it.lookup, StreamLookup::Resolving)
        };
        if self.slots[handle.slot as usize].take_if(is_finished).is_some() {
            self.free.push(handle.slot);
        }
    }
}

impl<T> Index<ProducerHandle> for Producers<T> {
    type Output = Producer<T>;

    fn index(&self, handle: ProducerHandle) -> &Producer<T> {
        self.slots[handle.slot as usize].as_ref().expect("the producer has been closed")
    }
}

impl<T> IndexMut<ProducerHandle> for Producers<T> {
    fn index_mut(&mut self, handle: ProducerHandle) -> &mut Producer<T> {
        self.slots[handle.slot as usize].as_mut().expect("the producer has been closed")
    }
}
