"""The billing worker, killed at the worst moment: its first batch is billed and the group does not know."""

import os
import runpy
import signal
import sys

import tidelog
from cluster import ROOT

worker = runpy.run_path(ROOT / "examples/billing/worker.py")
stream, database = sys.argv[1:]
with tidelog.Client().join(stream, "billing") as member:
    for records in member:
        worker["bill"](worker["connect"](database), records)
        os.kill(os.getpid(), signal.SIGKILL)
