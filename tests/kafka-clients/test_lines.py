"""Kafka's records mean the same after they have been through the command line, or a change of settings."""

import time
from pathlib import Path

from confluent_kafka import Consumer, Message, Producer, TopicPartition
from nodes import Nodes
from programs import Site, wait_for


def fetch(site: Site, topic: str, count: int) -> list[Message]:
    consumer = Consumer(site.settings() | {"group.id": topic})
    consumer.assign([TopicPartition(topic, 0, 0)])
    records = consumer.consume(count, 60)
    consumer.close()
    return records


def test_a_copy_keeps_a_tombstone_apart_from_an_empty_value(site: Site) -> None:
    producer, source, copy = Producer(site.settings()), site.create("state", 1), site.create("copy", 1)
    for value in (None, b""):
        producer.produce(source, value, "van-7")
    assert producer.flush(60) == 0
    site.nodes.tidelog("produce", copy, input=site.nodes.tidelog("consume", source, "--json", "--until-end"))
    assert [it.value() for it in fetch(site, copy, 2)] == [None, b""]


def test_the_replay_of_a_dump_has_only_committed_records(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path / "nodes")
    nodes.up_flags = ["--object-store", f"file://{tmp_path}/store"]
    with nodes, Site(nodes, tmp_path) as site:
        topic, replay = site.create("bills", 1), site.create("replay", 1)
        producer = Producer(site.settings() | {"transactional.id": "billing"})
        producer.init_transactions(60)
        for value in ("aborted", "committed"):
            producer.begin_transaction()
            producer.produce(topic, value, "van-7")
            assert producer.flush(60) == 0
            (producer.abort_transaction if value == "aborted" else producer.commit_transaction)(60)
        # The next to start waits until every marker is written.
        Producer(site.settings() | {"transactional.id": "billing"}).init_transactions(60)
        (partition,) = nodes.led_partitions(topic)
        nodes.reshard("roll", topic, partition["id"])

        def objects() -> list[Path]:
            return [it for it in tmp_path.glob(f"store/data/{partition['id']:020}-*") if "#" not in it.name]

        wait_for(objects, lambda: "it is not archived")
        nodes.tidelog("produce", replay, input=nodes.tidelog("dump", objects()[0]))
        assert [it["value"] for it in nodes.json("consume", replay, "--until-end") if "key" in it] == [
            "committed"
        ]


def test_saved_key_seq_headers_stay_when_numbering_is_switched_off(site: Site) -> None:
    producer, topic = Producer(site.settings()), site.create("switched", 1, "--key-seq-header")
    producer.produce(topic, "48211", "van-7", headers=[("key_seq", b"1")])
    assert producer.flush(60) == 0
    site.nodes.tidelog("stream", "configure", topic, "--key-seq-header=off")
    time.sleep(3)
    for _ in range(2):
        assert fetch(site, topic, 1)[0].headers() == [("key_seq", b"1")]
