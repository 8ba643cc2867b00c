//! The vans behind one worker's producers: what each has sent, and what is waiting to go.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidelog_protocol::{FastMap, Random, prefetch};

use crate::clock::Micros;
use crate::fleet::{Key, Reading, Series, Shard};
use crate::link::Cohort;
use crate::workload::Fleet;

/// One record, from when it is due until it is answered. It is enough to make the record again.
///
/// It is packed, so that a token has 32 bytes.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
pub struct Ticket {
    key: u32,
    seq: u32,
    /// It goes through the second producer of a shared key.
    second: bool,
    pub intended: Micros,
}

/// The second producer of a shared key.
///
/// It writes a series of its own. But under `key_seq` a key has only one sequence, so there it *echoes*
/// each record of the first, and only one of the two may be stored.
#[derive(Debug)]
struct Second {
    producer: u32,
    sent: u32,
    /// Of the first series and the second.
    acknowledged: [u32; 2],
}

#[derive(Debug)]
pub struct Vans {
    fleet: Fleet,
    shard: Shard,
    keys: Vec<Key>,
    seconds: FastMap<u32, Second>,
    /// Silences that have been announced and not begun, in order.
    silences: VecDeque<(Cohort, Range<Micros>)>,
    /// For each producer.
    silent_until: Vec<Micros>,
    /// The latest of those, which spares most records a look at the list.
    any_silent_until: Micros,
    /// The backlogs of silent producers, by when they speak again.
    held: BTreeMap<Micros, Vec<Ticket>>,
    /// To be submitted, in this order.
    pub due: VecDeque<Ticket>,
}

impl Vans {
    pub fn new(fleet: &Fleet, shard: Shard, keys: Vec<Key>, producers: usize) -> Self {
        let shared = (0..).zip(&keys).filter(|(_, key)| key.serial < fleet.shared_keys);
        let second = |key: &Key| Second {
            producer: (key.producer + 1) % producers as u32,
            sent: 0,
            acknowledged: [0; 2],
        };
        let seconds = shared.map(|(n, key)| (n, second(key))).collect();
        let (silences, held, due) = Default::default();
        Self {
            fleet: fleet.clone(),
            shard,
            keys,
            seconds,
            silences,
            silent_until: vec![0; producers],
            any_silent_until: 0,
            held,
            due,
        }
    }

    #[inline]
    pub fn prefetch(&self, key: usize) {
        prefetch(&self.keys[key]);
    }

    /// The key has a new reading. Says when it is to be sent, which a silence puts off.
    #[inline]
    pub fn offer(&mut self, key: usize, intended: Micros, random: &mut Random) -> Micros {
        while let Some((cohort, span)) = self.silences.pop_front_if(|(_, span)| span.start <= intended) {
            self.members(cohort, span.start)
                .into_iter()
                .for_each(|producer| self.silent_until[producer] = span.end);
            self.any_silent_until = self.any_silent_until.max(span.end);
        }
        let Key { serial, sent, .. } = &mut self.keys[key];
        let second =
            (*serial < self.fleet.shared_keys).then(|| self.seconds.get_mut(&(key as u32))).flatten();
        let echoed = second.is_some() && self.fleet.key_seq;
        let second = second.filter(|_| !echoed && random.random());
        let ticket = Ticket { key: key as u32, seq: 0, second: second.is_some(), intended };
        let count = second.map_or(sent, |second| &mut second.sent);
        let ticket = Ticket { seq: std::mem::replace(count, *count + 1), ..ticket };
        if echoed {
            self.queue(Ticket { second: true, ..ticket });
        }
        self.queue(ticket)
    }

    #[inline]
    fn queue(&mut self, ticket: Ticket) -> Micros {
        let until = if self.any_silent_until > ticket.intended {
            self.silent_until[self.producer(ticket)]
        } else {
            0
        };
        if until > ticket.intended {
            self.held.entry(until).or_default().push(Ticket { intended: until, ..ticket });
        } else {
            self.due.push_back(ticket);
        }
        until.max(ticket.intended)
    }

    #[inline]
    pub fn producer(&self, ticket: Ticket) -> usize {
        let key = &self.keys[ticket.key as usize];
        (if ticket.second { self.seconds[&ticket.key].producer } else { key.producer }) as usize
    }

