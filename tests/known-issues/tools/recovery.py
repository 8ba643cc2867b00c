"""Backups, restores, repairs and upgrades skip nothing, and leave a cluster that serves. The argument names the case."""

import contextlib
import glob
import itertools
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import boto3
import local_cluster
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from local_cluster import TIDELOG, Cluster, Connection, need, run_case, wait_for


def with_nodes_off(cluster: Cluster, job: Callable[[int, str], None], number: int = signal.SIGKILL) -> None:
    for node in cluster.nodes:
        cluster.kill(node, number)
    for place, node in enumerate(cluster.nodes):
        job(place, node["dir"])
    for node in cluster.nodes:
        cluster.restart(node)


def a_checkpoint_from_a_time_notices_snapshots() -> tuple[bool, str]:
    """Snapshots of every node's volume go back without `--restored`, and other records get the same offsets."""

    def take(_: int, folder: str) -> None:
        shutil.copytree(folder, f"{folder}.bytes")
        shutil.copytree(folder, f"{folder}.inodes", copy_function=os.link)

    def put_back(_: int, folder: str) -> None:
        for file in Path(folder).iterdir():
            file.unlink()
        shutil.copytree(f"{folder}.inodes", folder, copy_function=os.link, dirs_exist_ok=True)
        shutil.copytree(f"{folder}.bytes", folder, dirs_exist_ok=True)
        shutil.rmtree(run_folder, ignore_errors=True)

    run_folder = f"{os.environ['TMPDIR']}/run"
    with Cluster(flags=["--run-dir", run_folder]) as cluster:
        cluster.cli("stream", "create", "s", "--partitions", 1)
        cluster.save("s", ["old"] * 100)
        with_nodes_off(cluster, take)
        cluster.wait_healthy()
        cluster.save("s", ["lost"] * 100)
        time.sleep(0.1)
        token = cluster.json("consume", "s", "--from", f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}", "--until-end")[-1]["checkpoint"]
        cluster.cli("consume", "s", "--group", "billing", "--until-end")
        tokens = [token, cluster.json("group", "describe", "s", "billing")[0]["checkpoint"]]
        with_nodes_off(cluster, put_back)
        cluster.wait_healthy()
        need(cluster.save("s", ["new"] * 150)[0]["offset"] == 100, "the offsets are not used again")
        commands = [[TIDELOG, "consume", "s", "--checkpoint", it, "--until-end"] for it in tokens]
        runs = [subprocess.run(it, env=cluster.env, capture_output=True, text=True) for it in commands]
        got = [(it.returncode, it.stdout.count("new")) for it in runs]
        return any(code == 0 and count < 150 for code, count in got), f"the readers' exit codes, and their shares of 150 new records, are {got}"


def a_topic_that_a_restore_lost_uses_no_offset_again() -> tuple[bool, str]:
    """The store is restored as it was before the topic was made."""
    with Cluster(up=["--object-store", "file://FOLDER/store"]) as cluster:
        time.sleep(7)
        shutil.copytree(f"{cluster.folder}/store", f"{cluster.folder}/earlier")
        offsets = []
        for is_restored in [False, True]:
            if is_restored:
                for node in cluster.nodes:
                    cluster.kill(node)
                cluster.up("--restore", f"file://{cluster.folder}/earlier", "--restore-as", "real", dir="restored")
                cluster.cli("init", "--take-over-store")
            cluster.create("orders", 1)
            cluster.save("orders", ["order"])
            offsets.append(Connection(cluster.nodes[0]["kafka"]).list_offsets("orders", [0], -1)[0][1])
        return offsets[1] <= offsets[0], f"the two topics' first records end at the offsets {offsets}"


