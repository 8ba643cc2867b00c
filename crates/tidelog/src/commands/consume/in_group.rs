//! Reading as a member of a group, which keeps the place.

use anyhow::{Context, Result};
use tidelog_client::{Client, GroupEvent, GroupOptions};
use tidelog_protocol::HashRange;

use super::lines::Lines;
use super::{Args, WAIT_NOTE_INTERVAL, every, open};
use crate::interrupt::Interrupt;
use crate::output;

pub async fn run(
    args: &Args,
    group: &str,
    client: &Client,
    mut lines: Lines,
    interrupt: &Interrupt,
) -> Result<()> {
    let (until_end, eager) = (args.until_end, args.eager);
    let label = format!("tidelog consume, pid {}", std::process::id());
    let joining = async {
        let start = args.place.start(client, &args.stream, HashRange::ALL).await?;
        let options = GroupOptions { start, until_end, eager, label, ..Default::default() };
        Ok(client.join(&args.stream, group, options).await?)
    };
    let Some(mut member) = open(joining, client, interrupt).await? else {
        return Ok(());
    };
    let mut wait_notes = every(WAIT_NOTE_INTERVAL);
    loop {
        tokio::select! {
            biased;
            () = interrupt.raised() => break,
            _ = wait_notes.tick() => member.waiting_for().into_iter().for_each(output::note),
            event = member.next() => match event? {
                Some(GroupEvent::Records(records)) => lines.records(&records),
                Some(GroupEvent::Expelled) => output::note("the group took this member for dead, so some records may be printed twice"),
                Some(GroupEvent::Gained { .. } | GroupEvent::Lost(_)) => {}
                None => break,
            },
        }
        // Asking for the next event lets these records be committed, so they must be out first.
        lines.flush().await?;
    }
    member.leave().await.context("the last records that were printed may not be committed")
}
