"""Faults among a crowd of clients, some of them stuck or slow."""

import random
import signal
import threading
import time

from harness import disks
from harness.crowd import Crowd, surge
from harness.record import within
from harness.stage import scenario
from harness.traffic import drain

from .crashes import LONG_S, storm


def _intervals(s):
    return [node.metric("tidelog_batch_interval_seconds") for node in s.running()]


def _expect_batching(s):
    s.expect("C3", within(30, lambda: any(_intervals(s))), "a node with a crowd serves it in batches")


def _amid_a_crowd(s, faults):
    crowd = Crowd(s.cli, s.random.random())
    freezing = s.record.background(_freeze_a_producer, s)
    time.sleep(5)
    _expect_batching(s)
    for strike, undo in faults:
        node = s.victim()
        strike(node)
        time.sleep(LONG_S)
        undo(node)
        s.cluster.await_healthy()
    freezing.join()
    crowd.disperse()


def _freeze_a_producer(s):
    """It is stopped with large values on their way. They go to another stream, where no time limit runs."""
    assert s.cli.call("stream", "create", "frozen").code == 0
    producer, sent = s.cli.spawn("bystander", "produce", "frozen"), []
    for seconds in (0.5, 3, 12):
        time.sleep(2)
        values = [f"{len(sent) + n} " + "x" * 900_000 for n in range(3)]
        sent += values
        producer.send([{"key": "van-7", "value": value} for value in values])
        producer.signal(signal.SIGSTOP)
        time.sleep(seconds)
        producer.signal(signal.SIGCONT)
    drain(s.record, producer)
    stored = [line["value"] for line in s.cli.call("consume", "frozen", "--until-end").objects if "value" in line]
    s.expect(
        "C2",
        stored == sent,
        "a frozen producer's records are stored once, in order",
        [each[:2] for each in stored],
    )


@scenario(nodes=3)
def crowd(s):
    cluster = s.cluster
    _amid_a_crowd(s, [(cluster.kill, cluster.start), (cluster.pause, cluster.resume), (cluster.cut, cluster.heal)])


@scenario(nodes=3)
def crowd_in_a_storm(s):
    crowd = Crowd(s.cli, s.random.random())
    time.sleep(3)
    storm(s)
    crowd.disperse()


@scenario(nodes=3, memory_mib=128, secured=True)
def secured_crowd(s):
    """With TLS, and with little memory to hold what stuck readers do not take."""
    cluster = s.cluster

    def cut_from_peers(node):
        cluster.cut(node, clients=False)

    def wipe(node):
        cluster.kill(node)
        disks.wipe(node.dir)

    _amid_a_crowd(s, [(cut_from_peers, cluster.heal), (cluster.terminate, cluster.start), (wipe, cluster.start)])


@scenario(nodes=20, partitions=range(30, 40))
def crowd_through_relays(s):
    """From 16 nodes on, a write may pass through a third node on its way, and that may be the one that fails."""
    cluster, stop = s.cluster, threading.Event()
    crowd = s.record.background(surge, s.cli, random.Random(s.random.random()), 60, stop)
    for strike, undo in ((cluster.kill, cluster.start), (cluster.pause, cluster.resume), (cluster.cut, cluster.heal)):
        node = s.victim()
        strike(node)
        time.sleep(LONG_S)
        undo(node)
        cluster.await_healthy()
    storm(s)
    stop.set()
    crowd.join()


def _deal_out_intervals(s):
    for node, interval in zip(s.cluster.nodes, ("16ms", "70ms", "200ms")):
        node.flags = ["--batch-interval", interval]


@scenario(nodes=3, prepare=_deal_out_intervals, secured=True)
def crowd_comes_and_goes(s):
    """Nodes keep starting and ceasing to batch. Their intervals are long and out of step, so that faults find writes held."""
    cluster, stop = s.cluster, threading.Event()
    crowd = s.record.background(surge, s.cli, random.Random(s.random.random()), 120, stop)
    _expect_batching(s)
    for strike, undo in (
        (cluster.terminate, cluster.start),
        (cluster.pause, cluster.resume),
        (cluster.kill, cluster.start),
    ):
        time.sleep(2)
        node = s.victim()
        strike(node)
        time.sleep(LONG_S)
        undo(node)
        cluster.await_healthy()
    stop.set()
    crowd.join()
    s.expect("C3", within(30, lambda: not any(_intervals(s))), "with few clients there are no rounds", _intervals(s))
