//! Keeping the map, and the replicas that it calls for, within the nodes' memory.
//!
//! Only the leader can stop either from growing, and it takes the others to have as much memory as it has. It refuses what
//! is asked for first, and then gives up the reshards that nothing depends on. Writes, repairs and retention always go on.

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Credential, KinesisChange, NodeId, Stream, StreamSettings};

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

/// What the map takes, with the changes that are on their way to it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weight {
    map_bytes: usize,
    replicas: usize,
}

impl Weight {
    pub fn of(survey @ &Survey { map, .. }: &Survey) -> Self {
        let streams = map.lineages().map(|it| stream_bytes(&it.stream)).sum::<usize>();
        let credentials = map.credentials().map(credential_bytes).sum::<usize>();
        let map_bytes = streams + credentials + map.count_entries() * PARTITION_BYTES;
        let replicas =
            map.lineages().map(|it| it.open().len() * usize::from(it.stream.settings.replicas)).sum();
        survey.agenda.proposals().fold(Self { map_bytes, replicas }, |weight, change| match change {
            Change::Asked(_, Ok(edit), _) => weight.and(Self::added_by(edit, map)),
            _ => weight,
        })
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
        let each_bytes =
            after.map_bytes + after.replicas * REPLICA_BYTES / survey.map.staying().count().max(1);
        if added.replicas > 0 && each_bytes > memory_bytes / 2 {
            return Err(Refusal::Invalid(format!(
                "with so many partitions a node would need {} MiB, which is over half of its --memory: ask for fewer, add \
                 nodes, or give them more",
                each_bytes >> 20
            )));
        }
        *self = after;
        Ok(())
    }

    pub fn warning(self, survey: &Survey) -> Option<String> {
        let measures = match self.is_overfull(survey) && !survey.map.is_archiving() {
            true => ". Meanwhile partitions do not merge, and roll no more than they must",
            false => "",
        };
        self.is_full(survey).then(|| self.complaint(survey) + measures)
    }

    fn is_full(self, survey: &Survey) -> bool {
        self.map_bytes > survey.policy.memory_bytes / 4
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
        Self { map_bytes: self.map_bytes + other.map_bytes, replicas: self.replicas + other.replicas }
    }

    fn added_by(edit: &Edit, map: &Map) -> Self {
        let growth = |id, to: &StreamSettings| {
            tag_bytes(to).saturating_sub(map.stream(id).map_or(0, |it| tag_bytes(&it.settings)))
        };
        let (map_bytes, replicas) = match edit {
            Edit::CreateStream(new) => (
                STREAM_BYTES + tag_bytes(&new.settings) + new.replicas.len() * PARTITION_BYTES,
                new.replicas.iter().map(Vec::len).sum(),
            ),
            Edit::ConfigureStream(id, to) => (growth(*id, to), 0),
            Edit::AmendStream(it) => (growth(it.stream, &it.to), 0),
            Edit::Kinesis(_, KinesisChange::RegisterConsumer(name), _) => (text_bytes(name.len()), 0),
            Edit::Issue(credential) => (credential_bytes(credential), 0),
            Edit::Reshard(plan) => (plan.replicas.len() * PARTITION_BYTES, 0),
            _ => (0, 0),
        };
        Self { map_bytes, replicas }
    }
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
    settings.tags.iter().map(|(key, value)| text_bytes(key.len() + value.len())).sum()
}

fn credential_bytes(Credential { name, grants, .. }: &Credential) -> usize {
    grants.iter().flat_map(|it| &it.stream).chain([name]).map(|it| text_bytes(it.len())).sum()
}

fn text_bytes(length: usize) -> usize {
    ITEM_BYTES + COPIES_OF_A_TEXT * length
}
