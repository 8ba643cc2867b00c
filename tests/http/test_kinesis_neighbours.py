"""One caller's trouble, or another cluster's numbers, must not harm the rest."""

import hashlib

from botocore.exceptions import ClientError, ReadTimeoutError
from nodes import Nodes
from shards import Consumer, iterator, refused


def aggregate(keys):
    def field(tag, data):
        return bytes([tag, len(data)]) + data

    message = b"".join(field(0x0A, key.encode()) for key in keys)
    message += b"".join(field(0x1A, bytes([8, n]) + field(0x1A, b"reading")) for n in range(len(keys)))
    return {"PartitionKey": "a", "Data": b"\xf3\x89\x9a\xc2" + message + hashlib.md5(message).digest()}


def test_anyones_aggregate_is_unpacked_on_a_stream_that_does_not_hash_with_md5(nodes, kinesis, stream):
    nodes.tidelog("stream", "create", native := f"{stream}-native", "--partitions", 4)
    for name, keys in [(stream, ["a"]), (native, ["van-1", "van-2"])]:
        kinesis.put_record(StreamName=name, **aggregate(["van-1", "van-2"]))
        assert sorted(it["PartitionKey"] for it in Consumer(kinesis, name).drain()) == keys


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
