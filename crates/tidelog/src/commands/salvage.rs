//! `tidelog salvage`

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tidelog_server::{LostCounts, LostRecords};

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
    /// After a restore: upload nothing, and count the records that these folders have and the cluster with this store lacks
    #[arg(long, value_name = "URL", value_parser = units::store_url, conflicts_with_all = ["object_store", "restored"])]
    after: Option<String>,
    /// Print those of this stream, as lines for `tidelog produce`
    #[arg(long, value_name = "NAME", requires = "after", conflicts_with = "json")]
    stream: Option<String>,
    /// What to do with its records of Kafka's transactions. It must be given if there are any
    #[arg(long, value_name = "WHAT", requires = "stream")]
    transactions: Option<Transactions>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Transactions {
    /// Print those that were not aborted, with a marker for each commit, so that `produce` stores only the committed ones
    Print,
    /// Leave them out, since a job has written them again
    Skip,
}

pub fn run(Args { dirs, object_store, restored, after, stream, transactions, json }: Args) -> Result<()> {
    let Some(url) = after else { return upload(dirs, object_store, restored, json) };
    let lost = tidelog_server::lost_records(&dirs, &url)?;
    match stream {
        Some(stream) => print_lost(&lost, &stream, transactions),
        None => count_lost(&lost, json),
    }
}

fn print_lost(lost: &LostRecords, stream: &str, transactions: Option<Transactions>) -> Result<()> {
    let Some(loss) = lost.of_stream(stream) else {
        let names = output::list(lost.streams());
        bail!(
            "the folders have no stream `{stream}` that the restored cluster has not deleted: they have {names}"
        );
    };
    let LostCounts { in_transactions, compacted, commits, .. } = loss.counts;
    let with_transactions = transactions == Some(Transactions::Print);
    ensure!(
        with_transactions || compacted == 0,
        "`{stream}` has lost {} that compaction has rewritten, so nothing shows which were of transactions. If only a job \
         writes this topic, and has written them again, replay nothing. Otherwise give `--transactions print`, and take the job's out",
        output::count(compacted, "record")
    );
    ensure!(
        transactions.is_some() || in_transactions == 0,
        "`{stream}` has lost {} and {} of transactions. Give `--transactions skip` if a job has written them again, which only a \
         restore from a whole cut makes sure of, or else `--transactions print`",
        output::count(in_transactions, "record"),
        output::count(commits, "commit")
    );
    let mut out = std::io::stdout().lock();
    let incomplete = loss.write(with_transactions, |lines| out.write_all(lines))?;
    out.flush()?;
    ensure!(
        incomplete.is_empty(),
        "all that these folders show to be lost is printed, but these partitions may have lost more, so add other folders, or \
         `tidelog dump` their files or objects and compare those with the restored cluster. What compaction has dropped is in \
         none of them, so compare a compacted topic's keys with their source: {}",
        output::list(incomplete)
    );
    Ok(())
}

fn count_lost(lost: &LostRecords, json: bool) -> Result<()> {
    let streams = Vec::from_iter(lost.streams().filter_map(|it| Some((it, lost.of_stream(it)?.counts))));
    if json {
        return streams.into_iter().try_for_each(|(stream, it)| {
            output::line(json!({
                "stream": stream, "records": it.records, "in_transactions": it.in_transactions,
                "commits": it.commits, "incomplete": it.incomplete,
            }))
        });
    }
    let row = |(stream, it): (_, LostCounts)| {
        let LostCounts { records, in_transactions, commits, incomplete, .. } = it;
        format!("{stream}\t{records}\t{in_transactions}\t{commits}\t{}", output::list(incomplete))
    };
    output::table(
        "STREAM\tRECORDS\tIN TRANSACTIONS\tCOMMITS\tPARTITIONS THAT MAY HAVE LOST MORE",
        streams.into_iter().map(row),
    )
}

fn upload(dirs: Vec<PathBuf>, object_store: Option<String>, restored: bool, json: bool) -> Result<()> {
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
