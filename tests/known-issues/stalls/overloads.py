"""Waits that take a machine which is short of processor time. Name one of the cases.

many_partitions: six nodes with 16,384 partitions on three cores are offered about all that they can save, and one is killed.
Right: they go on saving at least a third of it.

lost_zone: 240 nodes on four cores lose a zone.
Right: no write waits for over 5 s, if none did before.

late_checkpoints: `consume --json` reads beside a flood.
Right: it prints a checkpoint every second, unless this script is itself held up for as long.
"""

import json
import os
import subprocess
import tempfile
import threading
import time
from itertools import pairwise
from typing import Any

from local_cluster import TIDELOG, Cluster, need, run_case

WORKLOAD = """
name = "many-partitions"
seed = 1
cluster = { nodes = 6, zones = 3 }
stream = { partitions = 16_384 }
fleet = { keys = 400_000, producers = 5000, clients = 100, record_bytes = [120, 280], zipf = 0.0 }
phase = [{ name = "before", seconds = 5, rate = 20_000 }, { name = "after", seconds = 30, rate = 20_000 }]
readers = [{ name = "billing", members = 12, mode = "group", from = "start" }]
event = [{ at = 5, do = "kill", target = "last", for = 30 }]
"""
LOST_ZONE = """
name = "lost-zone-of-full-machines"
seed = 1
cluster = { nodes = 240, zones = 3 }
stream = { partitions = 256 }
fleet = { keys = 40_000, producers = 500, clients = 30, record_bytes = [120, 280], zipf = 0.0 }
phase = [{ name = "warm", seconds = 15, rate = 500 }, { name = "before", seconds = 10, rate = 500 }, { name = "after", seconds = 30, rate = 500 }]
readers = [{ name = "billing", members = 12, mode = "group", from = "start" }]
event = [{ at = 26, do = "isolate", target = "zone", for = 25 }]
"""


def phases_of(text: str, cores: int) -> list[dict[str, Any]]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as workload:
        print(text, file=workload, flush=True)
        bench = subprocess.run([TIDELOG, "bench", workload.name, "--json"], stdout=subprocess.PIPE)
    need(bench.stdout, "the run gave no report")
    return json.loads(bench.stdout)["phases"]


def lost_zone() -> tuple[bool, str]:
    _, before, after = (it["longest_stall_ms"] / 1000 for it in phases_of(LOST_ZONE, 4))
    need(before <= 5, f"writes stalled for {before:.1f} s with no fault")
    return after > 5, f"writes stalled for {before:.1f} s before the loss, and {after:.1f} s after it"


def many_partitions() -> tuple[bool, str]:
    after = phases_of(WORKLOAD, 3)[1]
    return 3 * after["saved_per_s"] < after["offered_per_s"], f"it saved {after['saved_per_s']} a second"


def late_checkpoints() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.cli("stream", "create", "s", "--partitions", 256)
        for _ in range(16):
            lines = cluster.start("seq", "-f", "van-%.0f reading", 10**12, stdout=subprocess.PIPE)
            cluster.start(TIDELOG, "produce", "s", "--delimiter", "space", stdin=lines.stdout, env=cluster.env)
        argv = TIDELOG, "consume", "s", "--json", "--key", "none"
        reader, printed, woken = cluster.start(*argv, env=cluster.env, stdout=subprocess.PIPE), [], []
        times = (time.monotonic() for _ in reader.stdout)
        threading.Thread(target=printed.extend, args=(times,), daemon=True).start()
        for _ in range(3000):
            woken.append(time.monotonic())
            time.sleep(0.01)
        need(len(printed) > 1, "it prints no checkpoints")
        gap, own = (max(b - a for a, b in pairwise(list(it))) for it in (printed, woken))
    return gap - own > 1, f"checkpoints were up to {gap:.2f} s apart, and this script was {own:.2f} s late"


run_case({"many_partitions": many_partitions, "lost_zone": lost_zone, "late_checkpoints": late_checkpoints})
