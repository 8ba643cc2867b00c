#!/usr/bin/env python3
"""Plays workloads/soak.toml for so many of its days, of three minutes each. The whole hour has 20.

Right: once the disks have levelled off, memory has too. We allow 2% from the middle third of the run to the last, where the
workload itself allows 10%. With fewer than eight days the disks are still filling, and there is no verdict.
It exits with 1 while the bug is there, 0 if it does not show, and 2 if the set-up failed.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

SOAK = Path(__file__).resolve().parents[3] / "workloads/soak.toml"
LEVEL_MEMORY, LEVEL_DISKS = 1.02, 1.05

bench = [os.environ.get("TIDELOG", "tidelog"), "bench", SOAK, "--json", "--set", f"repeat={sys.argv[1]}"]
report = json.loads(subprocess.run(bench, stdout=subprocess.PIPE).stdout or "{}")
print(json.dumps({name: report.get(name) for name in ("footprint", "errors", "expect")}))
memory, disks = (report.get("footprint", {}).get(name, {}) for name in ("rss_mb", "disk_mb"))
if not (memory.get("growth") and disks.get("growth") and disks["growth"] <= LEVEL_DISKS):
    print("SET-UP FAILED: the run gave no report, or its disks had not levelled off")
    sys.exit(2)
has_risen = memory["growth"] > LEVEL_MEMORY
print(f"{'BUG' if has_risen else 'OK'}: the largest node took {memory['thirds']} MB in the run's thirds")
sys.exit(int(has_risen))
