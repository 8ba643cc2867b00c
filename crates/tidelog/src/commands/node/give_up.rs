//! `tidelog node give-up`

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tidelog_client::machine::Stakes;
use tidelog_protocol::wire::GiveUp;
use tidelog_protocol::{Address, Versions};

use crate::output;
use crate::session::Session;

pub async fn run(session: &Session, address: &Address, accept_loss: bool) -> Result<()> {
    let admin = session.admin()?;
    let (stakes, nodes) = admin.assess_giving_up(address).await?;
    explain(address, &stakes).into_iter().for_each(output::note);
    if stakes.has_metadata
        && admin.status().await.is_ok_and(|it| Versions::OF_THIS_BUILD.must_migrate(it.version))
    {
        output::note(
            "This cluster has yet to migrate. If most voters are given up it never can: salvage the folders and restore.",
        );
    }
    let partition = |(stream, id): &(String, _)| json!({"stream": stream, "partition": id});
    let mut answer = json!({
        "outcome": "unconfirmed",
        "partitions": stakes.partitions.iter().map(partition).collect::<Value>(),
        "away": stakes.away,
        "metadata": stakes.has_metadata,
        "only_copies": stakes.only_copies,
        "nodes": nodes,
    });
    if !accept_loss {
        if session.json {
            output::line(answer)?;
        }
        bail!("nothing has changed: to go ahead, give --accept-loss");
    }
    if let Err(why) = admin.give_up(&stakes, &nodes).await {
        answer["outcome"] = "unfinished".into();
        if session.json {
            output::line(answer)?;
        }
        bail!(
            "{address} may have been given up already, and that cannot be taken back. But the command has not finished: {why}. \
             Repeat it if `tidelog status` shows that groups still wait"
        );
    }
    answer["outcome"] = "done".into();
    let (nodes, away) = (output::list(&nodes), output::list(&stakes.away));
    let rest = if stakes.away.is_empty() {
        String::new()
    } else {
        format!(" Some partitions still wait for {away}.")
    };
    session.answer(answer, format_args!("Done. {nodes} no longer wait for {address}.{rest}"))
}

fn explain(address: &Address, stakes: &Stakes) -> Vec<String> {
    let is_gone = stakes.what.iter().any(|it| matches!(it, GiveUp::Node(_)));
    let mut lines = vec![if is_gone {
        format!(
            "If another node's disk has gone back in time, {address} has the only copy of some saved records. \
             If it can be started with its folder instead, nothing is lost. Once it is given up, that folder can never rejoin."
        )
    } else {
        format!(
            "The folders of {} node(s), among them {address}, may lack saved records. If a later one can be found, start its node with that.",
            stakes.what.len()
        )
    }];
    if !stakes.partitions.is_empty() {
        let names: Vec<_> =
            stakes.partitions.iter().map(|(stream, id)| format!("{id} of `{stream}`")).collect();
        lines.push(format!(
            "These partitions will be sealed by force, and their offsets will jump: {}.",
            output::list(&names)
        ));
    }
    if !stakes.away.is_empty() {
        lines.push(format!(
            "Partitions that also have a replica on {} will go on waiting. Start that and give this command again, or give it up too.",
            output::list(&stakes.away)
        ));
    }
    if stakes.has_metadata {
        lines.push(
            "The latest changes to streams and credentials, and groups' latest commits, may be undone. If the metadata group \
             has lost changes, the records of every partition that has opened since are set aside."
                .into(),
        );
    }
    if stakes.only_copies > 0 {
        lines.push(format!(
            "It has the ONLY replica of {} partition(s), which will be lost.",
            stakes.only_copies
        ));
    }
    lines
}
