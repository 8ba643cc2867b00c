//! Ctrl-C and SIGTERM, for commands that have something to finish first.

use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::output;

/// How long a command may take to finish, which it cannot if nobody reads its output.
const GRACE: Duration = Duration::from_secs(10);

/// The first signal asks the command to finish. A second, or the end of the grace, ends the process.
#[derive(Clone, Debug)]
pub struct Interrupt(watch::Receiver<bool>);

impl Interrupt {
    pub fn listen() -> Result<Self> {
        let (mut int, mut term) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (raise, raised) = watch::channel(false);
        tokio::spawn(async move {
            tokio::select! { _ = int.recv() => {}, _ = term.recv() => {} }
            raise.send_replace(true);
            tokio::select! { _ = int.recv() => {}, _ = term.recv() => {}, () = tokio::time::sleep(GRACE) => {} }
            output::note("error: stopped before it could finish");
            std::process::exit(1);
        });
        Ok(Self(raised))
    }

    /// Waits for the first signal, or returns at once if it has come.
    pub async fn raised(&self) {
        let _ = self.0.clone().wait_for(|&raised| raised).await;
    }

    pub fn is_raised(&self) -> bool {
        *self.0.borrow()
    }
}
