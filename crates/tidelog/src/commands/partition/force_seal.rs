//! `tidelog partition force-seal`

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::Risk;

use crate::output;
use crate::session::Session;

const CONSEQUENCES: &str = "\
Records that only the lost replicas hold will be gone for good, even if they were acknowledged or read.
Producers will be told \"unknown\" for their records in doubt, and the range will forget its keys' key_seq.
Make sure that the lost nodes are switched off. If they can be started again instead, nothing is lost.";

pub async fn run(session: &Session, stream: &str, id: PartitionId, accept_loss: bool) -> Result<()> {
    let admin = session.admin()?;
    let risks = admin.assess_force_seal(stream, id).await?;
    risks.iter().for_each(|risk| output::note(explain(risk)));
    output::note(CONSEQUENCES);
    let at_risk: Vec<_> = risks.iter().map(to_json).collect();
    if !accept_loss {
        if session.json {
            output::line(json!({"outcome": "unconfirmed", "at_risk": at_risk}))?;
        }
        bail!("nothing has changed: to go ahead, give --accept-loss");
    }
    let children = admin.force_seal(stream, id).await?;
    let for_people = format!(
        "Done. Now open: {}. `tidelog stream describe {stream} --lineage` shows what was kept.",
        output::list(&children)
    );
    session.answer(json!({"outcome": "done", "children": children, "at_risk": at_risk}), for_people)
}

fn explain(Risk { partition, range, lost, survivors, reported }: &Risk) -> String {
    let stake = if survivors.is_empty() {
        "ALL its records will be lost."
    } else if survivors.len() > lost.len() {
        "It is in the same unfinished reshard, and loses nothing."
    } else {
        "It will end where the longest surviving log does."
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

fn to_json(Risk { partition, range, lost, survivors, reported }: &Risk) -> Value {
    json!({
        "partition": partition,
        "first_hash": range.first().to_string(),
        "last_hash": range.last().to_string(),
        "lost": lost,
        "survivors": survivors,
        "reported_end_offset": reported.as_ref().map(|offsets| offsets.end),
    })
}
