//! Starting the clients of a compacted topic, and looking for its records on the disks and in the store.

use std::time::Duration;

use tidelog_protocol::PartitionId;
use tidelog_storage::{Disk, FileName};
use tidelog_tiering::Name;

use super::World;
use crate::clients::{ChangeWriter, Scanner};
use crate::{Changelog, Host};

impl World {
    /// Starts the topic's one writer.
    pub fn add_change_writer(&mut self, log: &Changelog) {
        let endpoints = self.endpoints(None);
        self.add_topic_client(ChangeWriter::start(endpoints, log.clone()));
    }

    /// Starts a reader of all of it, which rests for up to so long after each page. A restart of its gateway has it read again.
    pub fn add_scanner(&mut self, log: &Changelog, slowness: Duration) -> Host {
        let endpoints = self.endpoints(None);
        self.add_topic_client(Scanner::start(endpoints, log.clone(), slowness))
    }

    /// What a scanner waits for, unless it has got to the end.
    pub fn scanner_lag(&self, scanner: Host) -> Option<String> {
        let Host::TopicClient(index) = scanner else { return None };
        self.topic_clients[index].lag(&self.checker)
    }

    /// The drafts on a node's disk, whole or not.
    pub fn drafts_on(&self, node: usize) -> Vec<FileName> {
        let files = self.servers[node].disk.list().unwrap_or_default().into_iter();
        files.filter(|it| matches!(it, FileName::Compacting(_) | FileName::Compacted(..))).collect()
    }

    /// How many records all sealed files unpack to, and how many all objects do.
    pub fn count_stored_records(&self) -> (u64, u64) {
        self.count_stored(count_records)
    }

    /// How many of each are placeholders.
    pub fn count_stored_placeholders(&self) -> (u64, u64) {
        self.count_stored(count_placeholders)
    }

    /// How many placeholders all files and objects have beyond those that each is `allowed`.
    pub fn count_surplus_placeholders(&self, allowed: impl Fn(PartitionId) -> u64) -> u64 {
        let (in_files, in_objects) =
            self.count_stored(|id, file| count_placeholders(id, file).saturating_sub(allowed(id)));
        in_files + in_objects
    }

    fn count_stored(&self, count: impl Fn(PartitionId, &[u8]) -> u64) -> (u64, u64) {
        let mut in_files = 0;
        for disk in self.servers.iter().map(|it| &it.disk) {
            for name in disk.list().unwrap_or_default() {
                let FileName::Sealed(id) = name else { continue };
                in_files += count(id, &disk.sealed_file(id).unwrap_or_default());
            }
        }
        let objects = self.copy_store();
        let in_objects = objects.iter().map(|(name, bytes)| match Name::parse(name) {
            Some(Name::Data(id, _)) => count(id, bytes),
            _ => 0,
        });
        (in_files, in_objects.sum())
    }
}

fn dump(id: PartitionId, file: &[u8], mut print: impl FnMut(&[u8])) -> tidelog_storage::Dumped {
    let read = |_, at: u64, bytes| Ok::<_, ()>(file.iter().skip(at as usize).take(bytes).copied().collect());
    let print = |lines: &[u8]| {
        print(lines);
        Ok(())
    };
    tidelog_storage::dump(id, file.len() as u64, &[], read, print).expect("no read fails")
}

fn count_placeholders(id: PartitionId, file: &[u8]) -> u64 {
    let mut count = 0;
    dump(id, file, |lines| count += String::from_utf8_lossy(lines).matches(r#""transaction":0,"#).count());
    count as u64
}

fn count_records(id: PartitionId, file: &[u8]) -> u64 {
    let dumped = dump(id, file, |_| ());
    // A file that `dump` takes for damaged counts as having them all.
    if dumped.is_whole() {
        dumped.records
    } else {
        dumped.expected_records.unwrap_or(0).max(dumped.records + 1)
    }
}
