"""The promises of docs/kafka.md, and of headers."""

import math

from .registry import check
from .timing import RESUME_S, longest_waits
from .topic import answers, behind, got, grouped, notes, place, topic

# Two clients' lines come through different pipes, and a question's may be read after it was put.
PIPES_APART_S = 0.5
# What librdkafka itself may wait: for a machine that has vanished, and between attempts to connect.
REQUEST_TIMEOUT_S, RECONNECT_BACKOFF_S = 60, 10
LONGEST_REQUEST_S = 8


@check("harness")
def the_topic_was_checked(h):
    if h.in_role("topic-producer"):
        t, sealed = (topic(h), [each for event in h.of("topic") for each in event["lineage"] if each["children"]])
        if not (t.saved and t.log and sealed and any(answers(h, "group is at")) and any(answers(h, "slot ends at"))):
            yield "the topic lacks saved writes, a final read, a reshard or the watcher's answers"


@check("KA1")
def an_acknowledged_offset_holds_its_record(h):
    t = topic(h)
    for sent in t.saved:
        places = [place(each) for each in t.copies.get(sent.line["value"], [])]
        if not places or sent.has_place and place(sent.answer) not in places:
            yield f"{sent} is at {places}"


@check("KA1")
def an_ack_has_an_offset(h):
    """It may lack one only if its request can have timed out."""
    for sent in topic(h).saved:
        if "slot" in sent.answer and not sent.has_place and sent.answer["at"] - sent.line["at"] < LONGEST_REQUEST_S:
            yield str(sent)


@check("KA2")
def an_idempotent_producer_stores_once(h):
    t = topic(h)
    for sent in t.sent:
        if sent.client.facts["is_once"] and len(copies := t.copies.get(sent.line["value"], [])) > 1:
            yield f"{sent} is at {[place(each) for each in copies]}"


@check("KA11")
def a_planned_stop_doubles_nothing(h):
    if h.of("only planned stops"):
        for value, copies in topic(h).copies.items():
            if len(copies) > 1:
                yield f"{topic(h).by_value.get(value)} is at {[place(each) for each in copies]}"


@check("KA11")
def a_planned_stop_reorders_nothing(h):
    return _out_of_order(topic(h), is_once=False) if h.of("only planned stops") else ()


@check("KA15")
def a_stuck_partition_doubles_and_reorders_nothing(h):
    """For librdkafka without an id, while its own node is well."""
    if h.of("only stuck partitions"):
        yield from (f"{value} is stored twice" for value, copies in topic(h).copies.items() if len(copies) > 1)
        yield from _out_of_order(topic(h), is_once=False)


@check("KA2")
def an_idempotent_producer_keeps_its_order(h):
    return _out_of_order(topic(h), is_once=True)


def _out_of_order(t, is_once):
    """A producer that is killed leaves a prefix of what it sent to each key."""
    last = {}
    for sent in (each for each in t.sent if each.client.facts["is_once"] == is_once):
        copies, key = (t.copies.get(sent.line["value"]), (sent.client.name, sent.line["key"]))
        offset = copies[0]["slot_offset"] if copies else math.inf
        if offset < last.get(key, -1):
            yield f"{sent} is at {offset}, and the one before it at {last[key]}"
        last[key] = offset


@check("KA2")
def every_record_is_saved_in_the_end(h):
    """No outage here comes near the five minutes for which librdkafka retries."""
    return (str(sent) for sent in topic(h).sent if not sent.is_saved and (sent.answer or not sent.client.signals))


@check("KA3")
def offsets_are_dense(h):
    for reader in h.in_role("topic-reader"):
        if reader.facts["api"] == "kafka":
            yield from (f"{reader.name}: {each}" for each in notes(reader, "out of range"))
            for slot, records in grouped(got(reader), "slot").items():
                start = reader.facts.get("starts", {}).get(str(slot), 0)
                for due, record in enumerate(records, start):
                    if record["slot_offset"] != due:
                        yield f"{reader.name} got {record} in place of offset {due}"
                        break


@check("KA3")
def an_offset_names_one_record_for_ever(h):
    """The command line shows an offset and no slot."""
    t = topic(h)
    slots = {each["key"]: each["slot"] for each in t.log}
    for reader in h.in_role("topic-reader", "topic-member"):
        for record in got(reader):
            stored = t.at.get((record.get("slot", slots.get(record["key"])), record["slot_offset"]), {})
            if any(
                record.get(field, stored.get(field)) != stored.get(field) for field in ("key", "value", "timestamp")
            ):
                yield f"{reader.name} got {record}, and the log has {stored}"


@check("KA4")
def a_slot_ends_after_what_was_acknowledged(h):
    t = topic(h)
    acks = [(each.answer["at"], *place(each.answer)) for each in t.saved if each.has_place]
    ends = list(answers(h, "slot ends at"))
    yield from behind(acks, ((asked - PIPES_APART_S, slot, end - 1, "the last offset") for asked, _, slot, end in ends))
    yield from (
        f"slot {slot} never reaches {end}" for _, _, slot, end in ends if end > 0 and (slot, end - 1) not in t.at
    )


@check("KA4")
def acknowledged_first_has_the_lower_offset(h):
    t = topic(h)
    stored = [(each, place(t.copies[each.line["value"]][0])) for each in t.sent if each.line["value"] in t.copies]
    acks = ((each.answer["at"], *where) for each, where in stored if each.is_saved)
    return behind(acks, ((each.line["at"], *where, each) for each, where in stored))


