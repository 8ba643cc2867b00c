"""A node that is lost without closing its connections, and one that is told to stop."""

import contextlib
import os
import signal
import socket

import pytest
from nodes import Nodes
from programs import Site, read, wait_for


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


@contextlib.contextmanager
def paused(*nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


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


def test_a_stopping_node_closes_its_listener_first(site):
    site.nodes.produce(site.create("led", 12, partitions=12), [(f"van-{n}", "") for n in range(100)])
    stopping, *others = site.nodes.nodes

    def is_open(address):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0

    # With nobody to hand over to, it lingers.
    with paused(*others):
        os.kill(stopping["pid"], signal.SIGTERM)
        while is_open(stopping["kafka"]):
            pass
        assert is_open(stopping["listen"])
