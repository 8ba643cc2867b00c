"""Load that changes, load that is too much, and producers whose maps are stale."""

import itertools
import json
import os
import signal
import subprocess
import threading
import time
from collections import namedtuple

from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

FLEET_KEYS = 300_000
MEMORY_MIB = 128
Flood = namedtuple("Flood", "producers keys_each records_per_key value_bytes")


def _total(s, metric):
    return sum(node.metric(f"tidelog_{metric}_total") for node in s.running())


@scenario(stream_flags=("--autoscale", "2..64", "--partition-rate", "80", "--merge-delay", "4s"))
def autoscaling(s):
    s.resharder.stop()
    node = s.victim()
    s.cluster.kill(node)
    time.sleep(3)
    s.cluster.start(node)
    for partition_rate in (80, 400):
        s.cli.call("stream", "configure", "vans", "--partition-rate", partition_rate)
        time.sleep(15)
        before = _total(s, "saved_records")
        time.sleep(3)
        due, count = (_total(s, "saved_records") - before) / 3 / partition_rate, len(open_partitions(s.cli))
        s.expect("A1", due / 2 <= count <= due * 2, "the partition count follows the load", (count, due))


@scenario()
def stale_maps(s):
    """100 producers sleep through 30 splits. Catching up must cost the metadata group under a request each."""
    s.resharder.stop()
    s.cli.call("stream", "create", "stale")
    producers = [s.cli.spawn("bystander", "produce", "stale") for _ in range(100)]

    def write_everywhere():
        for producer in producers:
            producer.send([{"key": f"van-{n:08}", "value": "aside"} for n in range(20)])
        return within(30, lambda: all(each.lines_received == each.lines_sent for each in producers))

    assert write_everywhere()
    for _ in range(30):
        assert (
            s.cli.call("partition", "split", "stale", s.random.choice(open_partitions(s.cli, "stale"))["id"]).code == 0
        )
    requests, redirects, began = _total(s, "metadata_requests"), _total(s, "redirects"), time.monotonic()
    s.expect("S2", write_everywhere(), "stale producers are answered")
    busy, seconds = _total(s, "metadata_requests") - requests, time.monotonic() - began
    time.sleep(seconds)
    idle = _total(s, "metadata_requests") - requests - busy
    s.expect("S2", _total(s, "redirects") - redirects >= len(producers), "each is redirected")
    s.expect("S2", busy - idle < len(producers), "the metadata group is not flooded", (busy, idle))
    values = s.cli.call("consume", "stale", "--until-end").objects
    s.expect("S2", sum("value" in line for line in values) == 2 * 20 * len(producers), "each record is stored once")


@scenario(nodes=3)
def many_numbered_keys(s):
    """Big key tables are inherited while leaders die. Each reading is sent twice, through two gateways."""
    s.cli.call("stream", "create", "fleet")
    rounds = s.record.background(lambda: [_relay(s, seq) for seq in (1, 2, 1, 3, 2, 3)])
    while rounds.is_alive():
        partitions = open_partitions(s.cli, "fleet")
        ids = [each["id"] for each in partitions[:2]]
        asking = s.record.background(s.cli.call, "partition", "merge" if ids[1:] else "split", "fleet", *ids)
        time.sleep(s.random.uniform(0, 0.2))
        node = s.cluster.at(s.random.choice(partitions)["leader"] or partitions[0]["replicas"][0])
        s.cluster.kill(node)
        s.cluster.start(node)
        asking.join()
        s.cluster.await_healthy()
    _expect_runs(s, "P7", "fleet", [[1, 2, 3]] * FLEET_KEYS)


def _relay(s, seq):
    lines = "".join(f'{{"key": "van-{van}", "value": "{seq}", "key_seq": {seq}}}\n' for van in range(FLEET_KEYS))
    saved = run_unrecorded(s, "produce", "fleet").communicate(lines)[0].count('"outcome":"saved"')
    s.expect("P7", saved == FLEET_KEYS, "a numbered reading is saved, or was already", (seq, saved))


@scenario(nodes=3, memory_mib=MEMORY_MIB, is_long=True)
def overload(s):
    _overload(s, Flood(producers=8, keys_each=20, records_per_key=150, value_bytes=16_000))


