"""The billing example, with every part of it killed, paused or resharded along the way."""

import contextlib
import itertools
import json
import os
import runpy
import signal
import sqlite3
import subprocess
import sys
from types import SimpleNamespace

import pytest

from cluster import ROOT, wait_until

EXAMPLE = ROOT / "examples/billing"
WORKER, GATEWAY = EXAMPLE / "worker.py", EXAMPLE / "gateway.py"
VANS, EACH, ROUND = 60, 1000, 600


class Depot:
    """The example's processes, and the vans that talk to its gateways."""

    def __init__(self, stream, folder):
        self.stream, self.folder = stream, folder
        self.database = folder / "billing.db"
        self.processes = []
        fleet = [sys.executable, EXAMPLE / "vans.py", f"--vans={VANS}", f"--each={EACH}"]
        self.to_drive = map(json.loads, subprocess.check_output(fleet).splitlines())
        self.driven, self.unacknowledged = {}, {}

    def start(self, script, *args, **pipes):
        self.processes.append(subprocess.Popen([sys.executable, script, *args], text=True, **pipes))
        return self.processes[-1]

    def start_worker(self, script=WORKER):
        log = self.folder / f"worker-{len(self.processes)}.log"
        with log.open("w") as out:
            worker = self.start(script, f"--stream={self.stream}", f"--database={self.database}", stdout=out)
        worker.said = lambda: log.read_text().splitlines()
        return worker

    def drive(self, during=lambda: None, kill_gateway=False):
        """Send a round of new readings through a new gateway, after all that is unacknowledged."""
        for reading in itertools.islice(self.to_drive, ROUND):
            self.unacknowledged[reading["van"], reading["seq"]] = reading
            metres, count = self.driven.get(reading["van"], (0, 0))
            self.driven[reading["van"]] = (metres + reading["metres"], count + 1)
        gateway = self.start(
            GATEWAY, f"--stream={self.stream}", stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        gateway.stdin.writelines(json.dumps(reading) + "\n" for reading in self.unacknowledged.values())
        gateway.stdin.close()
        during()
        # The answers that are left unread die with the gateway, though their readings are mostly saved.
        for line in itertools.islice(
            gateway.stdout, len(self.unacknowledged) * 2 // 3 if kill_gateway else None
        ):
            answer = json.loads(line)
            assert "error" not in answer
            del self.unacknowledged[answer["van"], answer["seq"]]
        gateway.kill()
        assert bool(self.unacknowledged) == kill_gateway

    def billed(self):
        with contextlib.closing(sqlite3.connect(self.database, timeout=60)) as database:
            has_table = database.execute("SELECT count(*) FROM sqlite_master").fetchone()[0]
            rows = database.execute("SELECT van, metres, readings FROM mileage") if has_table else []
            return {van: (metres, readings) for van, metres, readings in rows}

    def wait_until_billed(self):
        def caught_up():
            billed = self.billed()
            return all(billed.get(van, (0, 0))[1] >= count for van, (_, count) in self.driven.items())

        wait_until(caught_up, "every reading is billed")
        assert self.billed() == self.driven

    @contextlib.contextmanager
    def database_locked(self):
        with contextlib.closing(sqlite3.connect(self.database, timeout=60)) as database:
            # Under a lesser lock, a worker takes a read lock at each try, and could be stopped with it.
            database.execute("BEGIN EXCLUSIVE")
            yield


@pytest.fixture
def depot(stream, tmp_path):
    depot = Depot(stream, tmp_path)
    yield depot
    for process in depot.processes:
        if hasattr(process, "said"):
            print(f"worker {process.pid} has status {process.poll()}, and last said {process.said()[-3:]}")
        process.kill()
        process.wait()


def catch_one_with_a_batch_in_hand(depot, workers, signal_number):
    """With the database locked, a worker that has received readings cannot bill them."""
    wait_until(lambda: not any(map(has_batch_in_hand, workers)), "the workers are idle")
    with depot.database_locked():
        depot.drive()
        while True:
            wait_until(lambda: any(map(has_batch_in_hand, workers)), "a worker has a batch in hand")
            caught = max(workers, key=has_batch_in_hand)
            caught.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, caught.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if has_batch_in_hand(caught):
                break
            # It had billed that before the lock was taken, and has only just said so.
            caught.send_signal(signal.SIGCONT)
        caught.send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            caught.wait()
    return caught


def has_batch_in_hand(worker):
    return any(line.startswith("received") for line in worker.said()[-1:])


def test_the_totals_come_out_exactly_right(cluster, stream, depot):
    workers = [depot.start_worker() for _ in range(3)]

    # Gateways die with readings saved and unacknowledged, while the stream reshards under them.
    for reshard in (cluster.split, cluster.split, cluster.merge):
        depot.drive(during=lambda reshard=reshard: reshard(stream), kill_gateway=True)
    depot.drive()
    depot.wait_until_billed()

    # One worker dies between billing and committing to the group, and one just before billing.
    doomed = depot.start(ROOT / "python/tests/doomed_worker.py", stream, depot.database)
    wait_until(lambda: depot.drive() or doomed.poll() is not None, "the doomed worker has billed")
    assert doomed.returncode == -signal.SIGKILL
    depot.drive()
    depot.wait_until_billed()
    workers.remove(catch_one_with_a_batch_in_hand(depot, workers, signal.SIGKILL))
    workers.append(depot.start_worker())
    depot.drive(during=lambda: cluster.merge(stream), kill_gateway=True)
    depot.drive()
    depot.wait_until_billed()

    # One sleeps until others have billed its batch and later ones, then wakes and tries to bill it too.
    sleeper = catch_one_with_a_batch_in_hand(depot, workers, signal.SIGSTOP)
    said_before = sleeper.said()
    depot.drive(during=lambda: cluster.split(stream))
    depot.wait_until_billed()
    sleeper.send_signal(signal.SIGCONT)
    wait_until(lambda: len(sleeper.said()) > len(said_before), "the sleeper has tried")
    assert sleeper.said()[len(said_before)] == said_before[-1].replace("received", "billed 0, repeats")

    # It joins again by itself, and can carry the whole fleet.
    for worker in workers:
        if worker is not sleeper:
            worker.kill()
    depot.drive(kill_gateway=True)
    depot.drive()
    depot.wait_until_billed()


def test_a_total_with_no_row_for_each_van_comes_out_exactly_right(cluster, stream, depot):
    def total():
        with contextlib.closing(sqlite3.connect(depot.database, timeout=60)) as database:
            return database.execute("SELECT metres, readings FROM fleet").fetchone()

    def drive_and_check(**options):
        depot.drive(**options)
        driven = tuple(map(sum, zip(*depot.driven.values(), strict=True)))
        wait_until(lambda: total()[1] >= driven[1], "every reading is added")
        assert total() == driven

    workers = [depot.start_worker(EXAMPLE / "fleet_total.py") for _ in range(3)]
    wait_until(lambda: depot.drive() or all(worker.said() for worker in workers), "all have work")
    drive_and_check(during=lambda: cluster.split(stream))

    workers.remove(catch_one_with_a_batch_in_hand(depot, workers, signal.SIGKILL))
    drive_and_check()

    sleeper = catch_one_with_a_batch_in_hand(depot, workers, signal.SIGSTOP)
    said_before = sleeper.said()
    drive_and_check(during=lambda: cluster.merge(stream))
    sleeper.send_signal(signal.SIGCONT)
    wait_until(lambda: len(sleeper.said()) > len(said_before), "the sleeper has tried")
    assert sleeper.said()[len(said_before)] == "fenced off"

    next(worker for worker in workers if worker is not sleeper).kill()
    drive_and_check()


def test_a_place_does_not_stay_behind_another_workers_readings(client, tmp_path):
    client.create_stream("quiet", partitions=1)
    depot = Depot("quiet", tmp_path)

    def places():
        with contextlib.closing(sqlite3.connect(depot.database, timeout=60)) as database:
            return [checkpoint for (checkpoint,) in database.execute("SELECT checkpoint FROM places")]

    def reach_the_end(checkpoints: list[str]) -> bool:
        """Two tokens of one place can differ, so it asks whether the end takes a member further."""
        with client.join("quiet", f"check-{next(checks)}") as member:
            member.next_event()
            for checkpoint in checkpoints:
                member.start_from(checkpoint)
            reached = member.checkpoints()
            for checkpoint in end.values():
                member.start_from(checkpoint)
            return member.checkpoints() == reached

    try:
        workers = [depot.start_worker(EXAMPLE / "fleet_total.py") for _ in range(2)]
        wait_until(lambda: depot.drive() or all(worker.said() for worker in workers), "both have work")
        earlier = places()
        with client.producer("quiet") as producer:
            producer.send("van-7", "1")
        with client.join("quiet", "end", start="latest") as member:
            member.next_event()
            end, checks = member.checkpoints(), itertools.count()
        assert not reach_the_end(earlier)
        wait_until(lambda: reach_the_end(places()), "both places are at the end")
    finally:
        for process in depot.processes:
            process.kill()
            process.wait()


def test_a_reading_that_was_billed_and_lost_and_resent_is_billed_once_and_so_is_one_without_a_number(
    tmp_path,
):
    worker = runpy.run_path(WORKER)
    log = [(0, 1), (1, 2), (2**32, 2), (2**32 + 1, None), (2**32 + 2, 2), (2**32 + 3, 3)]
    records = [SimpleNamespace(key=b"van", value=b"10", offset=offset, key_seq=seq) for offset, seq in log]
    with contextlib.closing(worker["connect"](tmp_path / "billing.db")) as database:
        assert [worker["bill"](database, [it]) for it in records * 2] == [1, 1, 0, 1, 0, 1] + [0] * 6
