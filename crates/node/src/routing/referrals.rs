//! Sending a client to the other side of a cut.
//!
//! A cut that does not follow the zones leaves some groups with their majority on one side, and some on the
//! other. No node can relay to both, but a client may well reach both. So a node that reaches no majority of a
//! group names a member that it cannot reach. That is only advice, and the request goes on as it would have.

use rand::seq::IndexedRandom;
use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{Ack, AckStatus, Call, NodeFrame};
use tidelog_protocol::{Address, NodeId};
use tidelog_replica::{PartitionRequest, Task};

use crate::Node;
use crate::base::Base;

impl Node {
    /// Refers the client of `request`, if there is cause. A write that is in trouble is followed by a probe.
    pub(crate) fn refer_request(&mut self, request: &PartitionRequest) {
        if !request.is_question() || !self.may_refer() {
            return;
        }
        let map = self.map.map();
        let group = match map.standing(request.partition()) {
            Standing::Open(partition) | Standing::Sealed(partition) => &partition.replicas,
            Standing::Reserved(_, child) => &child.replicas,
            // Whoever has the voters has the newer map.
            Standing::Unborn => map.voters(),
            Standing::Gone => return,
        };
        let Some(address) = beyond_cut(group, map, &mut self.base) else { return };
        let referral = match &request.task {
            Task::Write(batch) => {
                NodeFrame::Ack(Ack { session: batch.session, status: AckStatus::Referral(address) })
            }
            Task::Ask(..) => NodeFrame::Referral(address),
        };
        self.answer(request.caller, referral);
    }

    /// The same for a call to the coordinator of this shard.
    pub(crate) fn refer_group_call(&mut self, call: Call, shard: u32) {
        let Some(voters) = self.map.map().coordinator_shards().get(shard as usize) else { return };
        if self.may_refer()
            && let Some(address) = beyond_cut(voters, self.map.map(), &mut self.base)
        {
            self.answer(call.caller, NodeFrame::Referral(address));
        }
    }

    /// An overloaded node is late in hearing its peers, and clients that dialled would only add to the load.
    fn may_refer(&self) -> bool {
        !self.is_overloaded()
    }
}

/// Where to send a client whose business is with `group`, if most of that seems out of reach.
fn beyond_cut(group: &[NodeId], map: &Map, Base { links, random, .. }: &mut Base) -> Option<Address> {
    let lost: Vec<_> = group.iter().filter(|member| links.seems_lost(**member)).collect();
    if !lost.is_empty() || !links.reaches_most_voters() {
        // Trying them one after another would take longer than a client stays.
        group.iter().for_each(|member| links.check(*member));
    }
    if lost.len() <= group.len() / 2 {
        return None;
    }
    Some(map.member(**lost.choose(random)?)?.address.clone())
}
