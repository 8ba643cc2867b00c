//! A member commits a line only once its reader has taken it. A pipe holds hundreds, and they are lost if the reader dies.
//!
//! So it commits what the reader has taken, while waiting for it to take the rest.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tidelog_client::GroupMember;
use tidelog_protocol::{Checkpoint, HashRange, Offset};
use tokio::time::{Instant, sleep, timeout};

use super::lines::Lines;
use crate::interrupt::Interrupt;
use crate::output;
use crate::printer::Printer;

/// How often the pipe is looked at while it has lines.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// After a signal, how long its reader gets to empty it before the lines are taken back, if they can be.
const PATIENCE: Duration = Duration::from_secs(2);

/// The batches that have been printed and not committed.
#[derive(Debug, Default)]
pub struct Unread(VecDeque<Batch>);

/// Records of one partition.
#[derive(Debug)]
pub struct Batch {
    pub range: HashRange,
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

    /// Commits as far as whole lines have been taken.
    pub fn commit_taken(&mut self, taken: u64, member: &mut GroupMember) {
        while let Some(batch) = self.0.pop_front_if(|batch| batch.end <= taken) {
            batch.after.iter().for_each(|place| member.done_with(place));
        }
        let Some(Batch { range, starts, before, after, .. }) = self.0.front() else { return };
        let Some((_, offset)) = starts[..starts.partition_point(|(at, _)| *at <= taken)].last() else {
            return;
        };
        for after in after {
            before.iter().for_each(|place| member.done_with(&place.towards(after, *range, *offset)));
        }
    }

    /// Writes the last batch, and gives false if a signal cuts that short.
    pub async fn flush(
        &mut self,
        interrupt: &Interrupt,
        member: &mut GroupMember,
        lines: &mut Lines,
    ) -> io::Result<bool> {
        loop {
            if let Ok(flushed) = timeout(LOOK_INTERVAL, lines.flush(interrupt)).await {
                return Ok(flushed?.is_none());
            }
            // The writing thread goes on whatever is returned here, and may yet be read.
            if let Ok(taken) = lines.printer().taken(true) {
                self.commit_taken(taken, member);
            }
            interrupt.renew_grace();
        }
    }

    /// Before hashes go to another member, which would print again whatever is not committed. It waits for the reader to
    /// take the rest, as it would for room in a full pipe. It gives false if the reader goes instead.
    pub async fn hand_over(
        &mut self,
        interrupt: &Interrupt,
        member: &mut GroupMember,
        printer: &mut Printer,
    ) -> io::Result<bool> {
        let (mut interrupted_at, mut has_said_so) = (None, false);
        loop {
            let is_overdue = interrupt.is_raised()
                && interrupted_at.get_or_insert_with(Instant::now).elapsed() >= PATIENCE;
            if is_overdue && !printer.is_deserted() {
                printer.take_back();
            }
            let (is_deserted, taken) = (printer.is_deserted(), printer.taken(true)?);
            self.commit_taken(taken, member);
            if is_deserted || taken == printer.written() {
                printer.hold_others(false);
                return Ok(std::mem::take(&mut self.0).is_empty());
            }
            printer.hold_others(true);
            if is_overdue && !std::mem::replace(&mut has_said_so, true) {
                output::note(
                    "waiting for the reader to take the last lines. A second signal leaves them for the next member",
                );
            }
            interrupt.renew_grace();
            sleep(LOOK_INTERVAL).await;
        }
    }
}
