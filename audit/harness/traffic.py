"""The load on the stream `vans`: producers, gateways, readers and a group, most of which keep dying and returning."""

import json
import random
import signal
import threading
import time
from functools import partial

from .group import PATIENCE_S, Group, await_exit
from .hashing import key_hash
from .record import within
from .sink import Sink

STREAM = "vans"
TICK_S = 0.02
LAST_HASH = 2**64 - 1


def drain(record, producer):
    producer.end_input()
    if not producer.exits_within(PATIENCE_S):
        producer.kill()
        record.expect("I3", False, "a producer exits once its input has ended", producer.name)


class Traffic:
    def __init__(self, cli, seed):
        self._cli, self._record, self._seed = cli, cli.record, seed
        self._stop_writing, self._stop_reading = threading.Event(), threading.Event()
        self.groups = [Group(cli, STREAM, "billing")]
        self._writers = [
            self._begin(self._produce, "a", 10),
            self._begin(self._produce, "b", 10),
            self._begin(self._produce, "d", 4, "--deadline", 0.7),
            self._begin(self._run_gateways),
        ]
        edge = random.Random(seed).getrandbits(63)
        self._readers = [
            self._begin(self._read_in_stints, "whole", 0, LAST_HASH),
            self._begin(self._read_in_stints, "slice", edge, edge + 2**62),
            self._begin(self._read_from_end),
            self._begin(self.groups[0].churn, self._stop_reading),
        ]
        self.tail_checkpoints = []
        self._tail = cli.spawn("reader", "consume", STREAM, on_line=self._keep_checkpoint, chain="tail")
        if cli.api != "cli":
            self._add_library_recipes()

    def _begin(self, work, *args, **options):
        seed = f"{self._seed} {work.__name__} {[arg for arg in args if not isinstance(arg, threading.Event)]}"
        return self._record.background(partial(work, **options), random.Random(seed), *args)

    def _keep_checkpoint(self, line):
        if line.startswith('{"checkpoint"'):
            self.tail_checkpoints.append(json.loads(line)["checkpoint"])

    def _add_library_recipes(self):
        self.groups.append(Group(self._cli, STREAM, "manual", "--manual"))
        self._writers += [self._begin(self._load_in_stints), self._begin(self._idle_in_stints)]
        self._readers += [
            self._begin(self.groups[1].churn, self._stop_reading),
            self._begin(Sink(self._cli, STREAM).run, self._stop_reading),
        ]
        if self._cli.api == "rust":
            self._writers += [
                self._begin(self._produce, "p", 4, "--pool"),
                self._begin(self._produce, "q", 2, "--pool", "--deadline", 0.7),
            ]
        else:
            self._writers.append(self._begin(self._produce, "c", 4, "--callbacks"))

    def add_eager_reader(self):
        self._readers.append(self._begin(self._read_in_stints, "eager", 0, LAST_HASH, "--eager"))

    def add_filtered_readers(self):
        """One reads a single key, and one stops after so many records."""
        key = "all-00000007"
        self._readers += [
            self._begin(self._read_in_stints, "key", key_hash(key), key_hash(key), scope=("--key", key)),
            self._begin(self._read_in_stints, "counted", 0, LAST_HASH, limit=("-n", 1777)),
        ]

    def _produce(self, rng, name, per_tick, *flags):
        producer = self._cli.spawn("producer", "produce", STREAM, *flags, has_deadline="--deadline" in flags)
        while not self._stop_writing.wait(TICK_S):
            producer.send([self._reading(rng, name, producer.lines_sent + n) for n in range(per_tick)])
        drain(self._record, producer)

    @staticmethod
    def _reading(rng, name, line):
        key = f"all-{rng.randrange(20):08}" if rng.random() < 0.2 else f"{name * 3}-{rng.randrange(200):08}"
        return {"key": key, "value": f"{name}{line}:{rng.randbytes(rng.randrange(100)).hex()}"}

    def _load_in_stints(self, rng):
        """Each loader sends 500 lines of a few keys, and exits. One in two has a line that must be refused."""
        stint = 0
        while not self._stop_writing.wait(rng.uniform(0.5, 2)):
            stint += 1
            lines = [{"key": f"lll-{rng.randrange(5):08}", "value": f"l{stint}.{n}"} for n in range(500)]
            if stint % 2:
                place = rng.randrange(len(lines) - 1)
                for n, seq in enumerate((1, 3)):
                    lines[place + n].update(key=f"gap-{stint:08}", key_seq=seq)
            loader = self._cli.spawn("loader", "load", STREAM)
            loader.send(lines)
            loader.end_input()
            await_exit(self._record, loader, 120)

    def _idle_in_stints(self, rng):
        """Members that take records and never commit. They lose keys, reach the end and leave."""
        while not self._stop_writing.wait(rng.uniform(2, 5)):
            with self.groups[1].lock:
                idler = self.groups[1].join("--never-commit", *rng.choice([[], ["--until-end"]]))
            if not idler.exits_within(2):
                idler.signal(signal.SIGTERM)
                await_exit(self._record, idler, 120)

    def _run_gateways(self, rng):
        """Two gateways relay every reading of the same vans. Each is killed often, and its successor resends."""
        taken = {f"seq-{van:08}": 0 for van in range(100)}
        acknowledged = dict(taken)
        gateways = [Gateway(self._cli, taken, acknowledged) for _ in range(2)]
        while not self._stop_writing.wait(TICK_S):
            for van in rng.sample(list(taken), 4):
                taken[van] += 1
            if rng.random() < TICK_S / 2:
                gateways.pop(rng.randrange(2)).client.kill()
                gateways.append(Gateway(self._cli, taken, acknowledged))
            for gateway in gateways:
                gateway.relay()
        for gateway in gateways:
            drain(self._record, gateway.client)

    def _read_in_stints(self, rng, chain, first, last, *manner, scope=None, limit=()):
        """One logical reader, which ends in every way and resumes from its last checkpoint."""
        resume = []

        def remember(line):
            if line.startswith('{"checkpoint"'):
                resume[:] = ["--checkpoint", json.loads(line)["checkpoint"]]

        def begin(*flags):
            return self._cli.spawn(
                "reader",
                "consume",
                STREAM,
                *(scope or ("--range", f"{first:016x}..{last:016x}")),
                *manner,
                *resume,
                *flags,
                on_line=remember,
                chain=chain,
                range=[first, last],
            )

        while not self._stop_reading.is_set():
            ending = rng.choice([signal.SIGKILL, signal.SIGTERM, None])
            reader = begin(*limit) if ending else begin("--until-end")
            if ending:
                time.sleep(rng.uniform(0.3, 3))
                reader.signal(ending)
            await_exit(self._record, reader, 120)
            time.sleep(rng.uniform(0, 1))
        await_exit(self._record, begin("--until-end"), PATIENCE_S)

    def _read_from_end(self, rng):
        while not self._stop_reading.wait(rng.uniform(1, 3)):
            reader = self._cli.spawn("from-end", "consume", STREAM, "--from", "end")
            time.sleep(1)
            reader.kill()

    def read_everything(self, role="replay", **facts):
        await_exit(self._record, self._cli.spawn(role, "consume", STREAM, "--until-end", **facts), 2 * PATIENCE_S)

    def end_writing(self):
        """Ends the load, and reads the whole stream once more. A library under test has no part in that."""
        self._stop_writing.set()
        for thread in self._writers:
            thread.join()
        self._record.add("quiet")
        self.read_everything(role="reader", chain="final", api="cli")

    def end_reading(self):
        """Lets every reader reach the end."""
        self._stop_reading.set()
        for thread in self._readers:
            thread.join()
        within(PATIENCE_S, self._tail_is_still, every_s=0)
        self._tail.signal(signal.SIGTERM)
        await_exit(self._record, self._tail, PATIENCE_S)

    def _tail_is_still(self):
        before = self._tail.records_received
        time.sleep(1.5)
        return self._tail.records_received == before


class Gateway:
    """Starts a little before each van's oldest unacknowledged reading. A van's readings count from 1."""

    def __init__(self, cli, taken, acknowledged):
        self._taken, self._acknowledged = taken, acknowledged
        self._relayed = {van: max(0, seq - 2) for van, seq in acknowledged.items()}
        self._sent = []
        self.client = cli.spawn("gateway", "produce", STREAM, on_line=self._on_answer)

    def relay(self):
        due = [(van, seq + 1) for van, last in self._taken.items() for seq in range(self._relayed[van], last)]
        self._relayed = dict(self._taken)
        self._sent += due
        self.client.send([{"key": van, "value": f"{van}#{seq}", "key_seq": seq} for van, seq in due])

    def _on_answer(self, line):
        answer = json.loads(line)
        if answer.get("outcome") == "saved":
            van, seq = self._sent[answer["line"]]
            self._acknowledged[van] = max(self._acknowledged[van], seq)
