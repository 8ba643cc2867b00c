//! What a client needs: whom to trust, and how to say who it is.

use std::path::Path;
use std::sync::Arc;

use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use tidelog_protocol::CredentialId;

use crate::replaceable::Replaceable;
use crate::{ClusterKey, Error, Secret, file, tls};

const KIND: &str = "a client's credentials";

/// A client's first frame inside TLS. Its greeting follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    /// Who it claims to be.
    pub id: CredentialId,
    /// What shows that it is.
    pub secret: Secret,
}

impl Proof {
    /// Whose it is, if it is genuine.
    pub fn verify(&self, key: &ClusterKey) -> Option<CredentialId> {
        (key.secret_of(self.id) == self.secret || self.is_a_deputys(key)).then_some(self.id)
    }

    /// Whether it comes from a node's gateway, which acts for that credential.
    pub fn is_a_deputys(&self, key: &ClusterKey) -> bool {
        key.deputys_secret_of(self.id) == self.secret
    }
}

/// A client's way into a secured cluster. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Credentials {
    proof: Proof,
    trust: Replaceable<Trust>,
    /// A node's own client shows that node's certificate instead of the proof.
    node: Option<crate::NodeIdentity>,
}

/// The authorities whose nodes a client will speak to.
#[derive(Debug)]
pub(crate) struct Trust {
    authority: String,
    tls: Arc<ClientConfig>,
}

impl Trust {
    pub fn new(authority: &str) -> Result<Self, Error> {
        Ok(Self {
            authority: authority.into(),
            tls: Arc::new(tls::dialler(authority)?.with_no_client_auth()),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    id: String,
    secret: Secret,
    authority: String,
}

impl Credentials {
    /// Credentials for the cluster whose authority has one of these certificates, in PEM.
    pub fn new(proof: Proof, authority: &str) -> Result<Self, Error> {
        Ok(Self::trusting(proof, Replaceable::new(Trust::new(authority)?)))
    }

    pub(crate) fn trusting(proof: Proof, trust: Replaceable<Trust>) -> Self {
        Self { proof, trust, node: None }
    }

    pub(crate) fn of_node(self, node: crate::NodeIdentity) -> Self {
        Self { node: Some(node), ..self }
    }

    /// Reads a file that `tidelog certs` or `tidelog credential create` wrote.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let Saved { id, secret, authority } = file::load(path.as_ref(), KIND)?;
        let id = id.parse().map_err(|_| Error::Format(path.as_ref().into(), KIND))?;
        Self::new(Proof { id, secret }, &authority)
    }

    /// Writes a new file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let Proof { id, secret } = self.proof.clone();
        file::save(path, &Saved { id: id.to_string(), secret, authority: self.trust.get().authority.clone() })
    }

    /// Other credentials for the same cluster.
    pub fn with_proof(&self, proof: Proof) -> Self {
        Self::trusting(proof, self.trust.clone())
    }

    /// What it shows to nodes.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// Whether it shows a node's certificate instead.
    pub fn are_a_nodes(&self) -> bool {
        self.node.is_some()
    }

    /// How it dials them.
    pub fn tls(&self) -> Arc<ClientConfig> {
        self.node.as_ref().map_or_else(|| self.trust.get().tls.clone(), crate::NodeIdentity::dialler)
    }
}
