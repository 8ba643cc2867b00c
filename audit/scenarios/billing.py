"""The very programs of docs/billing.md, with their SQLite databases, while nodes fail and they do too."""

import json
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness.resharder import open_partitions
from harness.sink import PAST_A_LEASE_S
from harness.stage import scenario

from .crashes import kills_and_pauses

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/billing"
STREAM, VANS = "distances", 40


def _start(s, program, *args, **pipes):
    environment = {**s.cli.environment(), "PYTHONPATH": str(s.libraries / "python")}
    with open(s.folder / f"{program}.log", "a") as log:
        pipes = {"stdout": log, "stderr": log, **pipes}
        return subprocess.Popen([sys.executable, EXAMPLE / program, *args], env=environment, text=True, **pipes)


def _drive(s, stop, driven):
    """Each gateway is killed within moments, but the last. The vans resend all that it did not acknowledge."""
    unacknowledged = {}
    while True:
        is_last = stop.is_set()
        for van, trips in driven.items():
            for _ in range(20):
                unacknowledged[van, len(trips)] = metres = s.random.randrange(1, 900)
                trips.append(metres)
        readings = [{"van": van, "seq": seq, "metres": metres} for (van, seq), metres in unacknowledged.items()]
        gateway = _start(s, "gateway.py", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        threading.Timer(60 if is_last else s.random.uniform(0.1, 1), gateway.kill).start()
        out, _ = gateway.communicate("".join(json.dumps(each) + "\n" for each in readings))
        for answer in map(json.loads, out.split("\n")[:-1]):
            if "error" in answer:
                s.expect("L8", False, "no reading is refused", answer)
            del unacknowledged[answer["van"], answer["seq"]]
        if is_last:
            return s.expect("L8", not unacknowledged, "every reading is acknowledged", len(unacknowledged))
        time.sleep(0.3)


def _employ(s, stop, program):
    database = ("--database", s.folder / f"{program}.db")
    workers = [_start(s, program, *database) for _ in range(3)]
    while not stop.wait(2):
        worker = workers.pop(s.random.randrange(3))
        workers.append(_start(s, program, *database))
        if s.random.random() < 0.5:
            worker.send_signal(signal.SIGSTOP)
            time.sleep(PAST_A_LEASE_S)
            worker.send_signal(signal.SIGCONT)
            time.sleep(1)
        worker.send_signal(s.random.choice([signal.SIGKILL, signal.SIGINT]))
    for worker in workers:
        worker.kill()
    s.expect("L8", _start(s, program, *database, "--until-end").wait(60) == 0, f"{program} reaches the end")


def _reshard(s, stop):
    while not stop.wait(1):
        ids = [each["id"] for each in open_partitions(s.cli, STREAM)]
        order = ("merge", STREAM, *ids[:2]) if len(ids) > 4 else ("split", STREAM, *ids[-1:])
        s.cli.call("partition", *order, "--timeout", 4)


@scenario(needs_libraries=True)
def billing_example(s):
    assert s.cli.call("stream", "create", STREAM, "--partitions", 4).code == 0
    driven, stop_driving, stop = {f"van-{n}": [] for n in range(VANS)}, threading.Event(), threading.Event()
    vans = s.record.background(_drive, s, stop_driving, driven)
    others = [s.record.background(_employ, s, stop, program) for program in ("worker.py", "fleet_total.py")]
    others.append(s.record.background(_reshard, s, stop))
    kills_and_pauses(s)
    time.sleep(10)
    stop_driving.set()
    vans.join()
    stop.set()
    for thread in others:
        thread.join()

    def rows(program, query):
        return sqlite3.connect(s.folder / f"{program}.db").execute(query).fetchall()

    due = {(van, sum(trips), len(trips)) for van, trips in driven.items()}
    billed = set(rows("worker.py", "SELECT van, metres, readings FROM mileage"))
    s.expect("L8", billed == due, "each van is billed for what it drove", sorted(billed ^ due))
    total = rows("fleet_total.py", "SELECT metres, readings FROM fleet")
    due = [(sum(map(sum, driven.values())), sum(map(len, driven.values())))]
    s.expect("L8", total == due, "the fleet's total is what it drove", (total, due))
