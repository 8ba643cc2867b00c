//! Keeping the map, and the replicas that it calls for, within the nodes' memory.
//!
//! Only the leader can stop either from growing, and it takes the others to have as much memory as it has. It refuses what
//! is asked for first, and then gives up the reshards that nothing depends on. Writes, repairs and retention always go on.

use tidelog_protocol::wire::{Refusal, Reshard};
use tidelog_protocol::{Credential, HashFunction, KinesisChange, NodeId, Stream, StreamSettings};

use super::autoscale::CROWDED_KEYS;
use super::survey::Survey;
use crate::{Change, Edit, Map};

/// On a voter, which has two maps, their snapshots and their logs. These were measured.
const PARTITION_BYTES: usize = 2500;
/// On any other node.
const COPIED_PARTITION_BYTES: usize = 450;
const STREAM_BYTES: usize = 6000;
const COPIES_OF_A_TEXT: usize = 6;
const ITEM_BYTES: usize = 200;
/// Of an open partition that is idle.
const REPLICA_BYTES: usize = 12_500;
/// On each replica of its partition, from the moment that its topic is made.
const SLOT_BYTES: usize = 140;

const NO_ROOM_TO_SPLIT: &str = "idle replicas take half of each node's --memory, so partitions split only for their keys: merge \
                                some, add nodes, or give them more";

/// What the map takes, with the changes that are on their way to it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weight {
    map_bytes: usize,
    replicas: usize,
    /// Of the partitions that streams lack for their autoscaling minimum.
    promised_partitions: usize,
    promised_replicas: usize,
    /// Each counts once for each of its replicas.
    slots: usize,
}

impl Weight {
    pub fn of(survey @ &Survey { map, .. }: &Survey) -> Self {
        let streams = map.lineages().map(|it| stream_bytes(&it.stream)).sum::<usize>();
        let credentials = map.credentials().map(credential_bytes).sum::<usize>();
        let map_bytes = streams + credentials + map.count_entries() * PARTITION_BYTES;
        let each =
            map.lineages().map(|it| Self::of_stream(it.open().len(), it.stream.hash, &it.stream.settings));
        let known = each.fold(Self { map_bytes, ..Self::default() }, Self::and);
        survey.agenda.proposals().fold(known, |weight, change| match change {
            Change::Asked(_, Ok(edit), _) => weight.and(Self::added_by(edit, map)),
            _ => weight,
        })
    }

    /// What the partitions of a stream take, beside the map.
    fn of_stream(open: usize, hash: HashFunction, settings: &StreamSettings) -> Self {
        let copies = usize::from(settings.replicas);
        let least = settings.autoscale.map_or(0, |it| it.min.min(hash.max_partitions()) as usize);
        let promised_partitions = least.saturating_sub(open);
        Self {
            map_bytes: 0,
            replicas: open * copies,
            promised_partitions,
            promised_replicas: promised_partitions * copies,
            slots: hash.slots().map_or(0, |it| it.count() as usize) * copies,
        }
    }

    /// Counts `edit` in, unless it needs more room than there is.
    pub fn admit(&mut self, survey: &Survey, edit: &Edit) -> Result<(), Refusal> {
        let (added, memory_bytes) = (Self::added_by(edit, survey.map), survey.policy.memory_bytes);
        let after = self.and(added);
        let fits = match edit {
            // A split may be all that lets a partition take new keys.
            Edit::Reshard(_) => !self.is_overfull(survey),
            // To replace a credential that has been stolen takes one more.
            Edit::Issue(_) => after.map_bytes <= memory_bytes / 2,
            _ => added.map_bytes == 0 || !after.is_full(survey),
        };
        if !fits {
            return Err(Refusal::Invalid(after.complaint(survey)));
        }
        if matches!(edit, Edit::Reshard(plan) if !self.allows(survey, plan.reshard)) {
            return Err(Refusal::Invalid(NO_ROOM_TO_SPLIT.into()));
        }
        let each_bytes = after.map_bytes
            + after.promised_partitions * PARTITION_BYTES
            + on_each_node(survey, (after.replicas + after.promised_replicas) * REPLICA_BYTES);
        if added.replicas + added.promised_replicas > 0 && each_bytes > memory_bytes / 2 {
            return Err(Refusal::Invalid(format!(
                "with so many partitions a node would need {} MiB, which is over half of its --memory: ask for fewer, add \
                 nodes, or give them more",
                each_bytes >> 20
            )));
        }
        // Slots count as keys, and must leave those most of their share.
        let slot_bytes = on_each_node(survey, after.slots * SLOT_BYTES);
        if added.slots > 0 && slot_bytes > memory_bytes / 16 {
            return Err(Refusal::Invalid(format!(
                "all topics' slots would take {} MiB of a node, which is over a sixteenth of its --memory: ask for fewer \
                 slots, delete topics, add nodes, or give them more",
                slot_bytes.div_ceil(1 << 20)
            )));
        }
        *self = after;
        Ok(())
    }

    /// Once replicas have their half, a partition splits only if it is running out of room for keys.
    pub fn allows(self, survey: &Survey, reshard: Reshard) -> bool {
        let Reshard::Split(id, _) = reshard else { return true };
        !self.has_most_replicas(survey) || survey.loads.key_table_fullness(&[id]) >= CROWDED_KEYS
    }

