//! Starts and stops nodes as an operator's autoscaler would, by `tidelog_wanted_nodes` and the surplus in the status.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use tidelog_protocol::wire::{ClusterStatus, Description, NodeStatus};
use tokio::task::block_in_place;

use crate::clock::{Micros, SECOND, seconds};
use crate::stage::Stage;

/// A node has its share once it takes this much of the mean node's writes. The controller moves none to it beyond that.
const FAIR_SHARE: f64 = 0.7;

struct Autoscaler {
    stage: Arc<Stage>,
    /// The nodes that are on their way in and out, by address, and since when.
    joining: BTreeMap<String, Micros>,
    leaving: BTreeMap<String, Micros>,
}

pub async fn follow_the_gauge(stage: Arc<Stage>, max_nodes: usize) -> Result<()> {
    let mut autoscaler =
        Autoscaler { stage: stage.clone(), joining: BTreeMap::new(), leaving: BTreeMap::new() };
    loop {
        stage.clock.sleep_until(stage.clock.now() + SECOND / 2).await;
        if let Ok(status) = stage.observer.status().await {
            // The last scrape may be older than the status, and would replace the nodes that have just been drained.
            autoscaler.grow(max_nodes.min(status.wanted_nodes))?;
            autoscaler.shrink(&status).await?;
            autoscaler.time_nodes(&status);
        }
    }
}

impl Autoscaler {
    fn grow(&mut self, max_nodes: usize) -> Result<()> {
        let Stage { statements, nodes, clock, .. } = &*self.stage;
        let wanted = statements
            .lock()
            .expect("nothing panics under it")
            .values()
            .last()
            .map_or(0, |it| it.wanted_nodes);
        let staying = nodes.accounts.processes().len() - self.leaving.len();
        let missing = wanted.min(max_nodes).saturating_sub(staying);
        if missing > 0 {
            let (began, added) = (clock.now(), block_in_place(|| nodes.add(missing))?);
            self.stage.say(format_args!("    * {wanted} nodes are wanted: starting {missing}"));
            self.joining.extend(nodes.addresses().drain(added).map(|address| (address, began)));
        }
        Ok(())
    }

    async fn shrink(&mut self, status: &ClusterStatus) -> Result<()> {
        let Stage { admin, nodes, clock, .. } = &*self.stage;
        let mut stopped = Vec::new();
        for NodeStatus { member, surplus, drained, .. } in &status.nodes {
            let address = member.address.as_str();
            if *surplus && !self.leaving.contains_key(address) {
                self.stage
                    .say(format_args!("    * {} nodes are wanted: draining {address}", status.wanted_nodes));
                self.joining.remove(address);
                self.leaving.insert(address.into(), clock.now());
                admin.drain(member.address.clone()).await?;
            } else if *drained && self.leaving.contains_key(address) {
                block_in_place(|| nodes.scrap(address))?;
                stopped.push(&member.address);
            }
        }
        for address in stopped {
            admin.remove_node(address.clone()).await?;
            self.stage.say(format_args!("    * {address} is stopped and removed"));
            let took = self.leaving.remove(address.as_str()).map(|since| clock.now() - since);
            raise(&mut self.stage.tally().scaling.longest_leave_s, took);
        }
        Ok(())
    }

    fn time_nodes(&mut self, status: &ClusterStatus) {
        let longest =
            |nodes: &BTreeMap<_, Micros>| nodes.values().min().map(|since| self.stage.clock.now() - since);
        raise(&mut self.stage.tally().scaling.longest_join_s, longest(&self.joining));
        raise(&mut self.stage.tally().scaling.longest_leave_s, longest(&self.leaving));
        if let Some(open) = &*self.stage.open.borrow() {
            let staying = status.nodes.iter().filter(|node| !node.draining).count();
            self.joining.retain(|address, _| share_of_writes(open, address) * (staying as f64) < FAIR_SHARE);
        }
    }
}

fn raise(longest_s: &mut Option<f64>, took: Option<Micros>) {
    *longest_s = longest_s.iter().copied().chain(took.map(seconds)).reduce(f64::max);
}

/// The part of all replicas' records that go to the node at `address`.
fn share_of_writes(open: &Description, address: &str) -> f64 {
    let id = open.members.iter().find(|member| member.address.as_str() == address).map(|member| member.id);
    let writes = open
        .partitions
        .iter()
        .flat_map(|it| it.partition.replicas.iter().map(|node| (*node, it.records_per_s)));
    let own: f64 = writes.clone().filter(|(node, _)| Some(*node) == id).map(|(_, rate)| rate).sum();
    own / writes.map(|(_, rate)| rate).sum::<f64>().max(f64::EPSILON)
}
