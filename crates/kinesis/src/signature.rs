//! Signature Version 4. The access key is a credential's id, and the secret key is its secret.
//!
//! A request is checked by signing it again with AWS's own library. That shows only who is asking. Whether
//! they may, and whether they have been revoked, is for the nodes to say.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{SignableBody, SignableRequest, SigningSettings, sign};
use aws_sigv4::sign::v4::SigningParams;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use tidelog_protocol::CredentialId;
use tidelog_security::{ClusterKey, Secret};
use time::OffsetDateTime;
use time::format_description::well_known::Iso8601;

use crate::error::{Kind, Result};
use crate::text;

/// How far a signature's date may be from our clock, which is also how long it can be replayed.
const MAX_SKEW: Duration = Duration::from_secs(300);
/// Without these in it, a signature could be moved to another operation, place or time.
const MUST_BE_SIGNED: [&str; 3] = ["host", "x-amz-date", "x-amz-target"];

/// What a request claims.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Signature<'a> {
    access_key: &'a str,
    pub region: &'a str,
    signed_headers: &'a str,
    digest: &'a str,
    signed_at: SystemTime,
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
            let signed_at = OffsetDateTime::parse(text(headers, "x-amz-date")?, &Iso8601::PARSING).ok()?;
            Some(Self {
                access_key: scope.next()?,
                region: scope.nth(1).filter(|region| region.len() <= 64)?,
                signed_headers: field("SignedHeaders=")?,
                digest: field("Signature=")?,
                signed_at: signed_at.into(),
            })
        };
        parse().ok_or_else(|| {
            Kind::IncompleteSignature
                .because("the Authorization and X-Amz-Date headers are not those of SigV4")
        })
    }

    /// Whose signature it is, if it is genuine.
    pub fn verify(
        &self,
        head: &Parts,
        body: &[u8],
        key: &ClusterKey,
        now: SystemTime,
    ) -> Result<CredentialId> {
        let signed: BTreeSet<_> = self.signed_headers.split(';').collect();
        let is_complete = MUST_BE_SIGNED.iter().all(|name| signed.contains(name));
        Kind::IncompleteSignature.unless(is_complete, "Host, X-Amz-Date and X-Amz-Target must be signed")?;
        let skew = now.duration_since(self.signed_at).unwrap_or_else(|early| early.duration());
        Kind::InvalidSignature.unless(
            skew <= MAX_SKEW,
            "Signature expired: its date is over 5 minutes from this node's clock",
        )?;

        let is_genuine = |id: &CredentialId| {
            let expected = self.digest_with(&key.secret_of(*id), head, &signed, body);
            // Secrets are compared in constant time.
            expected.is_some() && expected == Secret::parse(self.digest)
        };
        self.access_key.parse().ok().filter(is_genuine).ok_or_else(|| {
            Kind::InvalidSignature.because(
                "the signature does not match: the access key is a credential's id, and the secret key its secret",
            )
        })
    }

    fn digest_with(
        &self,
        secret: &Secret,
        head: &Parts,
        signed: &BTreeSet<&str>,
        body: &[u8],
    ) -> Option<Secret> {
        let identity = Credentials::new(self.access_key, secret.reveal(), None, None, "tidelog").into();
        let mut settings = SigningSettings::default();
        settings.excluded_headers = None;
        let params = SigningParams::builder().identity(&identity).region(self.region).name("kinesis");
        let params = params.time(self.signed_at).settings(settings).build().ok()?.into();

        let headers = head.headers.iter().filter(|(name, _)| signed.contains(name.as_str()));
        let headers = headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        // The host that counts is the header's.
        let uri = format!("https://node{}", head.uri.path_and_query()?);
        let request =
            SignableRequest::new(head.method.as_str(), uri, headers, SignableBody::Bytes(body)).ok()?;
        Secret::parse(sign(request, &params).ok()?.signature())
    }
}