    fn has_most_replicas(self, survey: &Survey) -> bool {
        on_each_node(survey, self.replicas * REPLICA_BYTES) >= survey.policy.memory_bytes / 2
    }

    pub fn warning(self, survey: &Survey) -> Option<String> {
        let measures = match self.is_overfull(survey) && !survey.map.is_archiving() {
            true => ". Meanwhile partitions do not merge, and roll no more than they must",
            false => "",
        };
        let of_the_map = self.is_full(survey).then(|| self.complaint(survey) + measures);
        of_the_map.or_else(|| self.has_most_replicas(survey).then(|| NO_ROOM_TO_SPLIT.into()))
    }

    /// Rolls that only serve to archive a quiet partition must never fill the map, which would refuse new streams.
    pub fn has_room_for_quiet_rolls(self, survey: &Survey) -> bool {
        self.map_bytes <= survey.policy.memory_bytes / 16 * 3
    }

    fn is_full(self, survey: &Survey) -> bool {
        self.map_bytes > survey.policy.memory_bytes / 4
    }

    /// Half full. History must leave it by now, so that nothing is refused.
    pub fn is_large(self, survey: &Survey) -> bool {
        self.map_bytes > survey.policy.memory_bytes / 8
    }

    /// Even history must now be made as slowly as it can be.
    pub fn is_overfull(self, survey: &Survey) -> bool {
        self.map_bytes > survey.policy.memory_bytes / 8 * 3
    }

    fn complaint(self, survey: &Survey) -> String {
        format!(
            "the cluster's map needs {} MiB, and may have a quarter of --memory, which is {} MiB: delete streams or tags, set \
             a retention, use an object store, or give the nodes more",
            self.map_bytes.div_ceil(1 << 20),
            (survey.policy.memory_bytes / 4) >> 20
        )
    }

    fn and(self, other: Self) -> Self {
        self.combine(other, usize::saturating_add)
    }

    fn combine(self, other: Self, how: fn(usize, usize) -> usize) -> Self {
        Self {
            map_bytes: how(self.map_bytes, other.map_bytes),
            replicas: how(self.replicas, other.replicas),
            promised_partitions: how(self.promised_partitions, other.promised_partitions),
            promised_replicas: how(self.promised_replicas, other.promised_replicas),
            slots: how(self.slots, other.slots),
        }
    }

    fn added_by(edit: &Edit, map: &Map) -> Self {
        let in_the_map = |map_bytes| Self { map_bytes, ..Self::default() };
        let growth = |id, to: &StreamSettings| {
            let Some(stream) = map.stream(id) else { return Self::default() };
            let open = map.open_partitions(id).count();
            let with = |it| Self::of_stream(open, stream.hash, it).and(in_the_map(tag_bytes(it)));
            with(to).combine(with(&stream.settings), usize::saturating_sub)
        };
        match edit {
            Edit::CreateStream(new) => {
                let map_bytes =
                    STREAM_BYTES + tag_bytes(&new.settings) + new.replicas.len() * PARTITION_BYTES;
                Self::of_stream(new.replicas.len(), new.hash, &new.settings).and(in_the_map(map_bytes))
            }
            Edit::ConfigureStream(id, to)
            | Edit::ConfigureStreamAt(id, to, _)
            | Edit::ReplaceSettings(id, to, _) => growth(*id, to),
            Edit::AmendStream(it) | Edit::AmendRevision(it, _) | Edit::AmendAt(it, ..) => {
                growth(it.stream, &it.to)
            }
            Edit::Kinesis(_, KinesisChange::RegisterConsumer(name), _) => in_the_map(text_bytes(name.len())),
            Edit::Issue(credential) => in_the_map(credential_bytes(credential)),
            Edit::ChangeRights(_, tidelog_protocol::RightsChange::Grant(rights)) => {
                in_the_map(rights.words().map(|it| text_bytes(it.len())).sum())
            }
            Edit::Reshard(plan) => in_the_map(plan.replicas.len() * PARTITION_BYTES),
            _ => Self::default(),
        }
    }
}

fn on_each_node(survey: &Survey, bytes: usize) -> usize {
    bytes / survey.map.staying().count().max(1)
}

impl Map {
    /// About what its partitions take on `node`. Nothing else in it can outgrow the memory.
    pub fn history_bytes_on(&self, node: NodeId) -> usize {
        self.count_entries()
            * if self.voters().contains(&node) { PARTITION_BYTES } else { COPIED_PARTITION_BYTES }
    }
}

fn stream_bytes(Stream { settings, kinesis, .. }: &Stream) -> usize {
    let consumers = kinesis.consumers.keys().map(|name| text_bytes(name.len())).sum::<usize>();
    STREAM_BYTES + tag_bytes(settings) + consumers + kinesis.edges.len() * ITEM_BYTES
}

fn tag_bytes(settings: &StreamSettings) -> usize {
    settings
        .tags
        .iter()
        .chain(&settings.kafka_configs)
        .map(|(key, value)| text_bytes(key.len() + value.len()))
        .sum()
}

fn credential_bytes(Credential { name, grants, groups, succession, .. }: &Credential) -> usize {
    grants
        .iter()
        .flat_map(|it| &it.stream)
        .chain(groups)
        .chain(&succession.former_names)
        .chain([name])
        .map(|it| text_bytes(it.len()))
        .sum()
}

fn text_bytes(length: usize) -> usize {
    ITEM_BYTES + COPIES_OF_A_TEXT * length
}
