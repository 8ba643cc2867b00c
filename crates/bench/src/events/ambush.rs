//! Catches a parent's leader inside a reshard, which lasts only milliseconds.
//!
//! The leader logs each step. We follow every node's log, wait a random part of a reshard's length after
//! one begins, and freeze its leader. Then its log shows for certain how far it had got. If it had
//! finished, it is woken at once and we wait for the next.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::Rng;
use tidelog_local::Signal;
use tidelog_protocol::Random;
use tokio::task::block_in_place;

use super::Director;
use crate::clock::{MILLISECOND, Micros};

const POLL: Duration = Duration::from_micros(100);
/// Time for a signal to stop all of a process's threads.
const FREEZING: Duration = Duration::from_millis(1);
/// The steps after which no write depends on the parent's leader any more.
const LAST_STEPS: [&str; 2] = ["opened", "aborted"];

#[derive(Debug)]
pub struct Lookout {
    /// A guess at how long a reshard takes. It shrinks after a miss and grows after a hit.
    length: Micros,
}

impl Default for Lookout {
    fn default() -> Self {
        Self { length: 10 * MILLISECOND }
    }
}

#[derive(Debug, PartialEq)]
struct Step {
    intent: String,
    partition: String,
    name: String,
}

/// The end of a node's log.
struct Tail {
    node: usize,
    file: BufReader<File>,
    line: Vec<u8>,
}

impl Director {
    /// Gives the leader, frozen, and where it was caught.
    pub(super) async fn ambush(&self, random: &mut Random) -> Result<(usize, String)> {
        let mut lookout = self.ambushes.lock().await;
        block_in_place(|| {
            let (nodes, clock) = (&self.stage.nodes, self.stage.clock);
            let follow = |node| Tail::open(node, File::open(nodes.spec(node).log_path())?);
            let mut tails = (0..nodes.addresses().len()).map(follow).collect::<Result<Vec<_>>>()?;
            while clock.now() < self.stage.timetable().end() {
                let begun =
                    |tail: &mut Tail| Some((tail.node, tail.steps().filter(|s| s.name == "begun").last()?));
                let Some((node, begun)) = tails.iter_mut().find_map(begun) else {
                    sleep(POLL);
                    continue;
                };
                let delay = random.random_range(0..lookout.length);
                let (strike_at, mut reached) = (clock.now() + delay, begun.name.clone());
                let mut catch_up = || {
                    let steps = tails[node].steps().filter(|step| step.intent == begun.intent);
                    reached = steps.last().map_or(reached.clone(), |step| step.name);
                    (!LAST_STEPS.contains(&&*reached)).then(|| reached.clone())
                };
                sleep(Duration::from_micros(strike_at.saturating_sub(clock.now())));
                // A reshard that is plainly over is no reason to freeze anybody.
                if catch_up().is_some() {
                    nodes.signal(&[node], Signal::STOP)?;
                    sleep(FREEZING);
                    if let Some(step) = catch_up() {
                        lookout.length += lookout.length / 2;
                        return Ok((
                            node,
                            format!("in the reshard of partition {}, at `{step}`", begun.partition),
                        ));
                    }
                    nodes.signal(&[node], Signal::CONT)?;
                }
                lookout.length = delay.max(MILLISECOND);
            }
            bail!("it found no target: no reshard could be caught before the phases ended")
        })
    }
}

impl Tail {
    fn open(node: usize, mut file: File) -> Result<Self> {
        file.seek(SeekFrom::End(0))?;
        Ok(Self { node, file: BufReader::new(file), line: Vec::new() })
    }

    /// The steps that have been logged since the last call.
    fn steps(&mut self) -> impl Iterator<Item = Step> {
        let lines = std::iter::from_fn(|| {
            self.file.read_until(b'\n', &mut self.line).ok()?;
            self.line.ends_with(b"\n").then(|| std::mem::take(&mut self.line))
        });
        lines.filter_map(|line| Step::parse(&String::from_utf8_lossy(&line)))
    }
}

impl Step {
    fn parse(line: &str) -> Option<Self> {
        let (_, fields) = line.split_once(" reshard ")?;
        let field =
            |name| fields.split_whitespace().find_map(|word| word.strip_prefix(name)).map(String::from);
        Some(Self { intent: field("intent=")?, partition: field("partition=")?, name: field("step=")? })
    }
}
