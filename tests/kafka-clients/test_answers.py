"""Answers that no client would question, and that must therefore be true."""

import contextlib
import itertools
import json
import subprocess

import pytest
from by_hand import Connection, batch
from confluent_kafka import Consumer, Producer, TopicPartition
from programs import Site, wait_for
from test_failover import paused

INVALID_TIMESTAMP, DUPLICATE_SEQUENCE_NUMBER, NOT_ENOUGH_REPLICAS = 32, 46, 19
UNKNOWN_SERVER_ERROR, REQUEST_TIMED_OUT, TOPIC_AUTHORIZATION_FAILED = -1, 7, 29
VANS = [f"van-{n}" for n in range(20)]


def values(site, topic, *flags):
    return [it["value"] for it in site.nodes.json("consume", topic, "--until-end", *flags) if "key" in it]


def test_kafkajs_is_not_told_that_a_record_is_saved_because_another_had_its_number(site):
    """Its first send fails in one slot, so it takes back the numbers of both. The third is no retry."""
    script = """
        const kafka = new (require("kafkajs").Kafka)({ brokers: [process.argv[1]], logLevel: 0 });
        const producer = kafka.producer({ idempotent: true });
        const send = (...messages) => producer.send({ topic: "reused", messages });
        const [first, second] = ["first", "second"].map((value) => ({ partition: 0, value }));
        producer.connect()
          .then(() => send(first, { partition: 1, key: "k".repeat(65537), value: "" }).catch(() => {}))
          .then(() => send(second))
          .then(() => send(first))
          .then(() => process.exit());"""
    topic = site.create("reused", 2)
    site.start("kafkajs", "node", "-e", script, site.nodes.nodes[0]["kafka"]).finish()
    assert values(site, topic) == ["first", "second", "first"]


def test_a_repeat_from_before_the_last_five_batches_is_called_saved(site):
    topic, connection = site.create("old-repeat", 1), Connection(site.nodes).name_library("apache-kafka-java")
    producer = connection.producer_id()
    assert [connection.produce(topic, batch(str(n), producer, n)) for n in range(8)] == [
        (0, n) for n in range(8)
    ]
    assert connection.produce(topic, batch("1", producer, 1))[0] == DUPLICATE_SEQUENCE_NUMBER
    assert len(values(site, topic)) == 8


def test_a_batch_does_not_take_the_place_of_one_that_found_no_topic(site):
    """After a deletion, a new topic takes any first number from an older producer."""
    connection = Connection(site.nodes)
    producer = connection.producer_id()
    site.nodes.tidelog("stream", "delete", site.create("scratch", 1))
    assert connection.produce("late", batch("first", producer, 0))[0] != 0
    topic = site.create("late", 1)
    assert connection.produce(topic, batch("second", producer, 1))[0] == NOT_ENOUGH_REPLICAS
    assert connection.produce(topic, batch("first", producer, 0)) == (0, 0)


def test_one_credential_cannot_use_up_the_numbers_of_anothers_producer(secured_site):
    nodes, topic = secured_site.nodes, secured_site.create("forged", 1)
    forger, honest = (
        Connection(nodes, 0, nodes.issue(it, "--produce", topic)) for it in ["forger", "honest"]
    )
    producer = honest.producer_id()
    for n in range(8):
        assert forger.produce(topic, batch("forged", producer, n)) == (0, n)
    assert honest.produce(topic, batch("honest", producer, 0)) == (0, 8)
    assert forger.produce(topic, batch("forged", producer, 0, epoch=1)) == (0, 9)
    assert honest.produce(topic, batch("honest", producer, 1)) == (0, 10)


def test_a_retry_under_a_new_credential_is_not_stored_again(secured_site: Site) -> None:
    nodes, topic = secured_site.nodes, secured_site.create("rotated", 1)
    old, new = (Connection(nodes, 0, nodes.issue(it, "--produce", topic)) for it in ["outgoing", "incoming"])
    producer = old.producer_id()
    for n in range(2):
        assert old.produce(topic, batch(f"km {n}", producer, n, timestamp=1000 + n)) == (0, n)
    for first, epoch in (1, 0), (0, 1):
        assert new.produce(topic, batch("km 1", producer, first, epoch, 1001))[0] == UNKNOWN_SERVER_ERROR
    assert new.produce(topic, batch("km 1", producer, 0, 2, 1002)) == (0, 2)


