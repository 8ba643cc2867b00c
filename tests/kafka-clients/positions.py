"""A topic that has a partition for each way in which a slot can end, what can befall it, and its readers."""

import contextlib
import copy
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import zlib
from collections.abc import Callable

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from programs import PYTHON_MEMBER, TOOLS, Program, Site, wait_for
from shards import Consumer as ShardConsumer
from shards import iterator
from test_partitioners import is_listening
from test_restores import archive

from cluster import PROGRAM

# A topic that drops resends takes no transactions.
EDGES = {
    "numbered": ["record", "resend", "nothing"],
    "transacted": ["record", "commit", "abort", "commit and abort", "nothing", "open"],
}
SLOTS = range(12)
RECORDS = ["record" for _ in SLOTS]
# Consumers that read uncommitted records get it, and others do not.
ABORTED = "aborted"


class Topic:
    def __init__(self, site: Site, name: str, kind: str, *more_flags: str) -> None:
        self.site, self.name, self.values = site, name, []
        flags = ["--partitioner", "crc32", *(["--key-seq-header"] if kind == "numbered" else [])]
        site.create(name, len(SLOTS), *flags, *more_flags, partitions=len(SLOTS) // 2)
        # Each partition has two slots, so that it can be split. Both end alike, and they go on differently.
        self.endings = [EDGES[kind][slot // 2 % len(EDGES[kind])] for slot in SLOTS]
        turn = zlib.crc32(name.encode())
        self.beginnings = [EDGES[kind][(slot + turn) % len(EDGES[kind])] for slot in SLOTS]
        # Those of its `values` that compaction has dropped since.
        self.dropped: list[str] = []
        # How the transaction that an edge leaves open will end, and what ends it.
        self.outcome = "commit"
        self.end_transaction: Callable[[], None] = lambda: None
        # While one is open, the values that it will commit.
        self.undecided: list[str] | None = None
        self.admin, self.numbers = AdminClient(site.settings()), [0 for _ in SLOTS]
        self.keys = {zlib.crc32(b"van-%d" % n) % len(SLOTS): f"van-{n}" for n in range(200)}

    def write(self, edges: list[str]) -> None:
        """Gives each slot its edge. `values` gains those that a reader must get."""
        plain = Producer(self.site.settings() | {"enable.idempotence": True})
        for outcome in ["commit", "abort"]:
            if slots := [slot for slot in SLOTS if outcome in edges[slot]]:
                self._begin(outcome, slots)
                self.end_transaction()
        for slot in SLOTS:
            if edges[slot] == "record":
                self.numbers[slot] += 1
                self._send(plain, slot, self._new_value(slot), key_seq=str(self.numbers[slot]))
            elif edges[slot] == "resend":
                self._send(plain, slot, "resent", key_seq=str(self.numbers[slot]))
        assert plain.flush(90) == 0

    def open_transaction(self, edges: list[str]) -> None:
        if slots := [slot for slot in SLOTS if edges[slot] == "open"]:
            self._begin(self.outcome, slots)

    def _begin(self, outcome: str, slots: list[int]) -> None:
        settings = self.site.settings() | {"transactional.id": self.name, "transaction.timeout.ms": 600_000}
        producer = Producer(settings)
        producer.init_transactions(90)
        producer.begin_transaction()
        values = {slot: f"{slot}/t{len(self.values)}" for slot in slots if outcome == "commit"}
        for slot in slots:
            self._send(producer, slot, values.get(slot, ABORTED))
        assert producer.flush(90) == 0

        def end() -> None:
            getattr(producer, f"{outcome}_transaction")(90)
            self.values += values.values()
            self.undecided, self.end_transaction = None, lambda: None
            # This waits for the markers.
            Producer(settings).init_transactions(90)

        self.undecided, self.end_transaction = list(values.values()), end

    def _new_value(self, slot: int) -> str:
        self.values.append(f"{slot}/{len(self.values)}")
        return self.values[-1]

    def _send(self, producer: Producer, slot: int, value: str, **headers: str) -> None:
        def on_delivery(error: object, _: object) -> None:
            assert not error

        producer.produce(self.name, value, self.keys[slot], slot, on_delivery, headers=headers)

    def _describe(self, *flags: str) -> list[dict]:
        return self.site.nodes.json("stream", "describe", self.name, *flags)[0]["partitions"]

    def partitions(self) -> list[int]:
        return [it["id"] for it in self._describe()]

    def commits(self, group: str) -> list[int]:
        asked = ConsumerGroupTopicPartitions(group, [TopicPartition(self.name, slot) for slot in SLOTS])
        found = self.admin.list_consumer_group_offsets([asked])[group].result(60).topic_partitions
        return [it.offset for it in sorted(found, key=lambda it: it.partition)]

    def commit(self, group: str, offsets: list[int]) -> None:
        places = [TopicPartition(self.name, slot, offsets[slot]) for slot in SLOTS]
        self.admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, places)])[group].result(
            60
        )

    def read_to_the_end(self) -> None:
        """As Streams does before it starts."""
        settings = {"group.id": "unused", "enable.partition.eof": True, "enable.auto.commit": False}
        consumer, ended = Consumer(self.site.settings() | settings), set()
        consumer.assign([TopicPartition(self.name, slot, -2) for slot in SLOTS])

        def has_ended() -> bool:
            ended.update(
                it.partition()
                for it in consumer.consume(100, 0.2)
                if it.error() and it.error().name() == "_PARTITION_EOF"
            )
            return len(ended) == len(SLOTS)

        wait_for(has_ended, lambda: f"it reaches the end of only {ended}", 60)
        consumer.close()

    # What can befall it. Each calls `read` while nothing is deleted yet.

    def roll(self, read: Callable[[], None]) -> None:
        for partition in self.partitions():
            self.site.nodes.reshard("roll", self.name, partition)
        read()

    def split(self, read: Callable[[], None]) -> None:
        for partition in self.partitions():
            self.site.nodes.reshard("split", self.name, partition)
        read()

    def merge(self, read: Callable[[], None]) -> None:
        while len(partitions := self.partitions()) > 1:
            self.site.nodes.reshard("merge", self.name, *partitions[:2])
        read()

    def expire(self, read: Callable[[], None]) -> None:
        self.roll(read)
        self.site.nodes.tidelog("stream", "configure", self.name, "--retention", "1s")

        def has_expired() -> bool:
            """With a store, an empty one stays for the sake of its tables."""
            sealed = [it for it in self._describe("--lineage") if it["state"] == "sealed"]
            return all(it["end_offset"] == it["start_offset"] for it in sealed)

        wait_for(has_expired, lambda: "it is kept")
        self.site.nodes.tidelog("stream", "configure", self.name, "--retention", "1d")

    def purge(self, read: Callable[[], None]) -> None:
        read()
        for done in self.admin.delete_records([TopicPartition(self.name, it, -1) for it in SLOTS]).values():
            done.result(60)

    def move(self, read: Callable[[], None]) -> None:
        """Its nodes start from copies of their folders, as on other machines. The offsets then jump."""
        nodes, before = self.site.nodes, self.partitions()
        self._stop_nodes()
        shutil.copytree(
            (nodes.folder / "data").rename(nodes.folder / "old"), nodes.folder / "data", symlinks=True
        )
        shutil.rmtree(nodes.folder / "old")
        nodes.environment["TIDELOG_RUN_DIR"] = tempfile.mkdtemp(dir=self.site.folder)
        nodes.up()
        wait_for(lambda: not set(before) & set(self.partitions()), lambda: "its offsets do not jump", 60)
        read()

    def archive(self, read: Callable[[], None]) -> None:
        """Only the object store is left with its records."""
        self.site.nodes.tidelog("stream", "configure", self.name, "--local-retention", "0s")
        archive(self.site, self.name)
        wait_for(lambda: not list(self.site.nodes.folder.glob("**/sealed-*")), lambda: "it is not released")
        read()

    def compact(self, read: Callable[[], None]) -> None:
        """A slot has one key. It loses the records that a partition ends in, and the next begins with."""
        self.roll(read)
        self.write(RECORDS)
        self.dropped = list(self.values)
        self.write(RECORDS)
        self.roll(read)
        self.site.nodes.tidelog("stream", "configure", self.name, "--compaction", "on")
        wait_for(lambda: len(Native(self).values()) == len(SLOTS), lambda: "it is not compacted")

    def restore(self, read: Callable[[], None]) -> None:
        """A new cluster at the same addresses gets its records, and its groups' commits, from the store."""
        nodes = self.site.nodes
        archive(self.site, self.name)
        self._stop_nodes()
        for node in nodes.nodes:
            shutil.rmtree(node["dir"])
        nodes.environment["TIDELOG_RUN_DIR"] = tempfile.mkdtemp(dir=self.site.folder)
        nodes.up_flags[0] = "--restore"
        nodes.up()
        self._accept_torn_transactions()
        read()

    def seal(self, read: Callable[[], None]) -> None:
        """Each partition loses one of its two replicas, and is sealed by force. No record is lost."""
        nodes, old = self.site.nodes, self.partitions()
        for node in range(nodes.count):
            address = nodes.nodes[node]["listen"]
            if struck := [
                it["id"] for it in self._describe() if it["id"] in old and address in it["replicas"]
            ]:
                nodes.kill(node)
                wait_for(lambda it=address: not is_listening(it), lambda: "it is still dying")
                for partition in struck:
                    wait_for(lambda it=partition: self._try_to_seal(it), lambda: "it is not sealed")
                nodes.up()
        self._accept_torn_transactions()
        read()

    def _try_to_seal(self, partition: int) -> bool:
        with contextlib.suppress(subprocess.CalledProcessError):
            if partition not in self.partitions():
                return True
            self.site.nodes.tidelog("partition", "force-seal", self.name, partition, "--accept-loss")
        return False

    def _accept_torn_transactions(self) -> None:
        if "commit" in self.endings:
            self.site.nodes.tidelog("stream", "accept-torn-transactions", self.name)

    def _stop_nodes(self) -> None:
        nodes = self.site.nodes
        for node in nodes.nodes:
            os.kill(node["pid"], signal.SIGTERM)
        wait_for(lambda: not any(map(nodes.is_listening, range(nodes.count))), lambda: "they do not stop")
        nodes.tidelog("cluster", "down", "--dir", nodes.folder / "data")


