//! Submits each record when it is due.
//!
//! When a producer's buffer is full the generator waits, so memory stays bounded. The records' intended
//! times do not move, so the wait counts against every one of them.

use std::rc::Rc;

use tidelog_client::Write;
use tidelog_protocol::HashFunction;
use tokio::task::{spawn_local, yield_now};

use super::vans::Ticket;
use super::{Producers, State, Token, Worker};
use crate::clock::{MILLISECOND, Micros};
use crate::fleet::{Arrivals, random_for};

/// So many records are submitted before the sockets get a turn.
const STRIDE: usize = 2048;

impl Producers {
    pub(super) fn start(self: &Rc<Self>) {
        let Worker { workload, shard, timetable, .. } = &*self.worker;
        let share = |phase| self.mix.share(Some(phase)) / f64::from(workload.fleet.burst);
        let random = random_for(workload.seed, "arrivals", shard.index as usize);
        self.state.borrow_mut().arrivals =
            Some(Arrivals::new(workload, &timetable.borrow(), share, random).peekable());
        spawn_local(self.clone().generate());
    }

    pub(super) async fn generate(self: Rc<Self>) {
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
}

impl State {
    /// When there will next be something to queue, if ever.
    pub(super) fn next_due(&mut self) -> Option<Micros> {
        let arrival = self.arrivals.as_mut().and_then(|arrivals| Some(arrivals.peek()?.1));
        let history = (self.history_to_write > 0).then_some(0);
        [history, self.vans.next_release(), arrival].into_iter().flatten().min()
    }
}
