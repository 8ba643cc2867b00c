//! Catches a parent's leader inside a reshard, which lasts only milliseconds.
//!
//! The leader logs each step. We follow every node's log, wait for a random step and a random
//! moment more, and freeze the leader. Then its log shows for certain how far it had got. If it had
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

use super::Scheduler;

const POLL: Duration = Duration::from_micros(100);
/// Time for a signal to stop all of a process's threads.
const FREEZING: Duration = Duration::from_millis(1);
/// Most of a reshard is preparation, while writes go on. Drawing a step first, and then a moment, gives the
/// short and dangerous ones their share.
const CUES: [&[&str]; 3] = [&["begun"], &["freezing", "sealing"], &["sealed"]];
/// About one commit.
const STEP_LENGTH: Duration = Duration::from_millis(1);
/// The steps after which no write depends on the parent's leader any more.
const LAST_STEPS: [&str; 2] = ["opened", "aborted"];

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

impl Scheduler {
    /// Gives the leader, frozen, and where it was caught.
    pub(super) async fn ambush(&self, random: &mut Random) -> Result<(usize, String)> {
        let _turn = self.ambushing.lock().await;
        block_in_place(|| {
            let (nodes, clock) = (&self.stage.nodes, self.stage.clock);
            let follow = |node| Tail::open(node, File::open(nodes.spec(node).log_path())?);
            let mut tails = (0..nodes.addresses().len()).map(follow).collect::<Result<Vec<_>>>()?;
            let mut cue = random.random_range(0..CUES.len());
            while clock.now() < self.stage.timetable().end() {
                let is_cue = |step: &Step| CUES[cue].contains(&&*step.name);
                let cued =
                    tails.iter_mut().find_map(|tail| Some((tail.node, tail.steps().filter(is_cue).last()?)));
                let Some((node, step)) = cued else {
                    sleep(POLL);
                    continue;
                };
                sleep(STEP_LENGTH.mul_f32(random.random()));
                if let Some(Step { partition, name, .. }) = self.pounce(&mut tails[node], step)? {
                    return Ok((node, format!("in the reshard of partition {partition}, at `{name}`")));
                }
                // An earlier step leaves more time.
                cue = cue.saturating_sub(1);
            }
            bail!("it found no target: no reshard could be caught before the phases ended")
        })
    }

    /// Freezes the node and gives the step that it is at, unless its reshard is over.
    fn pounce(&self, tail: &mut Tail, seen: Step) -> Result<Option<Step>> {
        let Some(seen) = tail.follow(seen) else { return Ok(None) };
        self.stage.nodes.signal(&[tail.node], Signal::STOP)?;
        sleep(FREEZING);
        let caught = tail.follow(seen);
        if caught.is_none() {
            self.stage.nodes.signal(&[tail.node], Signal::CONT)?;
        }
        Ok(caught)
    }
}

impl Tail {
    fn open(node: usize, mut file: File) -> Result<Self> {
        file.seek(SeekFrom::End(0))?;
        Ok(Self { node, file: BufReader::new(file), line: Vec::new() })
    }

    /// The latest step of the reshard that `seen` is of, unless it is over.
    fn follow(&mut self, seen: Step) -> Option<Step> {
        let latest = self.steps().filter(|step| step.intent == seen.intent).last().unwrap_or(seen);
        (!LAST_STEPS.contains(&&*latest.name)).then_some(latest)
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
