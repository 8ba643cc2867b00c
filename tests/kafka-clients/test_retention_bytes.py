"""A topic's `retention.bytes` counts each slot's compressed bytes, as Kafka's does."""

import os
from pathlib import Path

import pytest
from confluent_kafka import Producer
from programs import Site, wait_for
from test_earliest_offset import watermarks
from test_known_issues import WrongLog, known_issue
from test_restores import archive, cluster
from test_slot_starts import configure, roll

LIMIT = 400_000
#: Each value has so many random bytes, and is ten times as long.
NOISE = 100
RECORDS = 1000


def write_and_roll(site: Site, topic: str, slot: int = 0) -> None:
    """That takes over a quarter of the limit once compressed, and over twice the limit before."""
    # The controller rolls the partition too, as soon as it has records, and must not part them.
    one_batch = {"linger.ms": 60_000, "batch.size": 2_000_000, "message.max.bytes": 2_000_000}
    producer = Producer(site.settings() | {"enable.idempotence": True} | one_batch)
    for number in range(RECORDS):
        producer.produce(topic, os.urandom(NOISE) + b"." * 9 * NOISE, f"van-{number}", slot)
    assert producer.flush(60) == 0
    roll(site, topic)


def kept(site: Site, topic: str, slot: int = 0) -> int:
    start, end = watermarks(site, topic, slot)
    return end - start


@pytest.mark.parametrize("history", ["new", "old", "released"])
def test_a_topic_keeps_its_limit_in_compressed_bytes(tmp_path: Path, history: str) -> None:
    with cluster(tmp_path / "site", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("limited", 1, *["--local-retention", "0s"] * (history == "released"))
        if history == "new":
            configure(site, topic, {"retention.bytes": str(LIMIT)})
        for _ in range(7):
            write_and_roll(site, topic)
        if history == "released":
            archive(site, topic)
            wait_for(lambda: not list(site.nodes.folder.glob("**/sealed-*")), lambda: "it is not released")
        configure(site, topic, {"retention.bytes": str(LIMIT)})
        wait_for(lambda: kept(site, topic) <= 5 * RECORDS, lambda: kept(site, topic), 90)

        # Once a partition that was sealed later has gone, all of these have been judged.
        witness = site.create("witness", 1, "--retention-bytes", LIMIT)
        for _ in range(2):
            write_and_roll(site, witness)
        wait_for(
            lambda: kept(site, witness) <= RECORDS, lambda: "the native flag counts compressed bytes", 90
        )
        assert kept(site, topic) >= 3 * RECORDS

        site.nodes.tidelog("stream", "configure", topic, "--retention-bytes", LIMIT)
        wait_for(lambda: kept(site, topic) <= RECORDS, lambda: "the native flag has lost its meaning", 90)


def await_judgement(site: Site) -> None:
    """Once a partition that was sealed later has gone, all earlier ones have been measured and judged."""
    witness = site.create("witness", 2)
    configure(site, witness, {"retention.bytes": "1000"})
    for _ in range(2):
        write_and_roll(site, witness)
    wait_for(lambda: kept(site, witness) <= RECORDS, lambda: "nothing is deleted", 90)


@pytest.mark.parametrize("history", ["held", "released"])
def test_a_quiet_slot_keeps_its_records_beside_a_busy_one(tmp_path: Path, history: str) -> None:
    with cluster(tmp_path / "site", "--object-store", f"file://{tmp_path}/store") as site:
        # The third slot is never written.
        topic = site.create("uneven", 3, *["--local-retention", "0s"] * (history == "released"))
        configure(site, topic, {"retention.bytes": str(LIMIT // 3)})
        write_and_roll(site, topic, slot=1)
        for _ in range(5):
            write_and_roll(site, topic)
        await_judgement(site)
        assert kept(site, topic, slot=1) == RECORDS

        for _ in range(2):
            write_and_roll(site, topic, slot=1)
        wait_for(lambda: kept(site, topic) < 5 * RECORDS, lambda: "nothing is deleted", 90)
        assert kept(site, topic, slot=1) == 2 * RECORDS
        assert kept(site, topic) >= 2 * RECORDS


@known_issue("slots share files, which go whole")
def test_a_busy_slot_keeps_to_its_limit_beside_a_quiet_one(site: Site) -> None:
    topic = site.create("pinned", 2)
    configure(site, topic, {"retention.bytes": str(LIMIT // 4)})
    write_and_roll(site, topic, slot=1)
    for _ in range(3):
        write_and_roll(site, topic)
    await_judgement(site)
    if kept(site, topic) == 3 * RECORDS:
        raise WrongLog("the busy slot has three times its limit")
