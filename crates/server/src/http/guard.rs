//! Who may use the HTTP port.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderName, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use http_body_util::{BodyExt, Limited};
use tidelog_protocol::CredentialId;
use tidelog_protocol::wire::Refusal;
use tidelog_security::{ClusterKey, Proof, Secret};
use tidelog_trail::Reporter;

use crate::NodeHandle;

/// How much of a refused request's body is read and dropped. It is the most that any route takes.
const DRAINED_BYTES: usize = 8 << 20;
const DRAINING_TIME: Duration = Duration::from_secs(1);

/// An answer that comes while the client is still sending is followed by a reset, and some clients then report only that.
async fn refuse(request: Request, answer: impl IntoResponse) -> Response {
    // Such a client sends nothing unless its body is read.
    if !request.headers().contains_key(header::EXPECT) {
        let mut body = Limited::new(request.into_body(), DRAINED_BYTES);
        let draining = async { while let Some(Ok(_)) = body.frame().await {} };
        _ = tokio::time::timeout(DRAINING_TIME, draining).await;
    }
    answer.into_response()
}

/// A browser names the site whose page makes a request. Other programs name none.
pub(super) async fn refuse_other_sites(request: Request, next: Next) -> Response {
    let site = text(&request, header::ORIGIN).and_then(|origin| Some(origin.split_once("://")?.1));
    if request.headers().contains_key(header::ORIGIN)
        && (site.is_none() || site != text(&request, header::HOST))
    {
        return refuse(request, (StatusCode::FORBIDDEN, "pages of other sites may not use this node\n"))
            .await;
    }
    next.run(request).await
}

/// A site can point its own name at any address, and so become the same origin as a node without TLS.
pub(super) async fn refuse_other_hosts(
    State((names, is_on_loopback)): State<(Arc<[String]>, bool)>,
    request: Request,
    next: Next,
) -> Response {
    let is_ours = |host: &str| {
        let Ok(authority) = host.parse::<Authority>() else { return false };
        let name = authority.host().trim_matches(['[', ']']);
        let mut ours = names.iter().map(String::as_str).chain(["localhost"]);
        ours.any(|it| it.eq_ignore_ascii_case(name)) || name.parse::<IpAddr>().is_ok()
    };
    // A browser gives the origin of every POST. So Kinesis's clients on other machines may call the node what they like.
    let may_be_a_page =
        is_on_loopback || request.method() != Method::POST || request.headers().contains_key(header::ORIGIN);
    if may_be_a_page
        && request.headers().contains_key(header::HOST)
        && !text(&request, header::HOST).is_some_and(is_ours)
    {
        let advice = "ask for this node by its IP address, or by a name in its --advertise or --http-names\n";
        return refuse(request, (StatusCode::FORBIDDEN, advice)).await;
    }
    next.run(request).await
}

/// Basic authentication, with a credential's id for the user and its secret for the password.
pub(super) async fn require_credential(
    State((node, key)): State<(NodeHandle, ClusterKey)>,
    mut request: Request,
    next: Next,
) -> Response {
    let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="tidelog""#)];
    let refusal = (StatusCode::UNAUTHORIZED, challenge, "give a valid credential's id and secret\n");
    let (reporter, (claimed, secret)) =
        (request.extensions().get::<Reporter>().cloned(), basic_login(&request).unwrap_or_default());
    let Some(id) = claimed.zip(secret).and_then(|(id, secret)| Proof { id, secret }.verify(&key)) else {
        // A browser first asks without, to learn that it must log in.
        if request.headers().contains_key(header::AUTHORIZATION) {
            reporter
                .iter()
                .for_each(|it| it.failed_login(claimed, "these are not credentials of this cluster"));
        }
        return refuse(request, refusal).await;
    };
    match node.credential(id).await {
        Some(credential) if !credential.revoked => {
            request.extensions_mut().insert(credential);
            let (method, uri) = (request.method().clone(), request.uri().clone());
            let mut answer = next.run(request).await;
            if let Some(reporter) = reporter.filter(|_| answer.status() == StatusCode::FORBIDDEN) {
                let why = to_bytes(std::mem::take(answer.body_mut()), usize::MAX).await.unwrap_or_default();
                reporter.refusal(
                    id,
                    format!("{method} {}", uri.path()),
                    String::from_utf8_lossy(&why).trim(),
                );
                *answer.body_mut() = why.into();
            }
            (axum::Extension(id), answer).into_response()
        }
        Some(_) => {
            reporter.iter().for_each(|it| it.failed_login(Some(id), &Refusal::revoked().to_string()));
            refuse(request, refusal).await
        }
        None => {
            let why = "this node is starting, is stuck, or has not heard of that credential\n";
            refuse(request, (StatusCode::SERVICE_UNAVAILABLE, why)).await
        }
    }
}

fn basic_login(request: &Request) -> Option<(Option<CredentialId>, Option<Secret>)> {
    let pair = STANDARD.decode(text(request, header::AUTHORIZATION)?.strip_prefix("Basic ")?).ok()?;
    let (id, secret) = str::from_utf8(&pair).ok()?.split_once(':')?;
    Some((id.parse().ok(), Secret::parse(secret)))
}

fn text(request: &Request, name: HeaderName) -> Option<&str> {
    request.headers().get(name)?.to_str().ok()
}
