//! The threads that run the loop's [tasks](tidelog_protocol::work), and how freely they are used.
//!
//! Handing work to another thread costs processor time, and saves the loop's. That is a good trade only while the loop is busy
//! and other cores are idle. The kernel's count of the time that the loop has waited for a core shows whether they are.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::HEARTBEAT;
use tidelog_protocol::work::{Queue, Sharing};

/// About half of the work on a record is in tasks, so more would only wait for the loop.
const MAX_WORKERS: usize = 3;

/// Sharing is never eager with fewer cores. A container's quota counts, and shows in no wait until it has run out.
const LEAST_CORES_TO_SPARE: usize = 6;
/// It turns eager once the loop works for the first percentage of the time, and stays so down to the second.
const BUSY_PERCENTS: [u32; 2] = [50, 30];
/// The same for how long the loop may wait for a core, as a percentage of its work.
const WAITING_PERCENTS: [u32; 2] = [4, 8];

static PREPARE: OnceLock<fn()> = OnceLock::new();

/// Has the loop's thread, each worker and the ports' threads call `prepare`, once or more. They last as long as the node does.
pub fn prepare_busy_threads_with(prepare: fn()) {
    PREPARE.get_or_init(|| prepare);
}

/// Call this on a busy thread. A runtime does as it parks one, since its threads for blocking calls start too, and do not last.
pub(crate) fn prepare() {
    PREPARE.get().into_iter().for_each(|prepare| prepare());
}

pub(crate) struct Workers {
    queue: Arc<Queue>,
    has_cores_to_spare: bool,
    /// The scheduler's statistics of the loop's thread, where the system has them.
    schedstat: Option<File>,
    sharing: Sharing,
    /// Since the start, as of the last review.
    reviewed: Times,
    pub eager_time: Duration,
}

/// How a loop has spent some time.
#[derive(Clone, Copy, Default)]
struct Times {
    all: Duration,
    busy: Duration,
    waiting_for_a_core: Duration,
}

impl Workers {
    /// Call this on the loop's thread. It leaves one core to the loop.
    pub fn start() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        prepare();
        for _ in 0..(cores - 1).min(MAX_WORKERS) {
            let queue = Queue::of_this_thread();
            std::thread::Builder::new().name("worker".into()).spawn(move || {
                prepare();
                queue.serve()
            })?;
        }
        Ok(Self {
            queue: Queue::of_this_thread(),
            has_cores_to_spare: cores >= LEAST_CORES_TO_SPARE,
            schedstat: File::open("/proc/thread-self/schedstat").ok(),
            sharing: Sharing::Thrifty,
            reviewed: Times::default(),
            eager_time: Duration::ZERO,
        })
    }

    pub fn sharing(&self) -> Sharing {
        self.sharing
    }

    /// Call this after each turn, with all the time that the loop has been `busy`.
    pub fn review(&mut self, now: Instant, busy: Duration) {
        let all = now - Instant(0);
        if !self.has_cores_to_spare || all < self.reviewed.all + HEARTBEAT {
            return;
        }
        let waiting_for_a_core = self.time_waited_for_a_core().unwrap_or_default();
        let before = std::mem::replace(&mut self.reviewed, Times { all, busy, waiting_for_a_core });
        let lately = Times {
            all: all - before.all,
            busy: busy - before.busy,
            waiting_for_a_core: waiting_for_a_core.saturating_sub(before.waiting_for_a_core),
        };
        if self.sharing == Sharing::Eager {
            self.eager_time += lately.all;
        }
        self.sharing = lately.sharing_after(self.sharing);
        self.queue.set_sharing(self.sharing);
    }

    /// The second of the file's numbers, in nanoseconds.
    fn time_waited_for_a_core(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let bytes = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..bytes]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }
}

impl Times {
    fn sharing_after(self, before: Sharing) -> Sharing {
        let limit = usize::from(before == Sharing::Eager);
        let is_busy = self.busy * 100 >= self.all * BUSY_PERCENTS[limit];
        let has_a_core = self.waiting_for_a_core * 100 <= self.busy * WAITING_PERCENTS[limit];
        if is_busy && has_a_core { Sharing::Eager } else { Sharing::Thrifty }
    }
}

#[test]
fn sharing_is_eager_only_while_the_loop_is_busy_and_cores_are_not() {
    let mut sharing = Sharing::Thrifty;
    let are_eager = [(400, 0), (900, 180), (600, 10), (400, 25), (400, 80), (600, 10), (200, 0)].map(
        |(busy, waiting)| {
            let [all, busy, waiting_for_a_core] = [1000, busy, waiting].map(Duration::from_millis);
            sharing = Times { all, busy, waiting_for_a_core }.sharing_after(sharing);
            sharing == Sharing::Eager
        },
    );
    assert_eq!(are_eager, [false, false, true, true, false, true, false]);
}
