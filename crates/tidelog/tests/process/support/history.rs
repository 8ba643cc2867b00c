//! Everything that clients sent and got back, and the promises that it is held against.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidelog_protocol::{HashFunction, HashRange};

/// All producers share these keys.
pub const KEYS: usize = 64;

pub fn key_of(line: usize) -> String {
    format!("van-{}", line % KEYS)
}

pub fn value_of(producer: usize, line: usize) -> String {
    format!("{producer} {line} {:x<180}", "")
}

/// One line of one producer.
#[derive(Clone, Debug)]
pub struct Sent {
    pub at: Instant,
    pub answered_at: Instant,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Saved { partition: u64, offset: Option<u64> },
    Refused,
    Unknown,
}

impl From<&Value> for Answer {
    fn from(answer: &Value) -> Self {
        match answer["outcome"].as_str() {
            Some("saved") => {
                Self::Saved { partition: number(&answer["partition"]), offset: answer["offset"].as_u64() }
            }
            Some("refused") => Self::Refused,
            Some("unknown") => Self::Unknown,
            _ => panic!("{answer} has no outcome"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Read {
    producer: usize,
    line: usize,
    partition: u64,
    offset: u64,
}

#[derive(Clone, Debug)]
struct Partition {
    hashes: HashRange,
    offsets: Range<u64>,
    is_open: bool,
    parents: Vec<u64>,
    children: Vec<u64>,
}

type ByKey = BTreeMap<String, Vec<Read>>;

#[derive(Clone, Debug)]
pub struct History {
    sent: Vec<Vec<Sent>>,
    /// Read from the start, when all was over.
    log: ByKey,
    /// Read meanwhile, across crashes of the consumer.
    live: ByKey,
    partitions: BTreeMap<u64, Partition>,
}

impl History {
    pub fn new(sent: Vec<Vec<Sent>>, log: &[Value], live: &[Value], lineage: &Value) -> Self {
        let partitions = lineage["partitions"].as_array().unwrap().iter().map(partition).collect();
        Self { sent, log: by_key(log), live: by_key(live), partitions }
    }

    pub fn check(&self) -> Result<()> {
        self.saved_once().context("P1")?;
        self.log.values().try_for_each(|reads| self.in_order(reads)).context("P2")?;
        self.within_partitions().context("P3")?;
        ensure!(self.live == self.log, "P5: the live consumer did not read just what is in the log");
        self.one_generation_is_open().context("S1")
    }

    fn saved_once(&self) -> Result<()> {
        let mut stored = BTreeMap::new();
        for read in self.log.values().flatten() {
            ensure!(stored.insert((read.producer, read.line), read).is_none(), "{read:?} is stored twice");
        }
        for (producer, lines) in self.sent.iter().enumerate() {
            for (line, Sent { answer, .. }) in lines.iter().enumerate() {
                let read = stored.remove(&(producer, line));
                let is_true = match *answer {
                    Answer::Saved { partition, offset } => read.is_some_and(|read| {
                        read.partition == partition && offset.is_none_or(|at| at == read.offset)
                    }),
                    Answer::Refused => read.is_none(),
                    Answer::Unknown => true,
                };
                ensure!(
                    is_true,
                    "line {line} of producer {producer} was answered {answer:?}, but the log has {read:?}"
                );
            }
        }
        ensure!(stored.is_empty(), "nobody sent {stored:?}");
        Ok(())
    }

    /// One key's records.
    fn in_order(&self, reads: &[Read]) -> Result<()> {
        ensure!(reads.is_sorted_by(|a, b| a.offset < b.offset), "a key's offsets do not rise");
        let (mut last_lines, mut latest_start) = (BTreeMap::new(), None);
        for read in reads {
            ensure!(last_lines.insert(read.producer, read.line) < Some(read.line), "{read:?} was overtaken");
            let sent = &self.sent[read.producer][read.line];
            let was_saved_first = sent.answer != Answer::Unknown && Some(sent.answered_at) < latest_start;
            ensure!(!was_saved_first, "{read:?} follows a write that began after it was acknowledged");
            latest_start = latest_start.max(Some(sent.at));
        }
        Ok(())
    }

    fn within_partitions(&self) -> Result<()> {
        let mut counts = BTreeMap::<u64, u64>::new();
        for read in self.log.values().flatten() {
            let Partition { hashes, offsets, .. } = &self.partitions[&read.partition];
            ensure!(
                hashes.contains(HashFunction::Xxh3.hash(key_of(read.line).as_bytes())),
                "{read:?} is misrouted"
            );
            ensure!(offsets.contains(&read.offset), "{read:?} lies outside {offsets:?}");
            *counts.entry(read.partition).or_default() += 1;
        }
        for (id, Partition { offsets, .. }) in
            self.partitions.iter().filter(|(_, partition)| !partition.is_open)
        {
            let count = counts.get(id).copied().unwrap_or(0);
            ensure!(
                count == offsets.end - offsets.start,
                "partition {id} gave {count} records for {offsets:?}"
            );
        }
        Ok(())
    }

    fn one_generation_is_open(&self) -> Result<()> {
        for (id, partition) in &self.partitions {
            ensure!(partition.is_open == partition.children.is_empty(), "partition {id} is {partition:?}");
            let start = partition.parents.iter().map(|parent| self.partitions[parent].offsets.end).max();
            ensure!(
                partition.offsets.start == start.unwrap_or(0),
                "partition {id} does not follow its parents"
            );
        }
        let mut open: Vec<_> = self.partitions.values().filter(|it| it.is_open).map(|it| it.hashes).collect();
        open.sort();
        let whole = open[1..].iter().try_fold(open[0], |left, &right| left.join(right));
        ensure!(whole == Some(HashRange::ALL), "{open:?} do not tile the hash space");
        Ok(())
    }
}

fn by_key(lines: &[Value]) -> ByKey {
    let mut by_key = ByKey::new();
    for record in lines.iter().filter(|line| line["checkpoint"].is_null()) {
        let mut words = record["value"].as_str().unwrap().split(' ').map(|word| word.parse().unwrap());
        let (producer, line) = (words.next().unwrap(), words.next().unwrap());
        assert!(
            record["key"] == key_of(line) && record["value"] == value_of(producer, line),
            "{record} is corrupt"
        );
        let read = Read {
            producer,
            line,
            partition: number(&record["partition"]),
            offset: number(&record["offset"]),
        };
        by_key.entry(key_of(line)).or_default().push(read);
    }
    by_key
}

fn partition(json: &Value) -> (u64, Partition) {
    let hash = |name: &str| json[name].as_str().unwrap().parse().unwrap();
    let ids = |name: &str| json[name].as_array().unwrap().iter().map(number).collect();
    let partition = Partition {
        hashes: HashRange::new(hash("first_hash"), hash("last_hash")).unwrap(),
        offsets: number(&json["start_offset"])..json["end_offset"].as_u64().unwrap_or(u64::MAX),
        is_open: json["state"] == "open",
        parents: ids("parents"),
        children: ids("children"),
    };
    (number(&json["id"]), partition)
}

fn number(json: &Value) -> u64 {
    json.as_u64().unwrap()
}

#[test]
fn each_check_can_fail() {
    let start = Instant::now();
    let sent = |n: u64, answer| {
        let at = start + std::time::Duration::from_secs(n);
        vec![Sent { at, answered_at: at, answer }]
    };
    let saved = |partition| Answer::Saved { partition, offset: None };
    let reads = [0, 1].map(|n| Read { producer: n as usize, line: 0, partition: n + 1, offset: n });
    let log = ByKey::from([(key_of(0), reads.to_vec())]);
    let parent = Partition {
        hashes: HashRange::ALL,
        offsets: 0..1,
        is_open: false,
        parents: vec![],
        children: vec![2],
    };
    let child =
        Partition { offsets: 1..u64::MAX, is_open: true, parents: vec![1], children: vec![], ..parent };
    let partitions = [(1, parent), (2, child)].into();
    let good =
        History { sent: vec![sent(1, saved(1)), sent(2, saved(2))], live: log.clone(), log, partitions };
    good.check().unwrap();

    let breaks = |promise: &str, spoil: &dyn Fn(&mut History)| {
        let mut history = good.clone();
        spoil(&mut history);
        assert!(history.check().unwrap_err().to_string().starts_with(promise));
    };
    breaks("P1", &|history| history.log.clear());
    breaks("P1", &|history| _ = history.log.insert("again".into(), reads.to_vec()));
    breaks("P1", &|history| history.sent[0] = sent(1, Answer::Refused));
    breaks("P2", &|history| history.log.values_mut().for_each(|reads| reads.reverse()));
    breaks("P2", &|history| history.sent[1] = sent(0, saved(2)));
    breaks("P3", &|history| history.partitions.get_mut(&1).unwrap().offsets = 0..0);
    breaks("P5", &|history| history.live.clear());
    breaks("S1", &|history| history.partitions.get_mut(&1).unwrap().is_open = true);
}
