//! The last steps of a node that finds that it has been given up.
//!
//! The peer that says so follows its hello with how the partitions ended that were sealed by force, and their terms. The node
//! sets aside whatever else it has of them, and stops. It hears nothing else meanwhile, and says nothing.

use std::collections::BTreeSet;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Ending, Instant, LogPosition, PartitionId, codec};
use tidelog_storage::{Event, Kept, Store};

/// The frame after the hello. Since [`Version::SAFEGUARDS`](tidelog_protocol::Version::SAFEGUARDS).
pub(crate) type KeptEndings = Vec<(PartitionId, Ending, Vec<LogPosition>)>;

/// Why a node must stop: the others have gone on without it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "this node was given up with `tidelog node give-up`, and can take no more part. Its folder may hold saved records \
     that no other node has, and any that are known to be missing from the log are in its `set-aside-*` files. \
     More may be in `unchecked-*`. Keep it, and start the node with an empty one"
)]
pub struct GivenUp;

pub(crate) struct Departure {
    /// Where the endings will come from, and how long they are waited for.
    awaited: Option<(ConnId, Instant)>,
    setting_aside: BTreeSet<PartitionId>,
}

impl Departure {
    pub fn begin(conn: ConnId, now: Instant) -> Self {
        Self { awaited: Some((conn, now + RECENT)), setting_aside: BTreeSet::new() }
    }

    pub fn awaits(&self, conn: ConnId) -> bool {
        self.awaited.is_some_and(|(awaited, _)| awaited == conn)
    }

    pub fn on_frame(&mut self, conn: ConnId, body: &[u8], store: &mut Store) {
        if self.awaits(conn) {
            self.awaited = None;
            let endings: KeptEndings = codec::decode(body).unwrap_or_default();
            let begin = |(id, ending, terms)| store.set_aside(id, Kept { ending, terms }).then_some(id);
            self.setting_aside = endings.into_iter().filter_map(begin).collect();
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.awaited.take_if(|(awaited, _)| *awaited == conn);
    }

    /// Says when it next has work.
    pub fn turn(&mut self, now: Instant, store: &mut Store) -> Instant {
        self.awaited.take_if(|(_, until)| now >= *until);
        while let Some(event) = store.next_event() {
            if let Event::SetAside(id) = event {
                self.setting_aside.remove(&id);
            }
        }
        if store.lacks_room_to_set_aside() && !std::mem::take(&mut self.setting_aside).is_empty() {
            tracing::warn!("there is no room to set its records aside: make some, and start it again");
        }
        self.awaited.map_or(Instant::NEVER, |(_, until)| until)
    }

    pub fn is_over(&self) -> bool {
        self.awaited.is_none() && self.setting_aside.is_empty()
    }
}
