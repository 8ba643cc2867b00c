"""One judge for five Kafka clients: what the application was told, against what a reader then finds."""

import collections
import functools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from .history import History
from .registry import check
from .topic import got

# On their defaults these retry for minutes, which is longer than any fault here.
PATIENT_CLIENTS = ("java", "librdkafka", "franz-go")
# These give records up of their own accord, or write to a topic that is deleted.
FAILING_HABITS = ("impatient", "purging", "outliving")
# Its records have a `key_seq` header, and most are sent several times.
NUMBERED_TOPIC = "readings"


@dataclass
class Sent:
    client: str
    producer: str
    task: str
    at: float
    id: int
    topic: str
    key: str
    value: str
    key_seq: str | None = None
    slot: int | None = None
    answers: list = field(default_factory=list)

    @property
    def is_acknowledged(self):
        return bool(self.answers) and "error" not in self.answers[0]

    @property
    def place(self):
        """A client may call a record saved and give it no offset."""
        answer = self.answers[0]
        return (answer["slot"], answer["offset"]) if answer["offset"] >= 0 else None

    def __str__(self):
        return f"{self.task}'s record {self.id} to {self.topic} (sent at {self.at:.2f} s, answers {self.answers})"


class Reading:
    """One reader's pass over a topic. It is owed what was sent since the topic was made, and acknowledged before it."""

    def __init__(self, reader, sent):
        self.topic, self.records = reader.facts["topic"], got(reader)
        self.first_offset = reader.facts.get("first_offset", 0)
        self.sent, self.places = collections.defaultdict(list), collections.defaultdict(list)
        for each in self.records:
            self.places[each["key"], each["value"]].append((each["slot"], each["offset"]))
        self.owed = []
        for each in (each for each in sent if each.topic == self.topic):
            self.sent[each.key, each.value].append(each)
            if each.is_acknowledged and reader.facts["made_at"] < each.at and each.answers[0]["at"] < reader.facts["t"]:
                self.owed.append(each)


@functools.lru_cache(1)
def sends(h):
    everything = []
    for application in h.in_role("application"):
        sent = {
            record["id"]: Sent(application.facts["api"], order["producer"], order["task"], order["at"], **record)
            for order in application.told
            for record in order.get("records", [])
        }
        for answer in (each for each in application.said if "id" in each):
            sent[answer["id"]].answers.append(answer)
        everything += sent.values()
    return everything


@functools.lru_cache(1)
def every_reading(h):
    return [Reading(reader, sends(h)) for reader in h.in_role("inspector")]


def readings(h: History, numbered: bool = False) -> list[Reading]:
    return [each for each in every_reading(h) if (each.topic == NUMBERED_TOPIC) == numbered]


def reshards(h):
    """How many were done, in a run of these clients."""
    calls = h.of("call") if h.in_role("application") else ()
    return sum(call["args"][0] == "partition" and call["code"] == 0 for call in calls)


@check("harness")
def every_application_was_judged(h):
    judged = {each.producer for reading in every_reading(h) for each in reading.owed}
    yield from (f"{name} had nothing saved" for name in sorted({each.producer for each in sends(h)} - judged))
    yield from (f"{each.name} ended with {each.exit}" for each in h.in_role("application") if not each.ended_cleanly)
    if h.in_role("application") and not (judged and reshards(h)):
        yield "the record lacks saved writes or a reshard"


@check("KB1")
def what_an_application_is_told_is_saved_is_there(h):
    """Equal records are counted."""
    for reading in readings(h):
        owed = collections.Counter()
        for each in reading.owed:
            owed[each.key, each.value] += 1
            if owed[each.key, each.value] > len(places := reading.places.get((each.key, each.value), [])):
                yield f"{each} is lost: {len(places)} such are there"


@check("KB2")
def no_record_is_there_more_often_than_it_was_sent(h):
    for reading in readings(h):
        for content, places in reading.places.items():
            if len(places) > len(sent := reading.sent.get(content, [])):
                yield f"{sent[0] if sent else content} was sent {len(sent)} times, and is at {len(places)}: {places[:4]}"


@check("KB3")
def each_acknowledged_offset_is_that_records_own(h):
    for reading in readings(h):
        contents = {place: content for content, places in reading.places.items() for place in places}
        owners = {}
        for each in (each for each in reading.owed if each.place):
            if contents.get(each.place) != (each.key, each.value):
                yield f"{each} is at {reading.places.get((each.key, each.value), [])[:4]}"
            elif (owner := owners.setdefault(each.place, each)) is not each:
                yield f"{each} has the offset of {owner}"


@check("KB3")
def a_slot_has_a_record_at_every_offset(h):
    for reading in readings(h):
        ends = {}
        for each in reading.records:
            if each["offset"] != (expected := ends.get(each["slot"], reading.first_offset)):
                yield f"{reading.topic} has {each} in place of offset {expected}"
            ends[each["slot"]] = each["offset"] + 1


@check("KB4")
def a_tasks_acknowledged_records_keep_their_order(h):
    """Those of a key, which all go to one slot. Those without a key are in order within each slot."""
    for reading in readings(h):
        last = {}
        for each in reading.owed:
            places = reading.places.get((each.key, each.value), [])
            if place := each.place or len(places) == 1 and places[0]:
                lane = (each.task, each.key or place[0])
                if lane in last and (last[lane][0] != place[0] or last[lane][1] > place[1]):
                    yield f"{each} is at {place}, and the one before it at {last[lane]}"
                last[lane] = place


@check("KB5")
def each_send_is_answered_once(h):
    return (str(each) for each in sends(h) if len(each.answers) != 1)


@check("KB6")
def no_send_fails_without_a_cause(h):
    """Reshards are no cause. Nor is any fault here, for a client that goes on retrying."""
    first_fault = min((each["t"] for each in h.of("fault") if each["impaired"]), default=math.inf)
    for each in sends(h):
        if each.answers and not each.is_acknowledged and not each.producer.endswith(FAILING_HABITS):
            if each.client in PATIENT_CLIENTS or each.answers[0]["at"] < first_fault - 1:
                yield str(each)


@check("KB7")
def each_vans_readings_are_there_once_and_in_order(h: History) -> Iterator[str]:
    """From its very first, and each with its header."""
    for reading in readings(h, numbered=True):
        counts = collections.Counter()
        for each in reading.records:
            sent, expected = reading.sent.get((each["key"], each["value"])), str(counts[each["key"]])
            if not sent or {sent[0].key_seq, each.get("key_seq")} != {expected}:
                yield f"{each} is in the place of that van's reading {expected}"
            counts[each["key"]] += 1


@check("KB7")
def an_acknowledged_reading_is_at_its_offset_or_has_left_a_hole_there(h: History) -> Iterator[str]:
    for reading in readings(h, numbered=True):
        taken = {place for places in reading.places.values() for place in places}
        for each in reading.owed:
            if not (places := reading.places.get((each.key, each.value))):
                yield f"{each} is lost"
            elif each.place not in (None, places[0]) and (each.place in taken or each.place < places[0]):
                yield f"{each} is at {places[0]}"
