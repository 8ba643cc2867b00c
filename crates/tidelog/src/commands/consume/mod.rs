//! `tidelog consume`

mod alone;
mod in_group;
mod jumps;
mod lines;
mod unread;

use std::time::Duration;

use anyhow::{Result, ensure};
use tidelog_client::{Client, Error, WantedHeader};
use tidelog_protocol::{HashRange, Timestamp};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use crate::interrupt::Interrupt;
use crate::output;
use crate::place::{Place, moment};
use crate::session::Session;
use lines::Lines;

/// How often it says what it is waiting for, when that is more than new records.
const WAIT_NOTE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The stream's name
    stream: String,
    #[command(flatten)]
    place: Place,
    /// Read only the keys whose hashes are in this range, in hex
    #[arg(long, value_name = "FIRST..LAST", value_parser = parse_range)]
    range: Option<HashRange>,
    /// Read only this key's records
    #[arg(long, conflicts_with = "range")]
    key: Option<String>,
    /// Read only the records that have this header. The nodes leave the others out
    #[arg(long, value_name = "NAME=VALUE")]
    header: Option<WantedHeader>,
    /// Print only the key's last N records, and then exit
    #[arg(long, value_name = "N", requires = "key", conflicts_with_all = ["checkpoint", "max_records", "by_record_time", "group"],
        value_parser = clap::value_parser!(u32).range(1..))]
    last: Option<u32>,
    /// Print only records from before this time, and then exit. It is a time as for --from
    #[arg(long, value_name = "TIME", value_parser = moment)]
    until: Option<Timestamp>,
    /// Have --from and --until go by the timestamps that Kafka's producers gave the records, and not by when they were saved
    #[arg(long)]
    by_record_time: bool,
    /// Exit after printing this many records
    #[arg(short = 'n', long, value_name = "N")]
    max_records: Option<u64>,
    /// Share the stream with this group's other members, and commit what is printed
    #[arg(long, conflicts_with_all = ["range", "key", "checkpoint", "max_records", "until", "by_record_time"])]
    group: Option<String>,
    /// Exit once all that was saved before this command began has been printed
    #[arg(long)]
    until_end: bool,
    /// After a merge, go on with one parent's keys while the other parent is out of reach
    #[arg(long)]
    eager: bool,
    #[command(flatten)]
    session: Session,
}

/// Whoever writes `0..7f` means half of the hashes, and would be given none of their records.
fn parse_range(text: &str) -> Result<HashRange> {
    let range = text.parse()?;
    let is_cut_short = text.split_once("..").is_some_and(|(_, last)| last.len() <= 8);
    ensure!(!is_cut_short, "a hash is 16 hex digits: the lower half is 0..7fffffffffffffff");
    Ok(range)
}

pub async fn run(args: Args) -> Result<()> {
    let (client, interrupt) = (args.session.client()?, Interrupt::listen()?);
    let lines = Lines::new(args.session.json)?;
    let outcome = match &args.group {
        None => alone::run(&args, &client, lines, &interrupt).await,
        Some(group) => in_group::run(&args, group, &client, lines, &interrupt).await,
    };
    outcome.or_else(|error| if output::is_closed(&error) { Ok(()) } else { Err(error) })?;
    // Success is a script's only sign that it has had everything.
    let has_end = args.until_end || args.until.is_some() || args.last.is_some();
    ensure!(!(has_end && interrupt.is_raised()), "interrupted before the end");
    Ok(())
}

/// Waits for a reader or member to open, however long that takes. `None` if it is interrupted.
pub async fn open<T>(
    attempt: impl AsyncFn() -> Result<T>,
    client: &Client,
    interrupt: &Interrupt,
) -> Result<Option<T>> {
    let opening = async {
        loop {
            match attempt().await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::TimedOut { .. })) => {}
                opened => return opened,
            }
        }
    };
    let (mut opening, mut wait_notes) = (std::pin::pin!(opening), every(WAIT_NOTE_INTERVAL));
    loop {
        tokio::select! {
            opened = &mut opening => return Ok(Some(opened?)),
            () = interrupt.raised() => return Ok(None),
            _ = wait_notes.tick() => {
                output::note(format_args!("waiting for the cluster at {}: `tidelog status` may say why", output::list(client.seeds())));
            }
        }
    }
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval_at(Instant::now() + period, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}
