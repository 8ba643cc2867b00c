"""Real nodes, started and resharded through the command line."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from ports import Leases

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("TIDELOG_PROGRAM", ROOT / "target/debug/tidelog")


def run(*args, after=()):
    done = subprocess.run([PROGRAM, *map(str, args), "--json", *after], stdout=subprocess.PIPE, timeout=120)
    return json.loads(done.stdout or "null")


def wait_until(condition, what, seconds=90):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)


def freeze(*pids: int) -> None:
    """Until one thread has had a core on which to take SIGSTOP, the others run on."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        while not _is_stopped(pid):
            time.sleep(0.0005)


def _is_stopped(pid: int) -> bool:
    """Or has ended. Once one thread has stopped, no other leaves the kernel."""
    states = set()
    for thread in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            states.add(thread.read_text().rpartition(")")[2].split()[0])
    return "T" in states or states <= {"Z"}


def delete_all_but_logs(folder: Path) -> None:
    """What the nodes and their clients have printed goes beside the folder, in case a test has failed."""
    kept = Path(tempfile.mkdtemp(prefix=f"{folder.name}-logs-", dir=folder.parent))
    for log in [*folder.rglob("*.log"), *folder.glob("*.out")]:
        log.rename(kept / log.name)
    shutil.rmtree(folder)


class Cluster:
    def __init__(self, folder, *node_flags):
        self.folder, self.node_flags = folder, node_flags
        self.pids, self.leases = [], Leases()

    def up(self):
        """Start the nodes that are not running, and give all their addresses."""
        started = run("cluster", "up", "--nodes", 3, "--dir", self.folder, after=["--", *self.node_flags])
        self.pids = [node["pid"] for node in started["nodes"]]
        self.leases.keep(started["nodes"])
        return started["cluster"]

    def down(self):
        subprocess.run([PROGRAM, "cluster", "down", "--dir", self.folder], check=True, timeout=120)
        self.leases.close()
        delete_all_but_logs(self.folder)

    @contextlib.contextmanager
    def paused(self):
        freeze(*self.pids)
        try:
            yield
        finally:
            for pid in self.pids:
                os.kill(pid, signal.SIGCONT)

    def split(self, stream):
        self._reshard("split", stream, parents=1)

    def merge(self, stream):
        self._reshard("merge", stream, parents=2)

    def _reshard(self, verb, stream, parents):
        """A reshard is allowed to roll back, or to find that its parent has just rolled."""

        def attempt():
            partitions = sorted(
                run("stream", "describe", stream)["partitions"], key=lambda it: it["first_hash"]
            )
            return (
                run("partition", verb, stream, *(it["id"] for it in partitions[:parents]))["outcome"]
                == "done"
            )

        wait_until(attempt, f"a {verb} is done")
