"""Applications of five Kafka clients, which are all given the same work. Each has a producer for each habit."""

import itertools
import json
import random
import struct
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .record import within
from .resharder import Resharder
from .topic import KAFKA_PORT
from .vans import Vans

SOURCES = Path(__file__).resolve().parents[2] / "tests/kafka-clients"
TOOLS = SOURCES.parents[1] / ".tools/kafka-clients"
# A JVM names its file of counters by its process id, which is not unique among scenarios.
JAVA = ["java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
JAVA += ["-cp", f"{TOOLS}/jars/*:{TOOLS}"]
PROGRAMS = {
    "java": [*JAVA, f"-Dlog4j2.configurationFile={SOURCES}/log4j2.properties", "Application"],
    "librdkafka": [TOOLS.parent / "python/test-kafka-clients/bin/python", SOURCES / "application.py"],
    "franz-go": [TOOLS / "application", "franz-go"],
    "kafkajs": ["env", f"NODE_PATH={TOOLS}/node_modules", "node", SOURCES / "application.cjs"],
    "sarama": [TOOLS / "application", "sarama"],
    "old-sarama": [TOOLS / "old-application", "sarama"],
}
TRIPS, FARES, PASSING, READINGS = "trips", "fares", "passing", "readings"
SLOTS, TICK_S, LONGEST_REST_S, SHORT_TIMEOUT_MS = 6, 0.01, 0.12, 1500
# Longer than any client's default timeout for a request, with the retry that follows.
PATIENCE_S = 90


@dataclass
class Habit:
    """A task waits for its send's answers and then rests. One that streams does not wait."""

    tasks: int = 1
    streams: bool = False
    most_records: int = 1
    topics: tuple = (TRIPS,)
    values: str = "numbered"
    has_keys: bool = True
    timeout_ms: int = None
    purges: bool = False
    is_idempotent: bool = True


HABITS = {
    "shared": Habit(tasks=8),
    "equal": Habit(tasks=4, values="equal"),
    "checksummed": Habit(tasks=4, values="checksummed"),
    "keyless": Habit(has_keys=False),
    "several": Habit(tasks=2, most_records=6, topics=(TRIPS, FARES)),
    "streaming": Habit(streams=True, most_records=6, topics=(TRIPS, FARES)),
    "impatient": Habit(streams=True, most_records=6, timeout_ms=SHORT_TIMEOUT_MS),
    "purging": Habit(streams=True, most_records=3, topics=(FARES,), purges=True),
    "outliving": Habit(streams=True, most_records=3, topics=(PASSING,)),
    "resending": Habit(streams=True, most_records=6, topics=(READINGS,)),
    "resending-without-an-id": Habit(most_records=6, topics=(READINGS,), is_idempotent=False),
}


def _crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


class Task:
    def __init__(self, client, habit_name, habit, number, vans):
        self.producer, self.habit = f"{client}-{habit_name}", habit
        self.name = f"{self.producer}-{number}"
        # KafkaJS has no buffer, and keeps no order among sends that overlap.
        self.waits = not self.habit.streams or client == "kafkajs"
        self.unanswered, self.due, self.last_saved = set(), 0, -1
        self.vans, self.sent_to, self.places = vans, 0, {}

    def records(self, rng: random.Random, numbers: Iterator[int]) -> list[dict]:
        count = rng.randint(1, self.habit.most_records)
        if not self.vans:
            return [self.record(rng, next(numbers)) for _ in range(count)]
        places = self.vans.next_places(rng, self.sent_to, count, self.habit.is_idempotent)
        numbered = {next(numbers): place for place in places}
        self.sent_to = max(self.sent_to, places.stop)
        self.places |= numbered
        return [{"id": number, "topic": READINGS} | self.vans.reading(place) for number, place in numbered.items()]

    def on_reading_answered(self, answer: dict) -> None:
        place = self.places.pop(answer["id"])
        if "error" in answer:
            self.sent_to = 0
        else:
            self.vans.on_saved(place)

    def record(self, rng, number):
        key, value = f"{self.name}-{rng.randrange(4)}", f"{self.name}:{number:08}".encode()
        if self.habit.values == "equal":
            key, value = self.name, b"the same again"
        elif self.habit.values == "checksummed":
            key, value = self.producer, value + struct.pack("<I", _crc32c(value))
        key = key if self.habit.has_keys else None
        return {"id": number, "topic": rng.choice(self.habit.topics), "key": key, "value": value.hex()}


class Application:
    def __init__(self, s, client, brokers, habits, vans):
        self._random, self._lock = random.Random(s.random.random()), threading.Lock()
        self._numbers, self._senders, self._orders = itertools.count(), {}, []
        self.client, self.is_writing = client, True
        habits = {name: it for name, it in habits.items() if not it.purges or client in ("librdkafka", "franz-go")}
        self.tasks = [Task(client, name, it, n, vans.get(name)) for name, it in habits.items() for n in range(it.tasks)]
        self.process = s.cli.spawn("application", brokers, api=client, topic=None, on_line=self._hear)
        for name, it in habits.items():
            settings = {"timeout_ms": it.timeout_ms, "is_idempotent": it.is_idempotent, "names_slots": name in vans}
            self._orders.append({"producer": f"{client}-{name}"} | settings)
        self.thread = s.record.background(self._run)

    def mark(self):
        """A number that is below those of all later records."""
        return next(self._numbers)

    def purge(self, producer, topic):
        with self._lock:
            self._orders.append({"producer": producer, "purge": topic})

    def _hear(self, line):
        answer = json.loads(line)
        with self._lock:
            if task := self._senders.pop(answer.get("id"), None):
                task.unanswered.remove(answer["id"])
                if task.vans:
                    task.on_reading_answered(answer)
                if "error" not in answer:
                    task.last_saved = max(task.last_saved, answer["id"])
                if task.waits:
                    task.due = time.monotonic() + self._random.uniform(0, LONGEST_REST_S)

    def _run(self):
        while self.is_writing:
            with self._lock:
                orders, self._orders = self._orders, []
                for task in self.tasks:
                    if task.due <= time.monotonic() and not (task.waits and task.unanswered):
                        orders += self._next_orders(task)
            if orders:
                self.process.send(orders)
            time.sleep(TICK_S)

    def _next_orders(self, task):
        rng = self._random
        records = task.records(rng, self._numbers)
        self._senders |= {each["id"]: task for each in records}
        task.unanswered |= {each["id"] for each in records}
        task.due = time.monotonic() + rng.uniform(0, LONGEST_REST_S)
        yield {"producer": task.producer, "task": task.name, "records": records}
        if task.habit.purges and rng.random() < 0.01:
            yield {"producer": task.producer, "purge": task.habit.topics[0]}


class FiveClients:
    """A context: they write inside it. As it is left each task must save a record, and the topics are read."""

    def __init__(self, s, habits):
        """`habits` has those of each client that is to run."""
        self._s, self._habits, self._made_at = s, habits, {}
        self._first_offsets: dict[str, int] = {}
        self._brokers = ",".join(f"{node.host}:{KAFKA_PORT}" for node in s.cluster.nodes)
        s.cli.add_programs(PROGRAMS)
        for topic in (TRIPS, FARES, PASSING):
            self._make(topic)
        self._make(READINGS, "--key-seq-header", "--partitioner", "crc32")

    def __enter__(self):
        s, vans = self._s, {name: Vans(name, SLOTS) for name, it in HABITS.items() if READINGS in it.topics}
        self._applications = [Application(s, client, self._brokers, its, vans) for client, its in self._habits.items()]
        self.await_every_task()
        self._resharders = [Resharder(s.cli, s.random.random(), range(1, 5), topic) for topic in (TRIPS, READINGS)]
        time.sleep(3)
        return self

    def __exit__(self, *failure):
        for resharder in self._resharders:
            resharder.stop()
        self.await_every_task()
        for application in self._applications:
            application.is_writing = False
            application.thread.join()
        within(PATIENCE_S, lambda: not any(task.unanswered for each in self._applications for task in each.tasks))
        for application in self._applications:
            application.process.end_input()
            application.process.exits_within(PATIENCE_S)
        for topic in self._made_at:
            self._read(topic)

    def await_every_task(self):
        marks = [(task, each.mark()) for each in self._applications for task in each.tasks]

        def stuck():
            return [task.name for task, mark in marks if task.last_saved < mark]

        within(PATIENCE_S, lambda: not stuck())
        self._s.expect("KB5", not stuck(), "on a healthy cluster every task saves a new record", stuck())

    def make_a_topic_again(self):
        self._read(PASSING)
        reply = self._s.cli.call("stream", "delete", PASSING)
        assert reply.code == 0, reply
        self._first_offsets[PASSING] = self._first_offsets.get(PASSING, 0) + (1 << 32)
        self._make(PASSING)
        for application in self._applications:
            # It knows a topic by its id, and its documents say to do this.
            if application.client == "franz-go":
                application.purge("franz-go-outliving", PASSING)

    def _make(self, topic, *flags):
        reply = self._s.cli.call("stream", "create", topic, "--slots", SLOTS, "--partitions", 2, *flags)
        assert reply.code == 0, reply
        self._made_at[topic] = self._s.record.now()

    def _read(self, topic):
        facts = {"topic": topic, "made_at": self._made_at[topic], "api": "librdkafka"}
        facts["first_offset"] = self._first_offsets.get(topic, 0)
        reader = self._s.cli.spawn("inspector", self._brokers, "read", topic, **facts)
        assert reader.exits_within(PATIENCE_S) and reader.code == 0, f"{topic} could not be read"
