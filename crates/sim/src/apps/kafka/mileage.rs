//! The fleet's programs: gateways that pass on any van's numbered readings, and their consumers.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError::{InvalidRecord, OffsetOutOfRange, UnknownServerError};
use rand::Rng;
use tidelog_client::ambient;
use tidelog_protocol::{Partitioner, Random, Slots, marks};

use super::answer;
use super::batches::{self, Batch, Keys};
use super::consumer::{EARLIEST, LATEST, LONGEST_WAIT_MS, MOST_BYTES, fetch_request, list_offsets};
use super::producer::identify;
use super::route::Route;
use crate::apps::{App, MILEAGE, timestamp};
use crate::check::apps::mileage::{Reading, Trail, VANS};
use crate::dice::{Dice, ms};
use crate::{Checked, broken, require};

const LONGEST_RUN: usize = 40;

/// It has one batch under way. After any failure it takes a new epoch, and leaves the rest to the numbers.
pub(crate) async fn pass_readings_on(app: &App, is_idempotent: bool) -> Checked {
    let (mut route, mut random) = (Route::to_topic(app, MILEAGE), ambient::generator());
    let mut identity = if is_idempotent { Some(identify(&mut route).await?) } else { None };
    let mut sequences = BTreeMap::<i32, i32>::new();
    while let Some((era, slot, readings)) = next_readings(app, &mut random) {
        let records = Vec::from_iter(readings.iter().map(|it| (it.id(), timestamp())));
        let next = sequences.entry(slot).or_default();
        let sequence = std::mem::replace(next, *next + records.len() as i32);
        let batch = Batch { slot, records, identity, sequence };
        let response = route.call(&batches::request(MILEAGE, [&batch], Keys::Numbered, None)).await?;
        let outcome = response.map(|it| batches::outcomes(&it)[0].1);
        if let Some(Ok(_)) = outcome {
            readings.iter().for_each(|it| app.observed().mileage.on_saved(era, *it));
            app.pause().await;
            continue;
        }
        if let Some(Err(error)) = outcome {
            let may_retry = route.may_retry(error).await?;
            let mileage = &mut app.observed().mileage;
            let has_cause = match error {
                // Its predecessor has been lost.
                InvalidRecord if mileage.era > 0 => {
                    mileage.begin_again();
                    true
                }
                UnknownServerError => mileage.has_had_a_disaster,
                _ => may_retry,
            };
            require!(
                Saved,
                has_cause,
                "{} is told {error:?} without cause, of {readings:?} in {batch:?}",
                app.host
            );
        }
        identity.iter_mut().for_each(|it| it.epoch += 1);
        sequences.clear();
        route.back_off().await;
    }
    Ok(())
}

/// A run for each of some vans of one slot, which begins no later than its van's first unsaved reading. There is none once the
/// program is dismissed and all are saved.
fn next_readings(app: &App, random: &mut Random) -> Option<(usize, i32, Vec<Reading>)> {
    let (slots, mut observed) = (slots_of_vans(app), app.observed());
    let mileage = &mut observed.mileage;
    let first = match app.is_finishing() {
        true => random.any_of((0..VANS).filter(|van| mileage.acked[*van] < mileage.made[*van]))?,
        false => random.random_range(0..VANS),
    };
    let mut readings = Vec::new();
    for van in (0..VANS).filter(|van| slots[*van] == slots[first]) {
        if van != first && random.random() {
            continue;
        }
        mileage.made[van] += if app.is_finishing() { 0 } else { random.random_range(1..=3) };
        let resent = if random.chance(0.3) { random.random_range(0..=mileage.acked[van].min(5)) } else { 0 };
        let numbers = (mileage.acked[van] + 1 - resent..=mileage.made[van]).take(LONGEST_RUN);
        readings.extend(numbers.map(|number| Reading { van, number }));
    }
    Some((mileage.era, slots[first], readings))
}

