"""Nodes that freeze, are cut off, or are told to stop."""

import contextlib
import os
import select
import signal
import socket
import struct

import pytest
from nodes import Nodes
from programs import Site, read, wait_for

from cluster import freeze


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


@contextlib.contextmanager
def paused(*nodes):
    freeze(*(node["pid"] for node in nodes))
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def dial(address):
    return socket.create_connection(address.split(":"), timeout=60)


def is_open(address):
    with contextlib.suppress(ConnectionError), dial(address):
        return True


def test_what_a_paused_node_passes_on_when_it_wakes_is_not_stored_again(site):
    """Clients wait for it until their requests time out, which by default takes up to a minute."""
    topic = site.create("paused", 12, partitions=3)
    writers = {
        "java": site.client(
            "java", "write", topic, {"request.timeout.ms": 3000, "socket.connection.setup.timeout.ms": 2000}
        ),
        "confluent": site.client(
            "confluent", "write", topic, {"enable.idempotence": True, "socket.timeout.ms": 3000}
        ),
        "franz": site.client("franz", "write", topic),
    }

    def send(reading):
        for name, writer in writers.items():
            writer.send(f"{name}-{van} {reading}" for van in range(100))
        return [it for writer in writers.values() for it in read(writer, 100 * (reading + 1))]

    send(0)
    with paused(site.nodes.nodes[0]):
        send(1)
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    acknowledged = send(2)
    assert sorted(read(site.client("franz", "read", topic), 900)) == sorted(acknowledged)
    assert sum("key" in it for it in site.nodes.json("consume", topic, "--until-end")) == 900


def test_kafkajs_is_shown_one_leader(site):
    """With several, it loses records when one of them dies."""
    script = """
        const admin = new (require("kafkajs").Kafka)({ brokers: [process.argv[1]] }).admin();
        admin.fetchTopicMetadata({ topics: ["one"] }).then(({ topics: [{ partitions }] }) => {
          console.log(new Set(partitions.map((it) => it.leader)).size);
          process.exit();
        });"""
    site.create("one", 12)
    assert site.start("kafkajs", "node", "-e", script, site.nodes.nodes[0]["kafka"]).finish().lines() == ["1"]


def test_a_stopping_node_closes_its_listener_last(site):
    """The others name it until they have seen it go."""
    site.nodes.produce(site.create("led", 12, partitions=12), [(f"van-{n}", "") for n in range(100)])
    stopping, *others = site.nodes.nodes

    # With nobody to hand over to, it lingers.
    with paused(*others):
        os.kill(stopping["pid"], signal.SIGTERM)
        while is_open(stopping["kafka"]):
            pass
        assert not is_open(stopping["listen"])


def test_a_stopping_node_hangs_up_on_kafkas_clients_last(site):
    """Otherwise they ask who leads before the other nodes have seen it go, and are sent back to it."""
    site.nodes.produce(site.create("led", 12, partitions=12), [(f"van-{n}", "") for n in range(100)])
    stopping, api_versions = site.nodes.nodes[0], struct.pack(">ihhih", 10, 18, 0, 1, -1)
    with dial(stopping["listen"]) as native, dial(stopping["kafka"]) as kafka:
        kafka.sendall(api_versions)
        assert kafka.recv(1)
        os.kill(stopping["pid"], signal.SIGTERM)
        while kafka.recv(1 << 16):
            pass
        assert select.select([native], [], [], 0)[0], "the node's own port was still being served"


def test_a_node_hangs_up_while_it_is_cut_off(site):
    """Otherwise its clients would never ask for another."""
    topic = site.create("cut", 12, partitions=12)
    alone, *others = site.nodes.nodes
    writer = site.client("java", "write", topic)
    writer.send(f"van-{n} before" for n in range(100))
    read(writer, 100)
    with dial(alone["kafka"]) as connection, paused(*others):
        writer.send(f"van-{n} during" for n in range(100))
        assert connection.recv(1) == b"" and not is_open(alone["kafka"])
    wait_for(lambda: is_open(alone["kafka"]), lambda: "it has stayed closed")
    assert sorted(writer.finish().records()) == sorted(read(site.client("franz", "read", topic), 200))
