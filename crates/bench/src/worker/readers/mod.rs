//! One worker's readers: which there are, and the counting of what they are given.

mod member;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tidelog_client::Records;
use tidelog_protocol::{HashRange, RangeMap};
use tokio::task::spawn_local;

use super::Worker;
use crate::check::{Extent, Genuine, Trail};
use crate::clock::{Micros, SECOND};
use crate::link::{AuditId, News, Order, Role};
use crate::measure::{NearSeal, Tick};
use crate::workload::{self, Mode};

/// A group's member forgets the keys that it has had nothing of for this long. They have gone to others.
const FORGET_AFTER: Micros = 60 * SECOND;

pub struct Readers {
    worker: Rc<Worker>,
    slots: Vec<Rc<Slot>>,
    near_seal: RefCell<NearSeal>,
    /// Rises with each delivery, even within a page, so that the audit can put them in order.
    last_delivery_ns: Cell<u64>,
    /// The readings of the last page, kept for their memory.
    genuine: RefCell<Vec<Genuine>>,
}

/// One member's place, which outlives its deaths.
struct Slot {
    spec: workload::Readers,
    audit: AuditId,
    /// Among all the run's readers.
    number: usize,
    range: HashRange,
    /// Records a second.
    slow: Option<f64>,
    trail: RefCell<Trail>,
    tidied: Cell<Micros>,
    /// It is in a group and has no lease, so it may have been expelled without having heard.
    is_in_doubt: Cell<bool>,
}

impl Readers {
    pub(super) fn new(worker: Rc<Worker>, role: Role) -> Rc<Self> {
        let Worker { workload, shard, .. } = &*worker;
        let members = workload.readers.iter().enumerate().flat_map(|(readers, spec)| {
            (0..)
                .zip(HashRange::ALL.slices(spec.members))
                .map(move |(member, slice)| (readers, spec, member, slice))
        });
        let own = members.enumerate().filter(|(number, (_, spec, ..))| {
            spec.history == (role == Role::HistoryReaders) && shard.owns(*number as u32)
        });
        let slots = own.map(|(number, (readers, spec, member, slice))| {
            let range = if spec.mode == Mode::Ranges { slice } else { HashRange::ALL };
            let trail = Trail::new(workload, range);
            Rc::new(Slot {
                spec: spec.clone(),
                audit: AuditId { readers, copy: member % spec.copies() },
                number,
                range,
                slow: spec.slow.filter(|slow| member < slow.members).map(|slow| slow.rate),
                trail: RefCell::new(if spec.mode == Mode::Group { trail.in_group() } else { trail }),
                tidied: Cell::default(),
                is_in_doubt: Cell::default(),
            })
        });
        Rc::new(Self {
            slots: slots.collect(),
            near_seal: RefCell::default(),
            last_delivery_ns: Cell::default(),
            genuine: RefCell::default(),
            worker,
        })
    }

    /// Gives what to answer with, if the order is one that is answered.
    pub fn obey(self: &Rc<Self>, order: Order) -> Option<Vec<News>> {
        match order {
            Order::PlaceReaders => self.start(true),
            Order::Start(_) => self.start(false),
            Order::Seals(seals, known_until) => self.near_seal.borrow_mut().learn(&seals, known_until),
            Order::HandIn => {
                self.slots.iter().for_each(|slot| slot.trail.borrow_mut().end_runs(u64::MAX));
                return Some(Vec::new());
            }
            Order::WriteOff => {
                let in_doubt = self.slots.iter().filter(|slot| slot.is_in_doubt.get());
                in_doubt.for_each(|slot| slot.trail.borrow_mut().die(&RangeMap::default()));
            }
            _ => {}
        }
        None
    }

    fn start(self: &Rc<Self>, early: bool) {
        for slot in self.slots.iter().filter(|slot| slot.spec.start_early() == early) {
            spawn_local(member::occupy(self.clone(), slot.clone()));
        }
    }

    pub fn report(&self, tick: &mut Tick, news: &mut Vec<News>) {
        tick.near_seal = self.near_seal.borrow_mut().take();
        let untidy =
            |slot: &&Rc<Slot>| slot.spec.mode == Mode::Group && slot.tidied.get() + FORGET_AFTER < tick.since;
        if let Some(slot) = self.slots.iter().find(untidy) {
            slot.tidied.set(tick.since);
            slot.trail.borrow_mut().end_runs((tick.since - FORGET_AFTER) * 1_000);
        }
        for slot in &self.slots {
            news.extend(
                slot.trail.borrow_mut().take_findings().map(|found| News::Findings(slot.audit, found)),
            );
        }
    }

    /// Checks every record that a member has just been given, and counts its wait.
    fn deliver(&self, slot: &Slot, records: Records) {
        let at_ns = self.worker.clock.now_ns().max(self.last_delivery_ns.get() + 1);
        self.last_delivery_ns.set(at_ns + records.len() as u64);
        let (tick, timetable) = (&mut *self.worker.tick.borrow_mut(), self.worker.timetable.borrow());
        let genuine = &mut *self.genuine.borrow_mut();
        let mut extent = None;
        let measured = records.iter().inspect(|saved| {
            let here = Extent::of(saved.record.hash, saved.offset);
            extent = Some(extent.map_or(here, |extent| here.with(extent)));
        });
        slot.trail.borrow_mut().deliver(measured, at_ns, genuine);

        let (now, started) = (at_ns / 1_000, timetable.after(slot.spec.start_at));
        let counts = &mut tick.readers[slot.audit.readers];
        if let backlog @ 1.. = genuine.iter().filter(|it| it.reading.intended < started).count() {
            (counts.backlog, counts.caught_up) = (counts.backlog + backlog as u64, now);
        }
        if !slot.spec.history && slot.slow.is_none() {
            genuine.retain(|it| {
                let Some(phase) = timetable.phase_at(it.reading.intended) else { return false };
                counts.delivery.record_in_both(
                    &mut tick.phases[phase].delivery,
                    now.saturating_sub(it.reading.intended),
                );
                true
            });
            self.near_seal.borrow_mut().deliver(now, genuine.iter().map(|it| (it.hash, it.reading.intended)));
        }
        extent.into_iter().for_each(|extent| tick.extents.add(records.partition(), extent));
        tick.readers[slot.audit.readers].records += records.len() as u64;
        if !slot.spec.history {
            tick.phase(timetable.phase_at(now)).delivered += records.len() as u64;
        }
    }
}
