"""Writing and reading, through boto3, the AWS CLI and CBOR."""

import base64
import hashlib
import itertools
import json
import os
import subprocess
import threading
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import cbor2
import pytest
from botocore.exceptions import ClientError
from nodes import Nodes
from shards import Consumer, bounds, ids, iterator, merge, open_shards, refused, split

from cluster import wait_until


def data(answer):
    return [record["Data"] for record in answer["Records"]]


def test_keys_fall_where_md5_says_unless_a_hash_is_given(kinesis, stream):
    shards = {shard["ShardId"]: bounds(shard) for shard in open_shards(kinesis, stream)}
    keys = [f"van-{n}" for n in range(50)] + ["ü" * 256]
    answer = kinesis.put_records(StreamName=stream, Records=[{"PartitionKey": k, "Data": b""} for k in keys])
    assert answer["FailedRecordCount"] == 0
    for key, placed in zip(keys, answer["Records"], strict=True):
        first, last = shards[placed["ShardId"]]
        assert first <= int(hashlib.md5(key.encode()).hexdigest(), 16) <= last
    for shard, edges in shards.items():
        for edge in edges:
            placed = kinesis.put_record(
                StreamName=stream, PartitionKey="k", Data=b"", ExplicitHashKey=str(edge)
            )
            assert placed["ShardId"] == shard


