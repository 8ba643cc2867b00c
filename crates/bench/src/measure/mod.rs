//! Turns acknowledgements and deliveries into the report's figures. Nothing here does I/O.

mod near_seal;
mod reshards;
mod stalls;
mod tick;
mod waits;

pub use near_seal::{NearSeal, Seal};
pub use reshards::{Activity, Kind, Reshards};
pub use stalls::{Stall, StallLog, Stalls};
pub use tick::{PhaseCounts, ReaderCounts, TICK, Tick};
pub use waits::{Percentiles, Waits};
