//! All the lanes of a pool, with those that have something to send and those that are due.
//!
//! A turn touches only the lanes that need it, however many producers there are.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::ops::{Index, IndexMut};

use tidelog_protocol::wire::Session;
use tidelog_protocol::{Instant, PartitionId};

use super::holdups::Holdups;
use super::lane::{Lane, Tag};

#[derive(Debug)]
pub(super) struct Lanes<T> {
    slots: Vec<Slot<T>>,
    free: Vec<Tag>,
    ready: VecDeque<Tag>,
    /// Those that owe a probe, which does not wait for the pool's window.
    probing: BTreeSet<Tag>,
    holdups: Holdups,
    alarms: BinaryHeap<Reverse<(Instant, Tag)>>,
    /// What is in flight in the lanes that are not in trouble.
    flowing_bytes: usize,
    /// How many lanes that is in.
    flowing_lanes: usize,
}

/// Most lanes live for one round trip. Each inherits its slot's alarm, which then rings too early and is
/// set again, and that keeps the heap off the path of a record.
#[derive(Debug)]
struct Slot<T> {
    lane: Option<Lane<T>>,
    is_ready: bool,
    /// It is waiting behind a scout.
    is_detained: bool,
    alarm: Instant,
    /// Its share of the total.
    flowing_bytes: usize,
}

impl<T> Lanes<T> {
    pub fn new() -> Self {
        Self {
            slots: Vec::new(),
            free: Vec::new(),
            ready: VecDeque::new(),
            probing: BTreeSet::new(),
            holdups: Holdups::default(),
            alarms: BinaryHeap::new(),
            flowing_bytes: 0,
            flowing_lanes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.free.len() == self.slots.len()
    }

    pub fn insert(&mut self, lane: Lane<T>) -> Tag {
        let tag = self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot {
                lane: None,
                is_ready: false,
                is_detained: false,
                alarm: Instant::NEVER,
                flowing_bytes: 0,
            });
            (self.slots.len() - 1) as Tag
        });
        self.slots[tag as usize].lane = Some(lane);
        tag
    }

    pub fn remove(&mut self, tag: Tag) -> Lane<T> {
        self.free.push(tag);
        self.count_flowing(tag, 0);
        let slot = &mut self.slots[tag as usize];
        slot.is_detained = false;
        let lane = slot.lane.take().expect("a tag is forgotten with its lane");
        if self.holdups.is_scout(lane.partition, tag) {
            self.release(lane.partition);
        }
        lane
    }

    /// The lane has met trouble. Until its partition settles something, only one lane will try it.
    pub fn hold_up(&mut self, tag: Tag) {
        self.holdups.begin(self[tag].partition, tag);
    }

    /// The partition has settled something.
    pub fn release(&mut self, partition: PartitionId) {
        for tag in self.holdups.end(partition) {
            self.slots[tag as usize].is_detained = false;
            self.schedule(tag);
        }
    }

    /// The lane that an ack is for, unless it has come too late.
    pub fn find(&mut self, session: Session) -> Option<&mut Lane<T>> {
        let lane = self.slots.get_mut(session.tag as usize)?.lane.as_mut()?;
        (lane.id == session.producer && lane.partition == session.partition).then_some(lane)
    }

    /// Call this after changing a lane, so that it gets its turn to send and its timeout.
    pub fn schedule(&mut self, tag: Tag) {
        let Slot { lane: Some(lane), is_ready, is_detained, alarm, .. } = &mut self.slots[tag as usize]
        else {
            return;
        };
        if !*is_detained && lane.wants_to_send() {
            if self.holdups.stops(lane.partition, tag) {
                self.holdups.detain(lane.partition, tag);
                *is_detained = true;
            } else if lane.owes_probe() {
                self.probing.insert(tag);
            } else if !std::mem::replace(is_ready, true) {
                self.ready.push_back(tag);
            }
        }
        if lane.due() < *alarm {
            *alarm = lane.due();
            self.alarms.push(Reverse((*alarm, tag)));
        }
        let flowing_bytes = if *is_detained { 0 } else { lane.flowing_bytes() };
        self.count_flowing(tag, flowing_bytes);
    }

    fn count_flowing(&mut self, tag: Tag, bytes: usize) {
        let before = std::mem::replace(&mut self.slots[tag as usize].flowing_bytes, bytes);
        self.flowing_bytes = self.flowing_bytes - before + bytes;
        self.flowing_lanes = self.flowing_lanes - usize::from(before > 0) + usize::from(bytes > 0);
    }

    pub fn flowing_lanes(&self) -> usize {
        self.flowing_lanes
    }

    pub fn any_ready(&self) -> bool {
        !self.ready.is_empty() || !self.probing.is_empty()
    }

    /// The next lane with something to send. They take turns, while there is room in flight.
    pub fn next_ready(&mut self, window_bytes: usize, window_lanes: usize) -> Option<Tag> {
        while let Some(tag) = self.probing.pop_first() {
            if self.may_send(tag) && self[tag].owes_probe() {
                return Some(tag);
            }
        }
        if self.flowing_bytes > window_bytes || self.flowing_lanes >= window_lanes {
            return None;
        }
        loop {
            let tag = self.ready.pop_front()?;
            self.slots[tag as usize].is_ready = false;
            if self.may_send(tag) {
                return Some(tag);
            }
        }
    }

    /// While it was queued, the lane may have gone, been answered, or had its partition held up.
    fn may_send(&mut self, tag: Tag) -> bool {
        let slot = &self.slots[tag as usize];
        let Some(lane) = slot.lane.as_ref().filter(|lane| lane.wants_to_send()) else { return false };
        let must_wait = self.holdups.stops(lane.partition, tag);
        if must_wait {
            self.schedule(tag);
        }
        !must_wait
    }

    /// The next lane whose time is up.
    pub fn next_due(&mut self, now: Instant) -> Option<Tag> {
        while self.next_alarm() <= now {
            let Reverse((at, tag)) = self.alarms.pop()?;
            let slot = &mut self.slots[tag as usize];
            if slot.alarm == at {
                slot.alarm = Instant::NEVER;
                if slot.lane.as_ref().is_some_and(|lane| lane.due() <= now) {
                    return Some(tag);
                }
                self.schedule(tag);
            }
        }
        None
    }

    pub fn next_alarm(&self) -> Instant {
        self.alarms.peek().map_or(Instant::NEVER, |Reverse((at, _))| *at)
    }

    /// A connection has been lost, and with it who knows which batches and acks.
    pub fn probe_all(&mut self) {
        for tag in 0..self.slots.len() {
            if let Some(lane) = &mut self.slots[tag].lane {
                lane.probe_anew();
                self.schedule(tag as Tag);
            }
        }
    }
}

impl<T> Index<Tag> for Lanes<T> {
    type Output = Lane<T>;

    fn index(&self, tag: Tag) -> &Lane<T> {
        self.slots[tag as usize].lane.as_ref().expect("a tag is forgotten with its lane")
    }
}

impl<T> IndexMut<Tag> for Lanes<T> {
    fn index_mut(&mut self, tag: Tag) -> &mut Lane<T> {
        self.slots[tag as usize].lane.as_mut().expect("a tag is forgotten with its lane")
    }
}
