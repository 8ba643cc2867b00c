//! The root of one cluster's trust. Only making certificates needs it, so it can be kept offline.

use std::fmt;
use std::path::Path;
use std::time::SystemTime;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use serde::{Deserialize, Serialize};
use tidelog_protocol::CredentialId;

use crate::{ClusterKey, Credentials, Error, NodeIdentity, Proof, Secret, file, identity, tls};

/// It signs nodes' certificates, and hands each node the cluster key.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    cluster_key: ClusterKey,
    private_key: String,
    certificate: String,
    /// Between [`Rotation::Add`] and [`Rotation::Switch`], what will sign.
    next: Option<Root>,
    /// Between [`Rotation::Switch`] and [`Rotation::Retire`], the certificate of what used to sign.
    previous: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Root {
    private_key: String,
    certificate: String,
}

/// The steps to a new signing key. The files of one step and those of the next work together.
#[derive(Clone, Copy, Debug)]
pub enum Rotation {
    /// A new key is trusted beside the old one.
    Add,
    /// The new one signs.
    Switch,
    /// The old one is no longer trusted.
    Retire,
}

impl Root {
    fn generate() -> Result<Self, Error> {
        let key = KeyPair::generate()?;
        Ok(Self {
            certificate: authority_params().self_signed(&key)?.pem(),
            private_key: key.serialize_pem(),
        })
    }
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Self, Error> {
        let (cluster_key, Root { private_key, certificate }) =
            (ClusterKey(Secret::random()), Root::generate()?);
        Ok(Self { cluster_key, private_key, certificate, next: None, previous: None })
    }

    /// Takes a step, unless another is due. The cluster key stays, and so does every credential's secret.
    pub fn rotate(&mut self, step: Rotation) -> Result<(), Error> {
        match (step, &self.next, &self.previous) {
            (Rotation::Add, None, None) => self.next = Some(Root::generate()?),
            (Rotation::Switch, Some(next), _) => {
                self.private_key = next.private_key.clone();
                self.previous = Some(std::mem::replace(&mut self.certificate, next.certificate.clone()));
                self.next = None;
            }
            (Rotation::Retire, _, Some(_)) => self.previous = None,
            (_, Some(_), _) => return Err(Error::OutOfStep("switch")),
            (_, _, Some(_)) => return Err(Error::OutOfStep("retire")),
            (_, None, None) => return Err(Error::OutOfStep("add")),
        }
        Ok(())
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        file::load(path, "a cluster's authority")
    }

    /// Writes a new file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::save(path, self)
    }

    /// The certificates to trust, in PEM: one, or two during a rotation. They are no secret.
    pub fn bundle(&self) -> String {
        let other = self.next.as_ref().map(|next| &next.certificate).or(self.previous.as_ref());
        self.certificate.clone() + other.map_or("", String::as_str)
    }

    /// The identity of the nodes on `host`, which is a name or an IP address.
    pub fn issue(&self, host: &str, expires_at: Option<SystemTime>) -> Result<NodeIdentity, Error> {
        let mut params = CertificateParams::new([host.into(), tls::NODE_NAME.into()])?;
        params.distinguished_name.push(DnType::CommonName, host);
        // The default is the year 4096.
        if let Some(time) = expires_at.filter(|time| *time < params.not_after) {
            params.not_after = time.into();
        }
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&self.private_key)?);
        let key = KeyPair::generate()?;
        NodeIdentity::new(identity::Saved {
            cluster_key: self.cluster_key.clone(),
            private_key: key.serialize_pem(),
            certificate: params.signed_by(&key, &issuer)?.pem(),
            authority: self.bundle(),
        })
    }

    /// The credentials that the cluster is born with.
    pub fn first_credentials(&self) -> Result<Credentials, Error> {
        self.credentials_of(CredentialId::FIRST)
    }

    /// Those of any id. They give the rights that the cluster has issued to that id, if any.
    pub fn credentials_of(&self, id: CredentialId) -> Result<Credentials, Error> {
        Credentials::new(Proof { id, secret: self.cluster_key.secret_of(id) }, &self.bundle())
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
        assert_eq!(proof.verify(ours.issue("a", None).unwrap().cluster_key()), Some(CredentialId::FIRST));
        assert_eq!(proof.verify(&theirs.cluster_key), None);
        assert_eq!(Proof { id: CredentialId(1), ..proof }.verify(&ours.cluster_key), None);
    }

    #[test]
    fn a_rotation_skips_no_step_and_repeats_none() {
        let mut authority = Authority::generate().unwrap();
        let (first, steps) = (authority.bundle(), [Rotation::Add, Rotation::Switch, Rotation::Retire]);
        for due in 0..3 {
            assert!([1, 2].iter().all(|ahead| authority.rotate(steps[(due + ahead) % 3]).is_err()));
            authority.rotate(steps[due]).unwrap();
            assert_eq!(authority.bundle().contains(&first), due < 2);
        }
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
