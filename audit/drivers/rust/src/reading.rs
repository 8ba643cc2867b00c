//! Readers, and members of groups.

use anyhow::{Context, bail};
use futures_util::FutureExt;
use serde_json::{Value, json};
use tidelog_client::protocol::{HashRange, KeyHash};
use tidelog_client::{Client, Error, GroupEvent, GroupMember, GroupOptions, ReaderOptions, Start};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Duration, Instant};

use crate::lines::{self, Input, say};
use crate::{Args, impatiently, patiently};

const WRITE_EVERY: Duration = Duration::from_millis(400);

fn has_come(signal: &mut Signal) -> bool {
    signal.recv().now_or_never().is_some()
}

fn range(text: &str) -> Option<HashRange> {
    let (first, last) = text.split_once("..")?;
    let hash = |hex| u64::from_str_radix(hex, 16).ok().map(KeyHash);
    HashRange::new(hash(first)?, hash(last)?)
}

pub async fn read(client: &Client, args: &Args) -> anyhow::Result<()> {
    let mut stop = signal(SignalKind::terminate())?;
    let start = match (&args.checkpoint, args.from.as_deref()) {
        (Some(token), _) => Start::Checkpoint(token.parse()?),
        (None, Some("end")) => Start::Latest,
        (None, _) => Start::Earliest,
    };
    let range = args.range.as_deref().map_or(Some(HashRange::ALL), range).context("not a range")?;
    let (until_end, eager) = (args.until_end, args.eager);
    let options = ReaderOptions { range, start, until_end, eager, ..Default::default() };
    let mut reader = patiently(async || client.reader(&args.stream, options.clone()).await).await?;
    loop {
        // After a cancelled call too, which must have moved it past no record.
        say(json!({"checkpoint": reader.checkpoint().to_string()}));
        if has_come(&mut stop) {
            return Ok(());
        }
        match impatiently(reader.next()).await.transpose()? {
            Some(Some(records)) => lines::of(&records).for_each(say),
            Some(None) => return Ok(()),
            None => {}
        }
    }
}

async fn join(client: &Client, args: &Args) -> anyhow::Result<GroupMember> {
    let group = args.group.as_deref().context("no group")?;
    let options = GroupOptions { until_end: args.until_end, auto_commit: !args.manual, ..Default::default() };
    Ok(patiently(async || client.join(&args.stream, group, options.clone()).await).await?)
}

async fn leave(member: &mut GroupMember) -> Result<(), Error> {
    // "If this times out or is cancelled, it can be called again."
    match impatiently(member.leave()).await {
        Some(result) => result,
        None => member.leave().await,
    }
}

pub async fn share(client: &Client, args: &Args) -> anyhow::Result<()> {
    let (mut stop, mut fail) = (signal(SignalKind::terminate())?, signal(SignalKind::user_defined1())?);
    let mut member = join(client, args).await?;
    let (mut gathered, mut written_at) = (Vec::new(), Instant::now());
    while !has_come(&mut stop) {
        let mut is_due = written_at.elapsed() > WRITE_EVERY;
        match impatiently(member.next()).await.transpose()? {
            Some(None) => break,
            Some(Some(GroupEvent::Records(_))) if has_come(&mut fail) => bail!("failed with a batch in hand"),
            Some(Some(GroupEvent::Records(records))) if args.manual => gathered.extend(lines::of(&records)),
            Some(Some(GroupEvent::Records(records))) => lines::of(&records).for_each(say),
            Some(Some(GroupEvent::Lost(_))) => is_due = true,
            Some(Some(GroupEvent::Expelled)) => gathered.clear(),
            Some(Some(GroupEvent::Gained { .. })) | None => {}
        }
        if is_due && !args.never_commit {
            write_and_commit(&mut member, &mut gathered).await?;
            written_at = Instant::now();
        }
    }
    if !args.never_commit {
        write_and_commit(&mut member, &mut gathered).await?;
    }
    Ok(leave(&mut member).await?)
}

async fn write_and_commit(member: &mut GroupMember, gathered: &mut Vec<Value>) -> Result<(), Error> {
    let count = gathered.len();
    if count > 0 {
        gathered.drain(..).for_each(say);
        match patiently(async || member.commit().await).await {
            Ok(()) => say(json!({"note": "committed", "count": count})),
            Err(Error::Expelled) => say(json!({"note": "replaced"})),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// "Counting each record exactly once". Each question to the harness is one transaction.
pub async fn count(client: &Client, args: &Args) -> anyhow::Result<()> {
    let mut stop = signal(SignalKind::terminate())?;
    let (mut member, mut sink, mut latest_fence) = (join(client, args).await?, Input::new(), 0);
    let ends = |range: HashRange| [range.first().0, range.last().0];
    while !has_come(&mut stop) {
        match impatiently(member.next()).await.transpose()? {
            Some(None) => break,
            Some(Some(GroupEvent::Gained { from, fence })) => {
                latest_fence = fence;
                let claim = json!({"note": "claim", "range": ends(from.range), "fence": fence});
                for token in sink.ask::<Vec<String>>(claim).await {
                    member.start_from(&token.parse()?)?;
                }
            }
            Some(Some(GroupEvent::Records(records))) => {
                sink.ask::<Value>(json!({"note": "holding"})).await;
                let places = member.checkpoints();
                let places: Vec<_> =
                    places.iter().map(|it| json!([ends(it.range), it.to_string()])).collect();
                let records: Vec<_> = lines::of(&records).collect();
                let add = json!({"note": "add", "fence": latest_fence, "places": places, "records": records});
                sink.ask::<Value>(add).await;
            }
            _ => {}
        }
    }
    Ok(leave(&mut member).await?)
}
