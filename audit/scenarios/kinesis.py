"""The promises that the Kinesis API says it keeps, asked in plain HTTP so that nothing is retried."""

import base64
import itertools
import random
import threading
import time
import uuid
from collections import Counter

from harness.kinesis import NOT_STORED, ShardReader, ask
from harness.record import within
from harness.resharder import Resharder, open_partitions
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
    return [(each["PartitionKey"], int(base64.b64decode(each["Data"]))) for _, each in shards_and_records(s, STREAM)]


def shards_and_records(s, stream):
    """A parent has a lower id than its children."""
    node, stored = s.cluster.nodes[0], []
    for shard in sorted(ask(node, "ListShards", StreamName=stream)["Shards"], key=lambda each: each["ShardId"]):
        start = {"StreamName": stream, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON"}
        iterator = ask(node, "GetShardIterator", **start)["ShardIterator"]
        while iterator:
            page = ask(node, "GetRecords", ShardIterator=iterator)
            stored += [(shard["ShardId"], each) for each in page["Records"]]
            iterator = page["MillisBehindLatest"] and page.get("NextShardIterator")
    return stored


@scenario()
def kinesis_reshards(s):
    """A stream is made and resharded through the Kinesis API alone. A change that was answered shows at once."""
    nodes, name = s.cluster.nodes, {"StreamName": "shards"}
    assert "__type" not in ask(nodes[0], "CreateStream", ShardCount=2, **name)
    got, saved, changes = [], [], 0
    reader = ShardReader(s, "shards", lambda key, value, _: got.append((key, int(value))), subscribes=False)

    def ask_any(operation, **request):
        return ask(s.random.choice(nodes), operation, 2, **name, **request)

    def open_shards():
        shards = ask_any("ListShards", ShardFilter={"Type": "AT_LATEST"}).get("Shards", [])
        return sorted(shards, key=lambda shard: int(shard["HashKeyRange"]["StartingHashKey"]))

    faults, numbers = s.record.background(kills_and_pauses, s), itertools.count()
    while faults.is_alive():
        batch = [(f"van-{n % 10}", n) for n in itertools.islice(numbers, 30)]
        records = [{"PartitionKey": key, "Data": base64.b64encode(b"%d" % n).decode()} for key, n in batch]
        answers = ask_any("PutRecords", Records=records).get("Records", [])
        saved += [each for each, answer in zip(batch, answers) if "SequenceNumber" in answer]
        if shards := open_shards():
            parents, answer = _reshard(s.random, shards, ask_any)
            if "__type" not in answer:
                changes += 1
                left = parents & {shard["ShardId"] for shard in open_shards()}
                s.expect("K3", not left, "a change is complete when it is answered", left)
        time.sleep(0.1)
    within(60, lambda: set(saved) <= set(got))
    reader.stop()
    is_right = changes > 0 and len(set(got)) == len(got)
    is_right &= sorted(filter(set(saved).__contains__, got), key=_key) == sorted(saved, key=_key)
    s.expect("K1", is_right, "each saved record is read once, in its key's order", (changes, len(saved), len(got)))


def _key(record):
    return record[0]


def _reshard(rng, shards, ask_any):
    place = rng.randrange(len(shards))
    one, other = shards[place], shards[place - 1 if place else 1 % len(shards)]
    if len(shards) > rng.randrange(2, 6):
        answer = ask_any("MergeShards", ShardToMerge=one["ShardId"], AdjacentShardToMerge=other["ShardId"])
        return {one["ShardId"], other["ShardId"]}, answer
    middle = sum(map(int, one["HashKeyRange"].values())) // 2
    return {one["ShardId"]}, ask_any("SplitShard", ShardToSplit=one["ShardId"], NewStartingHashKey=str(middle))


def put_as_an_sdk(s, key, count, stop, sent, stream="retried", acks=None):
    """It retries a call under one id, at any node, and often gives up on an answer too soon. Its values count up."""
    rng = random.Random(f"{key} {s.random.random()}")
    while not stop.wait(0.02):
        values = [str(len(sent) + n) for n in range(count)]
        records = [{"PartitionKey": key, "Data": base64.b64encode(value.encode()).decode()} for value in values]
        operation, request = ("PutRecord", records[0]) if count == 1 else ("PutRecords", {"Records": records})
        call = str(uuid.uuid4())
        for attempt in itertools.count(1):
            headers = {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={attempt}"}
            node, patience_s = (rng.choice(s.cluster.nodes), rng.choice([0.002, 0.02, 2, 2]))
            answer = ask(node, operation, patience_s, headers, StreamName=stream, **request)
            if "__type" not in answer and not answer.get("FailedRecordCount"):
                break
            time.sleep(0.02)
        sent += values
        if acks is not None:
            acks |= {(key, value): ack for value, ack in zip(values, answer.get("Records", [answer]))}


@scenario(is_long=True)
def kinesis_sdk_retries(s):
    """While the stream reshards, and nodes are killed and paused."""
    assert s.cli.call("stream", "create", "retried", "--partitions", 2).code == 0
    resharder, stop = (Resharder(s.cli, s.random.random(), range(2, 6), "retried"), threading.Event())
    sent = {f"van-{n}": [] for n in range(8)}
    threads = [s.record.background(put_as_an_sdk, s, key, 1 + n % 2 * 3, stop, sent[key]) for n, key in enumerate(sent)]
    kills_and_pauses(s)
    s.cluster.kill(*s.cluster.nodes)
    s.cluster.start(*s.cluster.nodes)
    time.sleep(5)
    stop.set()
    for thread in threads:
        thread.join()
    resharder.stop()
    stored = s.cli.call("consume", "retried", "--until-end", is_large=True).objects
    for key, values in sent.items():
        got = [each["value"] for each in stored if each.get("key") == key]
        saw = (
            key,
            len(got),
            len(values),
            [value for value, copies in Counter(got).items() if copies > 1][:5],
        )
        s.expect("K5", got == values, "a call that an SDK retries is stored once, in order", saw)


@scenario()
def kinesis_shard_counts(s):
    """`UpdateShardCount` while records flow and nodes die, and what `ListShards`' filters then show."""
    node, name = s.cluster.nodes[0], {"StreamName": "counted"}
    assert "__type" not in ask(node, "CreateStream", ShardCount=2, **name)
    stop, sent, got = threading.Event(), {f"van-{n}": [] for n in range(4)}, []
    reader = ShardReader(s, "counted", lambda key, value, _: got.append((key, value)), subscribes=False)
    threads = [s.record.background(put_as_an_sdk, s, key, 4, stop, sent[key], "counted") for key in sent]

    def listed(kind):
        shards = ask(node, "ListShards", ShardFilter={"Type": kind}, **name)["Shards"]
        ranges = sorted(
            tuple(int(each["HashKeyRange"][f"{end}HashKey"]) for end in ("Starting", "Ending")) for each in shards
        )
        is_tiled = [first for first, _ in ranges] + [2**128] == [0] + [last + 1 for _, last in ranges]
        return len(shards), is_tiled

    for count in (7, 3, 16, 1, 5):
        order = {"TargetShardCount": count, "ScalingType": "UNIFORM_SCALING", **name}
        cut_short = s.record.background(lambda order=order: ask(node, "UpdateShardCount", **order))
        time.sleep(s.random.uniform(0, 0.1))
        s.cluster.kill(victim := s.victim())
        s.cluster.start(victim)
        cut_short.join()
        assert within(30, lambda order=order: "__type" not in ask(node, "UpdateShardCount", **order)), order
        saw = (listed("AT_LATEST"), listed("AT_TRIM_HORIZON"))
        s.expect("K6", saw == ((count, True), (2, True)), "the count is reached, and both ends tile", (count, saw))
        s.cluster.await_healthy()
    stop.set()
    for thread in threads:
        thread.join()
    within(60, lambda: len(got) >= sum(map(len, sent.values())))
    reader.stop()
    is_right = sorted(got, key=_key) == [(key, value) for key in sent for value in sent[key]]
    s.expect("K1", is_right, "each saved record is read once, in its key's order", len(got))


@scenario(nodes=3, is_long=True)
def kinesis_throttled(s):
    """Large records pile up at the one node that is awake, until it refuses some for throughput."""
    assert s.cli.call("stream", "create", "piled").code == 0
    node, *sleepers = s.random.sample(s.cluster.nodes, 3)
    data, answers = base64.b64encode(bytes(500_000)).decode(), {}

    def put(key):
        answers[key] = ask(node, "PutRecord", 30, StreamName="piled", PartitionKey=key, Data=data)

    put("first")
    s.cluster.pause(*sleepers)
    threads = []
    for n in range(100):
        threads.append(s.record.background(put, f"van-{n}"))
        time.sleep(0.1)
    s.cluster.resume(*sleepers)
    for thread in threads:
        thread.join()
    s.cluster.await_healthy()
    lines = s.cli.call("consume", "piled", "--until-end", is_large=True).objects
    copies = Counter(each["key"] for each in lines if "key" in each)
    refused = [key for key, answer in answers.items() if NOT_STORED in answer.get("__type", "")]
    s.expect(
        "harness", refused, "some are refused for throughput", Counter(it.get("__type") for it in answers.values())
    )
    wrong = [key for key, it in answers.items() if not ("SequenceNumber" in it) <= copies[key] <= (key not in refused)]
    s.expect("K1", not wrong, "what is refused is not stored, and what is saved is stored once", wrong)
