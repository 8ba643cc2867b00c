//! Demands that native, Kafka and Kinesis readers get the same records of [`INVOICES`] from every offset.
//!
//! While others' transactions fill the topic, it adds resends and reshards. Once it is dismissed, it reads.

use std::collections::BTreeMap;

use rand::Rng;
use tidelog_client::{Client, Error, ReaderOptions, Start, Write, ambient};
use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Checkpoint, HashRange, KeyHash, Offset, PartitionId, RangeMap, marks};

use super::{App, INVOICES, kafka, kinesis};
use crate::dice::Dice;
use crate::{Checked, broken, require};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Given {
    partition: PartitionId,
    offset: Offset,
    hash: KeyHash,
    slot_offset: i64,
    value: Vec<u8>,
}

pub(super) async fn compare(app: &App) -> Checked {
    let client = Client::new(app.any_node().as_str()).expect("it is an address");
    let readings = sound(disturb(app, &client).await)?;
    let admin = client.admin();
    let topic = sound(admin.stream(INVOICES).await)?;
    let slots = topic.hash.slots().expect("it is a topic");
    let from = |range, offset| Checkpoint::of(topic.id, range, &RangeMap::filled(offset));
    let log = sound(read(&client, from(HashRange::ALL, 0)).await)?;

    let (transacted, numbered): (Vec<_>, Vec<_>) =
        log.iter().partition(|it| kafka::id_of(&it.value).is_some());
    require!(Resent, numbered.len() as u64 == readings, "{readings} readings are given as {numbered:?}");
    let mut ids = Vec::from_iter(transacted.iter().filter_map(|it| kafka::id_of(&it.value)));
    ids.sort_unstable();
    let committed = app.observed().that_count();
    require!(Saved, ids == committed, "{ids:?} are given, and {committed:?} have committed");

    let mut random = ambient::generator();
    for offset in 0..=log.iter().map(|it| it.offset).max().unwrap_or(0) {
        // A part of a slot need not have its markers.
        let last = KeyHash(if random.random() { u64::MAX } else { random.random() });
        let range =
            HashRange::new(KeyHash(random.random_range(0..=last.0 / 2)), last).expect("they are in order");
        let owed = Vec::from_iter(log.iter().filter(|it| it.offset >= offset && range.contains(it.hash)));
        // Some partitions may end below the offset.
        let mut start = from(range, offset);
        for it in sound(admin.describe(INVOICES, false).await)?.partitions.iter().map(|it| &it.partition) {
            let end = log.iter().filter(|given| it.range.contains(given.hash)).map(|it| it.offset + 1).max();
            start.next.update(it.range, |next| *next = end.unwrap_or(0).min(*next));
        }
        let given = sound(read(&client, start).await)?;
        require!(
            Checkpoints,
            given.iter().eq(owed.clone()),
            "from {offset} in {range}: {given:?}, not {owed:?}"
        );
    }

    for slot in 0..slots.count() {
        let own = log.iter().filter(|it| slots.of_hash(it.hash) == slot);
        let owed = BTreeMap::from_iter(own.map(|it| (it.slot_offset, kafka::id_of(&it.value))));
        kafka::read_from_every_offset(app, (INVOICES, slot as i32), &owed).await?;
    }

    for limit in [1, random.magnitude(2, 20), 10_000] {
        let mut shards = kinesis::read_every_shard(app, INVOICES, limit).await?;
        let owed = log.chunk_by(|a, b| a.partition == b.partition);
        let mut owed = Vec::from_iter(owed.map(|all| Vec::from_iter(all.iter().map(|it| it.value.clone()))));
        shards.retain(|it| !it.is_empty());
        [&mut shards, &mut owed].into_iter().for_each(|it| it.sort());
        require!(Checkpoints, shards == owed, "Kinesis gives {shards:?}, and not {owed:?}");
    }
    marks::reached("sim: all readers were compared");
    Ok(())
}

/// Returns how many readings it has had delivered.
async fn disturb(app: &App, client: &Client) -> Result<u64, Error> {
    let (producer, admin, mut random) =
        (client.producer(INVOICES).await?, client.admin(), ambient::generator());
    let mut last = 0;
    while !app.is_finishing() {
        last += 1;
        // A repeat of the last leaves a hole, and an earlier one is kept.
        for key_seq in [last, random.random_range(1..=last)] {
            producer.send(Write::new("van", &format!("reading {key_seq}")).key_seq(key_seq)).await.await;
        }
        if random.chance(0.2) {
            let open = admin.routes_afresh(INVOICES).await?.1.partitions;
            let (one, other) = (random.one_of(open.iter()).1, random.one_of(open.iter()).1);
            let reshard =
                random.one_of([Reshard::Roll(one), Reshard::Split(one, None), Reshard::Merge(one, other)]);
            // Not every one is possible.
            _ = admin.reshard(INVOICES, reshard).await;
        }
        app.pause().await;
    }
    Ok(last)
}

async fn read(client: &Client, from: Checkpoint) -> Result<Vec<Given>, Error> {
    let (range, start) = (from.range, Start::Checkpoint(from));
    let options = ReaderOptions { range, start, until_end: true, ..ReaderOptions::default() };
    let (mut reader, mut given) = (client.reader(INVOICES, options).await?, Vec::new());
    while let Some(records) = reader.next().await? {
        given.extend(records.iter().map(|saved| Given {
            partition: records.partition(),
            offset: saved.offset,
            hash: saved.record.hash,
            slot_offset: saved.record.slot_offset.map_or(-1, u64::cast_signed),
            value: saved.record.value.to_vec(),
        }));
    }
    given.sort();
    Ok(given)
}

fn sound<T>(result: Result<T, Error>) -> Checked<T> {
    match result {
        Ok(it) => Ok(it),
        Err(error) => broken!(Sanity, "a native call fails without cause: {error}"),
    }
}