@check("KA5")
def native_and_kafka_clients_share_a_topic(h):
    """A key stays in one slot whoever writes it, and each reader of the whole gets each key's records, in order."""

    def values(records):
        return {key: [each["value"] for each in its] for key, its in grouped(records, "key").items()}

    log = topic(h).log
    for key, records in grouped(log, "key").items():
        if len(slots := {each["slot"] for each in records}) > 1:
            yield f"{key} is in slots {slots}"
    for reader in h.in_role("topic-reader"):
        if reader.facts.get("is_whole") and values(got(reader)) != values(log):
            yield f"{reader.name} disagrees with the log: it got {len(got(reader))} records of {len(log)}"


@check("KA6")
def headers_and_timestamps_are_kept(h):
    t = topic(h)
    for reader in h.in_role("topic-reader", "topic-member"):
        for record in got(reader):
            line = t.by_value[record["value"]].line if record["value"] in t.by_value else {}
            is_same = (line.get("key"), line.get("headers")) == (record["key"], record.get("headers", []))
            if not is_same or len({each["timestamp"] for each in (line, record) if "timestamp" in each}) > 1:
                yield f"{reader.name} got {record}, and {line} was sent"


def _commits(h, name):
    for member in h.in_role("topic-member"):
        for note in notes(member, name):
            yield from ((note["at"], int(slot), offset) for slot, offset in note["offsets"].items())


@check("KA7")
def a_commit_never_goes_back(h):
    """Members only commit forwards. So does what the watcher is told, and where a member is made to start."""
    seen = list(answers(h, "group is at"))
    facts = [*_commits(h, "committed"), *((heard, slot, offset) for _, heard, slot, offset in seen if offset >= 0)]
    questions = [(asked - PIPES_APART_S, slot, offset, "the watcher") for asked, _, slot, offset in seen]
    for member in h.in_role("topic-member"):
        assigned_at = {}
        for line in member.said:
            if line.get("note") == "assigned":
                assigned_at |= dict.fromkeys(line["slots"], line["at"])
            elif "key" in line and line["slot"] in assigned_at:
                questions.append((assigned_at.pop(line["slot"]) - PIPES_APART_S, *place(line), member.name))
    return behind(facts, questions)


@check("KA7")
def a_groups_offset_is_one_that_was_committed(h):
    asked_for = {(slot, offset) for _, slot, offset in _commits(h, "committing")}
    for _, heard, slot, offset in answers(h, "group is at"):
        if offset >= 0 and (slot, offset) not in asked_for:
            yield f"at {heard:.2f} s slot {slot} is at {offset}"


@check("KA8")
def a_kafka_group_gets_everything(h):
    delivered = {place(each) for member in h.in_role("topic-member") for each in got(member)}
    return (f"no member got {each}" for each in topic(h).log if place(each) not in delivered)


@check("KA10")
def a_restore_uses_no_offset_twice(h):
    """Each slot has a prefix of its old records, and then the new ones. A reader at the old end gets just those."""
    old = grouped(topic(h).log, "slot")
    for producer in h.in_role("restored-producer"):
        acks = (each for each in producer.said if each.get("outcome") == "saved")
        new = {place(each): producer.told[each["line"]]["value"] for each in acks}
        if len(new) < len(producer.told):
            yield f"{len(new)} offsets were acknowledged for {len(producer.told)} records"
        yield from (f"{where} is used again" for where in new if where[1] < len(old.get(where[0], [])))
        for reader in h.in_role("restored-reader"):
            found = {place(each): each["value"] for each in got(reader)}
            if {where: found.get(where) for where in new} != new or notes(reader, "out of range"):
                yield f"{reader.name} lacks new records, or was out of range: {notes(reader, 'out of range')[:1]}"
            kept = grouped((each for each in got(reader) if place(each) not in new), "slot")
            if not (kept or reader.facts["starts"]):
                yield "nothing old was restored"
            for slot, records in kept.items():
                due = old.get(slot, [])[reader.facts["starts"].get(str(slot), 0) :][: len(records)]
                if [(place(each), each["value"]) for each in records] != [(place(each), each["value"]) for each in due]:
                    yield f"{reader.name} has no prefix of slot {slot}"


def _excused(h):
    """The times in which the documents let a Kafka client wait."""
    for stretch in h.stretches:
        fault = stretch.fault
        if fault["what"] == "pause":
            yield stretch.start, stretch.end
        elif fault["what"] == "cut" and fault.get("clients"):
            yield stretch.start, stretch.end + REQUEST_TIMEOUT_S
        elif len(fault["impaired"]) > 1:
            yield stretch.start, stretch.end + RECONNECT_BACKOFF_S


def write_waits(h):
    def waits():
        excused = sorted(_excused(h))
        for sent in topic(h).saved:
            start, end = sent.line["at"], sent.answer["at"]
            for first, last in excused if sent.client.facts["api"] == "kafka" else ():
                if first < end and start < last:
                    yield start, max(start, first), sent.client.name
                    start = min(last, end)
            yield start, end, sent.client.name

    return longest_waits(h, waits())


@check("KA9")
def kafka_writes_resume_within_5_s(h):
    return (text for seconds, text in write_waits(h) if seconds > RESUME_S)
