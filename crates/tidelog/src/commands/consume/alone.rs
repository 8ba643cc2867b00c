//! Reading without a group: the place is in the checkpoints that are printed among the records.

use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Client, ReaderOptions};
use tidelog_protocol::HashRange;

use super::lines::Lines;
use super::{Args, EXCUSE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(400);

pub async fn run(args: &Args, client: &Client, mut lines: Lines, interrupt: &Interrupt) -> Result<()> {
    let (range, until_end, eager) = (args.range.unwrap_or(HashRange::ALL), args.until_end, args.eager);
    let options = ReaderOptions { range, start: args.place.start()?, until_end, eager, ..Default::default() };
    let Some(mut reader) = open(client.reader(&args.stream, options), client, interrupt).await? else {
        return Ok(());
    };
    let (mut checkpoints, mut excuses) = (every(CHECKPOINT_INTERVAL), every(EXCUSE_INTERVAL));
    lines.progress(reader.checkpoint());
    loop {
        lines.flush().await?;
        let before = reader.checkpoint();
        tokio::select! {
            biased;
            () = interrupt.raised() => break,
            _ = checkpoints.tick() => lines.progress(reader.checkpoint()),
            _ = excuses.tick() => reader.waiting_for().into_iter().for_each(output::note),
            records = reader.next() => match records? {
                Some(records) => {
                    lines.records_with_progress(&records, |offset| before.towards(&reader.checkpoint(), offset));
                }
                None => break,
            },
        }
    }
    Ok(lines.finish(reader.checkpoint()).await?)
}
