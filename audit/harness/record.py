"""The record: one JSON object a line, each with its `kind` and `t`, the seconds since the start."""

import json
import os
import threading
import time
import traceback

LAG_S = 0.1


class Record:
    def __init__(self, path):
        self._file = open(path, "w")
        self._lock = threading.Lock()
        self._for_the_end = []
        self._origin = time.monotonic()
        self.add("begin", unix_time=time.time())
        self.background(self._watch_load)
        self.background(self._watch_lag)

    def now(self):
        return self.time_of(time.monotonic())

    def time_of(self, monotonic_s):
        return round(monotonic_s - self._origin, 5)

    def add(self, kind, **fields):
        with self._lock:
            self._file.write(json.dumps({"t": self.now(), "kind": kind, **fields}) + "\n")
            self._file.flush()

    def add_at_the_end(self, kind, **fields):
        """For one of many megabytes. While that is written, no client's lines can be read and given their times."""
        self._for_the_end.append((kind, fields))

    def end(self):
        for kind, fields in self._for_the_end:
            self.add(kind, **fields)

    def expect(self, promise, held, what, saw=None):
        """Notes a scripted question about a promise, and its answer."""
        self.add("expect", promise=promise, held=bool(held), what=what, saw=str(saw)[:1500])
        return held

    def guarded(self, work, *args):
        """Runs `work`. If it raises, the run fails: a harness that stopped has checked nothing."""
        try:
            work(*args)
        except Exception:
            self.expect("harness", False, "the harness runs to its end", traceback.format_exc()[-1500:])

    def background(self, work, *args):
        thread = threading.Thread(target=self.guarded, args=(work, *args), daemon=True)
        thread.start()
        return thread

    def _watch_load(self):
        while True:
            self.add("load", average=round(os.getloadavg()[0], 1))
            time.sleep(1)

    def _watch_lag(self):
        """Notes when the harness itself is late to give a line its time. That excuses nothing."""
        while True:
            due = self.now() + LAG_S / 5
            time.sleep(LAG_S / 5)
            with self._lock:
                lag_s = self.now() - due
            if lag_s > LAG_S:
                self.add("lag", since=due, seconds=lag_s)


def within(limit_s, condition, every_s=0.2):
    """The first true value of `condition`, or None if it has none in time."""
    deadline = time.monotonic() + limit_s
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(every_s)
    return None
