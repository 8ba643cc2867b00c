//! Reading without a group: the place is in the checkpoints that are printed among the records.

use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Client, Error, Reader, ReaderOptions};
use tidelog_protocol::{Checkpoint, HashRange, KeyHash};

use super::lines::Lines;
use super::{Args, WAIT_NOTE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(400);

pub async fn run(args: &Args, client: &Client, mut lines: Lines, interrupt: &Interrupt) -> Result<()> {
    let reader_of = async |range| -> Result<Reader> {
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
    let opening = async || {
        let Some(key) = &args.key else { return reader_of(args.range.unwrap_or(HashRange::ALL)).await };
        // One node's word may be of an earlier stream of this name, which hashed its keys in another way.
        let mut stream = client.admin().stream(&args.stream).await?;
        loop {
            let hash = stream.hash.hash(key.as_bytes());
            let range = if stream.hash.slots().is_some() {
                range_in_topic(args, hash)
            } else {
                HashRange::only(hash)
            };
            match reader_of(range).await {
                Ok(reader) if reader.stream().hash == stream.hash => return Ok(reader),
                Ok(reader) => stream = reader.stream().clone(),
                Err(error) if matches!(error.downcast_ref(), Some(Error::OtherRange { .. })) => {
                    let guess =
                        std::mem::replace(&mut stream, client.admin().current_stream(&args.stream).await?);
                    if guess.hash == stream.hash {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
    };
    let Some(mut reader) = open(opening, client, interrupt).await? else {
        return Ok(());
    };
    let (mut checkpoints, mut wait_notes) = (every(CHECKPOINT_INTERVAL), every(WAIT_NOTE_INTERVAL));
    lines.progress(reader.checkpoint());
    let mut left = args.max_records.unwrap_or(u64::MAX);
    let (mut before, mut range) = (reader.checkpoint(), HashRange::ALL);
    while left > 0 {
        if let Some(left_out) = lines.flush(interrupt).await? {
            return Ok(lines.finish(before.towards(&reader.checkpoint(), range, left_out)).await?);
        }
        before = reader.checkpoint();
        tokio::select! {
            biased;
            () = interrupt.raised() => break,
            _ = checkpoints.tick() => lines.progress(reader.checkpoint()),
            _ = wait_notes.tick() => reader.waiting_for().into_iter().for_each(output::note),
            records = reader.next() => match records? {
                Some(records) => {
                    if !lines.follow_settings(&records, (client, reader.stream()), interrupt).await? {
                        return Ok(lines.finish(before).await?);
                    }
                    range = records.range();
                    let place_of = |offset| before.towards(&reader.checkpoint(), range, offset);
                    // Another key may have the same hash.
                    let wanted = records.iter().filter(|it| args.key.as_ref().is_none_or(|key| it.record.key == key.as_bytes()));
                    for saved in wanted {
                        if left == 0 {
                            return Ok(lines.finish(place_of(saved.offset)).await?);
                        }
                        lines.record_with_progress(&records, saved, place_of);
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
