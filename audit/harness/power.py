"""A loss of power, played from outside the program: what no sync had covered may be taken back. See unsynced.c.

Names and sizes change in order, so the first few of those changes last. Each sector keeps the first few of its writes.
A file's sync covers its bytes and its size. Only the folder's sync covers its name.
"""

import os
import re
import shutil
import subprocess
from collections import Counter
from pathlib import Path

from . import memory

SECTOR_BYTES = 512
OF_NAMES = ("made", "removed", "renamed")


def fit(nodes, folder):
    """Call it before the nodes start."""
    library, source = folder / "unsynced.so", Path(__file__).with_name("unsynced.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-pthread", "-o", library, source], check=True)
    for node in nodes:
        _undo(node).mkdir()
        node.enter = [*node.enter, "env", f"LD_PRELOAD={library}", f"DATA={node.dir}", f"UNDO={_undo(node)}"]


def fail(s, *nodes):
    """Kills those that still run, and leaves each disk as a loss of power might. Returns what was at risk."""
    s.cluster.kill(*(node for node in nodes if node.process))
    at_risk = Counter()
    for node in nodes:
        memory.lose(node)
        is_torn = s.random.random() < 0.5
        at_risk += (its := take_back(node, s.random.randint if is_torn else min))
        s.record.add("power lost", node=node.address, is_torn=is_torn, at_risk=its)
    return at_risk


def forget_syncs_from_here(node):
    """For a control: the disk only says that it syncs."""
    with open(_undo(node) / "log", "a") as log:
        log.write("\nlying ;")


def take_back(node, choose):
    """`choose(0, n)` is how many of n changes last. Returns the number of each kind that were at risk."""
    node.dir.mkdir(parents=True, exist_ok=True)
    changes = _unsynced(node)
    paths = {str(path.stat().st_ino): path for path in (*_undo(node).glob("file-*"), *node.dir.iterdir())}
    first_lost, losing_from = choose(0, len(changes)), {}
    for number, (word, inode, *rest) in reversed(list(enumerate(changes))):
        if word in OF_NAMES or inode not in paths:
            continue
        place, size, old_size, before = *map(int, rest[:3]), _before(node, rest[3], int(rest[1]))
        with open(paths[inode], "r+b") as file:
            if word == "write":
                for start, end in _sectors(place, min(place + size, paths[inode].stat().st_size)):
                    if number >= losing_from.setdefault((inode, start // SECTOR_BYTES), choose(0, len(changes))):
                        os.pwrite(file.fileno(), before[start - place : end - place], start)
            if number >= first_lost:
                file.truncate(old_size)
                if word == "resize" and any(before):
                    os.pwrite(file.fileno(), before, place)
    for word, inode, *names in reversed(changes[first_lost:]):
        if word in OF_NAMES:
            _take_name_back(node, word, inode, *(node.dir / name for name in names))
    shutil.rmtree(_undo(node))
    _undo(node).mkdir()
    return Counter(word for word, *_ in changes)


def _take_name_back(node, word, inode, path, new_path=None):
    """The kill may have come between a change's note and the change."""
    if word == "made":
        path.unlink(missing_ok=True)
    elif word == "removed" and not path.exists():
        os.link(_undo(node) / f"file-{inode}", path)
    elif word == "renamed" and not path.exists():
        new_path.rename(path)


def _unsynced(node):
    changes, began, covered_before = [], {}, {}
    log = path.read_text() if (path := _undo(node) / "log").exists() else ""
    for word, *rest in map(str.split, re.findall(r"^(.*) ;$", log, re.MULTILINE)):
        if word == "lying":
            began = None
        elif word not in ("began", "synced"):
            changes.append((word, *rest))
        elif began is None:
            pass
        elif word == "began":
            began[rest[1]] = (rest[0], len(changes))
        else:
            inode, count = began.pop(rest[0])
            covered_before[inode] = max(count, covered_before.get(inode, 0))
    folder = str(node.dir.stat().st_ino)
    return [
        (word, inode, *rest)
        for number, (word, inode, *rest) in enumerate(changes)
        if number >= covered_before.get(folder if word in OF_NAMES else inode, 0)
    ]


def _before(node, kept, size):
    name, place = kept.split(":")
    if name == "zeros":
        return bytes(size)
    with open(_undo(node) / name, "rb") as file:
        return os.pread(file.fileno(), size, int(place))


def _sectors(start, end):
    while start < end:
        yield start, (start := min(end, (start // SECTOR_BYTES + 1) * SECTOR_BYTES))


def _undo(node):
    return node.log.with_suffix(".undo")
