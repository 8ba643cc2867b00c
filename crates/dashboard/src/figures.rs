//! What a survey of all streams finds.

use std::sync::Arc;

use tidelog_client::{GroupDescription, KafkaGroup};
use tidelog_protocol::Stream;

#[derive(Debug, Default)]
pub(crate) struct Survey {
    pub streams: Vec<StreamFigures>,
    /// The streams and groups that have no figures.
    pub unshown: usize,
}

#[derive(Debug)]
pub(crate) struct StreamFigures {
    pub stream: Stream,
    pub partitions: usize,
    pub records_per_s: f64,
    pub bytes_per_s: f64,
    /// Of one copy, before compression.
    pub size_bytes: u64,
    pub groups: Vec<GroupFigures>,
    pub has_all_groups: bool,
}

#[derive(Debug)]
pub(crate) struct GroupFigures {
    pub name: String,
    pub members: u32,
    pub lag: u64,
    pub place: Place,
}

/// What a group has committed.
#[derive(Clone, Debug)]
pub(crate) enum Place {
    Native(GroupDescription),
    Kafka(Arc<KafkaGroup>),
}

impl GroupFigures {
    pub fn is_kafka(&self) -> bool {
        matches!(self.place, Place::Kafka(_))
    }
}
