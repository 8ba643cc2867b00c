//! The choices that every TLS connection shares.

use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{WantsClientCert, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};

pub(crate) const NODE_NAME: &str = "node.tidelog.internal";

/// The name to expect of any node. Every node's certificate carries it beside its host's name.
///
/// All nodes are trusted alike and any may relay for any other, so telling them apart would protect
/// nothing, and would break when an address changes or a proxy stands between.
pub fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("it is a valid name")
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    // Its first use gathers entropy for tens of milliseconds, which no handshake should wait for. One would meet any error again.
    _ = provider.secure_random.fill(&mut [0]);
    Arc::new(provider)
}

pub(crate) fn dialler(
    authority: &str,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(provider());
    Ok(builder.with_protocol_versions(&[&rustls::version::TLS13])?.with_root_certificates(roots(authority)?))
}

pub(crate) fn acceptor(
    clients: Arc<dyn ClientCertVerifier>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, rustls::Error> {
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    let mut config = builder.with_client_cert_verifier(clients).with_single_cert(chain, key)?;
    // Connections are long-lived, and a ticket would be good at one node only.
    config.send_tls13_tickets = 0;
    Ok(config)
}

pub(crate) fn for_http(mut config: ServerConfig) -> ServerConfig {
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    config
}

pub(crate) fn roots(authority: &str) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    certificates(authority)?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    Ok(Arc::new(roots))
}

pub(crate) fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, rustls::Error> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().map_err(unusable)
}

/// Checks `chain` as another node would, whichever of the two has dialled.
pub(crate) fn verify_node(chain: &[CertificateDer<'_>], authority: &str) -> Result<(), rustls::Error> {
    let (own, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    let (roots, now) = (roots(authority)?, UnixTime::now());
    let of_servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider()).build();
    of_servers.map_err(unusable)?.verify_server_cert(own, intermediates, &node_name(), &[], now)?;
    let of_clients = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
    of_clients.map_err(unusable)?.verify_client_cert(own, intermediates, now).map(drop)
}

pub(crate) fn first_expiry<'a>(
    certificates: impl Iterator<Item = &'a CertificateDer<'a>>,
) -> Result<SystemTime, rustls::Error> {
    let expiry = |der: &CertificateDer<'_>| {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).map_err(unusable)?;
        Ok(certificate.validity().not_after.to_datetime().into())
    };
    let all = certificates.map(expiry).collect::<Result<Vec<_>, rustls::Error>>()?;
    all.into_iter().min().ok_or(rustls::Error::NoCertificatesPresented)
}

pub(crate) fn unusable(reason: impl ToString) -> rustls::Error {
    rustls::Error::General(reason.to_string())
}
