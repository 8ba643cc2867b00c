//! Reading without a group: the place is in the checkpoints that are printed among the records.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidelog_client::{Client, Filter, ReaderOptions, Start};
use tidelog_protocol::{Anchor, HashRange};

use super::lines::Lines;
use super::{Args, WAIT_NOTE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(400);
/// The last records are held until it is known that they are the last.
const MOST_HELD_BYTES: usize = 1 << 30;

pub async fn run(args: &Args, client: &Client, mut lines: Lines, interrupt: &Interrupt) -> Result<()> {
    let key = args.key.clone().map(String::into_bytes);
    let (header, from) = (args.header.clone(), args.place.time());
    let filter = Filter { key, header, from, until: args.until, by_record_time: args.by_record_time };
    if let Some(count) = args.last {
        return print_last(args, (&filter, count as usize), client, lines, interrupt).await;
    }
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

async fn print_last(
    args: &Args,
    (filter, count): (&Filter, usize),
    client: &Client,
    mut lines: Lines,
    interrupt: &Interrupt,
) -> Result<()> {
    ensure!(
        args.place.start_with(filter)? != Start::Latest,
        "--last looks back, so it cannot begin --from latest"
    );
    let finding = async || {
        let found = client.last_records(&args.stream, filter, count, MOST_HELD_BYTES).await?;
        Ok((found, client.admin().stream(&args.stream).await?))
    };
    if let Some((found, stream)) = open(finding, client, interrupt).await? {
        lines.all_may_jump.follow(client, &stream);
        for records in &found {
            records.iter().for_each(|saved| lines.record(records, saved));
        }
        lines.flush(interrupt).await?;
    }
    Ok(())
}
