"""Readers of one header or of a key's latest records get just those, and are sent little else."""

import json
import random
import shutil
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest
from confluent_kafka import Producer
from nodes import Nodes
from programs import Site, wait_for
from test_compaction import EAGER, create
from upheaval import reshard

from cluster import PROGRAM

FAULT = ("--header", "kind=fault")
PADDING = 500


@pytest.fixture
def archiving(tmp_path: Path) -> Iterator[Site]:
    nodes = Nodes(tmp_path / "nodes")
    nodes.up_flags = ["--object-store", f"file://{tmp_path}/store"]
    with nodes, Site(nodes, tmp_path) as site:
        yield site


def numbers_in(lines: list[str]) -> list[int]:
    return [int(it["value"].split()[0]) for it in map(json.loads, lines) if it.get("value")]


def consume(site: Site, topic: str, *flags: object) -> list[int]:
    return numbers_in(site.nodes.tidelog("consume", topic, "--json", *flags).splitlines())


def get(site: Site, topic: str, query: str) -> list[int]:
    with urllib.request.urlopen(f"{site.nodes.url(1)}/streams/{topic}/records?{query}", timeout=60) as answer:
        return numbers_in(answer.read().splitlines())


def write(producer: Producer, topic: str, numbers: range) -> None:
    """Each hundredth is a fault. The others have headers that nearly say so."""
    misses = [[("kind", "faults")], [("kinds", "fault")], [("kind", None)], [("fault", "kind")], []]
    for number in numbers:
        headers = misses[number % 5] + ([] if number % 100 else [("kind", "fault")])
        value = f"{number} {random.randbytes(PADDING // 2).hex()}"
        producer.produce(topic, value, f"van-{number % 70}", headers=headers)
    assert producer.flush(120) == 0


def sent_for(site: Site, work: Callable[[], object]) -> float:
    def sent() -> float:
        texts = [urllib.request.urlopen(f"{site.nodes.url(n)}/metrics").read().decode() for n in range(3)]
        lines = [line.split() for text in texts for line in text.splitlines()]
        return sum(float(it[1]) for it in lines if it[:1] == ["tidelog_network_sent_bytes_total"])

    before = sent()
    work()
    return sent() - before


def test_little_is_sent_through_reshards_aborts_a_failure_the_object_store_and_a_restore(
    archiving: Site,
) -> None:
    site, nodes = archiving, archiving.nodes
    topic = site.create("vans", 256, "--partitioner", "fnv1a", "--local-retention", "10s", partitions=3)
    producer = Producer(site.settings() | {"transactional.id": "vans", "partitioner": "fnv1a_random"})
    producer.init_transactions(60)
    follower = site.start("follower", PROGRAM, "consume", topic, "--json", *FAULT)
    member = site.start("member", PROGRAM, "consume", topic, "--json", "--group", "live", *FAULT)
    committed: list[int] = []
    for step in range(6):
        producer.begin_transaction()
        write(producer, topic, numbers := range(7000 * step, 7000 * (step + 1)))
        if step == 2:
            nodes.kill(0)
            nodes.up()
        reshard(nodes, topic)
        if step % 3 == 2:
            producer.abort_transaction(60)
        else:
            producer.commit_transaction(60)
            committed += numbers
    faults, trip = [it for it in committed if it % 100 == 0], [it for it in committed if it % 70 == 10]
    for reader in follower, member:
        wait_for(lambda it=reader: len(numbers_in(it.lines())) >= len(faults), reader.complaint)
        assert sorted(numbers_in(reader.stop().lines())) == faults

    def check() -> None:
        assert sorted(consume(site, topic, *FAULT, "--until-end")) == faults
        assert sorted(consume(site, topic, *FAULT, "--until-end", "--group", f"g{time.time_ns()}")) == faults
        assert consume(site, topic, "--key", "van-10", "--last", 250) == trip[-250:]
        assert get(site, topic, "key=van-10") == trip[-1:]
        assert (
            get(site, topic, "key=van-10&last=3&header=kind=fault")
            == [it for it in trip if it in faults][-3:]
        )
        assert get(site, topic, "key=van-70") == []

    def is_released() -> bool:
        partitions = nodes.json("stream", "describe", topic, "--lineage")[0]["partitions"]
        return not any(it["replicas"] for it in partitions if it["state"] == "sealed")

    assert consume(site, topic, *FAULT, "--until-end", "--group", "live") == []
    assert sent_for(site, check) < 42_000 * PADDING / 5
    for partition in nodes.led_partitions(topic):
        nodes.reshard("roll", topic, partition["id"])
    wait_for(is_released, lambda: "the nodes still have it")
    assert sent_for(site, check) < 42_000 * PADDING / 5

    # A native producer puts a key where the others have.
    nodes.produce(topic, [("van-11", "1")])
    nodes.tidelog("cluster", "down", "--dir", nodes.folder / "data")
    for node in nodes.nodes:
        shutil.rmtree(node["dir"])
    nodes.environment["TIDELOG_RUN_DIR"], nodes.up_flags[0] = tempfile.mkdtemp(dir=site.folder), "--restore"
    nodes.up()
    nodes.tidelog("stream", "accept-torn-transactions", topic)
    nodes.tidelog("group", "admit", topic)
    check()


