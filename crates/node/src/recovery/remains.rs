//! What is left of a partition in one log.

use tidelog_control::Remains;
use tidelog_protocol::PartitionId;
use tidelog_replica::SurvivingLog;

/// How the partition ends if this is all of it.
pub(crate) fn remains_of(partition: PartitionId, log: &SurvivingLog) -> Remains {
    Remains { partition, start: log.start(), is_sealed: log.is_sealed(), ending: log.ending() }
}
