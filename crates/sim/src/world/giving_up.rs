//! The operator's part where groups wait for a disk that will never come back.

use std::collections::BTreeSet;

use tidelog_client::machine::Stakes;
use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, GiveUp, OldCommits, Request, Response, Waits};
use tidelog_protocol::{Address, NodeId};

use super::World;
use crate::dice::{ms, secs};
use crate::{Checked, Host, broken, require};

impl World {
    /// Whether a node's machine has booted, and the node has not caught up since.
    pub fn has_unproven_disk(&self, node: usize) -> bool {
        self.servers[node].is_unproven
    }

    /// The witnesses that a node named at a stop, and has not met since.
    pub fn unmet_witnesses(&self, node: usize) -> impl Iterator<Item = NodeId> {
        self.servers[node].unmet_witnesses.iter().copied()
    }

    /// Does what `tidelog node give-up` does for the address of `node`. Gives the reason if it is refused.
    pub fn give_up(&mut self, node: usize) -> Checked<Result<Stakes, String>> {
        let outcome = self.begin_giving_up(node)?;
        if let Ok(stakes) = &outcome {
            self.seal_what_waited(stakes.clone())?;
            self.admit_kafka_group();
        }
        Ok(outcome)
    }

    /// The same, but it forces no seal.
    pub fn begin_giving_up(&mut self, node: usize) -> Checked<Result<Stakes, String>> {
        let (mut running, mut waits) = (self.nodes().collect::<Vec<_>>(), Vec::new());
        running.retain(|node| self.is_running(*node) && !self.cpu(Host::Node(*node)).is_paused);
        for other in &running {
            self.connect_operator(Some(*other));
            waits.extend(if let Ok(Response::Waits(it)) = self.ask(Request::Waits)? {
                Some(it)
            } else {
                None
            });
        }
        self.connect_operator(None);
        let stakes = match Stakes::of(&self.address_of(node), &waits) {
            Ok(stakes) => stakes,
            Err(refusal) => return Ok(Err(refusal.to_string())),
        };
        let is_halted = waits.iter().flat_map(|it| &it.groups).any(|group| group.last_index == u64::MAX);
        self.checker.lineage.jumps.has_gone_back |= is_halted;
        tracing::info!("n{node} is given up: {stakes:?}");
        for what in &stakes.what {
            self.given_up.extend(if let GiveUp::Node(id) = what { Some(*id) } else { None });
            for other in &running {
                self.connect_operator(Some(*other));
                let answer = self.ask(Request::GiveUp(*what))?;
                require!(Sanity, answer.is_ok(), "n{other} does not give up n{node}: {answer:?}");
            }
        }
        self.connect_operator(None);
        Ok(Ok(stakes))
    }

    fn next_waits(&mut self) -> Checked<Vec<Waits>> {
        self.run_for(ms(150))?;
        Ok(self.nodes().filter_map(|node| Some(self.node(node)?.waits())).collect())
    }

    fn seal_what_waited(&mut self, mut stakes: Stakes) -> Checked {
        let deadline = self.now + secs(15);
        stakes.reassess(&self.next_waits()?);
        let mut open = stakes.partitions.clone();
        while !open.is_empty() {
            if self.now > deadline {
                broken!(Recovery, "{open:?} cannot be sealed, though what they wait for was given up");
            }
            let force = |(stream, id): &(String, _)| {
                AdminChange::ForceSealAsAgreed(
                    stream.clone(),
                    *id,
                    Box::new(stakes.consent()),
                    OldCommits::Keep,
                )
            };
            let calls: Vec<_> = open.iter().map(|it| self.change(force(it))).collect();
            self.run_until(deadline - self.now, |world| {
                calls.iter().all(|call| world.reply(*call).is_some())
            })?;
            let waits = self.next_waits()?;
            open.retain(|(_, id)| matches!(self.map().standing(*id), Standing::Open(_)));
            open.retain(|(_, id)| self.map().is_condemned(*id) || Stakes::is_still_needed(*id, &waits));
            open.extend(stakes.add_successors(&waits));
        }
        Ok(())
    }

    /// The machines whose lost disks some group is waiting for. Every node that can run must be running.
    pub fn awaited_in_vain(&self) -> BTreeSet<usize> {
        let groups = self.nodes().filter_map(|node| self.node(node)).flat_map(|node| node.waits().groups);
        let is_lost = |id| self.nodes().all(|node| self.id_of(node) != Some(id));
        let lost = groups.flat_map(|group| group.silent).filter(|member| is_lost(member.id));
        lost.filter_map(|member| machine_at(&member.address)).collect()
    }
}

fn machine_at(address: &Address) -> Option<usize> {
    if let Some(Host::Node(node)) = Host::at(address) { Some(node) } else { None }
}
