//! Turns what the command line printed into a [`History`], and holds that against the promises.

use std::collections::BTreeMap;
use std::time::Instant;

use serde_json::Value;
use tidelog_check::{Answer, Checked, History, Place, Van, WriteId, broken, check_lineage, require};
use tidelog_protocol::{Ending, HashRange, Partition, PartitionId};

/// All producers share these keys.
pub const KEYS: usize = 64;

fn van_of(line: usize) -> Van {
    Van((line % KEYS) as u32)
}

pub fn key_of(line: usize) -> String {
    van_of(line).to_string()
}

pub fn value_of(producer: usize, line: usize) -> String {
    format!("{producer} {line} {:x<180}", "")
}

/// One line of one producer.
#[derive(Clone, Debug)]
pub struct Sent {
    pub at: Instant,
    pub answered_at: Instant,
    pub answer: Value,
}

/// The write that each line of each producer was.
type Ids = BTreeMap<(usize, usize), WriteId>;

/// `log` was read from the start when all was over, and `live` meanwhile, across crashes of the consumer.
pub fn check(sent: &[Vec<Sent>], log: &[Value], live: &[Value], description: &Value) -> Checked {
    let (mut history, ids) = replay(sent)?;
    let log = by_key(log, &ids)?;
    log.values().flatten().try_for_each(|(id, place)| history.on_delivery(*id, *place))?;
    history.check_nothing_is_lost(|_, _| false)?;
    history.check_order(|_| None)?;
    for (van, reads) in &log {
        let rises = reads.is_sorted_by(|(_, earlier), (_, later)| earlier.offset < later.offset);
        require!(Order, rises, "the offsets of {van} were not delivered rising");
    }
    require!(
        Checkpoints,
        by_key(live, &ids)? == log,
        "the live consumer did not read just what is in the log"
    );

    let lineage: Vec<_> = description["partitions"].as_array().unwrap().iter().map(partition).collect();
    history.check_places(|id| lineage.iter().find(|it| it.id == id))?;
    check_lineage(&lineage)?;
    history.check_offsets_are_dense(&lineage)
}

/// Takes every producer's writes and answers in the order of time.
fn replay(sent: &[Vec<Sent>]) -> Checked<(History<()>, Ids)> {
    let mut events = Vec::new();
    for (producer, lines) in sent.iter().enumerate() {
        for (line, sent) in lines.iter().enumerate() {
            events.extend([(sent.at, false, producer, line), (sent.answered_at, true, producer, line)]);
        }
    }
    events.sort_unstable();
    let (mut history, mut ids) = (History::default(), Ids::new());
    for &(at, is_answer, producer, line) in &events {
        let now = tidelog_protocol::Instant(0) + (at - events[0].0);
        if is_answer {
            history.on_answer(now, ids[&(producer, line)], answer(&sent[producer][line].answer))?;
        } else {
            ids.insert((producer, line), history.start(now, producer, van_of(line).into(), None));
        }
    }
    Ok((history, ids))
}

fn answer(json: &Value) -> Answer<()> {
    match json["outcome"].as_str() {
        Some("saved") => Answer::Saved(partition_id(&json["partition"]), json["offset"].as_u64()),
        Some("refused") => Answer::Refused(()),
        Some("unknown") => Answer::Unknown(()),
        _ => panic!("{json} has no outcome"),
    }
}

/// Each key's records, as a consumer printed them.
fn by_key(printed: &[Value], ids: &Ids) -> Checked<BTreeMap<Van, Vec<(WriteId, Place)>>> {
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    for record in printed.iter().filter(|line| line["checkpoint"].is_null()) {
        let mut words = record["value"].as_str().unwrap().split(' ').map(|word| word.parse().unwrap());
        let (producer, line) = (words.next().unwrap(), words.next().unwrap());
        let Some(id) = ids.get(&(producer, line)) else { broken!(Saved, "nobody sent {record}") };
        let is_intact = record["key"] == key_of(line) && record["value"] == value_of(producer, line);
        require!(Saved, is_intact, "{record} is corrupt");
        let (partition, offset) = (partition_id(&record["partition"]), record["offset"].as_u64().unwrap());
        by_key.entry(van_of(line)).or_default().push((*id, Place { partition, offset }));
    }
    Ok(by_key)
}

