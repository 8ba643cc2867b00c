"""Nodes that fail together, because they share a machine or a zone."""

import time
from collections import Counter

from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

from .crashes import LONG_S, deal_out_zones

# A dead node's open partitions move after 12 s, and its sealed files after 32 s.
OPEN_MOVE_S, SEALED_MOVE_S = 15, 36


@scenario(nodes=6, machines=3)
def shared_machines(s):
    """One machine stays down until repair is due, and has nowhere right to go. Then another goes."""
    for machine, seconds in zip(s.random.sample(range(3), 2), (SEALED_MOVE_S, LONG_S)):
        nodes = s.cluster.nodes[machine::3]
        s.cluster.kill(*nodes, spared="all")
        time.sleep(seconds)
        s.cluster.start(*nodes)
        s.cluster.await_healthy()


def _zones(s):
    return {node.address: n % 3 for n, node in enumerate(s.cluster.nodes)}


def _voters(s):
    return s.cluster.status()["metadata"]["voters"]


def _votes_by_zone(s):
    return Counter(_zones(s)[address] for address in _voters(s))


def _no_zone_rules(s):
    votes = _votes_by_zone(s).values()
    return 2 * max(votes) < sum(votes)


def _cut_off_a_zone(s, clients, seconds):
    zones = _zones(s)

    def spread():
        return {len({zones[address] for address in each["replicas"]}) for each in open_partitions(s.cli)}

    s.expect("M3", within(30, lambda: _no_zone_rules(s)), "no zone has a majority of the voters", _voters(s))
    s.expect("M2", within(60, lambda: spread() == {3}), "a partition's replicas are in different zones", spread())
    nodes = s.cluster.nodes[zones[s.victim().address] :: 3]
    s.cluster.cut_off(nodes, clients)
    time.sleep(seconds)
    s.cluster.heal(*nodes)
    s.cluster.await_healthy()


@scenario(nodes=6, prepare=deal_out_zones)
def cut_off_zones(s):
    """First the clients still reach the zone, and then they do not."""
    _cut_off_a_zone(s, clients=False, seconds=OPEN_MOVE_S)
    _cut_off_a_zone(s, clients=True, seconds=LONG_S)


@scenario(nodes=24, partitions=range(50, 60), prepare=deal_out_zones)
def cut_off_zone_of_many(s):
    """A client has eight useless nodes to try, and a node that relays has many peers."""
    _cut_off_a_zone(s, clients=s.random.random() < 0.5, seconds=OPEN_MOVE_S)


@scenario(nodes=9, prepare=deal_out_zones)
def zone_lost_for_good(s):
    """It is one with two votes. They stay for longer than a lone node's would, until the operator gives it up."""
    lost = s.cluster.nodes[_votes_by_zone(s).most_common(1)[0][0] :: 3]
    s.cluster.kill(*lost, spared="all")
    time.sleep(OPEN_MOVE_S + 5)
    s.expect("M3", _no_zone_rules(s), "a zone that stays down gives no other a majority", _voters(s))
    for node in lost:
        s.cli.call("node", "drain", node.address, "--no-wait")
    has_no_vote = within(10, lambda: {node.address for node in lost}.isdisjoint(_voters(s)))
    s.expect("M4", has_no_vote, "once a lost zone is drained, its votes move", _voters(s))
    s.cluster.await_healthy("M4", limit_s=60)
