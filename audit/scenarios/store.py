"""History in an object store that fails, loses objects and is swept."""

import json
import time

from harness.group import PATIENCE_S, await_exit
from harness.record import within
from harness.stage import scenario
from harness.store import LATE_S
from harness.traffic import STREAM

from .crashes import LONG_S, kills_and_pauses

WITH_A_STORE = {"has_store": True, "stream_flags": ("--local-retention", "10s"), "is_long": True}
CATCH_UP_S = 60


def sealed(s, stream=STREAM):
    partitions = s.cli.call("stream", "describe", stream, "--lineage").json.get("partitions", [])
    return [each for each in partitions if each["state"] == "sealed"]


def released(s):
    return [each for each in sealed(s) if not each["replicas"]]


def await_releases(s, count=3):
    assert within(CATCH_UP_S, lambda: len(released(s)) >= count, every_s=1), "too little was released"


def _expect_to_catch_up(s):
    due = {each["id"] for each in sealed(s)}

    def late():
        return due - {each["id"] for each in released(s)}

    s.expect("H3", within(CATCH_UP_S, lambda: not late(), every_s=1), "uploads catch up by themselves", late())


@scenario(**WITH_A_STORE)
def store_outages(s):
    """Through each outage a node is killed, and a new reader of history must wait. Writes must not."""
    await_releases(s)
    for fault in ("stopped", "refusing", "late", "slow", "losing answers"):
        with s.store.failing(fault):
            replay = s.cli.spawn("replay", "consume", STREAM, "--until-end")
            node = s.victim()
            s.cluster.kill(node)
            time.sleep(2)
            s.cluster.start(node)
            time.sleep(LONG_S)
            if fault in ("stopped", "refusing"):
                is_told = within(20, lambda: "store" in str(s.cluster.status().get("warnings")), every_s=1)
                s.expect("H2", is_told, "status gives the store's error", (fault, s.cluster.status()))
                s.cluster.await_healthy("H2")
        await_exit(s.record, replay, 2 * PATIENCE_S)
        s.cluster.await_healthy()
    _expect_to_catch_up(s)


@scenario(**WITH_A_STORE)
def erratic_store(s):
    """Requests fail, lose their answers and land late, at random. Nodes are killed meanwhile."""
    with s.store.failing("erratic"):
        for _ in range(4):
            time.sleep(LONG_S)
            node = s.victim()
            s.cluster.kill(node)
            s.cluster.start(node)
            time.sleep(3)
    s.cluster.await_healthy()
    _expect_to_catch_up(s)


@scenario(**WITH_A_STORE)
def ways_to_read(s):
    """By key, by count and from a time, which may lie in an open partition, a sealed one, or the store."""
    s.traffic.add_filtered_readers()
    faults = s.record.background(kills_and_pauses, s)
    while faults.is_alive():
        time.sleep(2)
        unix_time, now = time.time(), s.record.now()
        second = int(unix_time - s.random.uniform(0, s.random.choice([3, now])))
        flags = ("--from", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second)), "--until-end")
        reader = s.cli.spawn("from-time", "consume", STREAM, *flags, since=now - (unix_time - second))
        await_exit(s.record, reader, PATIENCE_S)


def _flip_a_bit(content, _, random):
    place = random.randrange(len(content) // 2)
    return content[:place] + bytes([content[place] ^ 1 << random.randrange(8)]) + content[place + 1 :]


DAMAGES = {
    "missing": lambda *_: None,
    "flipped": _flip_a_bit,
    "cut short": lambda content, _, random: content[: random.randrange(1, len(content) // 2)],
    "empty": lambda *_: b"",
    "another's": lambda _, other, __: other,
}


@scenario(**WITH_A_STORE)
def damaged_objects(s):
    """One object at a time is damaged, and later put back. The nodes restart, so that none has it cached."""
    await_releases(s, count=8)
    for what, damage in DAMAGES.items():
        full = [each for each in released(s) if each["end_offset"] - each["start_offset"] > 20]
        name, other = (s.store.named(f"data/{each['id']:020}-")[-1] for each in s.random.sample(full, 2))
        intact = s.store.objects.pop(name)
        if (damaged := damage(intact, s.store.objects[other], s.random)) is not None:
            s.store.objects[name] = damaged
        s.cluster.kill(*s.cluster.nodes)
        s.cluster.start(*s.cluster.nodes)
        time.sleep(3)
        for flags in ((), ("--group", f"late-{s.record.now() * 1000:.0f}")):
            # A flipped bit may lie where no reader looks. The checks hold a clean exit to the whole log.
            facts = {"may_fail_at": name, "must_fail": what != "flipped", "damage": what}
            await_exit(s.record, s.cli.spawn("follower", "consume", STREAM, "--until-end", *flags, **facts), PATIENCE_S)
        if what != "flipped":
            is_named = within(10, lambda: name in str(s.cluster.status().get("problems")), every_s=1)
            s.expect("H4", is_named, "status names it", (what, name, s.cluster.status().get("problems")))
        s.store.objects[name] = intact
    s.traffic.read_everything()


@scenario(**WITH_A_STORE)
def no_orphans(s):
    """One stream outlives its retention and one is deleted, while uploads fail and land late."""
    streams = {"brief": ("--retention", "20s"), "doomed": ()}
    for stream, flags in streams.items():
        created = s.cli.call("stream", "create", stream, "--local-retention", "10s", "--roll-age", "2s", *flags)
        assert created.code == 0, created

    def write(rounds):
        for n in range(rounds):
            for stream in streams:
                s.cli.call("produce", stream, stdin=json.dumps({"key": "van", "value": str(n)}))
            time.sleep(1)

    write(10)
    theirs = {each["id"] for stream in streams for each in sealed(s, stream) if each.get("archived")}
    s.expect("H1", theirs, "--roll-age has a quiet stream archived")
    with s.store.failing("erratic"):
        for _ in range(3):
            write(4)
            node = s.victim()
            s.cluster.kill(node)
            s.cluster.start(node)
        assert s.cli.call("stream", "delete", "doomed").code == 0
    s.resharder.stop()
    time.sleep(LATE_S)
    _expect_to_catch_up(s)

    def orphans():
        objects = [int(name[len("data/") :].partition("-")[0]) for name in s.store.named("data/")]
        kept = {each["id"] for stream in (STREAM, "brief") for each in sealed(s, stream)} - theirs
        return [number for number in objects if number not in kept or objects.count(number) > 1]

    s.expect("H5", within(2 * CATCH_UP_S, lambda: not orphans(), every_s=2), "no orphan is left", orphans())