fn slots_of_vans(app: &App) -> [i32; VANS] {
    let count = app.observed().slots[MILEAGE] as u32;
    let slots = Slots::new(count, Partitioner::Murmur2).expect("the topic has some");
    std::array::from_fn(|van| slots.of_key(Reading { van, number: 1 }.key().as_bytes()) as i32)
}

struct Consumer<'a> {
    route: Route<'a>,
    positions: Vec<i64>,
    trails: Vec<Trail>,
}

/// Once it is dismissed, it reads on to the end.
pub(crate) async fn read_mileage(app: &App) -> Checked {
    let (mut route, mut random) = (Route::to_topic(app, MILEAGE), ambient::generator());
    route.longer = ms(LONGEST_WAIT_MS as u64);
    let positions = list_offsets(&mut route, MILEAGE, EARLIEST).await?;
    let has_retention = app.observed().mileage.has_retention;
    let trail = |position: &i64| Trail::new(has_retention && *position > 0);
    let mut consumer = Consumer { route, trails: positions.iter().map(trail).collect(), positions };
    while !app.is_finishing() {
        consumer.fetch(random.magnitude(64, MOST_BYTES as u64) as i32).await?;
        app.pause().await;
    }
    let acked = app.observed().mileage.acked;
    let ends = list_offsets(&mut consumer.route, MILEAGE, LATEST).await?;
    while consumer.positions.iter().zip(&ends).any(|(position, end)| position < end) {
        consumer.fetch(MOST_BYTES).await?;
        app.note(format_args!("is at {:?} of {ends:?} in {MILEAGE}", consumer.positions));
    }
    let slots = slots_of_vans(app);
    (0..VANS).try_for_each(|van| {
        app.observed()
            .mileage
            .check_end(Reading { van, number: acked[van] }, &consumer.trails[slots[van] as usize])
    })
}

impl Consumer<'_> {
    async fn fetch(&mut self, max_bytes: i32) -> Checked {
        let request = fetch_request(MILEAGE, (0..).zip(self.positions.iter().copied()), max_bytes);
        let Some(response) = self.route.call(&request).await? else { return Ok(()) };
        for given in response.responses.into_iter().flat_map(|it| it.partitions) {
            let slot = given.partition_index;
            let position = self.positions[slot as usize];
            match answer(given.error_code) {
                Ok(()) => self.take(slot, batches::decode(given.records.unwrap_or_default()))?,
                Err(OffsetOutOfRange) => self.begin_again(slot).await?,
                Err(error) if self.route.may_retry(error).await? => self.route.back_off().await,
                Err(error) => broken!(
                    Checkpoints,
                    "a fetch of slot {slot} at {position} fails without cause: {error:?}"
                ),
            }
        }
        Ok(())
    }

    fn take(&mut self, slot: i32, fetched: batches::Fetched) -> Checked {
        let (position, trail) = (&mut self.positions[slot as usize], &mut self.trails[slot as usize]);
        tracing::debug!("reads {position}..{:?} of slot {slot}: {:?}", fetched.next, fetched.records);
        // A batch may begin before the offset that was asked for.
        for &(offset, id) in fetched.records.iter().filter(|(offset, _)| offset >= position) {
            let Some(id) = id else {
                broken!(Saved, "offset {offset} of slot {slot} has a value that nobody sent")
            };
            self.route.app.observed().mileage.on_read(slot, offset, Reading::of(id), trail)?;
        }
        *position = fetched.next.unwrap_or(*position);
        Ok(())
    }

    /// Only retention puts an offset out of range.
    async fn begin_again(&mut self, slot: i32) -> Checked {
        let (position, has_retention) =
            (self.positions[slot as usize], self.route.app.observed().mileage.has_retention);
        require!(Checkpoints, has_retention, "offset {position} of slot {slot} is called out of range");
        marks::reached("sim: retention overtook a Kafka consumer of numbered readings");
        self.positions[slot as usize] =
            list_offsets(&mut self.route, MILEAGE, EARLIEST).await?[slot as usize];
        self.trails[slot as usize] = Trail::new(true);
        Ok(())
    }
}
