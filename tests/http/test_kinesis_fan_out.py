"""Stream consumers and SubscribeToShard. The KCL's use of them is tested in tests/kinesis-clients."""

import contextlib
import json
import re
import socket
import sys
import time
from pathlib import Path

import pytest
from botocore.exceptions import EventStreamError
from shards import refused

FIRST = "shardId-000000000000"


@pytest.fixture
def arn(kinesis, name):
    """Of a stream with one shard."""
    kinesis.create_stream(StreamName=name, ShardCount=1)
    return kinesis.describe_stream_summary(StreamName=name)["StreamDescriptionSummary"]["StreamARN"]


def register(kinesis, arn, name):
    return kinesis.register_stream_consumer(StreamARN=arn, ConsumerName=name)["Consumer"]["ConsumerARN"]


def subscribe(kinesis, consumer, **position):
    answer = kinesis.subscribe_to_shard(ConsumerARN=consumer, ShardId=FIRST, StartingPosition=position)
    return (event["SubscribeToShardEvent"] for event in answer["EventStream"])


def data(event):
    return [record["Data"] for record in event["Records"]]


def test_consumers_are_the_same_at_every_node(nodes, kinesis, arn):
    one, two, other = register(kinesis, arn, "one"), register(kinesis, arn, "two"), nodes.kinesis(1)
    with refused("ResourceInUseException"):
        register(other, arn, "one")
    described = other.describe_stream_consumer(StreamARN=arn, ConsumerName="one")["ConsumerDescription"]
    assert (described["ConsumerARN"], described["ConsumerStatus"], described["StreamARN"]) == (
        one,
        "ACTIVE",
        arn,
    )
    pages = other.get_paginator("list_stream_consumers").paginate(
        StreamARN=arn, PaginationConfig={"PageSize": 1}
    )
    assert [[it["ConsumerARN"] for it in page["Consumers"]] for page in pages] == [[one], [two]]

    other.deregister_stream_consumer(ConsumerARN=one)
    assert kinesis.describe_stream_summary(StreamARN=arn)["StreamDescriptionSummary"]["ConsumerCount"] == 1
    with refused("ResourceNotFoundException"):
        kinesis.describe_stream_consumer(ConsumerARN=one)
    with refused("ResourceNotFoundException"):
        subscribe(kinesis, two + "0", Type="LATEST")
    with refused("LimitExceededException"):
        for n in range(50):
            register(kinesis, arn, f"more-{n}")


def test_a_subscription_follows_its_shard_to_the_end(nodes, kinesis, name, arn):
    def put(value):
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=value)

    consumer = register(kinesis, arn, "app")
    put(b"old")
    events = subscribe(kinesis, consumer, Type="TRIM_HORIZON")
    assert data(next(events)) == [b"old"]
    idle = next(events)
    assert (data(idle), idle["MillisBehindLatest"]) == ([], 0)
    put(b"new")
    assert next(filter(None, map(data, events))) == [b"new"]
    again = subscribe(
        kinesis, consumer, Type="AFTER_SEQUENCE_NUMBER", SequenceNumber=idle["ContinuationSequenceNumber"]
    )
    assert data(next(again)) == [b"new"]

    nodes.reshard("roll", name, nodes.json("stream", "describe", name)[0]["partitions"][0]["id"])
    *_, last = events
    assert "ContinuationSequenceNumber" not in last
    # The KCL insists that an only child has two parents.
    assert [child["ParentShards"] for child in last["ChildShards"]] == [[FIRST, FIRST]]


def test_a_continued_subscription_keeps_a_time_that_is_yet_to_come(kinesis, name, arn):
    consumer = register(kinesis, arn, "app")
    event = next(subscribe(kinesis, consumer, Type="AT_TIMESTAMP", Timestamp=time.time() + 3600))
    kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"too early")
    position = dict(Type="AFTER_SEQUENCE_NUMBER", SequenceNumber=event["ContinuationSequenceNumber"])
    assert data(next(subscribe(kinesis, consumer, **position))) == []


def test_a_continued_subscription_keeps_a_time_that_has_come_before_it_has_caught_up(kinesis, name, arn):
    consumer, start = register(kinesis, arn, "app"), time.time() + 5
    event = next(subscribe(kinesis, consumer, Type="AT_TIMESTAMP", Timestamp=start))
    for _ in range(3):
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=bytes(200_000))
    time.sleep(max(0, start + 0.1 - time.time()))
    for _ in range(3):
        position = dict(Type="AFTER_SEQUENCE_NUMBER", SequenceNumber=event["ContinuationSequenceNumber"])
        event = next(subscribe(kinesis, consumer, **position))
        assert all(it["ApproximateArrivalTimestamp"].timestamp() > start - 0.01 for it in event["Records"])


def test_a_subscription_says_when_its_stream_is_deleted(kinesis, name, arn):
    events = subscribe(kinesis, register(kinesis, arn, "app"), Type="LATEST")
    kinesis.delete_stream(StreamName=name, EnforceConsumerDeletion=True)
    with pytest.raises(EventStreamError, match="ResourceNotFoundException"):
        list(events)


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_subscribers_that_never_read_large_records_take_little_memory(nodes, kinesis, name, arn):
    for _ in range(8):
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=bytes(2**20))
    wanted = {"ConsumerARN": register(kinesis, arn, "app"), "ShardId": FIRST}
    body = json.dumps({**wanted, "StartingPosition": {"Type": "TRIM_HORIZON"}})
    headers = "Content-Type: application/x-amz-json-1.1\r\nX-Amz-Target: Kinesis_20131202.SubscribeToShard"
    request = f"POST / HTTP/1.1\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    node = nodes.nodes[2]
    with contextlib.ExitStack() as subscribers:
        for _ in range(300):
            subscribers.enter_context(socket.create_connection(tuple(node["http"].split(":")))).sendall(
                request
            )
        time.sleep(4)
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])
    assert peak_kib < 300 << 10
