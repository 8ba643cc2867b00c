//! Offers the load through real producers, and takes their outcomes.

mod by_client;
mod gateways;
mod outcomes;
mod sending;
mod vans;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tidelog_protocol::{FastMap, KeyHash, PartitionId, Random};
use tokio::task::spawn_local;

use super::Worker;
use crate::clock::Micros;
use crate::fleet::{Arrivals, Keys, Mix, Stamp, random_for};
use crate::link::{Cohort, News, Order};
use crate::measure::{Stall, StallLog, Tick};
use gateways::{Gateways, Seat};
use outcomes::Seen;
use vans::{Ticket, Vans};

/// Tens of thousands of clients dialling at once would overflow the listeners' queues.
const DIALS_AT_ONCE: usize = 16;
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
    clients: Vec<Gateways>,
    /// Each producer's client, and its seat there.
    producers: Vec<(u32, Seat)>,
    state: RefCell<State>,
}

struct State {
    vans: Vans,
    random: Random,
    arrivals: Option<std::iter::Peekable<Arrivals>>,
    /// The keys of the next few arrivals, drawn early so that they can be prefetched, and the phase that they are for.
    upcoming: (Option<usize>, VecDeque<usize>),
    history_to_write: u64,
    in_flight: u64,
    /// Lateness up to here is the cluster's doing and not the generator's.
    pushed_back_at: Micros,
    /// Some client was full at the last try.
    is_pushed_back: bool,
    /// Taken back from producers that were reset.
    orphans: Vec<Ticket>,
    refused: Vec<Ticket>,
    partitions: FastMap<PartitionId, Seen>,
    stall_log: StallLog,
}

impl Producers {
    pub async fn connect(worker: Rc<Worker>) -> Result<Rc<Self>> {
        let Worker { workload, shard, stream, .. } = &*worker;
        let keys = Keys::new(workload, *shard);
        let mut counts = vec![0; keys.client_of.iter().max().map_or(0, |last| *last as usize + 1)];
        keys.client_of.iter().for_each(|client| counts[*client as usize] += 1);
        let mut clients = Vec::with_capacity(counts.len());
        for wave in counts.chunks(DIALS_AT_ONCE) {
            let connect = |(count, own): (&u32, usize)| {
                let client = worker.client(own * shard.of as usize + shard.index as usize);
                Gateways::connect(client, stream, workload.fleet.api, *count as usize)
            };
            clients.extend(try_join_all(wave.iter().zip(clients.len()..).map(connect)).await?);
        }
        let (clients, mut seats): (Vec<_>, Vec<_>) =
            clients.into_iter().map(|(it, seats)| (it, seats.into_iter())).unzip();
        let seat = |client: &u32| (*client, seats[*client as usize].next().expect("they were counted"));
        let producers: Vec<_> = keys.client_of.iter().map(seat).collect();
        let mix = Mix::new(workload, &keys);
        let state = State::new(Vans::new(&workload.fleet, *shard, keys.own, producers.len()), &worker);
        let stamp = Stamp::new(workload);
        let this = Rc::new(Self { worker, stamp, mix, clients, producers, state: RefCell::new(state) });
        for client in 0..this.clients.len() {
            spawn_local(this.clone().take_outcomes(client));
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
            Order::Silence(cohort, span) => self.state.borrow_mut().vans.silence(cohort, span),
            Order::Restart(cohort) => self.restart(cohort),
            _ => {}
        }
        None
    }

    pub fn report(&self, tick: &mut Tick) {
        let state = &mut *self.state.borrow_mut();
        tick.stalls = state.stall_log.take();
        state.partitions.iter_mut().for_each(|(partition, seen)| seen.report(*partition, tick));
    }

    /// Wipes these producers' memories, and gives the records that they had not answered.
    fn reset(&self, producers: impl IntoIterator<Item = usize>) -> Vec<Ticket> {
        let mut outcomes = Vec::new();
        // They are ready now, and must be had before anything newer is submitted.
        for (client, seat) in producers.into_iter().map(|n| self.producers[n]) {
            self.clients[client as usize].reset(seat, &mut outcomes);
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
        let unanswered = readings.map(|reading| (reading.series, reading.seq)).collect();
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
        let (arrivals, partitions, stall_log) = Default::default();
        Self {
            vans,
            random,
            arrivals,
            upcoming: Default::default(),
            history_to_write,
            in_flight,
            pushed_back_at,
            is_pushed_back: false,
            orphans,
            refused,
            partitions,
            stall_log,
        }
    }
}
