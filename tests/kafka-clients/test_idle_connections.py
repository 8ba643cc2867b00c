"""Telling a transactional librdkafka of a frozen node, while it sends the others nothing."""

import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from by_hand import Connection, batch
from confluent_kafka import KafkaException
from nodes import Nodes
from programs import Site
from test_after_an_abort import Job
from test_failover import paused
from test_known_issues import WrongLog, known_issue
from test_transactions import begin


@pytest.fixture
def site(tmp_path_factory: pytest.TempPathFactory, tmp_path: Path) -> Iterator[Site]:
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


def is_hung_up_on(connection: Connection) -> bool:
    connection.socket.settimeout(20)
    try:
        return connection.socket.recv(1, socket.MSG_PEEK) == b""
    except TimeoutError:
        return False


def test_an_idle_transactional_connection_is_hung_up_on_when_another_node_freezes(site: Site) -> None:
    topic = site.create("idle", 1)
    plain, transactional = (Connection(site.nodes).name_library("librdkafka") for _ in range(2))
    assert plain.produce(topic, batch("reading"))[0] == 0
    Job(transactional, topic)

    def freeze() -> bool:
        with paused(site.nodes.nodes[1]):
            return is_hung_up_on(transactional)

    # The news lasts for four seconds, which a starved node can miss.
    assert any(freeze() for _ in range(3))
    assert plain.count_brokers(topic) > 0


@known_issue("no other node can make it look for another coordinator")
def test_librdkafka_leaves_a_frozen_coordinator_of_its_transactions(site: Site) -> None:
    topic = site.create("coordinated", 1)
    producer = begin(site, topic, "first")
    producer.commit_transaction(60)
    for node in site.nodes.nodes:
        with paused(node):
            producer.begin_transaction()
            producer.produce(topic, "reading")
            try:
                producer.commit_transaction(10)
            except KafkaException as error:
                raise WrongLog(error) from error
