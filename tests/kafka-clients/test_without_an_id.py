"""librdkafka on its defaults, when it is the node that makes it retry or dial again."""

import contextlib
import logging
import re
import socket
import struct
import time
from pathlib import Path

import pytest
from by_hand import Connection, batch
from confluent_kafka import KafkaException, Producer
from nodes import Nodes
from programs import Site, read, wait_for
from test_answers import values
from test_failover import is_open, paused


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    nodes = Nodes(tmp_path_factory.mktemp("nodes"))
    nodes.node_flags = ["--memory", "256MiB"]
    with nodes, Site(nodes, tmp_path) as site:
        yield site


class Writer(logging.Handler):
    """It numbers each slot's records, and keeps its log."""

    def __init__(self, settings, topic, slots):
        super().__init__()
        logger = logging.Logger("librdkafka")
        logger.addHandler(self)
        self.producer = Producer({"debug": "broker", "logger": logger} | settings)
        self.topic, self.slots, self.count, self.lines, self.acks = topic, slots, 0, [], []

    def emit(self, record):
        self.lines.append(record.getMessage())

    def write(self, seconds, padding=0):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for slot in self.slots:
                value = f"{slot} {self.count}"
                note = lambda error, it, value=value: self.acks.append((error, value, it.offset()))  # noqa: E731
                self.producer.produce(self.topic, value + " " * padding, partition=slot, on_delivery=note)
            self.count += 1
            time.sleep(0.02)
            self.producer.poll(0)

    def leaders(self):
        found = self.producer.list_topics(self.topic, 60)
        leaders = [it.leader for _, it in sorted(found.topics[self.topic].partitions.items())]
        return [f"{found.brokers[it].host}:{found.brokers[it].port}" for it in leaders]

    def check(self, site):
        assert self.producer.flush(120) == 0
        lines = site.nodes.json("consume", self.topic, "--until-end")
        stored = [it["value"].strip() for it in lines if "value" in it]
        for slot in self.slots:
            right = [f"{slot} {n}" for n in range(self.count)]
            assert [it for it in stored if it.startswith(f"{slot} ")] == right
        assert not any(error for error, _, _ in self.acks)
        assert all(offset in (None, int(value.split()[1])) for _, value, offset in self.acks)

    def said(self, pattern):
        self.producer.poll(0)
        return sum(bool(re.search(pattern, it)) for it in self.lines)

    def handles(self, address):
        """How many it has made for that broker. Each begins with the shortest pause before a dial."""
        return self.said(f"{address}/\\d+: Added new broker")


