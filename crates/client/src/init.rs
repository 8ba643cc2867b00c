//! Making a cluster of running nodes: an empty one, or one that takes over what an object store has.
//!
//! Each of these may be done again. That changes nothing, but finishes the job if it was cut short.

use rand::Rng;
use tidelog_protocol::ClusterId;
use tidelog_protocol::wire::{
    AdminChange, Bootstrap, CutProgress, CutShare, Identity, Nonce, ObjectCheck, Refusal, ReplayedShare,
    Request, Response, RestoreOptions, Restored, StorePlan,
};
use tokio::task::JoinSet;

use crate::client::fresh_random;
use crate::machine::bootstrap_for;
use crate::{Admin, Error};

/// The nodes that the client names, each with an administrator of its own.
///
/// An empty node keeps a call waiting for about a second while it asks its seeds, and asks them again every few seconds. So whatever
/// all the nodes must do, they are asked at once.
struct Nodes(Vec<Node>);
type Node = (Admin, Identity);

impl Admin {
    /// Makes a cluster of the nodes that the client names, all of which must be running.
    pub async fn init(&self) -> Result<Bootstrap, Error> {
        let nodes = Nodes::of(self).await?;
        nodes.bootstrap(nodes.plan()?).await
    }

    /// The same, for a cluster that archives to the object store at `url`. If the store will not do, nothing is
    /// changed. A cluster that has none yet begins to use it, and one whose store has been emptied begins again.
    pub async fn init_with_store(&self, url: &str) -> Result<Bootstrap, Error> {
        let nodes = Nodes::of(self).await?;
        let bootstrap = nodes.plan()?;
        let has_another =
            nodes.are_all_in_a_cluster() && self.status().await?.store.is_some_and(|it| it.url != url);
        if !has_another {
            nodes.claim(nodes.store_plan(url, &bootstrap, None)).await?;
        }
        let bootstrap = nodes.bootstrap(bootstrap).await?;
        self.change(AdminChange::UseStore(url.into())).await?;
        Ok(bootstrap)
    }

    /// Says that this is the real cluster, though its folders are copies or its object store has catalogues that it did not
    /// write. It then archives again, and any other copy stops. Objects that the other wrote are kept, and are not served.
    pub async fn take_over_store(&self) -> Result<(), Error> {
        self.change(AdminChange::TakeOverStore).await.map(drop)
    }

    /// Makes a new cluster of empty nodes, with the streams, history, credentials and groups that the object store
    /// at `url` has, as of its newest cut. The cluster that wrote them can then change nothing there. It says what was lost, unless it
    /// is repeated after an older build has written to the store.
    ///
    /// `options` may be just a [`RestoreAs`](tidelog_protocol::wire::RestoreAs). It is then refused, with nothing changed, if the
    /// store has records that follow a sealed partition which it lacks.
    pub async fn restore(
        &self,
        url: &str,
        options: impl Into<RestoreOptions>,
    ) -> Result<(Bootstrap, Option<Restored>), Error> {
        let nodes = Nodes::of(self).await?;
        let mut bootstrap = nodes.plan()?;
        let restore = Some(options.into());
        let restored = if nodes.0.iter().all(|(_, identity)| identity.bootstrap.is_none()) {
            bootstrap.restore_from = Some(url.into());
            let is_empty = || {
                Refusal::Invalid(format!(
                    "{url} has nothing to restore: these nodes claimed it when it was empty"
                ))
            };
            let plan = nodes.store_plan(url, &bootstrap, restore);
            let shares = nodes.replay_cut(&plan).await?;
            Some(nodes.claim(StorePlan { shares, ..plan }).await?.ok_or_else(is_empty)?)
        } else if bootstrap.restore_from.as_deref() == Some(url) {
            prepare(nodes.first()?, nodes.store_plan(url, &bootstrap, restore)).await?
        } else {
            let cluster = bootstrap.cluster;
            let why =
                format!("these nodes belong to cluster {cluster}: a restore needs nodes with empty folders");
            return Err(Refusal::Invalid(why).into());
        };
        Ok((nodes.bootstrap(bootstrap).await?, restored))
    }

