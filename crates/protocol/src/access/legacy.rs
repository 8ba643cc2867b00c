//! How a credential was encoded before there were numbered fields.

use serde::{Deserialize, Deserializer};

use super::{Credential, CredentialId, Grant, Quota};

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Credential, D::Error> {
    StoredCredential::deserialize(deserializer).map(Into::into)
}

#[derive(Deserialize)]
struct StoredCredential {
    id: CredentialId,
    name: String,
    grants: Vec<Grant>,
    state: CredentialState,
}

/// The first two have the bytes of the flag `revoked`, which earlier releases stored in this place.
#[derive(PartialEq, Deserialize)]
enum CredentialState {
    Valid,
    Revoked,
    Limited(Quota),
}

impl From<StoredCredential> for Credential {
    fn from(StoredCredential { id, name, grants, state }: StoredCredential) -> Self {
        let quota = if let CredentialState::Limited(quota) = state { quota } else { Quota::default() };
        Self { revoked: state == CredentialState::Revoked, quota, ..Self::new(id, &name, grants) }
    }
}

#[test]
fn a_credential_from_before_quotas_has_none() {
    for revoked in [false, true] {
        let old = crate::codec::encode(&(CredentialId(7), "billing", Vec::<Grant>::new(), revoked));
        let credential: Credential = crate::codec::stored::decode(&old).unwrap();
        assert_eq!((credential.revoked, credential.quota), (revoked, Quota::default()));
    }
}
