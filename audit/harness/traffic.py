"""The load on the stream `vans`: producers, gateways, readers and a group, most of which keep dying and returning."""

import json
import random
import signal
import threading
import time

from .record import within

STREAM = "vans"
TICK_S = 0.02
PATIENCE_S = 30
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
        self.members, self.members_lock = [], threading.Lock()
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
            self._begin(self._churn_group),
        ]
        self._tail = cli.spawn("reader", "consume", STREAM, chain="tail")

    def _begin(self, work, *args):
        return self._record.background(work, random.Random(f"{self._seed} {work.__name__} {args}"), *args)

    def add_eager_reader(self):
        self._readers.append(self._begin(self._read_in_stints, "eager", 0, LAST_HASH, "--eager"))

    def _produce(self, rng, name, per_tick, *flags):
        producer = self._cli.spawn("producer", "produce", STREAM, *flags, has_deadline=bool(flags))
        while not self._stop_writing.wait(TICK_S):
            producer.send([self._reading(rng, name, producer.lines_sent + n) for n in range(per_tick)])
        drain(self._record, producer)

    @staticmethod
    def _reading(rng, name, line):
        key = f"all-{rng.randrange(20):08}" if rng.random() < 0.2 else f"{name * 3}-{rng.randrange(200):08}"
        return {"key": key, "value": f"{name}{line}:{rng.randbytes(rng.randrange(100)).hex()}"}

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

    def _read_in_stints(self, rng, chain, first, last, *manner):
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
                "--range",
                f"{first:016x}..{last:016x}",
                *manner,
                *resume,
                *flags,
                on_line=remember,
                chain=chain,
                range=[first, last],
            )

        while not self._stop_reading.is_set():
            ending = rng.choice([signal.SIGKILL, signal.SIGTERM, None])
            reader = begin() if ending else begin("--until-end")
            if ending:
                time.sleep(rng.uniform(0.3, 3))
                reader.signal(ending)
            self._await_exit(reader, 120)
            time.sleep(rng.uniform(0, 1))
        self._await_exit(begin("--until-end"), PATIENCE_S)

    def _read_from_end(self, rng):
        while not self._stop_reading.wait(rng.uniform(1, 3)):
            reader = self._cli.spawn("newcomer", "consume", STREAM, "--from", "end")
            time.sleep(1)
            reader.kill()

    def _await_exit(self, client, limit_s):
        if not client.exits_within(limit_s):
            client.kill()
            self._record.expect("I7", False, "a reader exits when it is done or told to", client.name)

    def join(self, *flags):
        return self._cli.spawn("member", "consume", STREAM, "--group", "billing", *flags)

    def _churn_group(self, rng):
        self.members += [self.join() for _ in range(3)]
        while not self._stop_reading.wait(rng.uniform(2, 5)):
            with self.members_lock:
                leaver = self.members.pop(rng.randrange(len(self.members)))
                self.members.append(self.join())
            leaver.signal(signal.SIGTERM)
            self._await_exit(leaver, 120)
        self._await_exit(self.join("--until-end"), PATIENCE_S)
        for member in self.members:
            member.signal(signal.SIGTERM)
            self._await_exit(member, PATIENCE_S)

    def read_everything(self, role="historian", **facts):
        self._await_exit(self._cli.spawn(role, "consume", STREAM, "--until-end", **facts), 2 * PATIENCE_S)

    def end_writing(self):
        """Ends the load, and reads the whole stream once more."""
        self._stop_writing.set()
        for thread in self._writers:
            thread.join()
        self._record.add("quiet")
        self.read_everything(role="reader", chain="final")

    def end_reading(self):
        """Lets every reader reach the end."""
        self._stop_reading.set()
        for thread in self._readers:
            thread.join()
        within(PATIENCE_S, self._tail_is_still, every_s=0)
        self._tail.signal(signal.SIGTERM)
        self._await_exit(self._tail, PATIENCE_S)

    def _tail_is_still(self):
        before = self._tail.lines_received
        time.sleep(1.5)
        return self._tail.lines_received == before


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
        if answer["outcome"] == "saved":
            van, seq = self._sent[answer["line"]]
            self._acknowledged[van] = max(self._acknowledged[van], seq)
