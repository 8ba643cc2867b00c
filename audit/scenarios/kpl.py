"""A writer that aggregates as the KPL does. It is a model of that library, which `scripts/test-kinesis-clients` runs."""

import base64
import hashlib
import random
import threading
import time
from collections import Counter

from harness.kinesis import NOT_STORED, ShardReader, ask
from harness.record import within
from harness.resharder import Resharder
from harness.stage import scenario

from .crashes import kills_and_pauses

STREAM, KEYS, PATIENCE_S = "packed", 200, 6
NAMED = {"User-Agent": "KinesisProducerLibrary/1.1.1"}
MAGIC = b"\xf3\x89\x9a\xc2"


def _hash(key):
    return int(hashlib.md5(key.encode()).hexdigest(), 16)


def _field(number, content):
    assert len(content) < 128
    return bytes([number << 3 | 2, len(content)]) + content


def _entry(records):
    """A record that is alone goes as it is."""
    (key, value), *others = records
    if not others:
        return {"PartitionKey": key, "Data": base64.b64encode(value.encode()).decode()}
    message = b"".join(_field(1, key.encode()) for key, _ in records)
    message += b"".join(_field(3, bytes([1 << 3, n]) + _field(3, it[1].encode())) for n, it in enumerate(records))
    data = base64.b64encode(MAGIC + message + hashlib.md5(message).digest()).decode()
    return {"PartitionKey": "a", "ExplicitHashKey": str(_hash(key)), "Data": data}


class Kpl:
    """It packs by the shard that it expects. If the answer names another, it sends again what it cannot place there."""

    def __init__(self, s, name):
        self._s, self._name, self._random, self._shards = s, name, random.Random(s.random.random()), {}
        self.sent, self.doubts, self.aggregates, self.wrong_shards = [], Counter(), 0, 0

    def _ask(self, operation, **request):
        return ask(self._random.choice(self._s.cluster.nodes), operation, PATIENCE_S, NAMED, **request)

    def _list_shards(self):
        shards = self._ask("ListShards", StreamName=STREAM, ShardFilter={"Type": "AT_LATEST"}).get("Shards", [])
        edges = {each["ShardId"]: each["HashKeyRange"] for each in shards}
        self._shards = {id: range(int(it["StartingHashKey"]), int(it["EndingHashKey"]) + 1) for id, it in edges.items()}
        return self._shards

    def _put(self, records):
        """Returns those that it must send again."""
        assert self._shards or within(30, self._list_shards), "the shards cannot be listed"
        shards, packs, again = self._shards, {}, []
        for record in records:
            packs.setdefault(next(id for id in shards if _hash(record[0]) in shards[id]), []).append(record)
        self.aggregates += sum(len(pack) > 1 for pack in packs.values())
        answer = self._ask("PutRecords", StreamName=STREAM, Records=list(map(_entry, packs.values())))
        for (expected, pack), result in zip(packs.items(), answer.get("Records", [answer] * len(packs))):
            if "ShardId" not in result:
                again += pack
                is_stored_nowhere = any(word in str(result) for word in (NOT_STORED, "ConnectionRefused"))
                self.doubts.update(() if is_stored_nowhere else pack)
            elif result["ShardId"] != expected:
                actual = (self._list_shards() or shards).get(result["ShardId"], ())
                again += (misplaced := [each for each in pack if _hash(each[0]) not in actual])
                self.wrong_shards += len(misplaced)
        return again

    def run(self, stop):
        while not stop.wait(0.1):
            keys = self._random.sample(range(KEYS), 60)
            records = [(f"{self._name}-{key}", str(len(self.sent) + n)) for n, key in enumerate(keys)]
            self.sent += records
            while records := self._put(records):
                time.sleep(0.05)


def _write_as_the_kpl(s, faults):
    assert "__type" not in ask(s.cluster.nodes[0], "CreateStream", StreamName=STREAM, ShardCount=3)
    got, stop, writers = [], threading.Event(), [Kpl(s, f"van{n}") for n in range(3)]
    reader = ShardReader(s, STREAM, lambda key, value, _: got.append((key, value)), subscribes=False)
    resharder = Resharder(s.cli, s.random.random(), range(2, 6), STREAM)
    threads = [s.record.background(writer.run, stop) for writer in writers]
    faults(s)
    stop.set()
    for thread in threads:
        thread.join()
    resharder.stop()
    sent, doubts = ({it for each in writers for it in each.sent}, sum((each.doubts for each in writers), Counter()))
    lines = s.cli.call("consume", STREAM, "--until-end", is_large=True).objects
    copies = Counter((each["key"], each.get("value")) for each in lines if "key" in each)
    lineage = s.cli.call("stream", "describe", STREAM, "--lineage").json["partitions"]
    saw = (len(sent), sum(each.aggregates for each in writers), len(doubts), len(lineage))
    s.expect("harness", saw[1] > 100 and len(lineage) > 10, "aggregates are written through reshards", saw)
    wrong = [(it, copies[it]) for it in sent | set(copies) if not (it in sent and 1 <= copies[it] <= 1 + doubts[it])]
    s.expect(
        "K8", not wrong, "each is stored by itself, and again only for a call that failed", (len(wrong), wrong[:5])
    )
    resent = sum(each.wrong_shards for each in writers)
    s.expect("K8", not resent, "no answer names a shard that makes the KPL send again", resent)
    within(60, lambda: len(got) >= copies.total())
    reader.stop()
    s.expect("K8", Counter(got) == copies, "a Kinesis reader gets the same", (len(got), copies.total()))
    return doubts


@scenario()
def kpl_reshards_alone(s):
    doubts = _write_as_the_kpl(s, lambda _: time.sleep(25))
    s.expect("K8", not doubts, "no reshard fails a call", len(doubts))


@scenario()
def kpl_under_fire(s):
    _write_as_the_kpl(s, kills_and_pauses)
