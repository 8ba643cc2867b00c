"""What any Kinesis program does with shards."""

import contextlib
from collections.abc import Callable

import pytest
from botocore.exceptions import ClientError

from cluster import wait_until


@contextlib.contextmanager
def refused(code):
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code, caught.value
    assert caught.value.response["Error"]["Message"]


def as_one_call(kinesis, invocation):
    def name(request, **_):
        request.headers["amz-sdk-invocation-id"] = invocation

    kinesis.meta.events.register("before-send.kinesis", name)
    return kinesis


def bounds(shard):
    keys = shard["HashKeyRange"]
    return int(keys["StartingHashKey"]), int(keys["EndingHashKey"])


def listed(kinesis, stream, **shard_filter):
    options = {"ShardFilter": shard_filter} if shard_filter else {}
    pages = kinesis.get_paginator("list_shards").paginate(StreamName=stream, **options)
    return [shard for page in pages for shard in page["Shards"]]


def open_shards(kinesis, stream):
    return sorted(listed(kinesis, stream, Type="AT_LATEST"), key=bounds)


def ids(shards):
    return [shard["ShardId"] for shard in shards]


def insist(reshard: Callable[..., object], **request: str) -> None:
    """A reshard is rolled back if the machine holds a node up for long. An SDK would retry that."""

    def is_done() -> bool:
        try:
            reshard(**request)
        except ClientError as error:
            if "it was rolled back" in str(error):
                return False
            raise
        return True

    wait_until(is_done, "it is not rolled back")


def split(kinesis, stream, shard):
    middle = (sum(bounds(shard)) + 1) // 2
    insist(
        kinesis.split_shard, StreamName=stream, ShardToSplit=shard["ShardId"], NewStartingHashKey=str(middle)
    )


def merge(kinesis, stream, one, other):
    shards = dict(ShardToMerge=one["ShardId"], AdjacentShardToMerge=other["ShardId"])
    insist(kinesis.merge_shards, StreamName=stream, **shards)


def iterator(kinesis, stream, shard_id, kind="TRIM_HORIZON", **options):
    answer = kinesis.get_shard_iterator(
        StreamName=stream, ShardId=shard_id, ShardIteratorType=kind, **options
    )
    return answer["ShardIterator"]


class Consumer:
    """Reads a stream from its first shards, and finds the rest by ChildShards, as the KCL does."""

    def __init__(self, kinesis, stream):
        self.kinesis, self.stream, self.finished, self.records = kinesis, stream, set(), []
        first = ids(listed(kinesis, stream, Type="AT_TRIM_HORIZON"))
        self.iterators = {shard: iterator(kinesis, stream, shard) for shard in first}

    def poll(self):
        """Ask each shard once, and say whether there may be more."""
        has_more = False
        for shard, place in list(self.iterators.items()):
            answer = self.kinesis.get_records(ShardIterator=place, Limit=100)
            self.records += [{**record, "ShardId": shard} for record in answer["Records"]]
            has_more |= answer["MillisBehindLatest"] > 0 or "ChildShards" in answer
            if "NextShardIterator" in answer:
                self.iterators[shard] = answer["NextShardIterator"]
                continue
            del self.iterators[shard]
            self.finished.add(shard)
            for child in answer["ChildShards"]:
                if self.finished.issuperset(child["ParentShards"]):
                    self.iterators[child["ShardId"]] = iterator(self.kinesis, self.stream, child["ShardId"])
        return has_more

    def drain(self):
        while self.poll():
            pass
        return self.records
