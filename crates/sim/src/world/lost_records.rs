//! `tidelog salvage --after`, in a world that has been restored.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;
use tidelog_node::LostRecords;
use tidelog_protocol::{KeyHash, PartitionId};
use tidelog_storage::{Disk, MemoryDisk};

use super::World;
use crate::dice::{Dice, secs};
use crate::objects::{ObjectStore, Objects, Service, Snapshot, at_once};
use crate::{Checked, broken, require};

/// What is printed for one stream.
pub struct Printed {
    /// The lines that `produce` would store.
    lines: Vec<Value>,
    /// The partitions that may have lost more.
    pub incomplete: BTreeSet<PartitionId>,
}

impl Printed {
    /// The values of the records that `produce` would store, in order.
    pub fn values(&self) -> Vec<Vec<u8>> {
        self.lines.iter().map(value).collect()
    }
}

fn value(line: &Value) -> Vec<u8> {
    let decoded = || STANDARD.decode(line["value_base64"].as_str()?).ok();
    line["value"].as_str().map(Vec::from).or_else(decoded).expect("each line has a value")
}

impl World {
    /// Has a cluster that is yet to be restored find these at the store's URL, as in a replica of the bucket that lags.
    pub fn restore_from(&mut self, objects: &Objects) {
        self.objects = ObjectStore::new(Service::GOOD, self.random.fork());
        self.objects.state().objects = objects.clone();
        self.checker.stored.is_excused = true;
    }

    /// Compares some of the old cluster's folders with this one's store.
    pub fn salvage_after(&mut self, folders: &[MemoryDisk], stream: &str) -> Checked<Printed> {
        let disks = folders.iter().map(|it| Arc::new(it.clone()) as Arc<dyn Disk>).collect();
        let (objects, config) = (self.copy_store(), &self.servers[0].config);
        let lost = match at_once(LostRecords::find(disks, &Snapshot(&objects), (config, &mut self.random))) {
            Ok(lost) => lost,
            Err(error) => broken!(Recovery, "the folders cannot be compared: {error}"),
        };
        let Some(loss) = lost.of_stream(stream) else { broken!(Saved, "the folders have no `{stream}`") };
        let (counted, mut text) = (loss.counts.records + loss.counts.in_transactions, Vec::new());
        let Ok(incomplete) = loss.write(true, |lines| {
            text.extend_from_slice(lines);
            Ok::<_, Infallible>(())
        });
        let lines = serde_json::Deserializer::from_slice(&text).into_iter::<Value>();
        let (markers, mut lines): (Vec<_>, Vec<_>) =
            lines.map(|it| it.expect("each is JSON")).partition(|it| it["outcome"].is_string());
        require!(Saved, lines.len() as u64 == counted, "it counts {counted}, and prints {}", lines.len());
        let commits = markers.iter().filter(|it| it["outcome"] == "committed");
        let commits = BTreeSet::from_iter(commits.map(|it| it["transaction"].as_u64()).chain([None]));
        lines.retain(|it| commits.contains(&it["transaction"].as_u64()));
        Ok(Printed { lines, incomplete })
    }

    /// Reads the transactions' topic. With what is `printed`, that must give each record that the old cluster committed once, and none
    /// that it did not. A record may be missing only if some partition is named.
    pub fn review_printed_transactions(&mut self, printed: &Printed) -> Checked {
        let old = self.old().checker.transactions.clone();
        let Some(slots) = old.topic.as_ref().and_then(|it| it.hash.slots()) else {
            broken!(Sanity, "the old cluster had no transactions")
        };
        if self.checker.transactions.topic.is_none() {
            require!(Sanity, self.inherit_transactions(), "their topic is not restored");
            self.add_committed_readers(1 << 20);
            // They are owed nothing of a torn topic, so they would not lag before they had read it.
            for _ in 0..5 {
                self.run_for(secs(1))?;
                self.accept_torn_transactions();
            }
            self.finish_topic_clients()?;
        }
        let read = self.topic_clients.iter().rev().find_map(|it| it.places_read()).expect("one has read");
        let mut replayed = BTreeMap::<_, usize>::new();
        for line in &printed.lines {
            let hash: KeyHash = line["hash"].as_str().and_then(|it| it.parse().ok()).expect("it has no key");
            let [number, _] = tidelog_check::numbers_of(&value(line)).expect("it is a transactor's");
            *replayed.entry((number as usize, slots.of_hash(hash))).or_default() += 1;
        }
        for (number, it) in old.all.iter().enumerate() {
            for slot in 0..slots.count() {
                let saved = Vec::from_iter(it.records.range((slot, 0)..(slot + 1, 0)));
                let delivered = saved.iter().filter(|place| read.contains(place)).count();
                let (saved, replayed) = (saved.len(), replayed.get(&(number, slot)).copied().unwrap_or(0));
                let most = if it.was_asked_to_commit { saved } else { 0 };
                let least = if it.is_committed && printed.incomplete.is_empty() { saved } else { 0 };
                require!(
                    Saved,
                    (least..=most).contains(&(delivered + replayed)),
                    "transaction {number} has {saved} records in slot {slot}: {delivered} are restored, and {replayed} printed"
                );
            }
        }
        Ok(())
    }
}
