//! What other threads may ask of the node's loop.

use tidelog_node::Node;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Credential, CredentialId};
use tokio::sync::oneshot;

use crate::mailbox::Mailbox;
use crate::node_loop::{Command, NodeLoop};

/// Lets HTTP routes look at the running node.
#[derive(Clone, Debug)]
pub(crate) struct NodeHandle(pub(crate) Mailbox<Command>);

impl NodeHandle {
    /// Runs `look` on the node's loop, which does nothing else meanwhile, so keep it short. `None` if
    /// the loop does not answer in a few seconds.
    pub async fn look<T: Send + 'static>(&self, look: impl FnOnce(&Node) -> T + Send + 'static) -> Option<T> {
        self.look_at_loop(|node_loop| look(node_loop.node())).await
    }

    /// A credential, valid or revoked, if the node can say which.
    pub async fn credential(&self, id: CredentialId) -> Option<Credential> {
        self.look_at_loop(move |it| it.gate.credential(id)).await?
    }

    pub(crate) async fn look_at_loop<T: Send + 'static>(
        &self,
        look: impl FnOnce(&NodeLoop) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.0.post(Command::Look(Box::new(move |node_loop| drop(reply.send(look(node_loop))))));
        // A loop that takes longer is still opening its folder, or is stuck.
        tokio::time::timeout(RECENT, answer).await.ok()?.ok()
    }
}
