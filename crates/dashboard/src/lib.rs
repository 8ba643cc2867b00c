//! The dashboard: one page, built into the program, and the few questions that it asks.
//!
//! The page in `page/` is plain HTML, CSS and JavaScript modules, served as they are written. It keeps the
//! lineage itself, and asks only for what was sealed since it last asked, which any node can tell from its
//! own map. What only the metadata group knows is asked once for all viewers, and less often as it grows.
//!
//! Each viewer is served with its own rights. Nothing runs while nobody is looking.

#![allow(clippy::disallowed_methods, reason = "this is a shell, and figures are dated by the real clock")]

mod ages;
mod busiest;
mod cluster;
mod figures;
mod files;
mod groups;
mod metrics;
mod overview;
mod recent;
mod records;
mod safe_to_stop;
mod stream;
mod survey;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use serde_json::Value;
use tidelog_client::{Admin, Client, ClientOptions, Deputy, Error};
use tidelog_protocol::Credential;
use tidelog_protocol::wire::{Description, Refusal};
use tidelog_security::NodeIdentity;
use tokio::sync::Mutex;

pub use busiest::busiest_as_json;
pub use groups::oldest_as_json;
pub use metrics::{StreamMetrics, label_value};
use recent::Recent;
use survey::Surveyor;

/// Old figures are of little use, so it is better to say that there are none.
const PATIENCE: Duration = Duration::from_secs(5);

/// Serves `GET /` through `client`. Given a node's identity, each request must carry a [`Credential`] that
/// the server has checked.
pub fn routes(client: &Client, identity: Option<&NodeIdentity>) -> Router {
    let client = client.with(ClientOptions { call_timeout: PATIENCE, ..ClientOptions::default() });
    files::routes()
        .route("/dashboard/cluster", get(cluster::serve))
        .route("/dashboard/streams", get(overview::serve))
        .route("/dashboard/open", get(stream::open))
        .route("/dashboard/history", get(stream::history))
        .route("/dashboard/groups", get(groups::serve))
        .route("/dashboard/busiest", get(busiest::serve))
        .route("/dashboard/hash", get(stream::hash))
        .route("/dashboard/records", get(records::serve))
        .route("/safe-to-stop", get(safe_to_stop::serve))
        .with_state(Arc::new(Deputy::new(client, identity.cloned())))
}

type Sessions = Arc<Deputy<Session>>;

/// What all viewers with one credential share.
struct Session {
    client: Client,
    admin: Admin,
    surveyor: Arc<Surveyor>,
    cluster: Recent<(), Value>,
    /// By the stream's name, as are `groups`.
    open: Recent<String, Description>,
    groups: Recent<String, Value>,
    /// Held while records are read, so that a credential has one reader at a time.
    reading: Mutex<()>,
    /// The same for a count of the busiest, which dials every node.
    counting: Mutex<()>,
}

impl From<Client> for Session {
    fn from(client: Client) -> Self {
        let (cluster, open, groups) = (Recent::new(), Recent::new(), Recent::new());
        let admin = client.admin();
        Self {
            surveyor: Surveyor::new(admin.clone()),
            admin,
            client,
            cluster,
            open,
            groups,
            reading: Mutex::default(),
            counting: Mutex::default(),
        }
    }
}

struct Viewer {
    session: Arc<Session>,
}

impl FromRequestParts<Sessions> for Viewer {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(request: &mut Parts, sessions: &Sessions) -> Result<Self, Self::Rejection> {
        let credential = request.extensions.remove::<Credential>();
        Ok(Self { session: sessions.session(credential.map(|it| it.id)) })
    }
}

/// Why a question has no answer. The page shows the words.
struct Trouble(Error);

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Trouble {
    fn into_response(self) -> Response {
        let status = match self.0 {
            Error::Refused(Refusal::Denied(_)) => StatusCode::FORBIDDEN,
            Error::Refused(Refusal::UnknownStream(_) | Refusal::NotFound(_)) => StatusCode::NOT_FOUND,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, self.0.to_string()).into_response()
    }
}

type Answer = Result<axum::Json<Value>, Trouble>;

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under these locks")
}