@pytest.mark.parametrize("padding", [0, 100_000], ids=["timeouts", "refusals"])
def test_a_partition_that_is_stuck_doubles_and_reorders_nothing(site, padding):
    """With large records the node has no room for all that waits."""
    topic = site.create("stuck", 3, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = next(it for it in site.nodes.nodes if it["listen"] == partition["leader"])
    others = ",".join(it["kafka"] for it in site.nodes.nodes if it is not holder)
    writer = Writer({"bootstrap.servers": others}, topic, [])
    writer.slots = [next(slot for slot, it in enumerate(writer.leaders()) if it != holder["kafka"])]
    writer.write(1)
    with paused(holder):
        writer.write(8, padding)
        writer.write(12)
    writer.write(2)
    writer.check(site)


def test_a_partition_that_is_stuck_doubles_and_reorders_nothing_of_franz_go(site):
    """Its own node must stay well, and so needs a peer: one that is alone hangs up."""

    def holder_of(topic):
        (partition,) = site.nodes.led_partitions(topic)
        return next(it for it in site.nodes.nodes if it["listen"] == partition["leader"])

    topics = (site.create(f"stuck-{n}", 1, "--replicas", 1) for n in range(40))
    as_franz = site.settings() | {"client.id": "kgo"}
    topic = next(it for it in topics if Writer(as_franz, it, []).leaders() != [holder_of(it)["kafka"]])
    holder = holder_of(topic)
    others = ",".join(it["kafka"] for it in site.nodes.nodes if it is not holder)
    writer = site.client(
        "franz", "write", topic, {"enable.idempotence": "false", "bootstrap.servers": others}
    )
    writer.send(["van 0"])
    read(writer, 1)
    with paused(holder):
        for n in range(1, 100):
            writer.send([f"van {n}"])
            time.sleep(0.2)
    acks = writer.finish().records()
    assert values(site, topic) == [it.value for it in acks] == [str(n) for n in range(100)]
    assert all(it.offset in (-1, int(it.value)) for it in acks)


def test_franz_go_keeps_its_order_through_a_timeout(site):
    topic = site.create("timed-out", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    connection, first = Connection(site.nodes, (holder + 1) % 3).name_library("kgo"), batch("first")
    with paused(site.nodes.nodes[holder]):
        assert connection.produce(topic, first)[0] != 0
    for each in (batch("second"), first):
        wait_for(lambda each=each: connection.produce(topic, each)[0] == 0, lambda: "no write is taken")
    assert values(site, topic) == ["first", "second"]


def test_its_pause_before_a_dial_does_not_outlast_a_node_that_has_ended(site):
    writer = Writer(site.settings(), site.create("restarted", 3), range(3))
    address = site.nodes.nodes[0]["kafka"]
    writer.write(1)
    assert writer.producer.flush(60) == 0 and writer.handles(address) == 1
    site.nodes.kill(0)
    wait_for(lambda: not is_open(address), lambda: "it is still running")
    writer.write(3)
    assert writer.producer.flush(60) == 0
    site.nodes.up()
    wait_for(lambda: address in writer.leaders(), lambda: "it leads nothing")
    writer.write(1)
    assert writer.handles(address) == 2


def test_its_pause_before_a_dial_is_ended_after_a_reset_at_no_cost_to_its_records(site):
    writer = Writer(site.settings(), site.create("reset", 3), range(3))
    address = site.nodes.nodes[0]["kafka"]
    writer.write(1)
    assert writer.producer.flush(60) == 0
    reset(address)
    # What it wrote before it noticed would be stored, and its answer lost.
    wait_for(
        lambda: writer.said(f"{address}/\\d+: Broker changed state UP -> DOWN"), lambda: "it is still up"
    )
    for _ in range(60):
        writer.write(0.1)
        with contextlib.suppress(KafkaException):
            writer.producer.list_topics(writer.topic, 1)
    writer.check(site)
    assert writer.handles(address) == 2


class KeptItsPause(Exception):
    pass


@pytest.mark.xfail(reason="to make it hang up would lose records", raises=KeptItsPause, strict=True)
def test_known_issue_the_pause_of_a_producer_that_wants_no_acks_is_ended_after_a_reset(site):
    """While it keeps its handle, each reset doubles the pause, up to 10 s."""
    writer = Writer(site.settings() | {"acks": 0}, site.create("unanswered", 3), range(3))
    address = site.nodes.nodes[0]["kafka"]

    def has_changed(change):
        writer.write(0.1)
        return writer.said(f"{address}/\\d+: Broker changed state {change}")

    wait_for(lambda: has_changed(r"\w+ -> UP"), lambda: "it has not dialled")
    writer.write(1)
    assert writer.producer.flush(60) == 0
    reset(address)
    wait_for(lambda: has_changed("UP -> DOWN"), lambda: "it is still up")
    for _ in range(60):
        writer.write(0.1)
        with contextlib.suppress(KafkaException):
            writer.producer.list_topics(writer.topic, 1)
    if writer.handles(address) == 1:
        raise KeptItsPause


def test_being_prompted_after_resets_costs_no_record_of_a_producer_that_makes_no_retries(site):
    """librdkafka sends again what a node refuses as no leader, and does not count that."""
    settings = {"retries": 0, "linger.ms": 0, "batch.num.messages": 1, "reconnect.backoff.max.ms": 100}
    writer = Writer(site.settings() | settings | {"debug": "msg"}, site.create("prompted", 3), [0, 1, 2] * 5)

    def is_prompted_often():
        writer.write(0.1)
        assert writer.producer.flush(60) == 0
        for node in site.nodes.nodes:
            reset(node["kafka"])
        return writer.said("(?i)not leader") >= 20

    wait_for(is_prompted_often, lambda: "it is not prompted")
    # A client that is slow to notice a reset may lose what it sends meanwhile.
    assert {error.name() for error, _, _ in writer.acks if error} <= {"_TRANSPORT", "_DESTROY_BROKER"}


def reset(address):
    """This process's connections to it."""
    sockets = [int(it.name) for it in Path("/dev/fd").iterdir() if it.is_socket()]
    for descriptor in sockets:
        with (
            contextlib.suppress(OSError),
            socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as it,
        ):
            if it.getpeername() == ("127.0.0.1", int(address.split(":")[1])):
                it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                it.shutdown(socket.SHUT_RD)
