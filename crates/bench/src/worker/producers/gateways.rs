//! The real producers that a worker's load goes through, by either of the client library's two interfaces.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidelog_client::{Client, Delivery, Outcome, Producer, ProducerHandle, ProducerPool, Reason, Write};

use super::Token;
use crate::workload::Api;

pub(super) type Outcomes = Vec<(Token, Outcome)>;

/// Producers that share a connection.
pub(super) enum Gateways {
    Pool(ProducerPool<Token>),
    Producers(Vec<Producer>, RefCell<Deliveries>),
}

/// One producer among a client's. It has the handle, so that a record needs no look at the client's list of them.
#[derive(Clone, Copy)]
pub(super) enum Seat {
    InPool(ProducerHandle),
    Numbered(u32),
}

impl Seat {
    fn handle(self) -> ProducerHandle {
        let Self::InPool(handle) = self else { unreachable!("a pool gives its producers handles") };
        handle
    }

    fn number(self) -> usize {
        let Self::Numbered(number) = self else { unreachable!("only a pool gives its producers handles") };
        number as usize
    }
}

/// The futures of the records that have no outcome yet.
#[derive(Default)]
pub(super) struct Deliveries {
    awaited: FuturesUnordered<Awaited>,
    /// Whoever waits for outcomes, which must poll each new future once.
    taker: Option<Waker>,
}

struct Awaited(Token, Delivery);

impl Gateways {
    pub async fn connect(client: &Client, stream: &str, api: Api, count: usize) -> Result<(Self, Vec<Seat>)> {
        if api == Api::Pool {
            let pool = client.pool();
            let handles: Vec<_> = (0..count).map(|_| pool.open(stream)).collect();
            for handle in &handles {
                pool.ready(*handle).await?;
            }
            return Ok((Self::Pool(pool), handles.into_iter().map(Seat::InPool).collect()));
        }
        let first = client.producer(stream).await?;
        let mut producers =
            futures_util::future::try_join_all((1..count).map(|_| first.sibling(stream))).await?;
        producers.push(first);
        Ok((Self::Producers(producers, RefCell::default()), (0..count as u32).map(Seat::Numbered).collect()))
    }

    /// Whether it is known to take no record now.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Pool(pool) if now_or_never(pool.submit([])).is_none())
    }

    /// Submits records in order until the buffer is full, and says how many it took.
    pub fn submit<'a>(&self, records: impl Iterator<Item = (Seat, Token, Write<'a>)>) -> usize {
        let mut taken = 0;
        match self {
            Self::Pool(pool) => {
                now_or_never(pool.submit(
                    records.inspect(|_| taken += 1).map(|(seat, token, write)| (seat.handle(), token, write)),
                ));
            }
            Self::Producers(producers, deliveries) => {
                let deliveries = &mut *deliveries.borrow_mut();
                for (seat, token, write) in records {
                    let Some(delivery) = now_or_never(producers[seat.number()].send(write)) else { break };
                    deliveries.awaited.push(Awaited(token, delivery));
                    taken += 1;
                }
                deliveries.taker.take().into_iter().for_each(Waker::wake);
            }
        }
        taken
    }

    /// Waits for at least one outcome, and appends all that there are.
    pub async fn outcomes(&self, outcomes: &mut Outcomes) {
        match self {
            Self::Pool(pool) => pool.outcomes(outcomes).await,
            Self::Producers(_, deliveries) => poll_fn(|cx| deliveries.borrow_mut().poll(cx, outcomes)).await,
        }
    }

    /// Wipes a producer's memory, and appends the outcomes that this gives its records. Only a pool can do that to
    /// one producer. Otherwise it gives up on the records of all, which will do at the end of a run.
    pub fn reset(&self, producer: Seat, outcomes: &mut Outcomes) {
        match self {
            Self::Pool(pool) => {
                pool.reset(producer.handle());
                now_or_never(pool.outcomes(outcomes));
            }
            Self::Producers(_, deliveries) => {
                let awaited = std::mem::take(&mut deliveries.borrow_mut().awaited).into_iter();
                outcomes.extend(awaited.map(|Awaited(token, _)| (token, Outcome::Unknown(Reason::Stopped))));
            }
        }
    }
}

impl Deliveries {
    fn poll(&mut self, cx: &mut Context<'_>, outcomes: &mut Outcomes) -> Poll<()> {
        while let Poll::Ready(Some(outcome)) = self.awaited.poll_next_unpin(cx) {
            outcomes.push(outcome);
        }
        self.taker = Some(cx.waker().clone());
        if outcomes.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Future for Awaited {
    type Output = (Token, Outcome);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.1).poll(cx).map(|outcome| (self.0, outcome))
    }
}

/// Tokio's own budget must not be what makes it wait.
fn now_or_never<T>(future: impl Future<Output = T>) -> Option<T> {
    match pin!(tokio::task::unconstrained(future)).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}
