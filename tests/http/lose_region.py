"""What scripts/lose-region runs. It prints lines of JSON, and fails if a reading is missing or doubled."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from s3 import BUCKET, S3
from s3_proxy import Proxy, far_away

from cluster import PROGRAM
from ports import free_ports

NODES, VANS = 9, 64
DAY = Path(__file__).parents[2] / "workloads/day-readings.toml"
# The middle of its peak.
KILL_AT_S = 85
Json = dict[str, Any]


@dataclass
class Store:
    url: str
    variables: dict[str, str]
    server: S3 | None = None


@contextmanager
def store_of(kind: str, folder: Path) -> Iterator[Store]:
    folder.mkdir()
    if kind == "folder":
        yield Store(f"file://{folder}", {})
        return
    with S3(folder) as s3:
        proxy = Proxy(s3)
        # The kill resets its connections.
        proxy.handle_error = lambda *_: None
        proxy.fails = far_away(seed=1) if kind == "rough" else lambda *_: time.sleep(0.07)
        yield Store(f"s3://{BUCKET}/fleet", s3.variables if kind == "s3" else proxy.variables, s3)


def lines_of(text: str) -> list[str]:
    """A key may have one of the other characters at which `splitlines` splits."""
    return text.split("\n")[:-1]


@contextmanager
def step(name: str) -> Iterator[None]:
    """A run that is ended early has then said where it was."""
    print(f"{name}...", end=" ", file=sys.stderr, flush=True)
    began, before = time.time(), sum(os.times()[2:4])
    yield
    cpu_s = sum(os.times()[2:4]) - before
    print(f"{time.time() - began:.1f} s, and {cpu_s:.1f} s of its commands' CPU", file=sys.stderr)


class Region:
    """Nine empty nodes in three zones."""

    def __init__(self, folder: Path, store: Store) -> None:
        folder.mkdir()
        self.dirs = [folder / str(node) for node in range(NODES)]
        listen, http = ([f"127.0.0.1:{port}" for port in free_ports(NODES)] for _ in range(2))
        self.addresses = ",".join(listen)
        self.variables = os.environ | store.variables | {"TIDELOG_CLUSTER": self.addresses}
        self.processes: list[subprocess.Popen[str]] = []
        for node, its in enumerate(self.dirs):
            place = ["--listen", listen[node], "--http", http[node], "--zone", f"z{node % 3}"]
            with open(folder / f"{node}.log", "w") as log:
                flags = ["--dir", its, "--seeds", self.addresses, "--ship-every", "1s"]
                self.start("node", *flags, *place, stderr=log)

    def __enter__(self) -> "Region":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def start(self, *args: object, **streams: Any) -> subprocess.Popen[str]:
        command = [PROGRAM, *map(str, args)]
        self.processes.append(subprocess.Popen(command, env=self.variables, text=True, **streams))
        return self.processes[-1]

    def run(self, *args: object, lines: str = "") -> list[Json]:
        command = [PROGRAM, *map(str, args)]
        ran = subprocess.run(command, env=self.variables, input=lines, text=True, capture_output=True)
        assert ran.returncode == 0, ran.stderr[-1000:]
        return [json.loads(line) for line in lines_of(ran.stdout)]

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def bench(self, scale: float, *settings: str) -> subprocess.Popen[str]:
        sets = [word for it in ("fleet.key_seq=true", *settings) for word in ("--set", it)]
        flags = ["--cluster", self.addresses, "--rate-scale", scale, "--json", *sets]
        return self.start("bench", DAY, *flags, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def most_memory_mb(self) -> int:
        statuses = [Path(f"/proc/{it.pid}/status").read_text() for it in self.processes[:NODES]]
        return max(int(it.split("VmHWM:")[1].split()[0]) for it in statuses) // 1000

    def produce(self, stream: str, lines: str) -> dict[str, int]:
        return dict(Counter(it["outcome"] for it in self.run("produce", stream, "--json", lines=lines)))

    def numbers(self) -> list[int]:
        return [
            int(it["value"]) for it in self.run("consume", "vans", "--until-end", "--json") if "key" in it
        ]


def reading(number: int) -> str:
    return json.dumps({"key": f"van-{number % VANS}", "value": str(number), "key_seq": number // VANS}) + "\n"


def send_readings(region: Region, saved_at: list[float]) -> None:
    """Sends a hundred a second until the region is killed, and notes when each is acknowledged."""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    producer = region.start("produce", "vans", "--json", **pipes)
    assert producer.stdin and producer.stdout
    while True:
        try:
            os.write(producer.stdin.fileno(), reading(len(saved_at)).encode())
        except BrokenPipeError:
            return
        if not producer.stdout.readline():
            return
        saved_at.append(time.time())
        time.sleep(0.01)


def lose(folder: Path, store: Store, scale: float) -> Json:
    saved_at: list[float] = []
    with Region(folder / "old", store) as old:
        old.run("init", "--object-store", store.url, "--json")
        old.run("stream", "create", "vans", "--partitions", 8, "--json")
        old.bench(scale)
        threading.Thread(target=send_readings, args=(old, saved_at), daemon=True).start()
        time.sleep(KILL_AT_S - 10)
        ages, until = [], time.time() + 10
        while time.time() < until:
            ages.append(old.run("status", "--json")[0]["object_store"]["cut_age_ms"])
            time.sleep(0.05)
        streams = old.run("stream", "list", "--json")
        fleet = next(it["name"] for it in streams if it["name"] != "vans")
        killed_at = time.time()
    with Region(folder / "new", store) as new:
        with step("restoring"):
            said = new.run(
                "init", "--restore", store.url, "--restore-as", "real", "--timeout", 600, "--json"
            )[0]
        restored_s = time.time() - killed_at
        everywhere = "".join(json.dumps({"key": f"new-{n}", "value": "v"}) + "\n" for n in range(10_000))
        with step("writing to every range"):
            assert new.produce(fleet, everywhere) == {"saved": 10_000}
        kept = set(new.numbers())
        serves_s, memory_mb = time.time() - killed_at, new.most_memory_mb()
        lost_at = [at for number, at in enumerate(saved_at) if number not in kept]
        new.produce("vans", "".join(map(reading, range(len(saved_at) + 1))))
        assert sorted(new.numbers()) == list(range(len(saved_at) + 1)), "a resend is missing or doubled"

        figures = {
            "is_whole_cut": said["restored"]["is_whole_cut"],
            "lost_s": round(killed_at - min(lost_at, default=killed_at), 2),
            "oldest_cut_s": max(ages) / 1000,
            "restored_s": round(restored_s, 1),
            "serves_s": round(serves_s, 1),
            "memory_mb": memory_mb,
        }
        # What follows reads all the old folders, and takes longer than the restore.
        print(json.dumps(figures), flush=True)
        began = time.time()
        salvage = [PROGRAM, "salvage", *old.dirs, "--after", store.url, "--stream", fleet]
        with step("reading the old folders"):
            lines = subprocess.check_output(salvage, env=new.variables, text=True)
        salvage_s = time.time() - began
        for _ in range(2):
            with step(f"storing {len(lines_of(lines))} readings"):
                new.produce(fleet, lines)
        since = datetime.fromtimestamp(killed_at, UTC).isoformat(timespec="milliseconds")
        with step("reading them"):
            later = new.run("consume", fleet, "--from", since, "--until-end", "--json")
        resent = sum("kept" not in json.loads(line) for line in lines_of(lines))
        assert sum(it.get("key_seq") is not None for it in later) == resent, "a resend is missing or doubled"
    return {"salvage_s": round(salvage_s, 1), "fleets_lost_readings": resent}


def cost(folder: Path, store: Store, scale: float, how: str) -> Json:
    """Plays the peak on its own, with no store, with one, or with one that stops answering."""
    with Region(folder / how, store) as region, ExitStack() as undo:
        region.run("init", "--json", *(["--object-store", f"{store.url}/{how}"] if how != "none" else []))
        phases = "[{name='ramp',seconds=5,rate=[20000,300000]},{name='peak',seconds=20,rate=300000}]"
        bench = region.bench(scale, f"phase={phases}", "stream={partitions=250}")
        if how == "dead" and store.server:
            time.sleep(10)
            store.server.pause()
            undo.callback(store.server.resume)
        report = json.loads(bench.communicate()[0])
    assert not any(report["errors"].values()), report["errors"]
    waits = report["phases"][-1]["ack_ms"]
    return {
        "store": how,
        "per_cpu_s": round(report["records_per_server_cpu_s"]),
        "ack_ms": [round(waits[it], 1) for it in ("p50", "p99", "p999")],
    }


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("what", choices=["lose", "cost"])
    parser.add_argument("--store", choices=["folder", "s3", "far", "rough"], default="s3")
    parser.add_argument("--rate-scale", type=float, default=1.0)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, store_of(given.store, Path(name) / "store") as store:
        if given.what == "lose":
            print(json.dumps({"store": given.store} | lose(Path(name), store, given.rate_scale)))
        for how in ("none", "live", "dead") if given.what == "cost" else ():
            print(json.dumps(cost(Path(name), store, given.rate_scale, how)), flush=True)


if __name__ == "__main__":
    main()
