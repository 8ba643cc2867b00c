"""Clients get round one node whose links are sick. The argument names the case."""

import json
import os
import sys
import threading
import time
from collections.abc import Callable

import tidelog
from confluent_kafka import Producer
from stalls_lib import Cluster, Node, cut, main, sh, wait_for


def longest_wait(write: Callable[[], None], seconds: int) -> float:
    """Writes again and again for so long. One that is not done by then has waited until then."""
    moments, end = [time.time()], time.time() + seconds

    def go_on() -> None:
        while time.time() < end:
            write()
            moments.append(time.time())

    threading.Thread(target=go_on, daemon=True).start()
    time.sleep(seconds)
    moments = [*moments, time.time()]
    return max(later - earlier for earlier, later in zip(moments, moments[1:]))


def native_writes(cluster: Cluster) -> Callable[[], None]:
    cluster.run("stream", "create", "s", "--partitions", 6)
    producer = tidelog.Client(cluster.seeds).producer("s")

    def write() -> None:
        for van in range(40):
            producer.send(f"van-{van}", os.urandom(2000))
        producer.flush()

    write()
    return write


def leader(cluster: Cluster) -> Node:
    return cluster.node_at(wait_for("a leader", lambda: cluster.partitions("s")[0]["leader"]))


def a_leader_loses_large_packets(nodes: int = 3, both_ways: bool = False) -> tuple[bool, str]:
    """As with a wrong MTU. It is a race, so it is played up to six times."""
    cluster = Cluster(nodes)
    write, waits = native_writes(cluster), []
    while len(waits) < 6 and max(waits, default=0) <= 5:
        cluster.await_health()
        sick = leader(cluster)
        others = [it.machine for it in cluster.nodes if it is not sick]
        for machine in others:
            machine.drop(f"ip saddr {sick.machine.ip} meta length gt 1400")
            if both_ways:
                sick.machine.drop(f"ip saddr {machine.ip} meta length gt 1400")
        waits.append(round(longest_wait(write, 20), 1))
        for node in cluster.nodes:
            node.machine.heal()
    return max(waits) > 5, f"each fault's longest wait, in seconds: {waits}"


def one_of_five_loses_large_packets_both_ways() -> tuple[bool, str]:
    return a_leader_loses_large_packets(5, both_ways=True)


class Librdkafka:
    """A cluster, and a producer that sends it 500 small records a second."""

    def __init__(self, is_idempotent: bool = False) -> None:
        self.cluster = Cluster(flags=["--kafka", "0.0.0.0:9092"])
        self.cluster.run("stream", "create", "s", "--slots", 12, "--partitions", 6)
        servers = ",".join(f"{it.machine.ip}:9092" for it in self.cluster.nodes)
        self.producer = Producer({"bootstrap.servers": servers, "enable.idempotence": is_idempotent, "log_level": 0})
        self.waits: list[float] = []
        self.send_for(3)

    def send_for(self, seconds: int) -> None:
        for number in range(500 * seconds):
            self.producer.produce("s", os.urandom(100), f"van-{number}", on_delivery=lambda _, it: self.waits.append(it.latency()))
            time.sleep(0.002)
            self.producer.poll(0)

    def send_beside(self, narrow: Node, seconds: int, is_outward: bool) -> None:
        """One direction of that node's traffic is narrowed to 300 kbit/s."""
        narrow.machine.shape("300kbit", "200ms", up=is_outward, down=not is_outward)
        self.send_for(seconds)
        narrow.machine.unshape()

    def verdict(self, limit: int) -> tuple[bool, str]:
        unanswered = self.producer.flush(60)
        return max(self.waits) > limit or unanswered > 0, f"a write waits {max(self.waits):.1f} s, and {unanswered} still do"


def librdkafka_leaves_a_narrow_node(is_outward: bool = False) -> tuple[bool, str]:
    """It has its defaults, so no idempotence."""
    client = Librdkafka()
    client.send_beside(leader(client.cluster), 25, is_outward)
    return client.verdict(10)


def librdkafka_leaves_a_node_that_can_hardly_send() -> tuple[bool, str]:
    return librdkafka_leaves_a_narrow_node(is_outward=True)


def idempotent_librdkafka_leaves_one_narrow_node_after_another() -> tuple[bool, str]:
    client = Librdkafka(is_idempotent=True)
    for node in client.cluster.nodes:
        client.send_beside(node, 12, is_outward=True)
        client.send_for(6)
    return client.verdict(5)


def idempotent_librdkafka_leaves_one_lossy_node_after_another() -> tuple[bool, str]:
    client, one_in_five = Librdkafka(is_idempotent=True), "numgen random mod 5 eq 0"
    for lossy in client.cluster.nodes:
        for node in client.cluster.nodes:
            node.machine.drop(one_in_five if node is lossy else f"ip saddr {lossy.machine.ip} {one_in_five}")
        client.send_for(12)
        for node in client.cluster.nodes:
            node.machine.heal()
        client.send_for(6)
    return client.verdict(5)


def librdkafka_doubles_nothing_at_a_node_that_loses_large_packets() -> tuple[bool, str]:
    """They are lost on their way in from its peers, so its clients' batches are stored, and the acks do not come."""
    cluster = Cluster(flags=["--kafka", "0.0.0.0:9092"])
    cluster.run("stream", "create", "s", "--slots", 12, "--partitions", 6)
    servers, sent = ",".join(f"{it.machine.ip}:9092" for it in cluster.nodes), 0
    for sick in cluster.nodes:
        producer = Producer({"bootstrap.servers": servers, "log_level": 0})
        for step in range(3000):
            if step == 400:
                sick.machine.drop(*(f"ip saddr {it.machine.ip} meta length gt 1400" for it in cluster.nodes if it is not sick))
            producer.produce("s", f"{sent} {os.urandom(50 if step % 20 else 1500).hex()}", f"van-{sent % 64}")
            sent += 1
            time.sleep(0.005)
        sick.machine.heal()
        producer.flush(60)
        time.sleep(4)
    lines = map(json.loads, cluster.run("consume", "s", "--until-end", "--json").splitlines())
    stored = [int(it["value"].split()[0]) for it in lines if "value" in it]
    is_right = sorted(stored, key=lambda it: it % 64) == sorted(range(sent), key=lambda it: it % 64)
    return not is_right, f"{sent} records were sent and {len(stored)} stored. Each once, and in order: {is_right}"


def new_readers_pass_a_cut_off_node() -> tuple[bool, str]:
    """Clients still reach it. Retention deletes the partition that is open in its map."""
    cluster = Cluster()
    cluster.run("stream", "create", "s", "--partitions", 1, "--retention", "5s")
    cluster.run("produce", "s", input="van-7 old\n")
    *sound, lonely = cluster.nodes
    for node in sound:
        cut(node.machine, lonely.machine)
    time.sleep(3)
    seeds = ",".join(it.address for it in sound)
    lineage = lambda: cluster.json("stream", "describe", "s", "--lineage", seeds=seeds)["partitions"]
    wait_for("the first partition's expiry", lambda: all(it["id"] != 1 for it in lineage()), 60)
    cluster.run("stream", "configure", "s", "--retention", "off", seeds=seeds)
    read = " ".join(cluster.argv("consume", "s", "--until-end"))
    failures = sh(f"for n in $(seq 30); do timeout 60 {read} || echo failed & done; wait").count("failed")
    return failures > 0, f"{failures} of 30 new readers fail"


main(globals()[sys.argv[1]])
