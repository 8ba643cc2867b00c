"""Streams, shards, retention and tags, through boto3."""

import time
from datetime import UTC, datetime, timedelta

from shards import bounds, ids, listed, merge, open_shards, refused, split


def test_a_stream_is_made_described_and_deleted(kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=3, Tags={"fleet": "north"})
    kinesis.get_waiter("stream_exists").wait(StreamName=name)
    with refused("ResourceInUseException"):
        kinesis.create_stream(StreamName=name, ShardCount=1)

    summary = kinesis.describe_stream_summary(StreamName=name)["StreamDescriptionSummary"]
    arn = summary["StreamARN"]
    assert arn == f"arn:aws:kinesis:eu-west-1:000000000000:stream/{name}"
    assert (summary["OpenShardCount"], summary["RetentionPeriodHours"]) == (3, 24)
    assert summary["StreamModeDetails"] == {"StreamMode": "PROVISIONED"}
    assert abs(summary["StreamCreationTimestamp"] - datetime.now(UTC)) < timedelta(minutes=5)
    assert kinesis.list_tags_for_stream(StreamARN=arn)["Tags"] == [{"Key": "fleet", "Value": "north"}]

    pages = kinesis.get_paginator("describe_stream").paginate(StreamARN=arn, PaginationConfig={"PageSize": 2})
    pages = [page["StreamDescription"]["Shards"] for page in pages]
    assert [len(page) for page in pages] == [2, 1]
    edges = [edge for page in pages for shard in page for edge in bounds(shard)]
    assert (edges[0], edges[1] + 1, edges[3] + 1, edges[5]) == (0, edges[2], edges[4], 2**128 - 1)

    kinesis.delete_stream(StreamARN=arn)
    kinesis.get_waiter("stream_not_exists").wait(StreamName=name)


def test_an_on_demand_stream_autoscales(nodes, kinesis, name):
    kinesis.create_stream(StreamName=name, StreamModeDetails={"StreamMode": "ON_DEMAND"})
    summary = kinesis.describe_stream_summary(StreamName=name)["StreamDescriptionSummary"]
    assert (summary["StreamModeDetails"]["StreamMode"], summary["OpenShardCount"]) == ("ON_DEMAND", 4)
    with refused("ValidationException"):
        kinesis.update_shard_count(StreamName=name, TargetShardCount=2, ScalingType="UNIFORM_SCALING")


def test_streams_are_listed_in_pages(kinesis, name):
    mine = [f"zz-{name}-{n}" for n in range(3)]
    for each in mine:
        kinesis.create_stream(StreamName=each, ShardCount=1)
    pages = list(kinesis.get_paginator("list_streams").paginate(PaginationConfig={"PageSize": 2}))
    names = [each for page in pages for each in page["StreamNames"]]
    assert len(pages) > 1 and names == sorted(set(names)) and names[-3:] == mine
    rest = kinesis.list_streams(ExclusiveStartStreamName=mine[0], Limit=1)
    assert (rest["StreamSummaries"][0]["StreamName"], rest["HasMoreStreams"]) == (mine[1], True)


def test_shards_are_filtered_and_paged(kinesis, stream):
    left, right = open_shards(kinesis, stream)
    split(kinesis, stream, left)
    # A reshard is dated by the clocks in the nodes' reports, which take a moment to arrive.
    time.sleep(1.5)
    between, before_merge = datetime.now(UTC), open_shards(kinesis, stream)
    time.sleep(1.5)
    merge(kinesis, stream, *before_merge[1:])

    everything = listed(kinesis, stream)
    one, two, low, high, merged = ids(everything)
    assert [it.get("ParentShardId") for it in everything] == [None, None, one, one, high]
    assert everything[-1]["AdjacentParentShardId"] == two
    is_closed = ["EndingSequenceNumber" in it["SequenceNumberRange"] for it in everything]
    assert is_closed == [True, True, False, True, False]
    for shard_filter, expected in [
        (dict(Type="AT_LATEST"), [low, merged]),
        (dict(Type="AT_TRIM_HORIZON"), [one, two]),
        (dict(Type="FROM_TRIM_HORIZON"), [one, two, low, high, merged]),
        (dict(Type="AFTER_SHARD_ID", ShardId=low), [high, merged]),
        (dict(Type="AT_TIMESTAMP", Timestamp=between), [two, low, high]),
        (dict(Type="AT_TIMESTAMP", Timestamp=between - timedelta(days=1)), [one, two]),
        (dict(Type="FROM_TIMESTAMP", Timestamp=between), [two, low, high, merged]),
    ]:
        assert ids(listed(kinesis, stream, **shard_filter)) == expected, shard_filter

    first = kinesis.list_shards(StreamName=stream, ShardFilter={"Type": "AT_LATEST"}, MaxResults=1)
    second = kinesis.list_shards(NextToken=first["NextToken"])
    assert ids(first["Shards"] + second["Shards"]) == [low, merged] and "NextToken" not in second
    assert ids(kinesis.list_shards(StreamName=stream, ExclusiveStartShardId=high)["Shards"]) == [merged]


def test_the_shard_count_goes_up_and_down_in_equal_shares(kinesis, stream):
    before = 2
    for target in [7, 3, 3, 1]:
        done = kinesis.update_shard_count(
            StreamName=stream, TargetShardCount=target, ScalingType="UNIFORM_SCALING"
        )
        assert (done["CurrentShardCount"], done["TargetShardCount"]) == (before, target)
        firsts = [bounds(shard)[0] for shard in open_shards(kinesis, stream)]
        assert firsts == [(2**64 * n // target) << 64 for n in range(target)]
        before = target


def test_retention_goes_only_the_way_that_was_asked(nodes, kinesis, stream):
    kinesis.increase_stream_retention_period(StreamName=stream, RetentionPeriodHours=72)
    kinesis.decrease_stream_retention_period(StreamName=stream, RetentionPeriodHours=48)
    for change, hours in [("increase", 47), ("decrease", 49), ("decrease", 23), ("increase", 8761)]:
        with refused("InvalidArgumentException"):
            getattr(kinesis, f"{change}_stream_retention_period")(
                StreamName=stream, RetentionPeriodHours=hours
            )
    assert kinesis.describe_stream(StreamName=stream)["StreamDescription"]["RetentionPeriodHours"] == 48

    nodes.tidelog("stream", "create", f"{stream}-for-ever", "--partitions", 1)
    with refused("InvalidArgumentException"):
        kinesis.increase_stream_retention_period(StreamName=f"{stream}-for-ever", RetentionPeriodHours=8760)


def test_tags_are_added_listed_and_removed(kinesis, stream):
    arn = kinesis.describe_stream(StreamName=stream)["StreamDescription"]["StreamARN"]
    kinesis.add_tags_to_stream(StreamName=stream, Tags={"a": "1", "b": "2", "c": "3"})
    kinesis.tag_resource(ResourceARN=arn, Tags={"b": "two", "d": "4"})
    page = kinesis.list_tags_for_stream(StreamName=stream, ExclusiveStartTagKey="a", Limit=1)
    assert (page["Tags"], page["HasMoreTags"]) == ([{"Key": "b", "Value": "two"}], True)
    kinesis.remove_tags_from_stream(StreamName=stream, TagKeys=["a", "absent"])
    kinesis.untag_resource(ResourceARN=arn, TagKeys=["c"])
    assert [tag["Key"] for tag in kinesis.list_tags_for_resource(ResourceARN=arn)["Tags"]] == ["b", "d"]
    with refused("InvalidArgumentException"):
        kinesis.add_tags_to_stream(StreamName=stream, Tags={str(n): "" for n in range(49)})
