//! A producer that has several batches under way in each slot.
//!
//! After any failure it waits for all that it has in flight, and then sends again from the oldest. It may give an unanswered
//! batch up, as at a delivery timeout, and then raises its epoch.

use std::collections::VecDeque;
use std::time::Duration;

use kafka_protocol::ResponseError::{self, OutOfOrderSequenceNumber, UnknownServerError};
use kafka_protocol::messages::{InitProducerIdRequest, ProduceRequest};
use rand::Rng;
use tidelog_client::ambient;
use tidelog_protocol::wire::REMEMBERED_BATCHES;
use tidelog_protocol::{Random, marks};
use tokio::time::{Instant, sleep_until};

use super::Answer;
use super::batches::{self, Batch, Identity, Keys};
use super::libraries::{Library, Retries};
use super::link::Asked;
use super::route::Route;
use crate::apps::{App, READINGS, timestamp};
use crate::check::apps::records::{Owed, Sender};
use crate::dice::Dice;
use crate::{Checked, broken, require};

struct Producer<'a> {
    app: &'a App,
    library: Library,
    route: Route<'a>,
    sender: Sender,
    /// With its latest epoch.
    identity: Option<Identity>,
    keys: Keys,
    /// The share of its lost connections at which its oldest batch times out.
    gives_up: f64,
    lanes: Vec<Lane>,
    /// The oldest first, each with the slots that it has a batch for.
    in_flight: VecDeque<(Asked, Vec<i32>)>,
    is_draining: bool,
    random: Random,
}

/// Its business with one slot.
#[derive(Default)]
struct Lane {
    epoch: i16,
    next_sequence: i32,
    /// The batches that have no final answer, the oldest first.
    window: VecDeque<Open>,
    needs_epoch: bool,
}

struct Open {
    batch: Batch,
    is_in_flight: bool,
    tries: u32,
    /// Some of its records were sent under an earlier epoch.
    is_renumbered: bool,
}

pub(crate) async fn produce(app: &App, is_idempotent: bool) -> Checked {
    let (mut route, library, mut random) =
        (Route::to_topic(app, READINGS), app.habits.library, ambient::generator());
    let identity = if is_idempotent { Some(identify(&mut route).await?) } else { None };
    let slots = app.observed().slots[READINGS];
    let (keys, owed) = match (identity, library.retries) {
        (None, _) => (Keys::None, Owed::Presence),
        // It would put a record without a key in another slot at each try.
        (_, Retries::Renumbered) => (Keys::AtHome(slots), Owed::Once),
        _ => (random.one_of([Keys::None, Keys::AtHome(slots), Keys::Astray]), Owed::OnceInOrder),
    };
    let lane = |_| Lane { epoch: identity.map_or(0, |it| it.epoch), ..Lane::default() };
    let (sender, lanes) = (app.observed().records.new_sender(owed), (0..slots).map(lane).collect());
    let (gives_up, in_flight) = (random.one_of([0.0, 0.1, 0.5]), VecDeque::new());
    Producer {
        app,
        library,
        route,
        sender,
        identity,
        keys,
        gives_up,
        lanes,
        in_flight,
        is_draining: false,
        random,
    }
    .run()
    .await
}

pub(super) async fn identify(route: &mut Route<'_>) -> Checked<Identity> {
    let request =
        InitProducerIdRequest::default().with_transactional_id(None).with_transaction_timeout_ms(60_000);
    match route.insist(&request, |it| it.error_code).await? {
        Ok(response) => Ok(Identity { id: response.producer_id.0, epoch: response.producer_epoch }),
        Err(error) => broken!(Sanity, "{} is refused a producer id: {error}", route.app.host),
    }
}

