"""A topic goes as a whole to native producers, or to Kafka's that place keys in their own way."""

import json

import pytest
from confluent_kafka import Producer
from nodes import Nodes
from programs import Site, wait_for
from test_answers import VANS, write_by_crc32
from test_failover import paused


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


def test_a_producer_that_is_refused_keeps_native_ones_out_of_no_partition(site):
    topic = site.create("ours", 1024, partitions=4)
    site.nodes.produce(topic, [(VANS[0], "native")])
    refusals = write_by_crc32(site, topic)
    site.nodes.produce(topic, [(van, "native") for van in VANS])
    assert refusals == ["INVALID_RECORD"] * len(VANS)


def test_one_key_of_librdkafkas_keeps_the_whole_topic_for_it(site):
    topic, producer = site.create("theirs", 16384, partitions=4), Producer(site.settings())
    producer.produce(topic, "kafka", VANS[0])
    assert producer.flush(120) == 0
    lines = "".join(json.dumps({"key": van, "value": "native"}) + "\n" for van in VANS)
    assert not any(it["outcome"] == "saved" for it in site.nodes.json("produce", topic, input=lines))
    assert write_by_crc32(site, topic) == [None] * len(VANS)


def test_a_key_does_not_wait_for_a_partition_that_it_is_not_put_in(site):
    """The nodes are restarted, so that they remember no claims."""
    topic, nodes = site.create("partly", 12, "--replicas", 1, partitions=6), site.nodes
    assert write_by_crc32(site, topic) == [None] * len(VANS)
    nodes.tidelog("cluster", "down", "--dir", nodes.folder / "data")
    nodes.up()
    wait_for(lambda: nodes.json("status")[0]["healthy"], lambda: nodes.json("status"))

    partitions = nodes.json("stream", "describe", topic)[0]["partitions"]
    first, *others = [it["leader"] for it in sorted(partitions, key=lambda it: it["first_hash"])]
    lost = next(node for node in nodes.nodes if node["listen"] in others and node["listen"] != first)
    living, errors = next(node for node in nodes.nodes if node is not lost), []
    with paused(lost):
        producer = Producer({"bootstrap.servers": living["kafka"], "enable.idempotence": True})
        for van in VANS:
            producer.produce(topic, "x", van, partition=0, on_delivery=lambda it, _: errors.append(it))
        assert producer.flush(90) == 0
    assert errors == [None] * len(VANS)
