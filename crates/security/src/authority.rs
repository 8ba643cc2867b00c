//! The root of one cluster's trust. Only adding a node needs it, so it can be kept offline.

use std::fmt;
use std::path::Path;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use serde::{Deserialize, Serialize};
use tidelog_protocol::CredentialId;

use crate::{ClusterKey, Credentials, Error, NodeIdentity, Proof, Secret, file, tls};

/// It signs nodes' certificates, and hands each node the cluster key.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    cluster_key: ClusterKey,
    private_key: String,
    certificate: String,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Self, Error> {
        let key = KeyPair::generate()?;
        let certificate = authority_params().self_signed(&key)?.pem();
        Ok(Self { cluster_key: ClusterKey(Secret::random()), private_key: key.serialize_pem(), certificate })
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        file::load(path, "a cluster's authority")
    }

    /// Writes a new file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::save(path, self)
    }

    /// Its certificate in PEM, for browsers and other HTTP clients. It is no secret.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// The identity of the nodes on `host`, which is a name or an IP address.
    pub fn issue(&self, host: &str) -> Result<NodeIdentity, Error> {
        let mut params = CertificateParams::new([host.into(), tls::NODE_NAME.into()])?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&self.private_key)?);
        let key = KeyPair::generate()?;
        Ok(NodeIdentity {
            cluster_key: self.cluster_key.clone(),
            private_key: key.serialize_pem(),
            certificate: params.signed_by(&key, &issuer)?.pem(),
            authority: self.certificate.clone(),
        })
    }

    /// The credentials that the cluster is born with.
    pub fn first_credentials(&self) -> Result<Credentials, Error> {
        let id = CredentialId::FIRST;
        Credentials::new(Proof { id, secret: self.cluster_key.secret_of(id) }, &self.certificate)
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "tidelog cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

impl fmt::Debug for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Authority").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_secret_is_good_for_one_id_in_one_cluster() {
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let proof = ours.first_credentials().unwrap().proof().clone();
        assert_eq!(proof.verify(ours.issue("a").unwrap().cluster_key()), Some(CredentialId::FIRST));
        assert_eq!(proof.verify(&theirs.cluster_key), None);
        assert_eq!(Proof { id: CredentialId(1), ..proof }.verify(&ours.cluster_key), None);
    }

    #[test]
    fn secrets_stay_out_of_sight() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("admin.toml");
        let credentials = Authority::generate().unwrap().first_credentials().unwrap();
        let secret = credentials.proof().secret.reveal();
        credentials.save(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
        assert!(credentials.save(&path).is_err(), "a file of secrets is never replaced");
        assert_eq!(Credentials::load(&path).unwrap().proof().secret.reveal(), secret);
        assert!(!format!("{credentials:?}").contains(&secret));

        std::fs::write(&path, format!("secret = \"{secret}")).unwrap();
        assert!(!format!("{:?}", Credentials::load(&path).unwrap_err()).contains(&secret));
    }
}
