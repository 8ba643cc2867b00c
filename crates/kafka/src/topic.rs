//! Which streams Kafka's clients can see.

use std::sync::Arc;

use kafka_protocol::ResponseError;
use tidelog_protocol::{PartitionId, RangeMap, Slots, Stream, StreamId};

use crate::error::{Error, Result};
use crate::records::Bounds;
use crate::settings;

/// A topic's id, and the number of one of its slots.
pub(crate) type Slot = (StreamId, u32);

/// A stream that has slots.
#[derive(Clone, Debug)]
pub(crate) struct Topic {
    pub stream: Arc<Stream>,
    pub slots: Slots,
    /// As its settings say.
    pub has_key_seq_header: bool,
    /// Its open partitions, as far as they were looked up with it.
    pub routes: Arc<RangeMap<Option<PartitionId>>>,
    /// The epoch of those routes.
    pub epoch: u64,
}

impl Topic {
    pub fn bounds(&self) -> Bounds {
        settings::bounds(&self.stream.settings)
    }
}

impl TryFrom<Stream> for Topic {
    type Error = Error;

    fn try_from(stream: Stream) -> Result<Self> {
        let no_slots =
            || Error::new(ResponseError::InvalidTopicException, "the stream was made without --slots");
        Ok(Self {
            slots: stream.hash.slots().ok_or_else(no_slots)?,
            has_key_seq_header: stream.settings.has_key_seq_header(),
            stream: stream.into(),
            routes: Arc::default(),
            epoch: 0,
        })
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    Stream::check_name(name).map_err(|rule| Error::new(ResponseError::InvalidTopicException, rule))
}
