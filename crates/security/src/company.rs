//! A certificate from some other authority, for the clients of the Kafka and HTTP ports. Nodes and native clients never see it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::ServerConfig;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{NoClientAuth, ParsedCertificate};

use crate::replaceable::Replaceable;
use crate::{Error, tls};

/// A chain and its key, from two files in PEM. A [reload](Self::reload) changes every clone.
#[derive(Clone)]
pub struct CompanyCertificate {
    paths: Arc<[PathBuf; 2]>,
    host: Option<Arc<str>>,
    pub(crate) settings: Replaceable<Settings>,
}

pub(crate) struct Settings {
    texts: [String; 2],
    pub expires_at: SystemTime,
    pub http_acceptor: Arc<ServerConfig>,
    pub kafka_acceptor: Arc<ServerConfig>,
}

impl CompanyCertificate {
    /// The `chain` begins with the node's own certificate, which must be valid now, and for the `host` to which clients are sent, if they are.
    pub fn load(chain: PathBuf, key: PathBuf, host: Option<&str>) -> Result<Self, Error> {
        let paths = [chain, key];
        Ok(Self {
            settings: Replaceable::new(Settings::new(&paths, read(&paths)?, host)?),
            host: host.map(Into::into),
            paths: paths.into(),
        })
    }

    /// Takes up what is in the files now, and says whether that was new. After an error nothing has changed.
    pub fn reload(&self) -> Result<bool, Error> {
        let texts = read(&self.paths)?;
        if texts == self.settings.get().texts {
            return Ok(false);
        }
        self.settings.replace(Settings::new(&self.paths, texts, self.host.as_deref())?);
        Ok(true)
    }

    /// The file of its chain.
    pub fn path(&self) -> &Path {
        &self.paths[0]
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> Result<[String; 2], Error> {
    let read =
        |path: &PathBuf| std::fs::read_to_string(path).map_err(|error| Error::File(path.clone(), error));
    Ok([read(chain)?, read(key)?])
}

fn names(certificate: &CertificateDer<'_>, host: &str) -> bool {
    let name = ServerName::try_from(host.trim_matches(['[', ']'])).ok();
    ParsedCertificate::try_from(certificate)
        .ok()
        .zip(name)
        .is_some_and(|(it, name)| verify_server_name(&it, &name).is_ok())
}

impl Settings {
    fn new(
        [chain_path, key_path]: &[PathBuf; 2],
        texts: [String; 2],
        host: Option<&str>,
    ) -> Result<Self, Error> {
        let unfit = |why: &str| Error::Unfit(chain_path.clone(), why.into());
        let chain = tls::certificates(&texts[0]).unwrap_or_default();
        let own = chain.first().and_then(|it| x509_parser::parse_x509_certificate(it).ok());
        let (_, own) = own.ok_or_else(|| unfit("it is not a chain of certificates in PEM"))?;
        if !own.validity().is_valid() {
            return Err(unfit("its first certificate has expired, or is not valid yet"));
        }
        if let Some(host) = host.filter(|host| !names(&chain[0], host)) {
            return Err(unfit(&format!(
                "its first certificate does not name {host}, to which Kafka's clients are sent"
            )));
        }
        let key = PrivateKeyDer::from_pem_slice(texts[1].as_bytes()).map_err(|_| {
            Error::Unfit(key_path.clone(), "it is not a private key in PEM, without a password".into())
        })?;
        let kafka = tls::acceptor(Arc::new(NoClientAuth), chain.clone(), key).map_err(|error| {
            unfit(&format!("its first certificate does not go with {}: {error}", key_path.display()))
        })?;
        Ok(Self {
            expires_at: tls::first_expiry(chain.iter())?,
            http_acceptor: tls::for_http(kafka.clone()).into(),
            kafka_acceptor: kafka.into(),
            texts,
        })
    }
}

impl std::fmt::Debug for CompanyCertificate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("CompanyCertificate").field(&self.paths).finish()
    }
}
