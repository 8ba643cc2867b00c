"""Finding shards while reshards overtake each other, and after shards have gone."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from nodes import Nodes
from shards import Consumer, as_one_call, bounds, ids, iterator, listed, merge, open_shards, refused, split

from cluster import freeze, wait_until


def partitions(nodes, stream, *flags):
    return nodes.json("stream", "describe", stream, *flags)[0]["partitions"]


def roll_all(nodes, stream):
    for each in partitions(nodes, stream):
        nodes.reshard("roll", stream, each["id"])


def children(kinesis, stream, shard):
    return kinesis.get_records(ShardIterator=iterator(kinesis, stream, shard))["ChildShards"]


def test_no_shard_is_listed_before_one_with_a_lower_id(tmp_path):
    with Nodes(tmp_path) as nodes, ThreadPoolExecutor() as threads:
        nodes.tidelog("stream", "create", "s", "--partitions", 3, "--replicas", 1, "--hash", "md5")
        addresses = [node["listen"] for node in nodes.nodes]
        leader = addresses.index(nodes.json("status")[0]["metadata"]["leader"])
        kinesis, holders = nodes.kinesis(leader), [it["replicas"][0] for it in partitions(nodes, "s")]
        held = next(n for n, it in enumerate(holders) if it != addresses[leader])
        free = next(n for n, it in enumerate(holders) if it != holders[held])
        shards, paused = open_shards(kinesis, "s"), nodes.nodes[addresses.index(holders[held])]["pid"]
        freeze(paused)
        try:
            early = threads.submit(
                split, nodes.kinesis(leader, retries={"total_max_attempts": 5}), "s", shards[held]
            )
            only_leader = ("--cluster", addresses[leader])
            wait_until(lambda: partitions(nodes, "s", *only_leader)[held]["resharding"], "it has begun")
            assert ids(open_shards(kinesis, "s")) == ids(shards), "nothing has overtaken it"
            wait_until(lambda: not nodes.json("status", *only_leader)[0]["healthy"], "it is missed")
            split(nodes.kinesis(leader, retries={"total_max_attempts": 5}), "s", shards[free])
            lists = [
                threads.submit(it, nodes.kinesis(leader, retries={"total_max_attempts": 5}), "s")
                for it in (listed, open_shards)
            ]
            time.sleep(1)
        finally:
            os.kill(paused, signal.SIGCONT)
        early.result()
        for seen, now in zip(lists, (listed(kinesis, "s"), open_shards(kinesis, "s")), strict=True):
            seen = set(ids(seen.result()))
            assert shards[free]["ShardId"] != max(seen) and {it for it in ids(now) if it < max(seen)} <= seen


def test_a_consumer_that_lists_above_its_highest_id_finds_every_shard(nodes, kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=32)
    seen, watcher = set(ids(listed(kinesis, name))), nodes.kinesis(1)
    with ThreadPoolExecutor() as threads:
        request = dict(StreamName=name, TargetShardCount=96, ScalingType="UNIFORM_SCALING")
        call, is_over = threads.submit(nodes.kinesis().update_shard_count, **request), False
        while not is_over:
            is_over = call.done()
            seen.update(ids(listed(watcher, name, Type="AFTER_SHARD_ID", ShardId=max(seen))))
            edges = [bounds(it) for it in open_shards(watcher, name)]
            assert [first for first, _ in edges] + [2**128] == [0] + [last + 1 for _, last in edges]
        call.result()
    assert seen == set(ids(listed(kinesis, name)))
    kinesis.delete_stream(StreamName=name)


def test_shards_that_have_expired_lead_only_to_their_own_descendants(nodes, kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=3)
    first = ids(open_shards(kinesis, name))
    roll_all(nodes, name)
    merged = open_shards(kinesis, name)[1:]
    merge(kinesis, name, *merged)
    roll_all(nodes, name), roll_all(nodes, name)
    kept = ids(open_shards(kinesis, name))
    nodes.tidelog("stream", "configure", name, "--retention", "1s")
    wait_until(lambda: len(listed(kinesis, name)) == 2, "the rest have expired")

    retrying = nodes.kinesis(retries={"total_max_attempts": 5})
    assert ids(children(retrying, name, first[0])) == kept[:1]
    assert [ids(children(retrying, name, it)) for it in first[1:]] == [[it] for it in ids(merged)]
    [one], [other] = (children(retrying, name, it) for it in ids(merged))
    assert one == other and one["ParentShards"] == ids(merged)
    assert ids(children(retrying, name, one["ShardId"])) == kept[1:]


def test_a_restore_stops_no_consumer_and_doubles_no_retry(tmp_path):
    def cluster(name, *flags):
        (tmp_path / name).mkdir()
        nodes = Nodes(tmp_path / name)
        nodes.up_flags = list(flags)
        return nodes

    def attempt(nodes, call, number):
        def count(request, **_):
            request.headers["amz-sdk-request"] = f"attempt={number}"

        kinesis = as_one_call(nodes.kinesis(), call)
        kinesis.meta.events.register("before-send.kinesis", count)
        answer = kinesis.put_records(StreamName="s", Records=[{"PartitionKey": "k", "Data": call}])
        return answer["Records"][0].get("ErrorCode")

    store, backup = tmp_path / "store", tmp_path / "backup"
    with cluster("old", "--object-store", f"file://{store}") as nodes:
        nodes.kinesis().create_stream(StreamName="s", ShardCount=1)
        assert attempt(nodes, "unheard", 1) is None
        roll_all(nodes, "s")
        wait_until(lambda: partitions(nodes, "s", "--lineage")[0]["archived"], "it is in the store")
        for node in nodes.nodes:
            freeze(node["pid"])
        shutil.copytree(store, backup)
        for node in nodes.nodes:
            os.kill(node["pid"], signal.SIGCONT)
        roll_all(nodes, "s")
        [lost] = ids(open_shards(nodes.kinesis(), "s"))
        place = iterator(nodes.kinesis(), "s", lost)

    with cluster("new", "--restore", f"file://{backup}") as nodes:
        kinesis = nodes.kinesis()
        with refused("ExpiredIteratorException"):
            kinesis.get_records(ShardIterator=place)
        assert ids(children(kinesis, "s", lost)) == ids(open_shards(kinesis, "s"))
        assert [attempt(nodes, "unheard", 2), attempt(nodes, "new", 1)] == ["InternalFailure", None]
        roll_all(nodes, "s")
        assert [attempt(nodes, "unheard", 3), attempt(nodes, "new", 2)] == ["InternalFailure", None]
        assert [it["Data"] for it in Consumer(kinesis, "s").drain()] == [b"unheard", b"new"]


def test_a_read_of_a_missing_object_names_it(tmp_path):
    (tmp_path / "nodes").mkdir()
    nodes = Nodes(tmp_path / "nodes")
    nodes.up_flags = ["--object-store", f"file://{tmp_path}/store"]
    with nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1, "--local-retention", "0s")
        nodes.produce("s", [("k", "reading")])
        roll_all(nodes, "s")
        wait_until(lambda: not partitions(nodes, "s", "--lineage")[0]["replicas"], "it is released")
        [file] = [it for it in (tmp_path / "store/data").rglob("*") if it.is_file()]
        file.unlink()

        def is_named():
            try:
                children(nodes.kinesis(), "s", "shardId-000000000000")
            except ClientError as error:
                return file.name in str(error)

        wait_until(is_named, "the object is named")
