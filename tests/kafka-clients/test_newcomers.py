"""Producers without an id that place their own keys, when native producers first come to their topic."""

import threading
import time

import pytest
from by_hand import Connection, batch
from confluent_kafka import Producer
from programs import wait_for
from test_answers import values


def shared_topic(site, name, library="librdkafka"):
    topic, connection = site.create(name, 1024), Connection(site.nodes).name_library(library)
    wait_for(lambda: connection.produce(topic, batch("0", key="van"))[0] == 0, lambda: "no write is taken")
    site.nodes.produce(topic, [("lorry", "native")])
    return topic, connection


def retry(connection, topic, refused):
    for each in refused:
        wait_for(lambda each=each: connection.produce(topic, each)[0] == 0, lambda: "no write is taken")


def test_a_batch_that_is_sent_before_a_refusal_is_heard_does_not_overtake(site):
    topic, connection = shared_topic(site, "unheard")
    batches = [batch(it, key="van") for it in "12"]
    retry(connection, topic, [it for it in batches if connection.produce(topic, it)[0] != 0])
    assert [it for it in values(site, topic) if it != "native"] == list("012")


def test_a_batch_with_no_key_to_claim_does_not_overtake(site):
    topic, connection = shared_topic(site, "queued")
    batches = [batch("1", key="van"), batch("2"), batch("3", key="van"), batch("4")]
    for each in batches:
        connection.begin_produce(topic, each)
    retry(connection, topic, [it for it in batches if connection.produced()[0] != 0])
    assert [it for it in values(site, topic) if it != "native"] == list("01234")


@pytest.mark.parametrize("library", ["apache-kafka-java", "unknown"])
def test_any_other_producer_without_an_id_is_refused_nothing_when_native_producers_first_come(site, library):
    """Java would send its batches again last first, and an unknown client's retries may have new times."""
    topic, connection = shared_topic(site, library, library)
    for each in [batch("1", key="van"), batch("2"), batch("3", key="van")]:
        connection.begin_produce(topic, each)
    errors = [connection.produced()[0] for _ in range(3)]
    stored = [it for it in values(site, topic) if it != "native"]
    assert (errors, stored) == ([0] * 3, list("0123"))


def test_librdkafka_on_its_defaults_stays_in_order(site):
    """With no lingering, so that it has many batches in flight."""
    topic, errors, count = site.create("flowing", 16, partitions=2), [], 0
    producer = Producer(site.settings() | {"linger.ms": 0, "on_delivery": lambda it, _: errors.append(it)})

    def write(is_done):
        nonlocal count
        while not is_done():
            producer.produce(topic, str(count), f"van-{count % 8}")
            count += 1
            producer.poll(0)
            time.sleep(0.001)

    write(lambda: len(errors) >= 100)
    native = threading.Thread(
        target=site.nodes.produce, args=(topic, [(f"l{n}", "native") for n in range(9)])
    )
    native.start()
    write(lambda: not native.is_alive())
    last = count + 500
    write(lambda: count >= last)
    assert producer.flush(120) == 0 and not any(errors)
    stored = values(site, topic)
    assert stored.count("native") == 9
    for van in range(8):
        assert [int(it) for it in stored if it != "native" and int(it) % 8 == van] == [*range(van, count, 8)]
