//! What a node measures of its peers and of itself.
//!
//! The [`Detector`] gives one [`Status`] for each peer, and [`Load`] gives one signal of this node's own overload.
//! Nothing here sends anything, or knows what the answers are used for.

mod deputy;
mod detector;
mod disk;
mod inflow;
mod lag;
mod latency;
mod limp;
mod liveness;
mod load;
mod padding;
mod pings;
mod zones;

pub use self::deputy::{Audience, Deputy};
pub(crate) use self::detector::{Action, Detector, OwnState, Status};
pub(crate) use self::disk::DiskTimer;
pub(crate) use self::liveness::Interest;
pub(crate) use self::load::Load;
pub use self::load::{HANDSHAKES_PER_TURN, LONG_TURN, ReadBudget};
pub(crate) use latency::Outliers;
