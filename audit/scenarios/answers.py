"""Whether an answer is true in all that it says, when it was given in the middle of a fault."""

import base64
import itertools
import json
import re
import signal
import subprocess
import threading
import time
from collections import Counter

from harness.group import PATIENCE_S, await_exit
from harness.kinesis import ask
from harness.record import within
from harness.resharder import Resharder, open_partitions
from harness.stage import scenario
from harness.traffic import drain

from .crashes import LONG_S, kills_and_pauses
from .kinesis import put_as_an_sdk, shards_and_records


def _cut_from_peers(s):
    """Clients still reach the node, which may not know that it has been replaced."""
    for shape in ({}, {"inbound": False}, {"outbound": False}):
        s.cluster.cut(node := s.victim(), clients=False, **shape)
        time.sleep(LONG_S / 2)
        s.cluster.heal(node)
        s.cluster.await_healthy()


def _lose_answers(s):
    for _ in range(20):
        s.cluster.reset_connections(s.random.choice(s.cluster.nodes))
        time.sleep(s.random.uniform(0.3, 0.8))
    kills_and_pauses(s)
    _cut_from_peers(s)


@scenario(is_long=True)
def kinesis_sequence_numbers(s):
    """An ack's shard and sequence number are where readers find its record, after an SDK's retries too."""
    assert s.cli.call("stream", "create", "placed", "--partitions", 2).code == 0
    resharder, stop, acks = (Resharder(s.cli, s.random.random(), range(2, 6), "placed"), threading.Event(), {})
    threads = [
        s.record.background(put_as_an_sdk, s, f"van-{n}", 1 + n % 2 * 3, stop, [], "placed", acks) for n in range(12)
    ]
    _lose_answers(s)
    stop.set()
    for thread in threads:
        thread.join()
    resharder.stop()
    found = [
        ((each["PartitionKey"], base64.b64decode(each["Data"]).decode()), (shard, each["SequenceNumber"]))
        for shard, each in shards_and_records(s, "placed")
    ]
    places, told = (dict(found), {name: (ack["ShardId"], ack["SequenceNumber"]) for name, ack in acks.items()})
    s.expect("K5", told and len(found) == len(places) == len(told), "each is stored once", (len(found), len(told)))
    wrong = [(name, place, places.get(name)) for name, place in told.items() if place != places.get(name)]
    words = [each for each in wrong if not each[1][1].isdigit()]
    s.expect("K7", not words, "every ack has a sequence number", (len(words), len(told), words[:5]))
    s.expect("K7", wrong == words, "an ack names its record's place", [it for it in wrong if it not in words][:5])
    for name, (shard, number) in s.random.sample(found, 50):
        node, start = (s.random.choice(s.cluster.nodes), {"ShardId": shard, "StartingSequenceNumber": number})
        answer = ask(node, "GetShardIterator", StreamName="placed", ShardIteratorType="AT_SEQUENCE_NUMBER", **start)
        got = [each["SequenceNumber"] for each in ask(node, "GetRecords", Limit=1, **answer)["Records"]]
        s.expect("K7", got == [number], "a read from a sequence number begins there", (name, number, got))


class Vans:
    """A producer of numbered readings, whose value is their number, and what it has been told of each."""

    def __init__(self, s, stream):
        self._s, self._stream, self._lines = s, stream, []
        self.sent, self.saved, self.outcomes = Counter(), Counter(), {}
        self.client = s.cli.spawn("bystander", "produce", stream, on_line=self._on_answer)

    def send(self, keys):
        self.sent.update(keys)
        self._lines += (readings := [(key, self.sent[key]) for key in keys])
        self.client.send([{"key": key, "value": str(seq), "key_seq": seq} for key, seq in readings])

    def _on_answer(self, line):
        answer = json.loads(line)
        key, seq = reading = self._lines[answer["line"]]
        self.outcomes[reading] = answer["outcome"]
        if answer["outcome"] == "saved":
            self.saved[key] = max(self.saved[key], seq)

    def await_answers(self):
        assert within(PATIENCE_S, lambda: len(self.outcomes) == len(self._lines)), "a reading has no answer"

    def end(self):
        """Returns the readings that are stored."""
        drain(self._s.record, self.client)
        lines = self._s.cli.call("consume", self._stream, "--until-end", is_large=True).objects
        return [(each["key"], int(each["value"])) for each in lines if "key" in each]


@scenario(is_long=True)
def last_numbers_under_fire(s):
    """Any node is asked for a key's last number, and a reader starts at the end, while leaders are deposed."""
    assert s.cli.call("stream", "create", "numbered", "--partitions", 2).code == 0
    resharder = Resharder(s.cli, s.random.random(), range(2, 6), "numbered")
    vans, keys, told, late = (Vans(s, "numbered"), [f"van-{n}" for n in range(20)], [], [])
    vans.send(keys)
    vans.await_answers()
    faults = s.record.background(_lose_answers, s)

    def keep_asking(node):
        while faults.is_alive():
            least = vans.saved[key := s.random.choice(keys)]
            reply = s.cli.call("stream", "last-key-seq", "numbered", key, "--timeout", 3, via=node.address)
            if reply.code == 0:
                told.append((key, least, reply.json["key_seq"] or 0, vans.sent[key], s.record.now()))
            time.sleep(0.1)

    def keep_starting_readers():
        while faults.is_alive():
            late.append(_LateReader(s, vans))
            time.sleep(4)

    threads = [s.record.background(keep_asking, node) for node in s.cluster.nodes]
    threads.append(s.record.background(keep_starting_readers))
    while any(thread.is_alive() for thread in threads):
        vans.send(s.random.sample(keys, 4))
        time.sleep(0.02)
    resharder.stop()
    stored = sorted(vans.end(), key=lambda reading: reading[0])
    due = [(key, seq + 1) for key in sorted(keys) for seq in range(vans.sent[key])]
    s.expect("P7", stored == due, "each reading is stored once, in order", (len(stored), len(due)))
    wrong = [each for each in told if not each[1] <= each[2] <= each[3]]
    s.expect("P7", told and not wrong, "a key's last number is no older than its last ack", (len(told), wrong[:5]))
    for reader in late:
        reader.judge()


