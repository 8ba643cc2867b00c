//! `tidelog status`

use anyhow::Result;
use serde_json::{Value, json};
use tidelog_protocol::Versions;
use tidelog_protocol::wire::{ClusterStatus, NodeStatus, StoreStatus};

use crate::output;
use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { session }: Args) -> Result<()> {
    let mut status = session.admin()?.status().await?;
    status.nodes.sort_by(|a, b| a.member.address.cmp(&b.member.address));
    if session.json { output::line(for_scripts(&status)) } else { print_for_people(&status) }
}

/// The warning that a node's folder has records outside its logs. They may be the last copies.
pub(super) fn folder_warning<'a>(status: &'a ClusterStatus, node: &NodeStatus) -> Option<&'a String> {
    let start = format!("{} has ", node.member.address);
    status.warnings.iter().find(|it| it.starts_with(&start) && it.contains("in its folder"))
}

fn for_scripts(status: &ClusterStatus) -> Value {
    let node = |node: &NodeStatus| {
        json!({
            "address": node.member.address,
            "up": node.up,
            "id": node.member.id.to_string(),
            "zone": node.zone,
            "versions": node.versions,
            "draining": node.draining,
            "drained": node.drained && folder_warning(status, node).is_none(),
            "surplus": node.surplus,
            "leads": node.leads,
            "open_replicas": node.open_replicas,
            "sealed_replicas": node.sealed_replicas,
            "repairing": node.repairing,
        })
    };
    json!({
        "healthy": status.problems.is_empty(),
        "problems": status.problems,
        "warnings": status.warnings,
        "id": status.cluster.to_string(),
        "version": status.version,
        "metadata": {"leader": status.leader, "voters": status.voters},
        "object_store": status.store,
        "wanted_nodes": status.wanted_nodes,
        "nodes": status.nodes.iter().map(node).collect::<Value>(),
    })
}

fn print_for_people(status: &ClusterStatus) -> Result<()> {
    let verdict = if status.problems.is_empty() { "is healthy." } else { "is not healthy:" };
    output::line(format_args!("Cluster {} {verdict}", status.cluster))?;
    status.problems.iter().try_for_each(|problem| output::line(format_args!("  - {problem}")))?;
    status.warnings.iter().try_for_each(|warning| output::line(format_args!("Warning: {warning}")))?;
    output::line(format_args!("It runs at cluster version {}.", status.version))?;
    let available = Versions::newest_in_common(status.nodes.iter().map(|node| node.versions));
    if let Some(version) = available.filter(|version| *version > status.version) {
        output::line(format_args!(
            "Every node speaks version {version}: `tidelog upgrade --to {version}` switches it on. \
             Some fixes for lost and skipped records wait for that: see docs/upgrading.md."
        ))?;
    }
    if let Some(StoreStatus { url, unarchived, oldest_unarchived_record_seconds, cut_age_ms }) = &status.store
    {
        output::line(format_args!(
            "It archives to {url}, and {unarchived} sealed partition(s) are on their way."
        ))?;
        if let Some(seconds @ 1..) = oldest_unarchived_record_seconds {
            output::line(format_args!("The oldest record that is not archived is {seconds} s old."))?;
        }
        match cut_age_ms {
            Some(0) => output::line("The newest cut has every saved record.")?,
            Some(ms) => output::line(format_args!("The newest whole cut is {:.1} s old.", *ms as f64 / 1e3))?,
            None => {}
        }
    }
    let header = "\nNODE\tSTATE\tZONE\tMETADATA\tLEADS\tOPEN\tSEALED\tREPAIRING\tVERSIONS";
    output::table(header, status.nodes.iter().map(|node| row(status, node)))
}

fn row(status: &ClusterStatus, node: &NodeStatus) -> String {
    let NodeStatus { member, leads, open_replicas, sealed_replicas, repairing, .. } = node;
    let address = &member.address;
    let state = match node {
        NodeStatus { up: false, .. } => "down",
        NodeStatus { drained: true, .. } if folder_warning(status, node).is_some() => "keep its folder",
        NodeStatus { drained: true, .. } => "drained",
        NodeStatus { draining: true, .. } => "draining",
        NodeStatus { surplus: true, .. } => "up, surplus",
        _ => "up",
    };
    let zone = if node.zone.is_empty() { "-" } else { &node.zone };
    let role = match &status.leader {
        Some(leader) if leader == address => "leader",
        _ if status.voters.contains(address) => "voter",
        _ => "-",
    };
    let Versions { oldest, newest } = node.versions;
    format!(
        "{address}\t{state}\t{zone}\t{role}\t{leads}\t{open_replicas}\t{sealed_replicas}\t{repairing}\t{oldest}-{newest}"
    )
}
