"""Attempts that arrive after their call has ended, and nodes that answer from an old map."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from botocore.awsrequest import AWSPreparedRequest
from botocore.client import BaseClient
from botocore.exceptions import ClientError
from nodes import Nodes
from shards import as_one_call, ids, iterator, open_shards, refused, split

from cluster import wait_until


def test_a_late_attempt_at_a_deletion_leaves_the_next_stream_alone(nodes, kinesis, stream):
    as_one_call(nodes.kinesis(0), stream).delete_stream(StreamName=stream)
    as_one_call(nodes.kinesis(1), stream).delete_stream(StreamName=stream)
    kinesis.create_stream(StreamName=stream, ShardCount=1)
    as_one_call(nodes.kinesis(2), stream).delete_stream(StreamName=stream)
    assert open_shards(kinesis, stream)


def backdated(nodes: Nodes, seconds: int, attempts: int = 1) -> BaseClient:
    """A client whose requests were signed so long ago."""

    def backdate(request: AWSPreparedRequest, **_: object) -> None:
        request.headers["X-Amz-Date"] = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() - seconds))

    client = nodes.kinesis(retries={"total_max_attempts": attempts})
    client.meta.events.register("before-send.kinesis", backdate)
    return client


def test_changes_that_were_never_answered_undo_no_later_one(
    nodes: Nodes, kinesis: BaseClient, stream: str
) -> None:
    def summary() -> dict[str, Any]:
        return kinesis.describe_stream_summary(StreamName=stream)["StreamDescriptionSummary"]

    def held(operation: str, **request: object) -> Callable[[], object]:
        """Signs a call now. It is sent by calling what this gives."""
        client, date = nodes.kinesis(), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        client.meta.events.register(
            "before-send.kinesis", lambda request, **_: request.headers.update({"X-Amz-Date": date})
        )
        return lambda: getattr(client, operation)(**request)

    named, consumer = dict(StreamName=stream), dict(StreamARN=summary()["StreamARN"], ConsumerName="billing")
    rescale = named | dict(ScalingType="UNIFORM_SCALING")
    # Each later change is of another kind, and alone dates the stream after the held call's signature.
    for operation, request, later in [
        (
            "decrease_stream_retention_period",
            named | dict(RetentionPeriodHours=24),
            lambda: nodes.tidelog("stream", "configure", stream, "--retention", "72h"),
        ),
        ("deregister_stream_consumer", consumer, lambda: kinesis.register_stream_consumer(**consumer)),
        (
            "update_shard_count",
            rescale | dict(TargetShardCount=1),
            lambda: split(kinesis, stream, open_shards(kinesis, stream)[0]),
        ),
    ]:
        late, signed_at = held(operation, **request), time.time()
        wait_until(lambda at=signed_at: time.time() > int(at) + 1.1, "the signature's second is over")
        later()
        with refused("ServiceUnavailable"):
            late()
    assert [summary()[it] for it in ("RetentionPeriodHours", "ConsumerCount", "OpenShardCount")] == [72, 1, 3]


def test_each_of_the_calls_that_were_held_together_is_refused_and_a_slow_clocks_retry_is_not(
    nodes: Nodes, kinesis: BaseClient, stream: str
) -> None:
    kinesis.increase_stream_retention_period(StreamName=stream, RetentionPeriodHours=72)
    with refused("ServiceUnavailable"):
        backdated(nodes, 200).decrease_stream_retention_period(StreamName=stream, RetentionPeriodHours=24)
    with refused("ServiceUnavailable"):
        backdated(nodes, 200).delete_stream(StreamName=stream)
    backdated(nodes, 900, attempts=10).decrease_stream_retention_period(
        StreamName=stream, RetentionPeriodHours=48
    )
    summary = kinesis.describe_stream_summary(StreamName=stream)["StreamDescriptionSummary"]
    assert summary["RetentionPeriodHours"] == 48


def test_a_deletion_that_was_never_answered_leaves_the_next_stream_alone(
    nodes: Nodes, kinesis: BaseClient, stream: str
) -> None:
    for held_for in (9000, 6000, 3000):
        with refused("ServiceUnavailable"):
            backdated(nodes, held_for).delete_stream(StreamName=stream)
    assert open_shards(kinesis, stream)
    # A live client whose clock is slow.
    backdated(nodes, 1000, attempts=10).delete_stream(StreamName=stream)
    with refused("ResourceNotFoundException"):
        kinesis.describe_stream_summary(StreamName=stream)


def test_a_deletion_that_was_refused_is_not_made_by_a_late_attempt(nodes, kinesis, name):
    for node in (0, 1):
        with refused("ResourceNotFoundException"):
            as_one_call(nodes.kinesis(node), name).delete_stream(StreamName=name)
        if node == 0:
            kinesis.create_stream(StreamName=name, ShardCount=1)
    assert open_shards(kinesis, name)


def test_late_attempts_at_other_changes_undo_nothing(nodes, kinesis, name):
    def twice(operation, between, **request):
        getattr(as_one_call(nodes.kinesis(0), name), operation)(**request)
        between()
        getattr(as_one_call(nodes.kinesis(1), name), operation)(**request)

    def summary():
        return kinesis.describe_stream_summary(StreamName=name)["StreamDescriptionSummary"]

    def retain(hours):
        kinesis.increase_stream_retention_period(StreamName=name, RetentionPeriodHours=hours)

    twice("create_stream", lambda: kinesis.delete_stream(StreamName=name), StreamName=name, ShardCount=2)
    kinesis.create_stream(StreamName=name, ShardCount=1)
    retain(48)
    twice("decrease_stream_retention_period", lambda: retain(72), StreamName=name, RetentionPeriodHours=24)
    consumer = dict(StreamARN=summary()["StreamARN"], ConsumerName="billing")
    kinesis.register_stream_consumer(**consumer)
    twice("deregister_stream_consumer", lambda: kinesis.register_stream_consumer(**consumer), **consumer)
    [shard] = ids(open_shards(kinesis, name))
    twice("split_shard", summary, StreamName=name, ShardToSplit=shard, NewStartingHashKey="1" + "0" * 30)
    assert [summary()[it] for it in ("RetentionPeriodHours", "ConsumerCount", "OpenShardCount")] == [72, 1, 2]


def test_a_late_attempt_at_a_new_shard_count_leaves_a_later_one_alone(nodes, kinesis, stream):
    def rescale(client, count):
        client.update_shard_count(StreamName=stream, TargetShardCount=count, ScalingType="UNIFORM_SCALING")

    for late in (8, 3):
        rescale(as_one_call(nodes.kinesis(0), stream), late)
        rescale(kinesis, 3)
        split(kinesis, stream, open_shards(kinesis, stream)[0])
        rescale(as_one_call(nodes.kinesis(1), stream), late)
        assert len(open_shards(kinesis, stream)) == 4
        rescale(kinesis, 3)


def test_other_changes_that_were_refused_are_not_made_by_a_late_attempt(nodes, kinesis, name):
    first, second = (f"shardId-{n:012}" for n in range(2))

    def attempt_all(node, requests):
        for operation, request in requests.items():
            with pytest.raises(ClientError):
                getattr(as_one_call(nodes.kinesis(node), name), operation)(StreamName=name, **request)

    unknown = {
        "update_shard_count": dict(TargetShardCount=5, ScalingType="UNIFORM_SCALING"),
        "split_shard": dict(ShardToSplit=first, NewStartingHashKey="1" + "0" * 30),
        "merge_shards": dict(ShardToMerge=first, AdjacentShardToMerge=second),
        "add_tags_to_stream": dict(Tags={"fleet": "north"}),
    }
    decrease = {"decrease_stream_retention_period": dict(RetentionPeriodHours=48)}
    attempt_all(0, unknown)
    kinesis.create_stream(StreamName=name, ShardCount=2)
    attempt_all(0, decrease)
    kinesis.increase_stream_retention_period(StreamName=name, RetentionPeriodHours=168)
    attempt_all(1, decrease | unknown)
    summary = kinesis.describe_stream_summary(StreamName=name)["StreamDescriptionSummary"]
    assert (summary["RetentionPeriodHours"], ids(open_shards(kinesis, name))) == (168, [first, second])


@pytest.fixture
def left_behind(tmp_path):
    """The third node knows a stream of two shards that now has four. The others are paused."""
    with Nodes(tmp_path) as nodes:
        kinesis = nodes.kinesis(retries={"total_max_attempts": 5})
        kinesis.create_stream(StreamName="s", ShardCount=2)
        for shard in ids(open_shards(kinesis, "s")):
            iterator(nodes.kinesis(2), "s", shard)
        nodes.tidelog("node", "safe-to-stop", nodes.nodes[2]["listen"], "--wait", "60s")
        nodes.kill(2)
        kinesis.delete_stream(StreamName="s")
        kinesis.create_stream(StreamName="s", ShardCount=4)
        for shard in open_shards(kinesis, "s"):
            key = shard["HashKeyRange"]["StartingHashKey"]
            kinesis.put_record(StreamName="s", PartitionKey=shard["ShardId"], ExplicitHashKey=key, Data=b"")

        def signal_others(which):
            for node in nodes.nodes[:2]:
                os.kill(node["pid"], which)

        signal_others(signal.SIGSTOP)
        with subprocess.Popen(nodes.nodes[2]["argv"], stderr=subprocess.DEVNULL) as third:
            try:
                wait_until(lambda: nodes.is_listening(2), "it has started")
                time.sleep(2)
                yield nodes, lambda: signal_others(signal.SIGCONT)
            finally:
                third.kill(), signal_others(signal.SIGCONT)


def test_a_node_with_an_old_map_answers_for_the_stream_that_there_is(left_behind):
    nodes, wake = left_behind
    stale, shards = (
        nodes.kinesis(2, retries={"total_max_attempts": 5}),
        [f"shardId-{n:012}" for n in range(4)],
    )
    with ThreadPoolExecutor(8) as threads:
        places = [threads.submit(iterator, stale, "s", shard) for shard in shards]
        listed = threads.submit(open_shards, stale, "s")
        time.sleep(4)
        wake()
        assert ids(listed.result()) == shards
        read = [stale.get_records(ShardIterator=it.result())["Records"][0] for it in places]
        assert [it["PartitionKey"] for it in read] == shards


def test_a_node_with_an_old_map_confirms_no_reshard_that_it_has_not_made(left_behind):
    nodes, wake = left_behind
    with refused("ServiceUnavailable"):
        nodes.kinesis(2).list_streams()
    stale = nodes.kinesis(2, retries={"total_max_attempts": 5})
    with ThreadPoolExecutor() as threads:
        request = dict(StreamName="s", TargetShardCount=2, ScalingType="UNIFORM_SCALING")
        call = threads.submit(stale.update_shard_count, **request)
        time.sleep(4)
        wake()
        call.result()
    assert len(open_shards(stale, "s")) == 2


def test_a_shard_that_has_expired_leads_to_its_children(nodes, kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=1)
    last = kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"old")
    split(kinesis, name, open_shards(kinesis, name)[0])
    children = ids(open_shards(kinesis, name))
    nodes.tidelog("stream", "configure", name, "--retention", "1s")
    wait_until(lambda: ids(kinesis.list_shards(StreamName=name)["Shards"]) == children, "it has expired")

    def end():
        start = dict(kind="AFTER_SEQUENCE_NUMBER", StartingSequenceNumber=last["SequenceNumber"])
        return kinesis.get_records(ShardIterator=iterator(kinesis, name, last["ShardId"], **start))

    arn = kinesis.describe_stream_summary(StreamName=name)["StreamDescriptionSummary"]["StreamARN"]
    consumer = kinesis.register_stream_consumer(StreamARN=arn, ConsumerName="c")["Consumer"]["ConsumerARN"]
    events = kinesis.subscribe_to_shard(
        ConsumerARN=consumer, ShardId=last["ShardId"], StartingPosition={"Type": "LATEST"}
    )["EventStream"]
    for answer in (end(), list(events)[-1]["SubscribeToShardEvent"]):
        assert ids(answer["ChildShards"]) == children
        assert all(it["ParentShards"] == [last["ShardId"]] for it in answer["ChildShards"])
