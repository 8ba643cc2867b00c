//! The threads that run the loop's [tasks](tidelog_protocol::work).

use std::io;

use tidelog_protocol::work::Queue;

/// About half of the work on a record is in tasks, so more would only wait for the loop.
const MAX_WORKERS: usize = 3;

/// Call this on the loop's thread. It leaves one core to the loop.
pub(crate) fn start() -> io::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for _ in 0..(cores - 1).min(MAX_WORKERS) {
        let queue = Queue::of_this_thread();
        std::thread::Builder::new().name("worker".into()).spawn(move || queue.serve())?;
    }
    Ok(())
}
