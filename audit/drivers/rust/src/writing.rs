//! Producers and pools.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use serde_json::json;
use tidelog_client::{Client, Error, Producer};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::lines::{Input, Reading, answer, say};
use crate::{Args, impatiently, patiently};

const CALLERS: usize = 4;
const LINES_PER_FLUSH: usize = 200;

/// Tasks share a producer and its sibling, each with keys of its own. Another flushes all the while.
pub async fn produce(client: &Client, args: &Args) -> Result<(), Error> {
    let first = Arc::new(patiently(async || client.producer(&args.stream).await).await?);
    let sibling = Arc::new(patiently(async || first.sibling(&args.stream).await).await?);
    let producers = [first.clone(), sibling];
    tokio::spawn(async move {
        loop {
            impatiently(first.flush()).await;
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    });
    let (mut callers, mut queues) = (JoinSet::new(), Vec::new());
    for producer in producers.iter().cycle().take(CALLERS) {
        let (queue, readings) = mpsc::unbounded_channel();
        queues.push(queue);
        callers.spawn(send_each(producer.clone(), readings, args.deadline));
    }
    let (mut input, mut line) = (Input::new(), 0);
    while let Some(reading) = input.next::<Reading>().await {
        let caller = reading.key.bytes().map(usize::from).sum::<usize>() % CALLERS;
        queues[caller].send((line, reading)).expect("callers outlive their queues");
        line += 1;
    }
    drop(queues);
    callers.join_all().await;
    Ok(())
}

async fn send_each(
    producer: Arc<Producer>,
    mut readings: mpsc::UnboundedReceiver<(usize, Reading)>,
    deadline_s: Option<f64>,
) {
    let mut answers = JoinSet::new();
    while let Some((line, reading)) = readings.recv().await {
        let delivery = loop {
            // "If this is cancelled, it was not taken."
            if let Some(delivery) = impatiently(producer.send(reading.write(deadline_s))).await {
                break delivery;
            }
        };
        answers.spawn(async move { answer(line, delivery.await) });
    }
    answers.join_all().await;
}

pub async fn produce_by_pool(client: &Client, args: &Args) -> Result<(), Error> {
    let pool = client.pool::<usize>();
    let producer = pool.open(&args.stream);
    let submit = async {
        let (mut input, mut line) = (Input::new(), 0);
        while let Some(reading) = input.next::<Reading>().await {
            // "If this is cancelled, exactly those that it has drawn from the iterator are submitted."
            let mut records = Some((producer, line, reading.write(args.deadline))).into_iter();
            while impatiently(pool.submit(&mut records)).await.is_none() {}
            line += 1;
        }
        pool.flush().await;
    };
    let mut outcomes = Vec::new();
    let take = async {
        loop {
            impatiently(pool.outcomes(&mut outcomes)).await;
            outcomes.drain(..).for_each(|(line, outcome)| answer(line, outcome));
        }
    };
    tokio::select! { () = submit => {}, () = take => {} }
    // After the flush, every outcome must be there already.
    pool.outcomes(&mut outcomes).now_or_never();
    outcomes.into_iter().for_each(|(line, outcome)| answer(line, outcome));
    Ok(())
}

/// Drops every delivery, and trusts `flush`. Sends run side by side, first polled in input order.
pub async fn load(client: &Client, args: &Args) -> Result<(), Error> {
    let producer = patiently(async || client.producer(&args.stream).await).await?;
    let (mut input, mut readings) = (Input::new(), Vec::new());
    while let Some(reading) = input.next::<Reading>().await {
        readings.push(reading);
    }
    let mut through = 0;
    for chunk in readings.chunks(LINES_PER_FLUSH) {
        let sends = join_all(chunk.iter().map(|reading| producer.send(reading.write(None)).map(drop)));
        let (_, meanwhile) = join(sends, flush(&producer)).await;
        through += chunk.len();
        let failed = flush(&producer).await | meanwhile;
        say(json!({"note": "flushed", "through": through, "failed": failed}));
    }
    Ok(())
}

/// Returns whether any record failed.
async fn flush(producer: &Producer) -> bool {
    loop {
        if let Some(result) = impatiently(producer.flush()).await {
            return result.is_err();
        }
    }
}
