"""The load on the topic `trips`: Kafka's clients and the command line, side by side, while it reshards."""

import json
import random
import signal
import time

from .group import PATIENCE_S, await_exit
from .record import within
from .resharder import Resharder
from .traffic import TICK_S, drain

TOPIC, SLOTS, GROUP, KAFKA_PORT = "trips", 24, "invoices", 9092
IDEMPOTENT = {"enable.idempotence": "true"}
# It gives up on a frozen node and asks another, so that the first has a stale request in hand when it wakes.
IMPATIENT = {"socket.timeout.ms": 1500, "request.timeout.ms": 1500}
SESSION = {"group.id": GROUP, "session.timeout.ms": 6000, "heartbeat.interval.ms": 500}
ROLES = {"produce": "topic-producer", "consume": "topic-reader", "member": "topic-member", "watch": "topic-watcher"}


def open_kafka_ports(s, nodes=None):
    for node in nodes or s.cluster.nodes:
        node.flags = ["--kafka", f"{node.host}:{KAFKA_PORT}"]


class Topic:
    """A context: the load runs inside it, and every reader reaches the end as it is left."""

    def __init__(self, s, *flags, assignor="range", settings=(), without_id=(), brokers=None):
        self._settings, self._without_id = dict(settings), dict(without_id)
        self._s, self._cli, self._record = s, s.cli, s.record
        self._hosts = [node.host for node in brokers or s.cluster.nodes]
        self._member_settings = {**SESSION, "partition.assignment.strategy": assignor, "socket.timeout.ms": 2500}
        self._is_writing = self._is_reading = True
        self._ends, self._committed, self._counts = {}, {}, {}
        assert s.cli.call("stream", "create", TOPIC, "--slots", SLOTS, "--partitions", 4, *flags).code == 0

    def __enter__(self):
        self._resharder = Resharder(self._cli, self._s.random.random(), range(2, 9), TOPIC)
        self._writers = [
            self._begin(self._produce, "i", IDEMPOTENT),
            self._begin(self._produce, "w", IDEMPOTENT | {"client.id": "audit-wide", "compression.type": "lz4"}),
            self._begin(self._produce, "h", IDEMPOTENT | IMPATIENT | {"compression.type": "zstd"}),
            self._begin(self._produce, "u", {"acks": 1} | self._without_id),
            self._begin(self._produce, "n", None),
            self._begin(self._produce_in_stints),
        ]
        self._readers = [self._begin(self._seek_in_stints), self._begin(self._churn)]
        self._tails = [self._reader(), self._cli.spawn("topic-reader", "consume", TOPIC, topic=TOPIC, is_whole=True)]
        self._watcher = self._spawn("watch", {"group.id": GROUP}, on_line=self._keep_commits)
        time.sleep(3)
        return self

    def __exit__(self, *failure):
        self._resharder.stop()
        self._is_writing = False
        for thread in self._writers:
            thread.join()
        final = self._cli.spawn("topic-reader", "consume", TOPIC, "--until-end", topic=TOPIC, is_whole=True)
        await_exit(self._record, final, 2 * PATIENCE_S)
        self._tails.append(self._reader(is_final=True))
        within(2 * PATIENCE_S, lambda: self._are_all_at(final.records_received))
        self._is_reading = False
        for thread in self._readers:
            thread.join()
        for client in (*self._tails, self._watcher):
            self._stop(client)
        self._record.add("topic", lineage=self._s.cli.call("stream", "describe", TOPIC, "--lineage").json["partitions"])

    def add_default_producers(self, count):
        """librdkafka as it comes, which is not idempotent."""
        self._writers += [self._begin(self._produce, f"d{n}.", {}) for n in range(count)]

    def use_restored(self, nodes):
        """Writes to the topic again. One reader then starts from its beginning, and one from its old end."""
        self._hosts, old_ends = [node.host for node in nodes], dict(self._ends)
        producer = self._producer(IDEMPOTENT, role="restored-producer")
        for _ in range(100):
            self._send(self._s.random, producer, "r")
        drain(self._record, producer)
        for starts in ({}, old_ends):
            last = {(slot, end - 1) for slot, end in self._ends.items() if end > old_ends.get(slot, 0)}

            def tick_off(line, last=last):
                last.discard(tuple(map(json.loads(line).get, ("slot", "slot_offset"))))

            reader = self._spawn(
                "consume", {"starts": json.dumps(starts)}, role="restored-reader", on_line=tick_off, starts=starts
            )
            within(PATIENCE_S, lambda last=last: not last)
            self._stop(reader)

    def _are_all_at(self, count):
        kafka_tail, native_tail, newest = self._tails
        counts = [self._counts[kafka_tail.name][0], native_tail.records_received, self._counts[newest.name][0]]
        return min(*counts, sum(self._committed.values())) >= count

    def _begin(self, work, *args):
        return self._record.background(work, random.Random(self._s.random.random()), *args)

    def _spawn(self, recipe, settings, role=None, **options):
        role = role or ROLES[recipe]
        brokers = ",".join(f"{host}:{KAFKA_PORT}" for host in self._hosts)
        settings = {"bootstrap.servers": brokers, **self._settings, **settings}
        pairs = (f"{name}={value}" for name, value in settings.items())
        return self._cli.spawn(role, recipe, TOPIC, f"slots={SLOTS}", *pairs, api="kafka", topic=TOPIC, **options)

    def _stop(self, client):
        client.signal(signal.SIGTERM)
        await_exit(self._record, client, 120)

    def _reader(self, **facts):
        count = [0]

        def tally(line):
            count[0] += line.startswith('{"key"')

        reader = self._spawn("consume", {}, on_line=tally, is_whole=True, **facts)
        self._counts[reader.name] = count
        return reader

    def _keep_commits(self, line):
        if (note := json.loads(line))["note"] == "group is at":
            self._committed = note["offsets"]

    def _keep_ends(self, line):
        if (answer := json.loads(line)).get("slot_offset") is not None:
            self._ends[answer["slot"]] = answer["slot_offset"] + 1

    def _producer(self, settings, **options):
        """With no settings it is the command line."""
        if settings is None:
            return self._cli.spawn("topic-producer", "produce", TOPIC, topic=TOPIC, is_once=True)
        settings = {"partitioner": "murmur2_random", **settings}
        return self._spawn(
            "produce", settings, on_line=self._keep_ends, is_once="enable.idempotence" in settings, **options
        )

    @staticmethod
    def _send(rng, producer, name, has_timestamps=True):
        lines = []
        for n in range(producer.lines_sent, producer.lines_sent + 3):
            key = f"all-{rng.randrange(20):08}" if rng.random() < 0.3 else f"{name[0] * 3}-{rng.randrange(100):08}"
            headers = [
                {"name": rng.choice("ab"), "value": rng.choice([None, "", rng.randbytes(9).hex()])}
                for _ in range(rng.randrange(4))
            ]
            lines.append(
                {"key": key, "value": f"{name}{n}:{rng.randbytes(rng.randrange(50)).hex()}", "headers": headers}
            )
            if has_timestamps:
                lines[-1]["timestamp"] = rng.randrange(1, 2**41)
        producer.send(lines)

    def _produce(self, rng, name, settings):
        producer = self._producer(settings)
        while self._is_writing:
            self._send(rng, producer, name, has_timestamps=settings is not None)
            time.sleep(TICK_S)
        drain(self._record, producer)

    def _produce_in_stints(self, rng):
        """Each needs a new producer id, whatever is broken just then, and is killed with requests on their way."""
        while self._is_writing:
            producer = self._producer(IDEMPOTENT | {"client.id": f"stint-{rng.randrange(1000)}"})
            for _ in range(rng.randrange(50, 150)):
                self._send(rng, producer, f"s{producer.name}.")
                time.sleep(TICK_S)
            producer.kill()

    def _seek_in_stints(self, rng):
        """Each starts at offsets that were acknowledged: just after the latest, or anywhere before it."""
        while self._is_reading:
            starts = {slot: rng.choice([end, rng.randrange(end)]) for slot, end in dict(self._ends).items()}
            settings = {"starts": json.dumps(starts), "client.id": f"seeker-{rng.randrange(1000)}"}
            reader = self._spawn("consume", settings, starts=starts)
            time.sleep(rng.uniform(1, 3))
            self._stop(reader)

    def _churn(self, rng):
        def join():
            return self._spawn("member", self._member_settings | {"client.id": f"member-{rng.randrange(1000)}"})

        members = [join() for _ in range(3)]
        while self._is_writing:
            time.sleep(rng.uniform(3, 6))
            leaver = members.pop(rng.randrange(len(members)))
            members.append(join())
            if rng.random() < 0.2:
                leaver.kill()
            else:
                self._stop(leaver)
        while self._is_reading:
            time.sleep(0.1)
        for member in members:
            self._stop(member)
