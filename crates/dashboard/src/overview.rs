//! The first page: every stream, with its rate, its size and its worst lag.

use axum::Json;
use serde_json::{Value, json};
use tidelog_client::Error;
use tidelog_protocol::wire::Refusal;

use crate::ages::Ages;
use crate::figures::StreamFigures;
use crate::{Answer, Viewer};

pub(crate) async fn serve(Viewer { session }: Viewer) -> Answer {
    let none_yet =
        || Error::from(Refusal::Unavailable("The figures of the streams have yet to come.".into()));
    let survey = session.surveyor.survey().await.ok_or_else(none_yet)?;
    let streams: Value = survey.streams.iter().map(|it| row(it, &session.surveyor.ages)).collect();
    Ok(Json(json!({"streams": streams, "not_shown": survey.unshown})))
}

fn row(figures: &StreamFigures, ages: &Ages) -> Value {
    let aged = Vec::from_iter(figures.groups.iter().map(|group| (ages.of(&figures.stream, group), group)));
    let worst = aged.iter().max_by_key(|(age, group)| (*age, group.lag)).map(|(age, group)| {
        json!({"name": group.name, "lag": group.lag, "lag_seconds": age.map(|it| it.as_secs_f64())})
    });
    json!({
        "name": figures.stream.name,
        "partitions": figures.partitions,
        "records_per_s": figures.records_per_s,
        "bytes_per_s": figures.bytes_per_s,
        "size_bytes": figures.size_bytes,
        "worst": worst,
        "may_be_worse": !figures.has_all_groups || aged.iter().any(|(age, _)| age.is_none()),
    })
}
