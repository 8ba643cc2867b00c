//! What a node does when it finds that it has been suspended.
//!
//! The cluster may have left its history meanwhile. Or the process may have been resumed from a snapshot, after another
//! run of it has made promises. So it finds its bearings again, much as at a start. Under strict recovery it must really
//! start again, since only a new boot doubts the groups that it has yet to hear of.

use std::time::Duration;

use tidelog_protocol::net::Network;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Now, marks};

use crate::node::Node;

/// An idle node has a turn in each second.
const STRICT_SLEEP: Duration = RECENT;
/// Otherwise it takes longer than a starved node's turn, since waking costs every leadership.
const LONG_SLEEP: Duration = RECENT.saturating_mul(2);

/// Why a node with strict recovery must start again.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this process was suspended, or its clock has jumped, so it may have been resumed from a snapshot")]
pub struct Suspended {
    /// What this start was told of its disk has been saved, so the next must not be told again.
    pub has_saved_its_doubts: bool,
}

#[derive(Default)]
pub(in crate::node) struct Sleep {
    /// Opening the folder may take any time, so the first turn only sets this.
    awake_at: Option<Now>,
    has_slept: bool,
    has_saved_its_start: bool,
}

impl Sleep {
    /// A machine that is resumed may show that only in its wall clock, once that has been set.
    pub fn on_time(&mut self, now: Now, is_strict: bool) {
        let Some(before) = self.awake_at.replace(now) else { return };
        let (passed, by_the_wall) = (now.instant - before.instant, now.wall.0.saturating_sub(before.wall.0));
        self.has_slept |= match is_strict {
            true => passed.max(Duration::from_millis(by_the_wall)) >= STRICT_SLEEP,
            false => passed >= LONG_SLEEP,
        };
    }
}

impl Node {
    /// Look after each turn. If it was, the process must start again, and does nothing until then.
    pub fn suspended(&self) -> Option<Suspended> {
        (self.config.strict_recovery && self.recovery.sleep.has_slept)
            .then_some(Suspended { has_saved_its_doubts: self.recovery.sleep.has_saved_its_start })
    }

    /// Call this before anything that has arrived is acted on.
    pub(in crate::node) fn wake(&mut self, net: &mut dyn Network) {
        self.recovery.sleep.has_saved_its_start |= self.cx.suspicion.may_speak(&self.cx.store);
        if self.config.strict_recovery || !std::mem::take(&mut self.recovery.sleep.has_slept) {
            return;
        }
        if self.cx.is_stopping || self.map().bootstrap().is_none() {
            return;
        }
        marks::reached("a node woke from a long sleep");
        tracing::info!("this process was suspended: hearing the others before going on");
        // What waits in the connections was sent before, and says nothing of their senders' maps now.
        self.cx.peers.hang_up(net);
        self.recovery.roll_call.begin_again(self.map.map(), self.cx.me);
        self.cx.suspicion.misgivings.awaits_roll_call = !self.recovery.roll_call.is_over();
        let now = self.cx.now.instant;
        self.cx.tiering.look_for_a_fence(now, self.map.map());
        self.for_each_group(|_| true, |group| group.on_woken(now));
    }
}
