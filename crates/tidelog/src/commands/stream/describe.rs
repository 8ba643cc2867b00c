//! Prints a stream's partitions.

use anyhow::Result;
use serde_json::{Value, json};
use tidelog_protocol::wire::{Description, PartitionStatus};
use tidelog_protocol::{Address, FastMap, NodeId};

use super::settings;
use crate::output::{self, list};

type Addresses = FastMap<NodeId, Address>;

pub fn print(description: Description, json: bool) -> Result<()> {
    let Description { stream, epoch, mut partitions, members, .. } = description;
    let addresses: Addresses = members.into_iter().map(|member| (member.id, member.address)).collect();
    // History first, oldest first, and then the open partitions from left to right.
    partitions
        .sort_by_key(|status| status.partition.ending.is_none().then(|| status.partition.range.first()));
    if json {
        let mut answer = settings::for_scripts(&stream);
        answer["epoch"] = epoch.into();
        answer["partitions"] = partitions.iter().map(|status| for_scripts(status, &addresses)).collect();
        return output::line(answer);
    }
    output::table(settings::HEADER, [settings::row(&stream)])?;
    if let Some(slots) = stream.hash.slots() {
        output::line(format!("\nIt is a topic, in which Kafka's clients see {} partitions.", slots.count()))?;
    }
    let header = "\nID\tSTATE\tHASHES\tOFFSETS\tRECORDS/S\tPARENTS\tLEADER\tREPLICAS";
    output::table(header, partitions.iter().map(|status| row(status, &addresses)))
}

fn for_scripts(status: &PartitionStatus, addresses: &Addresses) -> Value {
    let partition = &status.partition;
    json!({
        "id": partition.id,
        "first_hash": partition.range.first().to_string(),
        "last_hash": partition.range.last().to_string(),
        "state": state(status),
        "archived": status.archived,
        "parents": partition.parents,
        "children": partition.children,
        "start_offset": partition.start,
        "end_offset": partition.ending.map(|ending| ending.offset),
        "replicas": Vec::from_iter(locate(&partition.replicas, addresses)),
        "leader": locate(&status.leader, addresses).next(),
        "resharding": status.resharding,
        "records_per_s": status.records_per_s,
        "bytes_per_s": status.bytes_per_s,
    })
}

fn row(status: &PartitionStatus, addresses: &Addresses) -> String {
    let partition = &status.partition;
    let end = partition.ending.map_or(status.next_offset.max(partition.start), |ending| ending.offset);
    let cells = [
        partition.id.to_string(),
        match status {
            PartitionStatus { resharding: true, .. } => "resharding",
            PartitionStatus { archived: true, .. } => "archived",
            _ => state(status),
        }
        .into(),
        partition.range.to_string(),
        format!("{}..{end}", partition.start),
        format!("{:.0}", status.records_per_s),
        list(&partition.parents),
        list(locate(&status.leader, addresses)),
        list(locate(&partition.replicas, addresses)),
    ];
    cells.join("\t")
}

fn state(status: &PartitionStatus) -> &'static str {
    if status.partition.ending.is_some() { "sealed" } else { "open" }
}

fn locate<'a>(
    nodes: impl IntoIterator<Item = &'a NodeId>,
    addresses: &'a Addresses,
) -> impl Iterator<Item = &'a Address> {
    nodes.into_iter().filter_map(|node| addresses.get(node))
}
