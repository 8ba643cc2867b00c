//! Starting from a cluster that an older build has left: its disks, its store, and what its clients were told.
//!
//! The samples are in `tests/golden/simulated`, whose README says what each holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_control::Map;
use tidelog_protocol::wire::SlotCut;
use tidelog_protocol::{
    Digest, Ending, Instant, IntentId, LogPosition, Offset, PartitionId, StreamId, codec,
};
use tidelog_storage::DiskImage;

use super::{Setup, World};
use crate::{Answer, Checked, Host, Reading, Van, WriteId};

/// One run of an older build, up to a stop of all its nodes.
#[derive(Serialize, Deserialize)]
pub struct SavedCluster {
    /// The nodes and other numbers that its script has picked out.
    pub cast: Vec<u64>,
    stopped_at: u64,
    bootstrap_nodes: usize,
    disks: Vec<DiskImage>,
    objects: Vec<(String, Vec<u8>)>,
    /// The most advanced that any node had, as that build encoded it.
    map: Vec<u8>,
    was_forced: bool,
    writes: Vec<SavedWrite>,
    /// The name of the topic whose clients have made these batches.
    topic: Option<(String, Vec<SavedBatch>)>,
    seals: Vec<(PartitionId, IntentId, Ending)>,
    opened_children: Vec<PartitionId>,
    /// What each partition held after each entry. This build must replay them to the same.
    applied: Vec<(PartitionId, LogPosition, Offset, Digest)>,
}

#[derive(Serialize, Deserialize)]
struct SavedWrite {
    van: u32,
    key_seq: Option<u64>,
    padding_bytes: usize,
    producer: usize,
    sent_at: u64,
    /// When it was called saved, and where.
    saved: Option<(u64, PartitionId, Option<Offset>)>,
}

#[derive(Serialize, Deserialize)]
struct SavedBatch {
    slot: u32,
    count: u32,
    made_at: u64,
    base: Option<u64>,
    is_acked: bool,
}

impl SavedCluster {
    /// One of the runs in the sample of this name, which take turns by `seed`.
    pub fn named(name: &str, seed: u64) -> Self {
        let path = path_of(name);
        let file = std::fs::read(&path).unwrap_or_else(|error| panic!("{path}: {error}"));
        let mut runs: Vec<Self> =
            codec::decode(&zstd::decode_all(&file[..]).expect("it is intact")).expect("it is a sample");
        runs.swap_remove((seed % runs.len() as u64) as usize)
    }

    /// Makes these runs the sample of this name.
    pub fn write(name: &str, runs: &[Self]) {
        let packed = zstd::encode_all(&codec::encode(runs)[..], 15).expect("it is in memory");
        std::fs::write(path_of(name), packed).expect("the sample can be written");
    }
}

fn path_of(name: &str) -> String {
    format!("{}/../../tests/golden/simulated/{name}.zst", env!("CARGO_MANIFEST_DIR"))
}

impl World {
    /// Kills every node, and gives what a later build starts from.
    pub fn save_cluster(&mut self, cast: Vec<u64>) -> SavedCluster {
        self.nodes().for_each(|node| self.kill(node));
        let checker = &self.checker;
        let write = |it: &crate::Write| SavedWrite {
            van: it.reading.van.0,
            key_seq: it.reading.key_seq,
            padding_bytes: it.reading.padding_bytes,
            producer: it.producer,
            sent_at: it.sent_at.0,
            saved: match it.answer {
                Some(Answer::Saved(partition, offset)) => Some((it.answered_at.0, partition, offset)),
                _ => None,
            },
        };
        let batches = checker.topic.batches.iter().map(|it| SavedBatch {
            slot: it.slot,
            count: it.count,
            made_at: it.made_at.0,
            base: it.base,
            is_acked: it.acked_at.is_some(),
        });
        let (seals, opened_children) = checker.all_seals();
        let store = self.objects.state();
        SavedCluster {
            cast,
            stopped_at: self.now.0,
            bootstrap_nodes: self.servers[0].config.seeds.len(),
            disks: self.servers.iter().map(|it| DiskImage::from(&*it.disk)).collect(),
            objects: store.objects.iter().map(|(name, it)| (name.clone(), it.to_vec())).collect(),
            map: codec::stored::encode(self.map()),
            was_forced: checker.lineage.is_force_allowed,
            writes: checker.history.writes().iter().map(write).collect(),
            topic: checker.topic.stream.as_ref().map(|it| (it.name.clone(), batches.collect())),
            seals,
            opened_children,
            applied: checker.agreement.of_partitions(),
        }
    }

