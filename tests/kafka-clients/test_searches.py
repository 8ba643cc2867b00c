"""Where a slot begins and ends, while its partition is down and once its offsets have jumped."""

import re
import struct
import time
import urllib.request

import pytest
from by_hand import Connection, array, batch, pack, text
from confluent_kafka import Consumer, TopicPartition
from programs import wait_for
from test_failover import paused
from test_fetches import write
from test_partitioners import child_of, force_seal, is_listening

LATEST, EARLIEST, HIGHEST_TIMESTAMP = -1, -2, -3
NOT_LEADER_OR_FOLLOWER, UNSUPPORTED_VERSION = 6, 35


def holder_of(site, topic):
    """Its one partition, and the node that has it."""
    (partition,) = site.nodes.json("stream", "describe", topic)[0]["partitions"]
    return partition, [it["listen"] for it in site.nodes.nodes].index(partition["replicas"][0])


def test_the_highest_timestamp_is_refused(site):
    topic = site.create("highest", 1)
    write(site, topic, 0, batch("reading"))
    assert Connection(site.nodes).offsets(topic, [0], HIGHEST_TIMESTAMP) == [(UNSUPPORTED_VERSION, -1)]


def test_a_seek_by_time_reads_through_a_large_backfill(site):
    topic, connection = site.create("backfill", 1), Connection(site.nodes)
    for records in [*[batch(["x" * 1000] * 100, timestamp=1000)] * 200, batch("trip", timestamp=3000)]:
        write(site, topic, 0, records)
    wait_for(lambda: connection.offsets(topic, [0], 2000) == [(0, 20_000)], lambda: "it is not found", 30)


def test_a_seek_by_time_finds_a_lone_record_from_the_future(site):
    topic, now = site.create("future", 1), int(time.time()) * 1000
    times = [now + 600_000, now + 400 * 86_400_000]
    for future in times:
        for records in [
            batch(["reading"] * 2000),
            batch("early", timestamp=future),
            batch(["reading"] * 999),
        ]:
            write(site, topic, 0, records)
        site.nodes.reshard("roll", topic, holder_of(site, topic)[0]["id"])
    found = [Connection(site.nodes).offsets(topic, [0], it + late) for it in times for late in (0, 1)]
    assert found == [[(0, it)] for it in (2000, 5000, 5000, -1)]


def test_searches_in_a_partition_that_is_down_are_waited_for_together_and_once(site):
    """librdkafka sends a request for each slot, and its fetches wait behind them. Each used to take 8 s."""
    topic = site.create("down", 4, "--replicas", 1)
    _, holder = holder_of(site, topic)
    connection = Connection(site.nodes, (holder + 1) % 3)
    wait_for(lambda: connection.offsets(topic, [0], LATEST) == [(0, 0)], lambda: "it has no end")
    with paused(site.nodes.nodes[holder]):
        began = time.monotonic()
        for _ in range(3):
            for slot in range(4):
                wanted = text(topic) + array([pack("iq", slot, LATEST)])
                connection.send(2, 1, pack("i", -1) + array([wanted]))
            errors = [struct.unpack(">h", connection.receive()[-18:-16])[0] for _ in range(4)]
            assert errors == [NOT_LEADER_OR_FOLLOWER] * 4
            assert time.monotonic() - began < 20
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))

    # The search that was left has found an end by now, which is no answer to a later request.
    wait_for(lambda: connection.offsets(topic, [1], LATEST) == [(0, 0)], lambda: "it has no end")
    write(site, topic, 0, batch("reading"))
    assert connection.offsets(topic, [0], LATEST) == [(0, 1)]


@pytest.fixture(scope="module")
def jumped(nodes):
    """A topic with three records, and then a jump. A slow node's partition may be moved, and make none."""
    for topic in [f"jumped-{n}" for n in range(10)]:
        nodes.tidelog("stream", "create", topic, "--slots", 1, "--replicas", 1)
        nodes.produce(topic, [("van", "reading")] * 3)
        (first,) = nodes.json("stream", "describe", topic)[0]["partitions"]
        nodes.reshard("roll", topic, first["id"])
        (partition,) = nodes.json("stream", "describe", topic)[0]["partitions"]
        nodes.kill([it["listen"] for it in nodes.nodes].index(partition["replicas"][0]))
        wait_for(lambda it=partition: not is_listening(it["replicas"][0]), lambda: "it is still dying")
        force_seal(nodes, topic, partition)
        has_jumped = child_of(nodes, topic, partition)["start_offset"] >= 2**31
        nodes.up()
        if has_jumped:
            return topic
    pytest.fail("each partition was moved before its node was killed")


def test_a_groups_lag_leaves_out_a_jump(site, jumped):
    consumer = Consumer(site.settings() | {"group.id": "lagging"})
    consumer.commit(offsets=[TopicPartition(jumped, 0, 2)], asynchronous=False)
    consumer.close()
    lags = []

    def is_shown():
        for node in range(3):
            page = urllib.request.urlopen(f"{site.nodes.url(node)}/metrics", timeout=60).read().decode()
            lags.extend(re.findall(r'^tidelog_group_lag_records\{.*"lagging".*\} (\d+)$', page, re.M))
        return lags

    wait_for(is_shown, lambda: "no node shows it")
    assert set(lags) == {"1"}


def test_the_earliest_offset_is_before_a_jump_though_retention_has_deleted_what_was_there(site, jumped):
    """Sarama goes to the end if its commit is below the earliest offset, and so skips what follows."""
    connection = Connection(site.nodes)

    def earliest():
        ((error, offset),) = connection.offsets(jumped, [0], EARLIEST)
        return 0 if error else offset

    site.nodes.tidelog("stream", "configure", jumped, "--retention", "1s")
    wait_for(earliest, lambda: "nothing is deleted")
    assert earliest() == 3
