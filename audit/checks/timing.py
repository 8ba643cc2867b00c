"""Majorities and time limits. A limit counts from the latest fault or undoing, and runs while a majority is certain."""

from .lineage import descriptions
from .registry import check

RESUME_S = 5
DEADLINE_SLACK_S = 1


def _is_spared(partition, spared):
    return spared == "all" or partition in spared


def longest_waits(h, waits):
    """The longest of the waits (start, end, partition) in each stretch where limits run, with a description."""
    longest = {}
    for start, end, partition in waits:
        for stretch in h.during(start, end):
            if len(stretch.fault["impaired"]) < 2 or _is_spared(partition, stretch.fault.get("spared", ())):
                since = max(start, stretch.start)
                wait = (
                    min(end, stretch.end) - since,
                    since,
                    partition,
                    stretch.fault["what"],
                    stretch.fault["impaired"],
                )
                if wait[0] > longest.get(stretch.start, (0,))[0]:
                    longest[stretch.start] = wait
    for fault_at, (seconds, since, partition, what, impaired) in longest.items():
        yield (
            seconds,
            (
                f"waited {seconds:.2f} s from {since:.2f} s (partition {partition}), after '{what}' at "
                f"{fault_at:.2f} s with {impaired} impaired, load average {h.load_around(since + seconds)}"
            ),
        )


def write_waits(h):
    waits = [(write.sent_at, write.answered_at, write.answers[0]["partition"]) for write in h.saved]
    return longest_waits(h, waits + [wait for each in h.of("bulk") for wait in each["waits"]])


@check("P4")
def writes_resume_within_5_s(h):
    return (text for seconds, text in write_waits(h) if seconds > RESUME_S)


@check("P4")
def no_majority_no_write(h):
    """A resent reading may have been saved earlier, so only others count."""
    # Sealed files move between nodes, so only what was said of a partition while it was open names its group.
    groups = {
        each["id"]: set(each["replicas"])
        for _, partitions in descriptions(h)
        for each in partitions
        if each["state"] == "open"
    }
    for write in h.saved:
        replicas = groups.get(write.answers[0]["partition"])
        if write.key_seq is None and replicas:
            if all(
                2 * len(replicas & set(stretch.fault["unable"])) > len(replicas)
                for stretch in h.during(write.sent_at, write.answered_at)
            ):
                yield f"saved without a majority of {sorted(replicas)}: {write}"


@check("I6")
def a_deadline_brings_an_answer(h):
    for client in h.in_role("producer"):
        if client.facts.get("has_deadline"):
            deadline_s = float(client.facts["args"][-1])
            for write in client.writes:
                took_s = write.answered_at - write.sent_at
                if took_s > deadline_s + DEADLINE_SLACK_S or write.outcome == "unknown" and took_s < deadline_s:
                    yield f"after {took_s:.2f} s, load average {h.load_around(write.sent_at)}: {write}"
