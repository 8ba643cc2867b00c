"""Idempotent producers whose unanswered batch may have been read, and then lost in a forced seal."""

import struct
import time

import pytest
from by_hand import Connection, batch
from programs import wait_for
from shards import Consumer
from test_answers import values
from test_fetches import fetch_until
from test_known_issues import WrongLog, expect, known_issue
from test_partitioners import child_of, force_seal, is_listening

UNKNOWN_SERVER_ERROR, POLICY_VIOLATION = -1, 44


def lose_a_batch(site, name, has_latest_time):
    """Returns its topic and its producer. A slow node's partition may be moved first, and lose nothing."""
    nodes = site.nodes
    for topic in [f"lost-{name}-{n}" for n in range(10)]:
        connection = Connection(nodes)
        producer = connection.producer_id()
        site.create(topic, 1, "--replicas", 1)
        reading = batch("read", producer, 0, has_latest_time=has_latest_time)
        wait_for(lambda c=connection, t=topic, r=reading: c.produce(t, r)[0] == 0, lambda: "it is not taken")
        (partition,) = nodes.json("stream", "describe", topic)[0]["partitions"]
        nodes.kill([it["listen"] for it in nodes.nodes].index(partition["replicas"][0]))
        wait_for(lambda it=partition: not is_listening(it["replicas"][0]), lambda: "it is still dying")
        force_seal(nodes, topic, partition)
        is_lost = child_of(nodes, topic, partition)["start_offset"] >= 2**31
        nodes.up()
        if is_lost:
            return topic, producer
    pytest.fail("each partition was moved before its node was killed")


@pytest.mark.parametrize("name", ["sarama", None])
def test_a_lost_batch_is_not_stored_again_though_sarama_gives_it_a_new_time(site, name):
    """A Sarama that does not name itself is known by its batches' lack of a latest time."""
    topic, producer = lose_a_batch(site, name, has_latest_time=bool(name))
    connection = Connection(site.nodes).name_library(name) if name else Connection(site.nodes)

    def send(value, epoch):
        errors = []

        def is_answered_for_good():
            records = batch(value, producer, 0, epoch, has_latest_time=bool(name))
            errors.append(connection.produce(topic, records)[0])
            return errors[-1] in (0, UNKNOWN_SERVER_ERROR)

        wait_for(is_answered_for_good, lambda: errors)
        return errors[-1]

    assert send("read", 0) == UNKNOWN_SERVER_ERROR, "a reader gets it twice"
    # It raises its epoch after each failure. A new leader may refuse a few more.
    taken = next(str(epoch) for epoch in range(1, 20) if send(str(epoch), epoch) == 0)
    assert values(site, topic) == [taken]


def send_unannounced(site, topic, records):
    """With no ApiVersions, in a version that KafkaJS does not know. Gives the error that is not retried."""
    connection, errors = Connection(site.nodes), []

    def is_answered_for_good():
        connection.begin_produce(topic, records, version=8)
        errors.append(struct.unpack_from(">h", connection.receive(), 14 + len(topic))[0])
        return errors[-1] in (0, UNKNOWN_SERVER_ERROR)

    wait_for(is_answered_for_good, lambda: errors)
    return errors[-1]


def test_a_new_batch_is_stored_though_an_old_franz_go_asks_for_no_api_versions(site):
    topic, producer = lose_a_batch(site, "franz", has_latest_time=True)
    # By now writes have gone on, so the next batch's time is later.
    assert send_unannounced(site, topic, batch("other")) == 0
    time.sleep(2)
    assert send_unannounced(site, topic, batch("new", producer, 1)) == 0
    assert values(site, topic) == ["other", "new"]


@known_issue("it shows no more of itself than an old franz-go, whose new batches must not fail")
def test_a_lost_batch_is_not_stored_again_by_a_sarama_with_api_versions_off(site):
    topic, producer = lose_a_batch(site, "unannounced", has_latest_time=True)
    assert send_unannounced(site, topic, batch("other")) == 0
    time.sleep(2)
    send_unannounced(site, topic, batch("read", producer, 0))
    expect(site, topic, ["other"])


@known_issue("an answer has records or an error, and an error would stop it at a loss that was accepted")
@pytest.mark.parametrize("api", ["kafka", "kinesis"])
def test_a_consumer_is_told_that_it_passes_a_gap(site, api):
    topic, _ = lose_a_batch(site, api, has_latest_time=True)
    assert send_unannounced(site, topic, batch("later")) == 0
    if api == "kafka":
        answers = fetch_until(Connection(site.nodes), [(topic, 0, 0)], lambda it: it[topic, 0].has_records)
        if all(it[topic, 0].error != POLICY_VIOLATION for it in answers):
            raise WrongLog("it is taken across in silence")
    elif [
        it["Data"] for it in Consumer(site.nodes.kinesis(retries={"total_max_attempts": 10}), topic).drain()
    ] == [b"later"]:
        raise WrongLog("it is taken across in silence")
