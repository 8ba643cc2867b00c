//! Keeping the last of the process's descriptors for those who need them most. A file that cannot be opened ends the node.
//!
//! Each port has a limit on its connections, but the node's own services dial as many as their callers need. So every
//! socket is also held to a ceiling. The kernel always gives out the lowest number that is free, and the numbers above a
//! ceiling thereby stay free for those who have a higher one, whoever has taken the rest.

use std::os::fd::{AsFd, AsRawFd};
use std::sync::OnceLock;

/// What sockets must leave for the store's files.
pub(crate) const FOR_FILES: usize = 600;
/// What clients must leave for other nodes.
pub(crate) const FOR_NODES: usize = 512;

/// How many the process may have, once it is a node.
static LIMIT: OnceLock<usize> = OnceLock::new();

/// What a socket is for. Each leaves some for those before it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    /// Whoever has dialled the protocol's port may be a node, and whoever has dialled HTTP's may be checking health.
    Caller,
    Client,
    /// A connection to the Kafka port, or one that a service dials.
    Service,
}

pub(crate) fn set_limit(descriptors: usize) {
    LIMIT.get_or_init(|| descriptors);
}

/// None if there is no room for one more, and otherwise at most so many.
pub(crate) fn spare_for(purpose: Purpose) -> usize {
    let Some(limit) = LIMIT.get() else { return usize::MAX };
    let lowest_free = std::io::stderr().as_fd().try_clone_to_owned();
    lowest_free.map_or(0, |it| ceiling(*limit, purpose).saturating_sub(it.as_raw_fd() as usize))
}

/// At most how many more sockets the services on the HTTP and Kafka ports may dial. At zero they must dial none.
pub fn spare_descriptors() -> usize {
    spare_for(Purpose::Service)
}

fn ceiling(limit: usize, purpose: Purpose) -> usize {
    let sockets = limit - FOR_FILES.min(limit / 4);
    sockets - purpose as usize * FOR_NODES.min(sockets / 8)
}
