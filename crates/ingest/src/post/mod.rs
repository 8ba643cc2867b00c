//! `POST /streams/NAME/records`: the lines of `produce --json` in, and its answers out.
//!
//! A request is read whole before any of it is sent on, so every [`Rejection`] means that nothing is stored.

mod bodies;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use serde::Deserialize;
use tidelog_client::{
    BeginWrite, Client, ClientOptions, Deputy, Error, IsDeleted, PoolOptions, Producer, ProducersByStream,
    Share, Shares,
};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Credential, CredentialId, Right};
use tidelog_security::NodeIdentity;

use crate::{Answer, Line, Numbered, input};
use bodies::Bodies;

const MAX_LINES: usize = 10_000;
/// What a line costs beyond its text: its record's bookkeeping, and its answer.
const LINE_BYTES: usize = 512;
/// It outlasts a failover, and is within most HTTP clients' and proxies' own timeouts.
const USUAL_DEADLINE: Duration = Duration::from_secs(20);
const MAX_DEADLINE: Duration = Duration::from_secs(300);
/// A request waits for memory only while those ahead of it end this often.
const PATIENCE: Duration = Duration::from_secs(2);

type Rejection = (StatusCode, String);
type Caller = Option<CredentialId>;

struct Service {
    deputy: Deputy<ProducersByStream>,
    bodies: Bodies,
    /// A stream that is down holds up only its own writes.
    writing: Arc<Shares<(Caller, String)>>,
    /// A few large requests can fill that, so small ones have some more.
    writing_little: Arc<Shares<(Caller, String)>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    /// In seconds.
    deadline: Option<f64>,
}

pub fn method(client: &Client, identity: Option<&NodeIdentity>, memory_bytes: usize) -> MethodRouter {
    let pool = PoolOptions { buffer_bytes: memory_bytes / 8, ..PoolOptions::default() };
    let client =
        client.with(ClientOptions { call_timeout: USUAL_DEADLINE, pool, ..ClientOptions::default() });
    let service = Service {
        deputy: Deputy::new(client, identity.cloned()),
        bodies: Bodies::within(pool.buffer_bytes),
        writing: Shares::of(pool.buffer_bytes),
        writing_little: Shares::of(pool.buffer_bytes / 16),
    };
    post(serve).with_state(Arc::new(service))
}

async fn serve(
    State(service): State<Arc<Service>>,
    Path(stream): Path<String>,
    Query(options): Query<Options>,
    Extension(begin_write): Extension<BeginWrite>,
    Extension(is_deleted): Extension<IsDeleted>,
    request: Request,
) -> Result<Response, Rejection> {
    let (deadline, credential) = (options.deadline()?, request.extensions().get::<Credential>());
    let (caller, right) = (
        credential.map(|it| it.id),
        credential.map_or(Ok(()), |it| it.require(Right::Produce, Some(&stream))),
    );
    // A client that is still sending would see a reset, and not its answer.
    let (body, arriving) = service.bodies.receive(caller, request).await?;
    right.map_err(|why| rejection(why.into()))?;
    let producers = service.deputy.session(caller);
    producers.forget_if_deleted(&stream, &is_deleted).await;
    let producer = producers.get_or_open(&stream).await.map_err(rejection)?;
    let most_lines = 1 + memchr::memchr_iter(b'\n', &body).take(MAX_LINES).count();
    let (key, bytes) = ((caller, stream), 2 * body.len() + LINE_BYTES * most_lines);
    let share = if service.writing_little.has_room_for(&key, bytes) {
        service.writing_little.take(key, bytes)
    } else {
        let full = |_| reject(StatusCode::SERVICE_UNAVAILABLE, "this node had no room before the deadline");
        tokio::time::timeout(deadline, reserve(&service.writing, key, bytes)).await.map_err(full)??
    };
    let lines = input::read_json_lines(&body, MAX_LINES).ok_or_else(too_large)?;
    drop((body, arriving));
    let write =
        begin_write().ok_or_else(|| reject(StatusCode::SERVICE_UNAVAILABLE, "this node is stopping"))?;
    // The records stay in memory if the caller hangs up, so their share must too.
    let saving = tokio::spawn(async move {
        let (status, text) = save(&producer, lines, deadline).await;
        let answers = Bytes::from_owner(Answers { text, _held: (share, write) });
        (status, [(header::CONTENT_TYPE, "application/x-ndjson")], answers).into_response()
    });
    Ok(saving.await.expect("without answers the connection must end, since any status would say too much"))
}

/// A caller that looks only at the status must not take a lost line for a saved one. Nor may a proxy be told to send them all again.
async fn save(producer: &Producer, mut lines: Vec<Line>, deadline: Duration) -> (StatusCode, Vec<u8>) {
    for line in lines.iter_mut().filter(|line| line.as_ref().is_ok_and(|it| it.is_replayed())) {
        *line = Err(
            "a numbered line that was set aside must be compared with the log: give it to `tidelog produce`"
                .into(),
        );
    }
    input::malformed::settle_among(&mut lines);
    let writes = Vec::from_iter(lines.iter().flatten().map(|record| record.write(Some(deadline))));
    let mut deliveries = producer.send_all(&writes).await.into_iter();
    let (mut status, mut text) = (StatusCode::OK, Vec::new());
    for (line, record) in (0..).zip(lines) {
        let answer = match record {
            Ok(_) => deliveries.next().expect("each record has one").await.into(),
            Err(reason) => Answer::refused(reason),
        };
        if !matches!(answer, Answer::Saved { .. }) {
            status = StatusCode::UNPROCESSABLE_ENTITY;
        }
        serde_json::to_writer(&mut text, &Numbered { line, answer }).expect("it is only numbers and text");
        text.push(b'\n');
    }
    (status, text)
}

/// Keeps its memory counted, and a stopping node running, until it has been sent.
struct Answers<T> {
    text: Vec<u8>,
    _held: T,
}

impl<T> AsRef<[u8]> for Answers<T> {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

impl Options {
    fn deadline(&self) -> Result<Duration, Rejection> {
        let deadline = self.deadline.map_or(Ok(USUAL_DEADLINE), Duration::try_from_secs_f64).ok();
        let bad = || reject(StatusCode::BAD_REQUEST, "give a deadline above 0, and up to 300 seconds");
        deadline.filter(|it| !it.is_zero() && *it <= MAX_DEADLINE).ok_or_else(bad)
    }
}

async fn reserve<K: Ord + Clone>(
    shares: &Arc<Shares<K>>,
    key: K,
    bytes: usize,
) -> Result<Share<K>, Rejection> {
    let full = || reject(StatusCode::TOO_MANY_REQUESTS, "this caller has too much under way at this node");
    shares.room_for(&key, PATIENCE).await.then(|| shares.take(key, bytes)).ok_or_else(full)
}

fn rejection(error: Error) -> Rejection {
    reject(status_of(&error), error)
}

pub fn status_of(error: &Error) -> StatusCode {
    match error {
        Error::Refused(Refusal::Denied(_)) => StatusCode::FORBIDDEN,
        Error::Refused(Refusal::UnknownStream(_) | Refusal::Invalid(_)) => StatusCode::NOT_FOUND,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

fn too_large() -> Rejection {
    reject(StatusCode::PAYLOAD_TOO_LARGE, "a request may have up to 8 MiB and 10,000 lines")
}

fn reject(status: StatusCode, why: impl std::fmt::Display) -> Rejection {
    (status, format!("nothing is stored: {why}\n"))
}
