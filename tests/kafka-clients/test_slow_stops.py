"""A planned stop whose last writes take longer than its handover."""

import os
import signal
from pathlib import Path
from select import select

import pytest
from by_hand import Connection, array, batch
from nodes import Nodes
from programs import Site, wait_for
from test_failover import is_open, site  # noqa: F401

# ruff: noqa: F811


def test_a_node_that_stops_answers_a_write_that_takes_longer_than_its_handover(site: Site) -> None:
    topic = site.create("slow", 1, "--replicas", 1)
    holder = site.nodes.leader_of(topic)
    leaver = (holder + 1) % 3
    connection = Connection(site.nodes, leaver).name_library("librdkafka")
    assert connection.produce(topic, batch("first"))[0] == 0
    delay = Path(site.nodes.nodes[holder]["dir"], "sync-delay-ms")
    delay.write_text("4500")
    count = 1
    while True:
        connection.begin_produce(topic, batch("next"))
        if not select([connection.socket], [], [], 0.5)[0]:
            break
        count += connection.produced()[0] == 0
    delay.unlink()
    os.kill(site.nodes.nodes[leaver]["pid"], signal.SIGTERM)
    assert connection.produced() == (0, count)


def test_librdkafka_can_leave_no_batch_at_a_node_that_takes_no_more(site: Site) -> None:
    """It would overtake that batch when it was told to move."""
    topic, node = site.create("late", 1), site.nodes.nodes[0]
    late, java = (Connection(site.nodes).name_library(it) for it in ("librdkafka", "apache-kafka-java"))
    wait_for(lambda: java.produce(topic, batch("java"))[0] == 0, lambda: "no write is taken")
    # Half of a request of Java's keeps the node running.
    java.socket.sendall(b"\0\0")
    os.kill(node["pid"], signal.SIGTERM)
    with pytest.raises(ConnectionError):
        wait_for(lambda: late.produce(topic, batch("late"))[0] != 0, lambda: "it goes on storing", 30)
    with pytest.raises(ConnectionError):
        Connection(site.nodes).name_library("librdkafka")
    assert is_open(node["listen"])


def test_a_new_connection_of_librdkafka_is_shown_a_node_that_is_up_but_not_to_be_used(tmp_path: Path) -> None:
    """Otherwise its producer would hang up there, and send again what it had in flight."""
    nodes = Nodes(tmp_path)
    nodes.count = 4

    def count_brokers(library: str) -> int:
        return int.from_bytes(Connection(nodes).name_library(library).ask(3, 4, array([]) + b"\1")[4:8])

    with nodes:
        nodes.tidelog("node", "drain", nodes.nodes[1]["listen"])
        wait_for(lambda: count_brokers("sarama") == 3, lambda: "it is still used")
        wait_for(lambda: count_brokers("librdkafka") == 4, lambda: "it is left out", 10)
