"""Real syncs, delayed and watched from outside the program. See watched_syncs.c."""

import contextlib
import re
import struct
import subprocess
from pathlib import Path

from .packed import unpacked


def fit(nodes, folder):
    """Call it before the nodes start. Each disk begins quick and honest."""
    library, source = folder / "watched_syncs.so", Path(__file__).with_name("watched_syncs.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-pthread", "-o", library, source, "-l:libzstd.so.1"], check=True)
    for node in nodes:
        _orders(node).touch()
        behave(node)
        variables = (f"LD_PRELOAD={library}", f"SYNC_ORDERS={_orders(node)}", f"SYNC_LOG={_log(node)}")
        node.enter = [*node.enter, "env", *variables]
        node.before_start = log_cut_writes


def behave(node, delay_ms=0, fails=False, lies_about="", writes_hang=False, reads_hang=False, reads_fail=False):
    """Each sync takes from half the delay to one and a half times it, so that those of two files race.

    While the delay is negative, syncs hang.
    """
    with open(_orders(node), "r+b") as file:
        file.write(struct.pack("ii16siii", delay_ms, fails, lies_about.encode(), writes_hang, reads_hang, reads_fail))


def log_cut_writes(node):
    """For a node that is down. Of each write that it did not live to log, adds the marks that reached the file."""
    with open(_log(node), "a+") as log:
        log.seek(0)
        last = {}
        for word, thread, where in re.findall(r"^(writing|logged) (\d+)(.*)$", log.read(), re.MULTILINE):
            last[thread] = where.split() if word == "writing" else None
        for thread, (name, place, size) in filter(lambda each: each[1], last.items()):
            with contextlib.suppress(FileNotFoundError), open(path := node.dir / name, "rb") as file:
                file.seek(int(place))
                for mark in re.findall(rb"mark-(\d{7})", unpacked(name, file.read(int(size)))):
                    log.write(f"wrote {path.stat().st_ino} {mark.decode()}\n")
            log.write(f"logged {thread}\n")


def first_durable(node):
    """For each mark, the monotonic time at which the node first had it synced, and the kind of file that it was in.

    A sync covers what had been written to its file when it began. One that never ended leaves that to the next.
    """
    unsynced, covered, durable = {}, {}, {}
    for line in _log(node).read_text().split("\n")[:-1]:
        match line.split():
            case "wrote", inode, mark:
                unsynced.setdefault(inode, set()).add(int(mark))
            case "began", inode, sync:
                covered[sync] = {mark for mark in unsynced.get(inode, ()) if mark not in durable}
                unsynced[inode] = set(covered[sync])
            case "synced", sync, name, time_ns:
                for mark in covered.pop(sync):
                    durable.setdefault(mark, (int(time_ns) / 1e9, name.partition("-")[0]))
    return durable


def _orders(node):
    return node.log.with_suffix(".orders")


def _log(node):
    return node.log.with_suffix(".syncs")
