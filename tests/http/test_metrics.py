"""The metrics, and the alert rules and documents that name them."""

import base64
import os
import re
import shutil
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from nodes import Nodes, SecuredNodes

from cluster import wait_until

TOP = Path(__file__).parents[2]


def scrape(nodes, which=range(3)):
    """Each metric's values on those of the nodes that have it."""
    opener, values = urllib.request.build_opener(urllib.request.ProxyHandler({})), {}
    for node in which:
        page = opener.open(f"{nodes.url(node)}/metrics").read().decode()
        for name, value in re.findall(r"^(tidelog_\w+(?:{.*})?) (\S+)$", page, re.MULTILINE):
            values.setdefault(name, []).append(float(value))
    return values


def scrape_secured(nodes, credential=None):
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=nodes.authority))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
    password = base64.b64encode(":".join(credential or nodes.admin).encode()).decode()
    opener.addheaders = [("Authorization", f"Basic {password}")]
    return "".join(opener.open(f"{nodes.url(node)}/metrics").read().decode() for node in range(3))


def eventually(holds):
    while not holds():
        time.sleep(0.1)


def test_every_metric_that_is_named_exists(nodes, secured, tmp_path):
    nodes.tidelog("stream", "create", "named", "--partitions", 1)
    nodes.tidelog("group", "reset", "named", "g", "--from", "earliest")
    nodes.tidelog("produce", "named", input='{"key": "van", "value": "", "key_seq": 1}\n')
    eventually(lambda: any(it.startswith("tidelog_numbered_readings_total") for it in scrape(nodes)))
    eventually(lambda: 'tidelog_group_lag_seconds{stream="named",group="g"}' in scrape(nodes))
    secured.tidelog("stream", "list")
    served = {name.split("{")[0].removesuffix("_count") for name in scrape(nodes)}
    served |= set(re.findall(r"^tidelog_\w+", scrape_secured(secured), re.MULTILINE))
    archiving = Nodes(tmp_path)
    archiving.up_flags = ["--object-store", f"file://{tmp_path}/store"]
    with archiving:
        eventually(lambda: "tidelog_oldest_unarchived_record_seconds" in scrape(archiving))
        eventually(lambda: "tidelog_cut_age_seconds" in scrape(archiving))
        served |= {"tidelog_oldest_unarchived_record_seconds", "tidelog_cut_age_seconds"}
    crates = {f"tidelog_{crate.name}" for crate in (TOP / "crates").iterdir()}
    for page in [*(TOP / "deploy").iterdir(), *(TOP / "docs").rglob("*.md")]:
        assert set(re.findall(r"\btidelog_\w+", page.read_text())) - crates <= served, page


def test_one_node_tells_of_a_groups_lag_and_a_streams_rate(nodes, kinesis):
    kinesis.create_stream(StreamName="lagging", ShardCount=2)
    nodes.tidelog("group", "reset", "lagging", 'a "b"', "--from", "earliest")
    records, written = [{"PartitionKey": f"van-{n}", "Data": b"x"} for n in range(100)], 0
    while not any(scrape(nodes).get('tidelog_stream_records_per_second{stream="lagging"}', [])):
        assert kinesis.put_records(StreamName="lagging", Records=records)["FailedRecordCount"] == 0
        written += len(records)
    lag = r'tidelog_group_lag_records{stream="lagging",group="a \"b\""}'
    eventually(lambda: scrape(nodes).get(lag) == [written])


def test_they_follow_a_split_and_a_death(tmp_path):
    with Nodes(tmp_path) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1)
        nodes.reshard("split", "s", 1)
        eventually(lambda: scrape(nodes)["tidelog_open_partitions"] == [2, 2, 2])
        assert scrape(nodes)["tidelog_reshards_total"] == [1, 1, 1]
        eventually(lambda: scrape(nodes).get("tidelog_cluster_problems") == [0])
        nodes.kill(2)
        eventually(lambda: scrape(nodes, [0, 1]).get("tidelog_cluster_problems") == [1])


@pytest.mark.skipif(not shutil.which("promtool"), reason="the alert rules were not tested: install promtool")
def test_the_alerts_fire_when_they_should():
    subprocess.run(["promtool", "test", "rules", TOP / "deploy/alerts.test.yml"], check=True)


def test_a_monitor_sees_every_groups_lag_and_a_team_does_not(tmp_path: Path) -> None:
    with SecuredNodes(tmp_path) as nodes:
        nodes.tidelog("stream", "create", "readings", "--partitions", 1)
        nodes.tidelog("group", "reset", "readings", "billing", "--from", "earliest")
        nodes.produce("readings", [("van", "1"), ("van", "2")])
        monitor, team = nodes.issue("prometheus", "--monitor"), nodes.issue("team", "--consume", "other")
        lag = 'tidelog_group_lag_records{stream="readings",group="billing"} 2'
        wait_until(lambda: lag in scrape_secured(nodes, monitor), "the monitor sees the lag", 30)
        assert "readings" not in scrape_secured(nodes, team)


def test_a_groups_age_outlasts_a_split_and_a_death_and_ends_with_its_commit(tmp_path: Path) -> None:
    age = 'tidelog_group_lag_seconds{stream="s",group="billing"}'
    with Nodes(tmp_path) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1)
        nodes.tidelog("group", "reset", "s", "billing", "--from", "earliest")
        eventually(lambda: scrape(nodes).get(age) == [0])
        before = time.time()
        nodes.produce("s", [("van", "old")])
        after = time.time()
        nodes.reshard("split", "s", 1)
        leader = scrape(nodes)["tidelog_controller"].index(1)
        nodes.kill(leader)
        nodes.produce("s", [("van", "new")])
        others = [node for node in range(3) if node != leader]
        eventually(lambda: age in scrape(nodes, others))
        least, [seconds] = time.time() - after, scrape(nodes, others)[age]
        assert least - 0.01 <= seconds <= time.time() - before + 0.01
        nodes.tidelog("consume", "s", "--group", "billing", "--until-end")
        eventually(lambda: scrape(nodes, others).get(age) == [0])


def test_bytes_are_counted_for_each_credential_and_a_team_sees_only_its_own(secured, name) -> None:
    secured.tidelog("stream", "create", name, "--partitions", 2)
    writer, reader = secured.issue("sender", "--produce", name), secured.issue("biller", "--consume", name)
    monitor = secured.issue("counter", "--monitor")
    lines = "".join(f"van-{n} {os.urandom(500).hex()}\n" for n in range(100))
    secured.tidelog("produce", name, "--credentials", secured.secrets / "sender.toml", input=lines)
    secured.kinesis(1, writer).put_record(StreamName=name, PartitionKey="van", Data=os.urandom(100_000))
    secured.tidelog("consume", name, "--until-end", "--credentials", secured.secrets / "biller.toml")

    def total(viewer, way, holder):
        series = rf'^tidelog_credential_{way}_bytes_total{{credential="\w+",id="{holder[0]}"}} (\d+)$'
        return sum(map(int, re.findall(series, scrape_secured(secured, viewer), re.MULTILINE)))

    assert 200_000 <= total(monitor, "written", writer) == total(writer, "written", writer)
    assert 200_000 <= total(monitor, "read", reader) < 250_000
    assert total(monitor, "read", writer) == total(monitor, "written", reader) == 0
    assert total(writer, "read", reader) == 0
