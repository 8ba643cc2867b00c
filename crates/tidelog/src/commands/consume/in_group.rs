//! Reading as a member of a group, which keeps the place.

use std::io;

use anyhow::{Context, Result};
use tidelog_client::{Client, GroupEvent, GroupMember, GroupOptions};

use super::lines::Lines;
use super::unread::{Batch, LOOK_INTERVAL, Unread};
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
    let joining = async || {
        let start = args.place.start_of_group(client, &args.stream, group).await?;
        let options = GroupOptions {
            start,
            until_end,
            eager,
            label: label.clone(),
            auto_commit: false,
            ..Default::default()
        };
        Ok(client.filtered_join(&args.stream, group, options, args.header.clone()).await?)
    };
    let Some(mut member) = open(joining, client, interrupt).await? else {
        return Ok(());
    };
    if args.session.json {
        lines.all_may_jump.follow(client, member.stream());
    }
    lines.printer().keep_recent_lines();
    let mut unread = Unread::default();
    let printed = print(&mut member, &mut lines, &mut unread, interrupt).await;
    // The member's errors are final, so it could commit nothing more.
    if printed.as_ref().is_err_and(|error| !error.is::<io::Error>()) {
        return printed;
    }
    unread.hand_over(interrupt, &mut member, lines.printer()).await?;
    interrupt
        .spare(member.leave())
        .await
        .context("the last records that were printed may not be committed")?;
    printed
}

async fn print(
    member: &mut GroupMember,
    lines: &mut Lines,
    unread: &mut Unread,
    interrupt: &Interrupt,
) -> Result<()> {
    let (mut looks, mut wait_notes) = (every(LOOK_INTERVAL), every(WAIT_NOTE_INTERVAL));
    loop {
        unread.commit_taken(lines.printer().taken(false)?, member);
        let before = member.checkpoints();
        if unread.is_empty() {
            // It may have got further without finding a record.
            before.iter().for_each(|place| member.done_with(place));
        }
        let event = tokio::select! {
            biased;
            () = interrupt.raised() => return Ok(()),
            _ = wait_notes.tick() => {
                member.waiting_for().into_iter().for_each(output::note);
                continue;
            }
            _ = looks.tick(), if !unread.is_empty() => {
                if lines.printer().is_deserted() {
                    return Ok(());
                }
                unread.commit_taken(lines.printer().taken(true)?, member);
                continue;
            }
            event = member.next() => event?,
        };
        let goes_on = match event {
            Some(GroupEvent::Records(records)) => {
                let starts = lines.records(&records);
                let end = lines.printer().position();
                unread.push(Batch {
                    range: records.range(),
                    starts,
                    end,
                    before,
                    after: member.checkpoints(),
                });
                unread.flush(interrupt, member, lines).await?
            }
            Some(GroupEvent::Expelled) => {
                output::note("the group took this member for dead, so some records may be printed twice");
                true
            }
            Some(GroupEvent::Gained { .. }) => true,
            Some(GroupEvent::Lost(_)) => unread.hand_over(interrupt, member, lines.printer()).await?,
            // With lines to commit, it has only got to the end of its own share.
            None if unread.is_empty() => false,
            None => unread.hand_over(interrupt, member, lines.printer()).await?,
        };
        if !goes_on {
            return Ok(());
        }
    }
}
