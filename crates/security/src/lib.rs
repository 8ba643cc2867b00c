//! Certificates, keys and credentials, and the TLS settings made from them.
//!
//! Each cluster has its own [`Authority`], which signs certificates for its nodes and for nothing else.
//! So a connection that shows one is a node, and a client can never pass for one.
//!
//! A client shows [`Credentials`] instead, inside TLS: an id, and a secret that is a keyed hash of that
//! id under the [`ClusterKey`]. The cluster's map says what each id may do and holds no secret. Neither
//! does any data folder, backup or log. Yet every node can work a secret out, as SigV4 needs it to.

mod authority;
mod cipher;
mod company;
mod credentials;
mod file;
#[cfg(test)]
mod golden;
mod identity;
mod replaceable;
mod scram;
mod secret;
mod tls;

pub use authority::{Authority, Rotation};
pub use company::CompanyCertificate;
pub use credentials::{Credentials, Proof};
pub use identity::NodeIdentity;
pub use scram::{SaltedPassword, Scram, ScramExchange};
pub use secret::{ClusterKey, Secret};
pub use tls::node_name;

use std::path::PathBuf;

/// Why keys could not be made, saved or loaded. It never quotes them.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system said no.
    #[error("cannot use {path}: {1}", path = .0.display())]
    File(PathBuf, std::io::Error),
    /// A file is not of the kind that was wanted.
    #[error("{path} does not hold {1}: `tidelog certs --help` says which file is which", path = .0.display())]
    Format(PathBuf, &'static str),
    /// A certificate or key does not decode, or the two do not match.
    #[error("a certificate or key is unusable: {0}")]
    Tls(#[from] rustls::Error),
    /// A company's certificate cannot be shown.
    #[error("cannot use {path}: {1}", path = .0.display())]
    Unfit(PathBuf, String),
    /// A running node was given another cluster's identity.
    #[error("{path} has another cluster key: it was not made with this cluster's authority.toml", path = .0.display())]
    OtherCluster(PathBuf),
    /// A step of a [`Rotation`] was skipped or repeated.
    #[error("the next step of the rotation is `{0}`")]
    OutOfStep(&'static str),
    /// A certificate could not be made.
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
}
