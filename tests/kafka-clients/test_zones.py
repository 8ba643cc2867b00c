"""Clients of a cluster that has a node in each of three zones."""

import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import test_departures
from by_hand import Connection
from confluent_kafka import Consumer, TopicPartition
from nodes import Nodes
from programs import CLIENTS, Site, read, wait_for
from test_failover import paused


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    nodes = Nodes(tmp_path_factory.mktemp("zones"))
    nodes.up_flags = ["--zones", 3]
    with nodes:
        yield nodes


def test_every_node_names_the_leader_of_the_zone_that_a_client_first_asked_or_names(site):
    topic = site.create("led", 12)

    def leaders(node, client_id):
        return Connection(site.nodes, node, client_id=client_id).leaders(topic, 12, zones=3)

    of_zones = [leaders(0, f"gateway,zone=zone-{zone}") for zone in range(3)]
    assert len(set.union(*of_zones)) == 3
    for first in range(3):
        assert all(leaders((first + n) % 3, f"from-{first}") == of_zones[first] for n in range(3))
    with ThreadPoolExecutor() as pool:
        for n in range(6):
            answers = list(pool.map(leaders, range(3), [f"at-once-{n}"] * 3))
            assert answers[0] == answers[1] == answers[2]


def filled(site, name, count):
    topic = site.create(name, 12, partitions=3)
    site.nodes.produce(topic, [(f"van-{n}", f"{n:0200}") for n in range(count)])
    return topic


def bytes_fetched(site, topic, count, rack):
    """From each node."""
    statistics = []
    settings = {"group.id": rack, "client.id": "zone=zone-0", "client.rack": rack}
    settings |= {"statistics.interval.ms": 100, "stats_cb": statistics.append}
    consumer, values = Consumer(site.settings() | settings), []
    consumer.assign([TopicPartition(topic, slot, 0) for slot in range(12)])
    while len(values) < count:
        values += [int(it.value()) for it in consumer.consume(1000, 0.2)]
    consumer.poll(0.5)
    consumer.close()
    assert sorted(values) == list(range(count))
    brokers = json.loads(statistics[-1])["brokers"].values()
    return [
        sum(it["rxbytes"] for it in brokers if it["nodename"] == node["kafka"]) for node in site.nodes.nodes
    ]


def test_a_consumer_fetches_in_its_rack_and_otherwise_is_sent_compressed_batches(site):
    topic = filled(site, "racks", 12_000)
    in_rack = bytes_fetched(site, topic, 12_000, "zone-2")
    assert in_rack[2] > 2_000_000 and in_rack[0] + in_rack[1] < 100_000, in_rack
    assert sum(bytes_fetched(site, topic, 12_000, "nowhere")) < 800_000


@pytest.mark.parametrize("client", CLIENTS)
def test_each_client_reads_the_codec_that_it_is_sent(site, client):
    topic = filled(site, f"codec-{client}", 6000)
    records = read(site.client(client, "read", topic, {"group.id": client}), 6000)
    assert sorted(int(it.value) for it in records) == list(range(6000))


def has_ended(node):
    try:
        status = Path(f"/proc/{node['pid']}/status").read_text()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


@pytest.mark.parametrize("client", ["java", "confluent", "franz"])
def test_a_producer_without_an_id_keeps_its_order_through_a_stop_of_each_zone(site, client):
    topic, sent = site.create(f"order-{client}", 12, partitions=3), 0
    writer = site.client(client, "write", topic, {"enable.idempotence": "false", "metadata.max.age.ms": 1000})

    def write_until(condition):
        nonlocal sent
        at_least = time.monotonic() + 1
        while time.monotonic() < at_least or not condition():
            writer.send(f"van-{n % 50} {n}" for n in range(sent, sent + 10))
            sent += 10
            time.sleep(0.02)

    write_until(writer.lines)
    for node in site.nodes.nodes:
        os.kill(node["pid"], signal.SIGTERM)
        write_until(lambda node=node: has_ended(node))
        with ThreadPoolExecutor() as pool:
            write_until(pool.submit(site.nodes.up).done)
        write_until(lambda count=sent: len(writer.lines()) > count)
    wait_for(lambda: len(writer.records()) == sent, writer.complaint)
    log = [it for it in site.nodes.json("consume", topic, "--until-end") if "key" in it]
    for van in range(50):
        assert [int(it["value"]) for it in log if it["key"] == f"van-{van}"] == list(range(van, sent, 50))


def test_idempotent_librdkafka_leaves_its_zone_when_that_freezes(site):
    settings = site.settings() | {"client.id": "zone=zone-0"}
    site.settings = lambda: settings
    test_departures.test_idempotent_librdkafka_leaves_a_frozen_node_long_before_its_requests_time_out(site)


@pytest.mark.parametrize("rack", [1, 2])
def test_librdkafka_leaves_a_frozen_rack_outside_its_zone(tmp_path: Path, rack: int) -> None:
    """Its lookout is in one of the two. The cluster is new, as news of an earlier freeze would prompt it."""
    nodes = Nodes(tmp_path / "nodes")
    nodes.up_flags = ["--zones", 3]
    settings = {"group.id": "rack", "client.id": "zone=zone-0", "client.rack": f"zone-{rack}"}

    def write_and_read(value: str) -> None:
        nodes.produce(topic, [(f"van-{n}", value) for n in range(200)])
        values = []

        def has_all() -> bool:
            values.extend(it.value() for it in consumer.consume(1000, 0.1))
            return values.count(value.encode()) >= 200

        wait_for(has_all, lambda: "it stays with its rack", 60)

    with nodes, Site(nodes, tmp_path) as site:
        topic = site.create("frozen-rack", 12, partitions=3)
        settings |= site.settings() | {"socket.timeout.ms": 300_000}
        with contextlib.closing(Consumer(settings)) as consumer:
            consumer.assign([TopicPartition(topic, slot, 0) for slot in range(12)])
            write_and_read("referred")
            write_and_read("in the rack")
            with paused(nodes.nodes[rack]):
                write_and_read("frozen")
