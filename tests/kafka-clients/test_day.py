"""A short day: the load rises and falls, the topic splits and merges by itself, and its leaders are killed.

All the clients write to one topic and read all of it. Their settings are their defaults, but for those below.
"""

import itertools
import json
import os
import signal
import threading
import time
from collections import Counter, defaultdict

import pytest
from confluent_kafka import Consumer, TopicPartition
from nodes import Nodes
from programs import CLIENTS, Site, read, wait_for

from cluster import PROGRAM

TOPIC, SLOTS, VANS = "readings", 64, 500
# Records a second from each writer, and what one partition is to carry.
NIGHT, PEAK, PARTITION_RATE = 20, 400, 300
# A topic that native producers write refuses keys that librdkafka places as it does by default.
SHARING = {"partitioner": "murmur2_random"}
# So one more writer, which keeps that default, has a topic of its own.
OWN_TOPIC = "own"
WRITERS = {
    "java": ("java", {}),
    "franz": ("franz", {}),
    "kafkajs": ("kafkajs", {}),
    "confluent": ("confluent", SHARING | {"enable.idempotence": True}),
    "wide": ("confluent", SHARING | {"enable.idempotence": True, "client.id": "gateway-wide"}),
    # By default librdkafka is not idempotent, so a dying broker can double its records, as in Kafka.
    "plain": ("confluent", SHARING),
}


