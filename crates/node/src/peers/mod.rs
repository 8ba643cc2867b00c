//! The other nodes, as everything that this one hosts sees them. It only joins the [`Transport`] to the
//! [`Detector`], which know nothing of each other.

mod health;
mod links;
mod raft;
mod recovery;
mod sending;

use std::collections::{BTreeSet, VecDeque};

use tidelog_control::Cause;
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{Instant, Member, NodeId, codec};
use tidelog_storage::Store;

use self::recovery::WATERMARKS_NOTE;
use crate::admission::Budget;
use crate::health::{Detector, DiskTimer};
use crate::message::PeerMessage;
use crate::transport::{Transfers, Transport};

/// Something that the groups which share a peer must hear.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PeerEvent {
    /// It has gone down or come up, or has begun or ceased to be slow.
    Health(NodeId),
    /// It is in a boot that has not been seen before.
    Restarted(NodeId),
}

pub(crate) struct Peers {
    me: NodeId,
    now: Instant,
    transport: Transport,
    transfers: Transfers,
    detector: Detector,
    disk: DiskTimer,
    budget: Budget,
    to_self: VecDeque<PeerMessage>,
    restarted: Vec<NodeId>,
    /// Those that have been given commit notices in this turn.
    notified: Vec<NodeId>,
    /// The same for entries with records.
    followers: smallvec::SmallVec<[NodeId; 8]>,
    /// Envelopes give the watermark as of the last Raft message. Later writes promised nothing, and advertising them
    /// would have idle nodes saving each other's watermarks for ever.
    spoke_raft: bool,
    had_backlog: bool,
    /// A link that is being given its records in steps may be ready for the next.
    has_records_to_release: bool,
    /// The node is stopping, and has said its last word in Raft.
    has_left_groups: bool,
    /// Those that this node knows of, and that its map has had no branch for.
    causes: BTreeSet<Cause>,
}

impl Peers {
    pub fn new(
        me: Member,
        now: Instant,
        bootstrap: Option<Bootstrap>,
        budget: Budget,
        fragment_bytes: usize,
        store: &Store,
    ) -> Self {
        let (id, mut transport) = (me.id, Transport::new(me, now, store.watermark()));
        transport.version = store.version();
        let watermarks = store.note(WATERMARKS_NOTE).and_then(|note| codec::decode(&note).ok());
        (transport.bootstrap, transport.peer_watermarks) = (bootstrap, watermarks.unwrap_or_default());
        let (disk, to_self, restarted, spoke_raft, had_backlog) = Default::default();
        let (transfers, detector) = (Transfers::new(fragment_bytes), Detector::new(id, now));
        Self {
            me: id,
            now,
            transport,
            transfers,
            detector,
            disk,
            budget,
            to_self,
            restarted,
            notified: Vec::new(),
            followers: Default::default(),
            spoke_raft,
            had_backlog,
            has_records_to_release: false,
            has_left_groups: false,
            causes: BTreeSet::new(),
        }
    }

    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    pub fn transfers(&self) -> &Transfers {
        &self.transfers
    }

    pub fn me(&self) -> NodeId {
        self.me
    }

    pub fn now(&self) -> Instant {
        self.now
    }
}
