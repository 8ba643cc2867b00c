//! Reading without a group: the place is in the checkpoints that are printed among the records.

use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Client, ReaderOptions};
use tidelog_protocol::{Checkpoint, HashFunction, HashRange, KeyHash};

use super::lines::Lines;
use super::{Args, WAIT_NOTE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(400);

pub async fn run(args: &Args, client: &Client, mut lines: Lines, interrupt: &Interrupt) -> Result<()> {
    let opening = async || {
        let range = match &args.key {
            Some(key) => match client.admin().stream(&args.stream).await?.hash {
                HashFunction::Slots(slots) => {
                    range_in_topic(args, HashFunction::Slots(slots).hash(key.as_bytes()))
                }
                function => HashRange::only(function.hash(key.as_bytes())),
            },
            None => args.range.unwrap_or(HashRange::ALL),
        };
        let start = args.place.start(client, &args.stream, range).await?;
        let options = ReaderOptions {
            range,
            start,
            until_end: args.until_end,
            eager: args.eager,
            ..Default::default()
        };
        Ok(client.reader(&args.stream, options).await?)
    };
    let Some(mut reader) = open(opening, client, interrupt).await? else {
        return Ok(());
    };
    lines.on_opened(reader.stream());
    let (mut checkpoints, mut wait_notes) = (every(CHECKPOINT_INTERVAL), every(WAIT_NOTE_INTERVAL));
    lines.progress(reader.checkpoint());
    let mut left = args.max_records.unwrap_or(u64::MAX);
    let mut before = reader.checkpoint();
    while left > 0 {
        if let Some(left_out) = lines.flush(interrupt).await? {
            return Ok(lines.finish(before.towards(&reader.checkpoint(), left_out)).await?);
        }
        before = reader.checkpoint();
        tokio::select! {
            biased;
            () = interrupt.raised() => break,
            _ = checkpoints.tick() => lines.progress(reader.checkpoint()),
            _ = wait_notes.tick() => reader.waiting_for().into_iter().for_each(output::note),
            records = reader.next() => match records? {
                Some(records) => {
                    let place_of = |offset| before.towards(&reader.checkpoint(), offset);
                    // Another key may have the same hash.
                    let wanted = records.iter().filter(|it| args.key.as_ref().is_none_or(|key| it.record.key == key.as_bytes()));
                    for saved in wanted {
                        if left == 0 {
                            return Ok(lines.finish(place_of(saved.offset)).await?);
                        }
                        lines.record_with_progress(records.partition(), saved, place_of);
                        left -= 1;
                    }
                }
                None => break,
            },
        }
    }
    Ok(lines.finish(reader.checkpoint()).await?)
}

/// A Kafka producer may have put a key in any slot. But earlier builds read only its own hash, and their checkpoints say
/// nothing of the others.
fn range_in_topic(args: &Args, hash: KeyHash) -> HashRange {
    let checkpoint = args.place.checkpoint.as_ref().and_then(|token| token.parse::<Checkpoint>().ok());
    if checkpoint.is_none_or(|it| it.range != HashRange::only(hash)) {
        return HashRange::ALL;
    }
    output::note(
        "this checkpoint covers only the key's own slot: start afresh to get what Kafka producers put in others",
    );
    HashRange::only(hash)
}
