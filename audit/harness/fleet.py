"""Numbered readings from many vans, on a stream of their own.

They are too many for the record. So it has each key's *story*, which is what the key sent, was told and has stored,
and how many keys share that story. All is done a line at a time: one call on a million lines would hold Python's
lock, and the usual load would be recorded late.
"""

import json
import subprocess
import tempfile
from collections import Counter

PATIENCE_S = 120


class Fleet:
    def __init__(self, cli, stream, vans, *stream_flags):
        self._cli, self._stream, self._vans = cli, stream, vans
        self._rounds = []
        assert cli.call("stream", "create", stream, *stream_flags).code == 0

    def relay(self, seq):
        """A new gateway sends reading `seq` of every van. Returns how often it got each outcome."""
        lines = (f'{{"key": "van-{van}", "value": "{seq}", "key_seq": {seq}}}\n' for van in range(self._vans))
        outcomes = [None] * self._vans
        for answer in self._run("produce", self._stream, lines=lines):
            outcomes[answer["line"]] = answer["outcome"]
        self._rounds.append((seq, outcomes))
        return Counter(outcome for outcome in outcomes)

    def record_stories(self, may_run_out_of_room=False):
        stored = [()] * self._vans
        for line in self._run("consume", self._stream, "--until-end"):
            if "key" in line:
                stored[int(line["key"].removeprefix("van-"))] += (int(line["value"]),)
        sent, told = zip(*self._rounds)
        stories = Counter(story for story in zip(zip(*told), stored))
        for (outcomes, numbers), keys in stories.items():
            story = {"sent": sent, "outcomes": outcomes, "stored": numbers}
            self._cli.record.add("story", stream=self._stream, keys=keys, may_lack_room=may_run_out_of_room, **story)

    def _run(self, *args, lines=()):
        argv = ["timeout", str(PATIENCE_S), *self._cli.argv(*args, "--json")]
        with tempfile.TemporaryFile("w+") as source, tempfile.TemporaryFile("w+") as sink:
            source.writelines(lines)
            source.seek(0)
            done = subprocess.run(argv, env=self._cli.environment(), stdin=source, stdout=sink, stderr=subprocess.PIPE)
            self._cli.record.expect("I10", done.returncode == 0, f"{args[0]} runs to its end", done.stderr[-500:])
            sink.seek(0)
            yield from map(json.loads, sink)
