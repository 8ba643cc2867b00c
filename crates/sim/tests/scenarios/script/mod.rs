//! The language that scenarios are written in.
//!
//! ```ignore
//! Scenario::of(5, 2).play(|s| {
//!     s.lose(signals!(Decided).or(outcomes()));
//!     let merge = s.merge(P1, P2);
//!     s.reach(&merge, Step::Sealed);
//!     s.wait(secs(2));
//! });
//! ```

mod clients;
mod fleet;
mod mail;
mod reshards;
mod scenario;
mod stage;
mod traffic;

pub use tidelog_client::{ReaderOptions, Start};
use tidelog_protocol::PartitionId;
pub use tidelog_protocol::{HashRange, LogId};
pub use tidelog_sim::{Answer, Closing, Host, Promise, Reading, Restoration, Van, World, ms, secs};

pub use self::fleet::Fleet;
pub use self::mail::*;
pub use self::reshards::{Reshard, Step};
pub use self::scenario::Scenario;
pub use self::stage::Stage;

/// The group that the controller leads.
pub const METADATA: LogId = LogId::Metadata;
/// The one stream that every scenario starts with.
pub const STREAM: &str = "vans";
/// Its first partition.
pub const P1: PartitionId = PartitionId(1);
/// Its second, if it has two.
pub const P2: PartitionId = PartitionId(2);
