//! Kafka's protocol, so that programs written for Kafka work by changing their bootstrap servers.
//!
//! A topic is a stream that has slots, and Kafka's partition *s* is slot *s*. Each request becomes calls of the
//! public client, made with the caller's own rights, so any node can serve any slot and a reshard shows nowhere.
//!
//! | module | knows |
//! |---|---|
//! | `connection`, `task`, `turns`, `transfer`, `arrival`, `wire` | how requests arrive and answers leave |
//! | `standing` | what the gateway asks of its node, and of a socket |
//! | `records` | how records are batched and compressed |
//! | `sasl`, `scram`, `refusals` | who is asking, and what the audit trail hears of it |
//! | `requests` | which requests are served, and those about topics and brokers |
//! | `produce` | how batches are stored once and in order, with a producer id or without |
//! | `fetch` | how records are read, and offsets looked for |
//! | `groups` | consumer groups |
//! | `transactions` | what transactional producers ask of their coordinator |
//! | `late` | how a request that its client has given up is kept from changing anything newer |
//! | `clients` | which library a client is, and what that does where the protocol leaves it open |
//! | `brokers` | which nodes a client is sent to, and how it hears that one is lost |
//! | `settings`, `acls` | what Kafka calls a stream's settings, and a credential's rights |
//! | `session`, `room`, `share`, `quota` | one caller's connections, memory, time and bytes a second |

mod acls;
mod arrival;
mod brokers;
mod clients;
mod connection;
mod context;
mod error;
mod fetch;
mod groups;
mod late;
mod operations;
mod produce;
mod quota;
mod recent_topics;
mod records;
mod refusals;
mod requests;
mod room;
mod sasl;
mod scram;
mod session;
mod settings;
mod share;
mod standing;
mod task;
mod topic;
mod transactions;
mod transfer;
mod turns;
mod wire;

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidelog_client::{Client, ClientOptions, Deputy, PoolOptions, SpareIds};
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::wire::{GREETING_TIME, Origin, Port};
use tidelog_security::NodeIdentity;
use tidelog_trail::{Reporter, Trail};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::time::{Instant, timeout};

use brokers::choking::HangUps;
use brokers::probes::Probes;
use clients::greetings::Greeting;
use clients::kafkajs::contests::Contests;
use clients::state::ClientState;
use clients::table::Software;
pub use clients::table::{USERS_OF_CRC32, USERS_OF_FNV1A, USERS_OF_MURMUR2};
use context::Connection;
use fetch::readers::ReaderRooms;
use fetch::state::FetchState;
use produce::idempotent::state::IdempotentState;
use produce::plain::moves;
use produce::plain::presence::Presence;
use produce::plain::state::PlainState;
use room::Rooms;
use session::Session;
use share::Share;
pub use standing::{Socket, Standing, TooLate};

/// How long a request waits for the cluster. It outlasts a failover, and is within the clients' own timeouts.
const PATIENCE: Duration = Duration::from_secs(8);
/// It holds most requests whole, and there may be ten thousand connections.
const READ_BUFFER_BYTES: usize = 4 << 10;

/// What all of a node's Kafka connections share.
pub struct Service {
    deputy: Deputy<Session>,
    /// With it, clients must authenticate.
    keys: Option<sasl::Keys>,
    /// Unless this is the node's first run.
    restarted_at: Option<Instant>,
    hang_ups: Arc<HangUps>,
    /// For a credential that has none of its own, since it has not used this node lately.
    spare_ids: SpareIds,
    auto_create_slots: Option<u32>,
    trail: Option<Trail>,
}

impl Service {
    /// Acts through `client`. Given a node's identity, it asks each client for a credential.
    /// A client can show the node's own certificate only `over_a_socket`.
    /// Its limits follow from the node's `memory_bytes`.
    pub fn new(
        (client, over_a_socket): (&Client, &Client),
        identity: Option<&NodeIdentity>,
        memory_bytes: usize,
        is_restart: bool,
    ) -> Self {
        let pool = PoolOptions { buffer_bytes: memory_bytes / 16, ..PoolOptions::default() };
        let options = ClientOptions { call_timeout: PATIENCE, pool, ..ClientOptions::default() };
        let (rooms, readers) = (Rooms::of_node(memory_bytes), Arc::new(ReaderRooms::of_node(memory_bytes)));
        let (probes, is_secured) = (Arc::new(Probes::default()), identity.is_some());
        let credentials = identity.map(NodeIdentity::own_credentials);
        let nodes_own = over_a_socket.with(ClientOptions { credentials, ..options.clone() }).pinned();
        let session = move |client| {
            Session::new(
                (client, nodes_own.clone()),
                rooms.for_credential(),
                readers.clone(),
                probes.clone(),
                Share::new(is_secured),
            )
        };
        Self {
            // Clients are spread over the nodes already, so another entry node would only add a hop.
            deputy: Deputy::with(client.with(options).pinned(), identity.cloned(), session),
            keys: identity.map(|identity| sasl::Keys::new(identity.cluster_key().clone())),
            restarted_at: is_restart.then(Instant::now),
            hang_ups: Arc::default(),
            spare_ids: SpareIds::default(),
            auto_create_slots: None,
            trail: None,
        }
    }

