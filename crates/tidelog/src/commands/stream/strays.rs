//! `tidelog stream strays`

use std::collections::BTreeMap;

use anyhow::Result;
use tidelog_client::{Client, Filter, ReaderOptions};
use tidelog_ingest::RecordLine;
use tidelog_ingest::{Comparison, Finding, Reading};
use tidelog_protocol::{HashRange, Timestamp};

use crate::{output, place};

/// Once the lines of kept readings take this much, they are compared and printed.
const MOST_HELD_BYTES: usize = 256 << 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The stream's name
    stream: String,
    /// Look only at this key
    #[arg(long)]
    key: Option<String>,
    /// Look only at those kept since a time such as 2027-01-31T09:00:00Z, or a time ago such as 15m
    #[arg(long, value_name = "TIME", value_parser = place::moment)]
    from: Option<Timestamp>,
    /// Print every kept reading, even the resends of those that were delivered
    #[arg(long)]
    all: bool,
}

/// Kept readings that have yet to be compared, each once.
#[derive(Default)]
struct Kept {
    /// Each one's place in the order in which they were read, and its line.
    lines: BTreeMap<Reading, (usize, String)>,
    bytes: usize,
    comparison: Comparison,
}

pub async fn run(Args { stream, key, from, all }: Args, client: &Client) -> Result<()> {
    let hash = client.admin().stream(&stream).await?.hash;
    let range = key.as_ref().map_or(HashRange::ALL, |key| HashRange::only(hash.hash(key.as_bytes())));
    let options = ReaderOptions {
        range,
        until_end: true,
        skips_expired: true,
        shows_kept: true,
        ..ReaderOptions::default()
    };
    let mut reader = client.filtered_reader(&stream, options, &Filter { from, ..Filter::default() }).await?;
    let (mut kept, mut undecided) = (Kept::default(), 0);
    while let Some(records) = reader.next().await? {
        for saved in
            records.iter().filter(|it| key.as_ref().is_none_or(|key| key.as_bytes() == it.record.key))
        {
            let Some(key_seq) = saved.record.key_seq.filter(|_| saved.record.numbering.is_kept) else {
                continue;
            };
            let line = serde_json::to_string(&RecordLine::to_replay(records.partition(), saved))?;
            if all {
                output::line(&line)?;
                continue;
            }
            let (reading, place) =
                (Reading::new(saved.record.key, key_seq, saved.record.value), kept.lines.len());
            kept.comparison.look_for(reading.clone(), saved.saved_at);
            kept.bytes += 4 * line.len();
            kept.lines.entry(reading).or_insert((place, line));
        }
        if kept.bytes >= MOST_HELD_BYTES {
            undecided += std::mem::take(&mut kept).print(client, &stream).await?;
        }
    }
    undecided += kept.print(client, &stream).await?;
    if undecided > 0 {
        output::note(format_args!(
            "{undecided} of these may have been delivered, and since deleted by retention or compaction"
        ));
    }
    Ok(())
}

impl Kept {
    /// Prints those that the log lacks, and says how many of them it may once have had.
    async fn print(mut self, client: &Client, stream: &str) -> Result<usize> {
        self.comparison.read(client, stream).await?;
        let mut lacking =
            Vec::from_iter(self.lines.iter().map(|(reading, line)| (line, self.comparison.finding(reading))));
        lacking.retain(|(_, finding)| !matches!(finding, Finding::Delivered(..)));
        lacking.sort_unstable_by_key(|((place, _), _)| *place);
        lacking.iter().try_for_each(|((_, line), _)| output::line(line))?;
        Ok(lacking.iter().filter(|(_, finding)| *finding == Finding::CannotTell).count())
    }
}
