//! What a node does when more is asked of it than it can do. "Flow control" in `ARCHITECTURE.md` shows where each part is used.

mod background;
mod fair;

pub use background::Background;
pub use fair::{ByStream, FairQueue};
