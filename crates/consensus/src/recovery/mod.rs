//! The rules for a disk that may have gone back in time. They know nothing of a [`Group`](crate::Group), which acts on them
//! in its own `recovery` module.

pub(crate) mod inquiry;
pub(crate) mod misgivings;
pub(crate) mod replay;
