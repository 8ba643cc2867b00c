"""Lines of JSON in a plain POST."""

import base64
import contextlib
import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE
from typing import Any

import pytest
from nodes import Nodes, SecuredNodes

from cluster import PROGRAM, freeze, wait_until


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


def status_once_served(nodes: Nodes, stream: str, body: bytes, **headers: str) -> int:
    """It sends again after 503 or no answer, as a device is told to."""
    while True:
        with contextlib.suppress(OSError):
            if (status := post(nodes, stream, body, **headers)[0]) != 503:
                return status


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


def test_a_wrong_method_is_told_why(nodes: Nodes) -> None:
    with contextlib.closing(http.client.HTTPConnection(nodes.nodes[0]["http"], timeout=60)) as connection:
        connection.request("PUT", "/streams/any/records")
        answer = connection.getresponse()
        assert (answer.status, answer.getheader("allow"), b"Allow" in answer.read()) == (
            405,
            "POST,GET,HEAD",
            True,
        )


def test_a_request_that_is_turned_away_or_cut_short_stores_nothing(nodes: Nodes, name: str) -> None:
    good = readings([1], 0)
    assert post(nodes, name, good)[0] == 404
    nodes.tidelog("stream", "create", name)
    assert post(nodes, name, good + b"\n" * 10_000)[0] == 413
    assert post(nodes, name, good, content_length=str(2**23 + 1))[0] == 413
    assert post(nodes, name, iter([good, b" " * (2**23 + 1 - len(good))]))[0] == 413
    assert post(nodes, name, good, content_encoding="gzip")[0] == 415
    assert post(nodes, name, b"", padding="x" * 2**15)[0] == 431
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
        return status_once_served(secured, name, readings([van], 0), authorization=f"Basic {basic}")

    secured.tidelog("stream", "create", name)
    writer = secured.issue(f"{name}-writer", "--produce", name)
    assert post(secured, name, readings([0], 0))[0] == 401
    assert send(1, (writer[0], secured.admin[1])) == 401
    assert send(2, secured.issue(f"{name}-stranger", "--produce", "another")) == 403
    assert send(3, secured.issue(f"{name}-reader", "--consume", name)) == 403
    assert send(4, writer) == 200
    assert stored(secured, name) == {"van-4": ["0"]}


def test_resends_through_any_node_are_stored_once_across_a_split_and_a_kill(tmp_path: Path) -> None:
    with Nodes(tmp_path) as nodes, ThreadPoolExecutor(3) as threads:
        nodes.tidelog("stream", "create", "vans", "--partitions", 1)
        first = nodes.json("stream", "describe", "vans")[0]["partitions"][0]["id"]
        for number in range(40):
            copies = [threads.submit(post, nodes, "vans", readings(range(50), number), n) for n in range(3)]
            if number == 10:
                nodes.reshard("split", "vans", first)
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
            freeze(node["pid"])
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


def test_a_deleted_stream_is_not_found_and_its_namesake_takes_the_first_request(
    nodes: Nodes, name: str
) -> None:
    nodes.tidelog("stream", "create", name)
    assert post(nodes, name, readings([1], 1))[0] == 200
    nodes.tidelog("stream", "delete", name)
    nodes.tidelog("stream", "create", name)
    assert post(nodes, name, readings([1], 2))[0] == 200
    assert stored(nodes, name) == {"van-1": ["2"]}
    nodes.tidelog("stream", "delete", name)
    # This node may be the last to hear.
    post(nodes, name, readings([1], 3))
    assert post(nodes, name, readings([1], 3))[0] == 404


def stall(nodes: Nodes, stream: str, header: str, body: bytes) -> socket.socket:
    host, port = nodes.nodes[0]["http"].split(":")
    van = socket.create_connection((host, int(port)), 30)
    van.sendall(f"POST /streams/{stream}/records HTTP/1.1\r\n{header}\r\n\r\n".encode() + body)
    return van


def test_bodies_that_stall_early_keep_no_other_out_and_can_go_on(nodes: Nodes, name: str) -> None:
    nodes.tidelog("stream", "create", name)
    with contextlib.ExitStack() as vans:
        for _ in range(20):
            vans.enter_context(stall(nodes, name, f"Content-Length: {2**23}", b'{"key'))
            last = vans.enter_context(stall(nodes, name, "Transfer-Encoding: chunked", b'5\r\n{"key\r\n'))
        time.sleep(2.5)
        assert post(nodes, name, readings([0], 0))[0] == 200
        assert post(nodes, name, readings(range(1, 9), 0, padding=1_000_000))[0] == 200
        last.sendall(b'11\r\n":"a","value":""}\r\n0\r\n\r\n')
        assert b" 200 " in last.recv(100)


