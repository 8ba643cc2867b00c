//! A running node's part in a migration from an older build. Before it runs, it has waited in the [`Lobby`](crate::Lobby).

use tidelog_protocol::LogId;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{BadGreeting, NodeFrame, Presence, Role, WaitingGroup};

use super::Node;

pub(super) const MIGRATING: &str =
    "this node is migrating from an older build, and waits for the metadata group: see `tidelog status`";

impl Node {
    /// Whether its map is an older build's, and has yet to be migrated. It then serves only an operator who asks why, or gives nodes up.
    pub fn is_migrating(&self) -> bool {
        self.cx.version.build.must_migrate(self.map().version())
    }

    /// Without most voters it cannot migrate, and no seal can be forced. So then it names those, and asks for no seal.
    pub(super) fn add_wait_of_a_migration(&self, groups: &mut Vec<WaitingGroup>) {
        let Some(own) = self.wait_of_a_migration() else { return };
        let given_up = &self.cx.suspicion.misgivings.given_up;
        groups.retain(|group| !group.silent.iter().all(|it| given_up.contains(&it.id)));
        groups.iter_mut().for_each(|group| group.to_seal = None);
        groups.push(own);
    }

    /// The voters without which it cannot migrate.
    fn wait_of_a_migration(&self) -> Option<WaitingGroup> {
        let health = self.cx.peers.health();
        let silent = self.map().voters().iter().filter(|it| !health.is_reachable(**it));
        (self.is_migrating() && !health.reaches_most_voters()).then(|| WaitingGroup {
            log: LogId::Metadata,
            to_seal: None,
            silent: silent.map(|voter| self.member(*voter)).collect(),
            cut_short: Vec::new(),
            last_index: u64::MAX,
        })
    }

    /// Whether it is the one to read [the topics that need it](tidelog_control::Map::topics_to_read).
    pub fn reads_old_topics(&self) -> bool {
        self.metadata.is_in_office() && !self.is_migrating()
    }

    pub(super) fn answer_waiting_node(&mut self, conn: ConnId, net: &mut dyn Network) {
        let cluster = self.cx.peers.transport().bootstrap.as_ref().map(|it| it.cluster);
        net.send(
            conn,
            &Presence { node: self.cx.me, cluster, build: self.cx.version.build, is_waiting: false },
        );
        net.close(conn);
    }

    /// Says why, in the one form that makes such a build stop and tell its user. It would take anything else for a reason to dial again.
    pub(super) fn refuse_old_build(
        &mut self,
        conn: ConnId,
        role: Role,
        protocol: u16,
        net: &mut dyn Network,
    ) {
        if role == Role::Client {
            net.send(conn, &NodeFrame::Denied(BadGreeting::OldBuild(role, protocol).to_string()));
        } else {
            // A hello as those builds encode it. One of the same cluster exits on reading the version.
            let ours = self.cx.peers.transport().hello(None);
            let (to, watermark, map_index, is_checking_identity) = (None::<()>, None::<()>, 0_u64, true);
            let rest = (to, watermark, map_index, is_checking_identity);
            let (hello, main_channel) = ((ours.version, ours.member, ours.boot, ours.bootstrap, rest), 0_u8);
            match protocol {
                ..=2 => net.send(conn, &hello),
                _ => net.send(conn, &(hello, main_channel)),
            }
        }
        net.close(conn);
    }
}