    /// A world whose nodes have those disks, and are not running. The checks demand all that was called saved.
    pub fn from_saved(setup: Setup, saved: SavedCluster, seed: u64) -> Checked<Self> {
        let mut world = Self::new(setup, seed);
        for disk in saved.disks {
            let node = world.add_machine(saved.bootstrap_nodes);
            world.servers[node].disk = Arc::new(disk.into());
        }
        for (name, bytes) in saved.objects {
            let mut store = world.objects.state();
            store.writes.insert(name.clone(), 1);
            store.objects.insert(name, bytes.into());
        }
        world.set_time(Instant(saved.stopped_at));

        let (map, checker) =
            (codec::stored::decode::<Map>(&saved.map).expect("it is a map"), &mut world.checker);
        checker.lineage.is_force_allowed = saved.was_forced;
        checker.observe_map(world.now, &map, &world.objects.state().objects)?;
        if world.setup.store.is_some() {
            checker.stored.observe(&world.objects.state(), &map)?;
        }
        checker.note_earlier_seals(&saved.seals, &saved.opened_children);
        for (id, position, end, digest) in saved.applied {
            checker.agreement.note_earlier(id.into(), position, (end, digest));
        }
        if let Some((name, batches)) = saved.topic {
            checker.topic.stream = map.stream_named(&name).cloned();
            for SavedBatch { slot, count, made_at, base, is_acked } in batches {
                let id = checker.topic.new_batch(Instant(made_at), Host::Operator, slot, count);
                if is_acked {
                    checker.on_batch_saved(id, base)?;
                }
            }
        }
        world.take_in_writes(&saved.writes)?;
        world.checker.first_write_to_this_build = Some(world.checker.history.next_id());
        world.connect_operator(None);
        Ok(world)
    }

    /// Tells the checks that the older build was asked to delete these starts of a topic's slots.
    pub fn note_earlier_cuts(&mut self, topic: StreamId, cuts: &[SlotCut]) {
        self.checker.lineage.note_cuts(topic, cuts);
    }

    /// The first write that was ever made.
    pub fn first_write(&self) -> WriteId {
        self.checker.history.iter().next().expect("there is one").0
    }

    /// The history is told of each start and answer in their true order.
    fn take_in_writes(&mut self, writes: &[SavedWrite]) -> Checked {
        let history = &mut self.checker.history;
        let producers = writes.iter().map(|it| it.producer).max().unwrap_or(0);
        (0..producers).for_each(|_| _ = history.new_producer());
        let mut owed = std::collections::BTreeMap::new();
        for write in writes.iter().map(Some).chain([None]) {
            let now = write.map_or(u64::MAX, |it| it.sent_at);
            for ((at, id), answer) in owed.extract_if(.., |(at, _), _| *at <= now) {
                history.on_answer(Instant(at), id, answer)?;
            }
            if let Some(&SavedWrite { van, key_seq, padding_bytes, producer, sent_at, saved }) = write {
                let reading = Reading { van: Van(van), key_seq, key_seq_after: None, padding_bytes };
                let id = history.start(Instant(sent_at), producer, reading, None);
                owed.extend(
                    saved.map(|(at, partition, offset)| ((at, id), Answer::Saved(partition, offset))),
                );
            }
        }
        Ok(())
    }
}