def test_a_reader_that_follows_a_stream_is_sent_only_its_header(site: Site) -> None:
    topic = site.create("followed", 4, "--replicas", 1)
    producer, follower = (
        Producer(site.settings()),
        site.start("follower", PROGRAM, "consume", topic, "--json", *FAULT),
    )

    def follow(numbers: range) -> None:
        for start in numbers[::100]:
            write(producer, topic, range(start, start + 100))
        wait_for(lambda: len(numbers_in(follower.lines())) == numbers.stop // 100, follower.complaint)

    follow(range(100))
    # Records may pass between nodes, so they are written once more with nobody following.
    followed = sent_for(site, lambda: follow(range(100, 5000)))
    token = json.loads(follower.stop().lines()[-1])["checkpoint"]
    assert consume(site, topic, *FAULT, "--until-end", "--checkpoint", token) == []
    alone = sent_for(site, lambda: write(producer, topic, range(100, 5000)))
    assert followed - alone < 5000 * PADDING / 5
    for flags in [], ["--header", "kind=faults"]:
        with pytest.raises(subprocess.CalledProcessError):
            consume(site, topic, *flags, "--until-end", "--checkpoint", token)


def test_the_last_records_of_a_key_that_is_in_several_slots_or_is_compacted(site: Site) -> None:
    create(site, "latest", EAGER)
    topic = site.create("scattered", 8, partitions=4)
    producer, times = Producer(site.settings()), []
    for number in range(8):
        for name in "latest", topic:
            producer.produce(name, str(number), "van", partition=3 if name == "latest" else number * 3 % 8)
        assert producer.flush(60) == 0
        time.sleep(0.01)
        times.append(f"{datetime.now(UTC):%FT%T.%fZ}")
        time.sleep(5 if number == 5 else 0.01)
    assert consume(site, topic, "--key", "van", "--last", 4) == [4, 5, 6, 7]
    assert consume(site, topic, "--key", "van", "--last", 2, "--until", times[3]) == [2, 3]
    assert consume(site, topic, "--key", "van", "--last", 9, "--from", times[4]) == [5, 6, 7]
    wait_for(lambda: get(site, "latest", "key=van&last=5") == [7], lambda: "it is not compacted")


def test_a_bad_request_names_its_cause(site: Site) -> None:
    topic = site.create("large", 1)
    site.nodes.tidelog("produce", topic, "--key", "van/7", input=f"1 {'x' * 1_000_000}\n" * 3)
    assert get(site, topic, "key=van%2F7&last=2") == [1, 1]
    for stream, query, status, cause in [
        (topic, "key=van/7&last=3", 400, "ask for fewer"),
        (topic, "key=van&last=0", 400, "from 1 to 1000"),
        (topic, "key=van&header=kind", 400, "NAME=VALUE"),
        (topic, "key=van&first=1", 400, "first"),
        (topic, "last=1", 400, "key"),
        ("absent", "key=van", 404, "absent"),
    ]:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            get(site, stream, query)
        with refusal.value as answer:
            assert answer.code == status and cause in answer.read().decode()
