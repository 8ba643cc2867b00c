"""Nodes that work, but badly: short of processor time, disk or network."""

import time

from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

from .crashes import LONG_S

# No time is promised. The documents report 3 to 5 s.
RELIEVED_WITHIN_S = 30


def _ids(s, stream):
    return [each["id"] for each in open_partitions(s.cli, stream)]


def _expect_relief(s, fault):
    """Nobody reshards `still` by hand, so whatever leaves the node there was moved by the cluster."""
    s.cli.call("stream", "create", "still", "--partitions", 5)
    node = s.victim()

    def is_relieved():
        partitions = open_partitions(s.cli, "still")
        return partitions and not any(node.address in each["replicas"] for each in partitions)

    assert not is_relieved()
    with fault(node):
        time.sleep(LONG_S)
        s.expect("W1", within(RELIEVED_WITHIN_S, is_relieved), "a slow node loses its partitions", node.address)
    s.cluster.await_healthy()


@scenario()
def one_slow_disk(s):
    _expect_relief(s, lambda node: s.cluster.slow_syncs(node, delay_ms=200))


@scenario()
def one_starved_node(s):
    """It is never silent for long enough to pass for dead."""
    _expect_relief(s, lambda node: s.cluster.starved(node, runs_s=0.005, waits_s=0.3))


@scenario()
def one_thin_link(s):
    """No move is asked for: with its load gone, such a node is quick again."""
    for kbit_s in (1000, 100):
        with s.cluster.thin_link(s.victim(), kbit_s):
            time.sleep(10)
        s.cluster.await_healthy()


@scenario()
def all_disks_slow(s):
    s.cli.call("stream", "create", "still", "--partitions", 5)
    before = _ids(s, "still")
    with s.cluster.slow_syncs(*s.cluster.nodes, delay_ms=300):
        s.cluster.note("slow, but no majority is in doubt", spared="all")
        time.sleep(20)
    s.expect("W2", _ids(s, "still") == before, "if every disk is slow, nothing moves", (before, _ids(s, "still")))


@scenario()
def all_starved(s):
    """No time limit runs until it is over. Meanwhile one node is killed, and has to start while starved."""
    with s.cluster.starved(*s.cluster.nodes, runs_s=0.005, waits_s=0.4):
        is_overloaded = within(20, lambda: any(node.metric("tidelog_overloaded") for node in s.running()))
        s.expect("W3", is_overloaded, "a node says that it is short of processor time")
        time.sleep(LONG_S)
        node = s.random.choice(s.cluster.nodes)
        s.cluster.kill(node)
        s.cluster.note("it returns to a starved machine", impaired=[node])
        s.cluster.launch(node)
        time.sleep(LONG_S)
    time.sleep(LONG_S)
