"""The database of the exactly-once recipe in docs/consumer-groups.md. It outlives its workers."""

import json
import signal
import threading
import time

from .group import PATIENCE_S, await_exit

PAST_A_LEASE_S = 9


def _overlap(a, b):
    return a[0] <= b[1] and b[0] <= a[1]


class Sink:
    def __init__(self, cli, stream):
        self._cli, self._record, self._stream = cli, cli.record, stream
        self._transaction, self._fences, self._places = threading.Lock(), {}, {}
        self._traps = {}

    def run(self, rng, stop):
        """Three workers. They leave, and are killed or paused: at any time, or just as they take a step."""
        workers = [self._hire() for _ in range(3)]
        fates = [self._leave, self._kill, self._pause] * 2
        while not stop.wait(rng.uniform(1, 3)):
            fate, step = fates[0], rng.choice(["holding", "holding", "claim", "add"])
            fates = [*fates[1:], fate]
            worker = workers.pop(rng.randrange(3))
            workers.append(self._hire())
            fate(worker, step)
        for worker in workers:
            self._leave(worker, None)
        await_exit(self._record, self._hire("--until-end"), PATIENCE_S)

    def _hire(self, *flags):
        hired = threading.Event()

        def on_line(line):
            hired.wait()
            self._serve(worker, json.loads(line))

        worker = self._cli.spawn("worker", "count", self._stream, "--group", "totals", *flags, on_line=on_line)
        hired.set()
        return worker

    def _leave(self, worker, _):
        worker.signal(signal.SIGTERM)
        await_exit(self._record, worker, 120)

    def _kill(self, worker, step):
        self._at(worker, step, lambda: worker.signal(signal.SIGKILL))
        worker.kill()

    def _pause(self, worker, step):
        def sleep():
            worker.signal(signal.SIGSTOP)
            time.sleep(PAST_A_LEASE_S)
            worker.signal(signal.SIGCONT)
            time.sleep(1)  # Long enough for it to hear that it has been replaced.

        self._at(worker, step, sleep)
        time.sleep(1)
        self._leave(worker, step)

    def _at(self, worker, step, strike):
        """Strikes when the worker has asked for this step, before it is done. If none comes soon, it strikes anyway."""
        struck = threading.Event()
        self._traps[worker.name, step] = lambda: (strike(), struck.set())
        time.sleep(1)
        self._traps.pop((worker.name, step), struck.wait)()

    def _serve(self, worker, line):
        self._traps.pop((worker.name, line["note"]), lambda: None)()
        if line["note"] == "holding":
            worker.reply(None)
        elif line["note"] == "claim":
            worker.reply(self._claim(tuple(line["range"]), line["fence"]))
        elif line["note"] == "add":
            worker.reply(self._add(worker, line))

    def _claim(self, hashes, fence):
        with self._transaction:
            self._fences[hashes] = max(fence, self._fences.get(hashes, 0))
            return list(self._places.values())

    def _add(self, worker, line):
        places = {tuple(hashes): token for hashes, token in line["places"]}
        with self._transaction:
            later = [hashes for hashes, fence in self._fences.items() if fence > line["fence"]]
            is_fenced_off = any(_overlap(ours, theirs) for ours in places for theirs in later)
            if not is_fenced_off:
                self._places.update(places)
            self._record.add("fenced off" if is_fenced_off else "counted", worker=worker.name, records=line["records"])
            return not is_fenced_off
