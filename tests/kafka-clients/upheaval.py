"""Traffic and trouble for groups to live through, and the check of what they were given."""

import itertools
import json
import threading
import time
from collections import Counter

from cluster import PROGRAM

KEYS = 200


class Traffic:
    """A native producer, which sends each key's next number ten times a second."""

    def __init__(self, site, topic):
        self.producer = site.start("produce", PROGRAM, "produce", topic, "--json")
        self.rounds, self.is_over = 0, threading.Event()
        self.sender = threading.Thread(target=self._send, daemon=True)
        self.sender.start()

    def _send(self):
        while not self.is_over.wait(0.1):
            self.producer.send(
                json.dumps({"key": f"van-{n}", "value": str(self.rounds)}) for n in range(KEYS)
            )
            self.rounds += 1

    def finish(self):
        """Every key and value that it has saved."""
        self.is_over.set()
        self.sender.join()
        assert {json.loads(it)["outcome"] for it in self.producer.finish().lines()} == {"saved"}
        return {(f"van-{n}", str(number)) for n in range(KEYS) for number in range(self.rounds)}


def reshard(nodes, topic):
    """Splits the first partition, and merges the last two."""

    def partitions():
        return [it["id"] for it in nodes.json("stream", "describe", topic)[0]["partitions"]]

    nodes.reshard("split", topic, partitions()[0])
    nodes.reshard("merge", topic, *partitions()[-2:])


def kill_each_node(nodes, topic):
    """Each client loses its entry node, and each group its coordinator. The topic reshards in between."""
    for node in range(3):
        nodes.kill(node)
        time.sleep(2)
        nodes.up()
        reshard(nodes, topic)


def check_exactly_once(records, sent):
    """Between them the members were given each record once, and the offsets keep each key's order."""
    given = Counter((it.key, it.value) for it in records)
    assert not (missing := sent - set(given)), f"{len(missing)} of {len(sent)} were skipped"
    assert len(records) == len(sent), f"{len(records) - len(sent)} of {len(sent)} were repeated"
    by_key = sorted(records, key=lambda it: (it.key, it.slot, it.offset))
    for key, own in itertools.groupby(by_key, lambda it: it.key):
        assert all(int(it.value) == number for number, it in enumerate(own)), key
