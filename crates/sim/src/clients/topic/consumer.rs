//! One of Kafka's consumers, and the gateway that serves it.
//!
//! It starts at the earliest offsets, and goes back to those if it is out of range. A restless one also leaves slots out
//! of its fetches, loses answers and its memory, seeks, and asks what is where.

use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::{Endpoints, SearchId, SlotReader};
use tidelog_client::{Error, Fetch, FetchError, Mark};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Instant, Random, Stream, Timestamp};

use super::TopicClient;
use crate::check::Checker;
use crate::clients::consumer::has_cause;
use crate::clients::{Client, Moment};
use crate::dice::{Dice, ms};
use crate::{Checked, Host, require};

/// A restless consumer changes its mind within this.
const RESTLESS_PAUSE: Duration = ms(200);
const FETCH_WAIT: Duration = ms(500);
const TINY_BUFFER_BYTES: usize = 32 << 10;

pub(crate) struct SlotConsumer {
    host: Host,
    topic: Stream,
    buffer_bytes: usize,
    reader: SlotReader,
    places: Vec<Place>,
    searches: Vec<(SearchId, (u32, Mark), Instant)>,
    stir_at: Instant,
    /// When it next asks where the slots end, as the real gateway does at each fetch. Only that shows holes at an end.
    ask_at: Instant,
    /// A script knows that retention has deleted none of its offsets, where the checks cannot tell.
    pub is_in_range: bool,
    has_failed: bool,
    records_read: u64,
    random: Random,
}

/// Where it is in one slot.
#[derive(Clone, Copy, Default)]
struct Place {
    /// It has none while it looks for the earliest.
    offset: Option<u64>,
    /// The slot was not known to reach it when it was chosen.
    is_a_guess: bool,
    /// The last offset that it drew from below the end. That may be inside a jump.
    drawn: Option<u64>,
    is_paused: bool,
    /// The slot's end, as a search that began after the consumer was told to finish found it.
    end: Option<u64>,
}

impl SlotConsumer {
    pub fn start(
        host: Host,
        mut endpoints: Endpoints,
        topic: &Stream,
        buffer_bytes: usize,
        is_restless: bool,
    ) -> Self {
        let random = endpoints.random().fork();
        Self {
            host,
            topic: topic.clone(),
            buffer_bytes,
            reader: SlotReader::new(endpoints, topic, buffer_bytes).expect("it is a topic"),
            places: vec![Place::default(); topic.hash.max_partitions() as usize],
            searches: Vec::new(),
            stir_at: if is_restless { Instant(0) } else { Instant::NEVER },
            ask_at: Instant(0),
            is_in_range: false,
            has_failed: false,
            records_read: 0,
            random,
        }
    }

    /// Has it begin each slot at this offset, and not at the earliest.
    pub fn at(mut self, offset_of: impl Fn(u32) -> u64) -> Self {
        (0..).zip(&mut self.places).for_each(|(slot, place)| place.offset = Some(offset_of(slot)));
        self
    }

    fn search(&mut self, now: Instant, slot: u32, mark: Mark) {
        if self.searches.iter().all(|(_, wanted, _)| *wanted != (slot, mark)) {
            self.searches.push((self.reader.search(slot, mark), (slot, mark), now));
        }
    }

    fn stir(&mut self, moment: Moment, checker: &Checker) {
        let slot = self.random.random_range(0..self.places.len() as u32);
        let (place, end) = (&mut self.places[slot as usize], checker.topic.known_end(slot));
        let anywhere = end - self.random.magnitude(1, end + 1).saturating_sub(1);
        match self.random.random_range(0..8) {
            0 if self.random.chance(0.2) => self.reader.shed(moment.local.instant),
            0..3 => place.is_paused = !place.is_paused,
            // Its fetches carry on unbroken, so one that began too early may yet be answered.
            3 | 4 if place.offset == Some(anywhere) => {}
            3 | 4 => (place.offset, place.drawn, place.is_a_guess) = (Some(anywhere), Some(anywhere), false),
            5 => (place.offset, place.is_a_guess) = (Some(end + self.random.magnitude(1, 100)), true),
            _ if self.searches.len() < 8 => {
                let time = Timestamp(moment.local.wall.0 - self.random.magnitude(1, 20_000));
                let mark = self.random.one_of([
                    Mark::Earliest,
                    Mark::Latest,
                    Mark::Time(time),
                    Mark::Offset(anywhere),
                ]);
                self.search(moment.real, slot, mark);
            }
            _ => {}
        }
    }

    fn take_found(&mut self, checker: &mut Checker) -> Checked {
        for (id, (slot, mark), asked_at) in std::mem::take(&mut self.searches) {
            match self.reader.take_found(id) {
                None => self.searches.push((id, (slot, mark), asked_at)),
                Some(Ok(found)) => {
                    tracing::debug!("{mark:?} of slot {slot} is {found:?}");
                    checker.on_found((slot, mark), asked_at, found)?;
                    let place = &mut self.places[slot as usize];
                    match mark {
                        Mark::Earliest => place.offset = place.offset.or(Some(found.offset)),
                        Mark::Latest if self.stir_at == Instant::NEVER => place.end = Some(found.offset),
                        _ => {}
                    }
                }
                Some(Err(error)) => self.on_error(&error, checker)?,
            }
        }
        Ok(())
    }

