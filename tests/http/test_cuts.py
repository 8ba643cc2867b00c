"""Cuts, on a real S3 server that is 70 ms away, and has a slow tail and errors."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from nodes import Nodes
from s3 import BUCKET, S3
from s3_proxy import Fault, Proxy, every_write_fails_first, far_away
from test_metrics import eventually, scrape
from test_object_store import cluster, read, roll


@pytest.fixture(scope="module")
def s3(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3]:
    with S3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


def shipping(folder: Path, s3: S3, *flags: str) -> Nodes:
    proxy = Proxy(s3)
    proxy.fails = far_away(seed=1)
    nodes = cluster(folder, proxy, *flags)
    nodes.node_flags = ["--ship-every", "1s"]
    return nodes


def cut_age_ms(nodes: Nodes) -> int | None:
    return nodes.json("status")[0]["object_store"]["cut_age_ms"]


def test_tails_come_and_go_through_a_far_store_and_its_outage(s3: S3, tmp_path: Path) -> None:
    readings = [(f"van-{n % 97}", str(n)) for n in range(1000)]
    with shipping(tmp_path / "nodes", s3, "--object-store", f"s3://{BUCKET}/tails") as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 4)
        nodes.produce("s", readings)
        eventually(lambda: s3.names("tails/tails/") and cut_age_ms(nodes) == 0)

        s3.pause()
        try:
            nodes.produce("s", readings)
            eventually(lambda: (cut_age_ms(nodes) or 0) > 3000)
            assert max(scrape(nodes)["tidelog_cut_age_seconds"]) > 3
        finally:
            s3.resume()
        eventually(lambda: cut_age_ms(nodes) == 0)

        roll(nodes)
        eventually(lambda: not s3.names("tails/tails/"))


def test_a_restore_through_a_far_store_has_the_open_partitions(s3: S3, tmp_path: Path) -> None:
    url, readings = f"s3://{BUCKET}/lost", [(f"van-{n % 97}", str(n)) for n in range(1000)]
    with shipping(tmp_path / "old", s3, "--object-store", url) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 4)
        for start in range(0, 1000, 200):
            nodes.produce("s", readings[start : start + 200])
            time.sleep(1)
        time.sleep(2)
        eventually(lambda: cut_age_ms(nodes) == 0)
        for node in range(3):
            nodes.kill(node)
    with shipping(tmp_path / "new", s3, "--restore", url) as nodes:
        assert sorted(read(nodes)) == sorted(readings)


def test_a_restore_outlasts_conflicts_at_each_of_its_uploads(s3: S3, tmp_path: Path) -> None:
    url, readings = f"s3://{BUCKET}/conflicts", [(f"van-{n}", str(n)) for n in range(100)]
    with cluster(tmp_path / "old", Proxy(s3), "--object-store", url) as nodes:
        nodes.tidelog("stream", "create", "s")
        nodes.produce("s", readings)
        time.sleep(2)
        eventually(lambda: s3.names("conflicts/tails/") and cut_age_ms(nodes) == 0)
        for node in range(3):
            nodes.kill(node)
    proxy = Proxy(s3)
    conflict = every_write_fails_first(Fault(409, "AnyOtherCode"), 1)
    proxy.fails = lambda method, path: conflict(method, path) if "/data/" in path else None
    with cluster(tmp_path / "new", proxy, "--restore", url) as nodes:
        assert sorted(read(nodes)) == sorted(readings)
