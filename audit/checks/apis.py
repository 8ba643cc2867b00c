"""What the writers and readers of every API got from the stream `mixed`, and when nodes had synced it."""

import math
from collections import Counter

from .registry import check
from .timing import RESUME_S, longest_waits


def _writes(h, outcome=None):
    return [w for each in h.of("mixed") for w in each["writes"] if outcome in (None, w.get("outcome"))]


def _by_key(reads):
    keys = {}
    for each in reads:
        keys.setdefault(each["key"], []).append(each["mark"])
    return keys


def _reads(h):
    return ((reader, each) for event in h.of("mixed") for reader, reads in event["reads"].items() for each in reads)


def _on_a_majority_at(event, mark):
    """Every node of these scenarios holds a replica of everything."""
    times = sorted(durable.get(str(mark), [math.inf])[0] for durable in event["nodes"].values())
    return times[len(times) // 2]


@check("harness")
def what_was_left_for_the_end_is_there(h):
    """Without it, the checks below would pass on nothing."""
    for due in h.of("due"):
        is_whole = h.of("declared") if due["what"] == "disaster" else _writes(h, "saved")
        if not (h.of(due["what"]) and is_whole):
            yield f"the record lacks '{due['what']}', or has no saved writes in it"


@check("D1")
def no_ack_precedes_its_syncs(h):
    for event in h.of("synced"):
        for write in _writes(h, "saved"):
            if write["answered_at"] < (synced_at := _on_a_majority_at(event, write["mark"])):
                yield f"a majority had synced it only at {synced_at:.3f} s: {write}"


@check("D2")
def no_delivery_precedes_its_syncs(h):
    for event in h.of("synced"):
        for reader, read in _reads(h):
            if read["at"] < (synced_at := _on_a_majority_at(event, read["mark"])):
                yield f"a majority had synced it only at {synced_at:.3f} s: {reader} got {read}"


@check("E1")
def every_api_stores_what_it_says(h):
    for event in h.of("mixed"):
        copies = Counter((each["key"], each["mark"]) for each in event["log"])
        for write in (write for write in event["writes"] if write["key"]):
            count, most = (copies.pop((write["key"], write["mark"]), 0), math.inf if write.get("may_repeat") else 1)
            if not (write.get("outcome") == "saved") <= count <= (0 if write.get("outcome") == "refused" else most):
                yield f"stored {count} times: {write}"
        yield from (f"{each} was never sent" for each in copies)


@check("E1")
def every_api_keeps_each_key_in_order(h):
    """A key has one writer, whose marks rise. A Kinesis request that was given up may land at any time."""
    in_order = {write["mark"] for write in _writes(h, "saved") if not write.get("may_repeat")}
    for event in h.of("mixed"):
        for key, marks in _by_key(each for each in event["log"] if each["mark"] in in_order).items():
            yield from (f"{key} has {b} after {a}" for a, b in zip(marks, marks[1:]) if b < a)


@check("E2")
def every_api_reads_the_same(h):
    for event in h.of("mixed"):
        log = _by_key(event["log"])
        for reader, reads in event["reads"].items():
            got = _by_key(reads)
            for key in sorted(key for key in log.keys() | got.keys() if got.get(key) != log.get(key)):
                yield f"{reader} has {len(got.get(key, []))} of {key}, unlike the log's {len(log.get(key, []))}"


def two_at_one_offset(event):
    """A key's offsets are its own, whoever names them: a producer's ack, a reader or the log."""
    said = [("an ack", event["writes"]), ("the log", event["log"]), *event["reads"].items()]
    first = {}
    for who, records in said:
        for each, kind in ((each, kind) for each in records for kind in ("offset", "slot_offset")):
            if each.get(kind) is not None:
                other_who, other = first.setdefault((each["key"], kind, each[kind]), (who, each))
                if other["mark"] != each["mark"]:
                    yield f"{who} has {each}, and {other_who} has {other}"


@check("E2")
def every_api_finds_a_record_at_one_offset(h):
    for event in h.of("mixed"):
        yield from two_at_one_offset(event)
        places = {(each["mark"], each.get("offset")) for each in event["log"]}
        for who, records in [("an ack", event["writes"]), *event["reads"].items()]:
            named = (each for each in records if each.get("offset") is not None)
            yield from (f"only {who} has {each}" for each in named if (each["mark"], each["offset"]) not in places)


@check("K2")
def nothing_is_behind_a_reader_that_has_caught_up(h):
    """Only a record's first copy counts. A producer that is not idempotent may store another after the ack."""
    acked_at, seen = ({write["mark"]: write["answered_at"] for write in _writes(h, "saved")}, set())
    for reader, read in _reads(h):
        if (reader, read["mark"]) not in seen and acked_at.get(read["mark"], math.inf) < read["caught_up_at"]:
            yield f"{reader} got {read}, which was acknowledged at {acked_at[read['mark']]:.3f} s"
        seen.add((reader, read["mark"]))


def _waits(h):
    """From each record's sending until it is saved. Kinesis's are not retried, so the writer's next will do."""
    next_saved_at = {}
    for write in (write for write in reversed(_writes(h)) if write["key"]):
        if write.get("outcome") == "saved":
            next_saved_at[write["writer"]] = write["answered_at"]
        elif write["api"] != "kinesis":
            next_saved_at[write["writer"]] = math.inf
        start, end = (write["sent_at"], next_saved_at.get(write["writer"], write.get("answered_at")))
        excuses = (stretch.start for stretch in h.during(start, end) if _is_excused(write, stretch.fault))
        yield start, max(start, min(excuses, default=end)), write["writer"]


def _is_excused(write, fault):
    if write["api"] == "kafka":
        return fault["what"] == "pause"
    return write.get("node") in fault["impaired"]


def write_waits(h):
    return longest_waits(h, _waits(h))


@check("E3")
def every_apis_writes_resume_within_5_s(h):
    return (text for seconds, text in write_waits(h) if seconds > RESUME_S)
