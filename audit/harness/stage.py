"""One scenario's world: a bootstrapped cluster under load and resharding, and the questions asked at the end."""

import json
import random
import time
from dataclasses import dataclass
from typing import Callable

from . import sealed
from .clients import Cli
from .cluster import HEALTHY_WITHIN_S, Cluster
from .record import Record, within
from .resharder import Resharder, open_partitions
from .store import URL, Store
from .traffic import STREAM, Traffic

SCENARIOS = {}


@dataclass
class Scenario:
    script: Callable
    nodes: int = 5
    machines: int = None
    memory_mib: int = None
    partitions: range = range(3, 10)
    node_flags: tuple = ()
    stream_flags: tuple = ()
    api: str = "cli"
    secured: bool = False
    needs_libraries: bool = False
    needs_previous: bool = False
    has_store: bool = False
    has_five_clients: bool = False
    prepare: Callable = None
    epilogue: Callable = None
    must_break: str = None
    is_long: bool = False


def scenario(name=None, **settings):
    def register(script):
        SCENARIOS[name or script.__name__.replace("_", "-")] = Scenario(script, **settings)
        return script

    return register


class Stage:
    def __init__(self, program, previous, libraries, folder, seed):
        self.folder, self.libraries, self._seed = folder, libraries, seed
        self.previous = previous
        self.random = random.Random(f"{seed} {folder.name}")
        self.record = Record(folder / "record.jsonl")
        self.current, self.cli = program, Cli(program, self.record)
        self.expect = self.record.expect

    def play(self, scenario):
        if scenario.must_break:
            self.record.add("control", must_break=scenario.must_break)
        self._bootstrap(scenario)
        if scenario.has_five_clients:
            # They are the whole load.
            scenario.script(self)
            self._expect_no_exit_or_panic()
            return
        if scenario.api != "cli" or scenario.needs_libraries:
            self.cli.use(scenario.api, self.libraries)
        self.traffic = Traffic(self.cli, self._seed)
        self.resharder = Resharder(self.cli, self._seed, scenario.partitions)
        time.sleep(2)
        self.record.guarded(scenario.script, self)
        self.resharder.stop()
        if not scenario.must_break:
            self.traffic.end_writing()
            self.traffic.end_reading()
            self._note_kept_readings()
            self._expect_no_exit_or_panic()
            (scenario.epilogue or Stage._take_stock)(self)

    def _bootstrap(self, scenario):
        self.cluster = Cluster(self.cli, self.folder, scenario)
        if scenario.secured:
            self.cluster.secure()
        if scenario.prepare:
            scenario.prepare(self)
        self.store = Store(self.record) if scenario.has_store else None
        self.cluster.start(*self.cluster.nodes)
        via = ",".join(node.address for node in self.cluster.bootstrap_nodes)
        reply = self.cli.call("init", *(("--object-store", URL) if self.store else ()), via=via)
        assert reply.code == 0, reply
        self.cluster.await_healthy()
        partitions = ("--partitions", scenario.partitions.start + 1)
        assert self.cli.call("stream", "create", STREAM, *partitions, *scenario.stream_flags).code == 0

    def _expect_no_exit_or_panic(self):
        for node in self.running():
            self.cluster.expect_running(node)
            self.cluster.note_memory(node)
        for node in self.cluster.nodes:
            panics = [line for line in node.log.read_text().splitlines() if "panicked" in line]
            self.expect("I2", not panics, "no node panics", panics)

    def _note_kept_readings(self) -> None:
        """They have offsets, though no reader gets them."""
        reply = self.cli.call("stream", "strays", STREAM, "--all", is_large=True)
        self.record.add("kept", readings=[json.loads(line) for line in reply.out.splitlines()])

    def _take_stock(self):
        self.cluster.await_healthy()
        self.record.add("lineage", partitions=self.compare_files(STREAM))

    def compare_files(self, stream):
        """For a cluster that has just said that it is healthy. Returns the stream's lineage."""
        # Until a replica has made its file it has the log, which is as good. We see only files, so we wait.
        # Those that are there already get no such grace.
        self._look_at_files(stream)
        for partition, copies in self._copies.items():
            are_alike = sealed.are_alike(set(copies.values()) - {None})
            self.expect("I14", are_alike, "once it is healthy, the files that exist are alike", (partition, copies))
        within(HEALTHY_WITHIN_S, lambda: self._look_at_files(stream), every_s=1)
        self.record.add("files", copies=self._copies)
        return self._lineage

    def _look_at_files(self, stream):
        """Returns whether every holder of a sealed partition has a file for it."""
        self._lineage = self.cli.call("stream", "describe", stream, "--lineage").json["partitions"]
        self._copies = {
            each["id"]: {at: sealed.fingerprint(self.cluster.at(at).dir, each["id"]) for at in each["replicas"]}
            for each in self._lineage
            if each["state"] == "sealed" and not (each.get("archived") and not each["replicas"])
        }
        return all(all(copies.values()) for copies in self._copies.values())

    def running(self):
        return [node for node in self.cluster.nodes if node.process]

    def any_partition(self):
        return self.random.choice([each for each in open_partitions(self.cli) if each["leader"]])

    def victim(self):
        """A node that matters: the metadata group's leader, or a partition's."""
        if self.random.random() < 0.4 and (leader := self.cluster.status()["metadata"]["leader"]):
            return self.cluster.at(leader)
        return self.cluster.at(self.any_partition()["leader"])
