//! What a node needs: the file that `tidelog certs` writes for it, and the TLS settings made from that.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::{NoClientAuth, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::{ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use tidelog_protocol::CredentialId;

use crate::credentials::Trust;
use crate::replaceable::Replaceable;
use crate::{ClusterKey, CompanyCertificate, Credentials, Error, Proof, file, tls};

const KIND: &str = "a node's identity";

/// One node's certificate and keys.
///
/// A [reload](Self::reload) changes every clone, and all credentials that were made from one. So ask it for TLS
/// settings at each connection, and do not keep them.
#[derive(Clone)]
pub struct NodeIdentity {
    cluster_key: ClusterKey,
    settings: Replaceable<Settings>,
    trust: Replaceable<Trust>,
    company: Option<CompanyCertificate>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub cluster_key: ClusterKey,
    pub private_key: String,
    pub certificate: String,
    pub authority: String,
}

struct Settings {
    saved: Saved,
    expires_at: SystemTime,
    acceptor: Arc<ServerConfig>,
    http_acceptor: Arc<ServerConfig>,
    kafka_acceptor: Arc<ServerConfig>,
    dialler: Arc<ClientConfig>,
}

impl NodeIdentity {
    pub(crate) fn new(saved: Saved) -> Result<Self, Error> {
        Ok(Self {
            cluster_key: saved.cluster_key.clone(),
            trust: Replaceable::new(Trust::new(&saved.authority)?),
            settings: Replaceable::new(Settings::new(saved)?),
            company: None,
        })
    }

    /// Reads a file that `tidelog certs` wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::new(file::load(path, KIND)?)
    }

    /// The same, but its Kafka and HTTP ports show this certificate, if there is one.
    #[must_use]
    pub fn showing(self, company: Option<CompanyCertificate>) -> Self {
        Self { company, ..self }
    }

    /// Fails unless a node that trusts the same authorities would accept its certificate now.
    pub fn verify(&self) -> Result<(), Error> {
        self.settings.get().saved.verify()
    }

    /// Takes up what is in the file now, and says whether that was new. After an error nothing has changed.
    pub fn reload(&self, path: &Path) -> Result<bool, Error> {
        let saved: Saved = file::load(path, KIND)?;
        if saved == self.settings.get().saved {
            return Ok(false);
        }
        if saved.cluster_key != self.cluster_key {
            return Err(Error::OtherCluster(path.into()));
        }
        saved.verify()?;
        let (trust, settings) = (Trust::new(&saved.authority)?, Settings::new(saved)?);
        self.trust.replace(trust);
        self.settings.replace(settings);
        Ok(true)
    }

    /// Writes a new file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::save(path, &self.settings.get().saved)
    }

    /// When the first of its certificates expires, its authorities' included.
    pub fn expires_at(&self) -> SystemTime {
        self.company
            .iter()
            .map(|it| it.settings.get().expires_at)
            .fold(self.settings.get().expires_at, Ord::min)
    }

    /// What it checks clients' secrets with. It never changes.
    pub fn cluster_key(&self) -> &ClusterKey {
        &self.cluster_key
    }

    /// A client's own credentials.
    pub fn credentials_of(&self, id: CredentialId) -> Credentials {
        Credentials::trusting(Proof { id, secret: self.cluster_key.secret_of(id) }, self.trust.clone())
    }

    /// For acting with a client's rights once it has proved who it is. Nodes take their holder's word for where that client is.
    pub fn as_deputy_of(&self, id: CredentialId) -> Credentials {
        Credentials::trusting(
            Proof { id, secret: self.cluster_key.deputys_secret_of(id) },
            self.trust.clone(),
        )
    }

    /// Credentials for work that the node does by itself, as a client. They have every right, and cannot be revoked.
    pub fn own_credentials(&self) -> Credentials {
        let nobody = crate::Secret([0; 32]);
        let proof = Proof { id: nobody.claims(), secret: nobody };
        Credentials::trusting(proof, self.trust.clone()).of_node(self.clone())
    }

    /// For the port that nodes and clients share. A certificate is optional there, but one that is shown
    /// must be a node's.
    pub fn acceptor(&self) -> Arc<ServerConfig> {
        self.settings.get().acceptor.clone()
    }

    /// For the HTTP port, where asking for a certificate would only puzzle a browser.
    pub fn http_acceptor(&self) -> Arc<ServerConfig> {
        match &self.company {
            Some(company) => company.settings.get().http_acceptor.clone(),
            None => self.settings.get().http_acceptor.clone(),
        }
    }

    /// For the Kafka port, whose clients say who they are with SASL.
    pub fn kafka_acceptor(&self) -> Arc<ServerConfig> {
        match &self.company {
            Some(company) => company.settings.get().kafka_acceptor.clone(),
            None => self.settings.get().kafka_acceptor.clone(),
        }
    }

    /// For dialling other nodes.
    pub fn dialler(&self) -> Arc<ClientConfig> {
        self.settings.get().dialler.clone()
    }
}