class Day:
    def __init__(self, site):
        self.site, self.nodes = site, site.nodes
        scaling = ["--autoscale", "1..16", "--partition-rate", PARTITION_RATE, "--merge-delay", "4s"]
        site.create(TOPIC, SLOTS, *scaling)
        self.writers = {name: site.client(it, "write", TOPIC, more) for name, (it, more) in WRITERS.items()}
        self.writers["native"] = site.start("native", PROGRAM, "produce", TOPIC, "--json")
        site.create(OWN_TOPIC, SLOTS, *scaling)
        self.writers["crc32"] = site.client("confluent", "write", OWN_TOPIC, {"enable.idempotence": True})
        self.readers = {it: site.client(it, "read", TOPIC, {"group.id": it}) for it in CLIENTS}
        self.rate, self.sent = NIGHT, Counter()
        self.commits = defaultdict(list)
        self.senders = [threading.Thread(target=self.send, args=[it], daemon=True) for it in self.writers]

    def send(self, name):
        """A van's readings count up from 0."""
        while count := self.rate // 10:
            numbers = range(self.sent[name], self.sent[name] + count)
            readings = [(f"{name}-{n % VANS}", str(n // VANS)) for n in numbers]
            line = " ".join if name != "native" else lambda it: json.dumps({"key": it[0], "value": it[1]})
            self.writers[name].send(map(line, readings))
            self.sent[name] += count
            time.sleep(0.1)

    def partitions(self):
        return self.nodes.json("stream", "describe", TOPIC)[0]["partitions"]

    def wait_for_partitions(self, is_enough):
        def complaint():
            return f"{len(self.partitions())} are open, and {self.nodes.tidelog('status')}"

        wait_for(lambda: is_enough(len(self.partitions())), complaint)

    def wait_for_progress(self):
        for program in (self.writers | self.readers).values():
            before = len(program.lines())
            wait_for(lambda it=program, before=before: len(it.lines()) > before + 10, program.complaint)

    def note_commits(self):
        """What each group has committed, and then how many records its reader has been given."""
        for group, reader in self.readers.items():
            onlooker = Consumer(self.site.settings() | {"group.id": group, "enable.auto.commit": False})
            committed = onlooker.committed([TopicPartition(TOPIC, slot) for slot in range(SLOTS)], 60)
            self.commits[group].append(({it.partition: it.offset for it in committed}, len(reader.lines())))
            onlooker.close()

    def restart_a_leader(self, how):
        """It stays down until every client has got on without it."""
        self.note_commits()
        leader = Counter(it["leader"] for it in self.partitions() if it["leader"]).most_common(1)[0][0]
        os.kill(next(it["pid"] for it in self.nodes.nodes if it["listen"] == leader), how)
        time.sleep(3.5)
        self.wait_for_progress()
        self.nodes.up()
        wait_for(lambda: self.nodes.json("status")[0]["healthy"], lambda: self.nodes.json("status"))

    def run(self):
        for sender in self.senders:
            sender.start()
        self.wait_for_progress()
        self.rate = PEAK
        self.wait_for_partitions(lambda count: count >= 2)
        self.restart_a_leader(signal.SIGKILL)
        self.wait_for_partitions(lambda count: count >= 5)
        self.restart_a_leader(signal.SIGKILL)
        self.restart_a_leader(signal.SIGTERM)
        self.rate, most = NIGHT, len(self.partitions())
        self.wait_for_partitions(lambda count: count < most)
        self.restart_a_leader(signal.SIGKILL)
        self.wait_for_partitions(lambda count: count <= 2)
        self.rate = 0
        for sender, writer in zip(self.senders, self.writers.values(), strict=True):
            sender.join()
            writer.finish()
        self.stored = [it for it in self.nodes.json("consume", TOPIC, "--until-end") if "key" in it]
        print(len(self.stored), "records,", dict(self.sent), "sent, and", most, "partitions at the peak")


@pytest.fixture(scope="module")
def day(tmp_path_factory):
    with (
        Nodes(tmp_path_factory.mktemp("nodes")) as nodes,
        Site(nodes, tmp_path_factory.mktemp("day")) as site,
    ):
        day = Day(site)
        day.run()
        yield day


@pytest.fixture(scope="module")
def log(day):
    """The topic as Java's consumer read it."""
    return sorted(read(day.readers["java"], len(day.stored)))


def by_key(pairs):
    values = defaultdict(list)
    for key, value in pairs:
        values[key].append(int(value))
    return values


def sent_by(day, writer):
    return by_key((f"{writer}-{n % VANS}", n // VANS) for n in range(day.sent[writer]))


def test_offsets_are_dense(log):
    for slot, offsets in by_key((it.slot, it.offset) for it in log).items():
        assert offsets == list(range(len(offsets))), f"in slot {slot}"


@pytest.mark.parametrize("writer", ["java", "franz", "kafkajs", "confluent", "wide", "native"])
def test_nothing_is_lost_doubled_or_reordered(day, log, writer):
    assert by_key((it.key, it.value) for it in log if it.key.startswith(writer)) == sent_by(day, writer)


@pytest.mark.parametrize("writer", WRITERS)
def test_every_record_is_acknowledged_with_the_offset_that_it_is_read_at(day, log, writer):
    acknowledged = day.writers[writer].records()
    assert by_key(sorted((it.key, int(it.value)) for it in acknowledged)) == sent_by(day, writer)
    assert not set(acknowledged) - set(log)


def test_the_same_for_a_writer_that_places_keys_in_its_own_way(day):
    stored = sorted(read(day.site.client("java", "read", OWN_TOPIC), day.sent["crc32"]))
    assert by_key((it.key, it.value) for it in stored) == sent_by(day, "crc32")
    assert sorted(day.writers["crc32"].records()) == stored


@pytest.mark.parametrize("reader", CLIENTS)
def test_every_reader_is_given_each_slot_once_and_in_order(day, log, reader):
    program = day.readers[reader]
    wait_for(lambda: len(set(program.lines())) >= len(log), program.complaint)
    records = program.records()
    assert sorted(dict.fromkeys(records), key=lambda it: it.slot) == log
    # KafkaJS leaves a dead coordinator only by restarting from its last commit. franz-go may do so too.
    restarts = program.log.read_text().count("Restarting the consumer")
    for offsets in by_key((it.slot, it.offset) for it in records).values():
        steps = [after - before for before, after in itertools.pairwise(offsets)]
        assert max(steps) == 1 and len(steps) - steps.count(1) <= restarts
    for committed, given in day.commits[reader]:
        assert all(it.offset >= committed[it.slot] for it in set(records[given:]) & set(records[:given]))
    assert min(committed.values()) > 0


def test_a_native_reader_sees_the_same(day, log):
    assert by_key((it["key"], it["value"]) for it in day.stored) == by_key((it.key, it.value) for it in log)


def test_no_group_has_any_lag_at_rest(day, log):
    ends = Counter(it.slot for it in log)

    def table():
        lines = day.site.tool("consumer.group.ConsumerGroupCommand", "--describe", "--all-groups")
        return sorted(tuple(line.split()[:6]) for line in lines if f" {TOPIC} " in line)

    at_rest = [
        (group, TOPIC, *map(str, (slot, end, end, 0))) for group in CLIENTS for slot, end in ends.items()
    ]
    wait_for(lambda: table() == sorted(at_rest), table)
