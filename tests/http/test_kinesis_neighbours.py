"""One caller's trouble, or another cluster's numbers, must not harm the rest."""

import hashlib

import pytest
from botocore.exceptions import ClientError, ReadTimeoutError
from nodes import Nodes
from shards import Consumer, as_one_call, iterator, open_shards, refused, split


def aggregate(keys):
    def field(tag, data):
        return bytes([tag, len(data)]) + data

    message = b"".join(field(0x0A, key.encode()) for key in keys)
    message += b"".join(field(0x1A, bytes([8, n]) + field(0x1A, b"reading")) for n in range(len(keys)))
    return {"PartitionKey": "a", "Data": b"\xf3\x89\x9a\xc2" + message + hashlib.md5(message).digest()}


def test_anyones_aggregate_is_unpacked(nodes, kinesis, stream):
    """Of a whole one, the KCL would drop the records whose MD5 is not in its shard."""
    nodes.tidelog("stream", "create", native := f"{stream}-native", "--partitions", 4)
    for name in (stream, native):
        kinesis.put_record(StreamName=name, **aggregate(["van-1", "van-2"]))
        assert sorted(it["PartitionKey"] for it in Consumer(kinesis, name).drain()) == ["van-1", "van-2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing else says that the caller is the KPL")
def test_known_issue_a_kpl_without_its_name_is_told_that_a_saved_record_missed_its_shard(kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=1)
    [expected] = open_shards(kinesis, name)
    split(kinesis, name, expected)
    answer = kinesis.put_record(StreamName=name, **aggregate(["van-1", "van-2"]))
    assert answer["ShardId"] == expected["ShardId"]


def test_a_request_that_is_sent_in_parts_is_stored_once_and_in_order(nodes, kinesis, name):
    def packed(number):
        values = (b"%07d" % (number * 2500 + n) for n in range(2500))
        message = b"\x0a\x01k" + b"".join(b"\x1a\x0b\x08\x00\x1a\x07" + it for it in values)
        return {"PartitionKey": "a", "Data": b"\xf3\x89\x9a\xc2" + message + hashlib.md5(message).digest()}

    def put(node):
        call = as_one_call(nodes.kinesis(node), name)
        answer = call.put_records(StreamName=name, Records=[packed(n) for n in range(12)])
        return [int(it["SequenceNumber"][1:21]) for it in answer["Records"]]

    kinesis.create_stream(StreamName=name, ShardCount=1)
    assert put(0) == put(0) == put(1) == list(range(0, 30_000, 2500))
    assert nodes.tidelog("consume", name, "--until-end").splitlines() == [f"k\t{n:07}" for n in range(30_000)]


def test_an_error_does_not_repeat_a_large_request(kinesis, stream):
    with pytest.raises(ClientError) as caught:
        kinesis.get_shard_iterator(StreamName=stream, ShardId="shardId-0", ShardIteratorType="x" * 200_000)
    assert len(caught.value.response["Error"]["Message"]) < 4000


def test_another_clusters_sequence_number_is_refused(tmp_path_factory):
    with Nodes(tmp_path_factory.mktemp("one")) as one, Nodes(tmp_path_factory.mktemp("other")) as other:
        for kinesis in (one.kinesis(), other.kinesis()):
            kinesis.create_stream(StreamName="s", ShardCount=1)
            last = kinesis.put_record(StreamName="s", PartitionKey="k", Data=b"")
        start = dict(kind="AFTER_SEQUENCE_NUMBER", StartingSequenceNumber=last["SequenceNumber"])
        with refused("InvalidArgumentException"):
            iterator(one.kinesis(), "s", last["ShardId"], **start)
        # As a build without marks gave it.
        start["StartingSequenceNumber"] = last["SequenceNumber"][:42]
        assert iterator(other.kinesis(), "s", last["ShardId"], **start)


def dead_stream(nodes):
    """Makes a stream whose only replica is then killed, and gives a node that is left."""
    nodes.tidelog("stream", "create", "dead", "--replicas", 1)
    [holder] = nodes.json("stream", "describe", "dead")[0]["partitions"][0]["replicas"]
    holder = [node["listen"] for node in nodes.nodes].index(holder)
    nodes.kinesis(left := (holder + 1) % 3).put_record(StreamName="dead", PartitionKey="k", Data=b"")
    nodes.kill(holder)
    return left


def outcome(kinesis, records):
    try:
        return kinesis.put_records(StreamName="dead", Records=records)["Records"][0].get("ErrorCode")
    except ClientError as error:
        return error.response["Error"]["Code"]
    except ReadTimeoutError:
        return "timed out"


def test_the_records_of_callers_that_have_hung_up_count_against_their_stream(tmp_path):
    with Nodes(tmp_path) as nodes:
        kinesis = nodes.kinesis(dead_stream(nodes), read_timeout=2.5)
        records = [{"PartitionKey": "k", "Data": b"x" * 1_000_000}] * 4
        assert any(outcome(kinesis, records) == "ProvisionedThroughputExceededException" for _ in range(8))
