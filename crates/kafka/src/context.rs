//! What a request's handler is given beside the request.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use kafka_protocol::ResponseError;
use kafka_protocol::protocol::StrBytes;
use smallvec::SmallVec;
use tidelog_protocol::Brokers;
use tidelog_protocol::timing::RETRY;

use crate::brokers::dials::Redial;
use crate::brokers::news::Prompts;
use crate::brokers::zone::{Whereabouts, named_in};
use crate::brokers::{Cluster, Location, checksum};
use crate::clients::state::ClientState;
use crate::clients::table::Quirk;
use crate::fetch::state::FetchState;
use crate::groups::state::GroupState;
use crate::late::{Calendar, Date};
use crate::produce::idempotent::state::IdempotentState;
use crate::produce::key_seqs::Gaps;
use crate::produce::plain::state::PlainState;
use crate::room::{Room, Space};
use crate::session::Session;
use crate::topic::Topic;
use crate::{Socket, Standing, lock};

/// What lasts from one of a connection's requests to the next. All of it is [prefetched](crate::task), so what no write needs is boxed.
pub(crate) struct Connection {
    pub peer: IpAddr,
    /// Only a secured node has one.
    pub reporter: Option<Box<tidelog_trail::Reporter>>,
    /// See [`Service::auto_creating`](crate::Service::auto_creating).
    pub auto_create_slots: Option<u32>,
    pub node: Arc<dyn Standing>,
    pub socket: Arc<dyn Socket>,
    pub client: ClientState,
    pub calendar: Calendar,
    pub quota: Box<Mutex<crate::quota::Account>>,
    pub prompts: Mutex<Prompts>,
    pub redial: Redial,
    pub activity: crate::brokers::idlers::Activity,
    pub whereabouts: Whereabouts,
    pub idempotent: IdempotentState,
    pub plain: PlainState,
    pub key_seq_gaps: Mutex<Gaps>,
    pub fetch: Box<FetchState>,
    pub groups: Box<Mutex<GroupState>>,
    pub announcer: crate::transactions::waking::Announcer,
    /// For what is small, when its credential's rooms are full.
    pub room: Room,
}

/// It lives until the answer has been sent.
pub(crate) struct Context {
    pub version: i16,
    pub client_id: StrBytes,
    pub connection: Arc<Connection>,
    pub session: Arc<Session>,
    pub frame: Space,
    /// For the decoded request, and for the answer.
    pub spaces: Mutex<SmallVec<[Space; 1]>>,
    pub date: Date,
    /// It may have lain in a socket through a long pause. Kafka's calls have no id, so its client may have made it elsewhere
    /// since, and then others that it would undo.
    pub is_late: bool,
    /// A write keeps a stopping node running.
    pub write: Option<Box<dyn Send + Sync>>,
}

pub(crate) async fn brokers_once_joined(node: &dyn Standing) -> Brokers {
    loop {
        match node.brokers().await {
            Some(brokers) => return brokers,
            None => tokio::time::sleep(RETRY).await,
        }
    }
}

impl Context {
    /// Does `work` so that the audit trail has this client's address for any change that it makes.
    pub fn attributed<T, W: Future<Output = T>>(&self, work: W) -> impl Future<Output = T> + use<T, W> {
        tidelog_client::on_behalf_of(self.connection.reporter.as_ref().map(|it| it.origin), work)
    }

    /// Whether this is true of the library that the client has named.
    pub fn client_has(&self, quirk: Quirk) -> bool {
        lock(&self.connection.client.software).has(quirk)
    }

    pub async fn topic(&self, name: &str) -> Result<Topic, ResponseError> {
        self.session.topic(name).await.map_err(|error| error.kind)
    }

    /// The cluster as this client is to see it. It waits for the node to join one.
    pub async fn cluster(&self) -> Cluster {
        self.view_of(self.brokers().await)
    }

    /// The same, for an answer that sends the client to some broker. It first learns the client's zone.
    pub async fn located_cluster(&self) -> Cluster {
        if self.needs_placing() {
            // A node without a map knows no zones.
            self.brokers().await;
            Box::pin(self.connection.whereabouts.ask(&self.session.admin, self.checksum())).await;
        }
        self.cluster().await
    }

    /// Keeps the nodes from forgetting the zone of a client that is reading or writing.
    pub fn keep_zone(&self) {
        if self.needs_placing() {
            self.connection.whereabouts.keep_fresh(&self.session.admin, || self.checksum());
        }
    }

    fn needs_placing(&self) -> bool {
        self.session.zone.is_some() && named_in(&self.client_id).is_none()
    }

    fn checksum(&self) -> u64 {
        checksum(self.connection.peer, &self.client_id)
    }

    pub fn view_of(&self, brokers: Brokers) -> Cluster {
        let zone = self.connection.whereabouts.zone(&self.client_id);
        let location = Location {
            zone: zone.as_deref(),
            wants_lookout: self.client_has(Quirk::LeavesAFrozenBrokerIfPrompted),
        };
        Cluster::new(brokers, self.connection.peer, &self.client_id, location)
    }

    /// It waits for the node to join a cluster.
    pub async fn brokers(&self) -> Brokers {
        brokers_once_joined(&*self.connection.node).await
    }

    /// The decoded request has been dropped, so a long wait need keep no other out.
    pub fn release(&self) {
        lock(&self.spaces).clear();
    }

    pub fn try_reserve(&self, room: &Room, bytes: usize) -> bool {
        room.try_reserve_or(bytes, &self.connection.room)
            .map(|space| lock(&self.spaces).push(space))
            .is_some()
    }

    /// Waits for room for an answer that may be much larger than its request. Call it once, before making that.
    pub async fn reserve(&self, room: &Room, bytes: usize) {
        let space = room.reserve(bytes, &self.connection.room).await;
        lock(&self.spaces).push(space);
    }
}
