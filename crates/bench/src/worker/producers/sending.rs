//! Submits each record when it is due.
//!
//! When a producer's buffer is full the generator waits, so memory stays bounded. The records' intended
//! times do not move, so the wait counts against every one of them.

use std::ops::Range;
use std::rc::Rc;

use tidelog_client::Write;
use tidelog_protocol::{HashFunction, HeaderBuf, prefetch};
use tokio::task::{spawn_local, yield_now};

use super::by_client::ByClient;
use super::gateways::Seat;
use super::vans::Ticket;
use super::{Producers, State, Token, Worker};
use crate::clock::{MILLISECOND, Micros};
use crate::fleet::{Arrivals, KeyName, Reading, random_for};

/// So many records are submitted before the sockets get a turn.
const STRIDE: usize = 2048;
const KEYS_AHEAD: usize = 64;
/// A client is given its records in lots of about this size, so that few are made in vain when it is full.
const LOT_BYTES: usize = 64 << 10;

/// A record that is about to be made, with all that must be looked up for that.
#[derive(Clone, Copy)]
struct Due {
    producer: Seat,
    ticket: Ticket,
    serial: u32,
    reading: Reading,
}

/// Records that have been made and not yet submitted.
#[derive(Default)]
struct Lot {
    records: Vec<Made>,
    values: Vec<u8>,
}

struct Made {
    producer: Seat,
    token: Token,
    key: KeyName,
    headers: HeaderBuf,
    key_seq: Option<u64>,
    /// Its place in the lot's values.
    value: Range<usize>,
}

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
        let (mut lot, mut due) = (Lot::default(), ByClient::new(self.clients.len()));
        while let Some(next) = self.submit_what_is_due(&mut due, &mut lot) {
            if next <= self.worker.clock.now() {
                yield_now().await
            } else {
                self.worker.clock.sleep_until(next).await
            }
        }
    }

    /// Says when there will be more, if ever.
    fn submit_what_is_due(&self, due: &mut ByClient<Due>, lot: &mut Lot) -> Option<Micros> {
        let (state, tick) = (&mut *self.state.borrow_mut(), &mut *self.worker.tick.borrow_mut());
        let (timetable, now) = (self.worker.timetable.borrow(), self.worker.clock.now());
        while state.vans.due.len() < STRIDE
            && let Some(due) = state.next_due().filter(|due| *due <= now)
        {
            self.draw(state, due, |sent| tick.phase(timetable.phase_at(sent)).offered += 1);
        }

        let count = STRIDE.min(state.vans.due.len());
        let tickets = state.vans.due.range(..count);
        tickets.clone().for_each(|ticket| prefetch(&self.producers[state.vans.producer(*ticket)]));
        for ticket in tickets {
            let (client, producer) = self.producers[state.vans.producer(*ticket)];
            let (serial, reading) = state.vans.reading(*ticket);
            due.push(client, Due { producer, ticket: *ticket, serial, reading });
        }
        state.vans.due.drain(..count);
        let mut left = Vec::new();
        due.drain(|client, of_client| {
            let (taken, rest) = of_client.split_at(self.submit(state, client, of_client, lot));
            for Due { ticket, .. } in taken {
                let lag = now.saturating_sub(ticket.intended.max(state.pushed_back_at));
                tick.phase(timetable.phase_at(ticket.intended)).lag.record(lag);
            }
            left.extend(rest.iter().map(|due| due.ticket));
        });

        state.is_pushed_back = !left.is_empty();
        if state.is_pushed_back {
            left.into_iter().rev().for_each(|ticket| state.vans.due.push_front(ticket));
            state.pushed_back_at = now;
            return Some(now + MILLISECOND);
        }
        // A restart may put records back meanwhile, so never sleep for long.
        if state.vans.due.is_empty() { Some(state.next_due()?.min(now + 5 * MILLISECOND)) } else { Some(now) }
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
        let (key, burst) = (self.next_key(state, phase), self.worker.workload.fleet.burst);
        state.history_to_write = state.history_to_write.saturating_sub(burst.into());
        (0..burst).for_each(|_| offered(state.vans.offer(key, intended, &mut state.random)));
    }

    fn next_key(&self, state: &mut State, phase: Option<usize>) -> usize {
        let (drawn_for, keys) = &mut state.upcoming;
        if std::mem::replace(drawn_for, phase) != phase {
            keys.clear();
        }
        if keys.is_empty() {
            keys.extend((0..KEYS_AHEAD).map(|_| self.mix.draw(phase, &mut state.random)));
            // Their misses overlap only in a loop that does nothing else.
            keys.iter().for_each(|key| state.vans.prefetch(*key));
        }
        keys.pop_front().expect("some have just been drawn")
    }

    /// Gives one client its records, and says how many it took.
    fn submit(&self, state: &mut State, client: u32, due: &[Due], lot: &mut Lot) -> usize {
        // What a full client leaves is due again at once, and would be made again each time.
        if state.is_pushed_back && self.clients[client as usize].is_full() {
            return 0;
        }
        let mut taken = 0;
        while taken < due.len() {
            lot.records.clear();
            lot.values.clear();
            for due in &due[taken..] {
                self.make(due, lot);
                if lot.values.len() >= LOT_BYTES {
                    break;
                }
            }
            let records = lot.records.iter().map(|Made { producer, token, key, headers, key_seq, value }| {
                (
                    *producer,
                    *token,
                    Write {
                        key_seq: *key_seq,
                        headers: headers.as_headers(),
                        ..Write::new(key, &lot.values[value.clone()])
                    },
                )
            });
            let count = self.clients[client as usize].submit(records);
            taken += count;
            if count < lot.records.len() {
                break;
            }
        }
        state.in_flight += taken as u64;
        taken
    }

    fn make(&self, &Due { producer, ticket, serial, reading }: &Due, lot: &mut Lot) {
        let (key, start) = (self.stamp.key(serial), lot.values.len());
        self.stamp.write(&key, reading, &mut lot.values);
        let (hash, value) = (HashFunction::Xxh3.hash(&key), start..lot.values.len());
        let token = Token { ticket, hash, bytes: (key.len() + value.len()) as u32 };
        let key_seq = self.worker.workload.fleet.key_seq.then_some(reading.seq.into());
        lot.records.push(Made { producer, token, key, headers: self.stamp.headers(reading), key_seq, value });
    }
}

impl State {
    /// When there will next be something to queue, if ever.
    #[inline]
    pub(super) fn next_due(&mut self) -> Option<Micros> {
        let arrival = self.arrivals.as_mut().and_then(|arrivals| Some(arrivals.peek()?.1));
        let history = (self.history_to_write > 0).then_some(0);
        history
            .or_else(|| self.vans.next_release().filter(|at| arrival.is_none_or(|it| *at < it)))
            .or(arrival)
    }
}
