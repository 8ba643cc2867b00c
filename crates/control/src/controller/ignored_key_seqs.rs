//! Warning the operator of a topic whose producers number their records, and that stores their resends twice.
//!
//! Such records are not refused, since a job may only be passing on the headers that it has read.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::{Instant, StreamId};

use crate::Map;

/// So long after a topic's last such record.
const WARNING_LASTS: Duration = Duration::from_hours(1);

/// When each topic last had such a record.
#[derive(Debug, Default)]
pub(super) struct IgnoredKeySeqs(BTreeMap<StreamId, Instant>);

impl IgnoredKeySeqs {
    pub fn note(&mut self, now: Instant, topic: StreamId) {
        self.0.retain(|_, at| now - *at < WARNING_LASTS);
        self.0.insert(topic, now);
    }

    pub fn warnings(&self, now: Instant, map: &Map) -> Vec<String> {
        let recent = self.0.iter().filter(|(_, at)| now - **at < WARNING_LASTS);
        let topics =
            recent.filter_map(|(id, _)| map.stream(*id)).filter(|it| !it.settings.has_key_seq_header());
        let warning = |name| {
            format!(
                "{name} is sent records with a key_seq header, and ignores it, so a resend is stored twice: run `tidelog \
                 stream configure {name} --key-seq-header`, or set its config tidelog.key.seq.header=true"
            )
        };
        topics.map(|topic| warning(&topic.name)).collect()
    }
}