def test_shards_have_the_numbers_and_edges_that_kinesis_would_give_them(kinesis, stream):
    def shard_at(key):
        return kinesis.put_record(StreamName=six, PartitionKey="k", Data=b"", ExplicitHashKey=str(key))[
            "ShardId"
        ]

    six, edges = f"{stream}-six", [n * (2**128 // 6) for n in range(6)] + [2**128]
    kinesis.create_stream(StreamName=six, ShardCount=6)
    assert ids(open_shards(kinesis, six)) == [f"shardId-{n:012}" for n in range(6)]
    assert shard_at(0) == "shardId-000000000000"
    edges.insert(1, edges[1] // 2 + 12345)
    kinesis.split_shard(StreamName=six, ShardToSplit="shardId-000000000000", NewStartingHashKey=str(edges[1]))
    for shard, (first, end) in zip(open_shards(kinesis, six), itertools.pairwise(edges), strict=True):
        assert bounds(shard) == (first, end - 1)
        assert shard_at(first) == shard_at(end - 1) == shard["ShardId"]


def test_a_stream_that_does_not_hash_with_md5_takes_no_explicit_hash(nodes, kinesis, name):
    """The KPL sends some of a key's records with the key's MD5, and some with no hash."""
    plain = {"PartitionKey": "van-7", "Data": b""}
    records = [plain, {**plain, "ExplicitHashKey": str(int(hashlib.md5(b"van-7").hexdigest(), 16))}]
    nodes.tidelog("stream", "create", name, "--partitions", 4)
    with pytest.raises(ClientError, match="InvalidArgumentException.*--hash md5"):
        kinesis.put_records(StreamName=name, Records=records)
    assert Consumer(kinesis, name).drain() == []

    kinesis.delete_stream(StreamName=name)
    nodes.tidelog("stream", "create", name, "--partitions", 4, "--hash", "md5")
    assert len(set(ids(kinesis.put_records(StreamName=name, Records=records)["Records"]))) == 1


def test_each_kind_of_iterator_starts_where_it_says(kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=1)
    [shard] = open_shards(kinesis, name)

    def put(value):
        time.sleep(0.01)
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=value)

    def at(kind, **options):
        return iterator(kinesis, name, shard["ShardId"], kind, **options)

    def read(place, **options):
        return kinesis.get_records(ShardIterator=place, **options)

    for value in [b"0", b"1", b"2", b"3"]:
        put(value)
    latest, future = at("LATEST"), at("AT_TIMESTAMP", Timestamp=datetime.now(UTC) + timedelta(hours=1))
    assert data(read(latest)) == []
    put(b"4")

    everything = read(at("TRIM_HORIZON"))
    assert (data(everything), everything["MillisBehindLatest"]) == ([b"0", b"1", b"2", b"3", b"4"], 0)
    third, first = everything["Records"][2], shard["SequenceNumberRange"]["StartingSequenceNumber"]
    for place, begins_with in [
        (latest, [b"4"]),
        (future, []),
        (at("AT_SEQUENCE_NUMBER", StartingSequenceNumber=third["SequenceNumber"]), [b"2"]),
        (at("AFTER_SEQUENCE_NUMBER", StartingSequenceNumber=third["SequenceNumber"]), [b"3"]),
        (at("AFTER_SEQUENCE_NUMBER", StartingSequenceNumber=first), [b"0"]),
        (at("AT_TIMESTAMP", Timestamp=third["ApproximateArrivalTimestamp"]), [b"2"]),
        (at("AT_TIMESTAMP", Timestamp=datetime(2000, 1, 1, tzinfo=UTC)), [b"0"]),
    ]:
        assert data(read(place, Limit=1)) == begins_with

    part = read(at("TRIM_HORIZON"), Limit=2)
    assert len(part["Records"]) == 2 and part["MillisBehindLatest"] >= 30
    assert data(read(part["NextShardIterator"])) == [b"2", b"3", b"4"]


def test_the_largest_records_go_through(kinesis, stream):
    values = [os.urandom(2**20) for _ in range(4)]
    kinesis.put_records(StreamName=stream, Records=[{"PartitionKey": "k", "Data": value} for value in values])
    assert [record["Data"] for record in Consumer(kinesis, stream).drain()] == values


def test_native_and_kinesis_clients_share_streams(nodes, kinesis, stream):
    nodes.tidelog("stream", "create", f"{stream}-native", "--partitions", 4)
    for name in [stream, f"{stream}-native"]:
        nodes.produce(name, [("van-7", "one")])
        kinesis.put_record(StreamName=name, PartitionKey="van-7", Data=b"two")
        nodes.produce(name, [("van-7", "three")])
        assert [it["Data"] for it in Consumer(kinesis, name).drain()] == [b"one", b"two", b"three"]
        lines = nodes.json("consume", name, "--until-end")
        assert [line["value"] for line in lines if "value" in line] == ["one", "two", "three"]


def test_a_stream_that_is_made_again_is_another(kinesis, stream):
    shard = kinesis.put_record(StreamName=stream, PartitionKey="k", Data=b"old")["ShardId"]
    place = iterator(kinesis, stream, shard)
    kinesis.delete_stream(StreamName=stream)
    with refused("ResourceNotFoundException"):
        wait_until(lambda: not kinesis.get_records(ShardIterator=place), "every node has heard")
    kinesis.create_stream(StreamName=stream, ShardCount=1)
    kinesis.put_record(StreamName=stream, PartitionKey="k", Data=b"new")
    assert [record["Data"] for record in Consumer(kinesis, stream).drain()] == [b"new"]
    with refused("ExpiredIteratorException"):
        kinesis.get_records(ShardIterator=place)
    kinesis.delete_stream(StreamName=stream)
    with refused("ResourceNotFoundException"):
        kinesis.put_records(StreamName=stream, Records=[{"PartitionKey": "k", "Data": b""}])


def test_a_whole_request_goes_to_the_stream_that_has_the_name_now(kinesis, name):
    records = [{"PartitionKey": f"van-{n % 10}", "Data": str(n)} for n in range(500)]
    for _ in range(8):
        kinesis.create_stream(StreamName=name, ShardCount=1)
        assert kinesis.put_records(StreamName=name, Records=records)["FailedRecordCount"] == 0
        assert [int(it["Data"]) for it in Consumer(kinesis, name).drain()] == list(range(500))
        kinesis.delete_stream(StreamName=name)


def test_each_key_stays_in_order_through_splits_merges_and_a_death(tmp_path):
    keys, stop = [f"van-{n}" for n in range(40)], threading.Event()
    saved = defaultdict(list)

    def write(kinesis):
        while not stop.is_set():
            records = [
                {"PartitionKey": key, "Data": str(len(saved[key]) + n)} for n in range(2) for key in keys
            ]
            answer = kinesis.put_records(StreamName="s", Records=records)
            assert answer["FailedRecordCount"] == 0, answer
            for record, placed in zip(records, answer["Records"], strict=True):
                saved[record["PartitionKey"]].append(placed)
            time.sleep(0.02)

    def read(consumer):
        while not stop.is_set():
            consumer.poll()

    def let_records_flow():
        before = len(saved[keys[-1]])
        wait_until(lambda: writer.done() or len(saved[keys[-1]]) > before + 4, "more is written")

    with Nodes(tmp_path) as nodes, ThreadPoolExecutor() as threads:
        kinesis = nodes.kinesis(0)
        kinesis.create_stream(StreamName="s", ShardCount=3)
        consumer = Consumer(nodes.kinesis(1), "s")
        writer, reader = threads.submit(write, nodes.kinesis(0)), threads.submit(read, consumer)
        try:
            for step in ["split", "split", "merge", "kill", "split", "merge", "merge"]:
                let_records_flow()
                shards = open_shards(kinesis, "s")
                if step == "kill":
                    nodes.kill(2)
                elif step == "split":
                    split(kinesis, "s", shards[-1])
                else:
                    merge(kinesis, "s", shards[1], shards[2])
            let_records_flow()
        finally:
            stop.set()
        writer.result(), reader.result()
        live, afterwards = consumer.drain(), Consumer(kinesis, "s").drain()

    assert len(consumer.finished) == 9
    for records in [live, afterwards]:
        for key in keys:
            mine = [record for record in records if record["PartitionKey"] == key]
            assert [int(record["Data"]) for record in mine] == list(range(len(saved[key])))
            assert ids(mine) == ids(saved[key])
            numbers = [int(record["SequenceNumber"]) for record in mine]
            told = [int(placed["SequenceNumber"]) for placed in saved[key]]
            assert numbers == sorted(set(numbers)) and told == sorted(told)
            # A write whose ack was lost is told a gap above its record, which the 22nd digit marks.
            assert all(a == b if str(b)[21] == "1" else a < b for a, b in zip(numbers, told, strict=True))


def test_the_aws_cli_writes_and_reads_through_a_split_and_a_merge(secured, name):
    key, secret = secured.admin
    environment = dict(os.environ, AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret)
    environment.update(AWS_ENDPOINT_URL=secured.url(), AWS_CA_BUNDLE=secured.authority)

    def aws(command):
        argv = ["aws", "--region", "us-east-1", "kinesis", *command.split()]
        done = subprocess.run(argv, env=environment, stdout=subprocess.PIPE, check=True, timeout=120)
        return json.loads(done.stdout or "null")

    def put(value):
        return aws(f"put-record --stream-name {name} --partition-key van-7 --data {value}")["ShardId"]

    aws(f"create-stream --stream-name {name} --shard-count 1")
    path = [put("one")]
    aws(f"split-shard --stream-name {name} --shard-to-split {path[0]} --new-starting-hash-key {2**127}")
    path.append(put("two"))
    _, left, right = ids(aws(f"list-shards --stream-name {name} --page-size 2")["Shards"])
    aws(f"merge-shards --stream-name {name} --shard-to-merge {left} --adjacent-shard-to-merge {right}")
    path.append(put("three"))

    for shard, value, child in zip(path, [b"one", b"two", b"three"], [*path[1:], None], strict=True):
        place = aws(
            f"get-shard-iterator --stream-name {name} --shard-id {shard} --shard-iterator-type TRIM_HORIZON"
        )
        answer = aws(f"get-records --shard-iterator {place['ShardIterator']}")
        assert [base64.b64decode(each) for each in data(answer)] == [value]
        assert child in ids(answer["ChildShards"]) if child else "NextShardIterator" in answer


def test_cbor_carries_raw_bytes_and_milliseconds(nodes, kinesis, stream):
    def call(operation, **fields):
        headers = {
            "Content-Type": "application/x-amz-cbor-1.1",
            "X-Amz-Target": f"Kinesis_20131202.{operation}",
        }
        request = urllib.request.Request(nodes.url(), cbor2.dumps(dict(StreamName=stream, **fields)), headers)
        with urllib.request.urlopen(request) as response:
            assert response.headers["Content-Type"] == headers["Content-Type"]
            return response.read()

    value = os.urandom(10_000)
    shard = cbor2.loads(call("PutRecord", PartitionKey="k", Data=value))["ShardId"]
    [record] = Consumer(kinesis, stream).drain()
    assert record["Data"] == value

    # A standard decoder would take the time for seconds, so the answer is searched instead.
    saved_at = cbor2.CBORTag(1, round(record["ApproximateArrivalTimestamp"].timestamp() * 1000))
    place = call("GetShardIterator", ShardId=shard, ShardIteratorType="AT_TIMESTAMP", Timestamp=saved_at)
    answer = call("GetRecords", **cbor2.loads(place))
    assert cbor2.dumps("Data") + cbor2.dumps(value) in answer
    assert cbor2.dumps("ApproximateArrivalTimestamp") + cbor2.dumps(saved_at) in answer


def test_a_consumer_gets_no_resend_and_no_stray(nodes, kinesis, stream):
    def send(unit, numbers):
        lines = (json.dumps({"key": "van", "value": f"{unit}{n}", "key_seq": n}) + "\n" for n in numbers)
        nodes.tidelog("produce", stream, input="".join(lines))

    for unit, numbers in [("old", [1, 2, 3]), ("old", [1, 2, 3]), ("new", [3, 4])]:
        send(unit, numbers)
    consumer = Consumer(kinesis, stream)
    while consumer.poll():
        pass
    assert [record["Data"] for record in consumer.records] == [b"old1", b"old2", b"old3", b"new4"]
