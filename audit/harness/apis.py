"""Writers and readers of every API, side by side on the stream `mixed`, which reshards too.

Each write carries a mark of its own, by which it can be found in what nodes write to disk. Values may be large,
so the record has only their marks.
"""

import base64
import itertools
import json
import random
import signal
import time
from collections import Counter

from . import kinesis
from .group import PATIENCE_S, await_exit
from .record import within
from .resharder import Resharder
from .topic import IDEMPOTENT, KAFKA_PORT
from .traffic import drain

STREAM, SLOTS, TICK_S = "mixed", 8, 0.1
SMALL, LARGE = 50, 100_000
# The Rust application's buffer holds one large value. Without this limit, hundreds would wait in front of `send`.
UNANSWERED_BYTES = 1_000_000
LIBRARIES = ("cli", "rust", "blocking", "asyncio")


def value_of(mark, size):
    """The mark is there twice, since the edge of a sector may cut one.

    No two values have the same text around their numbers, so none is packed into a row, where its mark could not be seen."""
    noise = random.Random(mark).randbytes(max(size // 2, 4)).hex().translate(str.maketrans("0123456789abcdef", "ghijklmnopqrstuv"))
    return noise + f"mark-{mark:07}" * 2


class EveryApi:
    """A context: the load runs inside it, and every reader reaches the end as it is left."""

    KIND = "mixed"

    def __init__(self, s, with_changes=False, partitioner="murmur2_random"):
        """`with_changes` adds writers of what is not a record: streams, groups' places, and Kafka's commits.

        Kafka's producers choose slots by `partitioner`, which by default is as the native ones do.
        """
        self._partitioner = partitioner
        self._s, self._cli, self._record, self._with_changes = s, s.cli, s.record, with_changes
        self._marks, self._is_writing = itertools.count(), True
        self.size, self.writes, self._reads = SMALL, {}, {}
        assert s.cli.call("stream", "create", STREAM, "--slots", SLOTS, "--partitions", 2).code == 0

    def __enter__(self):
        self._record.add("due", what=self.KIND)
        self._readers = [self._spawn(api, "consume", self._keeper(api)) for api in (*LIBRARIES, "kafka")]
        self._shard_readers = [
            kinesis.ShardReader(self._s, STREAM, self._keeper(name, is_parsed=True), name == "SubscribeToShard")
            for name in ("GetRecords", "SubscribeToShard")
        ]
        self._resharder = Resharder(self._cli, self._s.random.random(), range(2, 5), STREAM)
        work = [(self._produce, api, api) for api in LIBRARIES]
        work += [
            (self._produce, "pool", "rust", "produce", "--pool"),
            (self._produce, "kafka", "kafka", "produce", *map("=".join, IDEMPOTENT.items())),
            (self._produce, "kafka-acks-1", "kafka", "produce", "acks=1"),
        ]
        work += [(self._put, node, 1 + n % 2 * 3) for n, node in enumerate(self._s.cluster.nodes)]
        if self._with_changes:
            work += [
                (self._produce, "kafka-commit", "kafka", "commit"),
                (self._change, "stream-create", lambda name: ("stream", "create", name)),
                (self._change, "group-reset", lambda name: ("group", "reset", STREAM, name, "--from", "earliest")),
            ]
        self._writers = [self._record.background(*each) for each in work]
        time.sleep(3)
        return self

    def __exit__(self, *failure):
        self._resharder.stop()
        self._is_writing = False
        for thread in self._writers:
            thread.join()
        await_exit(self._record, self._spawn("cli", "consume", self._keeper("log"), "--until-end"), 2 * PATIENCE_S)
        within(2 * PATIENCE_S, self._have_all_read_the_log)
        for reader in self._shard_readers:
            reader.stop()
        for reader in self._readers:
            reader.signal(signal.SIGTERM)
            await_exit(self._record, reader, PATIENCE_S)
        self._log = log = self._reads.pop("log")
        self._record.add_at_the_end(self.KIND, writes=list(self.writes.values()), log=log, reads=self._reads)

    def _have_all_read_the_log(self):
        due = Counter(each["mark"] for each in self._reads["log"])
        return not any(due - Counter(each["mark"] for each in list(reads)) for reads in self._reads.values())

    def _spawn(self, api, recipe, on_line, *flags):
        if api == "kafka":
            flags += (f"slots={SLOTS}", *self._kafka_settings())
        return self._cli.spawn("bystander", recipe, STREAM, *flags, api=api, on_line=on_line, is_unrecorded=True)

    def _kafka_settings(self):
        nodes = self._s.cluster.nodes
        yield "bootstrap.servers=" + ",".join(f"{node.host}:{KAFKA_PORT}" for node in nodes)
        yield f"partitioner={self._partitioner}"
        yield "reconnect.backoff.max.ms=1000"
        if secrets := nodes[0].secrets:
            yield from ("security.protocol=SASL_SSL", "sasl.mechanism=PLAIN", f"ssl.ca.location={secrets / 'ca.pem'}")
            yield from map("=".join, zip(("sasl.username", "sasl.password"), nodes[0].id_and_secret()))

    def _keeper(self, reader, is_parsed=False):
        """A value that is not the one that was sent is kept with no mark."""
        reads = self._reads[reader] = []

        def keep(key, value, caught_up_at=0, offset=None, slot_offset=None):
            write = self.writes.get(int(value[-7:])) if value[-7:].isdigit() else None
            mark = write["mark"] if write and value == value_of(write["mark"], write["size"]) else None
            times = {"at": self._record.now(), "caught_up_at": caught_up_at}
            reads.append({"key": key, "mark": mark, "offset": offset, "slot_offset": slot_offset, **times})

        def keep_line(line):
            if "key" in (each := json.loads(line)):
                keep(each["key"], each["value"], offset=each.get("offset"), slot_offset=each.get("slot_offset"))

        return keep if is_parsed else keep_line

    def _begin(self, writer, is_record=True, **facts):
        """Each writer has three keys of its own."""
        mark = next(self._marks)
        key, size = (f"{writer}/{random.randrange(3)}", self.size) if is_record else (None, 0)
        write = {"mark": mark, "writer": writer, "key": key, "size": size, "sent_at": self._record.now(), **facts}
        self.writes[mark] = write
        return write

    def _answer(self, write, outcome, why=None, offset=None):
        write.update(answered_at=self._record.now(), outcome=outcome, why=why, offset=offset)

    def _produce(self, writer, api, recipe="produce", *flags):
        sent = []

        def on_line(line):
            if "outcome" in (answer := json.loads(line)):
                self._answer(sent[answer["line"]], answer["outcome"], answer.get("reason"), answer.get("offset"))

        producer = self._spawn(api, recipe, on_line, *flags)
        extras = {"headers": [], "timestamp": 1} if api == "kafka" else {}
        while self._is_writing:
            unanswered = [write for write in sent if "outcome" not in write]
            has_room = writer != "rust" or sum(write["size"] for write in unanswered) < UNANSWERED_BYTES
            if has_room if recipe == "produce" else not unanswered:
                sent.append(write := self._begin(writer, recipe == "produce", api=api, may_repeat="acks=1" in flags))
                producer.send([{"key": write["key"], "value": value_of(write["mark"], write["size"]), **extras}])
            time.sleep(random.uniform(0, 2 * TICK_S))
        drain(self._record, producer)

    def _put(self, node, count):
        """It keeps to one node, as an SDK does."""
        operation = "PutRecord" if count == 1 else "PutRecords"
        while self._is_writing:
            writes = [self._begin(f"{operation} {node.host}", api="kinesis", node=node.address) for _ in range(count)]
            records = [
                {"PartitionKey": w["key"], "Data": base64.b64encode(value_of(w["mark"], w["size"]).encode()).decode()}
                for w in writes
            ]
            answer = kinesis.ask(
                node, operation, StreamName=STREAM, **(records[0] if count == 1 else {"Records": records})
            )
            for write, each in zip(writes, answer.get("Records") or itertools.repeat(answer)):
                error = each.get("__type") or each.get("ErrorCode")
                self._answer(
                    write, "refused" if kinesis.NOT_STORED in str(error) else "unknown" if error else "saved", error
                )
            time.sleep(random.uniform(0, 2 * TICK_S))

    def _change(self, writer, command):
        while self._is_writing:
            write = self._begin(writer, is_record=False, api="cli")
            reply = self._cli.call(*command(value_of(write["mark"], 0)))
            self._answer(write, "saved" if reply.code == 0 else "unknown", reply.err)
            time.sleep(1)
