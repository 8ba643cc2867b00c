//! Reading without a group: the place is in the checkpoints that are printed among the records.

use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Client, Filter, ReaderOptions};
use tidelog_protocol::{Anchor, HashRange};

use super::lines::Lines;
use super::{Args, WAIT_NOTE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(400);

pub async fn run(args: &Args, client: &Client, mut lines: Lines, interrupt: &Interrupt) -> Result<()> {
    let key = args.key.clone().map(String::into_bytes);
    let filter =
        Filter { key, from: args.place.time(), until: args.until, by_record_time: args.by_record_time };
    let options = ReaderOptions {
        range: args.range.unwrap_or(HashRange::ALL),
        start: args.place.start_with(&filter)?,
        until_end: args.until_end,
        eager: args.eager,
        ..Default::default()
    };
    let opening = async || Ok(client.filtered_reader(&args.stream, options.clone(), &filter).await?);
    let Some(mut reader) = open(opening, client, interrupt).await? else {
        return Ok(());
    };
    let range = reader.checkpoint().range;
    if filter.key.as_ref().is_some_and(|key| reader.stream().hash.range_of(key) != range) {
        output::note(
            "this checkpoint covers only the key's own hash: start afresh to get what Kafka's or Kinesis's producers put elsewhere",
        );
    }
    if args.session.json {
        lines.all_may_jump.follow(client, reader.stream());
    }
    lines.token_suffix = filter.suffix_in(range);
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
                    range = records.range();
                    let mut last = Anchor::NONE;
                    for saved in records.iter() {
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
