//! How a credential was encoded before there were numbered fields.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Credential, CredentialId, Grant, Quota};

pub(super) fn serialize<S: Serializer>(credential: &Credential, serializer: S) -> Result<S::Ok, S::Error> {
    StoredCredential::from(credential.clone()).serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Credential, D::Error> {
    StoredCredential::deserialize(deserializer).map(Into::into)
}

#[derive(Serialize, Deserialize)]
struct StoredCredential {
    id: CredentialId,
    name: String,
    grants: Vec<Grant>,
    state: CredentialState,
}

/// The first two have the bytes of the flag `revoked`, which earlier releases stored in this place.
#[derive(PartialEq, Serialize, Deserialize)]
enum CredentialState {
    Valid,
    Revoked,
    Limited(Quota),
}

impl From<Credential> for StoredCredential {
    fn from(Credential { id, name, grants, revoked, quota, .. }: Credential) -> Self {
        let state = match revoked {
            true => CredentialState::Revoked,
            false if quota == Quota::default() => CredentialState::Valid,
            false => CredentialState::Limited(quota),
        };
        Self { id, name, grants, state }
    }
}

impl From<StoredCredential> for Credential {
    fn from(StoredCredential { id, name, grants, state }: StoredCredential) -> Self {
        let quota = if let CredentialState::Limited(quota) = state { quota } else { Quota::default() };
        Self { revoked: state == CredentialState::Revoked, quota, ..Self::new(id, &name, grants) }
    }
}

#[test]
fn a_credential_without_a_quota_has_the_bytes_of_earlier_releases() {
    for revoked in [false, true] {
        let old = crate::codec::encode(&(CredentialId(7), "billing", Vec::<Grant>::new(), revoked));
        let credential: Credential = crate::codec::stored::decode(&old).unwrap();
        assert_eq!((credential.revoked, credential.quota), (revoked, Quota::default()));
        assert_eq!(crate::codec::encode(&crate::codec::stored::Unmarked(credential)), old);
    }
}