@pytest.mark.parametrize("epoch", [0, 1])
def test_saramas_restamped_retry_under_a_new_credential_is_not_stored_again(
    secured_site: Site, epoch: int
) -> None:
    nodes, topic = secured_site.nodes, secured_site.create(f"rotated-sarama-{epoch}", 1)
    old, new = (
        Connection(nodes, 0, nodes.issue(f"{it}-{topic}", "--produce", topic)).name_library("sarama")
        for it in ["outgoing", "incoming"]
    )
    producer = old.producer_id()
    assert old.produce(topic, batch("km 0", producer, 0, timestamp=1000)) == (0, 0)
    assert new.produce(topic, batch("km 0", producer, 0, epoch, 1001))[0] == UNKNOWN_SERVER_ERROR
    assert new.produce(topic, batch("km 1", producer, 0, epoch + 1, 1002)) == (0, 1)


def sarama_and_its_replacement(site: Site, topic: str) -> tuple[Connection, Connection]:
    outgoing = site.nodes.issue(f"outgoing-{topic}", "--produce", topic)
    incoming = site.nodes.issue(f"incoming-{topic}", "--produce", topic, "--replaces", outgoing[0])
    old, new = (Connection(site.nodes, 0, it).name_library("sarama") for it in [outgoing, incoming])
    return old, new


def test_saramas_equal_record_under_a_new_credential_is_stored(secured_site: Site) -> None:
    topic = secured_site.create("rotated-heartbeat", 1)
    old, new = sarama_and_its_replacement(secured_site, topic)
    producer = old.producer_id()
    for n in range(2):
        assert old.produce(topic, batch("alive", producer, n, timestamp=1000 + n)) == (0, n)
    assert new.produce(topic, batch("alive", producer, 1, 0, 1002)) == (0, 1)
    assert new.produce(topic, batch("alive", producer, 2, 0, 1003)) == (0, 2)
    assert values(secured_site, topic) == ["alive"] * 3


def test_saramas_recut_retry_under_a_new_credential_is_stored_once(secured_site: Site) -> None:
    topic = secured_site.create("rotated-and-recut", 1)
    old, new = sarama_and_its_replacement(secured_site, topic)
    producer = old.producer_id()
    assert old.produce(topic, batch(["1", "2"], producer, 0, timestamp=1000))[0] == 0
    new.produce(topic, batch("2", producer, 0, 1, 1001))
    assert values(secured_site, topic) == ["1", "2"]


def test_a_revocation_denies_no_batch_that_is_stored(secured_site: Site) -> None:
    nodes, topic = secured_site.nodes, secured_site.create("revoked", 1, "--replicas", 1)
    holder, writer = nodes.leader_of(topic), nodes.issue(topic, "--produce", topic)
    connection = Connection(nodes, (holder + 1) % 3, writer)
    producer = connection.producer_id()
    assert connection.produce(topic, batch("first", producer, 0)) == (0, 0)
    awake = ["--cluster", nodes.nodes[(holder + 1) % 3]["listen"]]

    def is_revoked() -> bool:
        """The frozen node never confirms it. If it led the metadata group, a try may do nothing."""
        with pytest.raises(subprocess.CalledProcessError):
            nodes.tidelog("credential", "revoke", writer[0], "--timeout", "1s", *awake)
        listed = nodes.json("credential", "list", *awake)
        return [it["revoked"] for it in listed if it["id"] == writer[0]] == [True]

    with paused(nodes.nodes[holder]):
        connection.begin_produce(topic, batch("on its way", producer, 1))
        wait_for(is_revoked, lambda: "it is not revoked")
        error, _ = connection.produced()
    nodes.tidelog("produce", topic, input="van last\n")
    assert error != TOPIC_AUTHORIZATION_FAILED or "on its way" not in values(secured_site, topic)


