"""Faults among a crowd of clients, some of them stuck or slow."""

import signal
import time

from harness import disks
from harness.crowd import Crowd
from harness.stage import scenario
from harness.traffic import drain

from .crashes import LONG_S, storm


def _amid_a_crowd(s, faults):
    crowd = Crowd(s.cli, s.random.random())
    freezing = s.record.background(_freeze_a_producer, s)
    time.sleep(5)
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


@scenario(nodes=3, node_flags=("--memory", "128MiB"), secured=True)
def secured_crowd(s):
    """With TLS, and with little memory to hold what stuck readers do not take."""
    cluster = s.cluster

    def cut_from_peers(node):
        cluster.cut(node, clients=False)

    def wipe(node):
        cluster.kill(node)
        disks.wipe(node.dir)

    _amid_a_crowd(s, [(cut_from_peers, cluster.heal), (cluster.terminate, cluster.start), (wipe, cluster.start)])
