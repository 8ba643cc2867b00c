//! A member commits a line only once its reader has taken it. A pipe holds hundreds, and they are lost if the reader dies.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tidelog_client::GroupMember;
use tidelog_protocol::{Checkpoint, Offset};
use tokio::time::{Instant, sleep};

use crate::interrupt::Interrupt;
use crate::output;
use crate::printer::Printer;

/// How often the pipe is looked at while it has lines.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// After a signal, how long its reader gets to empty it before the lines are taken back.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same for lines that cannot be. Leaving the group needs the rest of the signal's grace.
const LAST_CHANCE: Duration = Duration::from_secs(6);

/// The batches that have been printed and not committed.
#[derive(Debug, Default)]
pub struct Unread(VecDeque<Batch>);

/// Records of one partition.
#[derive(Debug)]
pub struct Batch {
    /// Where each begins in the output, and its offset.
    pub starts: Vec<(u64, Offset)>,
    /// Where the last ends.
    pub end: u64,
    /// The member's places without them, and with them.
    pub before: Vec<Checkpoint>,
    pub after: Vec<Checkpoint>,
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, batch: Batch) {
        self.0.push_back(batch);
    }

    pub fn commit_taken(&mut self, member: &mut GroupMember, printer: &Printer) -> io::Result<()> {
        self.commit_batches(printer.taken()?, member);
        Ok(())
    }

    /// Before hashes go to another member, which would print again whatever is not committed. It waits for the reader to
    /// take the rest, as it would for room in a full pipe. It gives false if the reader goes instead, or a signal ends the wait.
    pub async fn hand_over(
        &mut self,
        interrupt: &Interrupt,
        member: &mut GroupMember,
        printer: &mut Printer,
    ) -> io::Result<bool> {
        let mut interrupted_at = None;
        while !self.is_empty() {
            if interrupted_at.is_none() && interrupt.is_raised() {
                interrupted_at = Some(Instant::now());
                printer.make_room();
            }
            let waited = interrupted_at.map_or(Duration::ZERO, |at| at.elapsed());
            let is_deserted = printer.is_deserted();
            if waited >= PATIENCE && !is_deserted {
                printer.take_back();
            }
            // A reader that has gone has not finished the line that it began.
            let taken = if is_deserted { printer.taken()? } else { printer.lines_taken()? };
            self.commit_batches(taken, member);
            if is_deserted || taken == printer.written() || waited >= LAST_CHANCE {
                self.commit_lines(taken, member);
                if !is_deserted && taken < printer.written() {
                    output::note(
                        "some lines are still in the pipe, and not committed: they will be printed again",
                    );
                }
                break;
            }
            sleep(LOOK_INTERVAL).await;
        }
        Ok(std::mem::take(&mut self.0).is_empty())
    }

    fn commit_batches(&mut self, taken: u64, member: &mut GroupMember) {
        while let Some(batch) = self.0.pop_front_if(|batch| batch.end <= taken) {
            batch.after.iter().for_each(|place| member.done_with(place));
        }
    }

    /// As far as whole lines of the first batch have been taken.
    fn commit_lines(&self, taken: u64, member: &mut GroupMember) {
        let Some(Batch { starts, before, after, .. }) = self.0.front() else { return };
        let Some((_, offset)) = starts.iter().rfind(|(at, _)| *at <= taken) else { return };
        for after in after {
            before.iter().for_each(|place| member.done_with(&place.towards(after, *offset)));
        }
    }
}
