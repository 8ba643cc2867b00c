//! Making a cluster of running nodes: an empty one, or one that takes over what an object store has.
//!
//! Each of these may be done again. That changes nothing, but finishes the job if it was cut short.

use tidelog_protocol::wire::{
    AdminChange, Bootstrap, Identity, Refusal, Request, Response, Restored, StorePlan,
};

use crate::machine::bootstrap_for;
use crate::{Admin, Error};

/// The nodes that the client names, each with an administrator of its own.
struct Nodes(Vec<(Admin, Identity)>);

impl Admin {
    /// Makes a cluster of the nodes that the client names, all of which must be running.
    pub async fn init(&self) -> Result<Bootstrap, Error> {
        let nodes = Nodes::of(self).await?;
        nodes.bootstrap(nodes.plan()?).await
    }

    /// The same, for a cluster that archives to the object store at `url`. If the store will not do, nothing is
    /// changed. A cluster that has none yet begins to use it.
    pub async fn init_with_store(&self, url: &str) -> Result<Bootstrap, Error> {
        let nodes = Nodes::of(self).await?;
        let bootstrap = nodes.plan()?;
        let has_store = nodes.are_all_in_a_cluster() && self.status().await?.store.is_some();
        if !has_store {
            nodes.claim(url, &bootstrap).await?;
        }
        let bootstrap = nodes.bootstrap(bootstrap).await?;
        self.change(AdminChange::UseStore(url.into())).await?;
        Ok(bootstrap)
    }

    /// Makes a new cluster of empty nodes, with the streams, history, credentials and groups that the object store
    /// at `url` has. The cluster that wrote them can then change nothing there. It says what was lost, unless an
    /// earlier call had got that far.
    pub async fn restore(&self, url: &str) -> Result<(Bootstrap, Option<Restored>), Error> {
        let nodes = Nodes::of(self).await?;
        let (mut bootstrap, mut restored) = (nodes.plan()?, None);
        if nodes.0.iter().all(|(_, identity)| identity.bootstrap.is_none()) {
            bootstrap.restore_from = Some(url.into());
            restored = nodes.claim(url, &bootstrap).await?;
        } else if bootstrap.restore_from.as_deref() != Some(url) {
            let cluster = bootstrap.cluster;
            let why =
                format!("these nodes belong to cluster {cluster}: a restore needs nodes with empty folders");
            return Err(Refusal::Invalid(why).into());
        }
        Ok((nodes.bootstrap(bootstrap).await?, restored))
    }
}

impl Nodes {
    async fn of(admin: &Admin) -> Result<Self, Error> {
        let mut nodes = Vec::new();
        for node in admin.client.seeds().iter().map(|address| admin.only(address)) {
            let identity = node.identify().await?;
            nodes.push((node, identity));
        }
        Ok(Self(nodes))
    }

    fn plan(&self) -> Result<Bootstrap, Refusal> {
        bootstrap_for(&self.0.iter().map(|(_, identity)| identity.clone()).collect::<Vec<_>>())
    }

    fn are_all_in_a_cluster(&self) -> bool {
        self.0.iter().all(|(_, identity)| identity.bootstrap.is_some())
    }

    /// Has every node try the store, and only then the first claim it.
    async fn claim(&self, url: &str, bootstrap: &Bootstrap) -> Result<Option<Restored>, Error> {
        let mut restored = None;
        let checks = self.0.iter().map(|node| (node, false));
        for ((node, identity), claim) in checks.chain(self.0.first().map(|node| (node, true))) {
            let plan = StorePlan { url: url.into(), bootstrap: bootstrap.clone(), claim };
            restored = match node.call(Request::PrepareStore(plan)).await {
                Ok(Response::PrepareStore(restored)) => restored,
                Ok(_) => return Err(Error::Protocol),
                Err(Error::Refused(Refusal::Invalid(why))) => {
                    return Err(Error::BadStore {
                        node: identity.member.address.clone(),
                        url: url.into(),
                        why,
                    });
                }
                Err(error) => return Err(error),
            };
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
