//! The first frame on every connection.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Draft, NodeId, OtherDraft, Versions, codec};

const MAGIC: [u8; 4] = *b"TIDE";
/// The version of the protocol. It changes only if the builds on either side cannot talk at all: anything less is a matter
/// for the [cluster version](crate::Version).
pub const VERSION: u16 = 4;
/// How long a node waits for a new connection to say what it is.
pub const GREETING_TIME: Duration = Duration::from_secs(10);
/// The [goodbye](super::NodeFrame::Goodbye) of a node that has all the clients that it can serve.
pub const NO_ROOM: &str = "this node has no room for more clients";

/// Who has dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A producer, reader or tool.
    Client,
    /// Another node, which goes on to introduce itself.
    Node,
    /// A node that waits for the voters before it migrates its folder. It is answered with a [`Presence`], and hung up on.
    WaitingNode(Presence),
}

/// Which build a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// Who it is.
    pub node: NodeId,
    /// Its cluster, if it has joined one.
    pub cluster: Option<ClusterId>,
    /// What its build speaks.
    pub build: Versions,
    /// Whether it has yet to migrate its folder.
    pub is_waiting: bool,
}

/// The first frame from the side that dials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Greeting {
    magic: [u8; 4],
    version: u16,
    draft: Draft,
    role: Role,
}

/// Why a connection is turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadGreeting {
    /// Some other protocol.
    #[error("this port speaks the tidelog protocol")]
    Foreign,
    /// A client or a node of a build from before cluster version 6, which speaks this version of the protocol.
    #[error(
        "this program is too old for the cluster, which has been upgraded. Install the cluster's release of tidelog, or \
         build with its client library"
    )]
    OldBuild(Role, u16),
    /// Our protocol, in a version that we do not know.
    #[error("protocol version {0} is unknown here: this node speaks version {VERSION}")]
    Version(u16),
    /// A build of another draft.
    #[error("this node refuses the program that has dialled it: {0}")]
    Draft(#[from] OtherDraft),
}

impl BadGreeting {
    /// Whether a node that says this in its goodbye runs an older build. A later one would deny the greeting instead.
    pub fn is_said_by_an_older_node(goodbye: &str) -> bool {
        goodbye.starts_with(&format!("protocol version {VERSION} is unknown here"))
    }
}

impl From<Role> for Greeting {
    fn from(role: Role) -> Self {
        Self { magic: MAGIC, version: VERSION, draft: Draft::OF_THIS_BUILD, role }
    }
}

impl Greeting {
    /// Checks a connection's first frame, and says who sent it.
    pub fn accept(mut body: &[u8]) -> Result<Role, BadGreeting> {
        match codec::take(&mut body) {
            Ok((MAGIC, VERSION)) => {
                codec::take::<Draft>(&mut body).map_err(|_| BadGreeting::Foreign)?.check()?;
                codec::decode(body).map_err(|_| BadGreeting::Foreign)
            }
            Ok((MAGIC, old @ ..VERSION)) => {
                Err(codec::decode(body).map_or(BadGreeting::Foreign, |role| BadGreeting::OldBuild(role, old)))
            }
            Ok((MAGIC, version)) => Err(BadGreeting::Version(version)),
            _ => Err(BadGreeting::Foreign),
        }
    }
}

#[test]
fn a_build_of_another_draft_is_refused() {
    for role in [Role::Client, Role::Node] {
        let (ours, draft) = (Greeting::from(role), Draft(Draft::OF_THIS_BUILD.0 + 1));
        assert_eq!(Greeting::accept(&codec::encode(&ours)), Ok(role));
        assert_eq!(
            Greeting::accept(&codec::encode(&Greeting { draft, ..ours })),
            Err(OtherDraft(draft).into())
        );
    }
}
