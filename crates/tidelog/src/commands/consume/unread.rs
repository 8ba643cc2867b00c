//! A member commits a line only once its reader has taken it. A pipe holds hundreds, and they are lost if the reader dies.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tidelog_client::GroupMember;
use tidelog_protocol::Checkpoint;
use tokio::time::{Instant, sleep};

use crate::interrupt::Interrupt;
use crate::printer::Printer;

/// How often the pipe is looked at while it has lines.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// How long its reader gets to empty it, when that cannot be waited for.
const PATIENCE: Duration = Duration::from_secs(2);

/// For each batch that has been written and not committed, where it ends in the output and in the stream.
#[derive(Debug, Default)]
pub struct Unread(VecDeque<(u64, Vec<Checkpoint>)>);

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// All that has been written so far takes the member to `places`.
    pub fn on_written(&mut self, places: Vec<Checkpoint>, printer: &Printer) {
        self.0.push_back((printer.written(), places));
    }

    pub fn commit_taken(&mut self, member: &mut GroupMember, printer: &Printer) -> io::Result<()> {
        self.commit_below(printer.taken()?, member);
        Ok(())
    }

    /// Before hashes go to another member, which would print again whatever is not committed. It waits for the reader to
    /// take the rest, as it would for room in a full pipe, and gives false if the reader goes instead.
    ///
    /// The reader is trusted to take the rest only if this process must end, or if others write to the pipe, which may
    /// then never be empty.
    pub async fn hand_over(
        &mut self,
        interrupt: &Interrupt,
        member: &mut GroupMember,
        printer: &Printer,
    ) -> io::Result<bool> {
        let (mut trust_at, mut waiting) = (None, printer.waiting()?);
        loop {
            let is_deserted = printer.is_deserted();
            self.commit_taken(member, printer)?;
            let waited = std::mem::replace(&mut waiting, printer.waiting()?);
            if interrupt.is_raised() || waiting > waited {
                trust_at.get_or_insert(Instant::now() + PATIENCE);
            }
            if self.is_empty() || is_deserted {
                return Ok(self.is_empty());
            } else if trust_at.is_some_and(|at| at <= Instant::now()) {
                self.commit_below(u64::MAX, member);
            } else {
                sleep(LOOK_INTERVAL).await;
            }
        }
    }

    fn commit_below(&mut self, taken: u64, member: &mut GroupMember) {
        while let Some((_, places)) = self.0.pop_front_if(|(end, _)| *end <= taken) {
            places.iter().for_each(|place| member.done_with(place));
        }
    }
}
