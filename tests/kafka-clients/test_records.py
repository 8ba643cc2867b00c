"""What a record keeps, and how a reader finds its place."""

import json
import time

import pytest
from confluent_kafka import OFFSET_BEGINNING, OFFSET_END, Consumer, KafkaError, Producer, TopicPartition
from programs import read, wait_for

CODECS = ["gzip", "snappy", "lz4", "zstd"]


def produce(site, topic, records, settings=None):
    """The error or else the offset of each record, which is given as the arguments of `produce`."""
    producer, outcomes = Producer(site.settings() | (settings or {})), {}
    for n, record in enumerate(records):

        def on_delivery(error, it, n=n):
            outcomes[n] = error or it.offset()

        producer.produce(topic, **{"partition": 0} | record, on_delivery=on_delivery)
    assert producer.flush(120) == 0
    return [outcomes[n] for n in range(len(outcomes))]


def consumer_at(site, topic, offset, settings=None):
    consumer = Consumer(site.settings() | {"group.id": topic, "enable.auto.commit": False} | (settings or {}))
    consumer.assign([TopicPartition(topic, 0, offset)])
    return consumer


def numbered(numbers):
    return [{"value": str(n)} for n in numbers]


def roll(site, topic):
    partition = site.nodes.json("stream", "describe", topic)[0]["partitions"][0]["id"]
    site.nodes.reshard("roll", topic, partition)


def test_headers_timestamps_and_nulls_are_kept(site):
    topic = site.create("kept", 1)
    records = [
        {
            "key": b"van",
            "value": b"\xff",
            "timestamp": 1234,
            "headers": [("a", b"1"), ("a", None), ("", b"")],
        },
        {"key": None, "value": b"", "timestamp": 2**62, "headers": None},
        {"key": b"", "value": None, "timestamp": 1, "headers": None},
    ]
    assert produce(site, topic, records) == [0, 1, 2]
    found = consumer_at(site, topic, OFFSET_BEGINNING, {"check.crcs": True}).consume(3, 60)
    parts = [(it.key(), it.value(), it.timestamp()[1], it.headers()) for it in found]
    assert parts == [tuple(it.values()) for it in records]


def test_every_codec_of_every_client(site):
    topic = site.create("codecs", 8)
    clients = [(client, codec) for client in ["java", "confluent"] for codec in CODECS]
    writers = {it: site.client(it[0], "write", topic, {"compression.type": it[1]}) for it in clients}
    # It uses Snappy by default.
    writers["franz", "snappy"] = site.client("franz", "write", topic)
    for (client, codec), writer in writers.items():
        writer.send(f"{client}-{codec} {'reading' * 20}{n}" for n in range(2000))
    acknowledged = [it for writer in writers.values() for it in writer.finish().records()]
    assert len(acknowledged) == 2000 * len(writers)
    assert sorted(read(site.client("java", "read", topic), len(acknowledged))) == sorted(acknowledged)


@pytest.mark.parametrize("codec", CODECS)
def test_librdkafka_does_compress(site, codec):
    """It sends plain batches, and says nothing, to a broker that lists too few versions."""
    topic, statistics = site.create(f"compressed-{codec}", 1), []
    settings = {"compression.type": codec, "statistics.interval.ms": 100, "stats_cb": statistics.append}
    producer = Producer(site.settings() | settings)
    producer.produce(topic, "x" * 500_000)
    wait_for(
        lambda: producer.poll(0.1) and statistics and json.loads(statistics[-1])["txmsgs"], lambda: statistics
    )
    assert producer.flush(60) == 0 and json.loads(statistics[-1])["tx_bytes"] < 100_000


