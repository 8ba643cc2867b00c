//! Ctrl-C and SIGTERM, for commands that have something to finish first.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, watch};

use crate::output;

/// How long a command may take to finish, which it cannot if nobody reads its output.
const GRACE: Duration = Duration::from_secs(10);

/// The first signal asks the command to finish. A second, or the end of the grace, ends the process.
#[derive(Clone, Debug)]
pub struct Interrupt(watch::Receiver<bool>, Arc<Notify>);

impl Interrupt {
    pub fn listen() -> Result<Self> {
        let (mut int, mut term) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (raise, raised) = watch::channel(false);
        let renewals = Arc::new(Notify::new());
        let renewed = renewals.clone();
        tokio::spawn(async move {
            tokio::select! { _ = int.recv() => {}, _ = term.recv() => {} }
            raise.send_replace(true);
            let grace = async { while tokio::time::timeout(GRACE, renewed.notified()).await.is_ok() {} };
            tokio::select! { _ = int.recv() => {}, _ = term.recv() => {}, () = grace => {} }
            output::note("error: stopped before it could finish");
            std::process::exit(1);
        });
        Ok(Self(raised, renewals))
    }

    /// Waits for the first signal, or returns at once if it has come.
    pub async fn raised(&self) {
        let _ = self.0.clone().wait_for(|&raised| raised).await;
    }

    /// The grace begins again, for a command that would repeat records if it were cut off now.
    pub fn renew_grace(&self) {
        self.1.notify_waiters();
    }

    /// The grace does not end during `work`, which must have a timeout of its own.
    pub async fn spare<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            self.renew_grace();
            if let Ok(done) = tokio::time::timeout(GRACE / 2, &mut work).await {
                return done;
            }
        }
    }

    pub fn is_raised(&self) -> bool {
        *self.0.borrow()
    }
}
