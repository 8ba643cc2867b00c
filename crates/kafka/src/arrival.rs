//! A request, from when it has been read until it is answered.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::Request;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::TooLate;
use crate::context::{Connection, Context};
use crate::late::Date;
use crate::room::Space;
use crate::session::Session;
use crate::wire::{Decoded, Label};

/// What a field takes once it is decoded, with its share of the answer.
const FIELD_BYTES: usize = 96;

/// A request that has been read.
pub(crate) struct Arrival {
    pub label: Label,
    pub frame: Bytes,
    pub date: Date,
    pub space: Space,
    pub connection: Arc<Connection>,
    pub session: Arc<Session>,
}

pub(crate) struct Answer {
    /// Empty if the client wants none.
    pub frame: Vec<u8>,
    /// It holds the request's memory.
    pub context: Option<Context>,
    /// If there is any, the frame only goes ahead of the answer.
    pub rest: Option<Rest>,
}

/// It is begun once some bytes are written, and makes a whole answer.
pub(crate) enum Rest {
    /// They are that answer's next.
    OfThisFrame(Pending),
    InAnotherFrame(Pending),
}

impl Answer {
    pub fn new(frame: Vec<u8>, context: Option<Context>) -> Self {
        Self { frame, context, rest: None }
    }
}

/// What is left to do of a request when its turn comes. An error closes the connection.
pub(crate) type Pending = BoxFuture<'static, Result<Answer>>;

impl Arrival {
    pub async fn decode<R: Request>(self) -> Result<(Context, R)> {
        let Self { label, frame, date, space, connection, session } = self;
        // Produce asks for itself, once it has had its waits.
        let is_late = R::KEY != ApiKey::Produce as i16
            && connection.node.begin_write().is_err_and(|why| why == TooLate::Stale);
        let mut decoded = label.decode::<R>(&frame)?;
        let bytes = decoded.fields * FIELD_BYTES;
        let more_space = match session.rooms.decoded.try_reserve_or(bytes, &connection.room) {
            Some(space) => space,
            None => {
                drop(decoded);
                let space = session.rooms.decoded.reserve(bytes, &connection.room).await;
                decoded = label.decode(&frame)?;
                space
            }
        };
        let (Decoded { client_id, request, .. }, spaces) = (decoded, Mutex::new([more_space].into()));
        Ok((
            Context {
                version: label.version,
                client_id,
                connection,
                session,
                frame: space,
                spaces,
                date,
                is_late,
                write: None,
            },
            request,
        ))
    }
}

/// The same request, but it does not wait for its turn. It still ends if its client hangs up.
pub(crate) fn at_once(pending: Pending) -> Pending {
    let mut task = JoinSet::new();
    task.spawn(pending);
    Box::pin(async move { task.join_next().await.expect("it has one task")? })
}

/// The same request, but it is carried out even if its client hangs up.
pub(crate) fn despite_hang_up(pending: Pending) -> Pending {
    let (turn, turn_or_hang_up) = oneshot::channel::<()>();
    let task = tokio::spawn(turn_or_hang_up.then(|_| pending));
    Box::pin(async move {
        drop(turn);
        task.await?
    })
}
