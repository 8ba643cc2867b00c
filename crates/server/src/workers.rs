//! The threads that run the loop's [tasks](tidelog_protocol::work).

use std::io;
use std::sync::OnceLock;

use tidelog_protocol::work::Queue;

/// About half of the work on a record is in tasks, so more would only wait for the loop.
const MAX_WORKERS: usize = 3;

static PREPARE: OnceLock<fn()> = OnceLock::new();

/// Has the loop's thread, each worker and the ports' threads call `prepare`, once or more. They last as long as the node does.
pub fn prepare_busy_threads_with(prepare: fn()) {
    PREPARE.get_or_init(|| prepare);
}

/// Call this on a busy thread. A runtime does as it parks one, since its threads for blocking calls start too, and do not last.
pub(crate) fn prepare() {
    PREPARE.get().into_iter().for_each(|prepare| prepare());
}

/// Call this on the loop's thread. It leaves one core to the loop.
pub(crate) fn start() -> io::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    prepare();
    for _ in 0..(cores - 1).min(MAX_WORKERS) {
        let queue = Queue::of_this_thread();
        std::thread::Builder::new().name("worker".into()).spawn(move || {
            prepare();
            queue.serve()
        })?;
    }
    Ok(())
}