impl Saved {
    fn verify(&self) -> Result<(), Error> {
        Ok(tls::verify_node(&tls::certificates(&self.certificate)?, &self.authority)?)
    }
}

impl Settings {
    fn new(saved: Saved) -> Result<Self, Error> {
        let (chain, authorities) =
            (tls::certificates(&saved.certificate)?, tls::certificates(&saved.authority)?);
        let key = PrivateKeyDer::from_pem_slice(saved.private_key.as_bytes());
        let key = key.map_err(|_| tls::unusable("the private key is not PEM"))?;
        let server =
            |clients: Arc<dyn ClientCertVerifier>| tls::acceptor(clients, chain.clone(), key.clone_key());
        let nodes =
            WebPkiClientVerifier::builder_with_provider(tls::roots(&saved.authority)?, tls::provider());
        Ok(Self {
            expires_at: tls::first_expiry(chain.iter().chain(&authorities))?,
            acceptor: server(nodes.allow_unauthenticated().build().map_err(tls::unusable)?)?.into(),
            http_acceptor: tls::for_http(server(Arc::new(NoClientAuth))?).into(),
            kafka_acceptor: server(Arc::new(NoClientAuth))?.into(),
            dialler: tls::dialler(&saved.authority)?.with_client_auth_cert(chain, key)?.into(),
            saved,
        })
    }
}

impl fmt::Debug for NodeIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("NodeIdentity").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Authority;

    fn fields(identity: &NodeIdentity) -> toml::Table {
        toml::Table::try_from(&identity.settings.get().saved).unwrap()
    }

    #[test]
    fn a_bad_file_changes_nothing() {
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let identity = ours.issue("a", None).unwrap();
        let (old, new) = (fields(&identity), fields(&ours.issue("a", None).unwrap()));
        let foreign = fields(&theirs.issue("a", None).unwrap());
        let expired =
            fields(&ours.issue("a", Some(SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30))).unwrap());
        let new_but = |field: &str, from: &toml::Table| {
            let mut mixed = new.clone();
            mixed[field] = from[field].clone();
            mixed.to_string()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        let reload = |text: &str| {
            std::fs::write(&file, text).unwrap();
            identity.reload(file.path())
        };

        let whole = new.to_string();
        let cut_short = (0..whole.trim_end().len()).map(|length| whole[..length].to_string());
        let mixed =
            [new_but("private_key", &old), new_but("authority", &foreign), new_but("cluster_key", &foreign)];
        for text in cut_short.chain(mixed).chain([foreign.to_string(), expired.to_string()]) {
            assert!(reload(&text).is_err() && fields(&identity) == old, "{text}");
        }
        assert!(reload(&whole).unwrap() && fields(&identity) == new);
        assert!(!reload(&whole).unwrap());
    }

    #[test]
    fn credentials_that_were_made_earlier_follow_a_change_of_authority() {
        let mut authority = Authority::generate().unwrap();
        let identity = authority.issue("a", None).unwrap();
        let (credentials, folder) =
            (identity.credentials_of(CredentialId::FIRST), tempfile::tempdir().unwrap());
        let (path, before) = (folder.path().join("node.toml"), credentials.tls());
        authority.rotate(crate::Rotation::Add).unwrap();
        authority.issue("a", None).unwrap().save(&path).unwrap();
        identity.reload(&path).unwrap();
        assert!(!Arc::ptr_eq(&before, &credentials.tls()));
    }
}
