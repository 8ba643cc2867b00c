"""Every API's writers and readers, left running through a restore or a forced seal. checks/disasters.py judges them."""

import itertools
import json
import time

from .apis import SLOTS, STREAM, TICK_S, EveryApi, value_of
from .hashing import murmur2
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
        """A van that numbers its readings, and forgets each once it is told that it is saved."""
        sent, numbers = [], {}

        def on_line(line):
            if "outcome" in (answer := json.loads(line)):
                self._answer(sent[answer["line"]], answer["outcome"], answer.get("reason"), answer.get("offset"))

        producer = self._spawn("cli", "produce", on_line)
        while self._is_writing:
            sent.append(write := self._begin("numbered", api="cli"))
            number = next(numbers.setdefault(write["key"], itertools.count(1)))
            producer.send([{"key": write["key"], "value": value_of(write["mark"], write["size"]), "key_seq": number}])
            time.sleep(TICK_S / 5)
        drain(self._record, producer)

    def lineage(self):
        return self._cli.call("stream", "describe", STREAM, "--lineage").json["partitions"]

    def stop_resharding(self):
        self._resharder.stop()
