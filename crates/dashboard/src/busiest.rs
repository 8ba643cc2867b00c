//! A stream's busiest keys and clients. Every node counts them, so the page asks only when it is told to.

use axum::Json;
use axum::extract::Query;
use serde::Deserialize;
use serde_json::{Value, json};
use tidelog_protocol::Address;
use tidelog_protocol::wire::Busiest;

use crate::{Answer, Viewer};

const SHOWN: usize = 3;

#[derive(Deserialize)]
pub(crate) struct Question {
    stream: String,
}

pub(crate) async fn serve(Viewer { session, .. }: Viewer, Query(question): Query<Question>) -> Answer {
    let _turn = session.counting.lock().await;
    let (busiest, left_out) = session.client.busiest(&question.stream).await?;
    Ok(Json(busiest_as_json(&busiest, &left_out, SHOWN)))
}

/// The first `count` keys and clients, as `tidelog top --json` prints them too.
pub fn busiest_as_json(busiest: &Busiest, left_out: &[Address], count: usize) -> Value {
    let [keys, clients] = [("key", &busiest.keys), ("client", &busiest.clients)].map(|(field, rates)| {
        let rates = rates.iter().take(count);
        Value::from_iter(
            rates.map(|(name, rate)| json!({field: String::from_utf8_lossy(name), "records_per_s": rate})),
        )
    });
    let strays = busiest.strays.iter().take(count);
    let strays = Value::from_iter(
        strays.map(|(key, count)| json!({"key": String::from_utf8_lossy(key), "strays": count})),
    );
    json!({"records_per_s": busiest.records_per_s, "keys": keys, "clients": clients, "strays": strays, "nodes_left_out": left_out})
}
