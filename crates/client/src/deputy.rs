//! Acting for others, as the services on a node's HTTP port do.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use tidelog_protocol::CredentialId;
use tidelog_security::NodeIdentity;

use crate::{Client, ClientOptions};

/// Beyond this, the session that has gone unused for longest is dropped, and made again when it is needed.
const MAX_SESSIONS: usize = 64;

/// Who a session is for. In a cluster without security, nobody in particular.
type Caller = Option<CredentialId>;

/// Keeps a session of type `S` for each caller, on a client that has just that caller's rights.
///
/// A service built on it needs no rules of its own: the nodes hold it to the credential, as they would hold
/// the caller. It holds nothing until the first session is asked for.
#[derive(Debug)]
pub struct Deputy<S> {
    client: Client,
    identity: Option<NodeIdentity>,
    /// The most recently used first.
    sessions: Mutex<VecDeque<(Caller, Arc<S>)>>,
}

impl<S: From<Client>> Deputy<S> {
    /// Acts through `client`. In a secured cluster it needs a node's identity.
    pub fn new(client: Client, identity: Option<NodeIdentity>) -> Self {
        Self { client, identity, sessions: Mutex::default() }
    }

    /// The session of a caller **who has proved who it is**.
    pub fn session(&self, caller: Caller) -> Arc<S> {
        let mut sessions = self.sessions.lock().unwrap_or_else(PoisonError::into_inner);
        let known = sessions.iter().position(|(id, _)| *id == caller).and_then(|at| sessions.remove(at));
        let session = known.map_or_else(|| Arc::new(self.client_of(caller).into()), |(_, session)| session);
        sessions.push_front((caller, session.clone()));
        sessions.truncate(MAX_SESSIONS);
        session
    }

    /// The session of a caller who has had one lately.
    pub fn existing_session(&self, caller: Caller) -> Option<Arc<S>> {
        let sessions = self.sessions.lock().unwrap_or_else(PoisonError::into_inner);
        sessions.iter().find(|(id, _)| *id == caller).map(|(_, session)| session.clone())
    }

    /// A client that ends up without credentials is one that a secured cluster lets do nothing.
    fn client_of(&self, caller: Caller) -> Client {
        let credentials =
            caller.zip(self.identity.as_ref()).map(|(id, identity)| identity.credentials_of(id));
        self.client.with(ClientOptions { credentials, ..self.client.options().clone() })
    }
}
