"""Readers of history beside holders that give nothing, and members that are slow."""

import json
import signal
import subprocess
import sys
import time
from collections import Counter

from checks.readers import CARRY_ON_S
from harness import kinesis, syncs
from harness.clients import DRIVERS
from harness.group import PATIENCE_S, await_exit
from harness.record import within
from harness.resharder import open_partitions
from harness.side import KEYS, Side, number_of
from harness.stage import scenario

from .crashes import LONG_S
from .kafka import WITH_KAFKA, with_watched_disks
from .kafka_questions import ask_kafka

CYCLES, READERS, PROCESSES = 150, 2000, 8
# What the benchmark's 2,000 readers of history are allowed.
HISTORY_S = 90


def _split_and_merge(s, side, cycles, count):
    """Each cycle makes the lineage two deeper. Returns what was saved."""
    numbers, (partition,) = [], (each["id"] for each in open_partitions(s.cli, side.name))
    for _ in range(cycles):
        halves = within(PATIENCE_S, lambda one=partition: _children(s, "split", side.name, one))
        numbers += side.save(count)
        (partition,) = within(PATIENCE_S, lambda halves=halves: _children(s, "merge", side.name, *halves))
    return numbers + side.save(count)


def _children(s, *args):
    return s.cli.call("partition", *args).json.get("children")


def _by_key(numbers):
    """Each key's stay in their order."""
    return sorted(numbers, key=lambda number: number % KEYS)


def _read_through_kinesis(s, side, count):
    got = []
    reader = kinesis.ShardReader(s, side.name, lambda _, value, __: got.append(number_of(value)), False, patience_s=10)
    within(PATIENCE_S, lambda: len(got) >= count)
    reader.stop()
    return got


@scenario(nodes=3, **WITH_KAFKA | {"prepare": with_watched_disks})
def readers_beside_hung_reads(s):
    """One node's disk hangs in its reads alone. All nodes restart first, to empty their caches."""
    side = Side(s, "past", "--slots", 4, "--partitions", 1)
    due = _split_and_merge(s, side, cycles=4, count=200)
    due += side.save(2000, size=2000)  # So that the open partition, too, must be read from the disk.
    for node in s.cluster.nodes:
        s.cluster.kill(*s.cluster.nodes)
        s.cluster.start(*s.cluster.nodes)
        s.cluster.await_healthy()
        s.cluster.note("reads hang", impaired=[node])
        syncs.behave(node, reads_hang=True)
        readers = {
            "a reader": lambda: side.numbers()[1],
            "a member": lambda node=node: side.numbers("--group", f"past-{node.dir.name}")[1],
            "Kafka": lambda: [number_of(value) for _, value in ask_kafka(s, "to_the_end", side.name, 4)["records"]],
            "Kinesis": lambda: _read_through_kinesis(s, side, len(due)),
        }

        def expect_all(who, read, node=node):
            began, got = s.record.now(), _by_key(read())
            saw = (node.address, len(got), len(due), s.record.now() - began)
            s.expect("I18", got == _by_key(due), f"{who} carries on from another replica", saw)

        for thread in [s.record.background(expect_all, *each) for each in readers.items()]:
            thread.join()
        syncs.behave(node)
        s.cluster.note("reads go on", well=[node])


@scenario(needs_libraries=True, prepare=with_watched_disks, is_long=True)
def deep_lineage(s):
    """It is 300 deep. A holder of parents hangs, or is frozen. Then 2,000 readers set off beside a thin link."""
    side = Side(s, "deep")
    due = _split_and_merge(s, side, CYCLES, count=KEYS)
    s.cluster.await_healthy()
    node = s.cluster.at(side.lineage()[1]["replicas"][0])

    def read():
        began = s.record.now()
        side.read()
        s.expect("I18", s.record.now() - began < CARRY_ON_S, "one slow holder stalls no reader", s.record.now() - began)

    s.cluster.note("reads hang", impaired=[node])
    syncs.behave(node, reads_hang=True)
    read()
    syncs.behave(node)
    s.cluster.pause(node)
    read()
    s.cluster.resume(node)
    s.cluster.await_healthy()
    with s.cluster.thin_link(node, 1000):
        argv = [sys.executable, DRIVERS / "python/many_readers.py", side.name, str(READERS // PROCESSES)]
        argv, began = ["timeout", str(HISTORY_S), *argv], s.record.now()
        crowds = [subprocess.Popen(argv, env=s.cli.environment(), stdout=subprocess.PIPE) for _ in range(PROCESSES)]
        for crowd in crowds:
            got = json.loads(crowd.communicate()[0] or "{}")
            is_whole = all(got.get(f"van-{key}") == due[key::KEYS] for key in range(KEYS))
            s.expect("S3", is_whole, "readers of history get it all, once and in order", s.record.now() - began)


@scenario(is_long=True)
def slow_members(s):
    """Their output is taken at 200 lines a second, from a long backlog. Others join, and nodes die."""
    side, got = Side(s, "backlog", "--partitions", 2), []
    due = side.save(20_000, size=400)
    is_slow = True

    def join(*flags):
        def take(line):
            got.append(number_of(json.loads(line)["value"]))
            time.sleep(is_slow / 200)

        return s.cli.spawn("bystander", "consume", side.name, "--group", "slow", *flags, on_line=take)

    members = [join()]
    for strike, undo in ((s.cluster.kill, s.cluster.start), (s.cluster.pause, s.cluster.resume)) * 2:
        time.sleep(2)
        members.append(join())
        side.roll_all()
        due += side.save(1000, size=400)
        strike(node := s.victim())
        (leaver := members.pop(0)).signal(signal.SIGTERM)
        time.sleep(LONG_S)
        undo(node)
        await_exit(s.record, leaver, PATIENCE_S)
        s.cluster.await_healthy()
    is_slow = False
    await_exit(s.record, join("--until-end"), 2 * PATIENCE_S)
    for member in members:
        member.signal(signal.SIGTERM)
        await_exit(s.record, member, PATIENCE_S)
    twice = [number for number, count in Counter(got).items() if count > 1]
    s.expect("G1", set(got) == set(due), "slow members get everything", len(set(due) - set(got)))
    s.expect("G2", not twice, "slow members that join and leave repeat nothing", (len(twice), twice[:10]))