def test_bodies_that_stall_with_all_the_room_are_given_up(nodes: Nodes, name: str) -> None:
    nodes.tidelog("stream", "create", name)
    with contextlib.ExitStack() as vans:
        for _ in range(2):
            vans.enter_context(stall(nodes, name, f"Content-Length: {2**23}", b" " * (2**23 - 1)))
        assert post(nodes, name, readings([0], 0))[0] == 200
        large, status, until = readings(range(1, 9), 0, padding=1_000_000), None, time.monotonic() + 30
        while status != 200:
            assert time.monotonic() < until, status
            with contextlib.suppress(OSError):
                status = post(nodes, name, large)[0]


def test_empty_headers_keep_a_node_within_its_memory(tmp_path: Path) -> None:
    cluster = Nodes(tmp_path)
    cluster.count, cluster.node_flags = 1, ["--memory", "192MiB"]
    with cluster as nodes:
        nodes.tidelog("stream", "create", "vans", "--replicas", 1)
        status, text = post(
            nodes, "vans", b'{"key":"a","value":"","headers":[' + b"{}," * 2_700_000 + b"{}]}"
        )
        assert (status, answers(text)[0]["outcome"]) == (422, "refused")
        assert nodes.peak_mib() < 192


def test_a_starting_node_never_calls_a_good_credential_wrong(tmp_path: Path) -> None:
    with SecuredNodes(tmp_path) as nodes, ThreadPoolExecutor(8) as threads:
        nodes.tidelog("stream", "create", "vans")
        login = {"authorization": "Basic " + base64.b64encode(":".join(nodes.admin).encode()).decode()}
        nodes.kill(0)
        vans = [
            threads.submit(status_once_served, nodes, "vans", readings([it], 0), **login) for it in range(8)
        ]
        nodes.up()
        assert [it.result() for it in vans] == [200] * 8


def outcomes(nodes: Nodes, stream: str, lines: list[dict[str, Any]]) -> list[str]:
    body = "".join(json.dumps({"key": "van", "value": ""} | it) + "\n" for it in lines)
    return [json.loads(it)["outcome"] for it in post(nodes, stream, body.encode())[1].splitlines()]


def test_a_malformed_first_reading_can_be_mended(nodes: Nodes, name: str) -> None:
    nodes.tidelog("stream", "create", name)
    assert outcomes(nodes, name, [{"key_seq": 1, "value": 120}, {"key_seq": 2}]) == ["refused"] * 2
    assert outcomes(nodes, name, [{"key_seq": 1}, {"key_seq": 2}]) == ["saved"] * 2


def test_an_untrue_header_fails_no_other_line_of_its_key(nodes: Nodes, name: str) -> None:
    nodes.tidelog("stream", "create", name, "--slots", 1, "--key-seq-header")
    untrue = {"headers": [{"name": "key_seq", "value": "7"}]}
    assert outcomes(nodes, name, [{"key_seq": 1}, {}, untrue, {}]) == ["saved", "saved", "refused", "saved"]


def test_large_posts_to_streams_that_are_down_hold_up_no_small_one(tmp_path: Path) -> None:
    with Nodes(tmp_path) as nodes, ThreadPoolExecutor(5) as senders:
        by_node: list[list[str]] = [[], [], []]
        while len(by_node[1]) < 5 or not by_node[0]:
            stream = f"s{sum(map(len, by_node))}"
            nodes.tidelog("stream", "create", stream, "--replicas", 1, "--partitions", 1)
            by_node[nodes.leader_of(stream)].append(stream)
            assert status_once_served(nodes, stream, readings([0], 1)) == 200
        nodes.kill(1)
        large = readings(range(1, 9), 1, 1_000_000)
        stuck = [senders.submit(post, nodes, it, large, query="?deadline=20") for it in by_node[1][:5]]
        while not any(it.done() for it in stuck):
            began = time.monotonic()
            assert status_once_served(nodes, by_node[0][0], readings([0], 1)) == 200
            assert time.monotonic() - began < 15
            time.sleep(0.2)


@contextlib.contextmanager
def paused_node_of(nodes: Nodes, client_pid: int) -> Iterator[None]:
    sockets = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
    used = {it.split()[4] for it in sockets if f"pid={client_pid}," in it}
    entry = max(nodes.nodes, key=lambda it: it["listen"] in used)
    freeze(entry["pid"])
    try:
        yield
    finally:
        os.kill(entry["pid"], signal.SIGCONT)


