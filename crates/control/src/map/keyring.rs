//! The credentials that have been issued. They count only on nodes that run with security.

use std::collections::BTreeMap;

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Credential, CredentialId, Grant, Numbered, Quota, QuotaChange, Right};

use super::Map;

const MAX_CREDENTIALS: usize = 100_000;
const MAX_GRANTS: usize = 100;
const MAX_NAME_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Numbered)]
pub(super) struct Keyring {
    by_id: BTreeMap<CredentialId, Credential>,
    revocations: u64,
}

impl Default for Keyring {
    fn default() -> Self {
        let grants = vec![Grant { right: Right::Admin, stream: None }];
        let first = Credential {
            id: CredentialId::FIRST,
            name: "admin".into(),
            grants,
            revoked: false,
            quota: Default::default(),
        };
        Self { by_id: [(first.id, first)].into(), revocations: 0 }
    }
}

impl Keyring {
    pub fn issue(&mut self, credential: &Credential) -> Result<(), Refusal> {
        let Credential { id, name, grants, .. } = credential;
        let mut names = grants.iter().flat_map(|grant| &grant.stream).chain([name]);
        let complaint = if grants.len() > MAX_GRANTS || names.any(|name| name.len() > MAX_NAME_BYTES) {
            format!("a credential has at most {MAX_GRANTS} grants, and a name at most {MAX_NAME_BYTES} bytes")
        } else if self.by_id.len() >= MAX_CREDENTIALS {
            format!("the cluster has issued {MAX_CREDENTIALS} credentials, which is its limit")
        } else if self.by_id.contains_key(id) {
            format!("credential {id} has been issued before")
        } else {
            self.by_id.insert(*id, credential.clone());
            return Ok(());
        };
        Err(Refusal::Invalid(complaint))
    }

    pub fn revoke(&mut self, id: CredentialId) -> Result<(), Refusal> {
        if !self.by_id.values().any(|other| other.id != id && other.allows(Right::Admin, None)) {
            let complaint =
                "nobody could administer the cluster without it: first create another with `--admin '*'`";
            return Err(Refusal::Invalid(complaint.into()));
        }
        let credential = self.named(id)?;
        (credential.revoked, credential.quota) = (true, Quota::default());
        self.revocations += 1;
        Ok(())
    }

    pub fn change_quota(&mut self, id: CredentialId, change: QuotaChange) -> Result<(), Refusal> {
        let credential = self.named(id)?;
        if credential.revoked {
            return Err(Refusal::Invalid(format!("credential {id} is revoked")));
        }
        credential.quota = credential.quota.changed(change);
        Ok(())
    }

    fn named(&mut self, id: CredentialId) -> Result<&mut Credential, Refusal> {
        let unknown = format!("there is no credential {id}: `tidelog credential list` lists them all");
        self.by_id.get_mut(&id).ok_or(Refusal::NotFound(unknown))
    }
}

impl Map {
    /// One credential, revoked or not.
    pub fn credential(&self, id: CredentialId) -> Option<&Credential> {
        self.keyring.by_id.get(&id)
    }

    /// Whether a credential is known to be revoked.
    pub fn is_revoked(&self, id: CredentialId) -> bool {
        self.credential(id).is_some_and(|credential| credential.revoked)
    }

    /// Every credential, revoked or not.
    pub fn credentials(&self) -> impl Iterator<Item = &Credential> {
        self.keyring.by_id.values()
    }

    /// For a restore: revokes what `other` has revoked, as long as that leaves an administrator.
    pub fn adopt_revocations(&mut self, other: &Self) {
        for Credential { id, .. } in other.credentials().filter(|it| it.revoked) {
            if !self.is_revoked(*id) {
                _ = self.keyring.revoke(*id);
            }
        }
    }

    /// Rises whenever a credential is revoked.
    pub fn revocations(&self) -> u64 {
        self.keyring.revocations
    }
}
