//! Reading: Fetch, ListOffsets and OffsetForLeaderEpoch.

mod compressing;
pub(crate) mod epoch_checks;
pub(crate) mod epochs;
mod gaps;
pub(crate) mod offsets;
pub(crate) mod positions;
mod racks;
pub(crate) mod readers;
pub(crate) mod request;
pub(crate) mod searches;
mod starts;
pub(crate) mod state;
