//! `/safe-to-stop`, for whatever restarts nodes. It answers as a health check does: with 200 or 503.

use std::time::Duration;

use axum::extract::Query;
use axum::http::StatusCode;
use serde::Deserialize;

use crate::{Trouble, Viewer};

/// A request holds one of the port's connections, so whoever would wait for longer must ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

#[derive(Deserialize)]
pub(crate) struct Question {
    /// An advertised address.
    node: String,
    /// How many seconds to wait for it to become safe.
    #[serde(default)]
    wait: u64,
}

pub(crate) async fn serve(
    viewer: Viewer,
    Query(Question { node, wait }): Query<Question>,
) -> Result<(StatusCode, String), Trouble> {
    let wait = Duration::from_secs(wait).min(LONGEST_WAIT);
    let obstacles = viewer.session.admin.obstacles_to_stopping(&node.as_str().into(), wait).await?;
    Ok(match obstacles.is_empty() {
        true => (StatusCode::OK, "ok\n".into()),
        false => (StatusCode::SERVICE_UNAVAILABLE, obstacles.join("\n") + "\n"),
    })
}
