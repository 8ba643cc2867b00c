"""50,000 gateways, each with its own connection, lose their network for 15 s. Six nodes share three cores, and the gateways five.

Right: no record that is sent after the outage waits over 5 s. It needs a release build.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from stalls_lib import Cluster, Machine, folder, main, sh, spawn, wait_for

BEFORE_S, OUTAGE_S = 6, 15
WORKLOAD = f"""
name = "a-fleet-returns"
seed = 1
cluster = {{ nodes = 6 }}
stream = {{ partitions = 256 }}
readers = [{{ name = "billing", members = 12, mode = "group", from = "start" }}]
phase = [
    {{ name = "before", seconds = {BEFORE_S}, rate = 50_000 }},
    {{ name = "outage", seconds = {OUTAGE_S}, rate = 50_000 }},
    {{ name = "after", seconds = 20, rate = 50_000 }},
]

[fleet]
keys = 4_000_000
producers = 50_000
clients = 50_000
values = "readings"
zipf = 0.6
linger_ms = 500
buffer_bytes = 4_194_304
"""
# A gateway has up to four dials open. With fewer processes, a limit of 20,000 descriptors would hold some back.
WORKERS = 14


def a_fleet_returns() -> tuple[bool, str]:
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= 8, "it needs eight cores"
    os.sched_setaffinity(0, cores[:3])
    cluster, carrier = Cluster(6, flags=["--memory", "1GiB"]), Machine(100)
    os.sched_setaffinity(0, cores[3:8])
    sh("echo 1024 65000 >/proc/sys/net/ipv4/ip_local_port_range; echo 1 >/proc/sys/net/ipv4/tcp_tw_reuse", carrier)
    workload = Path(folder(), "fleet.toml")
    workload.write_text(WORKLOAD)

    def saved() -> float:
        return sum(node.metrics()["tidelog_saved_records_total"] for node in cluster.nodes)

    at_first = saved()
    bench = spawn(cluster.argv("bench", workload, "--json", "--workers", WORKERS), carrier, stdout=subprocess.PIPE)
    wait_for("the load", lambda: saved() > at_first, 120)
    began = time.monotonic()
    time.sleep(BEFORE_S)
    sh(f"ip link set {carrier.port} nomaster")
    time.sleep(began + BEFORE_S + OUTAGE_S - time.monotonic())
    sh(f"ip link set {carrier.port} master br0")
    report = json.loads(bench.communicate()[0])
    assert not any(report["errors"].values()), report["errors"]
    longest = report["phases"][-1]["ack_ms"]["max"] / 1000
    return longest > 5, f"a record that was sent after the outage waited {longest:.1f} s"


main(a_fleet_returns)
