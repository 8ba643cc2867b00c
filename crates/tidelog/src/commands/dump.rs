//! `tidelog dump`

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidelog_protocol::PartitionId;
use tidelog_server::{dump, records_by_footer};

use crate::output;

/// Far more than any footer.
const END_BYTES: usize = 16 << 20;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It prints lines that `tidelog produce --json` reads. They may be another cluster's, may be in the \
    stream already, or at the end of a segment may never have been saved. So replaying them can double and reorder records."
)]
pub struct Args {
    /// An orphan-* file in a node's folder, or an object from the store's data/ under its own name
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

pub fn run(Args { files }: Args) -> Result<()> {
    let mut is_whole = true;
    for file in files {
        let name = file.display();
        let size = file.metadata().with_context(|| format!("cannot open {name}"))?.len();
        let partition = partition_of(&file)
            .with_context(|| format!("the name {name} is not that of a partition's file"))?;
        let read = |beside: Option<_>, at, bytes| {
            let path = beside.map_or(file.clone(), |it| file.with_file_name(format!("{it}")));
            read(&path, at, bytes).with_context(|| format!("cannot read {}", path.display()))
        };
        let dumped = dump(partition, read, |lines| Ok(io::stdout().write_all(lines)?))?;
        output::note(format_args!("{name} has {}.", output::count(dumped.records, "record")));
        if dumped.missing_records + dumped.missing_entries > 0 {
            is_whole = false;
            output::note(format_args!(
                "It lacks {} between those, and {} that it had left in shared files.",
                output::count(dumped.missing_records, "record"),
                output::count(dumped.missing_entries, "block"),
            ));
        }
        // Gaps do not show what is missing before the first record, or after the last.
        let end = read(None, size.saturating_sub(END_BYTES as u64), END_BYTES)?;
        let is_segment = file.file_name().is_some_and(|it| it.to_string_lossy().contains("segment"));
        let doubt = match records_by_footer(partition, &end) {
            Some(records) if records > dumped.records => format!("It should have {records}."),
            None if !is_segment => "Its end is damaged, or it has been cut short or renamed.".into(),
            None if dumped.records == 0 && size > 0 => "It may be damaged, or have been renamed.".into(),
            _ => continue,
        };
        is_whole = false;
        output::note(format_args!("{doubt}"));
    }
    ensure!(is_whole, "some records are damaged or gone");
    Ok(())
}

/// The first number in the name, as in `orphan-segment-7.1` or `00000000000000000007-12`.
fn partition_of(file: &Path) -> Option<PartitionId> {
    let is_other =
        |name: &str| ["shared", "wal-", "dropped-", "set-aside-"].iter().any(|it| name.contains(it));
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
    for name in ["dropped-0", "set-aside-7", "orphan-wal-1", "orphan-shared-1"] {
        assert_eq!(partition_of(Path::new(name)), None, "{name}");
    }
    assert_eq!(partition_of(Path::new("orphan-segment-7.1")), Some(PartitionId(7)));
}
