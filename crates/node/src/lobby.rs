//! Where a node waits, with its folder untouched, before it migrates from an older build.
//!
//! Old and new builds cannot talk, and an old build refuses a folder that a new one has opened. An operator who restarts nodes one
//! at a time must be able to go back. So the folder is opened only once most metadata voters run the new build.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::{CONNECT_TIMEOUT, HEARTBEAT, IDLE_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{BadGreeting, Bootstrap, Greeting, NodeFrame, Presence, Role};
use tidelog_protocol::{Address, Instant, Member, NodeId, Now, codec, frame};
use tidelog_storage::{Disk, OpenError, Preview};

use crate::Config;
use crate::bootstrap::BOOTSTRAP_NOTE;
use crate::map_copy::MapCopy;

/// Asks the voters and the seeds which build they run, until it [is over](Self::is_over).
pub struct Lobby {
    me: Presence,
    voters: Vec<Member>,
    addresses: BTreeSet<Address>,
    dials: BTreeMap<ConnId, (Address, Instant)>,
    /// When each voter was last known to run no older build. It may go back, so only recent word counts.
    heard_at: BTreeMap<NodeId, Instant>,
    is_over: bool,
    dial_at: Instant,
    remind_at: Instant,
}

impl Lobby {
    /// There is one only if `disk` is a cluster member's folder, and must be migrated. This blocks.
    pub fn of(config: &Config, disk: Arc<dyn Disk>) -> Result<Option<Self>, OpenError> {
        let Some(preview) = Preview::unless_current(disk, config.storage)? else { return Ok(None) };
        let map = preview.map.map(|log| MapCopy::of_log(log, u64::MAX).map().clone()).unwrap_or_default();
        let noted = preview.notes.get(BOOTSTRAP_NOTE).and_then(|it| codec::decode::<Bootstrap>(it).ok());
        let Some(bootstrap) = noted.or_else(|| map.bootstrap().cloned()) else { return Ok(None) };
        let voters = match map.voters() {
            [] => bootstrap.voters,
            voters => voters.iter().filter_map(|it| map.member(*it).cloned()).collect(),
        };
        let build = config.storage.versions;
        Ok(build.must_migrate(map.version().max(bootstrap.version)).then(|| Self {
            me: Presence { node: preview.node, cluster: Some(bootstrap.cluster), build, is_waiting: true },
            addresses: voters.iter().map(|it| &it.address).chain(&config.seeds).cloned().collect(),
            voters,
            dials: BTreeMap::new(),
            heard_at: BTreeMap::new(),
            is_over: false,
            dial_at: Instant(0),
            remind_at: Instant(0),
        }))
    }

    /// Whether the node may be started. After a turn in which that holds, none of its dials is left open.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    fn absent_voters(&self, now: Instant) -> impl Iterator<Item = &Member> {
        let is_present = move |id| {
            id == self.me.node || self.heard_at.get(&id).is_some_and(|at| now - *at < REQUEST_TIMEOUT)
        };
        self.voters.iter().filter(move |it| !is_present(it.id))
    }

    fn explanation(&self, now: Instant) -> String {
        let absent = Vec::from_iter(self.absent_voters(now).map(|it| it.address.as_str())).join(", ");
        format!(
            "this node's folder is from an older build, and is left as it is until most metadata voters run this one. Stop all \
             nodes, and start them with this build: it has not heard from {absent}. If those are gone for good, salvage \
             the folders and restore: see `tidelog salvage --help`"
        )
    }

    /// It has come from the `dialled` address, or else its sender has called.
    fn on_presence(&mut self, now: Instant, theirs: Presence, dialled: Option<&Address>) {
        if theirs.build.newest < self.me.build.oldest {
            return;
        }
        // That node has seen most voters, whom this folder's map may be too old to name.
        self.is_over |= theirs.cluster == self.me.cluster && !theirs.is_waiting;
        // A voter whose disk has been replaced has another id.
        let voters = self.voters.iter().filter(|it| it.id == theirs.node || Some(&it.address) == dialled);
        self.heard_at.extend(voters.min_by_key(|it| it.id != theirs.node).map(|it| (it.id, now)));
    }
}

impl Endpoint for Lobby {
    fn on_frame(&mut self, Now { instant: now, .. }: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        if let Some((address, _)) = self.dials.remove(&conn) {
            codec::decode(body).into_iter().for_each(|theirs| self.on_presence(now, theirs, Some(&address)));
            return net.close(conn);
        }
        match Greeting::accept(body) {
            Ok(Role::WaitingNode(theirs)) => {
                self.on_presence(now, theirs, None);
                net.send(conn, &self.me);
            }
            Ok(Role::Node) | Err(BadGreeting::OldBuild(Role::Node, _)) => {}
            // An old client goes on to the other nodes, which may still serve it.
            Ok(Role::Client) | Err(BadGreeting::OldBuild(..)) => {
                net.send(conn, &NodeFrame::Goodbye(self.explanation(now)))
            }
            Err(why) => net.send(conn, &NodeFrame::Goodbye(why.to_string())),
        }
        net.close(conn);
    }

    fn on_closed(&mut self, _: Now, conn: ConnId, _: &mut dyn Network) {
        self.dials.remove(&conn);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        self.is_over |= 2 * self.absent_voters(now).count() < self.voters.len();
        let futile = self.dials.extract_if(.., |_, (_, at)| self.is_over || now - *at >= CONNECT_TIMEOUT);
        futile.for_each(|(conn, _)| net.close(conn));
        if self.is_over {
            return now;
        }
        if now >= self.remind_at {
            self.remind_at = now + IDLE_TIMEOUT;
            tracing::warn!("{}", self.explanation(now));
        }
        if now >= self.dial_at {
            self.dial_at = now + HEARTBEAT;
            for address in &self.addresses {
                if self.dials.values().all(|(dialled, _)| dialled != address) {
                    let conn = net.dial(address);
                    net.send(conn, &Greeting::from(Role::WaitingNode(self.me)));
                    self.dials.insert(conn, (address.clone(), now));
                }
            }
        }
        self.dial_at
    }

    fn frame_limit(&self, _: ConnId) -> usize {
        frame::MAX_GREETING_BYTES
    }
}