    /// Has a cluster that a restore has closed serve clients again. It archives nothing, and the restored one goes on too. Every
    /// node that the client names must be running and closed, or reopened already. The others hear of it from those.
    pub async fn reopen(&self) -> Result<(), Error> {
        for node in self.client.seeds() {
            self.only(node).call(Request::Reopen).await?;
        }
        Ok(())
    }

    /// After a restore or a backup, lets the groups that have no commits in `stream` begin where they choose. Until then Kafka's wait,
    /// and native ones begin only at the earliest record, since their commits may have been lost.
    pub async fn admit_groups(&self, stream: &str) -> Result<(), Error> {
        self.change(AdminChange::AdmitGroups(stream.into())).await.map(drop)
    }

    /// Lets a drill take records, from any client that reaches it.
    pub async fn allow_writes(&self) -> Result<(), Error> {
        self.change(AdminChange::AllowWrites).await.map(drop)
    }

    /// Has the first node that the client names read every object back, and waits for up to `patience` for that to end. It goes on
    /// afterwards, and a later call says how far it has got. A restore has read only the latest objects.
    pub async fn check_objects(&self, patience: std::time::Duration) -> Result<ObjectCheck, Error> {
        let node = self.only(self.client.seeds().first().ok_or(Error::Protocol)?);
        let (began, mut retries) = (tokio::time::Instant::now(), true);
        loop {
            match node.call(Request::CheckObjects { retries: std::mem::take(&mut retries) }).await? {
                Response::CheckObjects(check) if check.is_over || began.elapsed() >= patience => {
                    return Ok(check);
                }
                Response::CheckObjects(_) => tokio::time::sleep(tidelog_protocol::timing::RETRY).await,
                _ => return Err(Error::Protocol),
            }
        }
    }
}

impl Nodes {
    async fn of(admin: &Admin) -> Result<Self, Error> {
        let mut nodes = Vec::new();
        for node in admin.client.seeds().iter().map(|address| admin.only(address)) {
            let identity = node.identify().await?;
            nodes.push((node, identity));
        }
        Ok(Self(once_each(nodes)))
    }

    fn plan(&self) -> Result<Bootstrap, Refusal> {
        bootstrap_for(&self.0.iter().map(|(_, identity)| identity.clone()).collect::<Vec<_>>())
    }

    /// One that only tries the store.
    fn store_plan(&self, url: &str, bootstrap: &Bootstrap, restore: Option<RestoreOptions>) -> StorePlan {
        let nodes =
            self.0.iter().filter(|_| restore.is_some()).map(|(_, identity)| identity.into()).collect();
        StorePlan {
            url: url.into(),
            bootstrap: bootstrap.clone(),
            claim: false,
            restore,
            nodes,
            shares: Vec::new(),
        }
    }

    fn are_all_in_a_cluster(&self) -> bool {
        self.0.iter().all(|(_, identity)| identity.bootstrap.is_some())
    }

    fn first(&self) -> Result<Node, Error> {
        self.0.first().cloned().ok_or(Error::Protocol)
    }

    /// Has all the nodes at once make objects of the logs of one cut, which the first of them chooses.
    async fn replay_cut(&self, plan: &StorePlan) -> Result<Vec<ReplayedShare>, Error> {
        let (nonce, of) = (Nonce(fresh_random().random()), self.0.len() as u32);
        let first = CutShare { nonce, index: 0, of, catalogue: None };
        let CutProgress { catalogue, .. } =
            replay(self.first()?, (plan.clone(), first), |it| it.catalogue.is_some()).await?;
        let (mut replays, mut shares) = (JoinSet::new(), Vec::new());
        for (index, node) in (0..).zip(&self.0).filter(|_| catalogue.is_some()) {
            replays.spawn(replay(
                node.clone(),
                (plan.clone(), CutShare { index, catalogue, ..first }),
                |_| false,
            ));
        }
        while let Some(progress) = replays.join_next().await {
            shares.extend(progress.expect("no call panics")?.replayed);
        }
        Ok(shares)
    }

