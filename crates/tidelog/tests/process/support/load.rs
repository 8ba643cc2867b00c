//! Producers and a live consumer that run on the stream `s` while a test does its worst.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::ChildStdin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::history::{self, KEYS, Sent, key_of, value_of};
use super::run::parse;
use super::{Running, TestCluster, eventually};

/// The last has a deadline, so that some records end up in doubt.
const PRODUCERS: [&str; 3] = ["", "", "--deadline 0.5"];
/// Each producer writes every key this often, whether or not it gets answers.
const ROUND: Duration = Duration::from_millis(25);
/// P4.
const WRITES_RESUME_WITHIN: Duration = Duration::from_secs(5);

pub struct Load {
    producers: Vec<Producer>,
    stop: Arc<AtomicBool>,
    consumer: Running,
    /// What earlier consumers printed, up to their last checkpoints.
    consumed: Vec<Value>,
}

struct Producer {
    process: Running,
    feeder: JoinHandle<()>,
    /// The time just before each line was written.
    written: Arc<Mutex<Vec<Instant>>>,
    answers: Vec<(Instant, Value)>,
}

impl Load {
    /// Returns once records are being saved.
    pub fn start(cluster: &TestCluster) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let producers = PRODUCERS.iter().enumerate().map(|(n, flags)| {
            let mut process = cluster.tidelog(&format!("produce s --json {flags}")).spawn();
            let written = Arc::default();
            let (stdin, times, stop) = (process.stdin(), Arc::clone(&written), stop.clone());
            let feeder = std::thread::spawn(move || feed(n, stdin, &times, &stop));
            Producer { process, feeder, written, answers: Vec::new() }
        });
        let consumer = cluster.tidelog("consume s --json").spawn();
        let mut load = Self { producers: producers.collect(), stop, consumer, consumed: Vec::new() };
        load.wait_for_writes();
        load
    }

    /// Waits until each producer without a deadline has had a new record of every key saved.
    pub fn wait_for_writes(&mut self) {
        let since = Instant::now();
        for producer in &mut self.producers[..2] {
            eventually("every key is written again", || {
                producer.answers.extend(producer.process.printed());
                (producer.keys_saved_since(since) == KEYS).then_some(())
            });
        }
    }

    /// P4: the same, in the time that is promised.
    #[track_caller]
    pub fn expect_writes_to_resume(&mut self) {
        let began = Instant::now();
        self.wait_for_writes();
        assert!(began.elapsed() < WRITES_RESUME_WITHIN, "writes took {:?} to resume", began.elapsed());
    }

    /// P4: nothing that is written from now on is acknowledged.
    pub fn expect_nothing_saved_for(&mut self, time: Duration) {
        let since = Instant::now();
        std::thread::sleep(time);
        for producer in &mut self.producers {
            producer.answers.extend(producer.process.printed());
            assert_eq!(producer.keys_saved_since(since), 0);
        }
    }

    /// P5: kills the consumer, throws away what its last checkpoint does not cover, and resumes from that.
    pub fn crash_consumer(&mut self, cluster: &TestCluster) {
        self.consumer.signal(Signal::KILL);
        let flags = self.keep_up_to_last_checkpoint();
        self.consumer = cluster.tidelog(&format!("consume s --json {flags}")).spawn();
    }

    /// Stops the load, and checks all that was sent, answered and read against the promises.
    pub fn check(mut self, cluster: &TestCluster) {
        self.stop.store(true, Ordering::Relaxed);
        let sent: Vec<_> = self.producers.drain(..).map(Producer::finish).collect();
        self.consumer.signal(Signal::KILL);
        let flags = self.keep_up_to_last_checkpoint();
        cluster.expect_healthy();
        let read = |flags: &str| cluster.tidelog(&format!("consume s --json --until-end {flags}")).lines();
        self.consumed.extend(read(&flags));
        let (log, lineage) = (read(""), cluster.tidelog("stream describe s --json --lineage").json());
        history::check(&sent, &log, &self.consumed, &lineage).unwrap();
    }

    /// Takes in a dead consumer's output, and gives the flags that resume it.
    fn keep_up_to_last_checkpoint(&mut self) -> String {
        self.consumed.extend(std::iter::from_fn(|| Some(parse(&self.consumer.next_line()?.1))));
        let last = self.consumed.iter().rposition(|line| line["checkpoint"].is_string());
        self.consumed.truncate(last.map_or(0, |at| at + 1));
        self.consumed
            .last()
            .map_or(String::new(), |line| format!("--checkpoint {}", line["checkpoint"].as_str().unwrap()))
    }
}

impl Producer {
    /// Counts only lines that were written after `since`, as answers to older ones may just be late.
    fn keys_saved_since(&self, since: Instant) -> usize {
        let written = self.written.lock().unwrap();
        let recent = self.answers.iter().rev().take_while(|(at, _)| *at > since);
        let saved =
            recent.filter(|(_, answer)| answer["outcome"] == "saved").map(|(_, answer)| line_of(answer));
        saved.filter(|&line| written[line] > since).map(key_of).collect::<BTreeSet<_>>().len()
    }

    fn finish(mut self) -> Vec<Sent> {
        self.feeder.join().unwrap();
        self.answers
            .extend(std::iter::from_fn(|| self.process.next_line()).map(|(at, line)| (at, parse(&line))));
        self.process.finish().succeeded();
        self.answers.sort_by_key(|(_, answer)| line_of(answer));
        let written = self.written.lock().unwrap();
        let lines = self.answers.iter().map(|(_, answer)| line_of(answer));
        assert!(lines.eq(0..written.len()), "not every line was answered exactly once");
        let sent = |(&at, (answered_at, answer)): (_, &(_, _))| Sent {
            at,
            answered_at: *answered_at,
            answer: Value::clone(answer),
        };
        written.iter().zip(&self.answers).map(sent).collect()
    }
}

fn line_of(answer: &Value) -> usize {
    answer["line"].as_u64().unwrap() as usize
}

fn feed(producer: usize, mut stdin: ChildStdin, written: &Mutex<Vec<Instant>>, stop: &AtomicBool) {
    for first in (0..).step_by(KEYS).take_while(|_| !stop.load(Ordering::Relaxed)) {
        let line = |line| format!("{}\n", json!({"key": key_of(line), "value": value_of(producer, line)}));
        written.lock().unwrap().extend([Instant::now(); KEYS]);
        if stdin.write_all((first..first + KEYS).map(line).collect::<String>().as_bytes()).is_err() {
            return;
        }
        std::thread::sleep(ROUND);
    }
}
