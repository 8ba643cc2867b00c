"""A record, read back into the things that promises speak of: writes, deliveries, calls and faults."""

import bisect
import json
import math
from collections import namedtuple
from dataclasses import dataclass, field

Delivery = namedtuple("Delivery", "key value partition offset at")
Checkpoint = namedtuple("Checkpoint", "token at")
Stretch = namedtuple("Stretch", "start end fault")


@dataclass
class Write:
    client: str
    line: int
    key: str
    value: str
    key_seq: int
    sent_at: float
    answers: list = field(default_factory=list)
    answered_at: float = math.inf

    @property
    def outcome(self):
        return self.answers[0]["outcome"] if self.answers else None

    def __str__(self):
        return f"{self.client} line {self.line} ({self.key}, sent at {self.sent_at:.2f} s, answers {self.answers})"


@dataclass
class Client:
    name: str
    facts: dict
    writes: list = field(default_factory=list)
    output: list = field(default_factory=list)
    notes: list = field(default_factory=list)
    told: list = field(default_factory=list)
    said: list = field(default_factory=list)
    signals: dict = field(default_factory=dict)
    exit: dict = field(default_factory=dict)

    @property
    def deliveries(self):
        return [each for each in self.output if isinstance(each, Delivery)]

    def noted(self, what):
        """Each has its time, `at`, and the length of the `output` by then."""
        return [note for note in self.notes if note["note"] == what]

    @property
    def ended_cleanly(self):
        return self.exit.get("code") == 0


class History:
    def __init__(self, events):
        self.clients, self._events = {}, {}
        for event in events:
            self._take(event)
        self.writes = [write for client in self.clients.values() for write in client.writes]
        self.saved = [write for write in self.writes if write.outcome == "saved"]
        # The log is what a new reader finds at the very end.
        self.log = [each for reader in self.chains().get("final", []) for each in reader.deliveries]
        self.stored = {each.value: each for each in self.log}
        self.partitions = {each["id"]: each for event in self.of("lineage") for each in event["partitions"]}
        faults = [{"t": 0, "what": "no fault", "impaired": [], "unable": []}, *self.of("fault")]
        ends = [fault["t"] for fault in faults[1:]] + [math.inf]
        self.stretches = [Stretch(fault["t"], end, fault) for fault, end in zip(faults, ends)]
        self._starts = [stretch.start for stretch in self.stretches]

    @classmethod
    def read(cls, path):
        with open(path) as file:
            return cls(json.loads(line) for line in file if line.endswith("\n"))

    def of(self, kind):
        return self._events.get(kind, [])

    def in_role(self, *roles):
        return [client for client in self.clients.values() if client.facts["role"] in roles]

    def chains(self):
        """Readers, in the order in which each resumed from the last."""
        chains = {}
        for reader in self.in_role("reader"):
            chains.setdefault(reader.facts["chain"], []).append(reader)
        return chains

    def during(self, start, end):
        """The stretches between faults that overlap these times."""
        return self.stretches[bisect.bisect_right(self._starts, start) - 1 : bisect.bisect_right(self._starts, end)]

    def load_around(self, time):
        return min(self.of("load"), key=lambda event: abs(event["t"] - time), default={}).get("average")

    def lag_between(self, start, end):
        """The longest that the harness itself was seen to be late."""
        lags = (each["seconds"] for each in self.of("lag") if each["since"] < end and start < each["t"])
        return max(lags, default=0)

    def _take(self, event):
        kind, client = event["kind"], self.clients.get(event.get("client"))
        if kind == "spawn":
            self.clients[event["client"]] = Client(event["client"], event)
        elif kind in ("sent", "received") and client.facts["role"] == "bystander":
            pass  # It uses another stream, which its scenario judges.
        elif kind in ("sent", "received") and "topic" in client.facts:
            lines = client.told if kind == "sent" else client.said
            lines += ({**json.loads(line), "at": event["t"]} for line in event["lines"])
        elif kind == "sent":
            for line in map(json.loads, event["lines"]):
                client.writes.append(
                    Write(client.name, len(client.writes), line["key"], line["value"], line.get("key_seq"), event["t"])
                )
        elif kind == "received":
            for line in map(json.loads, event["lines"]):
                self._receive(client, line, event["t"])
        elif kind == "signal":
            client.signals.setdefault(event["signal"], event["t"])
        elif kind == "exit":
            client.exit = event
        else:
            self._events.setdefault(kind, []).append(event)

    @staticmethod
    def _receive(client, line, at):
        if "outcome" in line:
            write = client.writes[line["line"]]
            write.answers.append(line)
            write.answered_at = min(write.answered_at, at)
        elif "note" in line:
            client.notes.append({**line, "at": at, "output": len(client.output)})
        elif "checkpoint" in line:
            client.output.append(Checkpoint(line["checkpoint"], at))
        else:
            client.output.append(Delivery(line["key"], line["value"], line["partition"], line["offset"], at))


def by_key(items):
    keys = {}
    for item in items:
        keys.setdefault(item.key, []).append(item)
    return keys