@scenario(nodes=3, memory_mib=MEMORY_MIB, is_long=True)
def overload_by_many(s):
    _overload(s, Flood(producers=96, keys_each=2, records_per_key=2, value_bytes=1_000_000))


@scenario(nodes=3, memory_mib=MEMORY_MIB, is_long=True, secured=True)
def overload_under_fire(s):
    """The flooded stream reshards, while one node sleeps and falls behind, and then another is killed."""
    flood = Flood(producers=96, keys_each=4, records_per_key=20, value_bytes=50_000)
    s.cli.call("stream", "create", "flood", "--partitions", 6)
    sleeper, victim = s.random.sample(s.cluster.nodes, 2)

    def reshard_for(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            if partitions := open_partitions(s.cli, "flood"):
                s.cli.call("partition", "split", "flood", s.random.choice(partitions)["id"], "--timeout", 2)

    with s.cluster.slow_syncs(*s.cluster.nodes, delay_ms=300):
        pouring = [s.record.background(_pour, s, flood, n) for n in range(flood.producers)]
        reshard_for(1)
        sleeper.process.send_signal(signal.SIGSTOP)
        reshard_for(3)
        sleeper.process.send_signal(signal.SIGCONT)
        s.cluster.kill(victim)
        s.cluster.note("it returns to a slow disk", impaired=[victim])
        s.cluster.launch(victim)
        reshard_for(5)
        for thread in pouring:
            thread.join()
    _expect_runs(s, "P8", "flood", [list(range(flood.records_per_key))] * flood.keys_each * flood.producers)
    s.cluster.await_healthy()
    s.cli.call("stream", "delete", "flood")


def _overload(s, flood):
    """Slow disks, a stuck reader, and producers that write three times a node's memory as fast as they can.

    The flood is too big for the record, so only its tallies are there.
    """
    s.resharder.stop()
    s.cli.call("stream", "create", "flood", "--partitions", 6)
    stuck = s.cli.spawn("bystander", "consume", "flood")
    time.sleep(2)
    stuck.signal(signal.SIGSTOP)
    elections = _total(s, "elections_won")
    with s.cluster.slow_syncs(*s.cluster.nodes, delay_ms=300):
        for thread in [s.record.background(_pour, s, flood, n) for n in range(flood.producers)]:
            thread.join()
    s.expect(
        "P8",
        _total(s, "elections_won") == elections,
        "overload starts no election",
        _total(s, "elections_won") - elections,
    )
    _expect_runs(s, "P8", "flood", [list(range(flood.records_per_key))] * flood.keys_each * flood.producers)
    s.cli.call("stream", "delete", "flood")


def run_unrecorded(s, *args):
    return subprocess.Popen(
        ["timeout", "120", *s.cli.argv(*args, "--json")],
        env=s.cli.environment(),
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )


def _pour(s, flood, number):
    producer, padding = run_unrecorded(s, "produce", "flood"), os.urandom(flood.value_bytes // 2).hex()

    def feed():
        with producer.stdin:
            for n, key in itertools.product(range(flood.records_per_key), range(flood.keys_each)):
                producer.stdin.write(f'{{"key": "{number}-{key}", "value": "{n} {padding}"}}\n')

    threading.Thread(target=feed, daemon=True).start()
    saved = sum(json.loads(line)["outcome"] == "saved" for line in producer.stdout)
    s.expect("P8", saved == flood.records_per_key * flood.keys_each, "overload only slows a producer down", saved)


def _expect_runs(s, promise, stream, runs):
    """Each value begins with a number. `runs` has the numbers that each key must have."""
    numbers = {}
    for line in map(json.loads, run_unrecorded(s, "consume", stream, "--until-end").stdout):
        if "key" in line:
            numbers.setdefault(line["key"], []).append(int(line["value"].partition(" ")[0]))
    flawed = [key for key, its in numbers.items() if its != runs[0][: len(its)]]
    s.expect(promise, not flawed, "no key has a gap or a repeat, even if its producer was stopped", flawed[:5])
    s.expect(promise, list(numbers.values()) == runs, "each record is stored once, in order", f"{len(numbers)} keys")
