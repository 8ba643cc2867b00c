"""Clients that only ask where slots end."""

import contextlib

from by_hand import Connection
from confluent_kafka import Consumer, KafkaException, TopicPartition
from programs import wait_for
from test_known_issues import WrongLog, known_issue


@known_issue("it does not ask who leads when a broker is no longer listed, nor while a dead one is")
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
        wait_for(lambda: leader.id not in monitor.list_topics(other, 60).brokers, lambda: "it is listed")
        try:
            monitor.get_watermark_offsets(slot, 10)
        except KafkaException as error:
            monitor.list_topics(topic, 60)
            assert monitor.get_watermark_offsets(slot, 60) == (0, 0), "it does not even help to ask"
            raise WrongLog(str(error)) from None
