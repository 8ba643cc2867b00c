"""Many small clients on `vans`, on top of the usual traffic. A node serves such a crowd in batches, and not at once."""

import itertools
import random
import signal
import threading
import time

from .hashing import key_hash
from .record import within
from .traffic import LAST_HASH, PATIENCE_S, STREAM, TICK_S, drain

# Rounds are longest once a node has a hundred clients that each speak four times a second. Three nodes share these.
PRODUCERS, NARROW_FOLLOWERS = 270, 24
TICKS_BETWEEN_LINES = 7
KEYS = [f"crowd-{n:08}" for n in range(300)]
LARGEST_VALUE_BYTES = 2**20
LAST_WORD = "last-word"


class Crowd:
    def __init__(self, cli, seed):
        self._cli, self._record = cli, cli.record
        self._random = random.Random(f"{seed} crowd")
        self._stop_writing, self._stop_dawdling = threading.Event(), threading.Event()
        edges = [(LAST_HASH + 1) * n // NARROW_FOLLOWERS for n in range(NARROW_FOLLOWERS + 1)]
        narrow = [Follower(cli, first, end - 1) for first, end in zip(edges, edges[1:])]
        wide = [Follower(cli, 0, LAST_HASH) for _ in range(3)]
        self._followers = narrow + wide
        self._producers = [cli.spawn("producer", "produce", STREAM).with_small_pipes() for _ in range(PRODUCERS)]
        self._writers = [self._begin(self._chatter), self._begin(self._send_large_values)]
        self._dawdlers = [
            self._begin(self._doze, wide[0], 600),
            *(self._begin(self._doze, follower, 12) for follower in (wide[1], *narrow[::8])),
            *(self._begin(self._crawl, follower) for follower in (wide[2], *narrow[4::8])),
        ]

    def _begin(self, work, *args):
        return self._record.background(work, random.Random(self._random.random()), *args)

    def _chatter(self, rng):
        turns = itertools.cycle(self._producers)
        while not self._stop_writing.wait(TICK_S):
            for producer in itertools.islice(turns, PRODUCERS // TICKS_BETWEEN_LINES):
                producer.send([_reading(rng, producer, rng.randrange(100))])

    def _send_large_values(self, rng):
        producer = self._cli.spawn("producer", "produce", STREAM)
        while not self._stop_writing.wait(0.5):
            producer.send([_reading(rng, producer, LARGEST_VALUE_BYTES >> rng.randrange(8))])
        drain(self._record, producer)

    def _doze(self, rng, follower, longest_s):
        """The process is frozen, so its sockets fill."""
        while not self._stop_dawdling.wait(rng.uniform(1, 3)):
            follower.client.signal(signal.SIGSTOP)
            self._stop_dawdling.wait(rng.uniform(longest_s / 10, longest_s))
            follower.client.signal(signal.SIGCONT)

    def _crawl(self, rng, follower):
        """The process runs, and its output is taken slowly."""
        follower.delay_s = rng.uniform(0.01, 0.03)
        self._stop_dawdling.wait()
        follower.delay_s = 0

    def disperse(self):
        """Every follower must catch up while the crowd still writes. Then all leave."""
        self._stop_dawdling.set()
        herald = self._cli.spawn("producer", "produce", STREAM)
        herald.send([{"key": key, "value": f"{LAST_WORD} {key}"} for key in KEYS])
        drain(self._record, herald)

        def behind():
            return [each.client.name for each in self._followers if each.last_words_due]

        within(PATIENCE_S, lambda: not behind())
        self._record.expect("C1", not behind(), "every follower catches up", behind())
        self._stop_writing.set()
        for thread in self._writers + self._dawdlers:
            thread.join()
        for producer in self._producers:
            drain(self._record, producer)
        for follower in self._followers:
            follower.client.kill()


def surge(cli, rng, size, stop):
    """Producers that chatter and fall silent by turns. Each time, a third are killed with lines on their way."""
    producers = []
    while not stop.is_set():
        producers += [cli.spawn("producer", "produce", STREAM).with_small_pipes() for _ in range(size - len(producers))]
        for _ in range(rng.randrange(20, 50)):
            time.sleep(0.1)
            for producer in producers:
                producer.send([_reading(rng, producer, rng.randrange(100))])
        for _ in range(size // 3):
            producers.pop().kill()
        stop.wait(rng.uniform(0.1, 3))
    for producer in producers:
        drain(cli.record, producer)


class Follower:
    """Reads a range from the start, in one process, for as long as the crowd lasts."""

    def __init__(self, cli, first, last):
        self.delay_s = 0
        self.last_words_due = sum(first <= key_hash(key) <= last for key in KEYS)
        hashes = f"{first:016x}..{last:016x}"
        self.client = cli.spawn(
            "follower", "consume", STREAM, "--range", hashes, on_line=self._on_line, range=[first, last]
        )

    def _on_line(self, line):
        self.last_words_due -= LAST_WORD in line
        if self.delay_s:
            time.sleep(self.delay_s)


def _reading(rng, producer, size_bytes):
    name = f"{producer.name}:{producer.lines_sent}:"
    return {"key": rng.choice(KEYS), "value": name + rng.randbytes(size_bytes // 2).hex()[len(name) :]}
