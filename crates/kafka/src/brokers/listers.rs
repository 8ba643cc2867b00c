//! Which broker lists the groups and the transactions.
//!
//! A client asks every broker and joins the lists, so exactly one must give any. Nodes can differ on which others they reach.
//! So the choice goes by the map alone, but for a node whose process has ended, which every node can see at once.

use futures_util::future::join_all;
use kafka_protocol::messages::BrokerId;
use tidelog_protocol::Address;
use tidelog_protocol::timing::RETRY;
use tokio::time::Instant;

use super::probes::Presence;
use super::{Broker, Cluster};
use crate::context::Context;

/// The cluster, for an answer that depends on who lists. A client would hold its question to a node that had ended until that
/// was back, and no longer the lister.
pub(crate) async fn cluster(cx: &Context) -> Cluster {
    let (mut brokers, since) = (cx.brokers().await, Instant::now());
    let check = async |it: &mut tidelog_protocol::Broker| {
        let presence = tokio::time::timeout(2 * RETRY, cx.session.probes.of(&it.node, since)).await;
        it.is_sound_in_map = presence != Ok(Presence::Ended);
    };
    join_all(Vec::from_iter(brokers.all.iter_mut().filter(|it| it.is_sound_in_map && !it.is_up).map(check)))
        .await;
    cx.view_of(brokers)
}

#[derive(Debug)]
pub(super) struct Listers {
    /// It has been there for longest, so a client that has not heard of a node's return or arrival still asks it.
    pub chosen: BrokerId,
    /// The same, among all but the client's first choice of an entry node.
    other: BrokerId,
    own: Option<BrokerId>,
}

impl Listers {
    /// `all` are in the order of the client's choice.
    pub fn new(all: &[tidelog_protocol::Broker], own: Option<&Address>) -> Self {
        let id = |it| Broker::from(it).id;
        let rank = |it| (id(it), it);
        let first_choice = all.iter().find(|it| it.is_sound_in_map).map(id);
        let mut ranked =
            Vec::from_iter(all.iter().filter(|it| it.is_sound_in_map || first_choice.is_none()).map(rank));
        ranked.sort_unstable_by_key(|(id, it)| (it.started_at, *id));
        let chosen = ranked.first().map(|it| it.0).unwrap_or_default();
        let other = ranked.iter().map(|it| it.0).find(|it| Some(*it) != first_choice).unwrap_or(chosen);
        Self { chosen, other, own: all.iter().find(|it| Some(&it.address) == own).map(id) }
    }

    /// For a client that has that node under two ids, and would ask it under both.
    pub fn pass_over_first_choice(&mut self) {
        self.chosen = self.other;
    }

    /// A node that is not in its map cannot tell.
    pub fn may_be_here(&self) -> bool {
        self.own.is_none_or(|own| own == self.chosen)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Brokers, ClusterId, StreamId};

    use super::super::{Cluster, Location};

    fn view(own: u64, cut: [u64; 2], is_kafkajs: bool) -> Cluster {
        view_without(None, own, cut, is_kafkajs)
    }

    /// That node is silent in the map, or seems to have ended.
    fn view_without(unsound: Option<u64>, own: u64, cut: [u64; 2], is_kafkajs: bool) -> Cluster {
        let address = |node| format!("host:{node}").as_str().into();
        let broker = |node| {
            let is_up = ![[own, node], [node, own]].contains(&cut);
            tidelog_protocol::Broker {
                address: address(node),
                node: address(node),
                zone: String::new(),
                is_usable: is_up,
                is_up,
                is_sound_in_map: Some(node) != unsound,
                started_at: node,
            }
        };
        let (own, all) = (Some(address(own)), (0..3).map(broker).collect());
        let brokers = Brokers {
            cluster: ClusterId(1),
            forebears: Vec::new(),
            last_stream: StreamId(0),
            own,
            reaches_most_voters: true,
            all,
        };
        let mut cluster = Cluster::new(brokers, [10, 0, 0, 1].into(), "admin", Location::default());
        if is_kafkajs {
            cluster.lead_under_one_id();
        }
        cluster
    }

    /// See docs/known-issues.md#a-kafka-client-could-be
    #[test]
    #[should_panic(expected = "no broker lists")]
    fn known_issue_a_client_that_knows_only_the_others_asks_no_lister_once_the_oldest_node_is_sound_again() {
        let shown = view_without(Some(0), 1, [0, 1], false).brokers;
        assert!(
            shown.iter().any(|it| view(it.port as u64, [9, 9], false).may_be_lister()),
            "no broker lists"
        );
    }

    #[test]
    #[should_panic(expected = "its leader is left out")]
    fn known_issue_a_monitors_leader_is_not_forwarded_to_the_last_node() {
        let mut alone = view(0, [0, 1], false);
        alone.brokers.retain(|it| it.port == 0);
        assert!(!super::super::forwarding::forwarded(&alone).is_empty(), "its leader is left out");
    }

    #[test]
    fn whichever_link_is_cut_every_node_shows_one_node_that_lists() {
        for (cut, is_kafkajs) in [[0, 1], [0, 2], [1, 2]].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            for asked in 0..3 {
                let mut shown = view(asked, cut, is_kafkajs);
                shown.show_lister();
                let is_shown = |node: &u64| shown.brokers.iter().any(|it| it.port as u64 == *node);
                let listers = (0..3).filter(is_shown).filter(|it| view(*it, cut, is_kafkajs).may_be_lister());
                assert_eq!(listers.count(), 1, "{cut:?} through {asked}");
            }
        }
    }
}
