//! What reading keeps for one connection.

use std::sync::Mutex;

use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::positions::Positions;
use super::racks::Referrals;
use super::readers::Readers;
use super::searches::Searches;

pub(crate) struct FetchState {
    pub readers: Readers,
    pub searches: Searches,
    pub positions: Mutex<Positions>,
    pub referrals: Mutex<Referrals>,
    /// A fetch and its reader wake each other several times. Among the producers' tasks, each time would be behind hundreds.
    pub threads: Handle,
    /// Told of each fetch.
    pub has_fetched: Notify,
}

impl FetchState {
    pub fn new(threads: Handle) -> Self {
        let (readers, searches, positions, referrals, has_fetched) = Default::default();
        Self { readers, searches, positions, referrals, threads, has_fetched }
    }

    /// Gives the consumers' threads, once the connection has turned out to be a consumer's.
    pub async fn until_first(&self) -> Handle {
        self.has_fetched.notified().await;
        self.threads.clone()
    }
}
