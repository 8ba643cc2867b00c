//! Acting for others, as the services on a node's HTTP port do.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};

use tidelog_protocol::wire::Origin;
use tidelog_protocol::{CredentialId, StreamId};
use tidelog_security::NodeIdentity;

use crate::{Client, ClientOptions};

/// Beyond this, the session that has gone unused for longest is dropped, and made again when it is needed.
const MAX_SESSIONS: usize = 64;

/// Keeps a stopping node running until what it gives is dropped. It gives nothing if it is too late to begin a write.
pub type BeginWrite = Arc<dyn Fn() -> Option<Box<dyn Send + Sync>> + Send + Sync>;

/// Asks the node whether its map shows a stream to be deleted.
pub type IsDeleted = Arc<dyn Fn(StreamId) -> Pin<Box<dyn Future<Output = bool> + Send>> + Send + Sync>;

tokio::task_local!(static ORIGIN: Option<Origin>);

/// Does `work` for a caller who is at `origin`, which the audit trail then gives for the changes that it makes.
pub fn on_behalf_of<T>(origin: Option<Origin>, work: impl Future<Output = T>) -> impl Future<Output = T> {
    ORIGIN.scope(origin, work)
}

/// For whom the present task is at work.
pub fn origin() -> Option<Origin> {
    ORIGIN.try_get().ok().flatten()
}

/// Who a session is for. In a cluster without security, nobody in particular.
type Caller = Option<CredentialId>;

/// Keeps a session of type `S` for each caller, on a client that has just that caller's rights.
///
/// A service built on it needs no rules of its own: the nodes hold it to the credential, as they would hold
/// the caller. It holds nothing until the first session is asked for.
pub struct Deputy<S> {
    make: Box<dyn Fn(Client) -> S + Send + Sync>,
    client: Client,
    identity: Option<NodeIdentity>,
    /// The most recently used first.
    sessions: Mutex<VecDeque<(Caller, Arc<S>)>>,
}

impl<S> std::fmt::Debug for Deputy<S> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Deputy").finish_non_exhaustive()
    }
}

impl<S> Deputy<S> {
    /// Acts through `client`. In a secured cluster it needs a node's identity.
    pub fn new(client: Client, identity: Option<NodeIdentity>) -> Self
    where
        S: From<Client> + 'static,
    {
        Self::with(client, identity, S::from)
    }

    /// The same, for sessions that share something.
    pub fn with(
        client: Client,
        identity: Option<NodeIdentity>,
        make: impl Fn(Client) -> S + Send + Sync + 'static,
    ) -> Self {
        Self { make: Box::new(make), client, identity, sessions: Mutex::default() }
    }

    /// The session of a caller **who has proved who it is**.
    pub fn session(&self, caller: Caller) -> Arc<S> {
        let mut sessions = self.sessions.lock().unwrap_or_else(PoisonError::into_inner);
        let known = sessions.iter().position(|(id, _)| *id == caller).and_then(|at| sessions.remove(at));
        let session =
            known.map_or_else(|| Arc::new((self.make)(self.client_of(caller))), |(_, session)| session);
        sessions.push_front((caller, session.clone()));
        // One that is in use stays, or its caller would have two, each with the whole of its limits.
        let mut places = 0..MAX_SESSIONS;
        sessions.retain(|(_, session)| places.next().is_some() || Arc::strong_count(session) > 1);
        session
    }

    /// A client with that caller's rights, and no session. One that ends up without credentials is one that a secured cluster lets do nothing.
    pub fn client_of(&self, caller: Caller) -> Client {
        let credentials = caller.zip(self.identity.as_ref()).map(|(id, identity)| identity.as_deputy_of(id));
        self.client.with(ClientOptions { credentials, ..self.client.options().clone() })
    }
}
