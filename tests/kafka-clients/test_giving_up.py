"""Producers without an id that give records up, or are slow to hear that they failed."""

import time

import pytest
from by_hand import Connection, batch
from confluent_kafka import Producer
from nodes import Nodes
from programs import Site, wait_for
from test_failover import is_open, paused

JAVA = "apache-kafka-java"


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    nodes = Nodes(tmp_path_factory.mktemp("nodes"))
    nodes.node_flags = ["--memory", "256MiB"]
    with nodes, Site(nodes, tmp_path) as site:
        yield site


def holders(site, topic):
    listens = [it["listen"] for it in site.nodes.nodes]
    partitions = site.nodes.led_partitions(topic)
    return [listens.index(it["leader"]) for it in partitions]


def stored(site, topic):
    return [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "value" in it]


@pytest.mark.parametrize("retries", [0, 1])
def test_a_record_that_was_given_up_is_not_stored_long_after(site, retries):
    """Its application may well have sent it afresh."""
    topic = site.create("given-up", 3, "--replicas", 1)
    (holder,) = holders(site, topic)
    address, errors = site.nodes.nodes[holder]["kafka"], []
    producer = Producer(site.settings() | {"retries": retries, "log_level": 0})
    found = producer.list_topics(topic, 60)
    leaders = {slot: found.brokers[it.leader] for slot, it in found.topics[topic].partitions.items()}
    slot = next(slot for slot, it in leaders.items() if f"{it.host}:{it.port}" != address)

    def is_saved(value):
        producer.produce(topic, value, partition=slot, on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(120) == 0
        return errors.pop() is None

    site.nodes.kill(holder)
    wait_for(lambda: not is_open(address), lambda: "it is still running")
    assert not is_saved("given up")
    time.sleep(5)
    assert not is_saved("later")
    site.nodes.up()
    wait_for(lambda: is_saved("last"), lambda: "no write is taken")
    assert "given up" not in stored(site, topic)


def test_a_refusal_keeps_its_turn_while_its_answer_waits_for_another_slot(site):
    topic = site.create("held", 6, "--replicas", 1, partitions=6)
    leaders = holders(site, topic)
    holder = max(leaders, key=leaders.count)
    full, other, *_ = (slot for slot, it in enumerate(leaders) if it == holder)
    heavy, light = (Connection(site.nodes, (holder + 1) % 3).name_library(JAVA) for _ in range(2))
    filler, first, second = batch("x" * 500_000), batch("first"), batch("second")
    # Slots that have never been written share one room, so the other could be refused at once too.
    for slot in (full, other):
        wait_for(
            lambda slot=slot: heavy.produce(topic, batch("x"), slot)[0] == 0, lambda: "no write is taken"
        )
    with paused(site.nodes.nodes[holder]):
        for _ in range(34):
            heavy.begin_produce(topic, filler, full)
        time.sleep(5)
        light.begin_produce_many(topic, {full: first, other: batch("x")})
        time.sleep(6)
        light.begin_produce(topic, second, full)
        assert all(light.produced()[0] != 0 for _ in range(2))
    third = Connection(site.nodes, (holder + 1) % 3)
    wait_for(lambda: third.produce(topic, batch("x"), full)[0] == 0, lambda: "no write is taken")
    assert [light.produce(topic, it, full)[0] for it in (first, second)] == [0, 0]
    assert [it for it in stored(site, topic) if it[0] != "x"] == ["first", "second"]


def test_java_is_given_no_made_up_offset(site):
    """It takes any number but -1 for an offset. Two records that are stored apart come in one batch."""
    topic = site.create("apart", 1, "--replicas", 1)
    (holder,) = holders(site, topic)
    connection = Connection(site.nodes, (holder + 1) % 3).name_library(JAVA)
    with paused(site.nodes.nodes[holder]):
        for value in "abc":
            connection.begin_produce(topic, batch(value, timestamp=1000))
        assert all(connection.produced()[0] != 0 for _ in "abc")
        connection.begin_produce(topic, batch(["a", "c"], timestamp=1000))
    while (answer := connection.produced())[0] != 0:
        connection.begin_produce(topic, batch(["a", "c"], timestamp=1000))
    assert answer == (0, -1) and stored(site, topic) == list("abc")
