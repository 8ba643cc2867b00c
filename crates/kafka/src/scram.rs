//! Finding the salted password for a SCRAM login. That takes milliseconds, and anybody at all may ask for it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tidelog_protocol::CredentialId;
use tidelog_protocol::timing::RETRY;
use tidelog_security::{ClusterKey, SaltedPassword, Scram, ScramExchange};

use crate::{Standing, lock};

pub(crate) struct Passwords {
    key: ClusterKey,
    /// Only of credentials that have been issued, so there are few.
    known: Mutex<BTreeMap<(CredentialId, Scram), Arc<SaltedPassword>>>,
    /// Any other id may be one that the node is about to hear of, or a stranger's invention. So those take turns.
    unknown: tokio::sync::Mutex<()>,
}

/// The user name in a client's first message. Nobody may act as another.
pub(crate) fn claimed_in(message: &[u8]) -> Option<CredentialId> {
    let mut parts = str::from_utf8(message).ok()?.split(',').skip(1);
    let (acting_as, user) = (parts.next()?, parts.next()?.strip_prefix("n=")?);
    user.parse().ok().filter(|_| acting_as.is_empty() || acting_as.strip_prefix("a=") == Some(user))
}

impl Passwords {
    pub fn new(key: ClusterKey) -> Self {
        Self { key, known: Mutex::default(), unknown: Default::default() }
    }

    /// Gives the answer to a client's first `message`, unless that is malformed.
    pub async fn begin(
        &self,
        scram: Scram,
        id: CredentialId,
        message: &[u8],
        node: &dyn Standing,
    ) -> Option<(ScramExchange, Vec<u8>)> {
        let known = lock(&self.known).get(&(id, scram)).cloned();
        let salt = || Arc::new(SaltedPassword::of(&self.key, id, scram));
        let password = match known {
            Some(password) => password,
            None if node.credential(id).await.is_some() => {
                lock(&self.known).entry((id, scram)).or_insert_with(salt).clone()
            }
            None => {
                let _turn = self.unknown.lock().await;
                tokio::time::sleep(RETRY).await;
                salt()
            }
        };
        ScramExchange::begin(password, message)
    }
}
