//! How long this node's disk takes.
//!
//! A follower deposes a leader whose disk is much slower than its own. Under load a write takes one sync or
//! six, and a long turn hides when it ended, so two equal disks can look far apart. So both sides err towards
//! leaving the leader be. It is judged by one *sync*, less all that can be excused. The follower compares that
//! with a whole *write* of its own, with nothing excused.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::BACKOFF;
use tidelog_storage::Step;

use crate::MAINTENANCE_EVERY;
use crate::message::DiskTimes;

#[derive(Default)]
pub(crate) struct DiskTimer {
    pending: Option<Pending>,
    last: DiskTimes,
    last_unexcused: Duration,
    ended_at: Instant,
}

struct Pending {
    step: Step,
    /// When the write's turn came. Time in the queue is load, and no fault of the disk.
    write_began: Instant,
    excused: Duration,
    /// It is moved on by what is excused.
    step_began: Instant,
}

impl Pending {
    fn times(&self, now: Instant) -> DiskTimes {
        let write = (now - self.write_began).saturating_sub(self.excused);
        DiskTimes { write, sync: (now - self.step_began) / self.step.syncs }
    }
}

impl DiskTimer {
    pub fn observe(&mut self, now: Instant, step: Option<Step>) {
        if let Some(done) = self.pending.take_if(|it| step.is_none_or(|step| step.write > it.step.write)) {
            (self.last, self.last_unexcused, self.ended_at) = (done.times(now), now - done.write_began, now);
        }
        let Some(step) = step else { return };
        let fresh = Pending { step, write_began: now, excused: Duration::ZERO, step_began: now };
        let pending = self.pending.get_or_insert(fresh);
        if std::mem::replace(&mut pending.step, step) != step {
            pending.step_began = now;
        }
    }

    /// The node was too busy to look for this long, so the sync may have been over all the while.
    pub fn excuse(&mut self, busy: Duration) {
        if let Some(pending) = &mut self.pending {
            (pending.excused, pending.step_began) = (pending.excused + busy, pending.step_began + busy);
        }
    }

    /// What the disk is surely taking now.
    pub fn times(&self, now: Instant, is_quarantined: bool) -> DiskTimes {
        // An old sync says nothing of the disk now. But a quarantined node syncs only to save its peers' watermarks.
        let memory = if is_quarantined { MAINTENANCE_EVERY + BACKOFF } else { BACKOFF };
        let last = if now - self.ended_at < memory { self.last } else { DiskTimes::default() };
        let pending = self.pending.as_ref().map(|it| it.times(now)).unwrap_or_default();
        DiskTimes { write: last.write.max(pending.write), sync: last.sync.max(pending.sync) }
    }

    /// What a write takes with nothing excused, however long ago the last one was.
    pub fn last_known(&self, now: Instant) -> Duration {
        self.last_unexcused.max(self.pending.as_ref().map_or(Duration::ZERO, |it| now - it.write_began))
    }
}

#[cfg(test)]
mod tests {
    use super::super::latency::Latency;
    use super::*;
    use crate::message::Timing;
    use crate::testing::ms;

    const PLAIN: (bool, u32) = (false, 1);
    const GROWING: (bool, u32) = (false, 4);
    const HELD: (bool, u32) = (true, 2);

    /// A disk that goes round these steps, of which all but the held ones end a write.
    struct Disk {
        steps: &'static [(bool, u32)],
        sync: Duration,
        /// The share of its node's time that goes on long turns.
        overload_percent: u32,
    }

    impl Disk {
        /// What it tells its peers and what it knows itself, every 10 ms for 10 s.
        fn figures(&self) -> Vec<(Instant, DiskTimes, Duration)> {
            let (mut timer, mut write, mut figures) = (DiskTimer::default(), 1, Vec::new());
            let ticks = self.steps.iter().cycle().flat_map(|&(is_held, syncs)| {
                let step = Step { write, is_held, syncs };
                write += u64::from(!is_held);
                std::iter::repeat_n(step, (self.sync * syncs).as_millis() as usize / 10)
            });
            for (tick, step) in (0..1000).zip(ticks) {
                let now = Instant(0) + 10 * tick * ms(1);
                timer.observe(now, Some(step));
                figures.push((now, timer.times(now, false), timer.last_known(now)));
                timer.excuse(10 * ms(1) * self.overload_percent / 100);
            }
            figures
        }

        fn is_found_stalled_by(&self, follower: &Disk) -> bool {
            let mut link = Latency::default();
            self.figures().into_iter().zip(follower.figures()).any(|((now, disk, _), (.., own))| {
                link.on_timing(now, &Timing { sent_at_us: 0, echo: None, disk });
                link.judge_disk(now, own)
            })
        }
    }

    fn disk(steps: &'static [(bool, u32)], sync_ms: u32) -> Disk {
        Disk { steps, sync: sync_ms * ms(1), overload_percent: 0 }
    }

    #[test]
    fn several_syncs_in_a_row_are_no_stall() {
        assert!(!disk(&[PLAIN, GROWING], 300).is_found_stalled_by(&disk(&[PLAIN], 10)));
        assert!(!disk(&[HELD, GROWING], 300).is_found_stalled_by(&disk(&[PLAIN], 300)));
    }

    #[test]
    fn an_overloaded_follower_does_not_take_its_own_disk_for_a_quick_one() {
        let overloaded = Disk { overload_percent: 95, ..disk(&[PLAIN], 600) };
        assert!(!disk(&[PLAIN], 600).is_found_stalled_by(&overloaded));
    }

    #[test]
    fn a_long_turn_is_not_a_slow_sync() {
        let overloaded = Disk { overload_percent: 95, ..disk(&[PLAIN], 600) };
        assert!(!overloaded.is_found_stalled_by(&disk(&[PLAIN], 10)));
    }

    #[test]
    fn a_stall_is_found_at_any_step() {
        for steps in [&[PLAIN], &[GROWING], &[HELD]] {
            assert!(disk(steps, 60_000).is_found_stalled_by(&disk(&[PLAIN], 10)));
            assert!(disk(steps, 60_000).is_found_stalled_by(&disk(&[PLAIN], 300)));
        }
    }
}