def test_a_record_that_is_too_large_is_refused_and_its_producer_goes_on(site):
    topic = site.create("large", 1)
    records = [{"value": "a"}, {"key": "k" * 65537}, {"value": "x" * 2**20}, {"value": "x" * (2**20 + 1)}, {}]
    settings = {"message.max.bytes": 10**7, "batch.num.messages": 1, "enable.idempotence": True}
    outcomes = [it if isinstance(it, int) else it.name() for it in produce(site, topic, records, settings)]
    assert outcomes == [0, "INVALID_RECORD", 1, "MSG_SIZE_TOO_LARGE", 2]
    found = consumer_at(site, topic, 0, {"max.partition.fetch.bytes": 1000}).consume(3, 60)
    assert [len(it.value() or "") for it in found] == [1, 2**20, 0]

    java = site.client("java", "write", topic)
    java.send([f"{'k' * 65537} reading"] * 2)
    wait_for(lambda: len(java.lines()) == 2, java.complaint)
    java.send(["van next"])
    *refused, saved = java.finish().lines()
    assert saved == "0 3 van next" and all("a key is at most 64 KiB" in line for line in refused)


def test_a_producer_may_ask_for_no_acks(site):
    topic = site.create("unacknowledged", 1)
    produce(site, topic, numbered(range(1000)), {"acks": 0, "batch.num.messages": 10})
    assert [int(it.value()) for it in consumer_at(site, topic, 0).consume(1000, 60)] == list(range(1000))


def test_seeking_by_offset_and_by_time_across_reshards(site):
    topic, times = site.create("seeks", 4), []
    for hundreds in range(3):
        times.append(int(time.time() * 1000))
        produce(site, topic, numbered(range(100 * hundreds, 100 * hundreds + 100)))
        produce(site, topic, [{"partition": 1}] * 77)
        roll(site, topic)
    consumer = consumer_at(site, topic, OFFSET_END)
    assert consumer.get_watermark_offsets(TopicPartition(topic, 0), 60) == (0, 300)
    assert consumer.get_watermark_offsets(TopicPartition(topic, 3), 60) == (0, 0)
    for at, offset in zip([*times, times[-1] + 10**6], [0, 100, 200, OFFSET_END], strict=True):
        assert consumer.offsets_for_times([TopicPartition(topic, 0, at)], 60)[0].offset == offset
    for offset in [299, 0, 100, 199, 42]:
        consumer.assign([TopicPartition(topic, 0, offset)])
        found = consumer.poll(60)
        assert (found.offset(), int(found.value())) == (offset, offset)

    beyond = consumer_at(site, topic, 301, {"auto.offset.reset": "error"}).poll(60).error()
    assert beyond.code() == KafkaError._AUTO_OFFSET_RESET and "out of range" in beyond.str()


def test_offsets_outlast_retention(site):
    topic = site.create("expiring", 1, "--retention", "1s")
    produce(site, topic, numbered(range(50)))
    roll(site, topic)
    consumer = consumer_at(site, topic, OFFSET_END)
    marks = TopicPartition(topic, 0)
    wait_for(lambda: consumer.get_watermark_offsets(marks, 60) == (50, 50), lambda: "nothing has expired")
    site.nodes.tidelog("stream", "configure", topic, "--retention", "off")
    assert produce(site, topic, numbered([50])) == [50]
    assert consumer_at(site, topic, 7, {"auto.offset.reset": "earliest"}).poll(60).offset() == 50


def test_kcat_and_native_clients_share_a_topic(site):
    topic = site.create("shared", 16)

    def kcat(*args, lines=()):
        program = site.start("kcat", "kcat", "-b", site.bootstrap, "-t", topic, *args)
        program.send(lines)
        return program.finish().lines()

    assert f'  topic "{topic}" with 16 partitions:' in kcat("-L")
    vans = [f"van-{n}" for n in range(40)]
    kcat("-P", "-K:", "-H", "by=kcat", "-X", "partitioner=murmur2", lines=[f"{van}:first" for van in vans])
    site.nodes.produce(topic, [(van, "second") for van in vans])

    found = [line.split() for line in kcat("-C", "-e", "-f", "%k %p %s %h\n")]
    natively = [it for it in site.nodes.json("consume", topic, "--until-end") if "key" in it]
    for van in vans:
        (_, slot, *first), (_, same_slot, *second) = (it for it in found if it[0] == van)
        assert (first, second, slot) == (["first", "by=kcat"], ["second"], same_slot)
        assert [it["value"] for it in natively if it["key"] == van] == ["first", "second"]
