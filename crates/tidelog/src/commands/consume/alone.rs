//! Reading without a group: the place is in the checkpoints that are printed among the records.

use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Client, Error, Reader, ReaderOptions};
use tidelog_protocol::{Anchor, Checkpoint, HashFunction, HashRange};

use super::lines::Lines;
use super::{Args, WAIT_NOTE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;
use crate::place::suffix_for_key;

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
            let range = range_of_key(args, stream.hash, key);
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
    if let Some(key) = args.key.as_ref().filter(|_| reader.checkpoint().range == HashRange::ALL) {
        lines.token_suffix = suffix_for_key(key);
    }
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
                            if !lines.follow_settings(&records, Some(&before), (client, reader.stream()), interrupt).await? {
                                return Ok(lines.finish(before).await?);
                            }
                            range = records.range();
        let mut last = Anchor::NONE;
                            // Another key may have the same hash.
                            let wanted = records.iter().filter(|it| args.key.as_ref().is_none_or(|key| it.record.key == key.as_bytes()));
                            for saved in wanted {
        let place_of = |offset| {
        let mut place = before.towards(&reader.checkpoint(), range, offset);
        place.trail.note_anchor(range, last);
        place
        };
                                if left == 0 {
                                    return Ok(lines.finish(place_of(saved.offset)).await?);
                                }
                                lines.record_with_progress(&records, saved, place_of);
        last = Anchor::new(saved.offset + 1, saved.saved_at);
         left -= 1;
                            }
                        }
                        None => break,
                    },
                }
    }
    Ok(lines.finish(reader.checkpoint()).await?)
}

/// Earlier builds read only the key's own hash, wherever else it might be, and their checkpoints say nothing of the others.
fn range_of_key(args: &Args, function: HashFunction, key: &str) -> HashRange {
    let (range, own) = (function.range_of(key.as_bytes()), HashRange::only(function.hash(key.as_bytes())));
    let checkpoint = args.place.checkpoint.as_ref().and_then(|token| token.parse::<Checkpoint>().ok());
    if range == own || checkpoint.is_none_or(|it| it.range != own) {
        return range;
    }
    output::note(
        "this checkpoint covers only the key's own hash: start afresh to get what Kafka's or Kinesis's producers put elsewhere",
    );
    own
}
