//! Offers the load through real producers, and takes their outcomes.
//!
//! When a producer's buffer is full the generator waits, so memory stays bounded. The records' intended
//! times do not move, so the wait counts against every one of them.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Outcome, ProducerHandle, ProducerPool, Reason, Write};
use tidelog_protocol::{HashFunction, KeyHash, Offset, PartitionId, Random};
use tokio::task::{spawn_local, yield_now};

use super::Worker;
use super::vans::{Ticket, Vans};
use crate::check::Extent;
use crate::clock::{MILLISECOND, Micros};
use crate::fleet::{Arrivals, Keys, Mix, Stamp, random_for};
use crate::link::{Cohort, News, Order};
use crate::measure::{Activity, Stall, StallLog, Stalls, Tick};

/// So many records are submitted before the sockets get a turn.
const STRIDE: usize = 2048;
const POLL: Duration = Duration::from_millis(2);

/// A ticket that the client has.
#[derive(Clone, Copy, Debug)]
struct Token {
    ticket: Ticket,
    hash: KeyHash,
    bytes: u32,
}

pub struct Producers {
    worker: Rc<Worker>,
    stamp: Stamp,
    mix: Mix,
    pools: Vec<ProducerPool<Token>>,
    /// Each producer's pool, and its name there.
    producers: Vec<(usize, ProducerHandle)>,
    state: RefCell<State>,
}

struct State {
    vans: Vans,
    random: Random,
    arrivals: Option<std::iter::Peekable<Arrivals>>,
    history_to_write: u64,
    in_flight: u64,
    /// Lateness up to here is the cluster's doing and not the generator's.
    pushed_back_at: Micros,
    /// Taken back from producers that were reset.
    orphans: Vec<Ticket>,
    refused: Vec<Ticket>,
    stalls: Stalls,
    stall_log: StallLog,
    value: Vec<u8>,
}

impl Producers {
    pub async fn connect(worker: Rc<Worker>) -> Result<Rc<Self>> {
        let Worker { workload, shard, client, stream, .. } = &*worker;
        let keys = Keys::new(workload, *shard);
        let clients = keys.client_of.iter().max().map_or(0, |last| last + 1);
        let pools: Vec<_> = (0..clients).map(|_| client.pool()).collect();
        let mut producers = vec![None; keys.client_of.len()];
        let mut by_pool: Vec<_> = keys.client_of.iter().map(|pool| *pool as usize).zip(0..).collect();
        by_pool.sort_unstable();
        // One client after another: tens of thousands dialling at once would overflow the listeners' queues.
        for siblings in by_pool.chunk_by(|a, b| a.0 == b.0) {
            let handles: Vec<_> =
                siblings.iter().map(|&(pool, n)| (n, pool, pools[pool].open(stream))).collect();
            for (n, pool, handle) in handles {
                pools[pool].ready(handle).await?;
                producers[n] = Some((pool, handle));
            }
        }
        let mix = Mix::new(workload, &keys);
        let state = State::new(Vans::new(&workload.fleet, *shard, keys.own, producers.len()), &worker);
        let (stamp, producers) = (Stamp::new(workload), producers.into_iter().flatten().collect());
        let this = Rc::new(Self { worker, stamp, mix, pools, producers, state: RefCell::new(state) });
        for pool in &this.pools {
            spawn_local(this.clone().take_outcomes(pool.clone()));
        }
        Ok(this)
    }

    /// Gives what to answer with, if the order is one that is answered.
    pub async fn obey(self: &Rc<Self>, order: Order) -> Option<Vec<News>> {
        match order {
            Order::WriteHistory(records) => {
                self.state.borrow_mut().history_to_write =
                    (records as f64 * self.mix.share(None)).round() as u64;
                self.clone().generate().await;
                self.settle(Micros::MAX).await;
                return Some(Vec::new());
            }
            Order::Mark(readers) => {
                return Some(vec![News::Sent(Some(readers), self.state.borrow().vans.sent())]);
            }
            Order::Settle(deadline) => {
                self.settle(deadline).await;
                return Some(self.give_up());
            }
            Order::Start(_) => self.start(),
            Order::Silence(cohort, until) => {
                let vans = &mut self.state.borrow_mut().vans;
                vans.silence(&vans.members(cohort, self.worker.clock.now()), until);
            }
            Order::Restart(cohort) => self.restart(cohort),
            _ => {}
        }
        None
    }

    pub fn report(&self, tick: &mut Tick) {
        tick.stalls = self.state.borrow_mut().stall_log.take();
    }

