//! `tidelog partition force-seal`

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tidelog_client::{Admin, Error};
use tidelog_protocol::wire::{Act, Consent, OldCommits, Risk};
use tidelog_protocol::{Address, PartitionId};

use crate::output;
use crate::session::Session;

/// Enough for holders that are down to count as gone, even if a new controller begins to count again.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

const CONSEQUENCES: &str = "\
Records that only the lost replicas hold will be gone for good, even if they were acknowledged or read.
Producers will be told \"unknown\" for their records in doubt, and each key's key_seq may go past what is lost.
Make sure that the lost nodes are switched off. If they can be started again instead, nothing is lost.";

const WITHOUT_KEYS: &str = "\
No record is deleted. But one that is in that history, and is sent again, can then be stored twice, even with a key_seq.
The same goes for any earlier object or page that cannot be read. If they can be put back, do that instead.";

const UNPROVEN_START: &str = "\
Only a whole file can be checked against the cluster's digest. So this start is taken on trust: do not go on if a file of
that node's may have come from another cluster.";

const OTHER_GENERATION: &str = "\
In a topic that is or was compacted, those records may be from before or after the compaction that the cluster knows of.
A key then has no value if it was written again in a history that is lost, and a deleted key may have its value again.
If a transaction was open at that loss, records that may be its own or another producer's end with it, and are also set aside.
If the missing file or object can be put back, do that instead.";

const SET_ASIDE: &str = "\
A node that has records which were not kept, now or when it returns, puts them in the file set-aside-PARTITION of its folder,
one on each line, and logs how many. `tidelog produce STREAM < FILE` reads that file, but replaying it can double and reorder them.";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The stream's name
    stream: String,
    /// The partition, as `tidelog stream describe` shows it
    id: u64,
    /// Go ahead, although saved records may be lost
    #[arg(long)]
    accept_loss: bool,
    /// Refuse if any node but these would count as lost [default: those that this run prints]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    lost: Vec<Address>,
    /// The partition is sealed already and every copy of it is gone: give up ALL its records
    #[arg(long)]
    give_up_history: bool,
    /// The partition is sealed already and only its start is left: give up its records from this offset on
    #[arg(long, value_name = "OFFSET", conflicts_with = "give_up_history")]
    keep_to: Option<u64>,
    /// Its slots have had eight gaps already: hide the committed records whose markers were lost in the oldest
    #[arg(long)]
    hide_old_commits: bool,
}

pub async fn run(
    session: &Session,
    Args { stream, id, accept_loss, lost, give_up_history, keep_to, hide_old_commits }: Args,
) -> Result<()> {
    let (admin, stream, id) = (session.admin()?, &stream, PartitionId(id));
    let risks = assess(&admin, stream, id).await?;
    let description = admin.describe(stream, false).await?;
    let is_open = description.partitions.iter().any(|it| it.partition.id == id);
    let start = risks.iter().find(|it| !is_open && it.partition == id && !it.survivors.is_empty());
    let start = start.and_then(|it| Some((it, it.reported.clone()?)));
    let loses_records = !risks.iter().all(is_of_keys);
    match &start {
        Some((risk, lost)) => {
            output::note(explain_start(risk, lost));
            if !lost.is_empty() {
                output::note(UNPROVEN_START);
            }
            if description.stream.hash.slots().is_some() {
                output::note(OTHER_GENERATION);
            }
        }
        None => risks.iter().for_each(|risk| output::note(explain(risk))),
    }
    output::note(if loses_records { CONSEQUENCES } else { WITHOUT_KEYS });
    let kept_to = start.map(|(_, lost)| lost.start);
    let at_risk: Vec<_> = risks.iter().map(|risk| to_json(risk, kept_to)).collect();
    let act = match keep_to {
        Some(offset) => Act::KeepTo(offset),
        None if give_up_history => Act::GiveUpHistory,
        None if loses_records => Act::Seal,
        None => Act::WaiveKeys,
    };
    let mut consent = Consent::to(act, &risks);
    if !accept_loss {
        if session.json {
            output::line(json!({"outcome": "unconfirmed", "at_risk": at_risk}))?;
        }
        let history = match kept_to {
            Some(offset) => format!(" --keep-to {offset}"),
            None if loses_records && !is_open => " --give-up-history".into(),
            None => String::new(),
        };
        let names = BTreeSet::from_iter(consent.lost.iter().map(Address::to_string));
        let names = if names.is_empty() {
            String::new()
        } else {
            format!(" --lost {}", Vec::from_iter(names).join(","))
        };
        bail!("nothing has changed: to go ahead, give --accept-loss{history}{names}");
    }
    if !lost.is_empty() {
        consent.lost = lost;
    }
    let old_commits = if hide_old_commits { OldCommits::Hide } else { OldCommits::Keep };
    let children = admin.force_seal_with(stream, id, consent, old_commits).await?;
    let opened =
        if children.is_empty() { String::new() } else { format!(" Now open: {}.", output::list(&children)) };
    let for_people =
        format!("Done.{opened} `tidelog stream describe {stream} --lineage` shows what was kept.");
    if loses_records {
        output::note(SET_ASIDE);
    }
    session.answer(json!({"outcome": "done", "children": children, "at_risk": at_risk}), for_people)
}

