//! Secrets, and the key that they are all derived from.

use std::fmt;

use ring::rand::SystemRandom;
use ring::{digest, hmac};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tidelog_protocol::CredentialId;

/// 32 bytes that must not be logged. It has no `Display`, and its `Debug` says nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl Secret {
    /// A new one, from the operating system.
    pub fn random() -> Self {
        Self(ring::rand::generate(&SystemRandom::new()).expect("the system has randomness").expose())
    }

    /// The secret that `text` spells in hex.
    pub fn parse(text: &str) -> Option<Self> {
        hex::FromHex::from_hex(text).ok().map(Self)
    }

    /// In hex, as it is typed into a browser or an AWS profile.
    pub fn reveal(&self) -> String {
        hex::encode(self.0)
    }

    /// The id of the credential that this ticket claims.
    ///
    /// Whoever issues a credential draws a ticket, and a node trades it for the secret. An id is a hash of
    /// its ticket, so not even an administrator can fetch the secret of a credential that another issued.
    pub fn claims(&self) -> CredentialId {
        let hash = digest::digest(&digest::SHA256, &self.0);
        CredentialId(u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes")))
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// What every node knows and no client does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterKey(pub(crate) Secret);

impl ClusterKey {
    /// The secret that goes with `id`, whether or not the map gives that id any rights.
    pub fn secret_of(&self, id: CredentialId) -> Secret {
        self.derive(&id.0.to_le_bytes())
    }

    /// What a node's gateway shows when it acts for `id`. That credential's holder cannot work it out.
    pub(crate) fn deputys_secret_of(&self, id: CredentialId) -> Secret {
        self.derive(&[&b"deputy"[..], &id.0.to_le_bytes()].concat())
    }

    fn derive(&self, purpose: &[u8]) -> Secret {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0.0), purpose);
        Secret(tag.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }
}
