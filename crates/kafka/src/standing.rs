//! All that the gateway asks of the node that it runs in, and of a connection's socket.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidelog_flow::{Census, Meters};
use tidelog_protocol::{Brokers, Credential, CredentialId, NameInMap};
use tokio::runtime::Handle;
use tokio::time::Instant;

/// How the gateway's node is. All of its connections share one.
pub trait Standing: Send + Sync {
    /// Its view of the cluster, unless it has yet to join one or is stuck.
    fn brokers(&self) -> BoxFuture<'static, Option<Brokers>>;

    /// What it has seen happen to a stream's name, unless it is stuck.
    fn name_in_map(&self, name: String) -> BoxFuture<'static, Option<NameInMap>>;

    /// A credential, unless the node has yet to hear of it or is stuck.
    fn credential(&self, id: CredentialId) -> BoxFuture<'static, Option<Credential>>;

    /// Waits until it has joined a cluster, and gives a credential that may write to some stream, if there is any.
    fn any_writer(&self) -> BoxFuture<'_, Option<CredentialId>>;

    /// The index of its map, as of its last turn.
    fn map_index(&self) -> u64;

    /// The meters of a credential's quota, and when the clock began by which they go.
    fn meters_of(&self, id: CredentialId) -> (Arc<Meters>, Instant);

    /// Where its busiest clients are counted.
    fn census(&self) -> &Census;

    /// Where a connection is served once it has fetched.
    fn consumer_threads(&self) -> Handle;

    /// Keeps a stopping node running until the result is dropped. A client that gets no answer must send its records again,
    /// and without a producer id they are then stored twice.
    fn begin_write(&self) -> Result<Box<dyn Send + Sync>, TooLate>;

    /// Whether it has just been paused, even briefly.
    fn has_just_paused(&self) -> bool;

    /// A flag that is set while most of its links have lately been slow or lossy.
    fn has_sick_links(&self) -> Arc<AtomicBool>;

    /// Whether it is hanging up on its clients, since it is cut off from most other nodes.
    fn is_cut_off(&self) -> bool;

    /// Whether it has been told to stop.
    fn is_stopping(&self) -> bool;

    /// Ends when it has been told to stop.
    fn until_stopping(&self) -> BoxFuture<'_, ()>;

    /// Ends when it next sends its clients away, since its links are slow or lossy.
    fn until_choked(&self) -> BoxFuture<'_, ()>;

    /// Ends once its port is closed for such links. After a cut, the connection is dropped instead.
    fn until_port_closed(&self) -> BoxFuture<'_, ()>;

    /// Says when it has last found a peer down, once that is `after` then.
    fn until_peer_lost(&self, after: Instant) -> BoxFuture<'_, Instant>;

    /// Ends a little after the credential is revoked, or if the node does not come to know it in the time for a greeting.
    /// It ends at once if the credential has too many connections to have `socket` too.
    fn until_refused<'a>(&'a self, id: CredentialId, socket: &'a dyn Socket) -> BoxFuture<'a, ()>;
}

/// One connection's socket, apart from its bytes. No call blocks.
pub trait Socket: Send + Sync {
    /// Whether either side has closed it, even if requests are still unread.
    fn has_hung_up(&self) -> bool;

    /// Whether the client's kernel has acknowledged all that has been written.
    fn is_all_acknowledged(&self) -> bool;

    /// Has its close drop what is still unsent, so that the client hears of it at once.
    fn reset_at_close(&self);

    /// Once this is set, the connection fails if anything that it is sent goes unacknowledged for so long.
    fn patience(&self) -> Arc<OnceLock<Duration>>;

    /// Counts it among a credential's connections, and says whether that may keep it.
    fn claim(&self, id: CredentialId) -> bool;

    /// Its credential is not valid, so it makes way as a stranger's does.
    fn disown(&self);
}

/// Why a write must not begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TooLate {
    /// The node is waiting for its last writes, and the others still name it.
    Stopping,
    /// It is about to hang up.
    Ended,
    /// The request may have waited through a long pause.
    Stale,
}
