"""Archiving to a real S3 server. The same with a folder for a store is in the tests of real processes."""

import http.server
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from nodes import Nodes
from s3 import BUCKET, S3
from s3_proxy import PASSING_FAULTS, Proxy, every_write_fails_first
from shards import iterator
from test_metrics import eventually, scrape

from cluster import PROGRAM
from ports import free_ports

NO_VERSIONS = "keeps no versions"


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with S3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


def cluster(folder, s3, *flags):
    folder.mkdir()
    nodes = Nodes(folder)
    nodes.environment |= s3.variables
    nodes.up_flags = flags
    return nodes


def refusal(folder, variables, *flags):
    """What `cluster up` says when it fails."""
    command = [PROGRAM, "cluster", "up", "--nodes", "1", "--dir", folder, *flags]
    ran = subprocess.run(command, env=variables, capture_output=True, text=True, timeout=60)
    assert ran.returncode == 1, ran
    return ran.stderr


def sealed(nodes):
    partitions = nodes.json("stream", "describe", "s", "--lineage")[0]["partitions"]
    return [each for each in partitions if each["state"] == "sealed"]


def roll(nodes):
    for partition in nodes.json("stream", "describe", "s")[0]["partitions"]:
        nodes.reshard("roll", "s", partition["id"])


def warnings(nodes):
    """All but the one that this bucket always gets."""
    return " ".join(it for it in nodes.json("status")[0]["warnings"] if NO_VERSIONS not in it)


def read(nodes):
    records = nodes.json("consume", "s", "--until-end")
    return [(each["key"], each["value"]) for each in records if "key" in each]


def test_history_outlives_an_outage_of_the_store_and_then_every_node(s3, tmp_path):
    url = f"s3://{BUCKET}/a/prefix"
    # Enough for several chunks, and for a multipart upload.
    large = [(f"van-{n % 97}", random.Random(n).randbytes(1000).hex()) for n in range(40_000)]
    small = [(f"van-{n % 97}", str(n)) for n in range(1000)]
    with cluster(tmp_path / "old", s3, "--object-store", url) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1, "--local-retention", "1s")
        nodes.produce("s", large)
        roll(nodes)
        eventually(lambda: all(each["archived"] for each in sealed(nodes)))

        s3.pause()
        try:
            nodes.produce("s", small)
            roll(nodes)
            eventually(lambda: "the object store is failing" in warnings(nodes))
            eventually(lambda: nodes.json("status")[0]["healthy"])
            assert 1 in scrape(nodes)["tidelog_object_store_failing"]
            assert min(scrape(nodes)["tidelog_oldest_unarchived_seconds"]) > 0
            assert len(sealed(nodes)[-1]["replicas"]) == 3
        finally:
            s3.resume()
        eventually(lambda: not warnings(nodes) and not any(each["replicas"] for each in sealed(nodes)))
        assert read(nodes) == large + small
        assert "belongs to cluster" in refusal(tmp_path / "other", s3.variables, "--object-store", url)
        lost = nodes.kinesis().put_record(StreamName="s", PartitionKey="van-1", Data="never archived")

    with cluster(tmp_path / "new", s3, "--restore", url) as nodes:
        nodes.produce("s", [("van-1", "after the restore")])
        # A cut may have had the last, and then it is in its place, once.
        lasts = [[], [("van-1", "never archived")]]
        assert read(nodes) in [[*large, *small, *last, ("van-1", "after the restore")] for last in lasts]

        kinesis = nodes.kinesis()
        second = kinesis.list_shards(StreamName="s")["Shards"][1]
        start = dict(StreamName="s", ShardId=second["ShardId"], ShardIteratorType="TRIM_HORIZON")
        got = kinesis.get_records(ShardIterator=kinesis.get_shard_iterator(**start)["ShardIterator"])
        assert [(each["PartitionKey"], each["Data"].decode()) for each in got["Records"]] == small

        # A checkpoint in the lost tail leads on to the child.
        start = dict(StreamName="s", ShardId=lost["ShardId"], StartingSequenceNumber=lost["SequenceNumber"])
        iterator = kinesis.get_shard_iterator(**start, ShardIteratorType="AFTER_SEQUENCE_NUMBER")
        assert kinesis.get_records(ShardIterator=iterator["ShardIterator"])["ChildShards"]

        nodes.tidelog("stream", "configure", "s", "--retention", "1s")
        eventually(lambda: not s3.names("a/prefix/data/"))


