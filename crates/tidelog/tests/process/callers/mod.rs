//! What one caller can and cannot do to a node, and to the others.

mod audit;
mod crowds;
pub(crate) mod kafka;
mod memory;
mod places;
mod process;
mod quotas;
mod restoring;
mod retries;
mod revocation;
mod sizes;
mod stalls;

use tidelog_protocol::wire::{CallId, ClientFrame, NodeFrame, Refusal, Request, Response};
use tidelog_security::Credentials;

use crate::support::eventually;
use crate::support::secured::Connection;

/// One attempt, on a connection of its own.
fn ask(address: &str, credentials: &Credentials, request: Request) -> Result<Response, Refusal> {
    eventually("the node answers", || {
        let mut connection = Connection::open(address, credentials).ok()?;
        connection.send(&ClientFrame::Call(CallId(1), request.clone())).ok()?;
        loop {
            match connection.receive().ok()? {
                NodeFrame::Reply(_, answer) => return Some(answer),
                NodeFrame::Denied(why) => return Some(Err(Refusal::Denied(why))),
                _ => {}
            }
        }
    })
}

/// Whether the node has closed the connection. Otherwise the read has timed out.
fn is_hang_up(error: &std::io::Error) -> bool {
    !matches!(error.kind(), std::io::ErrorKind::WouldBlock | std::io::ErrorKind::TimedOut)
}
