//! What reading keeps for one connection.

use std::sync::Mutex;

use super::positions::Positions;
use super::racks::Referrals;
use super::readers::Readers;
use super::searches::Searches;

#[derive(Default)]
pub(crate) struct FetchState {
    pub readers: Readers,
    pub searches: Searches,
    pub positions: Mutex<Positions>,
    pub referrals: Mutex<Referrals>,
}
