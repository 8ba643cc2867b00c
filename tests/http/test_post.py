"""Lines of JSON in a plain POST."""

import base64
import http.client
import json
import os
import signal
import socket
import ssl
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from nodes import Nodes, SecuredNodes


def post(
    nodes: Nodes, stream: str, body: bytes | Iterable[bytes], node: int = 0, query: str = "", **headers: str
) -> tuple[int, str]:
    address = nodes.nodes[node]["http"]
    if nodes.authority:
        context = ssl.create_default_context(cafile=nodes.authority)
        connection = http.client.HTTPSConnection(address, timeout=60, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=60)
    try:
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        connection.request("POST", f"/streams/{stream}/records{query}", body, named)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def readings(vans: Iterable[int], number: int, padding: int = 0) -> bytes:
    value = str(number) + " " * padding
    lines = ({"key": f"van-{van}", "value": value, "key_seq": number} for van in vans)
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def stored(nodes: Nodes, stream: str) -> dict[str, list[str]]:
    by_key: dict[str, list[str]] = {}
    for line in nodes.json("consume", stream, "--until-end"):
        if "key" in line:
            by_key.setdefault(line["key"], []).append(line["value"])
    return by_key


def answers(text: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text.splitlines()]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_lines_get_the_answers_that_produce_gives(nodes: Nodes, name: str, encoding: str) -> None:
    lines = [
        '{"key": "a", "value": "é", "key_seq": 5, "headers": [{"name": "unit", "value": "km"}]}',
        '{"key": "a", "value": "a gap", "key_seq": 7}',
        "",
        "a plain line",
        '{"key": "a", "value": "again", "key_seq": 5}',
        '{"key": "b", "vlaue": "x"}',
        json.dumps({"key": "b", "value": "x" * (2**20 + 1)}),
        '{"key_base64": "Yg==", "value": "last"}',
    ]
    for stream in name, f"{name}-twin":
        nodes.tidelog("stream", "create", stream, "--partitions", 1)
    expected = sorted(
        nodes.json("produce", f"{name}-twin", input="\n".join(lines)), key=lambda it: it["line"]
    )
    status, text = post(nodes, name, "\r\n".join(lines).encode(encoding))
    assert status == 422
    assert [it | {"partition": 0} for it in answers(text)] == [it | {"partition": 0} for it in expected]
    assert stored(nodes, name) == {"a": ["é"], "b": ["last"]}


def test_a_request_that_is_turned_away_or_cut_short_stores_nothing(nodes: Nodes, name: str) -> None:
    good = readings([1], 0)
    assert post(nodes, name, good)[0] == 404
    nodes.tidelog("stream", "create", name)
    assert post(nodes, name, good + b"\n" * 10_000)[0] == 413
    assert post(nodes, name, good, content_length=str(2**23 + 1))[0] == 413
    assert post(nodes, name, iter([good, b" " * (2**23 + 1 - len(good))]))[0] == 413
    assert post(nodes, name, good, content_encoding="gzip")[0] == 415
    assert post(nodes, name, good, origin="http://another.example")[0] == 403
    for query in "deadline=0", "deadline=-1", "deadline=NaN", "deadline=301", "dedline=1":
        assert post(nodes, name, good, query=f"?{query}")[0] == 400
    host, port = nodes.nodes[0]["http"].split(":")
    with socket.create_connection((host, int(port))) as cut:
        cut.sendall(f"POST /streams/{name}/records HTTP/1.1\r\nContent-Length: 999\r\n\r\n".encode() + good)
        cut.shutdown(socket.SHUT_WR)
        assert b" 200 " not in cut.recv(100)
    assert post(nodes, name, b"") == (200, "")
    assert post(nodes, name, iter([readings(range(2, 10_002), 0)]))[0] == 200
    assert stored(nodes, name) == {f"van-{van}": ["0"] for van in range(2, 10_002)}


def test_only_a_credential_that_may_produce_stores_anything(secured: SecuredNodes, name: str) -> None:
    def send(van: int, credential: tuple[str, str]) -> int:
        basic = base64.b64encode(":".join(credential).encode()).decode()
        return post(secured, name, readings([van], 0), authorization=f"Basic {basic}")[0]

    secured.tidelog("stream", "create", name)
    writer = secured.issue(f"{name}-writer", "--produce", name)
    assert post(secured, name, readings([0], 0))[0] == 401
    assert send(1, (writer[0], secured.admin[1])) == 401
    assert send(2, secured.issue(f"{name}-stranger", "--produce", "another")) in (401, 403)
    assert send(3, secured.issue(f"{name}-reader", "--consume", name)) in (401, 422)
    assert send(4, writer) == 200
    assert stored(secured, name) == {"van-4": ["0"]}


def test_resends_through_any_node_are_stored_once_across_a_split_and_a_kill(tmp_path: Path) -> None:
    with Nodes(tmp_path) as nodes, ThreadPoolExecutor(3) as threads:
        nodes.tidelog("stream", "create", "vans", "--partitions", 1)
        first = nodes.json("stream", "describe", "vans")[0]["partitions"][0]["id"]
        for number in range(40):
            copies = [threads.submit(post, nodes, "vans", readings(range(50), number), n) for n in range(3)]
            if number == 10:
                nodes.tidelog("partition", "split", "vans", first)
            if number == 20:
                nodes.kill(0)
            assert [copy.result()[0] for copy in copies[1:]] == [200, 200]
        assert stored(nodes, "vans") == {f"van-{van}": list(map(str, range(40))) for van in range(50)}


def test_without_a_majority_lines_end_at_their_deadline_and_memory_is_bounded(tmp_path: Path) -> None:
    cluster = Nodes(tmp_path)
    cluster.node_flags = ["--memory", "256MiB"]
    with cluster as nodes, ThreadPoolExecutor(40) as threads:
        nodes.tidelog("stream", "create", "vans")
        assert post(nodes, "vans", readings([0], 0))[0] == 200
        for node in nodes.nodes[1:]:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            bodies = [readings([van], 0, padding=1_000_000) for van in range(1, 41)]
            results = list(threads.map(lambda body: post(nodes, "vans", body, query="?deadline=5"), bodies))
        finally:
            for node in nodes.nodes[1:]:
                os.kill(node["pid"], signal.SIGCONT)
        counts = Counter(status for status, _ in results)
        assert set(counts) == {422, 429} and counts[422] < counts[429], counts
        kept = stored(nodes, "vans")
        for van, (status, text) in enumerate(results, 1):
            assert f"van-{van}" not in kept or status == 422 and answers(text)[0]["outcome"] == "unknown"
