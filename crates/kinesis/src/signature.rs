//! Signature Version 4. The access key is a credential's id, and the secret key is its secret.
//!
//! A request is checked by signing it again. That shows only who is asking. Whether they may, and whether they have
//! been revoked, is for the nodes to say.
//!
//! AWS's library derives the key and signs. Its way of spelling out a request is for a client's own: it panics at
//! some, and cannot name HTTP/2's `:authority`. Ours need only know `POST /`.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use aws_sigv4::sign::v4::{calculate_signature, generate_signing_key};
use axum::http::HeaderMap;
use sha2::{Digest, Sha256};
use tidelog_protocol::CredentialId;
use tidelog_security::{ClusterKey, Secret};
use time::OffsetDateTime;
use time::format_description::well_known::Iso8601;

use crate::error::{Kind, Result};
use crate::text;

/// How far a signature's date may be from our clock, which is also how long it can be replayed.
const MAX_SKEW: Duration = Duration::from_secs(300);
/// Without one of each of these in it, a signature could be moved to another place, time or operation.
const MUST_BE_SIGNED: [&[&str]; 3] = [&["host", ":authority"], &["x-amz-date"], &["x-amz-target"]];
const SERVICE: &str = "kinesis";

/// What a request claims.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Signature<'a> {
    access_key: &'a str,
    pub region: &'a str,
    signed_headers: &'a str,
    digest: &'a str,
    date: &'a str,
    pub signed_at: SystemTime,
}

impl<'a> Signature<'a> {
    pub fn parse(headers: &'a HeaderMap) -> Result<Self> {
        let authorization = text(headers, "authorization").ok_or_else(|| {
            Kind::MissingAuthenticationToken.because("sign the request with a credential's id and secret")
        })?;
        let parse = || {
            let fields = authorization.strip_prefix("AWS4-HMAC-SHA256 ")?.split(',');
            let field = |name| fields.clone().find_map(|field| field.trim().strip_prefix(name));
            let mut scope = field("Credential=")?.split('/');
            let date = text(headers, "x-amz-date")?;
            let signed_at = OffsetDateTime::parse(date, &Iso8601::PARSING).ok()?;
            Some(Self {
                access_key: scope.next()?,
                region: scope.nth(1).filter(|region| region.len() <= 64)?,
                signed_headers: field("SignedHeaders=")?,
                digest: field("Signature=")?,
                date,
                signed_at: signed_at.into(),
            })
        };
        parse().ok_or_else(|| {
            Kind::IncompleteSignature
                .because("the Authorization and X-Amz-Date headers are not those of SigV4")
        })
    }

    /// Whose signature it says that it is.
    pub fn claimed_by(&self) -> Option<CredentialId> {
        self.access_key.parse().ok()
    }

    /// Whose signature it is, if it is genuine.
    pub fn verify(
        &self,
        headers: &HeaderMap,
        body: &[u8],
        key: &ClusterKey,
        now: SystemTime,
    ) -> Result<CredentialId> {
        let signed: BTreeSet<_> = self.signed_headers.split(';').collect();
        let is_complete = MUST_BE_SIGNED.iter().all(|names| names.iter().any(|name| signed.contains(name)));
        let is_plain = !self.signed_headers.contains(char::is_uppercase);
        Kind::IncompleteSignature
            .unless(is_complete && is_plain, "Host, X-Amz-Date and X-Amz-Target must be signed")?;
        let skew = now.duration_since(self.signed_at).unwrap_or_else(|early| early.duration());
        Kind::InvalidSignature.unless(
            skew <= MAX_SKEW,
            "Signature expired: its date is over 5 minutes from this node's clock",
        )?;

        let is_genuine = |id: &CredentialId| {
            let expected = self.digest_with(&key.secret_of(*id), headers, &signed, body);
            // Secrets are compared in constant time.
            expected.is_some() && expected == Secret::parse(self.digest)
        };
        self.claimed_by().filter(is_genuine).ok_or_else(|| {
            Kind::InvalidSignature.because(
                "the signature does not match: the access key is a credential's id, and the secret key its secret",
            )
        })
    }

    /// `signed` is a set, so that nobody can have one long header hashed thousands of times.
    fn digest_with(
        &self,
        secret: &Secret,
        headers: &HeaderMap,
        signed: &BTreeSet<&str>,
        body: &[u8],
    ) -> Option<Secret> {
        let mut request = Sha256::new_with_prefix("POST\n/\n\n");
        for &name in signed {
            let values = headers.get_all(if name == ":authority" { "host" } else { name }).iter();
            let values = values
                .map(|value| Some(value.to_str().ok()?.split_whitespace().collect::<Vec<_>>().join(" ")));
            request.update(format!("{name}:{}\n", values.collect::<Option<Vec<_>>>()?.join(",")));
        }
        request.update(format!("\n{}\n{}", self.signed_headers, hex::encode(Sha256::digest(body))));

        let Self { date, region, signed_at, .. } = *self;
        let scope = format!("{}/{region}/{SERVICE}/aws4_request", date.get(..8)?);
        let to_sign = format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{}", hex::encode(request.finalize()));
        let key = generate_signing_key(&secret.reveal(), signed_at, region, SERVICE);
        Secret::parse(&calculate_signature(key, to_sign.as_bytes()))
    }
}