    fn start(self: &Rc<Self>) {
        let Worker { workload, shard, timetable, .. } = &*self.worker;
        let share = |phase| self.mix.share(Some(phase)) / f64::from(workload.fleet.burst);
        let random = random_for(workload.seed, "arrivals", shard.index as usize);
        self.state.borrow_mut().arrivals =
            Some(Arrivals::new(workload, &timetable.borrow(), share, random).peekable());
        spawn_local(self.clone().generate());
    }

    async fn generate(self: Rc<Self>) {
        while let Some(next) = self.submit_what_is_due() {
            if next <= self.worker.clock.now() {
                yield_now().await
            } else {
                self.worker.clock.sleep_until(next).await
            }
        }
    }

    /// Says when there will be more, if ever.
    fn submit_what_is_due(&self) -> Option<Micros> {
        let (state, tick) = (&mut *self.state.borrow_mut(), &mut *self.worker.tick.borrow_mut());
        let (timetable, now) = (self.worker.timetable.borrow(), self.worker.clock.now());
        for _ in 0..STRIDE {
            let Some(&ticket) = state.vans.due.front() else {
                match state.next_due()? {
                    // A restart may put records back meanwhile, so never sleep for long.
                    due if due > now => return Some(due.min(now + 5 * MILLISECOND)),
                    due => self.draw(state, due, |sent| tick.phase(timetable.phase_at(sent)).offered += 1),
                }
                continue;
            };
            if !self.submit(state, ticket) {
                state.pushed_back_at = now;
                return Some(now + MILLISECOND);
            }
            state.vans.due.pop_front();
            let lag = now.saturating_sub(ticket.intended.max(state.pushed_back_at));
            tick.phase(timetable.phase_at(ticket.intended)).lag.record(lag);
        }
        Some(now)
    }

    /// Queues whatever it is that is `due`, and tells `offered` when each new record is to be sent.
    fn draw(&self, state: &mut State, due: Micros, mut offered: impl FnMut(Micros)) {
        if state.vans.next_release() == Some(due) {
            return state.vans.release();
        }
        let (phase, intended) = match state.arrivals.as_mut().and_then(Iterator::next) {
            Some((phase, intended)) => (Some(phase), intended),
            None => (None, self.worker.clock.now()),
        };
        let (key, burst) = (self.mix.draw(phase, &mut state.random), self.worker.workload.fleet.burst);
        state.history_to_write = state.history_to_write.saturating_sub(burst.into());
        (0..burst).for_each(|_| offered(state.vans.offer(key, intended, &mut state.random)));
    }

    fn submit(&self, state: &mut State, ticket: Ticket) -> bool {
        let (serial, reading) = state.vans.reading(ticket);
        let key = self.stamp.key(serial);
        self.stamp.write(&key, reading, &mut state.value);
        let key_seq = self.worker.workload.fleet.key_seq.then_some(reading.seq.into());
        let token = Token {
            ticket,
            hash: HashFunction::Xxh3.hash(&key),
            bytes: (key.len() + state.value.len()) as u32,
        };
        let (pool, producer) = self.producers[state.vans.producer(ticket)];
        let write = Write { key_seq, ..Write::new(&key, &state.value) };
        let taken = self.pools[pool].try_submit(producer, token, write).is_ok();
        state.in_flight += u64::from(taken);
        taken
    }

    async fn take_outcomes(self: Rc<Self>, pool: ProducerPool<Token>) {
        let mut outcomes = Vec::new();
        loop {
            pool.outcomes(&mut outcomes).await;
            self.count(outcomes.drain(..));
        }
    }

    fn count(&self, outcomes: impl IntoIterator<Item = (Token, Outcome)>) {
        let (state, tick) = (&mut *self.state.borrow_mut(), &mut *self.worker.tick.borrow_mut());
        let now = self.worker.clock.now();
        for (token, outcome) in outcomes {
            state.in_flight -= 1;
            match outcome {
                Outcome::Saved { .. } if state.vans.is_echo(token.ticket) => {}
                Outcome::Saved { partition, offset } => {
                    self.count_saved(state, tick, token, (partition, offset), now)
                }
                Outcome::Refused(Reason::Stopped) | Outcome::Unknown(Reason::Stopped) => {
                    state.orphans.push(token.ticket)
                }
                Outcome::Refused(reason) | Outcome::Unknown(reason) => {
                    state.refused.push(token.ticket);
                    let words = reason.to_string().replace(|c: char| c.is_ascii_digit(), "");
                    *tick.refusals.entry(words).or_default() += 1;
                }
            }
        }
    }

