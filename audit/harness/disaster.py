"""Every API's writers and readers, left running through a restore or a forced seal. checks/disasters.py judges them."""

import json
import time
from collections import Counter

from . import kinesis
from .apis import SLOTS, STREAM, TICK_S, EveryApi, value_of
from .hashing import murmur2
from .resharder import Resharder
from .traffic import drain


class Disaster(EveryApi):
    KIND = "disaster"

    def __enter__(self):
        super().__enter__()
        self._writers.append(self._record.background(self._number))
        return self

    def declare(self, lost, gone=()):
        """`lost` is what the command listed. The cluster is to take writes from now on, but for the nodes `gone`."""
        self._record.add("declared", lost=lost, gone=[node.address for node in gone])

    def _begin(self, writer, is_record=True, **facts):
        write = super()._begin(writer, is_record, **facts)
        write["hash"] = (murmur2(write["key"].encode()) & 0x7FFFFFFF) % SLOTS * (2**64 // SLOTS)
        return write

    def _number(self):
        """A van that numbers its readings and names their predecessors. It forgets each once that has its answer."""
        sent, latest = [], {}

        def on_line(line):
            if "outcome" in (answer := json.loads(line)):
                self._answer(sent[answer["line"]], answer["outcome"], answer.get("reason"), answer.get("offset"))

        producer = self._spawn("cli", "produce", on_line)
        while self._is_writing:
            sent.append(write := self._begin("numbered", api="cli"))
            number, previous = latest.get(write["key"], (0, None))
            latest[write["key"]] = number + 1, write
            is_awaited = previous and not previous.get("outcome")
            numbers = {"key_seq": number + 1, "key_seq_after": number if is_awaited else "none"}
            producer.send([{"key": write["key"], "value": value_of(write["mark"], write["size"]), **numbers}])
            time.sleep(TICK_S / 5)
        drain(self._record, producer)

    def lost_values(self):
        """Those that were saved, and that the log lacks in the end."""
        kept = {each["mark"] for each in self._log}
        saved = (write for write in self.writes.values() if write.get("outcome") == "saved")
        return [value_of(write["mark"], write["size"]) for write in saved if write["mark"] not in kept]

    def lineage(self):
        return self._cli.call("stream", "describe", STREAM, "--lineage").json["partitions"]

    def stop_resharding(self):
        self._resharder.stop()


class Aftermath(Disaster):
    """It adds a native group and one of Kafka's, which may repeat records, and readers that start afterwards."""

    def __enter__(self):
        super().__enter__()
        self._members = {
            "group": self._spawn("cli", "consume", self._keeper("group"), "--group", "through"),
            "Kafka group": self._spawn("kafka", "member", self._keeper("Kafka group"), "group.id=through-kafka"),
        }
        self._readers += self._members.values()
        self._is_resharding, self._lost_at = True, 0
        return self

    def list_shards_again(self):
        """Once, after a restore. At any other time `ChildShards` must be enough."""
        for reader in self._shard_readers:
            self._record.background(reader.list_again)

    def stop_resharding(self):
        super().stop_resharding()
        self._is_resharding = False

    def resume_resharding(self):
        if not self._is_resharding:
            self._resharder = Resharder(self._cli, self._s.random.random(), range(2, 5), STREAM)

    def saved_since(self, time):
        return [w for w in list(self.writes.values()) if w["sent_at"] > time and w.get("outcome") == "saved"]

    def add_late_readers(self):
        self._readers += [self._spawn(api, "consume", self._keeper(f"late {api}")) for api in ("rust", "kafka")]
        keep = self._keeper("late GetRecords", is_parsed=True)
        self._shard_readers.append(kinesis.ShardReader(self._s, STREAM, keep, subscribes=False))

    def __exit__(self, *failure):
        super().__exit__(*failure)
        for name in self._members:
            self._reads[name] = _without_repeats(self._reads[name], self.writes)
        for name, reads in self._reads.items():
            self._reads[name] = list(self._without_lost_copies(reads))

    def declare(self, lost, gone=()):
        super().declare(lost, gone)
        self._lost_at = self._record.now() if lost else 0

    def _without_lost_copies(self, reads):
        """A producer that is not idempotent resends what was in doubt. Its first copy may be read, and then lost.

        That is only where a loss was declared, and at an offset that the log lacks and the reader has not had before.
        """
        taken = {place for each in self._log for place in _places(each)}
        surplus = Counter(each["mark"] for each in reads) - Counter(each["mark"] for each in self._log)
        for each in reads:
            may_repeat = self.writes.get(each["mark"], {}).get("may_repeat")
            if may_repeat and surplus[each["mark"]] and each["at"] < self._lost_at and not taken & _places(each):
                surplus[each["mark"]] -= 1
                taken |= _places(each)
            else:
                yield each


def _places(read):
    """Kinesis gives neither kind of offset."""
    return {(read["mark"], name, read[name]) for name in ("offset", "slot_offset") if read[name] is not None}


def _without_repeats(reads, writes):
    """A mark that the log may have twice is told apart by its offset."""
    first = {}
    for each in reads:
        may_repeat = each["mark"] is not None and writes[each["mark"]].get("may_repeat")
        first.setdefault((each["mark"], may_repeat and (each["offset"], each["slot_offset"])), each)
    return list(first.values())