class Member:
    """A Kafka client in a group. If it is told that it is out of range, it goes to the end."""

    def __init__(self, topic: Topic, client: str, group: str, commits: list[int]) -> None:
        self.topic, self.client, self.group, site = topic, client, group, topic.site
        topic.commit(group, commits)
        if client in ("sarama", "kafka-python"):
            command = [TOOLS / "application", "read"] if client == "sarama" else [*PYTHON_MEMBER, 200]
            self.program = site.start(client, *command, site.bootstrap, topic.name, group, "latest")
        elif client == "kcat":
            flags = ["-b", site.bootstrap, "-Euf", "%p %o %k %s\n", "-G", group, topic.name]
            self.program = site.start(client, "kcat", *flags)
        else:
            settings = {"group.id": group, "auto.offset.reset": "latest", "isolation.level": "read_committed"}
            self.program: Program = site.client(client, "read", topic.name, settings)

    def values(self) -> list[str]:
        uncommitted = [ABORTED, *(self.topic.undecided or [])]
        return [it.value for it in self.program.records() if it.value not in uncommitted]

    def successor(self) -> Callable[[], "Member"]:
        """Starts one from what this has committed, once that covers its records."""
        ends = {it.slot: it.offset + 1 for it in self.program.records()}
        commits: list[int] = []

        def has_committed() -> bool:
            commits[:] = self.topic.commits(self.group)
            return all(commits[slot] >= end for slot, end in ends.items())

        wait_for(has_committed, lambda: f"{self.client} has committed {commits}, and read up to {ends}")
        return lambda: Member(self.topic, self.client, f"{self.group}-next", commits)


