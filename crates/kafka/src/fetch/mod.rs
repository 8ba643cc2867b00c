//! Reading: Fetch, ListOffsets and OffsetForLeaderEpoch.

pub(crate) mod epoch_checks;
pub(crate) mod epochs;
pub(crate) mod offsets;
pub(crate) mod positions;
pub(crate) mod readers;
pub(crate) mod request;
pub(crate) mod searches;
pub(crate) mod state;
