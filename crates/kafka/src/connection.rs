//! One connection's requests, and their answers, which must go in the same order.
//!
//! As in Kafka, a request is carried out when those before it have been answered. Produce and OffsetCommit
//! are begun as they are read. librdkafka sends a request for each slot, and could not wait a commit for each. So is
//! OffsetCommit.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use kafka_protocol::protocol::Request;
use tidelog_protocol::timing::IDLE_TIMEOUT;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::context::Context;
use crate::readers::Readers;
use crate::room::Space;
use crate::session::Session;
use crate::wire::{self, Decoded, Label, MAX_REQUEST_BYTES};
use crate::{FindBrokers, groups, requests};

const MAX_REQUESTS_AT_ONCE: usize = 1024;
/// What a request takes beside its frame and its fields.
const REQUEST_BYTES: usize = 1 << 10;
/// What a field takes once it is decoded, with its share of the answer.
const FIELD_BYTES: usize = 96;
/// Answers that are ready together are sent together, up to about this much.
const WRITE_BYTES: usize = 8 << 10;

pub(crate) struct Connection {
    pub peer: IpAddr,
    pub find_brokers: FindBrokers,
    pub groups: Mutex<groups::State>,
    pub readers: Readers,
}

/// A request that has been read.
pub(crate) struct Arrival {
    pub label: Label,
    frame: Bytes,
    space: Space,
    connection: Arc<Connection>,
    session: Arc<Session>,
}

pub(crate) struct Answer {
    /// Empty if the client wants none.
    pub frame: Vec<u8>,
    /// It holds the request's memory.
    pub context: Option<Context>,
}

/// What is left to do of a request when its turn comes. An error closes the connection.
pub(crate) type Pending = BoxFuture<'static, Result<Answer>>;

impl Connection {
    pub fn new(peer: IpAddr, find_brokers: FindBrokers) -> Arc<Self> {
        Arc::new(Self { peer, find_brokers, groups: Mutex::default(), readers: Readers::default() })
    }

    /// When the client hangs up, whatever is pending is dropped.
    pub async fn serve(
        self: Arc<Self>,
        session: Arc<Session>,
        input: impl AsyncBufRead + Unpin,
        output: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let (begun, pending) = mpsc::channel(MAX_REQUESTS_AT_ONCE);
        tokio::select! {
            biased;
            ending = answer(pending, output) => ending,
            ending = self.clone().read(session, input, begun) => ending,
            never = self.readers.close_unused() => match never {},
        }
    }

    async fn read(
        self: Arc<Self>,
        session: Arc<Session>,
        mut input: impl AsyncBufRead + Unpin,
        begun: mpsc::Sender<Pending>,
    ) -> Result<()> {
        while !input.fill_buf().await?.is_empty() {
            let place = begun.reserve().await?;
            let length = wire::read_length(&mut input, MAX_REQUEST_BYTES).await?;
            let space = session.frames.reserve(REQUEST_BYTES + length).await;
            let frame = timeout(IDLE_TIMEOUT, wire::read_body(&mut input, length)).await??;
            let (connection, session) = (self.clone(), session.clone());
            let arrival = Arrival { label: Label::of(&frame)?, frame, space, connection, session };
            place.send(requests::begin(arrival).await?);
        }
        Ok(())
    }
}

impl Arrival {
    pub async fn decode<R: Request>(self) -> Result<(Context, R)> {
        let Self { label, frame, space, connection, session } = self;
        let mut decoded = label.decode::<R>(&frame)?;
        let bytes = decoded.fields * FIELD_BYTES;
        let more_space = match session.decoded.try_reserve(bytes) {
            Some(space) => space,
            None => {
                drop(decoded);
                let space = session.decoded.reserve(bytes).await;
                decoded = label.decode(&frame)?;
                space
            }
        };
        let (Decoded { client_id, request, .. }, spaces) = (decoded, Mutex::new(vec![more_space]));
        Ok((
            Context { version: label.version, client_id, connection, session, _frame: space, spaces },
            request,
        ))
    }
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

async fn answer(mut pending: mpsc::Receiver<Pending>, mut output: impl AsyncWrite + Unpin) -> Result<()> {
    let mut unsent = Vec::new();
    while let Some(mut next) = pending.recv().await {
        let Answer { frame, context } = match (&mut next).now_or_never() {
            Some(answer) => answer?,
            None => {
                send(&mut output, std::mem::take(&mut unsent)).await?;
                next.await?
            }
        };
        if unsent.is_empty() {
            unsent = frame;
        } else {
            unsent.extend(frame);
        }
        if pending.is_empty() || unsent.len() >= WRITE_BYTES {
            send(&mut output, std::mem::take(&mut unsent)).await?;
        }
        drop(context);
    }
    Ok(())
}

/// A client that does not read is shown out, which frees what it has not read.
pub(crate) async fn send(output: &mut (impl AsyncWrite + Unpin), frames: Vec<u8>) -> Result<()> {
    let sending = async {
        output.write_all(&frames).await?;
        output.flush().await
    };
    Ok(timeout(IDLE_TIMEOUT, sending).await??)
}
