//! One connection's requests, and their answers, which must go in the same order.
//!
//! As in Kafka, a request is carried out when those before it have been answered. But Produce, OffsetCommit and
//! ListOffsets are begun as they are read. librdkafka sends a request for each slot, and could not wait a commit for each.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidelog_protocol::timing::IDLE_TIMEOUT;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite};

use crate::arrival::{Answer, Arrival};
use crate::brokers::redials;
use crate::context::Connection;
use crate::produce::plain::keeping::{keep_sweeping, unheard};
use crate::room::Rooms;
use crate::session::Session;
use crate::transfer::{receive, send};
use crate::turns::Turns;
use crate::wire::{self, Label, MAX_REQUEST_BYTES};
use crate::{Standing, lock, requests};

/// Answers that are ready together are sent together, up to about this much.
const WRITE_BYTES: usize = 8 << 10;

/// When the client hangs up, whatever is pending is dropped.
pub(crate) async fn serve(
    connection: Connection,
    session: Arc<Session>,
    input: impl AsyncBufRead + Unpin,
    output: impl AsyncWrite + Unpin,
    Standing { until_stopping, is_cut_off, .. }: Standing,
) -> Result<()> {
    let (connection, turns) = (Arc::new(connection), Turns::default());
    // Clients send their batches to another node, and perhaps another slot. Once the cut had healed, they would be stored again.
    let _closing = OnDrop(|| {
        if is_cut_off() {
            session.writer.give_up_all();
        }
    });
    let chores = seldom(async {
        tokio::select! {
            biased;
            () = connection.plain.stay.until_over(until_stopping) => {}
            () = connection.announcer.until_stuck(&session.offsets_due) => {}
            never = connection.fetch.readers.close_unused() => match never {},
            never = connection.fetch.searches.end_unwanted() => match never {},
            never = keep_sweeping(&connection.plain.keeper, IDLE_TIMEOUT) => match never {},
        }
    });
    let answering = pin!(answer(&turns, output, &session.rooms));
    let reading = pin!(read(&connection, session.clone(), input, &turns));
    let ending = tokio::select! {
        biased;
        ending = turns.run(answering, reading) => ending,
        () = chores => Ok(()),
    };
    ending.inspect_err(|_| redials::on_reset(&connection.redial, &session.resets))
}

/// The same future, but it is polled only when it has itself been woken, and not whenever its task is.
pub(crate) fn seldom<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let mut only = FuturesUnordered::from_iter([future]);
    async move { only.next().await.expect("it has one future") }
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

async fn read(
    connection: &Arc<Connection>,
    session: Arc<Session>,
    mut input: impl AsyncBufRead + Unpin,
    turns: &Turns,
) -> Result<()> {
    let keeper = &connection.plain.keeper;
    while !input.fill_buf().await?.is_empty() {
        connection.plain.stay.set_reading(true);
        unheard(keeper, turns.until_room()).await;
        let length =
            wire::read_length(&mut input, MAX_REQUEST_BYTES.min(session.rooms.largest_request_bytes()))
                .await?;
        let (frame, space) = match receive(&mut input, length, &session.rooms, &connection.room, keeper).await
        {
            Ok(received) => received,
            Err(error) => {
                // Earlier requests are answered first, or their records would be sent again.
                turns.push(Box::pin(async { Err(error) }));
                return std::future::pending().await;
            }
        };
        let may_be_kafkajs = lock(&connection.client.contests).may_be_kafkajs(0, true);
        let mut more = Ok(0);
        let watching = async {
            more = input.fill_buf().await.map(<[u8]>::len);
            if matches!(more, Ok(0) | Err(_)) {
                connection.client.stalls.on_hang_up();
            }
            std::future::pending::<Infallible>().await
        };
        let arrival = Arrival {
            label: Label::of(&frame)?,
            frame,
            space,
            connection: connection.clone(),
            session: session.clone(),
        };
        turns.push(tokio::select! {
            biased;
            never = watching, if may_be_kafkajs => match never {},
            pending = unheard(keeper, requests::begin(arrival)) => pending?,
        });
        connection.plain.stay.set_reading(false);
        more?;
    }
    Ok(())
}

async fn answer(turns: &Turns, mut output: impl AsyncWrite + Unpin, rooms: &Rooms) -> Result<()> {
    let mut unsent = Vec::new();
    loop {
        let mut next = turns.next().await;
        let Answer { frame, context } = match (&mut next).now_or_never() {
            Some(Ok(answer)) => answer,
            Some(Err(error)) => return send(&mut output, unsent, rooms).await.and(Err(error)),
            None => {
                send(&mut output, std::mem::take(&mut unsent), rooms).await?;
                next.await?
            }
        };
        if unsent.is_empty() {
            unsent = frame;
        } else {
            unsent.extend(frame);
        }
        if turns.is_empty() || unsent.len() >= WRITE_BYTES {
            send(&mut output, std::mem::take(&mut unsent), rooms).await?;
        }
        drop(context);
        tokio::task::consume_budget().await;
    }
}
