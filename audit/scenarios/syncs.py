"""Real syncs are delayed, failed or faked from outside while every API writes. Each ack is held to its own syncs.

A killed process keeps its unsynced writes, and a simulated power loss keeps direct ones, so neither shows an early ack.
"""

import contextlib
import time

from harness import syncs
from harness.apis import LARGE, SMALL, EveryApi
from harness.bulk import Bulk
from harness.record import within
from harness.stage import Stage, scenario
from harness.topic import open_kafka_ports

from .kafka import WITH_KAFKA

DELAY_MS, TURN_S = 200, 4
# The kind of file in which some writes are first durable, a value's size, and the producers that keep the nodes busy.
LOADS = {"small": ("wal", SMALL, 0), "large": ("wal", LARGE, 0), "busy": ("shared", SMALL, 3)}


def _prepare(s):
    open_kafka_ports(s)
    syncs.fit(s.cluster.nodes, s.folder)


WATCHED = WITH_KAFKA | {"prepare": _prepare, "nodes": 3}


@contextlib.contextmanager
def _watched_writes(s, load):
    """Afterwards each write has `synced`: its first time and kind of file on each node that has it, earliest first."""
    s.record.add("due", what="synced")
    _, size, producers = LOADS[load]
    bulk = Bulk(s, "--partitions", 2)
    with EveryApi(s, with_changes=True) as apis:
        apis.size = size
        bulk.start(producers)
        yield apis
        bulk.stop()
    nodes = {
        node.address: {mark: (s.record.time_of(at), file) for mark, (at, file) in syncs.first_durable(node).items()}
        for node in s.cluster.nodes
    }
    s.record.add_at_the_end("synced", nodes=nodes)
    for mark, write in apis.writes.items():
        write["synced"] = sorted(durable[mark] for durable in nodes.values() if mark in durable)


@contextlib.contextmanager
def _disks(s, nodes, **behaviour):
    s.cluster.note(f"syncs are {behaviour}", impaired=nodes)
    for node in nodes:
        syncs.behave(node, **behaviour)
    yield
    for node in nodes:
        syncs.behave(node)
    s.cluster.note("syncs are well again", well=nodes)


def _delay_majorities(s):
    """Each pair is slow in turn, and then all three. Nodes are killed between a write and its sync."""
    nodes = s.cluster.nodes
    for quick in nodes:
        with _disks(s, [node for node in nodes if node is not quick], delay_ms=DELAY_MS):
            time.sleep(TURN_S)
    with _disks(s, nodes, delay_ms=2 * DELAY_MS):
        for victims in ([s.victim()], nodes):
            time.sleep(2 * TURN_S)
            s.cluster.kill(*victims)
            s.cluster.note("they return to slow disks", impaired=victims)
            for node in victims:
                s.cluster.launch(node)
        time.sleep(3 * TURN_S)
    s.cluster.await_healthy()


def _writers(writes):
    return {write["writer"] for write in writes}


def _saved(apis):
    return [write for write in apis.writes.values() if write.get("outcome") == "saved"]


def _is_in(write, kind):
    return any(file == kind for _, file in write["synced"])


def _all_write_to(s: Stage, kind: str) -> bool:
    """A node begins a shared file only after so many bytes, which take the longer the busier the machine is."""
    latest = (max(syncs.first_durable(node).values(), default=(0, None)) for node in s.cluster.nodes)
    return all(file == kind for _, file in latest)


def delayed_syncs(s, load):
    kind = LOADS[load][0]
    with _watched_writes(s, load) as apis:
        _delay_majorities(s)
    delayed = [write for write in _saved(apis) if write["answered_at"] - write["sent_at"] > DELAY_MS / 2000]
    missing = _writers(apis.writes.values()) - _writers(delayed)
    s.expect("harness", not missing, "every writer is acknowledged after a delay", missing)
    s.expect("harness", any(_is_in(write, kind) for write in delayed), f"some writes are first durable in {kind}-N")


def faked_syncs(s, load):
    """Syncs of one kind of file return before they are done, which is just what an early ack would look like."""
    kind = LOADS[load][0]
    with _watched_writes(s, load) as apis:
        assert within(120, lambda: _all_write_to(s, kind)), f"the load is too light for {kind}-N"
        with _disks(s, s.cluster.nodes, lies_about=kind):
            time.sleep(3 * TURN_S)
    early = [
        w for w in _saved(apis) if len(w["synced"]) > 1 and w["answered_at"] < w["synced"][1][0] and _is_in(w, kind)
    ]
    s.expect("control", early, f"early acks are seen in {kind}-N")
    s.resharder.stop()
    s.traffic.end_writing()


@scenario(**WATCHED)
def failed_syncs(s):
    """With one node down, another's syncs fail. It must stop, and what it could not sync must not count."""
    with _watched_writes(s, "small"):
        for _ in range(2):
            absent, failing = s.random.sample(s.cluster.nodes, 2)
            s.cluster.kill(absent)
            time.sleep(2)
            with _disks(s, [failing], delay_ms=DELAY_MS, fails=True):
                has_stopped = within(10, lambda failing=failing: failing.process.poll() is not None)
                assert s.expect("D3", has_stopped, "a failed sync stops the node")
                last_line = failing.log.read_text().splitlines()[-1]
                s.expect("D3", "Input/output error" in last_line, "it says why on its last line", last_line)
            s.cluster.start(failing, absent)
            s.cluster.await_healthy()
            time.sleep(2)


for name in LOADS:
    scenario(f"delayed-syncs-{name}", **WATCHED)(lambda s, load=name: delayed_syncs(s, load))
    scenario(f"faked-syncs-{name}", **WATCHED, must_break="no_ack_precedes_its_syncs")(
        lambda s, load=name: faked_syncs(s, load)
    )
