"""Restarts, repair and replay with hundreds of megabytes, which lie in shared files or in objects of several chunks."""

import os
import time

from harness import disks
from harness.bulk import STREAM, Bulk
from harness.record import within
from harness.stage import scenario

from .crashes import LONG_S
from .store import CATCH_UP_S, WITH_A_STORE, sealed

# The 30 s of I1 are for a small cluster, and repair gives way to writes.
REFILLED_WITHIN_S = 120
STAMP_NS = 7450


def _shared_files(s, node):
    paths = [path for path in sorted(node.dir.glob("shared-*")) if path.stat().st_size]
    s.expect("harness", paths, "a busy node has shared files", node.address)
    return paths


@scenario(nodes=3, is_long=True)
def busy_restarts(s):
    """Each node goes in another way while 6 MB a second flow. It is brought up to date, and then relied on."""
    bulk = Bulk(s, "--partitions", 4, "--roll-bytes", "8MB")
    bulk.start(3)
    bulk.await_megabytes(80)
    ways = ((s.cluster.kill, 0), (s.cluster.terminate, 2), (s.cluster.kill, LONG_S))
    for node, (strike, seconds) in zip(s.random.sample(s.cluster.nodes, 3), ways):
        _shared_files(s, node)
        strike(node)
        time.sleep(seconds)
        s.cluster.start(node)
        s.cluster.await_healthy()
    s.cluster.kill(*s.cluster.nodes)
    s.cluster.start(*s.cluster.nodes)
    time.sleep(LONG_S)
    bulk.stop()
    bulk.expect_everything()
    s.cluster.await_healthy()
    s.compare_files(STREAM)


@scenario(nodes=3, is_long=True)
def busy_old_and_empty_disks(s):
    """Under load, one node returns with an old copy of its folder, and another with none. The third then dies."""
    old, wiped, spared = s.random.sample(s.cluster.nodes, 3)
    bulk = Bulk(s, "--partitions", 4, "--roll-bytes", "8MB")
    bulk.start(4)
    bulk.await_megabytes(54)
    within(60, lambda: any(path.stat().st_size for path in old.dir.glob("shared-*")))
    _shared_files(s, old)
    image = disks.copy(old.dir)
    bulk.await_megabytes(bulk.megabytes() + 40)
    for node, harm in ((old, lambda folder: disks.restore_as_copy(folder, image)), (wiped, disks.wipe)):
        s.cluster.kill(node)
        harm(node.dir)
        s.cluster.start(node)
        s.cluster.await_healthy("O1", REFILLED_WITHIN_S)
    s.cluster.kill(spared)
    time.sleep(LONG_S)
    bulk.stop()
    bulk.expect_everything()
    s.cluster.start(spared)
    s.cluster.await_healthy()
    s.compare_files(STREAM)


def _rot_unseen(s, node, part):
    """Blanks pages in one third of each shared file, and leaves the file stamped as if nothing had touched it."""
    for path in _shared_files(s, node):
        third = path.stat().st_size // 4096 // 3
        with open(path, "r+b") as file:
            for page in s.random.sample(range(part * third, (part + 1) * third), min(third, 30)):
                os.pwrite(file.fileno(), bytes(4096), page * 4096)
        os.utime(path, ns=(stamp := int(time.time()) * 10**9 + STAMP_NS, stamp))


@scenario(nodes=3, is_long=True)
def rot_in_trusted_shared_files(s):
    """Two nodes' shared files rot without a trace: one while it is down, and one while it runs."""
    stopped, running, _ = s.random.sample(s.cluster.nodes, 3)
    bulk = Bulk(s, "--partitions", 4)
    bulk.start(4)
    bulk.await_megabytes(200)
    bulk.stop()
    bulk.roll_all()
    s.cluster.await_healthy()
    s.cluster.kill(stopped)
    _rot_unseen(s, stopped, part=0)
    s.cluster.start(stopped)
    s.cluster.await_healthy()
    _rot_unseen(s, running, part=1)
    bulk.expect_everything()
    bulk.expect_everything(key="0-0")
    s.cluster.kill(running)
    s.cluster.start(running)
    bulk.expect_everything()


@scenario(nodes=3, **WITH_A_STORE)
def replay_of_large_objects(s):
    """Nodes fetch chunks ahead of wide readers, while they and the store fail. Then a later chunk is damaged."""
    bulk = Bulk(s, "--partitions", 2, "--local-retention", "10s")
    bulk.start(4)
    bulk.await_megabytes(175)
    bulk.stop()
    bulk.roll_all()

    def large():
        return [each for each in sealed(s, STREAM) if each["end_offset"] > each["start_offset"]]

    assert within(2 * CATCH_UP_S, lambda: not any(each["replicas"] for each in large()), every_s=1)
    with s.store.failing("erratic"):
        replays = [s.record.background(work, s, bulk) for work in (_replay_at_once, _replay_in_stints)]
        for node in s.cluster.nodes:
            time.sleep(s.random.uniform(0.3, 1))
            s.cluster.kill(node)
            s.cluster.start(node)
            s.cluster.await_healthy()
    for thread in replays:
        thread.join()
    bulk.expect_everything(key="0-0")

    biggest = max(large(), key=lambda each: each["end_offset"] - each["start_offset"])
    name = s.store.named(f"data/{biggest['id']:020}-")[-1]
    intact = s.store.objects[name]
    assert len(intact) > 32 << 20, "the object has too few chunks"
    s.store.objects[name] = intact[: 20 << 20] + bytes(4096) + intact[(20 << 20) + 4096 :]
    s.cluster.kill(*s.cluster.nodes)
    s.cluster.start(*s.cluster.nodes)
    code, token, error = bulk.read(seen=(seen := {}))
    s.expect("H4", code == 1 and name in error, "a damaged chunk is an error that names its object", (code, error))
    s.store.objects[name] = intact
    s.cluster.kill(*s.cluster.nodes)
    s.cluster.start(*s.cluster.nodes)
    _read_on(s, bulk, token, seen)


def _replay_at_once(_, bulk):
    bulk.expect_everything()


def _replay_in_stints(s, bulk):
    token, seen = None, {}
    for _ in range(4):
        token = bulk.read(*_from(token), seen=seen, stop_after=s.random.randrange(3000, 12000))[1] or token
    _read_on(s, bulk, token, seen)


def _from(token):
    return ("--checkpoint", token) if token else ()


def _read_on(s, bulk, token, seen):
    code, _, error = bulk.read(*_from(token), seen=seen)
    s.expect("P5", code == 0 and seen == bulk.counts, "a replay goes on from its checkpoint to the end", (code, error))
