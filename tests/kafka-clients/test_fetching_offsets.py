"""A consumer that asks for its group's offsets while voters are down."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, TopicPartition
from nodes import Nodes

# Longer than a node waits for a coordinator.
OUTAGE_S = 15


def voters(nodes: Nodes) -> list[int]:
    addresses = nodes.json("status")[0]["metadata"]["voters"]
    return [place for place, node in enumerate(nodes.nodes) if node["listen"] in addresses]


def consumer_at_1(nodes: Nodes, group: str) -> Consumer:
    servers = ",".join(node["kafka"] for node in nodes.nodes)
    consumer = Consumer(
        {"bootstrap.servers": servers, "group.id": group, "enable.auto.commit": False, "log_level": 0}
    )
    assert commits(consumer)
    return consumer


def commits(consumer: Consumer) -> bool:
    try:
        return not consumer.commit(offsets=[TopicPartition("t", 0, 1)], asynchronous=False)[0].error
    except KafkaException:
        return False


def make_topic(nodes: Nodes, replicas: int) -> None:
    nodes.tidelog("stream", "create", "t", "--slots", "1", "--partitions", "1", "--replicas", str(replicas))
    nodes.tidelog("produce", "t", input="van first\nvan second\n")


def next_value(consumer: Consumer) -> bytes | None:
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if (message := consumer.poll(1)) and not message.error():
            return message.value()
    return None


def test_librdkafka_reads_once_its_coordinator_is_back(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path)
    nodes.count = 7
    with nodes:
        make_topic(nodes, 3)
        consumer = consumer_at_1(nodes, "billing")
        # In a new cluster they are every coordinator's voters too.
        for place in voters(nodes):
            nodes.kill(place)
        consumer.assign([TopicPartition("t", 0)])
        time.sleep(OUTAGE_S)
        nodes.up()
        assert next_value(consumer) == b"second"
        consumer.close()


def test_a_group_finds_its_place_without_the_metadata_group(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path)
    nodes.count = 12
    with nodes:
        # That moves each group's votes to other nodes.
        for place in voters(nodes):
            nodes.tidelog("node", "drain", nodes.nodes[place]["listen"])
        make_topic(nodes, 5)
        consumers = [consumer_at_1(nodes, f"group-{number}") for number in range(12)]
        for place in voters(nodes)[:2]:
            nodes.kill(place)
        time.sleep(5)
        with ThreadPoolExecutor(len(consumers)) as pool:
            served = [
                it for it, is_served in zip(consumers, pool.map(commits, consumers), strict=True) if is_served
            ]
        assert served, "no coordinator has kept its majority"
        for consumer in served:
            consumer.assign([TopicPartition("t", 0)])
            assert next_value(consumer) == b"second"
        for consumer in consumers:
            consumer.close()
