"""What clients are told when a node stops, freezes, or loses a partition."""

import contextlib
import os
import signal
import time

import pytest
from by_hand import Connection, batch
from confluent_kafka import Producer
from nodes import Nodes
from programs import Site, wait_for
from test_failover import paused

NOT_LEADER_OR_FOLLOWER = 6


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


def test_a_node_that_is_told_to_stop_answers_every_write_that_it_stores(site):
    """A producer that is not idempotent would send the others again."""
    topic, connection, saved = site.create("drained", 1), Connection(site.nodes), []
    with contextlib.suppress(ConnectionError):
        for n in range(10**6):
            # The node may be gone while its last answers are still unread.
            with contextlib.suppress(ConnectionError):
                connection.begin_produce(topic, batch(str(n)))
            if n == 100:
                os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
            if n >= 50:
                error, _ = connection.produced()
                assert error in [0, NOT_LEADER_OR_FOLLOWER]
                saved += [str(n - 50)] * (error == 0)
    assert [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "key" in it] == saved


def test_idempotent_librdkafka_leaves_a_frozen_node_long_before_its_requests_time_out(site):
    topic, errors = site.create("frozen", 12, partitions=3), []
    settings = {"enable.idempotence": True, "socket.timeout.ms": 300_000, "message.timeout.ms": 900_000}
    producer = Producer(site.settings() | settings)

    def write(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for slot in range(12):
                producer.produce(
                    topic, "x", partition=slot, on_delivery=lambda error, _: errors.append(error)
                )
            time.sleep(0.05)
        assert producer.flush(45) == 0

    write(1)
    with paused(site.nodes.nodes[0]):
        write(8)
    assert not any(errors)
    assert sum("key" in it for it in site.nodes.json("consume", topic, "--until-end")) == len(errors)


def test_a_partition_that_is_down_fails_only_its_own_slots_in_a_search(site):
    topic = site.create("partly", 6, "--replicas", 1, partitions=6)
    leaders = [it["leader"] for it in site.nodes.json("stream", "describe", topic)[0]["partitions"]]
    lost = next(node for node in site.nodes.nodes[1:] if node["listen"] in leaders)
    with paused(lost):
        found = Connection(site.nodes).offsets(topic, range(6), -1)
    assert [error != 0 for error, _ in found] == [leader == lost["listen"] for leader in leaders]


def test_the_earliest_offset_of_a_whole_topic_takes_no_search(site):
    topic = site.create("whole", 6, "--replicas", 1, partitions=6)
    with paused(site.nodes.nodes[1]):
        assert Connection(site.nodes).offsets(topic, range(6), -2) == [(0, 0)] * 6


def test_a_write_that_has_waited_through_a_long_pause_is_refused(site):
    """Its client has given it up, and sent the records to another node."""
    topic, connection = site.create("stale", 1), Connection(site.nodes)
    assert connection.produce(topic, batch("before")) == (0, 0)
    with paused(site.nodes.nodes[0]):
        time.sleep(1)
        connection.begin_produce(topic, batch("stale"))
        time.sleep(16)
    with contextlib.suppress(ConnectionError):
        assert connection.produced()[0] == NOT_LEADER_OR_FOLLOWER
    assert [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "key" in it] == [
        "before"
    ]


def test_a_producer_without_an_id_is_not_made_to_hang_up_on_a_node(site):
    """librdkafka does that to a broker which is no longer listed, and sends its requests again."""
    topic, plain, idempotent = site.create("listed", 1), Connection(site.nodes), Connection(site.nodes)
    assert plain.produce(topic, batch("plain"))[0] == 0
    assert idempotent.produce(topic, batch("idempotent", idempotent.producer_id(), 0))[0] == 0
    with paused(site.nodes.nodes[1]):
        wait_for(lambda: idempotent.count_brokers(topic) < 3, lambda: "the frozen node is still listed")
        assert plain.count_brokers(topic) == 3
