"""Each key goes to native producers, or to Kafka's that place keys in their own way."""

import contextlib
import json
import socket
import subprocess
import time

import pytest
from confluent_kafka import KafkaException, Producer
from nodes import Nodes
from programs import Site, read, wait_for
from test_answers import VANS, values, write_by_crc32
from test_failover import paused

from cluster import PROGRAM


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


def lines_of(vans):
    return "".join(json.dumps({"key": van, "value": "native"}) + "\n" for van in vans)


def test_a_batch_that_is_refused_takes_no_key_from_native_producers(site):
    topic, errors = site.create("ours", 1024, partitions=4), []
    site.nodes.produce(topic, [(VANS[0], "native")])
    together = Producer(site.settings() | {"linger.ms": 1000})
    together.list_topics(topic)
    for van in VANS:
        together.produce(
            topic, "x", van, partition=0, on_delivery=lambda it, _: errors.append(it and it.name())
        )
    time.sleep(1)
    assert together.flush(120) == 0
    assert errors == ["INVALID_RECORD"] * len(VANS)
    site.nodes.produce(topic, [(van, "native") for van in VANS])


@pytest.mark.parametrize("first", ["native", "librdkafka"])
def test_librdkafka_on_its_defaults_shares_a_topic_with_native_producers_of_other_keys(site, first):
    topic, lorries = site.create("shared", 16384, partitions=4), [f"lorry-{n}" for n in range(20)]
    if first == "native":
        site.nodes.produce(topic, [(lorries[0], "native")])
    for vans in [VANS[:10], VANS]:
        assert write_by_crc32(site, topic, vans) == [None] * len(vans)
        site.nodes.produce(topic, [(lorry, "native") for lorry in lorries])
    assert not any(it["outcome"] == "saved" for it in site.nodes.json("produce", topic, input=lines_of(VANS)))
    assert write_by_crc32(site, topic, lorries) == ["INVALID_RECORD"] * len(lorries)


def test_librdkafka_places_new_keys_beside_a_fleet_that_is_too_large_to_list(site):
    topic, lorries = site.create("fleet", 1024, partitions=4), [f"lorry-{n}" for n in range(150_000)]
    lines = "".join(json.dumps({"key": it, "value": "native", "key_seq": 1}) + "\n" for it in lorries)
    assert {it["outcome"] for it in site.nodes.json("produce", topic, input=lines)} == {"saved"}
    assert write_by_crc32(site, topic) == [None] * len(VANS)
    assert write_by_crc32(site, topic, lorries[-20:]) == ["INVALID_RECORD"] * 20
    assert not any(it["outcome"] == "saved" for it in site.nodes.json("produce", topic, input=lines_of(VANS)))


def test_no_key_gets_two_slots_when_native_producers_race_librdkafka_for_it(site):
    """librdkafka has the whole topic when the race begins, and a partition splits during it."""
    topic, vans = site.create("raced", 64, partitions=4), [f"raced-{n}" for n in range(300)]
    assert write_by_crc32(site, topic) == [None] * len(VANS)
    partition = site.nodes.json("stream", "describe", topic)[0]["partitions"][0]["id"]
    kafka = Producer(site.settings() | {"linger.ms": 0})
    native = site.start("native", PROGRAM, "produce", topic, "--json")
    site.start("split", PROGRAM, "partition", "split", topic, partition)
    for n, van in enumerate(vans):
        kafka.produce(topic, "kafka", van)
        native.process.stdin.write(lines_of(vans[n + n % 2 * 20 :][:1]))
        native.process.stdin.flush()
        time.sleep(0.005)
    native.finish()
    assert kafka.flush(120) == 0
    places = {(it.key, it.slot) for it in read(site.client("franz", "read", topic), len(values(site, topic)))}
    assert len(places) == len(dict(places))


def test_a_key_does_not_wait_for_a_partition_that_it_is_not_put_in(site):
    """The nodes are restarted, so that they remember no claims."""
    topic, nodes = site.create("partly", 12, "--replicas", 1, partitions=6), site.nodes
    assert write_by_crc32(site, topic) == [None] * len(VANS)
    nodes.tidelog("cluster", "down", "--dir", nodes.folder / "data")
    nodes.up()
    wait_for(lambda: nodes.json("status")[0]["healthy"], lambda: nodes.json("status"))

    partitions = nodes.led_partitions(topic)
    first, *others = [it["leader"] for it in sorted(partitions, key=lambda it: it["first_hash"])]
    lost = next(node for node in nodes.nodes if node["listen"] in others and node["listen"] != first)
    living, errors = next(node for node in nodes.nodes if node is not lost), []
    with paused(lost):
        producer = Producer({"bootstrap.servers": living["kafka"], "enable.idempotence": True})
        for van in VANS:
            producer.produce(topic, "x", van, partition=0, on_delivery=lambda it, _: errors.append(it))
        assert producer.flush(90) == 0
    assert errors == [None] * len(VANS)


