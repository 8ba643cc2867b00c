"""Bad input and wrong commands, which must get a clear error and harm nothing. Also the local cluster's commands."""

import contextlib
import json
import os
import signal
import socket
import time

from harness.network import CLIENTS
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

MIB = 1 << 20


def _fails(s, what, *args, code=1, **options):
    reply = s.cli.call(*args, **options)
    s.expect(
        "B2", reply.code == code and reply.err.strip() and "panicked" not in reply.err, f"{what} is an error", reply
    )
    return reply


@scenario()
def bad_input(s):
    s.cli.call("stream", "create", "scratch", "--partitions", 3)
    for probe in (_send_garbage, _send_bad_lines, _number_readings, _give_bad_commands, _misplace_nodes):
        s.record.guarded(probe, s)


def _send_garbage(s):
    """Random bytes, huge lengths, and the mangled opening of a real client's conversation."""
    with socket.create_server(("127.0.0.1", 0)) as trap:
        s.record.background(lambda: s.cli.call("status", "--timeout", 1, via=f"127.0.0.1:{trap.getsockname()[1]}"))
        with trap.accept()[0] as caught:
            time.sleep(0.3)
            greeting = caught.recv(4096)
    for _ in range(1500):
        mangled = bytearray(greeting)
        mangled[s.random.randrange(len(mangled))] = s.random.randrange(256)
        noise = s.random.choice([b"", b"\xff" * 12, s.random.randbytes(s.random.choice([3, 60, 9000]))])
        payload = s.random.choice(
            [
                noise,
                mangled + noise,
                greeting[: s.random.randrange(len(greeting))] + noise,
                b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 99999999999\r\n\r\n" + noise,
            ]
        )
        with (
            contextlib.suppress(OSError),
            socket.create_connection(
                (s.random.choice(s.cluster.nodes).host, s.random.choice([7450, 7450, 7451])), timeout=1
            ) as connection,
        ):
            connection.sendall(payload)


def _outcomes(s, lines):
    reply = s.cli.call("produce", "scratch", stdin="".join(line + "\n" for line in lines))
    return reply, sorted(reply.objects, key=lambda answer: answer["line"])


def _send_bad_lines(s):
    good = [
        {"key": "biggest", "value": "x" * MIB},
        {"key": "k" * 65536, "value": ""},
        {"key": "escaped", "value": "\0" * MIB},
        {"key": "ünï\n", "value": '\u2028😀"\\'},
    ]
    bad = [
        "",
        "{",
        "[]",
        "null",
        '{"key": 1, "value": "v"}',
        '{"key": "k"}',
        '{"value": "v"}',
        "[" * 100_000,
        '{"key": "k", "value": "v", "key_seq": -1}',
        '{"key": "k", "value_base64": "!"}',
        "x" * 9 * MIB,
        json.dumps({"key": "k", "value": "x" * (MIB + 1)}),
        json.dumps({"key": "k" * 65537, "value": "v"}),
    ]
    reply, answers = _outcomes(s, bad + [json.dumps(each) for each in good])
    s.expect(
        "B1",
        reply.code == 0 and [each["outcome"] for each in answers] == ["refused"] * len(bad) + ["saved"] * len(good),
        "bad lines are refused, and the rest go on",
        answers,
    )
    read = s.cli.call("consume", "scratch", "--until-end").objects
    s.expect(
        "B1",
        sorted((each["key"], each["value"]) for each in read if "key" in each)
        == sorted((each["key"], each["value"]) for each in good),
        "just the good lines are stored, unchanged",
    )


def _number_readings(s):
    def send(key, *numbers):
        return _outcomes(s, [json.dumps({"key": key, "value": "v", "key_seq": number}) for number in numbers])[1]

    answers = send("van", 7, 8, 8, 10, 9, 7) + send("last", 2**64 - 1, 0, 2**64 - 1)
    s.expect(
        "P7",
        [each["outcome"][0] for each in answers] == list("sssrsssus") and "9" in answers[3]["reason"],
        "a gap is refused with the number expected",
        answers,
    )
    s.expect(
        "P7",
        s.cli.call("stream", "last-key-seq", "scratch", "van").json["key_seq"] == 9,
        "the last number can be asked for",
    )


