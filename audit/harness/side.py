"""A stream beside the usual load, for a scenario that must do to it what `vans` is spared.

A value begins with its number, and the record has only those. checks/side.py judges them.
"""

import base64
import itertools
import json
import random

from .resharder import open_partitions

KEYS = 50


def _value_of(number: int, size: int) -> str:
    """Compression leaves three quarters of it."""
    head = f"{number} "
    return head + base64.b64encode(random.Random(number).randbytes(size)).decode()[len(head) : size]


def number_of(value: str) -> int:
    return int(value.split()[0])


class Side:
    def __init__(self, s, name, *flags):
        self._s, self.name, self._numbers = s, name, itertools.count()
        reply = s.cli.call("stream", "create", name, *flags)
        assert reply.code == 0, reply

    def save(self, count, size=20):
        numbers = list(itertools.islice(self._numbers, count))
        lines = "".join(json.dumps({"key": f"van-{n % KEYS}", "value": _value_of(n, size)}) + "\n" for n in numbers)
        answers = self._s.cli.call("produce", self.name, stdin=lines, is_large=True).objects
        saved = sorted(numbers[each["line"]] for each in answers if each["outcome"] == "saved")
        self._s.record.add("side saved", stream=self.name, numbers=saved, size=size)
        self._s.expect("I6", saved == numbers, "without a deadline, good lines are saved", (self.name, len(saved)))
        return numbers

    def numbers(self, *flags):
        """The reply, and the numbers that it has."""
        reply = self._s.cli.call("consume", self.name, "--until-end", *flags, patience_s=30, is_large=True)
        return reply, [number_of(each["value"]) for each in reply.objects if "value" in each]

    def read(self, limit_bytes=None):
        """All that was saved is due, or with a limit the newest."""
        reply, numbers = self.numbers()
        facts = {"code": reply.code, "err": reply.err[-300:], "limit_bytes": limit_bytes}
        self._s.record.add("side read", stream=self.name, numbers=numbers, **facts)
        return numbers

    def configure(self, *flags):
        reply = self._s.cli.call("stream", "configure", self.name, *flags)
        assert reply.code == 0, reply

    def roll_all(self):
        for partition in open_partitions(self._s.cli, self.name):
            self._s.cli.call("partition", "roll", self.name, partition["id"])

    def lineage(self):
        return self._s.cli.call("stream", "describe", self.name, "--lineage").json["partitions"]
