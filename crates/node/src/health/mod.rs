//! What a node measures of its peers and of itself.
//!
//! The [`Detector`] gives one [`Status`] for each peer, and [`Load`] gives one signal of this node's own overload.
//! Nothing here sends anything, or knows what the answers are used for.

mod arrival;
mod detector;
mod disk;
mod gauge;
mod lag;
mod latency;
mod liveness;
mod load;
mod zones;

pub(crate) use self::detector::{Action, Detector, Status};
pub(crate) use self::disk::DiskTimer;
pub(crate) use self::liveness::Interest;
pub(crate) use self::load::Load;
pub use self::load::{LONG_TURN, ReadBudget};
pub(crate) use gauge::PADDING_BYTES;