fn partition(json: &Value) -> Partition {
    let hash = |name: &str| json[name].as_str().unwrap().parse().unwrap();
    let ids = |name: &str| json[name].as_array().unwrap().iter().map(partition_id).collect();
    let (position, digest, last_saved_at, stream, replicas) = Default::default();
    let end = json["end_offset"].as_u64();
    assert_eq!(json["state"] == "open", end.is_none(), "{json}");
    Partition {
        id: partition_id(&json["id"]),
        stream,
        range: HashRange::new(hash("first_hash"), hash("last_hash")).unwrap(),
        parents: ids("parents"),
        children: ids("children"),
        replicas,
        start: json["start_offset"].as_u64().unwrap(),
        ending: end.map(|offset| Ending { offset, position, digest, bytes: 0, last_saved_at, kept_tail: 0 }),
    }
}

fn partition_id(json: &Value) -> PartitionId {
    PartitionId(json.as_u64().unwrap())
}

#[test]
fn each_check_can_fail() {
    use serde_json::json;
    use tidelog_check::Promise;

    let start = Instant::now();
    let sent = |second, outcome, partition| {
        let at = start + std::time::Duration::from_secs(second);
        vec![Sent { at, answered_at: at, answer: json!({"outcome": outcome, "partition": partition}) }]
    };
    let read = |n| json!({"key": key_of(0), "value": value_of(n, 0), "partition": n + 1, "offset": n});
    let (first, last) = (HashRange::ALL.first().to_string(), HashRange::ALL.last().to_string());
    let description = json!({"partitions": [
        {"id": 1, "first_hash": first, "last_hash": last, "state": "sealed", "parents": [], "children": [2],
         "start_offset": 0, "end_offset": 1},
        {"id": 2, "first_hash": first, "last_hash": last, "state": "open", "parents": [1], "children": [],
         "start_offset": 1},
    ]});
    type Run = ([Vec<Sent>; 2], Vec<Value>, Vec<Value>, Value);
    let good: Run = (
        [sent(1, "saved", 1), sent(2, "saved", 2)],
        vec![read(0), read(1)],
        vec![read(0), read(1)],
        description,
    );
    let broken = |spoil: &dyn Fn(&mut Run)| {
        let mut run = good.clone();
        spoil(&mut run);
        check(&run.0, &run.1, &run.2, &run.3).err().map(|violation| violation.promise)
    };
    assert_eq!(broken(&|_| ()), None);
    assert_eq!(broken(&|(_, log, ..)| log.clear()), Some(Promise::Saved));
    assert_eq!(broken(&|(_, log, ..)| log.push(read(2))), Some(Promise::Saved));
    assert_eq!(broken(&|(_, log, ..)| log[0]["key"] = "bus".into()), Some(Promise::Saved));
    assert_eq!(broken(&|(writes, ..)| writes[0] = sent(1, "refused", 1)), Some(Promise::Saved));
    assert_eq!(broken(&|(_, log, ..)| log.push(read(1))), Some(Promise::Order));
    assert_eq!(broken(&|(_, log, ..)| log.reverse()), Some(Promise::Order));
    assert_eq!(broken(&|(writes, ..)| writes[1] = sent(0, "saved", 2)), Some(Promise::Order));
    assert_eq!(broken(&|(_, _, live, _)| live.clear()), Some(Promise::Checkpoints));
    assert_eq!(broken(&|(.., it)| it["partitions"][0]["end_offset"] = 0.into()), Some(Promise::Sealed));
    assert_eq!(broken(&|(.., it)| it["partitions"][0]["children"] = json!([])), Some(Promise::Sealed));
}
