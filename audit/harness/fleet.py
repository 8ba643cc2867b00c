"""Numbered readings from many vans, on a stream of their own.

They are too many for the record. So it has each key's *history*, which is what the key sent, was told and has stored,
and how many keys share that history. A child process writes, parses and tallies the lines. A thread that did so, even a
line at a time, would starve the others of Python's lock: the usual load would stall, and be recorded late.
"""

import json
import multiprocessing
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

PATIENCE_S = 120


class Fleet:
    def __init__(self, cli, stream, vans, *stream_flags):
        self._cli, self._stream, self._vans = cli, stream, vans
        self._rounds = []
        # Spawned, because it is not safe to fork a process that has threads.
        self._child = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        assert cli.call("stream", "create", stream, *stream_flags).code == 0

    def relay(self, seq):
        """A new gateway sends reading `seq` of every van. Returns how often it got each outcome."""
        with tempfile.NamedTemporaryFile() as source, tempfile.NamedTemporaryFile() as sink:
            self._in_child(_write_readings, source.name, seq)
            self._run("produce", self._stream, source=source, sink=sink)
            counts, outcomes = self._in_child(_tally_outcomes, sink.name)
        self._rounds.append((seq, outcomes))
        return counts

    def record_histories(self, may_run_out_of_room=False):
        sent, told = zip(*self._rounds)
        with tempfile.NamedTemporaryFile() as sink:
            self._run("consume", self._stream, "--until-end", sink=sink)
            histories = self._in_child(_tally_histories, sink.name, told)
        for (outcomes, numbers), keys in histories.items():
            history = {"sent": sent, "outcomes": outcomes, "stored": numbers, "may_lack_room": may_run_out_of_room}
            self._cli.record.add("key_history", stream=self._stream, keys=keys, **history)

    def _in_child(self, work, *args):
        return self._child.submit(work, self._vans, *args).result()

    def _run(self, *args, source=subprocess.DEVNULL, sink):
        argv = ["timeout", str(PATIENCE_S), *self._cli.argv(*args, "--json")]
        done = subprocess.run(argv, env=self._cli.environment(), stdin=source, stdout=sink, stderr=subprocess.PIPE)
        self._cli.record.expect("I10", done.returncode == 0, f"{args[0]} runs to its end", done.stderr[-500:])


def _write_readings(vans, path, seq):
    with open(path, "w") as source:
        source.writelines(f'{{"key": "van-{van}", "value": "{seq}", "key_seq": {seq}}}\n' for van in range(vans))


def _tally_outcomes(vans, path):
    """Also returns each van's outcome, all in one JSON string, which only the child unpacks."""
    outcomes = [None] * vans
    for answer in _parse(path):
        outcomes[answer["line"]] = answer["outcome"]
    return Counter(outcomes), json.dumps(outcomes)


def _tally_histories(vans, path, told):
    stored = [()] * vans
    for line in _parse(path):
        if "key" in line:
            stored[int(line["key"].removeprefix("van-"))] += (int(line["value"]),)
    return Counter(zip(zip(*map(json.loads, told)), stored))


def _parse(path):
    with open(path) as lines:
        yield from map(json.loads, lines)
