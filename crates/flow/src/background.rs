//! How fast work that can wait may go: at full speed, unless this node's writes then wait longer than they did before.
//!
//! Copies of files and reads of history may run short of the disk, the network or the processor, and commits need all three.
//! So the commits' waits are the one measure. The work's share follows them as TCP's window follows loss.

use std::time::Duration;

use tidelog_protocol::timing::POLL;

/// The usual wait is an average over about this many periods.
const AVERAGED_OVER: u32 = 16;

/// The waits of commits, with and without one kind of background work.
#[derive(Debug, Default)]
pub struct Background {
    /// What a commit waited while there was no such work, or else when the first was timed.
    usual: Option<Duration>,
    waited: Duration,
    commits: u32,
}

impl Background {
    /// A write that this node leads has waited so long for its commit.
    pub fn on_commit(&mut self, waited: Duration) {
        (self.waited, self.commits) = (self.waited + waited, self.commits + 1);
    }

    /// Ends a period, and says whether its commits were held up, if it had any. One in which the work `was_idle` shows what is usual.
    pub fn has_held_up_commits(&mut self, was_idle: bool) -> Option<bool> {
        let mean = std::mem::take(&mut self.waited).checked_div(std::mem::take(&mut self.commits))?;
        let usual = self.usual.get_or_insert(mean);
        if was_idle || mean < *usual {
            *usual = (*usual * (AVERAGED_OVER - 1) + mean) / AVERAGED_OVER;
        }
        Some(mean > *usual * 3 / 2 + POLL)
    }
}
