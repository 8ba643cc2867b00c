"""What readers were given, against what the log holds in the end."""

from harness.hashing import key_hash

from .history import Checkpoint, Delivery, by_key
from .registry import check
from .timing import longest_waits

CHECKPOINT_EVERY_S = 1
# Times are taken at our end of a pipe. A second's rhythm cannot be judged more finely than this from there.
PIPE_S = 0.5
# No time is promised for a lone reader. This is what a group gets to replace a dead member.
CARRY_ON_S = 15
# Records have their times in milliseconds, and ours come from another clock of the same machine.
ROUNDING_S = 0.01
WHOLE = [0, 2**64 - 1]


def _places(deliveries):
    return {key: [each[:4] for each in records] for key, records in by_key(deliveries).items()}


def _covered(reader):
    """The records above the reader's last checkpoint."""
    last = max((n for n, each in enumerate(reader.output) if isinstance(each, Checkpoint)), default=0)
    return [each for each in reader.output[:last] if isinstance(each, Delivery)]


def _in_range(reader, key):
    first, last = reader.facts.get("range", (0, 2**64))
    return first <= key_hash(key) <= last


@check("P2")
def readers_agree_on_each_key(h):
    """Each reader gets an unbroken run of each key's records, at the same partitions and offsets as the log."""
    log = _places(h.log)
    index = {place: n for places in log.values() for n, place in enumerate(places)}
    for reader in h.in_role("reader", "from-end", "from-time", "replay"):
        for key, places in _places(reader.deliveries).items():
            start = index.get(places[0], 0)
            if places != log.get(key, [])[start : start + len(places)]:
                yield f"{reader.name} disagrees with the log about {key}"


@check("P2")
def both_parents_come_before_their_child(h):
    for reader in h.in_role("reader", "replay"):
        if "--eager" not in reader.facts["args"]:
            finished = set()
            for each in reader.deliveries:
                if each.partition in finished:
                    yield f"{reader.name} got {each} after a record of that partition's child"
                    break
                finished.update(h.partitions.get(each.partition, {}).get("parents", ()))


@check("P2")
def no_ancestor_comes_after_a_descendant(h):
    """That holds past a partition with no records, and from one run of a reader to the next. A narrow one is spared."""
    for name, readers in h.chains().items():
        facts = readers[0].facts
        if "--eager" not in facts["args"] and facts.get("range", WHOLE) == WHOLE:
            finished = set()
            for each in (each for reader in readers for each in _covered(reader)):
                if each.partition in finished:
                    yield f"'{name}' got {each} after a record of that partition's descendant"
                    break
                descendants = [each.partition]
                while descendants:
                    parents = set(h.partitions.get(descendants.pop(), {}).get("parents", ())) - finished
                    finished |= parents
                    descendants += parents


@check("C1")
def followers_skip_nothing(h):
    """However stuck or slow, each gets the log's keys of its range from their first records, and no others."""
    log = _places(h.log)
    for follower in h.in_role("follower"):
        for key, places in _places(follower.deliveries).items():
            if not _in_range(follower, key) or places != log.get(key, [])[: len(places)]:
                yield f"{follower.name} disagrees with the log about {key}"


@check("P5")
def checkpoints_cover_exactly_the_lines_above(h):
    """A consumer that keeps only what its checkpoints cover ends up with the log, once."""
    for name, readers in h.chains().items():
        kept = _places(each for reader in readers for each in _covered(reader))
        due = _places(each for each in h.log if _in_range(readers[0], each.key))
        for key in sorted(kept.keys() | due.keys()):
            if kept.get(key) != due.get(key):
                yield f"'{name}' kept {len(kept.get(key, []))} records of {key}, of {len(due.get(key, []))} due"


@check("I8")
def checkpoints_come_every_second_and_at_exit(h):
    for reader in h.in_role("reader"):
        uncovered_since = None
        for each in reader.output:
            if isinstance(each, Checkpoint):
                uncovered_since = None
            elif uncovered_since is None:
                uncovered_since = each.at
            elif each.at - uncovered_since > CHECKPOINT_EVERY_S + PIPE_S:
                yield (
                    f"{reader.name} had none from {uncovered_since:.2f} to {each.at:.2f} s, load average "
                    f"{h.load_around(each.at)}, the harness {h.lag_between(uncovered_since, each.at):.2f} s late"
                )
                break
        if reader.ended_cleanly and reader.output and isinstance(reader.output[-1], Delivery):
            yield f"{reader.name} ended without one"


@check("I8")
def a_checkpoint_comes_first(h):
    for reader in h.in_role("reader"):
        if reader.facts.get("api") == "cli" and reader.output and isinstance(reader.output[0], Delivery):
            yield f"{reader.name} began without one"


@check("I7")
def until_end_reaches_the_end(h):
    for readers in [*h.chains().values(), *([reader] for reader in h.in_role("replay"))]:
        kept = set()
        for reader in readers:
            kept.update(each.value for each in _covered(reader))
            if "--until-end" in reader.facts["args"] and reader.ended_cleanly:
                yield from (
                    f"{reader.name}, started at {reader.facts['t']:.2f} s, missed {write}"
                    for write in h.saved
                    if write.answered_at < reader.facts["t"]
                    and write.value not in kept
                    and _in_range(reader, write.key)
                )


@check("I9")
def from_end_starts_at_the_end(h):
    """It gets nothing that was saved before it started, and skips nothing that was sent after its first line."""
    writes = {write.value: write for write in h.writes if write.key_seq is None}
    before = {b.value: a.value for records in by_key(h.log).values() for a, b in zip(records, records[1:])}
    for reader in h.in_role("from-end"):
        for first, *_ in by_key(each for each in reader.deliveries if each.value in writes).values():
            write, skipped = writes[first.value], writes.get(before.get(first.value))
            if write.outcome == "saved" and write.answered_at < reader.facts["t"]:
                yield f"{reader.name}, started at {reader.facts['t']:.2f} s, got {write}"
            if skipped and skipped.sent_at > reader.output[0].at:
                yield f"{reader.name} skipped {skipped}"


@check("I19")
def from_a_time_starts_there(h):
    """All clocks are one here. A record's time lies between its sending and its answer."""
    writes = [write for write in h.saved if write.key_seq is None]
    for reader in h.in_role("from-time"):
        since, got = reader.facts["since"], {each.value for each in reader.deliveries}
        for write in writes:
            if write.answered_at < since - ROUNDING_S and write.value in got:
                yield f"{reader.name}, from {since:.2f} s, got {write}"
            if since + ROUNDING_S < write.sent_at and write.answered_at < reader.facts["t"] and write.value not in got:
                yield f"{reader.name}, from {since:.2f} s, missed {write}"


@check("I10")
def clients_wait_out_outages(h):
    for client in h.clients.values():
        if client.exit and not client.ended_cleanly and not client.signals and "may_fail_at" not in client.facts:
            yield f"{client.name} exited with {client.exit['code']} at {client.exit['t']:.2f} s: {client.exit['err']}"


@check("I18")
def the_tail_reader_carries_on(h):
    delivered_at = {each.value: each.at for reader in h.chains().get("tail", []) for each in reader.deliveries}
    waits = ((write.answered_at, delivered_at[write.value], None) for write in h.saved if write.value in delivered_at)
    return (text for seconds, text in longest_waits(h, waits) if seconds > CARRY_ON_S)
