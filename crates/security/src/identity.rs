//! What a node needs.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoClientAuth, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::{ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use tidelog_protocol::CredentialId;

use crate::{ClusterKey, Credentials, Error, Proof, file, tls};

/// One node's certificate and keys.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub(crate) cluster_key: ClusterKey,
    pub(crate) private_key: String,
    pub(crate) certificate: String,
    pub(crate) authority: String,
}

impl NodeIdentity {
    /// Reads a file that `tidelog certs` wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        file::load(path, "a node's identity")
    }

    /// Writes a new file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::save(path, self)
    }

    /// What it checks clients' secrets with.
    pub fn cluster_key(&self) -> &ClusterKey {
        &self.cluster_key
    }

    /// A client's credentials, for acting with that client's rights once it has proved who it is.
    pub fn credentials_of(&self, id: CredentialId) -> Result<Credentials, Error> {
        Credentials::new(Proof { id, secret: self.cluster_key.secret_of(id) }, &self.authority)
    }

    /// For the port that nodes and clients share. A certificate is optional there, but one that is shown
    /// must be a node's.
    pub fn acceptor(&self) -> Result<Arc<ServerConfig>, Error> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(tls::roots(&self.authority)?, tls::provider());
        self.server(verifier.allow_unauthenticated().build().map_err(tls::unusable)?)
    }

    /// For the HTTP port, where asking for a certificate would only puzzle a browser.
    pub fn http_acceptor(&self) -> Result<Arc<ServerConfig>, Error> {
        let mut config = Arc::unwrap_or_clone(self.server(Arc::new(NoClientAuth))?);
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Arc::new(config))
    }

    /// For the Kafka port, whose clients say who they are with SASL.
    pub fn kafka_acceptor(&self) -> Result<Arc<ServerConfig>, Error> {
        self.server(Arc::new(NoClientAuth))
    }

    /// For dialling other nodes.
    pub fn dialler(&self) -> Result<Arc<ClientConfig>, Error> {
        let (chain, key) = self.decode()?;
        Ok(Arc::new(tls::dialler(&self.authority)?.with_client_auth_cert(chain, key)?))
    }

    fn server(&self, verifier: Arc<dyn ClientCertVerifier>) -> Result<Arc<ServerConfig>, Error> {
        let (chain, key) = self.decode()?;
        let builder =
            ServerConfig::builder_with_provider(tls::provider()).with_safe_default_protocol_versions()?;
        let mut config = builder.with_client_cert_verifier(verifier).with_single_cert(chain, key)?;
        // Connections are long-lived, and a ticket would be good at one node only.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    fn decode(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Error> {
        let key = PrivateKeyDer::from_pem_slice(self.private_key.as_bytes());
        let key = key.map_err(|_| tls::unusable("the private key is not PEM"))?;
        Ok((tls::certificates(&self.certificate)?, key))
    }
}

impl fmt::Debug for NodeIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("NodeIdentity").finish_non_exhaustive()
    }
}
