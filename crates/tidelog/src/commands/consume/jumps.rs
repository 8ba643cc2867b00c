//! Whether every numbered line says that it may jump, since compaction may have dropped the numbers before it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidelog_client::Client;
use tidelog_protocol::Stream;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tokio::time::sleep;

/// Once it is so it stays so, as the gaps do.
#[derive(Clone, Debug, Default)]
pub struct AllMayJump(Arc<AtomicBool>);

impl AllMayJump {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Finds out, and then follows the stream's settings in the background.
    pub fn follow(&self, client: &Client, stream: &Stream) {
        let (this, admin, name) = (self.clone(), client.admin(), stream.name.clone());
        self.judge(stream);
        // Only a topic can be compacted.
        if stream.hash.slots().is_some() {
            tokio::spawn(async move {
                while !this.get() {
                    sleep(REQUEST_TIMEOUT).await;
                    if let Ok(stream) = admin.stream(&name).await {
                        this.judge(&stream);
                    }
                }
            });
        }
    }

    fn judge(&self, stream: &Stream) {
        self.0.fetch_or(stream.settings.added.compaction.is_on, Relaxed);
    }
}
