//! What concerns the whole process: panics, descriptors and signals.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::mailbox::Mailbox;
use crate::node_loop::Command;

/// A node that had lost one thread would look alive and get nothing done. One that is dead is replaced.
pub(crate) fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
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

/// Turns each SIGTERM and SIGINT into [`Command::Stop`]. It must be called inside the runtime.
pub(crate) fn forward_signals(commands: &Mailbox<Command>) -> io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, commands) = (signal(kind)?, commands.clone());
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                commands.post(Command::Stop);
            }
        });
    }
    Ok(())
}

/// Only Linux gives each thread a priority of its own. It is a matter of speed alone, so a refusal is ignored.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}
