//! One connection's requests, and their answers, which must go in the same order.
//!
//! As in Kafka, a request is carried out when those before it have been answered. But Produce, OffsetCommit and
//! ListOffsets are begun as they are read. librdkafka sends a request for each slot, and could not wait a commit for each.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use tidelog_protocol::prefetch_all;
use tidelog_protocol::timing::IDLE_TIMEOUT;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite};
use tokio::time::Instant;

use crate::arrival::{Answer, Arrival, Rest};
use crate::brokers::choking::{self, HangUps, SentAway};
use crate::brokers::{idlers, redials};
use crate::context::Connection;
use crate::produce::plain::keeping::{keep_sweeping, unheard};
use crate::room::Rooms;
use crate::session::Session;
use crate::task::run_apart;
use crate::transfer::{receive, send};
use crate::turns::Turns;
use crate::wire::{self, Label, MAX_REQUEST_BYTES};
use crate::{lock, requests};

/// Answers that are ready together are sent together, up to about this much.
const WRITE_BYTES: usize = 8 << 10;

/// When the client hangs up, whatever is pending is dropped.
pub(crate) async fn serve(
    connection: Connection,
    session: Arc<Session>,
    input: impl AsyncBufRead + Unpin + Send + 'static,
    output: impl AsyncWrite + Unpin + Send + 'static,
    hang_ups: Arc<HangUps>,
) -> Result<()> {
    let connection = Arc::new(connection);
    // Clients send their batches to another node, and perhaps another slot. Once the cut had healed, they would be stored again.
    let _closing = OnDrop(|| {
        if connection.node.is_cut_off() {
            session.writer.give_up_all();
        }
    });
    let requests =
        Box::pin(read_and_answer(connection.clone(), session.clone(), input, output, hang_ups.clone()));
    let chores = async {
        tokio::select! {
            biased;
            () = connection.plain.stay.until_over(connection.node.until_stopping()) => Ok(()),
            () = hang_ups.until_due(&connection) => {
                connection.socket.reset_at_close();
                Ok(())
            }
            () = hang_ups.until_free_to_go(&connection) => Ok(()),
            () = idlers::until_due(&connection, &session) => Ok(()),
            () = connection.announcer.until_stuck(&session.offsets_due) => Ok(()),
            never = connection.fetch.readers.close_unused() => match never {},
            never = connection.fetch.searches.end_unwanted() => match never {},
            never = keep_sweeping(&connection.plain.keeper, IDLE_TIMEOUT) => match never {},
        }
    };
    let ending =
        run_apart((requests, &connection), chores, &session.share, connection.fetch.until_first()).await?;
    ending.inspect_err(|_| redials::on_reset(&connection.redial, &session.resets))
}

async fn read_and_answer(
    connection: Arc<Connection>,
    session: Arc<Session>,
    mut input: impl AsyncBufRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    hang_ups: Arc<HangUps>,
) -> Result<()> {
    let turns = Turns::default();
    let ending = {
        let answering = pin!(answer(&turns, &mut output, &session.rooms, &connection));
        turns.run(answering, pin!(read(&connection, &session, &mut input, &turns))).await
    };
    if ending.as_ref().is_err_and(|error| error.is::<SentAway>()) {
        Box::pin(hang_ups.after_answers(input, output)).await;
    }
    ending
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

async fn read(
    connection: &Arc<Connection>,
    session: &Arc<Session>,
    mut input: impl AsyncBufRead + Unpin,
    turns: &Turns,
) -> Result<()> {
    let keeper = &connection.plain.keeper;
    while !input.fill_buf().await?.is_empty() {
        let date = connection.calendar.today();
        connection.activity.on_request();
        if choking::take_mark(connection) && Box::pin(choking::settle(connection, turns)).await {
            turns.push(Box::pin(async { Err(SentAway.into()) }));
            return std::future::pending().await;
        }
        let has_quota = session.throttle.limits_writes();
        if has_quota {
            lock(&connection.quota).on_request(Instant::now(), connection.plain.stay.quiet_for());
        }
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
            date,
            space,
            connection: connection.clone(),
            session: session.clone(),
        };
        // It is large and seldom waits. Boxed, it is in memory that the last connection's has just left in the cache.
        let beginning = Box::pin(requests::begin(arrival));
        turns.push(tokio::select! {
            biased;
            never = watching, if may_be_kafkajs => match never {},
            pending = unheard(keeper, beginning) => pending?,
        });
        lock(keeper).sweep();
        connection.plain.stay.set_reading(false);
        more?;
        if has_quota {
            let next = tokio::task::unconstrained(input.fill_buf()).now_or_never().transpose()?;
            lock(&connection.quota).on_begun(next.is_some());
        }
    }
    Ok(())
}

async fn answer(
    turns: &Turns,
    mut output: impl AsyncWrite + Unpin,
    rooms: &Rooms,
    Connection { calendar, activity, .. }: &Connection,
) -> Result<()> {
    let (mut unsent, mut sent_ahead) = (Vec::new(), Vec::<u8>::new());
    loop {
        let mut next = turns.next().await;
        let Answer { mut frame, context, rest } =
            match poll_fn(|cx| Poll::Ready(next.as_mut().poll(cx))).await {
                Poll::Ready(Ok(answer)) => answer,
                Poll::Ready(Err(error)) => return send(&mut output, unsent, rooms).await.and(Err(error)),
                Poll::Pending => {
                    // Unless it has had to send, the poll just made has left this task's waker, and need not be repeated.
                    let mut is_polled = unsent.is_empty();
                    if !is_polled {
                        calendar.on_answering();
                        send(&mut output, std::mem::take(&mut unsent), rooms).await?;
                    }
                    let waiting = poll_fn(|cx| {
                        if std::mem::take(&mut is_polled) {
                            return Poll::Pending;
                        }
                        prefetch_all(&*next);
                        next.as_mut().poll(cx)
                    });
                    waiting.await?
                }
            };
        if let Some(rest) = rest {
            if !unsent.is_empty() {
                calendar.on_answering();
            }
            let rest = match rest {
                Rest::OfThisFrame(rest) => {
                    sent_ahead.extend(&frame);
                    rest
                }
                Rest::InAnotherFrame(rest) => rest,
            };
            send(&mut output, [std::mem::take(&mut unsent), frame].concat(), rooms).await?;
            turns.push_front(rest);
            continue;
        } else if !sent_ahead.is_empty() {
            ensure!(frame.starts_with(&sent_ahead), "the answer is too large");
            frame.drain(..std::mem::take(&mut sent_ahead).len());
        }
        if unsent.is_empty() {
            unsent = frame;
        } else {
            unsent.extend(frame);
        }
        if turns.is_empty() || unsent.len() >= WRITE_BYTES {
            calendar.on_answering();
            send(&mut output, std::mem::take(&mut unsent), rooms).await?;
        }
        drop(context);
        activity.on_answer();
        tokio::task::consume_budget().await;
    }
}
