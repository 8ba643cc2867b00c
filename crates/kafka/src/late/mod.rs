//! Requests that their clients have given up. Kafka's calls have no id, so such a one is the same bytes as a new one.
//!
//! Its hang-up can come long after it, so that none has come proves nothing. Two things do:
//!
//! - [`proof`]: the client's socket takes the first byte of the answer. That ends what a cut has held up, and refuses no live client.
//! - [`Date`]: what the connection had been told before the request came. A request that would destroy or decide something newer is
//!   refused. A live client asks again, under a later date. That ends what a proxy has held up.
//!
//! journal/late-requests.md has each call, and what each client does with a refusal.

pub(crate) mod groups;
pub(crate) mod proof;
pub(crate) mod recent;
pub(crate) mod topics;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tokio::time::Instant;

use crate::{Standing, lock};

/// A connection's last answer before a request was read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Date {
    /// How often the connection had sent answers. A proxy may have held it up from its start, so zero proves nothing.
    pub answers: u64,
    /// When it last did, or else was opened.
    pub at: Instant,
    /// The index of the node's map then.
    pub map_index: u64,
}

/// What one connection keeps to date its requests.
pub(crate) struct Calendar {
    node: Arc<dyn Standing>,
    date: Mutex<Date>,
    sources: Box<Sources>,
}

/// The part that only changes need.
struct Sources {
    opened_at: Instant,
    /// An index of the map that has the connection's own last change of each topic.
    own_changes: Mutex<BTreeMap<String, u64>>,
}

impl Calendar {
    /// A client that `is_authenticated` has been answered already.
    pub fn new(node: Arc<dyn Standing>, is_authenticated: bool) -> Self {
        let (at, map_index) = (Instant::now(), node.map_index());
        Self {
            node,
            date: Mutex::new(Date { answers: is_authenticated.into(), at, map_index }),
            sources: Box::new(Sources { opened_at: at, own_changes: Mutex::default() }),
        }
    }

    pub fn opened_at(&self) -> Instant {
        self.sources.opened_at
    }

    /// Answers are about to be sent.
    pub fn on_answering(&self) {
        let mut date = lock(&self.date);
        *date = Date { answers: date.answers + 1, at: Instant::now(), map_index: self.node.map_index() };
    }

    /// That of a request which is read now.
    pub fn today(&self) -> Date {
        *lock(&self.date)
    }
}
