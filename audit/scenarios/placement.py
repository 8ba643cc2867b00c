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


def _cut_off_a_zone(s, clients, seconds):
    zones = {node.address: n % 3 for n, node in enumerate(s.cluster.nodes)}

    def spread():
        return {len({zones[address] for address in each["replicas"]}) for each in open_partitions(s.cli)}

    def most_votes():
        return max(Counter(zones[address] for address in s.cluster.status()["metadata"]["voters"]).values())

    s.expect("M3", within(30, lambda: most_votes() <= 2), "no zone has a majority of the five voters", most_votes())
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