    pub fn is_echo(&self, ticket: Ticket) -> bool {
        ticket.second && self.fleet.key_seq
    }

    /// The key's serial number, and the reading as it would be sent now.
    #[inline]
    pub fn reading(&self, ticket: Ticket) -> (u32, Reading) {
        let Key { serial, series, .. } = self.keys[ticket.key as usize];
        let is_shared = serial < self.fleet.shared_keys && !self.fleet.key_seq;
        let after = is_shared.then(|| self.seconds[&ticket.key].acknowledged[usize::from(!ticket.second)]);
        let series = if is_shared && ticket.second { self.fleet.keys + serial } else { series };
        (serial, Reading { series, seq: ticket.seq, after, intended: ticket.intended })
    }

    #[inline]
    pub fn acknowledge(&mut self, ticket: Ticket) {
        if let Some(second) = self.seconds.get_mut(&ticket.key) {
            let count = &mut second.acknowledged[usize::from(ticket.second)];
            *count = (ticket.seq + 1).max(*count);
        }
    }

    /// The producers that `cohort` means. Those that are silent hear of nothing.
    pub fn members(&self, cohort: Cohort, now: Micros) -> Vec<usize> {
        let mut random = Random::seed_from_u64(cohort.seed ^ u64::from(self.shard.index));
        let producers = 0..self.silent_until.len();
        producers.filter(|n| random.random_bool(cohort.share) && self.silent_until[*n] <= now).collect()
    }

    pub fn silence(&mut self, cohort: Cohort, span: Range<Micros>) {
        self.silences.push_back((cohort, span));
    }

    /// When the next backlog is to be sent.
    pub fn next_release(&self) -> Option<Micros> {
        self.held.keys().next().copied()
    }

    pub fn release(&mut self) {
        self.due.extend(self.held.pop_first().into_iter().flat_map(|(_, backlog)| backlog));
    }

    /// These records' producers have died. Their vans move to other producers, and send them again
    /// ahead of anything newer.
    pub fn resend(&mut self, mut orphans: Vec<Ticket>, random: &mut Random) {
        orphans.sort_unstable_by_key(|ticket| (ticket.key, ticket.second, ticket.seq));
        let producers = self.silent_until.len() as u32;
        for van in orphans.chunk_by(|a, b| a.key == b.key).filter(|van| !van[0].second && producers > 1) {
            let producer = &mut self.keys[van[0].key as usize].producer;
            *producer = (*producer + random.random_range(1..producers)) % producers;
        }
        orphans.into_iter().rev().for_each(|ticket| self.due.push_front(ticket));
    }

    /// Takes all that has not been submitted.
    pub fn abandon(&mut self) -> Vec<Ticket> {
        self.due.drain(..).chain(std::mem::take(&mut self.held).into_values().flatten()).collect()
    }

    /// How many records each series has had, if any.
    pub fn sent(&self) -> Vec<(Series, u32)> {
        let second_series = |key: u32| self.fleet.keys + self.keys[key as usize].serial;
        let seconds = self.seconds.iter().map(|(key, second)| (second_series(*key), second.sent));
        self.keys
            .iter()
            .map(|key| (key.series, key.sent))
            .chain(seconds)
            .filter(|(_, sent)| *sent > 0)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::random_for;
    use crate::workload::Workload;

    #[test]
    fn a_silence_holds_back_exactly_its_records_and_times_them_from_its_end() {
        let day = Workload::parse(include_str!("../../../../../workloads/day.toml"), &[]).unwrap();
        let key = Key { serial: 0, series: 0, producer: 0, sent: 0 };
        let (mut vans, mut random) =
            (Vans::new(&day.fleet, Shard { index: 0, of: 1 }, vec![key], 1), random_for(1, "test", 0));
        vans.silence(Cohort { share: 1.0, seed: 0 }, 100..200);
        assert_eq!([99, 100, 199].map(|intended| vans.offer(0, intended, &mut random)), [99, 200, 200]);
        assert_eq!((vans.due.len(), vans.next_release()), (1, Some(200)));
        vans.release();
        vans.offer(0, 201, &mut random);
        let sent: Vec<_> = vans.due.iter().map(|ticket| (ticket.seq, ticket.intended)).collect();
        assert_eq!(sent, [(0, 99), (1, 200), (2, 200), (3, 201)]);
    }
}
