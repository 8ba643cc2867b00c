//! Giving up a node that groups wait for. Each node is asked by itself, since the metadata group may be among them.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::timing::{HEARTBEAT, RECENT};
use tidelog_protocol::wire::{GiveUp, Refusal, Request, Response, Waits};
use tidelog_protocol::{Address, NodeId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::machine::Stakes;
use crate::{Admin, Error};

/// How long a node has to answer before it is left out.
const PATIENCE: Duration = RECENT;

impl Admin {
    /// What [`give_up`](Self::give_up) would put at stake, and the nodes that have answered. It changes nothing.
    pub async fn assess_giving_up(&self, address: &Address) -> Result<(Stakes, Vec<Address>), Error> {
        let status = self.status().await?;
        let mapped = status.nodes.into_iter().map(|node| node.member.address);
        let mut asked = JoinSet::new();
        // The map cannot have the new address of a node that has moved.
        for node in mapped.chain(self.client.seeds().iter().cloned()).collect::<BTreeSet<_>>() {
            let admin = self.only(&node);
            asked.spawn(async move { Some((node, timeout(PATIENCE, admin.waits()).await.ok()?)) });
        }
        let (mut nodes, mut running, mut waits) = (Vec::new(), Vec::new(), Vec::new());
        for (node, answer) in asked.join_all().await.into_iter().flatten() {
            match answer {
                Err(Error::TimedOut { .. }) => {}
                answer => {
                    let (id, said) = answer?;
                    running.push(GiveUp::Node(id));
                    waits.extend(said.inspect(|_| nodes.push(node)));
                }
            }
        }
        nodes.sort();
        let stakes = Stakes::of(address, &waits)?;
        if stakes.what.iter().any(|what| running.contains(what)) {
            let why = format!("{address} is running, and is only cut off: mend that, or switch it off");
            return Err(Refusal::Invalid(why).into());
        }
        Ok((stakes, nodes))
    }

    async fn waits(&self) -> Result<(NodeId, Option<Waits>), Error> {
        let identity = self.identify().await?;
        if identity.bootstrap.is_none() {
            return Ok((identity.member.id, None));
        }
        let Response::Waits(waits) = self.call(Request::Waits).await? else { return Err(Error::Protocol) };
        Ok((identity.member.id, Some(waits)))
    }

    /// Has `nodes` wait no more, and forces the seal of the partitions that did. **Saved records may be lost.** If it is
    /// cut short, assess and call it again.
    pub async fn give_up(&self, stakes: &Stakes, nodes: &[Address]) -> Result<(), Error> {
        let mut told = JoinSet::new();
        for (node, what) in nodes.iter().flat_map(|node| stakes.what.iter().map(move |what| (node, *what))) {
            let admin = self.only(node);
            told.spawn(async move { admin.call(Request::GiveUp(what)).await.map(drop) });
        }
        told.join_all().await.into_iter().collect::<Result<(), _>>()?;
        self.seal_what_waited(stakes.clone(), nodes).await
    }

    /// What `nodes` wait for, once they have heard from each other and from the controller.
    async fn next_waits(&self, nodes: &[Address]) -> Result<Vec<Waits>, Error> {
        sleep(HEARTBEAT).await;
        let mut asked = JoinSet::new();
        for admin in nodes.iter().map(|node| self.only(node)) {
            asked.spawn(async move { Ok::<_, Error>(admin.waits().await?.1.unwrap_or_default()) });
        }
        asked.join_all().await.into_iter().collect()
    }

    /// A controller that has just been elected refuses until it has heard from the partition's replicas.
    async fn seal_what_waited(&self, mut stakes: Stakes, nodes: &[Address]) -> Result<(), Error> {
        let deadline = Instant::now() + self.client.options().call_timeout;
        stakes.reassess(&self.next_waits(nodes).await?);
        let mut open = Vec::from_iter(stakes.partitions.iter().cloned());
        while !open.is_empty() {
            let mut forced = JoinSet::new();
            for (stream, id) in open.drain(..) {
                let (admin, consent) = (self.clone(), stakes.consent());
                forced.spawn(async move {
                    admin.force_seal(&stream, id, consent).await.err().map(|why| (stream, id, why))
                });
            }
            let mut failed: Vec<_> = forced.join_all().await.into_iter().flatten().collect();
            let waits = self.next_waits(nodes).await?;
            // A timeout may have left a partition condemned, and that no longer waits.
            let is_refusal =
                |why: &Error| matches!(why, Error::Refused(Refusal::Invalid(_) | Refusal::NotFound(_)));
            failed.retain(|(_, id, why)| !is_refusal(why) || Stakes::is_still_needed(*id, &waits));
            for (stream, id, why) in failed {
                if !is_refusal(&why) || Instant::now() >= deadline {
                    return Err(why);
                }
                open.push((stream, id));
            }
            open.extend(stakes.add_successors(&waits));
        }
        Ok(())
    }
}
