"""Compaction and the deletion of records, on real nodes that are killed while their topics reshard."""

import contextlib
import json
import random
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka import Consumer, KafkaError, Message, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic
from nodes import Nodes
from programs import Site, wait_for

SLOTS = 8
EAGER = {
    "cleanup.policy": "compact",
    "segment.ms": "1000",
    "min.cleanable.dirty.ratio": "0",
    "delete.retention.ms": "1000",
}
#: A key and a value, by slot and offset.
Log = dict[tuple[int, int], tuple[bytes, bytes | None]]


@pytest.fixture
def site_with_store(tmp_path: Path) -> Iterator[Site]:
    nodes = Nodes(tmp_path / "nodes")
    nodes.up_flags = ["--object-store", f"file://{tmp_path}/store"]
    # No backups are made here, so no object that a round has replaced is kept for them.
    nodes.node_flags = ["--backup-window", "0s"]
    with nodes, Site(nodes, tmp_path) as site:
        yield site


def create(site: Site, topic: str, configs: dict[str, str]) -> AdminClient:
    admin = AdminClient(site.settings())
    admin.create_topics([NewTopic(topic, SLOTS, config=configs)])[topic].result(60)
    return admin


def read(site: Site, topic: str) -> Log:
    settings = {"group.id": topic, "enable.partition.eof": True, "enable.auto.commit": False}
    log, ended = {}, set()
    with contextlib.closing(Consumer(site.settings() | settings)) as consumer:
        consumer.assign([TopicPartition(topic, slot, -2) for slot in range(SLOTS)])
        while len(ended) < SLOTS:
            assert (message := consumer.poll(60)) is not None
            if message.error():
                assert message.error().code() == KafkaError._PARTITION_EOF, message.error()
                ended.add(message.partition())
            else:
                log[message.partition(), message.offset()] = message.key(), message.value()
    return log


class Writer:
    def __init__(self, site: Site, topic: str) -> None:
        settings = {"enable.idempotence": True, "partitioner": "murmur2_random"}
        self.producer, self.topic, self.dice = Producer(site.settings() | settings), topic, random.Random(1)
        self.saved: Log = {}
        self.sent = 0

    def write(self, count: int) -> None:
        """Most changes are to a few keys. The others spread ever thinner, so every file keeps some."""
        for _ in range(count):
            self.sent += 1
            key = f"van-{self.dice.randrange(100 if self.dice.random() < 0.95 else self.sent)}"
            value = None if self.dice.random() < 0.1 else f"position {self.sent}"
            self.producer.produce(self.topic, value, key, on_delivery=self._note)
        assert self.producer.flush(120) == 0

    def _note(self, error: KafkaError | None, it: Message) -> None:
        assert error is None
        self.saved[it.partition(), it.offset()] = it.key(), it.value()

    def live(self) -> Log:
        latest = {key: place for place, (key, _) in sorted(self.saved.items())}
        return {place: self.saved[place] for place in latest.values() if self.saved[place][1] is not None}


def values_in(nodes: Nodes, files: list[Path]) -> set[bytes] | None:
    """Files are compressed, so only `dump` can search them. It fails for one that has just been replaced."""
    try:
        lines = [json.loads(line) for line in nodes.tidelog("dump", *files).splitlines()]
    except subprocess.CalledProcessError:
        return None
    return {line["value"].encode() for line in lines if line.get("value")}


