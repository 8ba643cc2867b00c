//! Kinesis's producers and consumers, which make each attempt at any node, as they would behind a load balancer.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rand::Rng;
use serde_json::{Value, json};
use tidelog_client::ambient;
use tidelog_protocol::marks;
use tokio::time::{Instant, sleep};

use super::http::{Request, Response};
use super::{App, DELIVERIES, Mishap, Socket};
use crate::check::apps::shards::{Place, Progress};
use crate::dice::{Dice, ms};
use crate::{Checked, Host, broken, require};

const THROTTLED: &str = "ProvisionedThroughputExceededException";
const IN_DOUBT: &str = "InternalFailure";
const KEYS: u32 = 4;

/// Makes up to so many attempts, and gives the last one's answer if it had one.
async fn call(app: &App, operation: &str, body: Value, attempts: u32) -> Option<Response> {
    let invocation = format!("{:032x}", ambient::random::<u128>());
    let mut request = Request { operation: operation.into(), invocation, attempt: 0, body };
    loop {
        request.attempt += 1;
        let Some(Host::Node(node)) = Host::at(&app.any_node()) else {
            unreachable!("it is given only nodes")
        };
        app.note(format_args!(
            "attempt {} at {operation} through n{node}: {}",
            request.attempt, request.body
        ));
        let mut socket = Socket::dial(app, &Host::Http(node).address());
        socket.send(app, request.encode(), Mishap::ANY);
        let response = socket.receive(Instant::now() + app.timeout()).await.map(|it| Response::decode(&it));
        drop(socket);
        tracing::debug!("{response:?}");
        let is_final = response.as_ref().is_some_and(|it| it.status < 500 && it.body["__type"] != THROTTLED);
        if is_final || request.attempt == attempts {
            return response;
        }
        sleep(ambient::generator().span(ms(5), ms(200))).await;
    }
}