class _LateReader:
    """It starts at the end and stays. So it owes every key all that is sent after its first checkpoint."""

    def __init__(self, s, vans):
        self._s, self._vans, self._got = s, vans, {}
        self._saved_before, self._sent_before = vans.saved.copy(), None
        flags = ("--from", "latest")
        self._client = s.cli.spawn("bystander", "consume", "numbered", *flags, on_line=self._keep, is_unrecorded=True)

    def _keep(self, line):
        if self._sent_before is None:
            self._sent_before = self._vans.sent.copy()
        if "key" in (each := json.loads(line)):
            self._got.setdefault(each["key"], []).append(int(each["value"]))

    def _flaws(self):
        for key, last in self._vans.sent.items():
            got = self._got.get(key, [])
            skipped = last - len(got)
            is_in_time = self._sent_before and self._saved_before[key] <= skipped <= self._sent_before[key]
            if not (is_in_time and got == list(range(skipped + 1, last + 1))):
                yield key, self._saved_before[key], got[:1], len(got), last

    def judge(self):
        within(PATIENCE_S, lambda: not any(self._flaws()))
        self._client.signal(signal.SIGTERM)
        await_exit(self._s.record, self._client, PATIENCE_S)
        flaws = list(self._flaws())
        self._s.expect("I9", not flaws, "a reader from the end gets all that follows, and nothing older", flaws[:5])


def _reset_connections_of(client):
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout
    for address in re.findall(rf"(\S+:\d+) +\S+:\d+ +users:.*pid={client.pid},", sockets):
        subprocess.run(["ss", "--kill", "--tcp", "src", address], capture_output=True, check=True)


@scenario(is_long=True)
def lost_answers_outlast_their_keys(s):
    """A producer sleeps while its readings are saved, loses their answers, and wakes once their keys have expired."""
    assert s.cli.call("stream", "create", "brief", "--partitions", 3, "--key-expiry", "3s").code == 0
    vans = Vans(s, "brief")

    def is_remembered(key):
        return s.cli.call("stream", "last-key-seq", "brief", key).json["key_seq"] is not None

    for turn, order in enumerate((None, "roll", "split", "kill")):
        keys = [f"van-{turn}-{n}" for n in range(30)]
        vans.send([f"first-{turn}-{n}" for n in range(30)])
        vans.await_answers()
        with s.cluster.slow_syncs(*s.cluster.nodes, delay_ms=300):
            vans.send(keys)
            time.sleep(0.1)
            vans.client.signal(signal.SIGSTOP)
            _reset_connections_of(vans.client)
        s.expect("harness", within(5, lambda keys=keys: any(map(is_remembered, keys))), "some readings are saved")
        if order == "kill":
            s.cluster.kill(*s.cluster.nodes)
            s.cluster.start(*s.cluster.nodes)
            s.cluster.await_healthy()
        elif order:
            for each in open_partitions(s.cli, "brief"):
                s.cli.call("partition", order, "brief", each["id"])
        is_forgotten = within(60, lambda keys=keys: not any(map(is_remembered, keys)), every_s=1)
        s.expect("O9", is_forgotten, "a silent key is forgotten", order)
        vans.client.signal(signal.SIGCONT)
        vans.await_answers()
    copies = Counter(vans.end())
    s.record.add("outcomes", stream="brief", counts=Counter(vans.outcomes.values()))
    wrong = [
        (it, told) for it, told in vans.outcomes.items() if not (told == "saved") <= copies[it] <= (told != "refused")
    ]
    s.expect("P1", not wrong, "a reading whose answer was lost is stored once at most, as its answer says", wrong[:5])


@scenario(is_long=True)
def steady_load_and_a_hot_key(s):
    """A stream has as many partitions as its load calls for. Then one key alone carries three partitions' worth."""
    rates = ("--autoscale", "2..64", "--partition-rate", 100, "--merge-delay", "4s")
    assert s.cli.call("stream", "create", "steady", "--partitions", 8, *rates).code == 0
    producer, numbers = (s.cli.spawn("bystander", "produce", "steady", is_unrecorded=True), itertools.count())

    def write_for(seconds, hot_share, rate):
        began, sent = time.monotonic(), 0
        while (elapsed := time.monotonic() - began) < seconds:
            count = int(elapsed * rate) - sent
            keys = ("hot" if s.random.random() < hot_share else f"van-{next(numbers)}" for _ in range(count))
            producer.send([{"key": key, "value": "reading"} for key in keys])
            sent += count
            time.sleep(0.02)
        lineage = s.cli.call("stream", "describe", "steady", "--lineage").json["partitions"]
        changes = sum(len(each["parents"]) > 1 or len(each["children"]) > 1 for each in lineage)
        return sum(each["state"] == "open" for each in lineage), changes

    saw = write_for(30, 0, 800)
    s.expect("A1", saw == (8, 0), "a steady load leaves the stream alone", saw)
    saw = write_for(30, 3 / 11, 1100)
    s.expect("A1", 9 / 2 <= saw[0] <= 9 * 2, "a hot key counts as one partition's load", saw)
    drain(s.record, producer)
