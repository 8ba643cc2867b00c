"""Splits, merges and rolls a stream at random, and asks a random node about the result."""

import random
import threading

from .traffic import STREAM


def open_partitions(cli, stream=STREAM):
    partitions = cli.call("stream", "describe", stream, "--timeout", 3).json.get("partitions", [])
    return sorted(partitions, key=lambda partition: partition["first_hash"])


class Resharder:
    def __init__(self, cli, seed, counts, stream=STREAM):
        """It keeps the number of partitions about within `counts`."""
        self._cli, self._random = cli, random.Random(f"{seed} reshards")
        self._counts, self._stream, self._stop = counts, stream, threading.Event()
        self.paused = threading.Lock()
        self._thread = cli.record.background(self._run)

    def stop(self):
        self._stop.set()
        self._thread.join()

    def _run(self):
        while not self._stop.wait(self._random.uniform(0.1, 0.6)):
            with self.paused:
                if partitions := open_partitions(self._cli, self._stream):
                    self._cli.call("partition", *self._choose(partitions), "--timeout", 4)
                    witness = self._random.choice(self._cli.addresses)
                    self._cli.call("stream", "describe", self._stream, "--lineage", "--timeout", 1, via=witness)

    def _choose(self, partitions):
        place = self._random.randrange(len(partitions))
        one = partitions[place]
        first, last = int(one["first_hash"], 16), int(one["last_hash"], 16)
        if self._random.random() < 0.15 or first == last:
            return "roll", self._stream, one["id"]
        if len(partitions) > self._random.choice(self._counts):
            return "merge", self._stream, one["id"], partitions[place - 1 if place else 1]["id"]
        if self._stream != STREAM:
            return "split", self._stream, one["id"]  # A topic splits only between slots.
        return "split", STREAM, one["id"], "--at", f"{self._random.randint(first + 1, last):016x}"
