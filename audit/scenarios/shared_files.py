"""Faults on busy nodes, whose chunks lie in shared files. The usual load is too light to put them there."""

import itertools
import json
import os
import random
import threading
import time

from harness import disks, sealed
from harness.bulk import Bulk
from harness.resharder import open_partitions
from harness.stage import scenario

from .scaling import run_unrecorded

STREAM, KEYS_EACH, RECORDS_PER_KEY, VALUE_BYTES = "bulk", 20, 400, 2000
LATE, MOST_EARLY = range(8), 24


@scenario(nodes=3, is_long=True)
def damaged_shared_files(s):
    """128 MB are sealed, and all nodes are killed while as much again is on its way to open partitions.

    One node's shared files are then damaged, and later another's disk is wiped. Those two must give everything back.
    """
    damaged, wiped, spared = s.random.sample(s.cluster.nodes, 3)
    assert s.cli.call("stream", "create", STREAM, "--partitions", 4).code == 0
    early = []
    while not early or len(early) < MOST_EARLY and min(map(len, map(_needed_shared_files, s.cluster.nodes))) < 2:
        # A node whose disk had a backlog has shared too little, and is given more.
        early += (more := range(LATE.stop + len(early), LATE.stop + len(early) + len(LATE)))
        for thread in [s.record.background(_pour, s, n, threading.Event()) for n in more]:
            thread.join()
        _roll_all(s)
        s.cluster.await_healthy()
        s.compare_files(STREAM)

    half_way = threading.Event()
    pouring = [s.record.background(_pour, s, n, half_way) for n in LATE]
    assert half_way.wait(60)
    s.cluster.kill(*s.cluster.nodes)
    needed = {node: _needed_shared_files(node) for node in s.cluster.nodes}
    s.record.add("shared files", early_producers=len(early), needed=[sorted(each) for each in needed.values()])
    s.expect("harness", all(len(each) > 1 for each in needed.values()), "stubs need shared files", [*needed.values()])
    _damage(s, damaged, needed[damaged])
    s.cluster.start(*s.cluster.nodes)
    s.cluster.await_healthy()
    s.compare_files(STREAM)
    for thread in pouring:
        thread.join()

    s.cluster.kill(wiped)
    disks.wipe(wiped.dir)
    s.cluster.start(wiped)
    s.cluster.await_healthy()
    s.cluster.kill(spared)
    _expect_everything(s, [_key(n, k) for n in (*early, *LATE) for k in range(KEYS_EACH)])
    s.cluster.start(spared)
    for key in _key(early[0], 0), _key(LATE[0], 0):
        _expect_everything(s, [key], "--key", key)
    _roll_all(s)
    s.cluster.await_healthy()
    s.compare_files(STREAM)


@scenario(nodes=3, is_long=True)
def touched_shared_files(s):
    """A start reads only a sample of what it trusts, and 300 MB on disk is more. It must find what was touched."""
    bulk, node = Bulk(s, "--partitions", 4, "--roll-bytes", "16MB"), s.random.choice(s.cluster.nodes)
    bulk.start(4)
    bulk.await_megabytes(400)
    bulk.stop()
    _roll_all(s)
    s.cluster.await_healthy()
    s.cluster.kill(node)
    needed = sorted(_needed_shared_files(node))
    for number in needed[0], needed[len(needed) // 2]:
        with open(path := node.dir / f"shared-{number}", "r+b") as file:
            _blank_pages(file, path.stat().st_size, s.random)
    s.cluster.start(node)
    s.cluster.await_healthy()
    s.compare_files(STREAM)
    bulk.expect_everything()


def _roll_all(s):
    for partition in open_partitions(s.cli, STREAM):
        s.cli.call("partition", "roll", STREAM, partition["id"])


def _sealed_partitions(node):
    return {int(path.name.removeprefix("sealed-")): path for path in node.dir.glob("sealed-*")}


def _needed_shared_files(node):
    files = _sealed_partitions(node).items()
    return {each for n, path in files for each in sealed.rebuild(node.dir, n, path.read_bytes()).shared_files}


def _damage(s, node, needed):
    """Deletes a shared file that stubs refer to. Each of the others gets flipped bits, blank pages, or is cut short."""
    lost = node.dir / f"shared-{s.random.choice(sorted(needed))}"
    lost.unlink()
    harms = s.random.sample([_flip_bits, _blank_pages, _cut_short], 3)
    paths = sorted(node.dir.glob("shared-*"), key=lambda path: int(path.name.removeprefix("shared-")))
    done = {lost.name: "deleted"}
    # The kill may have come just as a file was made.
    for path, harm in zip((path for path in paths if path.stat().st_size), itertools.cycle(harms)):
        with open(path, "r+b") as file:
            harm(file, path.stat().st_size, s.random)
        done[path.name] = harm.__name__
    s.record.add("damage", node=node.address, needed=sorted(needed), done=done)
    seen = [sealed.fingerprint(node.dir, partition) for partition in _sealed_partitions(node)]
    assert any(each.startswith(sealed.DAMAGED) for each in seen), "the comparison of replicas is blind to the damage"


def _flip_bits(file, size, rng):
    for place in rng.sample(range(size), 40):
        byte = os.pread(file.fileno(), 1, place)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), place)


def _blank_pages(file, size, rng):
    for page in rng.sample(range(size // 4096), min(8, size // 4096)):
        os.pwrite(file.fileno(), bytes(4096), page * 4096)


def _cut_short(file, size, rng):
    file.truncate(rng.randrange(size))


def _key(producer, number):
    return f"{producer}-{number}"


def _value(key, n):
    return random.Random(f"{key} {n}").randbytes(VALUE_BYTES // 2).hex()


def _pour(s, number, half_way):
    """This is too big for the record, so only its tallies are there."""
    keys = [_key(number, k) for k in range(KEYS_EACH)]
    producer, saved, count = run_unrecorded(s, "produce", STREAM), 0, RECORDS_PER_KEY * KEYS_EACH

    def feed():
        """Made all at once, the lines would keep the harness from its readers' pipes for over a second.

        Sent as each is made, they would trickle into entries that are too small for shared files.
        """
        with producer.stdin:
            for n in range(RECORDS_PER_KEY):
                producer.stdin.write("".join(f'{{"key": "{key}", "value": "{_value(key, n)}"}}\n' for key in keys))
                time.sleep(0.01)

    s.record.background(feed)
    for line in producer.stdout:
        saved += json.loads(line)["outcome"] == "saved"
        if saved == count // 2:
            half_way.set()
    s.expect("I6", saved == count, "a producer with no deadline gets every record saved", saved)


def _expect_everything(s, keys, *flags):
    reader, values = run_unrecorded(s, "consume", STREAM, "--until-end", *flags), {}
    for line in map(json.loads, reader.stdout):
        if "key" in line:
            values.setdefault(line["key"], []).append(line["value"])
    due = {key: [_value(key, n) for n in range(RECORDS_PER_KEY)] for key in keys}
    wrong = sorted(key for key in {*due, *values} if values.get(key) != due.get(key))
    s.expect("P6", reader.wait() == 0 and not wrong, "every value is read once, in order, unchanged", wrong)
