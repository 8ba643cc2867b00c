//! What a node does when more is asked of it than it can do. "Flow control" in `ARCHITECTURE.md` shows where each part is used.

mod background;
mod census;
mod fair;
mod line;
mod quota;

pub use background::Background;
pub use census::Census;
pub use fair::{ByStream, FairQueue};
pub use line::Line;
pub use quota::{Meter, Meters, Quotas, Total};
