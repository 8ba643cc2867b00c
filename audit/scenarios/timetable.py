"""The counts and times that the documents give: 16 to 256 partitions, merges, takeovers and a node that stays down."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from checks.readers import PIPE_S
from harness.group import PATIENCE_S, await_exit
from harness.record import within
from harness.resharder import open_partitions
from harness.side import KEYS, Side
from harness.stage import scenario
from harness.traffic import STREAM

MERGE_DELAY_S = 20
# The documents allow a busy cluster this much more.
MOVING_S = 15


def _reshard_to(s, count):
    """Eight at a time. A node is killed as each round begins."""

    def ask(order):
        return s.cli.call("partition", order[0], STREAM, *order[1:])

    def advance():
        ids = [each["id"] for each in open_partitions(s.cli)]
        if not ids or len(ids) == count:
            return ids
        splits = [("split", each) for each in ids[: count - len(ids)]]
        merges = [("merge", *pair) for pair in zip(ids[::2], ids[1::2])][: len(ids) - count]
        with ThreadPoolExecutor(8) as pool:
            replies = pool.map(ask, splits if len(ids) < count else merges)
            s.cluster.kill(node := s.random.choice(s.cluster.nodes))
            s.cluster.start(node)
            list(replies)
        s.cluster.await_healthy()

    s.expect("A2", within(120, advance), "the log reaches that many partitions", count)


@scenario(partitions=range(15, 16), is_long=True)
def sixteen_to_256_and_back(s):
    s.resharder.stop()
    for count in (256, 16):
        _reshard_to(s, count)


@scenario(nodes=3, is_long=True)
def merges_wait(s):
    """Two streams are idle. One autoscales, and the other does not."""
    began = s.record.now()
    scaled = Side(
        s, "scaled", "--partitions", 8, "--autoscale", "2..8", "--partition-rate", 1000, "--merge-delay", "20s"
    )
    fixed = Side(s, "fixed", "--partitions", 8)
    for side in (scaled, fixed):
        side.save(KEYS)

    def count(side):
        return len(open_partitions(s.cli, side.name))

    within(3 * MERGE_DELAY_S, lambda: 0 < count(scaled) < 8)
    s.expect("A3", s.record.now() - began > MERGE_DELAY_S, "nothing merges before the delay", s.record.now() - began)
    s.expect("A3", within(3 * MERGE_DELAY_S, lambda: count(scaled) == 2), "it then merges to its least", count(scaled))
    time.sleep(5)
    saw = (count(scaled), count(fixed))
    s.expect("A3", saw == (2, 8), "nothing merges below the least, or unasked", saw)
    scaled.read()


@scenario()
def takeover_times(s):
    """One member of two goes. A record of every key is sent at that moment, and the other must print them all."""
    side, got = Side(s, "shared", "--partitions", 4), {}
    producer = s.cli.spawn("bystander", "produce", side.name)

    def join():
        mine = got.setdefault(len(got), set())
        flags = ("--group", "pair")
        return s.cli.spawn(
            "bystander", "consume", side.name, *flags, on_line=lambda it: mine.add(json.loads(it)["value"])
        )

    def send():
        values = [str(producer.lines_sent + n) for n in range(KEYS)]
        producer.send({"key": f"van-{n}", "value": value} for n, value in enumerate(values))
        return set(values)

    stayer = join()
    for strike, limit_s in ((signal.SIGKILL, 1 + PIPE_S), (signal.SIGSTOP, 7 + PIPE_S)) * 2:
        leaver = join()
        assert within(PATIENCE_S, lambda it=leaver: send() and it.records_received, every_s=0.5), "it got no share"
        time.sleep(3)
        leaver.signal(strike)
        began, due = s.record.now(), send()
        within(PATIENCE_S, lambda due=due: due <= got[0], every_s=0.01)
        saw = (strike.name, s.record.now() - began)
        s.expect("G8", saw[1] < limit_s, "keys move in under a second, or about 6 s after a pause", saw)
        leaver.kill()
    stayer.signal(signal.SIGTERM)
    producer.end_input()
    for client in (stayer, producer):
        await_exit(s.record, client, PATIENCE_S)


@scenario(nodes=6, is_long=True)
def a_node_stays_down(s):
    """It holds a vote, an open partition and sealed ones, of a stream that nobody reshards."""
    side = Side(s, "still", "--partitions", 12)
    side.save(1000)
    side.roll_all()
    s.cluster.await_healthy()
    node = s.cluster.at(s.random.choice(s.cluster.status()["metadata"]["voters"]))
    before = {each["id"]: each["replicas"] for each in side.lineage() if each["state"] == "sealed"}

    def holds(state):
        return [each["id"] for each in side.lineage() if each["state"] == state and node.address in each["replicas"]]

    def has_a_vote():
        return node.address in s.cluster.status().get("metadata", {}).get("voters", [node.address])

    assert holds("open") and holds("sealed"), "it holds too little"
    s.cluster.kill(node)
    began = s.record.now()
    time.sleep(12)
    now = {each["id"]: each["replicas"] for each in side.lineage() if each["id"] in before}
    s.expect("O17", now == before, "a quick restart would have copied nothing", (before, now))
    has_moved = within(MOVING_S, lambda: not holds("open") and not has_a_vote())
    s.expect("O17", has_moved, "after 12 s its open partitions and its vote move", s.record.now() - began)
    are_copied = within(began + 32 + MOVING_S - s.record.now(), lambda: not holds("sealed"))
    s.expect("O17", are_copied, "after 32 s its sealed files are copied", (s.record.now() - began, holds("sealed")))
    s.cluster.await_healthy()
    side.read()
