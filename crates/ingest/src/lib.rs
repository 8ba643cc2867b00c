//! Records from text and as text, and an answer for each line. The command line and the HTTP port share those, so they agree.

#![allow(clippy::disallowed_methods, reason = "this is a shell, with threads and the real clock")]

mod answer;
mod comparison;
mod input;
mod latest;
mod output;
mod post;

pub use answer::{Answer, Numbered};
pub use comparison::{Comparison, Finding, Reading};
pub use input::replay::{Compared, Replay};
pub use input::{Form, Line, Record, Run, read_stdin};
pub use output::RecordLine;

/// Serves `/streams/NAME/records` through `client`. Each request needs a [`BeginWrite`](tidelog_client::BeginWrite) as an extension.
/// Given a node's identity, it also needs a [`Credential`](tidelog_protocol::Credential) that the server has checked.
pub fn routes(
    client: &tidelog_client::Client,
    identity: Option<&tidelog_security::NodeIdentity>,
    memory_bytes: usize,
) -> axum::Router {
    let methods = post::method(client, identity, memory_bytes).merge(latest::method(client, identity));
    axum::Router::new().route("/streams/{stream}/records", methods)
}
