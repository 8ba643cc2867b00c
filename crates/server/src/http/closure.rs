//! Turning the HTTP port's writers and Kinesis's clients away from a node that a restore has closed.
//!
//! They could do nothing there anyway, but would wait to be told so. The dashboard and the checks stay, for an operator.

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tidelog_protocol::ClusterId;
use tidelog_protocol::wire::closed_by;
use tokio::sync::watch;

/// The cluster that has been restored in the place of the node's, while the node is closed for that.
pub(crate) type ClosedBy = watch::Receiver<Option<ClusterId>>;

pub(super) async fn refuse_clients(
    State(successor): State<ClosedBy>,
    request: Request,
    next: Next,
) -> Response {
    let successor = *successor.borrow();
    match successor.filter(|_| request.method() == Method::POST) {
        Some(successor) => (StatusCode::SERVICE_UNAVAILABLE, closed_by(successor) + "\n").into_response(),
        None => next.run(request).await,
    }
}