    fn count_saved(
        &self,
        state: &mut State,
        tick: &mut Tick,
        token: Token,
        place: (PartitionId, Option<Offset>),
        now: Micros,
    ) {
        let (Token { ticket, hash, bytes }, (partition, offset)) = (token, place);
        let timetable = self.worker.timetable.borrow();
        state.vans.acknowledge(ticket);
        let done = tick.phase(timetable.phase_at(now));
        done.saved += 1;
        done.saved_bytes += u64::from(bytes);

        let stall = state.stalls.acknowledge(partition, ticket.intended, now);
        let waited = tick.phase(timetable.phase_at(ticket.intended));
        waited.ack.record(now.saturating_sub(ticket.intended));
        waited.longest_stall = waited.longest_stall.max(stall.length());
        if stall.stopped_writes() {
            state.stall_log.add(stall);
        }
        // Without an offset the record was saved at some earlier time, perhaps in another partition.
        if let Some(offset) = offset {
            tick.extents.add(partition, Extent::of(hash, offset));
            Activity::of(ticket.intended, now).add_to(partition, &mut tick.activity);
        }
    }

    /// Wipes these producers' memories, and gives the records that they had not answered.
    fn reset(&self, producers: impl IntoIterator<Item = usize>) -> Vec<Ticket> {
        let mut outcomes = Vec::new();
        for (pool, producer) in producers.into_iter().map(|n| self.producers[n]) {
            self.pools[pool].reset(producer);
            // They are ready now, and must be had before anything newer is submitted.
            _ = pin!(self.pools[pool].outcomes(&mut outcomes)).poll(&mut Context::from_waker(Waker::noop()));
        }
        self.count(outcomes);
        std::mem::take(&mut self.state.borrow_mut().orphans)
    }

    fn restart(self: &Rc<Self>, cohort: Cohort) {
        let victims = self.state.borrow().vans.members(cohort, self.worker.clock.now());
        let orphans = self.reset(victims);
        let state = &mut *self.state.borrow_mut();
        state.vans.resend(orphans, &mut state.random);
        // After the last arrival no generator is running.
        if state.next_due().is_none() {
            spawn_local(self.clone().generate());
        }
    }

    async fn settle(&self, deadline: Micros) {
        let is_idle = |state: &mut State| {
            state.in_flight == 0 && state.vans.due.is_empty() && state.next_due().is_none()
        };
        while !is_idle(&mut self.state.borrow_mut()) && self.worker.clock.now() < deadline {
            tokio::time::sleep(POLL).await;
        }
    }

    /// Ends the load, and accounts for every record of it.
    fn give_up(&self) -> Vec<News> {
        let in_flight = self.reset(0..self.producers.len());
        let (state, tick) = (&mut *self.state.borrow_mut(), &mut *self.worker.tick.borrow_mut());
        let (timetable, now) = (self.worker.timetable.borrow(), self.worker.clock.now());
        for ticket in &in_flight {
            let stall = Stall { from: ticket.intended, until: now };
            let phase = tick.phase(timetable.phase_at(ticket.intended));
            phase.longest_stall = phase.longest_stall.max(stall.length());
            state.stall_log.add(stall);
        }
        let tickets = [in_flight, state.vans.abandon(), std::mem::take(&mut state.refused)].concat();
        let readings = tickets.into_iter().map(|ticket| state.vans.reading(ticket).1);
        let unanswered = readings.map(|reading| (reading.lane, reading.seq)).collect();
        let (burst, mut untried) = (u64::from(self.worker.workload.fleet.burst), 0);
        for (phase, _) in state.arrivals.take().into_iter().flatten() {
            tick.phase(Some(phase)).offered += burst;
            untried += burst;
        }
        vec![News::Unanswered(unanswered, untried), News::Sent(None, state.vans.sent())]
    }
}

impl State {
    fn new(vans: Vans, worker: &Worker) -> Self {
        let random = random_for(worker.workload.seed, "keys", worker.shard.index as usize);
        let (history_to_write, in_flight, pushed_back_at, orphans, refused) = Default::default();
        let (arrivals, stalls, stall_log, value) = Default::default();
        Self {
            vans,
            random,
            arrivals,
            history_to_write,
            in_flight,
            pushed_back_at,
            orphans,
            refused,
            stalls,
            stall_log,
            value,
        }
    }

    /// When there will next be something to queue, if ever.
    fn next_due(&mut self) -> Option<Micros> {
        let arrival = self.arrivals.as_mut().and_then(|arrivals| Some(arrivals.peek()?.1));
        let history = (self.history_to_write > 0).then_some(0);
        [history, self.vans.next_release(), arrival].into_iter().flatten().min()
    }
}