/// Asks until it is answered.
async fn demand(app: &App, operation: &str, body: Value) -> Checked<Value> {
    match call(app, operation, body, u32::MAX).await {
        Some(Response { status: 200, body }) => Ok(body),
        other => broken!(Sanity, "{} is answered {other:?} to {operation}", app.host),
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub(super) async fn produce(app: &App) -> Checked {
    let mut random = ambient::generator();
    let first_key = random.random::<u32>() / 2;
    while !app.is_finishing() {
        let count = random.magnitude(1, 12);
        let keys = Vec::from_iter((0..count).map(|_| first_key + random.random_range(0..KEYS)));
        let ids = Vec::from_iter(keys.iter().map(|key| app.observed().shards.new_record(*key)));
        let entry = |(key, id): (&u32, &usize)| json!({ "PartitionKey": key.to_string(), "Data": BASE64_STANDARD.encode(tidelog_check::value_of(&[*id as u32], 0)) });
        let mut entries = Vec::from_iter(keys.iter().zip(&ids).map(entry));
        let (operation, mut body) = match count {
            1 => ("PutRecord", entries.remove(0)),
            _ => ("PutRecords", json!({ "Records": entries })),
        };
        body["StreamName"] = DELIVERIES.into();
        if let Some(Response { body, .. }) = call(app, operation, body, random.one_of([1, 3, 10])).await {
            for (at, id) in ids.into_iter().enumerate() {
                on_result(app, id, body["Records"].get(at).unwrap_or(&body))?;
            }
        }
        app.pause().await;
    }
    Ok(())
}

fn on_result(app: &App, id: usize, result: &Value) -> Checked {
    let shards = &mut app.observed().shards;
    match result["ErrorCode"].as_str().or(result["__type"].as_str()) {
        None => shards
            .on_saved(id, Place { shard: text(&result["ShardId"]), number: text(&result["SequenceNumber"]) }),
        Some(THROTTLED) => shards.on_refused(id),
        Some(IN_DOUBT | "ServiceUnavailable") => {
            marks::reached("sim: a Kinesis record failed in doubt");
            Ok(())
        }
        Some(_) => broken!(Saved, "record {id} failed without cause: {result}"),
    }
}

/// The values in each of a stream's shards, which it reads `limit` offsets at a time.
pub(super) async fn read_every_shard(app: &App, stream: &str, limit: u64) -> Checked<Vec<Vec<Vec<u8>>>> {
    let (mut shards, mut listing) = (Vec::new(), json!({ "StreamName": stream }));
    while !listing.is_null() {
        let listed = demand(app, "ListShards", listing).await?;
        for shard in list(&listed["Shards"]) {
            let from = json!({ "StreamName": stream, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON" });
            let (mut iterator, mut values) =
                (demand(app, "GetShardIterator", from).await?["ShardIterator"].take(), Vec::new());
            while !iterator.is_null() {
                let mut page =
                    demand(app, "GetRecords", json!({ "ShardIterator": iterator, "Limit": limit })).await?;
                values.extend(
                    list(&page["Records"]).iter().flat_map(|it| BASE64_STANDARD.decode(text(&it["Data"]))),
                );
                iterator = if page["MillisBehindLatest"] == 0 {
                    Value::Null
                } else {
                    page["NextShardIterator"].take()
                };
            }
            shards.push(values);
        }
        listing = listed.get("NextToken").map_or(Value::Null, |token| json!({ "NextToken": token }));
    }
    Ok(shards)
}

/// Where a consumer is in a shard.
#[derive(Default)]
struct Cursor {
    parents: Vec<String>,
    last_number: Option<String>,
    iterator: Option<String>,
}

pub(super) async fn consume(app: &App) -> Checked {
    let (mut open, mut progress) = (BTreeMap::<String, Cursor>::new(), Progress::default());
    let (mut finished, mut random) = (BTreeSet::new(), ambient::generator());
    let mut listing = json!({ "StreamName": DELIVERIES });
    while !listing.is_null() {
        let page = demand(app, "ListShards", listing).await?;
        for shard in list(&page["Shards"]) {
            let parents = ["ParentShardId", "AdjacentParentShardId"].map(|it| shard.get(it).map(text));
            let parents = parents.into_iter().flatten().collect();
            open.insert(text(&shard["ShardId"]), Cursor { parents, ..Cursor::default() });
        }
        listing = page.get("NextToken").map_or(Value::Null, |token| json!({ "NextToken": token }));
    }
    loop {
        let (is_last_round, mut has_caught_up) = (app.is_finishing(), true);
        let saved = app.observed().shards.count_saved();
        let is_ready = |it: &Cursor| it.parents.iter().all(|parent| finished.contains(parent));
        let ready = Vec::from_iter(open.iter().filter(|(_, it)| is_ready(it)).map(|(id, _)| id.clone()));
        for shard in ready {
            let cursor = open.get_mut(&shard).expect("it is open");
            cursor.iterator.take_if(|_| random.chance(0.1));
            let limit = if is_last_round { 10_000 } else { random.magnitude(1, 1000) };
            let page = read(app, &shard, cursor, limit, &mut progress).await?;
            has_caught_up &= page["MillisBehindLatest"] == 0 && cursor.iterator.is_some();
            if cursor.iterator.is_none() {
                require!(Sealed, !list(&page["ChildShards"]).is_empty(), "{shard} ends without children");
                for child in
                    list(&page["ChildShards"]).iter().filter(|it| !finished.contains(&text(&it["ShardId"])))
                {
                    let parents = list(&child["ParentShards"]).iter().map(text).collect();
                    open.entry(text(&child["ShardId"])).or_insert(Cursor { parents, ..Cursor::default() });
                }
                open.remove(&shard);
                finished.insert(shard);
            }
        }
        if has_caught_up && is_last_round {
            return app.observed().shards.check_whole(&progress, saved);
        } else if has_caught_up {
            app.pause().await;
        }
    }
}

async fn read(
    app: &App,
    shard: &str,
    cursor: &mut Cursor,
    limit: u64,
    progress: &mut Progress,
) -> Checked<Value> {
    let iterator = match cursor.iterator.take() {
        Some(iterator) => iterator,
        None => {
            let mut body =
                json!({ "StreamName": DELIVERIES, "ShardId": shard, "ShardIteratorType": "TRIM_HORIZON" });
            if let Some(number) = &cursor.last_number {
                body["ShardIteratorType"] = "AFTER_SEQUENCE_NUMBER".into();
                body["StartingSequenceNumber"] = number.as_str().into();
            }
            text(&demand(app, "GetShardIterator", body).await?["ShardIterator"])
        }
    };
    let owed = app.observed().shards.last_saved_in(shard);
    let page = demand(app, "GetRecords", json!({ "ShardIterator": iterator, "Limit": limit })).await?;
    for record in list(&page["Records"]) {
        let data = BASE64_STANDARD.decode(text(&record["Data"])).unwrap_or_default();
        let Some(id) = tidelog_check::numbers_of(&data).map(|[id]| id as usize) else {
            broken!(Saved, "nobody sent {record}")
        };
        let number = cursor.last_number.insert(text(&record["SequenceNumber"])).clone();
        app.observed().shards.on_read(id, Place { shard: shard.into(), number }, progress)?;
    }
    cursor.iterator = page["NextShardIterator"].as_str().map(String::from);
    let is_short = page["MillisBehindLatest"] == 0 && owed.is_some_and(|id| !progress.has(id));
    require!(
        Checkpoints,
        !is_short,
        "{} is told that it is not behind in {shard}, and lacks {owed:?}",
        app.host
    );
    Ok(page)
}
