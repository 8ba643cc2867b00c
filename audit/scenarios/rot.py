"""Files that fail, rot or vanish beneath a running node, and damage that every replica shares."""

import time
from functools import partial

from harness import disks, sealed, syncs
from harness.packed import places
from harness.record import within
from harness.resharder import open_partitions
from harness.side import Side
from harness.stage import scenario

from .crashes import LONG_S
from .disasters import STUCK_S, _briefly
from .restores import note_lineage
from .settings import _produce, _records

# A few megabytes, at 2 MiB a second.
BACKGROUND_READING_S = 60


def _with_history(s):
    """A stream that no client reads until the end."""
    side = Side(s, "cold", "--partitions", 2)
    side.save(1000, size=200)
    side.roll_all()
    side.save(1000, size=200)
    s.cluster.await_healthy()
    s.compare_files(side.name)
    return side


@scenario(nodes=3, prepare=lambda s: syncs.fit(s.cluster.nodes, s.folder))
def failed_reads(s):
    """Every read of one disk fails, first as its node runs and then as it starts."""
    side, node = _with_history(s), s.victim()
    files = {path.name for path in node.dir.glob("sealed-*")}
    s.cluster.note("reads fail", impaired=[node])
    syncs.behave(node, reads_fail=True)
    for _ in range(2):
        side.read()
        has_stopped = within(BACKGROUND_READING_S, lambda: node.process.poll() is not None)
        last_line = node.log.read_text().splitlines()[-1]
        says_why = "Input/output error" in last_line and str(node.dir) in last_line
        assert s.expect("F5", has_stopped and says_why, "a read that fails stops the node, and it says why", last_line)
        missing = files - {path.name for path in node.dir.iterdir()}
        s.expect("F5", not missing, "it removes nothing", missing)
        s.cluster.launch(node)
    node.process.wait()
    syncs.behave(node)
    s.cluster.start(node)
    s.cluster.await_healthy()
    side.read()


@scenario(nodes=3, is_long=True)
def rot_that_nobody_reads(s):
    side, node = _with_history(s), s.random.choice(s.cluster.nodes)
    time.sleep(LONG_S)  # A node reads each file once just after it has sealed it.
    good = {each["id"]: sealed.fingerprint(node.dir, each["id"]) for each in side.lineage() if each["children"]}
    for number in good:
        with open(path := node.dir / f"sealed-{number}", "r+b") as file:
            file.seek(path.stat().st_size // 3)
            file.write(b"rotten")

    def damaged():
        return [number for number in good if sealed.fingerprint(node.dir, number) != good[number]]

    s.expect("harness", damaged(), "the comparison of replicas sees the damage")
    is_repaired = within(BACKGROUND_READING_S, lambda: not damaged(), every_s=1)
    s.expect("F6", is_repaired, "background reading finds damage, which is repaired in place", damaged())
    side.read()


def _delete_beneath_a_node(s, kinds):
    """Once it is healthy again, that node restarts and another loses its disk."""
    side = _with_history(s)
    for kind in kinds:
        node, other, _ = s.random.sample(s.cluster.nodes, 3)
        s.cluster.note(f"its {kind} files are deleted", impaired=[node])
        for path in list(node.dir.glob(f"{kind}-*")):
            path.unlink(missing_ok=True)
        time.sleep(LONG_S)
        if node.process.poll() is None:
            s.cluster.await_healthy()
        s.cluster.kill(node)
        s.cluster.start(node)
        s.cluster.await_healthy()
        s.cluster.kill(other)
        disks.wipe(other.dir)
        s.cluster.start(other)
        s.cluster.await_healthy()
        side.save(100)
        side.read()
    s.compare_files(side.name)


for name, kinds in (("partitions", ("sealed", "segment")), ("logs", ("wal", "manifest"))):
    scenario(f"{name}-deleted-beneath-a-node", nodes=3, is_long=True)(partial(_delete_beneath_a_node, kinds=kinds))


def _damage_every_log(s):
    note_lineage(s)
    side = Side(s, "holed")
    for value in ("first", "DOOMED", "last"):
        _produce(s, side.name, *[{"key": "van-7", "value": value * 20}] * 100)
        time.sleep(1)
    (partition,) = open_partitions(s.cli, side.name)
    s.cluster.kill(*s.cluster.nodes)
    for node in s.cluster.nodes:
        holed = {path: places(path.name, path.read_bytes(), b"DOOMED") for path in node.dir.iterdir()}
        assert any(holed.values()), "the records are not in the folder"
        for path in filter(holed.get, holed):
            content = bytearray(path.read_bytes())
            for place in holed[path]:
                # Two sectors are more than parity makes up for.
                content[place : place + 600] = b"?" * len(content[place : place + 600])
            path.write_bytes(content)
    s.cluster.start(*s.cluster.nodes)
    time.sleep(STUCK_S)
    later = _produce(s, side.name, {"key": "van-7", "value": "later"}, flags=("--deadline", 5))
    if '"saved"' in later.out:
        kept = sum("DOOMED" in each["value"] for each in _records(s, side.name))
        s.expect("P6", kept == 100, "a group that has lost entries on every replica does not go on", (partition, kept))
    else:
        status = s.cluster.status()
        s.expect("I14", not status.get("healthy"), "nor is it called healthy", status)


scenario("damage-to-every-log", nodes=3, epilogue=_damage_every_log)(_briefly)
