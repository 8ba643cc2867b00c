"""Clients keep running while every node of an older build is stopped, and started as this one.

`TIDELOG_OLDER_PROGRAMS` names the older builds' programs, with colons between them.
Without it these tests are skipped.
"""

import contextlib
import itertools
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nodes as harness
import pytest
from botocore.exceptions import BotoCoreError, ClientError
from confluent_kafka import Consumer, Producer
from nodes import Nodes, SecuredNodes

from cluster import PROGRAM, wait_until

RECORDS, VANS = 600, 20
OLDER = [it for it in os.environ.get("TIDELOG_OLDER_PROGRAMS", "").split(":") if it]

pytestmark = pytest.mark.parametrize("older", OLDER, ids=os.path.basename)


@pytest.fixture
def stack(older: str, monkeypatch: pytest.MonkeyPatch) -> Iterator[contextlib.ExitStack]:
    """Until the upgrade, the nodes and the commands are the older build's."""
    monkeypatch.setattr(harness, "PROGRAM", older)
    with contextlib.ExitStack() as stack:
        yield stack


def upgrade(nodes: Nodes, stack: contextlib.ExitStack) -> None:
    """The nodes are killed while their disks are slow, so that some stored records have had no answer."""
    delays = [Path(node["dir"], "sync-delay-ms") for node in nodes.nodes]
    for delay in delays:
        delay.write_text("20")
    time.sleep(1)
    for node, delay in enumerate(delays):
        nodes.kill(node)
        delay.unlink()
    harness.PROGRAM = PROGRAM
    for node in nodes.nodes:
        process = stack.enter_context(subprocess.Popen([PROGRAM, *node["argv"][1:]], env=nodes.environment))
        stack.callback(process.kill)


def values(nodes: Nodes) -> list[str]:
    return [it["value"] for it in nodes.json("consume", "vans", "--until-end") if "value" in it]


def test_a_producer_and_a_group_see_only_a_pause(stack: contextlib.ExitStack, tmp_path: Path) -> None:
    nodes = stack.enter_context(Nodes(tmp_path))
    nodes.tidelog("stream", "create", "vans", "--slots", 8, "--partitions", 2)
    settings = {"bootstrap.servers": ",".join(it["kafka"] for it in nodes.nodes), "log_level": 0}
    producer = Producer(settings | {"enable.idempotence": True, "linger.ms": 0})
    consumer = Consumer(settings | {"group.id": "billing", "auto.offset.reset": "earliest"})
    consumer.subscribe(["vans"])
    errors, read = [], []

    def send(numbers: range) -> None:
        for n in numbers:
            producer.produce("vans", str(n), f"van-{n % VANS}", on_delivery=lambda e, _: errors.append(e))
            time.sleep(0.005)

    def read_until(count: int) -> None:
        deadline = time.monotonic() + 120
        while len(read) < count:
            assert time.monotonic() < deadline, f"it has read only {len(read)}"
            read.extend(int(it.value()) for it in consumer.consume(100, 0.1))

    send(range(200))
    read_until(200)
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(send, range(200, RECORDS))
        upgrade(nodes, stack)
        sending.result()
    stack.callback(consumer.close)

    assert producer.flush(120) == 0 and errors == [None] * RECORDS
    read_until(RECORDS)
    for numbers in (read, map(int, values(nodes))):
        assert sorted(numbers, key=lambda n: n % VANS) == sorted(range(RECORDS), key=lambda n: n % VANS)
    assert nodes.json("status")[0]["version"] == 6


def test_no_retry_of_an_sdk_is_stored_twice(stack: contextlib.ExitStack, tmp_path: Path) -> None:
    """The cluster is secured, since release 0.3 made a call's receipts from its credential."""
    nodes, saved, is_over = stack.enter_context(SecuredNodes(tmp_path)), [], threading.Event()
    nodes.tidelog("stream", "create", "vans", "--partitions", 4)
    clients = [
        nodes.kinesis(van % 3, nodes.admin, retries={"mode": "legacy", "max_attempts": 9})
        for van in range(12)
    ]

    def write(van: int) -> None:
        for value in itertools.takewhile(
            lambda _: not is_over.is_set(), map(f"{van}-{{}}".format, itertools.count())
        ):
            with contextlib.suppress(BotoCoreError, ClientError):
                clients[van].put_record(StreamName="vans", PartitionKey=f"van-{van}", Data=value.encode())
                saved.append(value)

    with ThreadPoolExecutor(len(clients)) as pool:
        writing = pool.map(write, range(len(clients)))
        try:
            wait_until(lambda: len(saved) > 50, "the older build has saved some")
            upgrade(nodes, stack)
            before = len(saved)
            wait_until(lambda: len(saved) > before + 50, "this build has saved some")
        finally:
            is_over.set()
        list(writing)
    stored = values(nodes)
    assert len(set(stored)) == len(stored) and set(saved) <= set(stored)


def test_a_gateway_of_this_build_that_is_started_first_waits_for_the_upgrade(
    stack: contextlib.ExitStack, tmp_path: Path
) -> None:
    nodes = stack.enter_context(Nodes(tmp_path))
    nodes.tidelog("stream", "create", "vans")
    command = [PROGRAM, "produce", "vans", "--timeout", "2"]
    gateway = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, env=nodes.environment))
    stack.callback(gateway.kill)
    with pytest.raises(subprocess.TimeoutExpired):
        gateway.communicate(b"van 1\n", timeout=5)
    upgrade(nodes, stack)
    assert gateway.wait(60) == 0 and values(nodes) == ["1"]
