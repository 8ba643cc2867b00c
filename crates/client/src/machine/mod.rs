//! The client's decisions, as state machines that do no I/O and read no clock.
//!
//! Each is an [`Endpoint`](tidelog_protocol::net::Endpoint). The async API runs them with a
//! [`Driver`](crate::Driver), and the simulator runs the very same code over a fake network.

mod bootstrap;
mod endpoints;
mod leader_clock;
mod member;
mod pool;
mod read;
mod screen;
mod slots;
mod stakes;
mod timing;
mod unsaved;

pub use bootstrap::bootstrap_for;
pub use endpoints::{Answer, Endpoints, Score};
pub(crate) use endpoints::{OnWarning, SharedHome};
pub use member::{GroupEvent, GroupOptions, Member};
pub use pool::{Full, Pool, PoolOptions, PoolStats, ProducerHandle};
pub use read::{Filter, Gap, Reader, ReaderOptions, Records, Start, Waiting, WantedHeader};
pub(crate) use read::{Overdated, Seal};
pub(crate) use read::{Resolver, Search, Seeker};
pub use screen::{Doubt, Reached, Screen};
pub use slots::{
    AppendError, BatchSender, EndsTicket, Fetch, FetchError, Fetched, Found, Mark, Misnumbered, SearchId,
    SlotBatch, SlotReader, SlotWriter, TooLarge, Voids,
};
pub(crate) use slots::{Verdict, Verdicts};
pub use stakes::Stakes;