def test_an_idle_producer_saves_what_it_sends_to_a_paused_node(tmp_path: Path) -> None:
    with Nodes(tmp_path) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1, "--retention", "5s")
        command = [PROGRAM, "produce", "s", "--json"]
        with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True, env=nodes.environment) as producer:

            def send() -> str:
                assert producer.stdout
                print('{"key": "van", "value": ""}', file=producer.stdin, flush=True)
                return str(json.loads(producer.stdout.readline())["outcome"])

            def oldest() -> int:
                return int(nodes.json("stream", "describe", "s", "--lineage")[0]["partitions"][0]["id"])

            first = oldest()
            send()
            nodes.reshard("split", "s", first)
            wait_until(lambda: oldest() != first, "it has expired")
            nodes.tidelog("stream", "configure", "s", "--retention", "1h")
            # Its holders answer for it a little longer.
            time.sleep(10)
            with paused_node_of(nodes, producer.pid):
                assert send() == "saved"


def test_a_producer_that_has_missed_many_reshards_outlasts_a_pause(tmp_path: Path) -> None:
    with Nodes(tmp_path) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 2, "--retention", "5s")
        command = [PROGRAM, "produce", "s", "--json"]
        with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True, env=nodes.environment) as producer:

            def send(key: str, value: str = "") -> Any:
                assert producer.stdout
                print(json.dumps({"key": key, "value": value}), file=producer.stdin, flush=True)
                return json.loads(producer.stdout.readline())

            def is_kept(partition: int) -> bool:
                (stream,) = nodes.json("stream", "describe", "s", "--lineage")
                return any(it["id"] == partition for it in stream["partitions"])

            first = last = send("van")["partition"]
            for _ in range(70):
                children = nodes.reshard("split", "s", last)
                (last,) = nodes.reshard("merge", "s", *children)
            wait_until(lambda: not is_kept(first), "it has expired")
            nodes.tidelog("stream", "configure", "s", "--retention", "1h")
            # Its holders answer for it a little longer.
            time.sleep(10)
            assert send("cab")["partition"] != last, "that key is in the other half"
            with paused_node_of(nodes, producer.pid):
                answer = send("van", "last")
        stored = [it.get("value") for it in nodes.json("consume", "s", "--until-end")].count("last")
        assert (answer["outcome"], stored) == ("saved", 1)


@pytest.mark.parametrize("version", ["--http1.1", "--http2"])
def test_a_wrong_credential_is_answered_once_its_body_has_come(
    secured: SecuredNodes, name: str, version: str, tmp_path: Path
) -> None:
    """A client that is answered while it sends can report the reset that follows, and not the status."""
    (tmp_path / "body").write_bytes(b"x" * 100_000)
    command = ["curl", "--silent", version, "--cacert", secured.authority, "--user", "wrong:wrong"]
    command += ["--header", "Expect:", "--data-binary", f"@{tmp_path}/body", "--output", os.devnull]
    command += ["--write-out", "%{http_code} %{size_upload} %{num_connects}\n"]
    url = f"{secured.url()}/streams/{name}/records"
    ran = subprocess.run([*command, url + "?try=[1-50]"], stdout=PIPE, text=True, check=False)
    assert ran.stdout.splitlines() == ["401 100000 1"] + ["401 100000 0"] * 49


def test_a_gap_fails_only_its_own_key_and_a_bridge_that_repeats_all_gets_past_it_after_a_wait(
    nodes: Nodes,
) -> None:
    nodes.tidelog("stream", "create", "bridged", "--key-seq-wait", "1s")
    body = readings([1, 2], 1) + readings([2], 2) + readings([1, 2], 3) + readings([1], 6)
    status, text = post(nodes, "bridged", body)
    told = [(it["outcome"], it.get("expected")) for it in answers(text)]
    assert (status, told) == (422, [("saved", None)] * 3 + [("refused", 2), ("saved", None), ("refused", 2)])
    wait_until(lambda: post(nodes, "bridged", body)[0] == 200, "the wait ends")
    assert stored(nodes, "bridged") == {"van-1": ["1", "3", "6"], "van-2": ["1", "2", "3"]}
    status, text = post(nodes, "bridged", readings([1], 2))
    assert (status, answers(text)[0]["stray"]) == (200, True)
    (stray,) = nodes.json("stream", "strays", "bridged")
    status, text = post(nodes, "bridged", json.dumps(stray).encode())
    assert status == 422 and "tidelog produce" in text
