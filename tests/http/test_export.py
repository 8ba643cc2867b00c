"""`tidelog export`, read back by DuckDB."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pytest
from confluent_kafka import Producer
from nodes import Nodes

from cluster import PROGRAM

VANS = 500


def select(folder: Path, columns: str, rest: str = "") -> list[tuple[Any, ...]]:
    query = f"select {columns} from read_parquet(?) {rest}"
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as database:
        return database.execute(query, [f"{folder}/*/*/*.parquet"]).fetchall()


def send(nodes: Nodes, stream: str, number: int) -> None:
    nodes.produce(stream, [(f"van-{van}", str(number)) for van in range(VANS)])


def assert_has_readings(folder: Path, numbers: range) -> None:
    trips = select(folder, "decode(key), list(decode(value)::int order by partition_offset)", "group by key")
    assert dict(trips) == {f"van-{van}": list(numbers) for van in range(VANS)}


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.001)


def test_every_column_is_what_consume_prints(nodes: Nodes, name: str, tmp_path: Path) -> None:
    headers = [{"name": "unit", "value": "km"}, {"name": "none"}]
    lines = [
        {"key": "a", "value": "=1+1; 'é'", "key_seq": 2**63 + 1, "headers": headers},
        {"key": "b", "value_base64": "AP8="},
        {"key": "c", "value": "", "headers": [{"name": "", "value": ""}]},
    ]
    nodes.tidelog("stream", "create", name, "--slots", 1, "--partitions", 1)
    nodes.json("produce", name, input="\n".join(map(json.dumps, lines)))
    assert nodes.json("export", name, "--to", tmp_path)[0]["records"] == 3
    pairs = [{"name": b"unit", "value": b"km"}, {"name": b"none", "value": None}]
    assert select(tmp_path, "key, value, key_seq, headers, slot", "order by key") == [
        (b"a", "=1+1; 'é'".encode(), 2**63 + 1, pairs, 0),
        (b"b", b"\0\xff", None, [], 0),
        (b"c", b"", None, [{"name": b"", "value": b""}], 0),
    ]
    printed = [it for it in nodes.json("consume", name, "--until-end") if "key" in it]
    places = "partition_id, partition_offset, slot_offset, epoch_ms(saved_at), epoch(date) / 3600 + hour::int"
    assert select(tmp_path, places, "order by partition_offset") == [
        (it["partition"], it["offset"], it["slot_offset"], it["saved_at_ms"], it["saved_at_ms"] // 3_600_000)
        for it in printed
    ]


def test_a_time_that_no_reader_can_hold_is_exported_as_null(nodes: Nodes, name: str, tmp_path: Path) -> None:
    last_of_9999 = 253_402_300_799_999
    times = [1_800_000_000_000, last_of_9999, last_of_9999 + 1, time.time_ns(), 2**63 - 1]
    nodes.tidelog("stream", "create", name, "--slots", 1, "--partitions", 1)
    producer = Producer({"bootstrap.servers": nodes.nodes[0]["kafka"], "enable.idempotence": True})
    for it in times:
        producer.produce(name, key="van-7", value="km", timestamp=it)
    assert producer.flush(60) == 0
    nodes.tidelog("export", name, "--to", tmp_path)
    exported = select(tmp_path, "epoch_ms(created_at)", "order by partition_offset")
    assert [it for (it,) in exported] == [*times[:2], None, None, None]
    assert [it["created_at_ms"] for it in nodes.json("consume", name, "--until-end") if "key" in it] == times


def test_it_resumes_after_kills_and_reshards(nodes: Nodes, name: str, tmp_path: Path) -> None:
    nodes.tidelog("stream", "create", name, "--partitions", 1)
    send(nodes, name, 0)
    command = [PROGRAM, "export", name, "--to", tmp_path, "--from", "latest", "--follow", "--every"]
    for number in range(1, 13):
        before = set(tmp_path.rglob("0*"))
        with subprocess.Popen([*command, "1h" if number == 1 else "0.02"], env=nodes.environment) as export:
            try:
                wait_until((tmp_path / "_tidelog/commits/0000000001").exists)
                send(nodes, name, number)
                wait_until(lambda before=before: set(tmp_path.rglob("0*")) - before)
            finally:
                export.kill()
        first = nodes.json("stream", "describe", name)[0]["partitions"][0]["id"]
        nodes.reshard("split", name, first)
    nodes.tidelog("export", name, "--to", tmp_path)
    assert_has_readings(tmp_path, range(1, 13))
    assert nodes.json("export", name, "--to", tmp_path) == [{"records": 0, "files": 0}]


def test_a_place_that_is_of_another_stream_or_unknown_is_left_alone(
    nodes: Nodes, name: str, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    for stream in name, f"{name}-other":
        nodes.tidelog("stream", "create", stream)
        send(nodes, stream, 0)
    nodes.tidelog("export", name, "--to", tmp_path)
    with pytest.raises(subprocess.CalledProcessError):
        nodes.tidelog("export", f"{name}-other", "--to", tmp_path)
    assert "the checkpoint is not of stream" in capfd.readouterr().err
    shutil.rmtree(tmp_path / "_tidelog")
    with pytest.raises(subprocess.CalledProcessError):
        nodes.tidelog("export", name, "--to", tmp_path)
    assert "export to an empty place" in capfd.readouterr().err
    assert_has_readings(tmp_path, range(1))