    /// Returns whether it was given anything.
    fn fetch(&mut self, now: Instant, checker: &mut Checker) -> Checked<bool> {
        let max_bytes = self.random.magnitude(1, 1 << 20) as usize;
        let wanted = (0..).zip(&self.places).filter(|(_, place)| !place.is_paused);
        let fetches: Vec<_> =
            wanted.filter_map(|(slot, it)| Some(Fetch { slot, offset: it.offset?, max_bytes })).collect();
        if !self.reader.is_ready(now, &fetches) {
            return Ok(false);
        }
        let is_lost = self.stir_at != Instant::NEVER && self.random.chance(0.1);
        for (Fetch { slot, offset, .. }, answer) in
            fetches.iter().copied().zip(self.reader.fetch(now, &fetches, max_bytes))
        {
            let place = &mut self.places[slot as usize];
            match answer {
                Ok(fetched) => {
                    let next = fetched
                        .iter()
                        .try_fold(offset, |next, it| Ok(checker.on_slot_record(slot, next, &it)? + 1))?;
                    let is_sound = fetched.is_empty() == (next == offset)
                        && fetched.next_offset().unwrap_or(offset) >= next;
                    require!(
                        Checkpoints,
                        is_sound,
                        "a fetch of slot {slot} up to {next} is told {fetched:?}"
                    );
                    if let Some(end) = fetched.next_offset().filter(|_| !is_lost) {
                        if end > next {
                            checker.on_slot_gap(slot, next..end)?;
                        }
                        tracing::debug!("read {offset}..{next} of slot {slot}");
                        self.records_read += fetched.iter().count() as u64;
                        (place.offset, place.is_a_guess) = (Some(end), false);
                    }
                }
                Err(FetchError::MayHaveMissed) => {
                    checker.on_may_have_missed(slot, offset)?;
                    (place.offset, place.is_a_guess) = (None, false);
                }
                Err(FetchError::OtherHistory(_)) => {
                    let is_made_up =
                        place.is_a_guess || place.drawn == Some(offset) && checker.was_cut_short(slot);
                    checker.on_offset_of_another_history(slot, offset, is_made_up)?;
                    (place.offset, place.is_a_guess) = (None, false);
                }
                Err(FetchError::OutOfRange) => {
                    require!(
                        Checkpoints,
                        !self.is_in_range,
                        "offset {offset} of slot {slot} is called out of range"
                    );
                    checker.on_out_of_range(slot, offset, !place.is_a_guess)?;
                    (place.offset, place.is_a_guess) = (None, false);
                }
                Err(FetchError::Failed(error)) => self.on_error(&error, checker)?,
            }
        }
        Ok(true)
    }

    fn on_error(&mut self, error: &Error, checker: &Checker) -> Checked {
        let has_cause =
            !matches!(error, Error::Expired { .. }) && has_cause(error, Some(self.topic.id), checker);
        require!(Checkpoints, has_cause, "{} stopped without cause: {error}", self.host);
        self.has_failed = true;
        Ok(())
    }
}

impl TopicClient for SlotConsumer {
    fn reconnect(&mut self, endpoints: Endpoints) {
        self.reader = SlotReader::new(endpoints, &self.topic, self.buffer_bytes).expect("it is a topic");
        self.searches.clear();
    }

    fn finish(&mut self) {
        self.stir_at = Instant::NEVER;
        self.places.iter_mut().for_each(|place| (place.is_paused, place.end) = (false, None));
    }

    fn records_read(&self) -> u64 {
        self.records_read
    }

    fn has_tiny_buffer(&self) -> bool {
        self.buffer_bytes < TINY_BUFFER_BYTES
    }

    fn lag(&self, checker: &Checker) -> Option<String> {
        let mut places = (0..).zip(&self.places).filter(|_| !self.has_failed);
        places.find_map(|(slot, &Place { offset, end, .. })| {
            let is_at_end =
                end.is_some() && offset >= end.max(Some(checker.topic.acked_end(slot, Instant::NEVER)));
            (!is_at_end)
                .then(|| format!("{} is at {offset:?} of slot {slot}, which ends at {end:?}", self.host))
        })
    }
}

impl Client for SlotConsumer {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.reader
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let now = moment.local.instant;
        if self.has_failed {
            return Ok(Instant::NEVER);
        }
        if self.stir_at <= now {
            self.stir_at = now + self.random.up_to(RESTLESS_PAUSE);
            self.stir(moment, checker);
        }
        if self.ask_at <= now && checker.topic.readings.are_sent() {
            self.ask_at = now + FETCH_WAIT;
            let slots = (0..self.places.len() as u32).map(|slot| Fetch { slot, offset: 0, max_bytes: 0 });
            self.reader.ask_ends(&Vec::from_iter(slots));
        }
        let ask_at = if self.ask_at > now { self.ask_at } else { Instant::NEVER };
        let wake_at = self.reader.turn(moment.local, net);
        self.take_found(checker)?;
        while !self.has_failed && self.fetch(now, checker)? {}
        for (slot, place) in (0..).zip(self.places.clone()) {
            if place.offset.is_none() {
                self.search(moment.real, slot, Mark::Earliest);
            } else if place.end.is_none() && self.stir_at == Instant::NEVER {
                self.search(moment.real, slot, Mark::Latest);
            }
        }
        Ok(if self.reader.wants_turn() { now } else { wake_at.min(self.stir_at).min(ask_at) })
    }
}