def damaged_footers_are_repaired_beside_a_cut_file() -> tuple[bool, str]:
    """Each byte of the footer is intact on two replicas of three."""

    def damage(place: int, folder: str) -> None:
        (file,) = Path(folder).glob("sealed-*")
        content = bytearray(file.read_bytes())
        for at in [[], [-50, -30], [-40]][place]:
            content[at] ^= 1
        file.write_bytes(content if place else content[:-1])

    with Cluster() as cluster:
        cluster.cli("stream", "create", "s", "--partitions", 1)
        cluster.save("s", ["reading"] * 1000)
        cluster.cli("partition", "roll", "s", cluster.partitions("s")[0]["id"])
        wait_for(lambda: len(glob.glob(f"{cluster.folder}/nodes/*/sealed-*")) == 3, "the sealed files")
        with_nodes_off(cluster, damage, signal.SIGTERM)
        time.sleep(30)
        got = cluster.cli("consume", "s", "--until-end", check=False).count("reading")
        return got < 1000, f"30 s later, a reader gets {got} of 1,000 records"


def release_0_2() -> Path:
    """Its program. `LONG=1 scripts/test-known-issues` builds it."""
    return Path(__file__).parents[3] / ".tools/release-0.2/target/release/tidelog"


def upgrade(cluster: Cluster) -> None:
    for node in cluster.nodes:
        cluster.kill(node, signal.SIGTERM)
    local_cluster.TIDELOG = TIDELOG
    for node in cluster.nodes:
        node["argv"][0] = TIDELOG
        cluster.restart(node)
    wait_for(lambda: [it for it in cluster.json("status", check=False) if it.get("version") == 4], "the migration", 60)


def a_topic_migrates_beside_four_stuck_ones() -> tuple[bool, str]:
    """The object store is out of reach at the upgrade, and four other topics have history only there."""
    local_cluster.TIDELOG = str(release_0_2())
    with Cluster(up=["--object-store", "file://FOLDER/store"]) as cluster:
        for topic in [*(f"released-{it}" for it in range(4)), "local"]:
            cluster.create(topic, 4, "--partitions", 1, "--local-retention", "4h" if topic == "local" else "10s")
            cluster.save(topic, ["old"] * (400 if topic == "local" else 40))
            cluster.cli("partition", "roll", topic, cluster.partitions(topic)[0]["id"])
        wait_for(lambda: len(glob.glob(f"{cluster.folder}/nodes/*/sealed-*")) == 3, "the release of four partitions", 120)
        os.rename(f"{cluster.folder}/store", f"{cluster.folder}/away")
        Path(cluster.folder, "store").touch()
        upgrade(cluster)
        answers = cluster.json("produce", "local", "--deadline", 60, input='{"key": "van", "value": "new"}\n', check=False)
        return answers[0]["outcome"] != "saved", f"a write to the topic that needs no store gets {answers}"


def an_upgrade_doubles_no_retry_of_boto3() -> tuple[bool, str]:
    """It keeps running meanwhile, as docs/upgrading.md allows. It is a race, so it is played up to six times."""

    def write(van: int, kinesis: Any) -> None:
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            with contextlib.suppress(BotoCoreError, ClientError):
                kinesis.put_record(StreamName="trips", PartitionKey=f"van-{van}", Data=f"{van}-{number}".encode())

    for _ in range(6):
        local_cluster.TIDELOG, is_over = str(release_0_2()), threading.Event()
        with Cluster() as cluster, ThreadPoolExecutor(24) as pool:
            login = {"region_name": "any", "aws_access_key_id": "any", "aws_secret_access_key": "any"}
            config = Config(retries={"mode": "legacy", "max_attempts": 10})
            clients = [boto3.client("kinesis", endpoint_url=f"http://{it['http']}", config=config, **login) for it in cluster.nodes * 8]
            clients[0].create_stream(StreamName="trips", ShardCount=6)
            for node in cluster.nodes:
                Path(node["dir"], "sync-delay-ms").write_text("5")
            pool.map(write, itertools.count(), clients)
            try:
                time.sleep(3)
                upgrade(cluster)
            finally:
                is_over.set()
            pool.shutdown()
            stored = cluster.values("trips")
            if len(set(stored)) < len(stored):
                return True, f"{len(stored) - len(set(stored))} of {len(stored)} records are doubled"
    return False, "six upgrades double nothing"


run_case(globals())
