//! Whether every numbered line says that it may jump, since compaction may have dropped the numbers before it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidelog_client::{Admin, Client};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Stream, Version};
use tokio::time::{sleep, timeout};

/// Once it is so it stays so, as the gaps do.
#[derive(Clone, Debug, Default)]
pub struct AllMayJump(Arc<AtomicBool>);

impl AllMayJump {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Finds out, and then follows the stream's settings in the background.
    pub async fn follow(&self, client: &Client, stream: &Stream) {
        let (this, admin, name) = (self.clone(), client.admin(), stream.name.clone());
        self.judge(&admin, stream, true).await;
        // Only a topic can be compacted.
        if stream.hash.slots().is_some() {
            tokio::spawn(async move {
                while !this.get() {
                    sleep(REQUEST_TIMEOUT).await;
                    if let Ok(stream) = admin.stream(&name).await {
                        this.judge(&admin, &stream, false).await;
                    }
                }
            });
        }
    }

    /// No line says so while the cluster is known to be below version 5, since release 0.3's `produce` would refuse it.
    async fn judge(&self, admin: &Admin, stream: &Stream, if_unknown: bool) {
        if stream.settings.added.compaction.is_on {
            let is_fifth = timeout(REQUEST_TIMEOUT, admin.has_reached(Version::FIFTH)).await;
            self.0.store(is_fifth.ok().and_then(Result::ok).unwrap_or(if_unknown), Relaxed);
        }
    }
}