impl Producer<'_> {
    async fn run(mut self) -> Checked {
        let mut make_at = Instant::now();
        loop {
            if make_at <= Instant::now() {
                make_at = Instant::now() + self.random.up_to(self.app.habits.pause);
                self.make_batches();
            }
            if self.in_flight.is_empty() {
                if self.app.is_finishing() && self.lanes.iter().all(|it| it.window.is_empty()) {
                    return Ok(());
                }
                if std::mem::take(&mut self.is_draining) {
                    self.route.back_off().await;
                    self.begin_epochs();
                }
                self.route.link().await?;
            }
            while !self.is_draining && self.in_flight.len() < self.library.in_flight && self.send() {}
            let Some((asked, _)) = self.in_flight.front() else {
                sleep_until(make_at).await;
                continue;
            };
            let response = tokio::select! {
                biased;
                response = self.route.open().receive::<ProduceRequest>(*asked) => response,
                () = sleep_until(make_at) => continue,
            };
            match response {
                Some(response) => self.on_response(batches::outcomes(&response)).await?,
                None => self.on_lost_connection(),
            }
        }
    }

    fn make_batches(&mut self) {
        for _ in 0..if self.app.is_finishing() { 0 } else { self.random.magnitude(1, 4) } {
            let slot = self.random.random_range(0..self.lanes.len() as i32);
            let lane = &mut self.lanes[slot as usize];
            if lane.window.len() >= REMEMBERED_BATCHES || lane.needs_epoch {
                continue;
            }
            if let Some(latest) = self.identity.filter(|it| it.epoch > lane.epoch && lane.window.is_empty()) {
                (lane.epoch, lane.next_sequence) = (latest.epoch, 0);
            }
            let new =
                |_| (self.app.observed().records.new_record(self.sender, (READINGS, slot)), timestamp());
            let records = Vec::from_iter((0..self.random.magnitude(1, 8)).map(new));
            let batch = Batch { slot, records, identity: self.identity, sequence: 0 };
            lane.window.push_back(Open { batch, is_in_flight: false, tries: 0, is_renumbered: false });
            if self.library.retries != Retries::Renumbered {
                lane.number(lane.window.len() - 1);
            }
        }
    }

    /// Sends one request, if it has anything to send.
    fn send(&mut self) -> bool {
        let mut batches = Vec::new();
        for lane in &mut self.lanes {
            let Some(at) = lane.window.iter().position(|it| !it.is_in_flight) else { continue };
            match self.library.retries {
                Retries::Unchanged => {}
                Retries::Restamped => {
                    lane.window[at].batch.records.iter_mut().for_each(|it| it.1 = timestamp())
                }
                Retries::Renumbered => lane.number(at),
            }
            let open = &mut lane.window[at];
            (open.is_in_flight, open.tries) = (true, open.tries + 1);
            batches.push(open.batch.clone());
            if self.library.is_in_lockstep {
                break;
            }
        }
        if batches.is_empty() {
            return false;
        }
        let (request, mishaps) = (batches::request(READINGS, &batches, self.keys, None), self.route.mishaps);
        let link = self.route.open();
        self.app.note(format_args!("sends {} {batches:?}", link.address));
        let asked = link.send(&request, mishaps, Duration::ZERO);
        self.in_flight.push_back((asked, batches.iter().map(|it| it.slot).collect()));
        true
    }

    async fn on_response(&mut self, outcomes: Vec<(i32, Answer<Option<i64>>)>) -> Checked {
        tracing::debug!("{outcomes:?}");
        let (_, mut slots) = self.in_flight.pop_front().expect("it has asked");
        let mut answered = Vec::from_iter(outcomes.iter().map(|(slot, _)| *slot));
        [&mut slots, &mut answered].into_iter().for_each(|it| it.sort_unstable());
        require!(Sanity, slots == answered, "a request for the slots {slots:?} is answered for {answered:?}");
        // The first error of a request stands for all its batches.
        let shared =
            outcomes.iter().find_map(|it| it.1.err()).filter(|_| self.library.retries == Retries::Renumbered);
        for (slot, outcome) in outcomes {
            let lane = &mut self.lanes[slot as usize];
            let at =
                lane.window.iter().position(|it| it.is_in_flight).expect("the request had a batch for it");
            lane.window[at].is_in_flight = false;
            match shared.map_or(outcome, Err) {
                Ok(base) => self.on_saved(slot, at, base)?,
                Err(error) => self.on_error(slot, at, error, outcome == Err(error)).await?,
            }
        }
        Ok(())
    }

    fn on_saved(&mut self, slot: i32, at: usize, base: Option<i64>) -> Checked {
        let (window, records) = (&mut self.lanes[slot as usize].window, &mut self.app.observed().records);
        records.on_saved(window.remove(at).expect("it is in the window").batch.ids(), base)?;
        if self.library.is_in_lockstep && self.identity.is_some() {
            window.drain(..at).try_for_each(|earlier| records.on_saved(earlier.batch.ids(), None))?;
        }
        Ok(())
    }

    /// Unless the error `is_own`, it is that of another batch in the request.
    async fn on_error(&mut self, slot: i32, at: usize, error: ResponseError, is_own: bool) -> Checked {
        let (may_retry, retries) = (self.route.may_retry(error).await?, self.library.retries);
        let lane = &mut self.lanes[slot as usize];
        let Open { ref batch, tries, is_renumbered, .. } = lane.window[at];
        self.is_draining = true;
        if retries == Retries::Renumbered {
            lane.next_sequence = batch.sequence;
        }
        // As docs/internals/kafka-internals.md has it, a batch can be in doubt if it has changed since an earlier try, or if it begins
        // an epoch of a library that cuts its batches anew, and so may hold an earlier one's records.
        let begins_an_epoch = batch.sequence == 0 && lane.epoch > 0;
        let is_recut = begins_an_epoch && (self.library.is_in_lockstep || retries == Retries::Restamped);
        let has_changed = is_renumbered || retries != Retries::Unchanged && tries > 1;
        let may_be_in_doubt =
            self.identity.is_some() && (has_changed || is_recut) || self.app.may_be_revoked();
        match error {
            _ if may_retry => {}
            OutOfOrderSequenceNumber if self.identity.is_some() && retries == Retries::Unchanged => {
                lane.needs_epoch |= at == 0
            }
            UnknownServerError if may_be_in_doubt || !is_own => {
                marks::reached("sim: a Kafka batch failed as probably stored");
                lane.window.remove(at);
                lane.needs_epoch = self.identity.is_some() && retries != Retries::Renumbered;
            }
            _ => broken!(
                Saved,
                "{} is told {error:?} without cause, at try {tries} of {batch:?}",
                self.app.host
            ),
        }
        Ok(())
    }

    fn on_lost_connection(&mut self) {
        self.app.note("loses its connection");
        self.route.hang_up();
        self.in_flight.clear();
        self.is_draining = true;
        let mut gives_up = !self.app.is_calm() && self.random.chance(self.gives_up);
        for lane in self.lanes.iter_mut().filter(|it| it.window.iter().any(|it| it.is_in_flight)) {
            lane.window.iter_mut().for_each(|it| it.is_in_flight = false);
            if self.library.retries == Retries::Renumbered {
                // Another of its program's sends may come before the retry.
                lane.next_sequence = lane.window[0].batch.sequence;
                lane.window.rotate_left(self.random.random_range(0..=1));
            } else if std::mem::take(&mut gives_up) {
                marks::reached("sim: a Kafka producer gave an unanswered batch up");
                lane.window.drain(..if self.library.is_in_lockstep { 1 } else { lane.window.len() });
                lane.needs_epoch = self.identity.is_some();
            }
        }
    }

    /// Nothing may be in flight.
    fn begin_epochs(&mut self) {
        let Some(identity) = self.identity.as_mut().filter(|_| self.lanes.iter().any(|it| it.needs_epoch))
        else {
            return;
        };
        marks::reached("sim: a Kafka producer raised its epoch");
        identity.epoch += 1;
        for lane in self.lanes.iter_mut().filter(|it| it.needs_epoch || self.library.is_in_lockstep) {
            (lane.epoch, lane.next_sequence, lane.needs_epoch) = (identity.epoch, 0, false);
            lane.window.iter_mut().for_each(|it| it.is_renumbered = it.tries > 0);
            if self.library.is_in_lockstep && lane.window.len() > 1 && self.random.random() {
                let second = lane.window.remove(1).expect("it has two");
                lane.window[0].batch.records.extend(second.batch.records);
            }
            (0..lane.window.len()).for_each(|at| lane.number(at));
        }
    }
}

impl Lane {
    /// Gives a batch the next numbers.
    fn number(&mut self, at: usize) {
        let batch = &mut self.window[at].batch;
        batch.identity.iter_mut().for_each(|it| it.epoch = self.epoch);
        batch.sequence = self.next_sequence;
        self.next_sequence += batch.records.len() as i32;
    }
}