class Native:
    def __init__(self, topic: Topic) -> None:
        self.topic, self.start, self.read = topic, [], []

    def values(self) -> list[str]:
        *lines, last = self.topic.site.nodes.json("consume", self.topic.name, "--until-end", *self.start)
        self.start = ["--checkpoint", last["checkpoint"]]
        self.read += [it["value"] for it in lines if "value" in it]
        return self.read

    def successor(self) -> Callable[[], "Native"]:
        successor = Native(self.topic)
        successor.start = self.start
        return lambda: successor


class NativeMember:
    """It keeps running, in a group."""

    def __init__(self, topic: Topic) -> None:
        self.program = topic.site.start(
            "native", PROGRAM, "consume", topic.name, "--json", "--group", "native"
        )

    def values(self) -> list[str]:
        return [it["value"] for it in map(json.loads, self.program.lines()) if "value" in it]


class Export:
    """It tells only how many records it has written, so it is taken to have the first so many."""

    def __init__(self, topic: Topic) -> None:
        self.topic, self.count = topic, 0

    def values(self) -> list[str]:
        site, name = self.topic.site, self.topic.name
        self.count += site.nodes.json("export", name, "--to", site.folder / f"{name}-export")[0]["records"]
        return list(
            itertools.islice(itertools.chain(self.topic.values, itertools.repeat("surplus")), self.count)
        )


class Kinesis:
    def __init__(self, topic: Topic) -> None:
        self.consumer = ShardConsumer(topic.site.nodes.kinesis(retries={"total_max_attempts": 3}), topic.name)
        # So many of its records were read by a predecessor.
        self.inherited = 0

    def values(self) -> list[str]:
        try:
            self.consumer.drain()
        except self.consumer.kinesis.exceptions.ExpiredIteratorException:
            self._renew_iterators()
        return [it["Data"].decode() for it in self.consumer.records[self.inherited :]]

    def _renew_iterators(self) -> "Kinesis":
        """As the KCL does, it asks for them after the last records that it has read."""
        consumer = self.consumer
        last = {it["ShardId"]: it["SequenceNumber"] for it in consumer.records}
        for shard in consumer.iterators:
            after = {"kind": "AFTER_SEQUENCE_NUMBER", "StartingSequenceNumber": last.get(shard)}
            place = after if shard in last else {}
            consumer.iterators[shard] = iterator(consumer.kinesis, consumer.stream, shard, **place)
        return self

    def successor(self) -> Callable[[], "Kinesis"]:
        successor, old = copy.copy(self), self.consumer
        new = successor.consumer = copy.copy(old)
        new.iterators, new.finished, new.records = dict(old.iterators), set(old.finished), list(old.records)
        successor.inherited = len(old.records)
        return successor._renew_iterators
