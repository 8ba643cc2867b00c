//! What nodes say to each other, and the logs and notes that a node keeps besides its partitions.

use std::collections::BTreeMap;

use tidelog_consensus::Misgivings;
use tidelog_control::{Change, Map, legacy};
use tidelog_golden::Formats;
use tidelog_groups::{Command, CoordinatorShard, DeletedGroups};
use tidelog_protocol::codec::stored::{self, Unmarked};
use tidelog_protocol::{BootId, NodeId, Versions};

use crate::message::{Envelope, Hello, PeerMessage, Sighting};
use crate::recovery::departure::{KeptEndings, OtherLogs, Told};
use crate::recovery::doubt::Doubt;
use crate::recovery::witness::{Named, SavedWords, Unmet};

#[test]
fn golden_formats_between_nodes() {
    Formats::default()
        .layout::<Hello>("a hello")
        .layout::<Envelope>("an envelope")
        .layout::<PeerMessage>("a message")
        .layout::<KeptEndings>("what follows the hello to a node that was given up, from version 3 on")
        .layout::<OtherLogs>("that node's answer")
        .layout::<Told>("what it is then told of each of those")
        .check_wire("nodes", Versions::OF_THIS_BUILD.newest.0);
}

#[test]
fn golden_formats_of_metadata() {
    Formats::default()
        .numbered::<Change>("a marked entry of the metadata group")
        .numbered::<Map>("its marked snapshot")
        .numbered::<Command>("a marked entry of a coordinator shard")
        .numbered::<CoordinatorShard>("a coordinator shard's marked snapshot")
        .bytes("the mark", &stored::encode(&()))
        .layout::<Unmarked<Change>>("an entry of the metadata group")
        .layout::<Unmarked<Map>>("its snapshot")
        .layout::<Unmarked<legacy::Safeguards>>("what follows a map, from version 3 on")
        .layout::<Unmarked<legacy::Additions>>("what follows that, from version 4 on")
        .layout::<Unmarked<legacy::Later>>("what follows those, if they have given up partition 0")
        .layout::<Unmarked<legacy::Transacted>>("what follows that, if they have given up the last partition")
        .layout::<Unmarked<legacy::Fifth>>("what follows all that, from version 5 on")
        .layout::<tidelog_protocol::AddedSettings>("the settings that may follow a count of 254 replicas")
        .layout::<Unmarked<tidelog_control::History>>("what may follow a map's stamps")
        .layout::<Vec<tidelog_control::Cause>>("the note of causes for a branch")
        .layout::<Vec<tidelog_protocol::PartitionId>>("the note of partitions that are left behind")
        .layout::<crate::map_copy::ReopenedFiles>("the note of partitions that are open again")
        .layout::<Option<Vec<tidelog_protocol::Address>>>("the note of known seeds")
        .layout::<Unmarked<Command>>("an entry of a coordinator shard")
        .layout::<Unmarked<CoordinatorShard>>("a coordinator shard's snapshot")
        .layout::<Unmarked<tidelog_groups::KafkaConsumers>>(
            "what may follow a Kafka group, from version 4 on",
        )
        .layout::<Vec<(tidelog_protocol::wire::GroupKey, tidelog_groups::Skips)>>(
            "the skips in a coordinator shard's snapshot",
        )
        .layout::<Unmarked<DeletedGroups>>("what may follow a coordinator shard's snapshot")
        .layout::<Unmarked<tidelog_groups::Transactions>>("what may follow a coordinator shard's refusals")
        .layout::<Unmarked<tidelog_groups::Remains>>(
            "what may follow a coordinator shard's skips, from version 5 on",
        )
        .layout::<BTreeMap<NodeId, Sighting>>("the note of peers' watermarks")
        .layout::<Doubt>("the note of the logs in doubt")
        .layout::<Misgivings>("the note of losses and of nodes that were given up")
        .layout::<(BootId, Named)>("the note of the witnesses that a run named")
        .layout::<Unmet>("the note of unmet witnesses")
        .layout::<crate::recovery::closure::Closure>("the note of a closure")
        .layout::<SavedWords>("a witness's note of last words")
        .check("metadata", Versions::OF_THIS_BUILD.newest.0);
}
