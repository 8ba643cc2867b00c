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
    #[serde(default)]
    accept_slow_disks: bool,
}

pub(crate) async fn serve(
    viewer: Viewer,
    Query(Question { node, wait, accept_slow_disks }): Query<Question>,
) -> Result<(StatusCode, String), Trouble> {
    let wait = Duration::from_secs(wait).min(LONGEST_WAIT);
    let (admin, node) = (&viewer.session.admin, node.as_str().into());
    let obstacles = match accept_slow_disks {
        true => admin.obstacles_beyond_slow_disks(&node, wait).await?,
        false => admin.obstacles_to_stopping(&node, wait).await?,
    };
    Ok(match obstacles.is_empty() {
        true => (StatusCode::OK, "ok\n".into()),
        false => (StatusCode::SERVICE_UNAVAILABLE, obstacles.join("\n") + "\n"),
    })
}