/// Waits to see whether a sealed partition's holders stay away. Were they taken to be gone at once, a restart could lose it.
async fn assess(admin: &Admin, stream: &str, id: PartitionId) -> Result<Vec<Risk>, Error> {
    let (deadline, mut is_told) = (Instant::now() + PATIENCE, false);
    loop {
        match admin.assess_force_seal(stream, id).await {
            Err(Error::Refused(why)) if why.is_not_yet_gone() && Instant::now() < deadline => {
                if !std::mem::replace(&mut is_told, true) {
                    output::note(format_args!(
                        "Waiting to see whether a holder of partition {id} returns, or can repair it."
                    ));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            answer => return answer,
        }
    }
}

/// It is an ancestor whose keys an heir waits for, and whose records are in the store.
fn is_of_keys(risk: &Risk) -> bool {
    risk.lost.is_empty() && risk.survivors.is_empty() && risk.reported.is_none()
}

/// It is sealed, and a survivor has all but the offsets that are `missing`.
fn explain_start(Risk { partition, range, lost, survivors, .. }: &Risk, missing: &Range<u64>) -> String {
    let (lost, survivor, count) =
        (output::list(lost), output::list(survivors), missing.end.saturating_sub(missing.start));
    format!(
        "Partition {partition} ({range}): lost {lost}. It is sealed at offset {}, and {survivor} has its records before offset {}. \
         It will end there, and {count} record(s) will be lost.",
        missing.end, missing.start
    )
}

fn explain(risk @ Risk { partition, range, lost, survivors, reported }: &Risk) -> String {
    if is_of_keys(risk) {
        return format!(
            "The hashes {range} will take writes without the key_seq numbers of partition {partition}."
        );
    }
    if let (Some(offsets), true) = (reported, lost.is_empty() && survivors.is_empty()) {
        let count = offsets.end.saturating_sub(offsets.start);
        return format!(
            "Partition {partition} ({range}) has {count} records, and no copy that can be kept. ALL its records will be lost."
        );
    }
    let stake = if survivors.is_empty() {
        "ALL its records will be lost."
    } else if survivors.len() > lost.len() {
        "Most of its nodes are up, but saved records are lost if their disks are old or damaged."
    } else {
        "It will end with the last record that a survivor knows to be saved. Later ones may be lost."
    };
    let last_word = reported.as_ref().map_or(String::new(), |offsets| {
        format!(
            " Its last leader reported {} records, up to offset {}.",
            offsets.end.saturating_sub(offsets.start),
            offsets.end
        )
    });
    let (lost, survivors) = (output::list(lost), output::list(survivors));
    format!("Partition {partition} ({range}): lost {lost}; surviving {survivors}.{last_word} {stake}")
}

fn to_json(Risk { partition, range, lost, survivors, reported }: &Risk, kept_to: Option<u64>) -> Value {
    json!({
        "partition": partition,
        "first_hash": range.first().to_string(),
        "last_hash": range.last().to_string(),
        "lost": lost,
        "survivors": survivors,
        "reported_end_offset": reported.as_ref().map(|offsets| offsets.end),
        "keep_to": kept_to,
    })
}

#[test]
fn a_majority_that_is_up_is_not_said_to_lose_nothing() {
    let (lost, survivors) = (vec!["a:1".into()], vec!["b:1".into(), "c:1".into()]);
    let range = tidelog_protocol::HashRange::ALL;
    let said = explain(&Risk { partition: PartitionId(1), range, lost, survivors, reported: None });
    assert!(said.contains("saved records are lost if") && !said.contains("nothing"), "{said}");
}
