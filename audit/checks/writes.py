"""What producers were told, against what the log holds in the end."""

import math
from collections import Counter

from .history import by_key
from .registry import check


@check("harness")
def something_was_checked(h):
    if h.in_role("application"):
        return  # `every_application_was_judged` asks the same of those.
    if not (h.saved and h.log and any(each["state"] == "sealed" for each in h.partitions.values())):
        yield "the record lacks saved writes, a final read or a reshard"


@check("P1")
def saved_is_never_lost(h):
    return (f"lost: {write}" for write in h.saved if write.value not in h.stored)


@check("P1")
def stored_once(h):
    return (f"{value} is stored {n} times" for value, n in Counter(each.value for each in h.log).items() if n > 1)


@check("P6")
def only_what_was_sent_is_delivered(h):
    sent = {(write.key, write.value) for write in h.writes}
    for client in h.clients.values():
        yield from (f"{client.name} got {each}" for each in client.deliveries if (each.key, each.value) not in sent)


@check("I4")
def saved_where_it_says(h):
    for write in h.saved:
        answer, stored = write.answers[0], h.stored.get(write.value)
        is_maybe_a_resend = write.key_seq is not None and answer["offset"] is None
        if stored and not is_maybe_a_resend:
            if answer["partition"] != stored.partition or answer["offset"] not in (None, stored.offset):
                yield f"{write} is at {stored}"


@check("I5")
def refused_is_never_stored(h):
    return (
        f"stored: {write}"
        for write in h.writes
        if write.outcome == "refused" and write.key_seq is None and write.value in h.stored
    )


@check("I3")
def each_line_is_answered_once(h):
    for client in h.in_role("producer", "gateway"):
        fewest = 0 if client.signals else 1
        yield from (str(write) for write in client.writes if not fewest <= len(write.answers) <= 1)


@check("I6")
def without_a_deadline_it_keeps_trying(h):
    for client in h.in_role("producer", "gateway"):
        if not client.facts.get("has_deadline"):
            yield from (str(write) for write in client.writes if write.outcome in ("refused", "unknown"))


@check("P2")
def a_producer_keeps_input_order(h):
    """That includes lines whose outcome was unknown."""
    place = {each.value: n for n, each in enumerate(h.log)}
    for client in h.in_role("producer", "loader"):
        for writes in by_key(write for write in client.writes if write.value in place).values():
            yield from (f"{b} comes before {a}" for a, b in zip(writes, writes[1:]) if place[a.value] > place[b.value])


@check("P2")
def acknowledged_first_comes_first(h):
    writes = {write.value: write for write in h.writes if write.key_seq is None}
    for records in by_key(each for each in h.log if each.value in writes).values():
        earliest_answer_behind = math.inf
        for write in (writes[each.value] for each in reversed(records)):
            if earliest_answer_behind < write.sent_at:
                yield f"{write} is ahead of a record that was acknowledged at {earliest_answer_behind:.2f} s"
            if write.outcome == "saved":
                earliest_answer_behind = min(earliest_answer_behind, write.answered_at)


@check("P7")
def numbered_readings_run_on(h):
    numbers = {write.value: write.key_seq for write in h.writes if write.key_seq is not None}
    for key, records in by_key(each for each in h.log if each.value in numbers).items():
        found = [numbers[each.value] for each in records]
        yield from (f"{key} has {b} after {a}" for a, b in zip([0, *found], found) if b != a + 1)
