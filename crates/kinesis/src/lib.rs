//! The Kinesis Data Streams API, so that programs written for it work by changing their endpoint.
//!
//! It is a translation and no more: a shard is a partition, and each request becomes calls of the public
//! client, made with the caller's own rights. It keeps nothing between requests but connections and the outcomes of
//! recent writes, so any node can take any request. It has neither until it is first used.
//!
//! | module | knows |
//! |---|---|
//! | `arrivals`, `signature` | how a request comes in, and who is asking |
//! | `encoding`, `events`, `names`, `token`, `error` | how Kinesis spells things |
//! | `layout` | which partition and hashes a shard is |
//! | `kpl` | what the Kinesis Producer Library is shown instead |
//! | `late` | whether a deletion is older than its stream |
//! | `operations` | what each request means |
//! | `view` | where a shard begins and ends, and what is in it |
//! | `session`, `pages`, `room`, `calls` | one caller's connections, memory and recent writes |

mod arrivals;
mod calls;
mod committed;
mod encoding;
mod error;
mod events;
#[cfg(test)]
mod fuzz;
mod kpl;
mod late;
mod layout;
mod log_search;
mod names;
mod operations;
mod pages;
mod quota;
mod reading;
mod receipts;
mod room;
mod session;
mod signature;
mod token;
mod unconfirmed;
mod view;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{Extensions, HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use tidelog_client::{BeginWrite, Client, ClientOptions, Deputy, PoolOptions, ambient, on_behalf_of};
use tidelog_protocol::wire::Port;
use tidelog_protocol::{ClusterId, CredentialId};
use tidelog_security::{ClusterKey, NodeIdentity};
use tidelog_trail::Reporter;
use tokio::time::Instant;

use arrivals::{Arrival, Arrivals};
use calls::CallId;
use encoding::Encoding;
use error::{Error, Kind, Result};
use operations::{Context, Operation, Subject};
use session::Session;
use signature::Signature;

/// How long a request waits for the cluster. It outlasts a failover, and is within the SDKs' own timeouts.
const PATIENCE: Duration = Duration::from_secs(20);
/// A region means nothing here. It is only echoed in ARNs.
const DEFAULT_REGION: &str = "us-east-1";

struct Service {
    deputy: Deputy<Session>,
    /// With it, requests must be signed.
    key: Option<ClusterKey>,
    arrivals: Arrivals,
    switch: receipts::Switch,
}

/// Serves `POST /` through `client`. Given a node's identity, it checks each request's signature, and its
/// response has the caller's [`CredentialId`] as an extension.
/// A request is served only if it has the node's [`ClusterId`] as an extension, and a write needs a [`BeginWrite`] too.
pub fn routes(client: &Client, identity: Option<&NodeIdentity>, memory_bytes: usize) -> Router {
    let pool = PoolOptions { buffer_bytes: session::BUFFER_BYTES, ..PoolOptions::default() };
    let client = client.with(ClientOptions { call_timeout: PATIENCE, pool, credentials: None });
    let rooms = [memory_bytes; 3].map(room::NodeRoom::within);
    let service = Service {
        deputy: Deputy::with(client, identity.cloned(), move |client| Session::new(client, &rooms)),
        key: identity.map(|identity| identity.cluster_key().clone()),
        arrivals: Arrivals::within(memory_bytes),
        switch: receipts::Switch::default(),
    };
    Router::new().route("/", post(serve)).with_state(Arc::new(service))
}

async fn serve(State(service): State<Arc<Service>>, request: Request) -> Response {
    let encoding = text(request.headers(), header::CONTENT_TYPE.as_str()).and_then(Encoding::named);
    let mut reporter = request.extensions().get::<Reporter>().cloned();
    reporter.iter_mut().for_each(|it| it.origin.port = Port::Kinesis);
    let claimed = Signature::parse(request.headers()).ok().and_then(|it| it.claimed_by());
    let (target, mut caller) = (request.headers().get("x-amz-target").cloned(), None);
    let answer = match encoding {
        Some(encoding) => {
            let answering = Box::pin(service.answer(encoding, request, &mut caller));
            on_behalf_of(reporter.as_ref().map(|it| it.origin), answering).await
        }
        None => Err(Kind::UnknownOperation.because(
            "this is the Kinesis API, which takes application/x-amz-json-1.1 or application/x-amz-cbor-1.1",
        )),
    };
    if let Some((reporter, error)) = reporter.zip(answer.as_ref().err()) {
        match (error.kind, caller) {
            (Kind::AccessDenied, Some(id)) => {
                let name = target.as_ref().and_then(|it| it.to_str().ok()?.rsplit('.').next());
                reporter.refusal(id, name.unwrap_or_default().into(), &error.message);
            }
            (Kind::MissingAuthenticationToken | Kind::IncompleteSignature | Kind::InvalidSignature, _) => {
                reporter.failed_login(claimed, &error.message);
            }
            _ => {}
        }
    }
    let encoding = encoding.unwrap_or(Encoding::Json);
    let refuse = |error: Error| (error.status(), encoding.response(encoding.encode(&error))).into_response();
    let request_id = format!("{:032x}", ambient::random::<u128>());
    ([("x-amzn-requestid", request_id)], caller.map(Extension), answer.unwrap_or_else(refuse)).into_response()
}

impl Service {
    async fn answer(
        &self,
        encoding: Encoding,
        request: Request,
        proven: &mut Option<CredentialId>,
    ) -> Result<Response> {
        let (head, body) = request.into_parts();
        let signature = Signature::parse(&head.headers);
        let admit = async |mut arrival: Arrival<'_>| {
            let body = arrival.receive(&head, body).await?;
            Kind::Validation
                .unless(head.uri.query().is_none_or(str::is_empty), "a request has no query string")?;
            let caller = match &self.key {
                Some(key) => {
                    Some(signature.clone()?.verify(&head.headers, &body, key, ambient::wall_clock())?)
                }
                None => None,
            };
            let session = self.deputy.session(caller);
            *proven = caller;
            Ok((session.requests.reserve(arrival.bytes).await?, (caller, session), body))
        };
        let target = text(&head.headers, "x-amz-target").unwrap_or_default();
        let attempt = calls::attempt_number(&head.headers);
        let is_put = target.contains("PutRecord");
        let doubted = |error: Error| if is_put && attempt > 1 { error.in_doubt() } else { error };
        let (_space, (caller, session), body) = self.arrivals.run(admit).await.map_err(doubted)?;
        let unjoined =
            || Kind::ServiceUnavailable.because("this node is starting, or has not joined a cluster");
        head.extensions.get::<ClusterId>().ok_or_else(unjoined)?;
        let write = is_put.then(|| begin_write(&head.extensions)).transpose().map_err(doubted)?;
        let operation = Operation::decode(target, encoding, &body)?;
        let subject: Subject = encoding.decode(&body)?;
        let invocation = calls::invocation(&head.headers);
        let call = invocation.map(|id| CallId::of(caller, id, &body));
        let ids = call.zip(invocation).map(|(call, id)| [call, call.made_by(None, id)]);
        let receipts = ids.map(|ids| self.switch.forms(Instant::now(), ids));
        let is_from_kpl = text(&head.headers, header::USER_AGENT.as_str()).is_some_and(kpl::is_named_in);
        drop(body);
        let times = signature
            .as_ref()
            .ok()
            .map(|it| late::Times { signed_at: it.signed_at, came_at: ambient::wall_clock() });
        let region = signature.map_or(DEFAULT_REGION, |signature| signature.region);
        let quota = session.backlog.quota(caller.filter(|_| is_put), &head.extensions).await;
        let context = Context::new(session, subject, region, (call, attempt), is_from_kpl);
        operation.run(context.dated(times).writing(write, quota, receipts), encoding).await
    }
}

/// A caller that gets no answer sends its records again, and the KPL does so as a new call.
fn begin_write(extensions: &Extensions) -> Result<Box<dyn Send + Sync>> {
    let why = "not stored: this node is stopping";
    let write = extensions.get::<BeginWrite>().and_then(|begin| begin());
    write.ok_or_else(|| Kind::ProvisionedThroughputExceeded.because(why))
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}