def test_a_batch_in_doubt_at_a_withdrawal_is_not_refused_to_move_its_client(secured_site: Site) -> None:
    """librdkafka's refusals are put off while it leaves a lost node, under a code that says "not stored"."""
    nodes, topic = secured_site.nodes, secured_site.create("withdrawn", 1, "--replicas", 1)
    holder, writer = nodes.leader_of(topic), nodes.issue(topic, "--produce", topic, "--consume", topic)
    connection = Connection(nodes, (holder + 1) % 3, writer).name_library("librdkafka", "2.8.0")
    producer, awake = connection.producer_id(), ["--cluster", nodes.nodes[(holder + 1) % 3]["listen"]]
    # Only a request of this version has the node note which others are up.
    connection.begin_produce(topic, batch("first", producer, 0), version=8)
    connection.receive()
    assert values(secured_site, topic) == ["first"]
    with paused(nodes.nodes[holder]):
        connection.begin_produce(topic, batch("on its way", producer, 1))
        # The frozen node never confirms it. If it led the metadata group, a try may do nothing.
        for _ in range(3):
            with contextlib.suppress(subprocess.CalledProcessError):
                nodes.tidelog(
                    "credential", "withdraw", writer[0], "--produce", topic, "--timeout", "1s", *awake
                )
        error, _ = connection.produced()
    assert error in (UNKNOWN_SERVER_ERROR, REQUEST_TIMED_OUT)


def write_by_crc32(site, topic, vans=VANS):
    """The errors."""
    producer, errors = Producer(site.settings() | {"enable.idempotence": True}), []
    for van in vans:
        producer.produce(
            topic, "kafka", van, on_delivery=lambda error, _: errors.append(error and error.name())
        )
    assert producer.flush(120) == 0
    return errors


def test_a_key_that_librdkafka_has_placed_is_found_and_not_put_in_a_second_slot(site):
    topic = site.create("theirs", 64)
    assert write_by_crc32(site, topic) == [None] * len(VANS)
    partition = site.nodes.json("stream", "describe", topic)[0]["partitions"][0]["id"]
    site.nodes.reshard("split", topic, partition)
    lines = "".join(json.dumps({"key": van, "value": "native"}) + "\n" for van in VANS * 500)
    answers = site.nodes.json("produce", topic, input=lines)
    assert len(answers) == 500 * len(VANS) and all("--partitioner" in str(it) for it in answers)
    # One is unknown only if the ack that says so is lost.
    assert sum(it["outcome"] == "refused" for it in answers) > len(answers) / 2
    for van in VANS[:4]:
        assert values(site, topic, "--key", van) == ["kafka"]


def test_librdkafka_is_refused_where_it_would_put_a_native_producers_key_in_a_second_slot(site):
    topic = site.create("ours", 1024)
    site.nodes.produce(topic, [(van, "native") for van in VANS])
    assert write_by_crc32(site, topic) == ["INVALID_RECORD"] * len(VANS)
    site.nodes.produce(topic, [(van, "native") for van in VANS])


def test_a_time_before_1970_is_refused(site):
    topic, connection = site.create("ancient", 1), Connection(site.nodes)
    assert connection.produce(topic, batch("old", timestamp=-5000))[0] == INVALID_TIMESTAMP
    assert connection.produce(topic, batch("none", timestamp=-1)) == (0, 0)


def test_a_fetch_that_does_not_wait_is_told_the_true_end(site):
    topic, writer, reader = site.create("ends", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    unknown = 0
    for offset in range(100):
        assert writer.produce(topic, batch("reading")) == (0, offset)
        for connection in [reader, Connection(site.nodes, 2)]:
            error, end, _ = connection.fetch(topic, offset, 0)
            assert (error, end) in [(0, offset + 1), (0, -1)]
            unknown += end == -1
    # It is unknown only if the leader takes half a second to say.
    assert unknown < 10


def test_a_group_is_listed_once_whichever_addresses_a_client_comes_from(site):
    consumer = Consumer(site.settings() | {"group.id": "listed"})
    consumer.commit(offsets=[TopicPartition(site.create("listed", 1), 0, 0)], asynchronous=False)

    def counts():
        for sources in itertools.product(["127.0.0.1", "127.0.0.2", "127.0.0.3"], repeat=3):
            yield sum(Connection(site.nodes, n, source=it).count_groups() for n, it in enumerate(sources))

    # Nodes that take each other for slow disagree for a moment.
    wait_for(lambda: set(counts()) == {1}, lambda: list(counts()))
