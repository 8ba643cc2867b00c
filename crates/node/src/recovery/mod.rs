//! Disasters: old disks, copies of a folder, nodes that were given up, other histories, and salvage.
//!
//! These modules hold the state and the rules, and know nothing of what the node hosts. Each host that must act on
//! them does so in one module of its own, also named `recovery`.

pub(crate) mod backups;
pub(crate) mod closure;
pub(crate) mod cut_bounds;
pub(crate) mod departure;
pub(crate) mod doubt;
pub(crate) mod identity;
pub(crate) mod left_behind;
pub(crate) mod lost_records;
pub(crate) mod notices;
pub(crate) mod remains;
pub(crate) mod reopened;
pub(crate) mod roll_call;
pub(crate) mod salvage;
mod salvage_marker;
pub(crate) mod send_off;
pub(crate) mod superseded;
pub(crate) mod suspicion;
pub(crate) mod witness;