    /// Has it make an unknown topic with so many slots, if a client that asks about one allows that and has the right to.
    #[must_use]
    pub fn auto_creating(self, slots: Option<u32>) -> Self {
        Self { auto_create_slots: slots, ..self }
    }

    /// Has it report refusals and failed logins.
    #[must_use]
    pub fn reporting_to(self, trail: Option<Trail>) -> Self {
        Self { trail, ..self }
    }

    /// Keeps producer ids for when the metadata group is out of reach, whether or not any client comes. It never ends.
    pub async fn keep_spare_ids(self: Arc<Self>, node: Arc<dyn Standing>) {
        loop {
            if self.spare_ids.begin_renewal() {
                let admin = self.deputy.client_of(node.any_writer().await).admin();
                self.spare_ids.clone().renew(admin).await;
            }
            tokio::time::sleep(BACKOFF).await;
        }
    }

    /// Serves one connection until the client hangs up, or sends what no Kafka client would, or its credential is refused.
    pub fn serve(
        &self,
        input: Box<dyn AsyncRead + Unpin + Send>,
        output: Box<dyn AsyncWrite + Unpin + Send>,
        peer: IpAddr,
        socket: Arc<dyn Socket>,
        node: Arc<dyn Standing>,
    ) -> BoxFuture<'_, ()> {
        // Boxed here, it is compiled once, and not in each crate that calls this.
        Box::pin(self.converse(input, output, peer, socket, node))
    }

    async fn converse(
        &self,
        input: Box<dyn AsyncRead + Unpin + Send>,
        mut output: Box<dyn AsyncWrite + Unpin + Send>,
        peer: IpAddr,
        socket: Arc<dyn Socket>,
        node: Arc<dyn Standing>,
    ) {
        if let Some(restarted_at) = self.restarted_at {
            moves::let_clients_leave(restarted_at).await;
        }
        self.hang_ups.let_clients_leave().await;
        let serving = async {
            let mut input = BufReader::with_capacity(READ_BUFFER_BYTES, input);
            if node.is_stopping() {
                let first = input.fill_buf().await?;
                anyhow::ensure!(
                    moves::may_come_late(first, node.begin_write().is_ok()),
                    "the node is stopping"
                );
            }
            let mut greeting = (Contests::default(), Software::default(), Greeting::None);
            let origin = Origin { port: Port::Kafka, address: peer };
            let reporter = self.trail.clone().map(|trail| Box::new(Reporter { trail, origin }));
            let (caller, session) = match &self.keys {
                Some(key) => {
                    let authenticating = sasl::authenticate(
                        &mut input,
                        &mut output,
                        (key, reporter.as_deref()),
                        &self.deputy,
                        &*node,
                        &mut greeting,
                    );
                    let (caller, session) = timeout(GREETING_TIME, Box::pin(authenticating)).await??;
                    session.throttle.metering.get_or_init(|| node.meters_of(caller));
                    session.caller.get_or_init(|| (caller, node.clone()));
                    (Some(caller), session)
                }
                None => (None, self.deputy.session(None)),
            };
            let connection = Connection {
                peer,
                reporter,
                auto_create_slots: self.auto_create_slots,
                node: node.clone(),
                socket: socket.clone(),
                client: ClientState::new(greeting, socket.patience()),
                calendar: late::Calendar::new(node.clone(), caller.is_some()),
                quota: Default::default(),
                prompts: Default::default(),
                redial: Default::default(),
                activity: Default::default(),
                whereabouts: Default::default(),
                idempotent: IdempotentState { spare_ids: self.spare_ids.clone(), ..Default::default() },
                plain: PlainState::new(
                    session.writer.clone(),
                    node.has_sick_links(),
                    self.restarted_at.is_some_and(moves::may_be_moving_back),
                    Presence::new(socket.clone()),
                ),
                key_seq_gaps: Default::default(),
                fetch: Box::new(FetchState::new(node.consumer_threads())),
                groups: Default::default(),
                announcer: Default::default(),
                room: session.rooms.for_connection(),
            };
            let refused = async {
                node.until_refused(caller?, &*socket).await;
                Some(())
            };
            let serving =
                Box::pin(connection::serve(connection, session, input, output, self.hang_ups.clone()));
            tokio::select! {
                biased;
                Some(()) = refused => anyhow::bail!("its credential is no longer valid, or has too many connections"),
                ending = serving => ending,
            }
        };
        if let Err(error) = serving.await {
            tracing::debug!(%error, %peer, "a Kafka connection has failed");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