@pytest.mark.parametrize("fault", ["timeout", "error after landing"])
def test_each_write_outlasts_a_fault_that_passes(s3: S3, tmp_path: Path, fault: str) -> None:
    """A claim, an upload, catalogues, a salvage's upload in parts, a restore and a sweep."""
    prefix = fault.replace(" ", "-")
    url, small = f"s3://{BUCKET}/{prefix}", [("van-1", "archived")]
    large = [(f"van-{n}", random.Random(n).randbytes(100_000).hex()) for n in range(200)]
    with Proxy(s3) as proxy:
        proxy.fails = every_write_fails_first(PASSING_FAULTS[fault], times=3)
        old = cluster(tmp_path / "old", proxy, "--object-store", url)
        new = cluster(tmp_path / "new", proxy, "--restore", url)
        old.count = new.count = 1
        with old:
            old.tidelog("stream", "create", "s", "--partitions", 1, "--replicas", 1)
            old.produce("s", small)
            roll(old)
            eventually(lambda: all(each["archived"] for each in sealed(old)))
            old.produce("s", large)
            old.tidelog("cluster", "down", "--dir", old.folder / "data")
            argv = old.nodes[0]["argv"]
            old.tidelog("salvage", argv[argv.index("--dir") + 1])
        with new:
            assert read(new) == small + large
            new.tidelog("stream", "delete", "s")
            eventually(lambda: not s3.names(f"{prefix}/data/"))
        proxy.shutdown()


def test_a_store_that_will_not_do_is_refused_with_the_reason(s3, tmp_path):
    url, nowhere = f"s3://{BUCKET}/refused", f"http://127.0.0.1:{free_ports(1)[0]}"
    for n, (changed, flags, words) in enumerate(
        [
            ({"AWS_SECRET_ACCESS_KEY": "wrong"}, ["--object-store", url], "refuses the node's credentials"),
            ({"AWS_ENDPOINT": nowhere}, ["--object-store", url], "cannot be reached"),
            ({}, ["--object-store", "s3://no-such-bucket/prefix"], "the bucket does not exist"),
            ({}, ["--restore", url, "--restore-as", "real"], "nothing to restore"),
        ]
    ):
        assert words in refusal(tmp_path / str(n), s3.variables | changed, *flags)
    assert not s3.names("refused/")


class IgnoresConditions(http.server.BaseHTTPRequestHandler):
    """An empty bucket that takes any write."""

    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b"<Result></Result>"
        self.send_response(200)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


def test_a_store_without_conditional_writes_is_refused(s3, tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), IgnoresConditions) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        variables = s3.variables | {"AWS_ENDPOINT": f"http://127.0.0.1:{server.server_port}"}
        assert "lacks conditional writes" in refusal(tmp_path, variables, "--object-store", "s3://any/prefix")
        server.shutdown()


def test_readers_that_wait_for_the_store_hold_up_no_reader_of_recent_records(s3, tmp_path):
    with cluster(tmp_path / "nodes", s3, "--object-store", f"s3://{BUCKET}/waiting") as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1, "--local-retention", "1s")
        kinesis = nodes.kinesis(max_pool_connections=50)
        old = kinesis.put_record(StreamName="s", PartitionKey="k", Data=b"old")["ShardId"]
        roll(nodes)
        new = kinesis.put_record(StreamName="s", PartitionKey="k", Data=b"new")["ShardId"]
        eventually(lambda: not any(each["replicas"] for each in sealed(nodes)))
        old, new = (iterator(kinesis, "s", shard) for shard in (old, new))
        with ThreadPoolExecutor(40) as threads:
            s3.pause()
            try:
                waiting = [threads.submit(kinesis.get_records, ShardIterator=old) for _ in range(40)]
                time.sleep(2)
                assert kinesis.get_records(ShardIterator=new)["Records"]
                assert not any(it.done() and it.exception() for it in waiting), "it waited for them to fail"
            finally:
                s3.resume()


def test_status_warns_until_the_bucket_keeps_versions(s3: S3, tmp_path: Path) -> None:
    s3.client.create_bucket(Bucket="versioned")
    with cluster(tmp_path / "nodes", s3, "--object-store", "s3://versioned/fleet") as nodes:
        eventually(lambda: NO_VERSIONS in nodes.tidelog("status"))
        s3.client.put_bucket_versioning(Bucket="versioned", VersioningConfiguration={"Status": "Enabled"})
        nodes.tidelog("stream", "create", "so-that-a-catalogue-is-due")
        eventually(lambda: NO_VERSIONS not in nodes.tidelog("status"))
