//! The server's side of SCRAM (RFC 5802), on `rsasl`. The password is a credential's secret, so nothing is stored for it.

use std::num::NonZeroU32;
use std::sync::Arc;

use ring::{digest, hmac, pbkdf2};
use rsasl::callback::{Context, Request, SessionCallback, SessionData};
use rsasl::mechanisms::scram::properties::ScramStoredPassword;
use rsasl::mechanisms::scram::{SCRAM_SHA256, SCRAM_SHA512};
use rsasl::prelude::{Mechanism, Mechname, Registry, SASLConfig, SASLServer, Session, SessionError};
use rsasl::property::AuthId;
use rsasl::validate::{Validate, Validation, ValidationError};
use tidelog_protocol::CredentialId;

use crate::ClusterKey;

/// The fewest that Kafka's clients accept. A secret of 256 random bits needs no stretching.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

static MECHANISMS: [Mechanism; 2] = [SCRAM_SHA256, SCRAM_SHA512];

/// One of the two mechanisms that Kafka has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scram {
    /// SCRAM-SHA-256.
    Sha256,
    /// SCRAM-SHA-512.
    Sha512,
}

impl Scram {
    /// Both, in the order in which Kafka lists them.
    pub const ALL: [Self; 2] = [Self::Sha512, Self::Sha256];

    /// As SASL names it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Sha256 => "SCRAM-SHA-256",
            Self::Sha512 => "SCRAM-SHA-512",
        }
    }
}

/// What a server needs of one credential's password.
pub struct SaltedPassword {
    id: CredentialId,
    scram: Scram,
    stored_key: digest::Digest,
    server_key: hmac::Tag,
}

impl SaltedPassword {
    /// It takes a few milliseconds. The salt is the id, which is the same at every node.
    pub fn of(key: &ClusterKey, id: CredentialId, scram: Scram) -> Self {
        let (stretch, mac) = match scram {
            Scram::Sha256 => (pbkdf2::PBKDF2_HMAC_SHA256, hmac::HMAC_SHA256),
            Scram::Sha512 => (pbkdf2::PBKDF2_HMAC_SHA512, hmac::HMAC_SHA512),
        };
        let mut salted = vec![0; mac.digest_algorithm().output_len()];
        pbkdf2::derive(
            stretch,
            ITERATIONS,
            &id.0.to_le_bytes(),
            key.secret_of(id).reveal().as_bytes(),
            &mut salted,
        );
        let sign = |words: &[u8]| hmac::sign(&hmac::Key::new(mac, &salted), words);
        let stored_key = digest::digest(mac.digest_algorithm(), sign(b"Client Key").as_ref());
        Self { id, scram, stored_key, server_key: sign(b"Server Key") }
    }
}

/// A login that awaits its client's proof.
pub struct ScramExchange(Session<Proven>);

impl ScramExchange {
    /// Gives the answer to a client's first message, unless that is malformed.
    pub fn begin(password: Arc<SaltedPassword>, message: &[u8]) -> Option<(Self, Vec<u8>)> {
        let name = Mechname::parse(password.scram.name().as_bytes()).ok()?;
        let config = SASLConfig::builder()
            .with_registry(Registry::with_mechanisms(&MECHANISMS))
            .with_callback(Callback(password));
        let (mut session, mut answer) =
            (SASLServer::new(config.ok()?).start_suggested(name).ok()?, Vec::new());
        session.step(Some(message), &mut answer).ok()?.is_running().then_some((Self(session), answer))
    }

    /// Gives the server's own proof, if the client's is good.
    pub fn finish(mut self, message: &[u8]) -> Option<Vec<u8>> {
        let mut answer = Vec::new();
        self.0.step(Some(message), &mut answer).ok()?;
        self.0.validation().map(|()| answer)
    }
}

struct Proven;

impl Validation for Proven {
    type Value = ();
}

struct Callback(Arc<SaltedPassword>);

impl SessionCallback for Callback {
    fn callback(
        &self,
        _: &SessionData,
        context: &Context,
        request: &mut Request,
    ) -> Result<(), SessionError> {
        let SaltedPassword { id, stored_key, server_key, .. } = &*self.0;
        if context.get_ref::<AuthId>().is_some_and(|user| user.parse() == Ok(*id)) {
            let salt = id.0.to_le_bytes();
            let password =
                ScramStoredPassword::new(ITERATIONS.get(), &salt, stored_key.as_ref(), server_key.as_ref());
            request.satisfy::<ScramStoredPassword>(&password)?;
        }
        Ok(())
    }

    /// The library calls this only for a proof that is good.
    fn validate(
        &self,
        _: &SessionData,
        _: &Context,
        validate: &mut Validate<'_>,
    ) -> Result<(), ValidationError> {
        validate.with::<Proven, _>(|| Ok(())).map(drop)
    }
}

impl std::fmt::Debug for SaltedPassword {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SaltedPassword(..)")
    }
}

impl std::fmt::Debug for ScramExchange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ScramExchange(..)")
    }
}
