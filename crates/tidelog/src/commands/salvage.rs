//! `tidelog salvage`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::{output, units};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Stop the old nodes, run this on each one's folder with the object store's variables set, and \
    then run `tidelog init --restore` on empty nodes. With a majority of each partition's folders, no saved record \
    is lost. Doing it again does no harm."
)]
pub struct Args {
    /// The --dir of a stopped node
    #[arg(value_name = "DIR", required = true)]
    dirs: Vec<PathBuf>,
    /// Where to put it, if the cluster had no object store. The restored cluster keeps its history there
    #[arg(long, value_name = "URL", value_parser = units::store_url)]
    object_store: Option<String>,
    /// The folders are from a backup or a snapshot, so they may lack saved records and count towards no majority
    #[arg(long)]
    restored: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(Args { dirs, object_store, restored, json }: Args) -> Result<()> {
    let mut lacks_room = false;
    for dir in dirs {
        let (url, report) = tidelog_server::salvage(&dir, object_store.as_deref(), restored)?;
        let folder = &report.folder;
        let objects = || folder.logs.values().filter_map(|log| log.object);
        let (partitions, bytes) = (objects().count(), objects().map(|object| object.bytes).sum::<u64>());
        let damaged: Vec<_> =
            folder.logs.iter().filter(|(_, log)| !log.is_intact).map(|(id, _)| id).collect();
        let file = |id| dir.join(format!("set-aside-{id}"));
        let tails = Vec::from_iter(report.set_aside.iter().map(|(id, records)| (file(id), records)));
        for (id, records) in &report.without_room {
            output::note(format_args!(
                "There is no room to put {records} record(s) in {}.",
                file(id).display()
            ));
            lacks_room = true;
        }
        if !report.unmended.is_empty() {
            output::note(format_args!(
                "The objects of these partitions are missing or damaged, and {} could not mend them. Keep it, and salvage their \
                 other holders before the restore: {}",
                dir.display(),
                output::list(&report.unmended)
            ));
        }
        if json {
            let set_aside =
                Vec::from_iter(tails.iter().map(|(file, records)| json!({"file": file, "records": records})));
            output::line(json!({
                "dir": dir, "url": url, "partitions": partitions, "bytes": bytes, "damaged": damaged,
                "set_aside": set_aside,
            }))?;
            continue;
        }
        let (dir, size) = (dir.display(), bytesize::ByteSize(bytes));
        output::line(format_args!("Uploaded {partitions} partition(s), {size}, from {dir} to {url}."))?;
        for (file, records) in tails {
            output::line(format_args!(
                "{} has {records} record(s) that a restore keeps only if most of the partition's folders, or copies of them, have them too. \
                 Afterwards, leave out the lines whose `offset` is below their partition's `end_offset` in \
                 `tidelog stream describe STREAM --lineage --json`, whatever the restore lists. \
                 `tidelog produce STREAM < FILE` reads it, but replaying it can double and reorder them.",
                file.display()
            ))?;
        }
        if !damaged.is_empty() {
            output::line(format_args!(
                "These may lack records, and count towards no majority: {}",
                output::list(damaged)
            ))?;
        }
    }
    ensure!(
        !lacks_room,
        "all is uploaded, but some records are not set aside: make room, and salvage again before the restore"
    );
    Ok(())
}
