//! `GET /streams/NAME/records?key=KEY`: a key's latest records, as the lines of `consume --json`.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use serde::Deserialize;
use tidelog_client::{Client, Deputy, Error, Filter, Share, Shares};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Credential, CredentialId, Right};
use tidelog_security::NodeIdentity;

use crate::RecordLine;

const MOST_RECORDS: usize = 1000;
/// The largest record fits.
const MOST_BYTES: usize = 2 << 20;
/// About so many requests are served at once. Each has connections of its own.
const MOST_REQUESTS: usize = 16;
/// It outlasts a failover.
const DEADLINE: Duration = Duration::from_secs(20);
/// A request waits for its turn only while its caller's others end this often.
const PATIENCE: Duration = Duration::from_secs(2);

type Rejection = (StatusCode, String);
type Caller = Option<CredentialId>;

struct Service {
    deputy: Deputy<Client>,
    turns: Arc<Shares<Caller>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Question {
    key: String,
    last: Option<usize>,
    header: Option<String>,
}

/// Keeps its request's turn until it has been sent.
struct Lines {
    text: Vec<u8>,
    _turn: Share<Caller>,
}

impl AsRef<[u8]> for Lines {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

pub fn method(client: &Client, identity: Option<&NodeIdentity>) -> MethodRouter {
    let (deputy, turns) =
        (Deputy::new(client.clone(), identity.cloned()), Shares::of(MOST_REQUESTS * MOST_BYTES));
    get(serve).with_state(Arc::new(Service { deputy, turns }))
}

async fn serve(
    State(service): State<Arc<Service>>,
    Path(stream): Path<String>,
    credential: Option<Extension<Credential>>,
    Query(Question { key, last, header }): Query<Question>,
) -> Result<Response, Rejection> {
    let right = credential.as_ref().map_or(Ok(()), |it| it.require(Right::Consume, Some(&stream)));
    right.map_err(|why| rejection(why.into()))?;
    let count = Some(last.unwrap_or(1)).filter(|it| (1..=MOST_RECORDS).contains(it));
    let count = count.ok_or_else(|| reject(StatusCode::BAD_REQUEST, "give a `last` from 1 to 1000"))?;
    let header =
        header.map(|it| it.parse()).transpose().map_err(|why: &str| reject(StatusCode::BAD_REQUEST, why))?;
    let (filter, caller) =
        (Filter { key: Some(key.into()), header, ..Filter::default() }, credential.map(|it| it.id));
    if !service.turns.room_for(&caller, PATIENCE).await {
        return Err(reject(StatusCode::TOO_MANY_REQUESTS, "this caller has too much under way at this node"));
    }
    let (turn, client) = (service.turns.take(caller, MOST_BYTES), service.deputy.session(caller));
    let finding = async {
        let is_compacted =
            client.admin().stream(&stream).await.map_err(rejection)?.settings.added.compaction.is_on;
        let found =
            client.last_records(&stream, &filter, count, MOST_BYTES).await.map_err(|error| match error {
                Error::Refused(Refusal::Invalid(why)) => reject(StatusCode::BAD_REQUEST, why),
                error => rejection(error),
            });
        found.map(|found| (found, is_compacted))
    };
    let late = "the key's partitions are not being served, or a transaction that wrote to it is still open";
    let (found, is_compacted) = tokio::time::timeout(DEADLINE, finding)
        .await
        .map_err(|_| reject(StatusCode::SERVICE_UNAVAILABLE, late))??;
    let mut text = Vec::new();
    for records in &found {
        for mut saved in records.iter() {
            saved.record.jumps |= is_compacted && saved.record.key_seq.is_some();
            let line = RecordLine::new(records.partition(), saved, records.key_seqs_may_repeat());
            serde_json::to_writer(&mut text, &line).expect("it is only numbers and text");
            text.push(b'\n');
        }
    }
    let headers = [(header::CONTENT_TYPE, "application/x-ndjson"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, Bytes::from_owner(Lines { text, _turn: turn })).into_response())
}

fn rejection(error: Error) -> Rejection {
    reject(crate::post::status_of(&error), error)
}

fn reject(status: StatusCode, why: impl std::fmt::Display) -> Rejection {
    (status, format!("{why}\n"))
}
