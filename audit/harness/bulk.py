"""A heavy load on the stream `bulk`. It is too big for the record, so only its tallies are there."""

import base64
import json
import random
import subprocess
import threading

from .group import PATIENCE_S
from .record import within
from .resharder import open_partitions

STREAM, KEYS, VALUE_BYTES = "bulk", 20, 2000
# Each producer offers 2 MB a second, in entries that are large enough for shared files.
TICK_S = 0.02


def value_of(key, n):
    """Compression leaves three quarters of it."""
    return base64.b64encode(random.Random(f"{key} {n}").randbytes(VALUE_BYTES * 3 // 4)).decode()


class Bulk:
    def __init__(self, s, *flags):
        self._s, self._stop, self._threads = s, threading.Event(), []
        self.counts, self.waits = {}, []
        assert s.cli.call("stream", "create", STREAM, *flags).code == 0

    def megabytes(self):
        return sum(self.counts.values()) * VALUE_BYTES / 1e6

    def await_megabytes(self, megabytes):
        assert within(120, lambda: self.megabytes() > megabytes), "the load is too light"

    def start(self, producers):
        self._stop.clear()
        self._threads = [self._s.record.background(self._pour, n) for n in range(producers)]

    def stop(self):
        self._stop.set()
        for thread in self._threads:
            thread.join()
        self._s.record.add("bulk", waits=self.waits)
        self.waits = []

    def roll_all(self):
        for partition in open_partitions(self._s.cli, STREAM):
            self._s.cli.call("partition", "roll", STREAM, partition["id"])

    def _run(self, *args):
        cli, pipe = self._s.cli, subprocess.PIPE
        argv = ["timeout", str(10 * PATIENCE_S), *cli.argv(*args, "--json")]
        return subprocess.Popen(argv, env=cli.environment(), text=True, stdin=pipe, stdout=pipe, stderr=pipe)

    def _pour(self, number):
        producer, record = self._run("produce", STREAM), self._s.record
        keys, sent_at = [f"{number}-{k}" for k in range(KEYS)], []

        def feed():
            with producer.stdin:
                while not self._stop.wait(TICK_S):
                    n = self.counts.get(keys[0], 0)
                    self.counts |= dict.fromkeys(keys, n + 1)
                    sent_at.append(record.now())
                    producer.stdin.write("".join(f'{{"key": "{k}", "value": "{value_of(k, n)}"}}\n' for k in keys))
                    producer.stdin.flush()

        record.background(feed)
        saved = 0
        for answer in map(json.loads, producer.stdout):
            saved += answer["outcome"] == "saved"
            if (now := record.now()) > (began := sent_at[answer["line"] // KEYS]) + 0.5:
                self.waits.append((began, now, answer.get("partition")))
        is_all = saved == len(sent_at) * KEYS
        record.expect(
            "I6", is_all, "a producer with no deadline gets every record saved", (saved, producer.stderr.read())
        )

    def read(self, *flags, seen=None, stop_after=None):
        """Reads on from the counts in `seen`, and leaves there what its last checkpoint covers.

        Returns the exit code, that checkpoint, and the error. Every value must be the next of its key.
        """
        reader, seen, token = (self._run("consume", STREAM, "--until-end", *flags), {} if seen is None else seen, None)
        counts, wrong = dict(seen), []
        for number, line in enumerate(map(json.loads, reader.stdout)):
            if "checkpoint" in line:
                token = line["checkpoint"]
                seen.update(counts)
            else:
                n = counts.get(line["key"], 0)
                counts[line["key"]] = n + 1
                if line["value"] != value_of(line["key"], n):
                    wrong.append((line["key"], n, line["partition"], line["offset"]))
            if number == stop_after:
                reader.terminate()
        self._s.expect("P6", not wrong, "each value that is read is the next of its key, unchanged", wrong[:5])
        return reader.wait(), token, reader.stderr.read()

    def expect_everything(self, key=None):
        code, _, error = self.read(*(("--key", key) if key else ()), seen=(seen := {}))
        is_all = seen == ({key: self.counts[key]} if key else self.counts)
        self._s.expect("P1", code == 0 and is_all, "every saved value is read", (code, error, sum(seen.values())))