@pytest.mark.parametrize("fixture", ["site", "site_with_store"])
def test_only_each_keys_latest_value_is_left_though_nodes_are_killed(
    fixture: str, request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    site = request.getfixturevalue(fixture)
    nodes, stop = site.nodes, threading.Event()
    create(site, "positions", EAGER)
    nodes.tidelog("stream", "configure", "positions", "--local-retention", "10s")
    writer = Writer(site, "positions")

    def write() -> None:
        while not stop.wait(0.05):
            writer.write(100)

    (thread := threading.Thread(target=write)).start()
    try:
        for victims in [0], [1], [2], [0, 1, 2]:
            stop.wait(4)
            ids = [it["id"] for it in nodes.json("stream", "describe", "positions")[0]["partitions"]]
            # Autoscaling may get there first, and splits again what is merged.
            with contextlib.suppress(subprocess.CalledProcessError):
                nodes.reshard("merge", "positions", *ids[victims[0] :][:2])
            for node in victims:
                nodes.kill(node)
            wait_for(lambda them=victims: not any(map(nodes.is_listening, them)), lambda: "they live")
            nodes.up()
    finally:
        stop.set()
        thread.join()
    assert len(writer.saved) == writer.sent > 4 * len(live := writer.live())

    def is_compacted() -> bool:
        log = read(site, "positions")
        assert live.items() <= log.items() <= writer.saved.items()
        return log == live

    def stored() -> set[bytes] | None:
        return values_in(nodes, [*nodes.folder.glob("**/sealed-*"), *tmp_path.glob("store/data/*")])

    wait_for(is_compacted, lambda: "old values can still be read", 120)
    wait_for(lambda: stored() == {value for _, value in live.values()}, lambda: "files have old values", 120)


def test_a_topic_that_said_compact_before_loses_nothing_until_it_is_switched_on(site: Site) -> None:
    admin = create(site, "earlier", EAGER)
    # It now has the settings that an earlier release gave such a topic: the policy, and no more.
    site.nodes.tidelog("stream", "configure", "earlier", "--compaction", "off", "--roll-age", "1s")

    def change(name: str, value: str) -> None:
        entry = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
        topic = ConfigResource("topic", "earlier", incremental_configs=[entry])
        admin.incremental_alter_configs([topic])[topic].result(60)

    change("cleanup.policy", "compact")
    topic = ConfigResource("topic", "earlier", set_config=EAGER)
    with pytest.deprecated_call():
        admin.alter_configs([topic])[topic].result(60)
    (writer := Writer(site, "earlier")).write(1000)
    threading.Event().wait(8)
    assert read(site, "earlier") == writer.saved
    assert admin.describe_configs([topic])[topic].result(60)["tidelog.compaction"].value == "false"
    change("tidelog.compaction", "true")
    wait_for(lambda: read(site, "earlier") == writer.live(), lambda: "it is not compacted")


def test_a_compacted_topic_refuses_a_record_without_a_key(site: Site) -> None:
    create(site, "keyed", {"cleanup.policy": "compact"})
    producer, errors = Producer(site.settings()), []
    producer.produce("keyed", "value", on_delivery=lambda error, _: errors.append(error.code()))
    producer.flush(60)
    assert errors == [KafkaError.INVALID_RECORD]


def test_deleted_records_are_hidden_at_once_and_their_files_go_though_some_slots_are_unused(
    site: Site,
) -> None:
    admin, producer = create(site, "trimmed", {"segment.ms": "1000"}), Producer(site.settings())
    for number in range(100):
        producer.produce("trimmed", str(number), "key", partition=0)
    assert producer.flush(60) == 0

    def delete_below(offset: int) -> None:
        (answer,) = admin.delete_records([TopicPartition("trimmed", 0, offset)]).values()
        assert answer.result(60).low_watermark == offset

    def sealed() -> int:
        partitions = site.nodes.json("stream", "describe", "trimmed", "--lineage")[0]["partitions"]
        return sum(it["end_offset"] is not None for it in partitions)

    delete_below(99)
    wait_for(sealed, lambda: "it does not roll")
    threading.Event().wait(12)
    assert read(site, "trimmed") == {(0, 99): (b"key", b"99")}
    delete_below(100)
    wait_for(lambda: not sealed(), lambda: "the file stays")
    assert read(site, "trimmed") == {}


def test_an_aborted_record_supersedes_nothing(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path / "nodes")
    with nodes, Site(nodes, tmp_path) as site:
        create(site, "totals", EAGER)
        producer = Producer(site.settings() | {"transactional.id": "counter"})
        producer.init_transactions(60)
        commit, abort = producer.commit_transaction, producer.abort_transaction
        for value, end, pause in ("old", commit, 0), ("right", commit, 0), ("aborted", abort, 8):
            producer.begin_transaction()
            producer.produce("totals", value, "van", partition=0)
            assert producer.flush(60) == 0
            # The last is open while its partition rolls and is compacted.
            threading.Event().wait(pause)
            end(60)
        wait_for(
            lambda: values_in(nodes, [*nodes.folder.glob("**/sealed-*")]) == {b"right"},
            lambda: "it is not compacted",
        )
        assert read(site, "totals") == {(0, 2): (b"van", b"right")}
