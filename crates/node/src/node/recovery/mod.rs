//! Where [`recovery`](crate::recovery) acts on the whole node.

mod doubt;
pub(super) mod histories;
mod superseded;
pub(super) mod waking;
