//! `tidelog dump`

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidelog_protocol::PartitionId;
use tidelog_server::{Dumped, FileName, dump, dump_proven};

use crate::output;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It prints lines for `tidelog produce`, which stores a numbered one only if the stream lacks it. Others may be another cluster's, may be in the \
    stream already, or at the end of a segment may never have been saved. So replaying them can double and reorder records. \
    It exits with 0 if a footer shows that it has printed them all, and with 1 if some are missing. A segment has no \
    footer, so one that shows no damage gives 3."
)]
pub struct Args {
    /// An orphan-* file in a node's folder, or an object from the store's data/ under its own name
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The shared files beside a segment from before cluster version 3 are its own, and no other cluster's
    #[arg(long)]
    own_shared_files: bool,
}

/// Nothing shows any damage, and nothing shows that there is none.
#[derive(Debug, thiserror::Error)]
#[error("no damage was found, but a segment cannot show that it has all its records: keep the files")]
pub struct OpenEnded;

pub fn run(Args { files, own_shared_files }: Args) -> Result<()> {
    let (mut is_whole, mut is_damaged) = (true, false);
    for file in files {
        let name = file.display();
        let size = file.metadata().with_context(|| format!("cannot open {name}"))?.len();
        let partition = partition_of(&file)
            .with_context(|| format!("the name {name} is not that of a partition's file"))?;
        let read = |beside: Option<_>, at, bytes| {
            let path = beside.map_or(file.clone(), |it| file.with_file_name(format!("{it}")));
            read(&path, at, bytes).with_context(|| format!("cannot read {}", path.display()))
        };
        let print = |lines: &[u8]| Ok(io::stdout().write_all(lines)?);
        let dumped = match own_shared_files {
            true => dump(partition, size, &beside(&file), read, print)?,
            false => dump_proven(partition, size, &beside(&file), read, print)?,
        };
        output::note(format_args!("{name} has {}.", output::count(dumped.records, "record")));
        let is_segment = file.file_name().is_some_and(|it| it.to_string_lossy().contains("segment"));
        doubts(&dumped, is_segment).iter().for_each(|doubt| output::note(format_args!("{doubt}")));
        is_whole &= dumped.is_whole();
        is_damaged |= if is_segment { dumped.is_damaged() || size == 0 } else { !dumped.is_whole() };
    }
    ensure!(!is_damaged, "these may not be all the records: keep the files, and look at other nodes' copies");
    ensure!(is_whole, OpenEnded);
    Ok(())
}

/// The files of a node that are in the same folder.
fn beside(file: &Path) -> Vec<FileName> {
    let folder = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|it| FileName::parse(it.file_name().to_str()?)).collect()
}

/// Why the records may not be all.
fn doubts(dumped: &Dumped, is_segment: bool) -> Vec<String> {
    let mut doubts = Vec::new();
    if dumped.lacks_start {
        doubts.push("Its start is damaged.".into());
    }
    if dumped.missing_records + dumped.missing_entries > 0 {
        doubts.push(format!(
            "It lacks at least {}, and {} that it had left in shared files.",
            output::count(dumped.missing_records, "record"),
            output::count(dumped.missing_entries, "block"),
        ));
    }
    if dumped.has_unproven {
        doubts.push("The shared files beside it may have those, but it is too old to show that they are its own. If the folder has been no other cluster's, add --own-shared-files.".into());
    }
    match dumped.expected_records {
        Some(records) if records > dumped.records => doubts.push(format!("It should have {records}.")),
        Some(_) => {}
        None if dumped.lacks_end || !is_segment => {
            doubts.push("Its end is damaged, or it has been cut short or renamed.".into());
        }
        None => doubts.push(format!(
            "A segment does not say where it ends. Any records from offset {} on were in the write-ahead log, or have \
             been cut off.",
            dumped.next
        )),
    }
    doubts
}

/// The first number in the name, as in `orphan-segment-7.1` or `00000000000000000007-12`.
fn partition_of(file: &Path) -> Option<PartitionId> {
    let is_other = |name: &str| {
        ["shared", "wal-", "dropped-", "set-aside-", "unchecked-"].iter().any(|it| name.contains(it))
    };
    let name = file.file_name()?.to_str().filter(|name| !is_other(name))?;
    name.split(['-', '.']).find_map(|part| part.parse().ok()).map(PartitionId)
}

fn read(path: &Path, at: u64, bytes: usize) -> io::Result<Vec<u8>> {
    let (mut file, mut read) = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        file => (file?, Vec::new()),
    };
    file.seek(SeekFrom::Start(at))?;
    file.take(bytes as u64).read_to_end(&mut read).map(|_| read)
}

/// They would be said to be damaged, and to have no records.
#[test]
fn the_other_files_that_a_node_keeps_are_not_taken_for_a_partitions() {
    for name in ["dropped-0", "set-aside-7", "unchecked-7", "orphan-wal-1", "orphan-shared-1"] {
        assert_eq!(partition_of(Path::new(name)), None, "{name}");
    }
    assert_eq!(partition_of(Path::new("orphan-segment-7.1")), Some(PartitionId(7)));
}
