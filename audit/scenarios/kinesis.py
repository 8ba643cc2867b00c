"""The promises that the Kinesis API says it keeps, asked in plain HTTP so that nothing is retried."""

import base64
import itertools
import random
import threading

from harness.kinesis import NOT_STORED, ask
from harness.resharder import open_partitions
from harness.stage import scenario

from .crashes import kills_and_pauses

STREAM, VANS = "aws", 4


@scenario()
def kinesis(s):
    assert "__type" not in ask(s.cluster.nodes[0], "CreateStream", StreamName=STREAM, ShardCount=2)
    stop, answers = threading.Event(), {f"van-{n}": [] for n in range(VANS)}
    threads = [s.record.background(_put, s, stop, van, answers[van]) for van in answers]
    threads.append(s.record.background(_roll, s, stop))
    kills_and_pauses(s)
    stop.set()
    for thread in threads:
        thread.join()
    s.record.add("kinesis", answers=answers)
    stored = _get_all(s)
    for van, told in answers.items():
        saved = [n for n, answer in enumerate(told) if "SequenceNumber" in answer]
        refused = {n for n, answer in enumerate(told) if NOT_STORED in answer.get("__type", "")}
        found = [n for key, n in stored if key == van]
        in_doubt = set(range(len(told))) - set(saved) - refused
        is_right = saved and [n for n in found if n not in in_doubt] == saved and len(set(found)) == len(found)
        s.expect("K1", is_right, "each saved request is read once, in order", (van, set(saved) ^ set(found)))


def _put(s, stop, van, answers):
    rng = random.Random(van)
    while not stop.wait(0.02):
        data = base64.b64encode(str(len(answers)).encode()).decode()
        answers.append(ask(rng.choice(s.cluster.nodes), "PutRecord", StreamName=STREAM, PartitionKey=van, Data=data))


def _roll(s, stop):
    for turn in itertools.count():
        if stop.wait(1):
            return
        if partitions := open_partitions(s.cli, STREAM):
            s.cli.call("partition", "roll", STREAM, partitions[turn % len(partitions)]["id"], "--timeout", 4)


def _get_all(s):
    """A parent has a lower id than its children."""
    node, stored = s.cluster.nodes[0], []
    for shard in sorted(ask(node, "ListShards", StreamName=STREAM)["Shards"], key=lambda each: each["ShardId"]):
        start = {"StreamName": STREAM, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON"}
        iterator = ask(node, "GetShardIterator", **start)["ShardIterator"]
        while iterator:
            page = ask(node, "GetRecords", ShardIterator=iterator)
            stored += [(each["PartitionKey"], int(base64.b64decode(each["Data"]))) for each in page["Records"]]
            iterator = page["MillisBehindLatest"] and page.get("NextShardIterator")
    return stored
