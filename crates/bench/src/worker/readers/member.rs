//! The lives of one reader: it reads, perhaps slowly, perhaps dies, and begins again.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand_distr::Exp1;
use tidelog_client::{GroupEvent, GroupMember, GroupOptions, ReaderOptions, Records, Start};
use tidelog_protocol::{Random, prefetch_all};

use super::{Readers, Slot};
use crate::clock::{Micros, SECOND, micros};
use crate::fleet::random_for;
use crate::measure::ReaderCounts;
use crate::worker::{Worker, buffer_bytes};
use crate::workload::{Mode, Origin};

/// How often a group's member notes what it has committed, and whether it has its lease.
const TAKE_STOCK_EVERY: Duration = Duration::from_secs(1);

struct Member<'a> {
    readers: &'a Readers,
    worker: &'a Worker,
    slot: &'a Rc<Slot>,
    start: Start,
    buffer_bytes: usize,
    placed: bool,
    random: Random,
}

pub(super) async fn occupy(readers: Rc<Readers>, slot: Rc<Slot>) {
    let worker = &*readers.worker;
    if !slot.spec.start_early() {
        let start = worker.timetable.borrow().after(slot.spec.start_at);
        worker.clock.sleep_until(start).await;
    }
    let everyone = worker.workload.readers.iter().map(|readers| readers.members).sum();
    // A few readers of everything must not get by on the buffer of one among thousands.
    let sharers = if slot.spec.mode == Mode::All { slot.spec.members } else { everyone };
    let mut member = Member {
        readers: &readers,
        worker,
        slot: &slot,
        start: if slot.spec.from == Origin::End { Start::Latest } else { Start::Earliest },
        buffer_bytes: buffer_bytes(sharers, ReaderOptions::default().buffer_bytes),
        placed: false,
        random: random_for(worker.workload.seed, "member", slot.number),
    };
    loop {
        let life = if slot.spec.mode == Mode::Group {
            member.live_in_group().await
        } else {
            member.live_alone().await
        };
        if let Err(error) = life {
            return worker
                .failures
                .borrow_mut()
                .push(format!("a reader of `{}` failed: {error:#}", slot.spec.name));
        }
        member.count(|counts| counts.restarts += 1);
    }
}

impl Member<'_> {
    /// It dies having stored its checkpoint with its output, so its next life may repeat nothing.
    async fn live_alone(&mut self) -> Result<()> {
        let (range, start, buffer_bytes) = (self.slot.range, self.start.clone(), self.buffer_bytes);
        let options =
            ReaderOptions { range, start, buffer_bytes, eager: self.slot.spec.eager, ..Default::default() };
        let mut reader = self.worker.client(self.slot.number).reader(&self.worker.stream, options).await?;
        self.take_place();
        let mut death = pin!(self.death());
        loop {
            tokio::select! {
                biased;
                () = &mut death => break,
                records = reader.next() => self.process(records?.context("the stream has no end")?).await,
            }
        }
        let checkpoint = reader.checkpoint().to_string();
        self.count(|counts| counts.longest_checkpoint = counts.longest_checkpoint.max(checkpoint.len()));
        self.start = Start::Checkpoint(checkpoint.parse()?);
        Ok(())
    }

    /// It dies without a word, and the group has to notice. To the group, a failure is such a death too.
    async fn live_in_group(&mut self) -> Result<()> {
        let (start, buffer_bytes) = (self.start.clone(), self.buffer_bytes);
        let options = GroupOptions { start, buffer_bytes, eager: self.slot.spec.eager, ..Default::default() };
        let group = format!("{}-{}", self.slot.spec.name, self.slot.audit.readers);
        let mut member =
            self.worker.client(self.slot.number).join(&self.worker.stream, &group, options).await?;
        let life = self.serve(&mut member).await;
        self.slot.trail.borrow_mut().die(&member.confirmed());
        life
    }

    async fn serve(&mut self, member: &mut GroupMember) -> Result<()> {
        let (mut death, mut stocktaking) = (pin!(self.death()), tokio::time::interval(TAKE_STOCK_EVERY));
        loop {
            let event = tokio::select! {
                biased;
                () = &mut death => return Ok(()),
                _ = stocktaking.tick() => {
                    self.slot.trail.borrow_mut().on_confirmed(&member.confirmed());
                    self.slot.is_in_doubt.set(!member.has_lease());
                    continue;
                }
                event = member.next() => event?.context("the stream has no end")?,
            };
            match event {
                GroupEvent::Records(records) => self.process(records).await,
                GroupEvent::Gained { .. } => self.take_place(),
                GroupEvent::Lost(_) => {}
                GroupEvent::Expelled => {
                    self.slot.trail.borrow_mut().die(&member.confirmed());
                    self.count(|counts| counts.expulsions += 1);
                }
            }
        }
    }

    /// Slow members dawdle only while the phases last.
    async fn process(&self, records: Records) {
        prefetch_all(&**self.slot);
        let len = records.len();
        self.readers.deliver(self.slot, records);
        let (now, timetable) = (self.worker.clock.now(), || self.worker.timetable.borrow());
        if let Some(rate) = self.slot.slow.filter(|_| timetable().phase_at(now).is_some()) {
            let until = now.saturating_add(micros(len as f64 / rate)).min(timetable().end());
            self.worker.clock.sleep_until(until).await;
        } else {
            // Otherwise a member with a full buffer would keep its neighbours waiting.
            tokio::task::consume_budget().await;
        }
    }

    fn take_place(&mut self) {
        if !std::mem::replace(&mut self.placed, true) {
            self.count(|counts| counts.placed += 1);
        }
    }

    fn count(&self, change: impl FnOnce(&mut ReaderCounts)) {
        change(&mut self.worker.tick.borrow_mut().readers[self.slot.audit.readers]);
    }
}

impl<'a> Member<'a> {
    /// Members age only while the phases last.
    fn death(&mut self) -> impl Future<Output = ()> + use<'a> {
        let life = self.slot.spec.restart_every.map(|mean| micros(mean * self.random.sample::<f64, _>(Exp1)));
        let worker = self.worker;
        async move {
            while life.is_some() && worker.timetable.borrow().start() == Micros::MAX {
                worker.clock.sleep_until(worker.clock.now() + SECOND / 10).await;
            }
            let timetable = worker.timetable.borrow().clone();
            let death = life.map(|life| worker.clock.now().max(timetable.start()).saturating_add(life));
            match death.filter(|death| *death < timetable.end()) {
                Some(death) => worker.clock.sleep_until(death).await,
                None => std::future::pending().await,
            }
        }
    }
}