    /// Has every node try the store, and only then the first claim it. Every other must then see that claim.
    async fn claim(&self, plan: StorePlan) -> Result<Option<Restored>, Error> {
        try_on_all(&self.0, &plan).await.into_iter().try_for_each(|it| it.map(drop))?;
        let restored = prepare(self.first()?, StorePlan { claim: true, ..plan.clone() }).await?;
        // No other cluster may have the store now, so a node that would let one has not seen the claim.
        let cluster = ClusterId(!plan.bootstrap.cluster.0);
        let stranger =
            StorePlan { bootstrap: Bootstrap { cluster, restore_from: None, ..plan.bootstrap }, ..plan };
        let others = &self.0[1..];
        for ((_, identity), answer) in others.iter().zip(try_on_all(others, &stranger).await) {
            match answer {
                Err(Error::BadStore { .. }) => {}
                Err(error) => return Err(error),
                Ok(_) => {
                    let why =
                        "it does not see what another node wrote there: every node must see the same store";
                    let node = identity.member.address.clone();
                    return Err(Error::BadStore { node, url: stranger.url, why: why.into() });
                }
            }
        }
        Ok(restored)
    }

    async fn bootstrap(&self, bootstrap: Bootstrap) -> Result<Bootstrap, Error> {
        // A node that is not among the voters, such as a wiped bootstrap node, takes this as a call to join.
        for (node, _) in self.0.iter().filter(|(_, identity)| identity.bootstrap.is_none()) {
            node.call(Request::Bootstrap(bootstrap.clone())).await?;
        }
        Ok(bootstrap)
    }
}

/// Asks about a node's share until that is over, or `is_far_enough`.
async fn replay(
    (node, identity): Node,
    (plan, share): (StorePlan, CutShare),
    is_far_enough: fn(&CutProgress) -> bool,
) -> Result<CutProgress, Error> {
    loop {
        match node.call(Request::ReplayCut(plan.clone(), share)).await {
            Ok(Response::ReplayCut(it)) if it.is_over || is_far_enough(&it) => return Ok(it),
            Ok(Response::ReplayCut(_)) => tokio::time::sleep(tidelog_protocol::timing::POLL).await,
            Ok(_) => return Err(Error::Protocol),
            Err(error) => return Err(bad_store(error, &identity, &plan.url)),
        }
    }
}

/// Asks a node to claim the store, or only to try it.
async fn prepare((node, identity): Node, plan: StorePlan) -> Result<Option<Restored>, Error> {
    let url = plan.url.clone();
    match node.call(Request::PrepareStore(plan)).await {
        Ok(Response::PrepareStore(restored)) => Ok(restored),
        Ok(_) => Err(Error::Protocol),
        Err(error) => Err(bad_store(error, &identity, &url)),
    }
}

/// The answers are in the nodes' order.
async fn try_on_all(nodes: &[Node], plan: &StorePlan) -> Vec<Result<Option<Restored>, Error>> {
    let mut tries = JoinSet::new();
    for (place, node) in nodes.iter().enumerate() {
        let answer = prepare(node.clone(), plan.clone());
        tries.spawn(async move { (place, answer.await) });
    }
    let mut answers = tries.join_all().await;
    answers.sort_by_key(|(place, _)| *place);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

/// A node that is named twice, or by two names, counts once. It would take only one of two shares of a cut.
fn once_each<T>(mut nodes: Vec<(T, Identity)>) -> Vec<(T, Identity)> {
    let mut seen = std::collections::BTreeSet::new();
    nodes.retain(|(_, it)| seen.insert((it.member.id, it.member.address.clone())));
    nodes
}

/// Says which node has refused, if that is about the store.
fn bad_store(error: Error, node: &Identity, url: &str) -> Error {
    match error {
        Error::Refused(Refusal::Invalid(why)) => {
            Error::BadStore { node: node.member.address.clone(), url: url.into(), why }
        }
        error => error,
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Member, NodeId, Versions};

    use super::*;

    #[test]
    fn a_node_that_is_named_twice_counts_once() {
        let answer = |(name, id): (&'static str, u64)| {
            let member = Member { id: NodeId(id), address: format!("n{id}:1").as_str().into() };
            let versions = Versions::OF_THIS_BUILD;
            (name, Identity { member, zone: String::new(), bootstrap: None, versions, closed_by: None })
        };
        let named = [("b", 2), ("a", 1), ("a", 1), ("c", 3), ("alias of b", 2)].map(answer);
        let names = Vec::from_iter(once_each(named.into()).into_iter().map(|(name, _)| name));
        assert_eq!(names, ["b", "a", "c"]);
    }
}