def _give_bad_commands(s):
    a, b, c = open_partitions(s.cli, "scratch")
    token = s.cli.call("consume", "scratch", "--until-end", "--from", "end").json["checkpoint"]
    half = s.cli.call("consume", "scratch", "--until-end", "--from", "end", "--range", f"{0:016x}..{2**63:016x}").json[
        "checkpoint"
    ]
    read = ("consume", "scratch", "--until-end", "--checkpoint")
    for place in s.random.sample(range(len(token) - 1), 8):
        reply = s.cli.call(*read, token[:place] + ("A" if token[place] != "A" else "B") + token[place + 1 :])
        s.expect("B2", reply.code in (1, 2) and not reply.out, "a damaged checkpoint is an error", reply)
    _fails(s, "another stream's checkpoint", "consume", "vans", "--until-end", "--checkpoint", token)
    _fails(s, "another range's checkpoint", *read, half, "--range", f"{0:016x}..{2**64 - 1:016x}")
    _fails(s, "reading an unknown stream", "consume", "unknown")
    _fails(s, "writing to an unknown stream", "produce", "unknown", stdin='{"key": "k", "value": "v"}\n')
    _fails(s, "making a stream twice", "stream", "create", "scratch", "--partitions", 2)
    _fails(s, "wrong usage", "partition", "split", "scratch", code=2)
    assert s.cli.call("partition", "roll", "scratch", b["id"]).code == 0
    for order in (
        ("merge", a["id"], c["id"]),
        ("merge", a["id"], a["id"]),
        ("split", b["id"]),
        ("split", 10**9),
        ("split", a["id"], "--at", a["first_hash"]),
        ("split", a["id"], "--at", c["last_hash"]),
    ):
        reply = _fails(s, "an impossible reshard", "partition", order[0], "scratch", *order[1:])
        s.expect("I12", reply.json.get("outcome") == "refused", "an impossible reshard is refused", reply)
    s.cli.call("stream", "delete", "scratch")
    s.cli.call("stream", "create", "scratch")
    _fails(s, "a deleted stream's checkpoint", *read, token)


def _misplace_nodes(s):
    options = {"json_flag": (), "patience_s": 15}
    _fails(s, "sharing a folder", "node", "--dir", s.cluster.nodes[0].dir, **options)
    with socket.create_server(("127.0.0.1", 7450)):
        _fails(s, "a port in use", "node", "--dir", s.folder / "data/spare", **options)
    for host in (CLIENTS, "0.0.0.0"):
        where = ("--listen", f"{host}:7460", "--advertise", f"{CLIENTS}:7460")
        exposed = s.cli.call("node", "--dir", s.folder / "data/spare", *where, **options)
        is_refused = exposed.code in (1, 2) and "--insecure" in exposed.err
        s.expect("B2", is_refused, "beyond loopback a node needs security", exposed)
    before = s.cluster.status()["id"]
    s.expect(
        "I15", s.cli.call("init").code == 0 and s.cluster.status()["id"] == before, "a second init changes nothing"
    )
    loner = s.record.background(
        lambda: s.cli.call(
            "node", "--dir", s.folder / "data/loner", "--seeds", "127.0.0.1:7450", json_flag=(), patience_s=6
        )
    )
    time.sleep(3)
    _fails(s, "asking a node that nobody has bootstrapped", "status", "--timeout", 2, via="127.0.0.1:7450")
    loner.join()


@scenario(nodes=3)
def local_cluster(s):
    folder = s.folder / "data/local"
    up = s.cli.call("cluster", "up", "--nodes", 3, "--dir", folder).json
    s.expect("I16", s.cli.call("status", via=up["cluster"]).json["healthy"], "cluster up returns when it is ready")
    os.kill(up["nodes"][0]["pid"], signal.SIGKILL)
    time.sleep(0.5)
    again = s.cli.call("cluster", "up", "--nodes", 3, "--dir", folder).json
    same = [a["pid"] == b["pid"] for a, b in zip(up["nodes"], again["nodes"])]
    s.expect("I16", same == [False, True, True], "again, it restarts just the dead", again)
    s.cli.call("cluster", "down", "--dir", folder, json_flag=())
    s.expect("I16", s.cli.call("status", "--timeout", 1, via=up["cluster"]).code == 1, "cluster down stops them")

    stranger = s.record.background(
        lambda: s.cli.call(
            "node",
            "--dir",
            up["nodes"][0]["dir"],
            "--listen",
            f"{CLIENTS}:7450",
            "--insecure",
            "--seeds",
            ",".join(s.cli.addresses),
            json_flag=(),
            patience_s=5,
        )
    )
    joined = within(5, lambda: len(s.cluster.status()["nodes"]) > 3)
    s.expect("I15", not joined, "a node of another cluster is refused")
    stranger.join()
