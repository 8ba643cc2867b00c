"""Kafka's clients keep running while every node is stopped, and started as this build."""

import contextlib
import subprocess
import time
from pathlib import Path

import pytest
from confluent_kafka import Consumer, Producer
from nodes import Nodes

RECORDS, VANS = 600, 20


@pytest.mark.parametrize("version", [2, 3])
def test_a_producer_and_a_group_see_only_a_pause(version: int, tmp_path: Path) -> None:
    nodes, pose = Nodes(tmp_path), f"--pose-as-version={version}"
    nodes.node_flags = [pose]
    with nodes, contextlib.ExitStack() as stack:
        nodes.tidelog("stream", "create", "vans", "--slots", 8, "--partitions", 2)
        settings = {"bootstrap.servers": ",".join(it["kafka"] for it in nodes.nodes), "log_level": 0}
        producer = Producer(settings | {"enable.idempotence": True})
        consumer = Consumer(settings | {"group.id": "billing", "auto.offset.reset": "earliest"})
        consumer.subscribe(["vans"])
        errors, read = [], []

        def send(numbers: range) -> None:
            for n in numbers:
                producer.produce("vans", str(n), f"van-{n % VANS}", on_delivery=lambda e, _: errors.append(e))

        def read_until(count: int) -> None:
            deadline = time.monotonic() + 120
            while len(read) < count:
                assert time.monotonic() < deadline, f"it has read only {len(read)}"
                read.extend(int(it.value()) for it in consumer.consume(100, 0.1))

        send(range(200))
        read_until(200)
        assert nodes.json("status")[0]["version"] == version
        send(range(200, 400))
        for node in range(3):
            nodes.kill(node)
        for node in nodes.nodes:
            process = stack.enter_context(subprocess.Popen([it for it in node["argv"] if it != pose]))
            stack.callback(process.kill)
        stack.callback(consumer.close)
        send(range(400, RECORDS))

        assert producer.flush(120) == 0 and errors == [None] * RECORDS
        read_until(RECORDS)
        stored = [int(it["value"]) for it in nodes.json("consume", "vans", "--until-end") if "value" in it]
        for numbers in (read, stored):
            assert sorted(numbers, key=lambda n: n % VANS) == sorted(range(RECORDS), key=lambda n: n % VANS)
        assert nodes.json("status")[0]["version"] == 6