def is_listening(address):
    host, port = address.split(":")
    with socket.socket() as caller:
        return caller.connect_ex((host, int(port))) == 0


def kill_the_home_of_claims(site, topic):
    """Returns the topic's only partition. Each node remembers the claims that it has made there."""
    site.nodes.produce(site.create(topic, 16384, "--replicas", 1), [("lorry", "native")])
    partition = site.nodes.json("stream", "describe", topic)[0]["partitions"][0]
    assert write_by_crc32(site, topic) == [None] * len(VANS)
    site.nodes.kill([it["listen"] for it in site.nodes.nodes].index(partition["replicas"][0]))
    wait_for(lambda: not is_listening(partition["replicas"][0]), lambda: "it is still dying")
    return partition


def force_seal(nodes, topic, partition, just_before=lambda: None):
    def force():
        with contextlib.suppress(subprocess.CalledProcessError, KafkaException):
            # A command that gave up waiting may have sealed it.
            if nodes.json("stream", "describe", topic)[0]["partitions"][0]["id"] != partition["id"]:
                return True
            just_before()
            return nodes.json("partition", "force-seal", topic, partition["id"], "--accept-loss")

    wait_for(force, lambda: "it is not sealed")


def child_of(nodes, topic, partition):
    """While the metadata group has no leader, a node answers from its own map, which may be older."""
    children = []

    def look():
        lineage = nodes.json("stream", "describe", topic, "--lineage")[0]["partitions"]
        children.extend(it for it in lineage if partition["id"] in it["parents"])
        return children

    wait_for(look, lambda: "it has no child")
    [child] = children
    return child


def lose_the_claims(site, prepare=lambda topic, partition: lambda: None):
    """Returns a topic whose claims a forced seal has lost. What `prepare` returns is called before that.

    A slow node's partition may be moved before the kill, and then loses nothing. That shows before
    anything is tested, so it begins again with another topic.
    """
    nodes = site.nodes
    for topic in [f"forced-{n}" for n in range(10)]:
        partition = kill_the_home_of_claims(site, topic)
        force_seal(nodes, topic, partition, prepare(topic, partition))
        # Only a forced seal makes offsets jump.
        if child_of(nodes, topic, partition)["start_offset"] >= 2**31:
            return topic
        nodes.up()
    pytest.fail("each partition was moved before its node was killed")


def give_the_vans_to_native_producers(nodes, topic):
    def write():
        # Through a node that has yet to hear of the seal, an outcome is rightly unknown.
        outcomes = {it["outcome"] for it in nodes.json("produce", topic, input=lines_of(VANS))}
        assert "refused" not in outcomes, "the keys are refused, though a forced seal has lost them"
        return outcomes == {"saved"}

    wait_for(write, lambda: "they are not saved")


def test_a_node_does_not_rely_on_a_claim_that_a_forced_seal_has_lost(site):
    topic = lose_the_claims(site)
    site.nodes.up()
    give_the_vans_to_native_producers(site.nodes, topic)
    time.sleep(1)
    assert write_by_crc32(site, topic) == ["INVALID_RECORD"] * len(VANS)


def test_a_lost_claim_is_not_honoured_before_its_node_has_heard_of_the_seal(site):
    """A node keeps a topic's routes for a second. Each is made to look them up just before the seal.

    A slow run misses that second. Two tests without timing show the halves: the node's is
    `a_node_that_has_not_heard_of_a_seal_dates_its_batch_by_its_old_routes`, and the slot's is
    `a_stray_is_refused_if_a_forced_seal_has_lost_its_claim`.
    """
    nodes, producers, errors = site.nodes, [], []

    def connect(topic, partition):
        living = [it["kafka"] for it in nodes.nodes if it["listen"] != partition["replicas"][0]]
        producers[:] = [Producer({"bootstrap.servers": it, "enable.idempotence": True}) for it in living]
        # A seal waits until the node is taken for dead.
        time.sleep(8)
        return lambda: [it.list_topics(topic, timeout=60) for it in producers * 4]

    topic = lose_the_claims(site, connect)
    give_the_vans_to_native_producers(nodes, topic)
    for van in VANS:
        producers[0].produce(topic, "kafka", van, on_delivery=lambda it, _: errors.append(it and it.name()))
    assert producers[0].flush(120) == 0
    assert errors == ["INVALID_RECORD"] * len(VANS)
