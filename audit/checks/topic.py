"""What the clients of the topic `trips` sent and got back. Its log is what a new Kafka reader finds at the very end."""

import functools
import math
from dataclasses import dataclass


@dataclass
class Sent:
    client: object
    line: dict
    answer: dict = None

    @property
    def is_saved(self):
        return bool(self.answer) and self.answer["outcome"] == "saved"

    @property
    def has_place(self):
        """librdkafka infers that a batch which timed out was saved, if a later one is. It then has no offset."""
        return self.is_saved and "slot" in self.answer and self.answer["slot_offset"] is not None

    def __str__(self):
        name = self.line["value"].partition(":")[0]
        return f"{self.client.name}'s {name} (sent at {self.line['at']:.2f} s, answer {self.answer})"


class Topic:
    def __init__(self, h):
        self.sent = []
        for producer in h.in_role("topic-producer"):
            answers = {each["line"]: each for each in producer.said if "outcome" in each}
            self.sent += [Sent(producer, line, answers.get(n)) for n, line in enumerate(producer.told)]
        self.saved = [each for each in self.sent if each.is_saved]
        self.by_value = {each.line["value"]: each for each in self.sent}
        self.log = [
            each for reader in h.in_role("topic-reader") if reader.facts.get("is_final") for each in got(reader)
        ]
        self.at = {place(each): each for each in self.log}
        self.copies = grouped(self.log, "value")


@functools.lru_cache(1)
def topic(h):
    return Topic(h)


def got(client):
    return [each for each in client.said if "key" in each]


def notes(client, *names):
    return [each for each in client.said if each.get("note") in names]


def place(record):
    return record["slot"], record["slot_offset"]


def grouped(records, field):
    groups = {}
    for record in records:
        groups.setdefault(record[field], []).append(record)
    return groups


def answers(h, name):
    """The watcher's answers of one kind, as (when it asked, when it heard, slot, offset)."""
    for watcher in h.in_role("topic-watcher"):
        for before, note in zip(watcher.said, watcher.said[1:]):
            if note["note"] == name:
                yield from ((before["at"], note["at"], int(slot), offset) for slot, offset in note["offsets"].items())


def behind(facts, questions):
    """The questions (when, slot, offset, who) that fall short of a fact (when, slot, offset) from before them."""
    highest, events = {}, [(*each, None) for each in facts] + list(questions)
    for at, slot, offset, who in sorted(events, key=lambda event: event[0]):
        if who is None:
            highest[slot] = max(offset, highest.get(slot, offset))
        elif offset < highest.get(slot, -math.inf):
            yield f"{who} at {at:.2f} s has slot {slot} at {offset}, after it was at {highest[slot]}"
