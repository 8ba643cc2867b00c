"""Clients that only ask where slots end, and the metrics of Kafka's groups."""

import contextlib
import time

from by_hand import Connection, array, text
from confluent_kafka import Consumer, Producer, TopicPartition
from programs import Site, wait_for
from test_failover import paused, site  # noqa: F401
from test_metrics import scrape

# ruff: noqa: F811


def test_librdkafka_finds_a_slots_end_when_its_leader_has_gone(site):
    topic, other = site.create("monitored", 1), site.create("other", 1)
    slot = TopicPartition(topic, 0)
    with contextlib.closing(Consumer(site.settings() | {"group.id": "monitor", "log_level": 0})) as monitor:
        assert monitor.get_watermark_offsets(slot, 60) == (0, 0)
        described = monitor.list_topics(topic, 60)
        leader = described.brokers[described.topics[topic].partitions[0].leader]
        gone = [it["kafka"] for it in site.nodes.nodes].index(f"{leader.host}:{leader.port}")
        site.nodes.kill(gone)
        for node in {0, 1, 2} - {gone}:
            wait_for(
                lambda n=node: Connection(site.nodes, n).count_brokers(other) == 2, lambda: "it is listed"
            )
        wait_for(
            lambda: all(it.port != leader.port for it in monitor.list_topics(other, 60).brokers.values()),
            lambda: "it is listed",
        )
        assert monitor.get_watermark_offsets(slot, 10) == (0, 0)


def test_a_broker_that_is_down_is_listed_at_anothers_address_but_not_for_a_producer(site):
    topic = site.create("forwarded", 1)

    def count_brokers(library, topics=()):
        """It asks as a producer does, that the topics be created."""
        question = array([text(it) for it in topics]) + b"\1"
        return int.from_bytes(Connection(site.nodes).name_library(library).ask(3, 4, question)[4:8])

    with paused(site.nodes.nodes[1]):
        wait_for(lambda: count_brokers("librdkafka", [topic]) == 2, lambda: "the frozen node is listed")
        wait_for(lambda: count_brokers("librdkafka") == 3, lambda: "its id is not listed", 10)
    site.nodes.kill(1)
    wait_for(lambda: count_brokers("sarama") == 2, lambda: "the dead node is listed")
    wait_for(lambda: count_brokers("librdkafka") == 3, lambda: "its id is not listed")
    assert count_brokers("librdkafka", [topic]) == 2


def test_one_stuck_slot_shows_by_the_age_of_its_first_committed_record(site: Site) -> None:
    topic = site.create("stuck", 64, "--compaction", "on")
    age = 'tidelog_group_lag_seconds{stream="stuck",group="billing",protocol="kafka"}'
    producer = Producer(site.settings() | {"transactional.id": "stuck", "log_level": 0})
    producer.init_transactions(60)
    for end in producer.abort_transaction, producer.commit_transaction:
        before = time.time()
        producer.begin_transaction()
        for slot in range(64):
            producer.produce(topic, "km 1", f"van-{slot}", partition=slot)
        producer.flush(60)
        end(60)
    after = time.time()
    site.nodes.reshard("split", topic, site.nodes.led_partitions(topic)[0]["id"])
    with contextlib.closing(Consumer(site.settings() | {"group.id": "billing", "log_level": 0})) as billing:
        slots = [TopicPartition(topic, slot, 4 if slot else 0) for slot in range(64)]
        billing.commit(offsets=slots, asynchronous=False)
        wait_for(lambda: age in scrape(site.nodes), lambda: "the group has no age")
        least, [seconds] = time.time() - after, scrape(site.nodes)[age]
        assert least - 0.01 <= seconds <= time.time() - before + 0.01
        billing.commit(offsets=[TopicPartition(topic, 0, 3)], asynchronous=False)
        wait_for(lambda: scrape(site.nodes).get(age) == [0], lambda: "a marker counts as a record")
