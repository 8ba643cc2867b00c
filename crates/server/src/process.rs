//! What concerns the whole process: panics, descriptors and signals.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Descriptors, which take eight bytes each.
const MOST_ROOM_MADE: usize = 1 << 15;

/// A node that had lost one thread would look alive and get nothing done. One that is dead is replaced.
/// The threads of the HTTP and Kafka ports outlive a panic, and anyone at all may have caused it.
pub(crate) fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !matches!(
            std::thread::current().name(),
            Some(crate::http::THREAD_NAME | crate::kafka::THREAD_NAME)
        ) {
            std::process::abort();
        }
    }));
}

/// Raises the limit on open files as far as is allowed, and says what it is.
pub(crate) fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Once a process has threads, Linux stops it for tens of milliseconds each time that its table of open files
/// has to double. So the table is grown before there are any. That is only for speed, and may fail.
pub(crate) fn make_room_for_descriptors(count: usize) {
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), count.min(MOST_ROOM_MADE).saturating_sub(1) as i32);
}

/// Calls `stop` at each SIGTERM and SIGINT. It must be called inside the runtime.
pub(crate) fn on_stop_signals(stop: impl Fn() + Clone + Send + 'static) -> io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, stop) = (signal(kind)?, stop.clone());
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                stop();
            }
        });
    }
    Ok(())
}

/// Only Linux gives each thread a priority of its own. It is a matter of speed alone, so a refusal is ignored.
/// It counts from the first thread's, since a new thread has that of whichever started it.
pub(crate) fn lower_thread_priority(niceness: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    if cfg!(target_os = "linux") {
        _ = getpriority_process(Some(getpid())).and_then(|first| setpriority_process(None, first + niceness));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_thread_that_a_lowered_one_starts_is_not_lowered_twice() {
    let lowered = || {
        lower_thread_priority(1);
        rustix::process::getpriority_process(None).unwrap()
    };
    let both = std::thread::spawn(move || (lowered(), std::thread::spawn(lowered).join().unwrap()));
    let (parent, child) = both.join().unwrap();
    assert_eq!(child, parent);
}
