//! `tidelog audit`

use anyhow::{Context, Result, ensure};
use tidelog_client::{Error, Filter, ReaderOptions};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{AUDIT_STREAM, Timestamp};
use tidelog_trail::{Entry, Pairing};

use crate::output;
use crate::place::moment;
use crate::session::Session;

/// Reading begins so much earlier than asked, since a partition's leader may have a slower clock than an entry's node.
const MARGIN_MS: u64 = 60_000;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Show only what happened from this time on, such as 2027-01-31T09:00:00Z, or a time ago such as 7d
    #[arg(long, value_name = "TIME", value_parser = moment)]
    from: Option<Timestamp>,
    /// Show only what happened before this time
    #[arg(long, value_name = "TIME", value_parser = moment)]
    until: Option<Timestamp>,
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { from, until, session }: Args) -> Result<()> {
    let client = session.client()?;
    ensure!(
        client.options().credentials.is_some(),
        "give an administrator's --credentials. Only a secured cluster keeps an audit trail: see `tidelog certs --help`"
    );
    let span = from.unwrap_or(Timestamp(0))..until.unwrap_or(Timestamp(u64::MAX));
    ensure!(!span.is_empty(), "--until must be after --from");
    let filter =
        Filter { from: from.map(|it| Timestamp(it.0.saturating_sub(MARGIN_MS))), ..Default::default() };
    let options = ReaderOptions { until_end: true, skips_expired: true, ..Default::default() };
    let stalled = "the audit trail cannot be read just now: `tidelog status` may say why, and each node's log has its own entries";
    let opening =
        tokio::time::timeout(session.timeout(), client.filtered_reader(AUDIT_STREAM, options, &filter));
    let mut reader = match opening.await.context(stalled)? {
        Err(Error::Refused(Refusal::UnknownStream(_)) | Error::TimeToCome) => return Ok(()),
        opened => opened?,
    };
    let show = |entries: Vec<Entry>| {
        entries.iter().filter(|it| span.contains(&it.time_ms)).try_for_each(|it| print(it, session.json))
    };
    let mut pairing = Pairing::default();
    while let Some(records) =
        tokio::time::timeout(session.timeout(), reader.next()).await.context(stalled)??
    {
        for saved in records.iter() {
            // Before the cluster was secured, anybody could write there.
            match serde_json::from_slice(saved.record.value) {
                Ok(entry) => show(pairing.push(entry))?,
                Err(_) => output::note(format_args!(
                    "the record at offset {} is no entry of the trail",
                    saved.offset
                )),
            }
        }
    }
    show(pairing.finish())
}

fn print(entry: &Entry, json: bool) -> Result<()> {
    if json {
        return output::line(serde_json::to_string(entry)?);
    }
    let Entry { time_ms, credential, credential_id, address, port, action, outcome, reason, count, .. } =
        entry;
    let who = match (credential, credential_id) {
        (Some(name), Some(id)) => format!("{name:?} ({id})"),
        (_, id) => id.clone().unwrap_or("-".into()),
    };
    let place =
        address.zip(port.as_ref()).map_or("-".into(), |(address, port)| format!("{address} ({port})"));
    let outcome = serde_json::to_value(outcome)?.as_str().unwrap_or_default().replace('_', " ");
    let reason = reason.as_ref().map(|it| format!(": {it:?}")).unwrap_or_default();
    let times = if *count > 1 { format!(", {count} times") } else { String::new() };
    output::line(format_args!(
        "{}  {who}  from {place}  {action:?}  {outcome}{times}{reason}",
        output::time(*time_ms)
    ))
}
