//! SASL, whose user name and password are a credential's id and secret.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    ApiVersionsRequest, SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest,
    SaslHandshakeResponse,
};
use kafka_protocol::protocol::Request;
use tidelog_client::{Deputy, Error};
use tidelog_protocol::CredentialId;
use tidelog_protocol::wire::Refusal;
use tidelog_security::{ClusterKey, Proof, Scram, Secret};
use tidelog_trail::Reporter;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::clients::greetings::Greeting;
use crate::clients::kafkajs::contests::Contests;
use crate::clients::table::Software;
use crate::session::Session;
use crate::wire::{self, Label, send};
use crate::{Standing, requests, scram};

const PLAIN: &str = "PLAIN";
/// Anyone at all may send this much.
const MAX_REQUEST_BYTES: usize = 4 << 10;

/// What logins are checked against.
pub(crate) struct Keys {
    cluster: ClusterKey,
    scram: scram::Passwords,
}

impl Keys {
    pub fn new(cluster: ClusterKey) -> Self {
        Self { scram: scram::Passwords::new(cluster.clone()), cluster }
    }
}

/// Answers a new connection's requests until the client has proved who it is.
pub(crate) async fn authenticate(
    input: &mut (impl AsyncRead + Unpin),
    output: &mut (impl AsyncWrite + Unpin),
    (keys, reporter): (&Keys, Option<&Reporter>),
    deputy: &Deputy<Session>,
    node: &dyn Standing,
    (contests, software, greeting): &mut (Contests, Software, Greeting),
) -> Result<(CredentialId, Arc<Session>)> {
    let (mut label, mut frame) = read(input).await?;
    while label.key == ApiVersionsRequest::KEY {
        *greeting = Greeting::of(label);
        contests.on_api_versions(label.version);
        software.on_api_versions(label.version, &frame);
        send(output, requests::versions(label, &frame, node).await?).await?;
        (label, frame) = read(input).await?;
    }

    ensure!(label.key == SaslHandshakeRequest::KEY, "the client does not use SASL");
    let mechanism = label.decode::<SaslHandshakeRequest>(&frame)?.request.mechanism;
    let scram = Scram::ALL.into_iter().find(|it| it.name() == mechanism.as_str());
    let refusal = match scram.is_some() || mechanism.as_str() == PLAIN {
        true if label.version == 0 => Some(ResponseError::UnsupportedVersion),
        true => None,
        false => Some(ResponseError::UnsupportedSaslMechanism),
    };
    let served = [PLAIN].into_iter().chain(Scram::ALL.map(Scram::name));
    let response = SaslHandshakeResponse::default().with_mechanisms(served.map(Into::into).collect());
    send(output, label.encode(&response.with_error_code(refusal.map_or(0, |it| it.code())))?).await?;
    if let Some(refusal) = refusal {
        reporter.inspect(|it| it.failed_login(None, "its SASL mechanism is not served"));
        bail!(refusal);
    }

    let (mut label, message) = read_step(input).await?;
    let (claimed, proven) = match scram {
        None => {
            let claimed =
                message.split(|byte| *byte == 0).nth(1).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
            (claimed, verify(&message, &keys.cluster).map(|id| (id, Vec::new())))
        }
        Some(scram) => {
            let (claimed, mut proven) = (scram::claimed_in(&message), None);
            if let Some(id) = claimed
                && let Some((exchange, challenge)) = keys.scram.begin(scram, id, &message, node).await
            {
                send(
                    output,
                    label.encode(&SaslAuthenticateResponse::default().with_auth_bytes(challenge.into()))?,
                )
                .await?;
                let (last_label, proof) = read_step(input).await?;
                (label, proven) = (last_label, exchange.finish(&proof).map(|signature| (id, signature)));
            }
            (claimed, proven)
        }
    };
    if let Some((caller, last_word)) = proven {
        let session = deputy.session(Some(caller));
        // Only the node knows whether it has been revoked.
        if !matches!(session.admin.identify().await, Err(Error::Refused(Refusal::Denied(_)))) {
            send(
                output,
                label.encode(&SaslAuthenticateResponse::default().with_auth_bytes(last_word.into()))?,
            )
            .await?;
            return Ok((caller, session));
        }
    }
    let why = "the user name and password are not the id and secret of a valid credential";
    reporter.inspect(|it| it.failed_login(claimed, why));
    let response = SaslAuthenticateResponse::default()
        .with_error_code(ResponseError::SaslAuthenticationFailed.code())
        .with_error_message(Some(why.into()));
    send(output, label.encode(&response)?).await?;
    bail!(why)
}

async fn read_step(input: &mut (impl AsyncRead + Unpin)) -> Result<(Label, Bytes)> {
    let (label, frame) = read(input).await?;
    ensure!(label.key == SaslAuthenticateRequest::KEY, "the client has broken off its handshake");
    Ok((label, label.decode::<SaslAuthenticateRequest>(&frame)?.request.auth_bytes))
}

async fn read(input: &mut (impl AsyncRead + Unpin)) -> Result<(Label, Bytes)> {
    let length = wire::read_length(input, MAX_REQUEST_BYTES).await?;
    let frame = wire::read_body(input, length).await?;
    Ok((Label::of(&frame)?, frame))
}

/// RFC 4616's message is whom to act as, who is asking, and the password. Nobody may act as another.
fn verify(message: &[u8], key: &ClusterKey) -> Option<CredentialId> {
    let (acting_as, rest) = str::from_utf8(message).ok()?.split_once('\0')?;
    let (user, password) = rest.split_once('\0')?;
    let proof = Proof { id: user.parse().ok()?, secret: Secret::parse(password)? };
    proof.verify(key).filter(|_| acting_as.is_empty() || acting_as == user)
}
