"""Promises that only some settings bring into play."""

import base64
import hashlib
import json
import re
import signal
import time
from functools import partial

from harness import disks
from harness.packed import places
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario
from harness.traffic import STREAM

from .crashes import LONG_S

LAST_ANSWERS_S = 3


def _produce(s, stream, *lines, flags=()):
    return s.cli.call("produce", stream, *flags, stdin="".join(json.dumps(line) + "\n" for line in lines))


def _records(s, stream):
    return [line for line in s.cli.call("consume", stream, "--until-end").objects if "key" in line]


@scenario(nodes=7, stream_flags=("--replicas", 5))
def five_replicas(s):
    """Two may go, and writes carry on. Three may not. The metadata group is left its majority."""
    for count, spared in ((2, "all"), (3, ())):
        voters = s.cluster.status()["metadata"]["voters"]
        replicas = sorted(s.any_partition()["replicas"], key=voters.__contains__)
        nodes = [s.cluster.at(address) for address in replicas[:count]]
        assert len(replicas) == 5 and 2 * len(set(replicas[:2]) & set(voters)) < len(voters), (
            replicas,
            voters,
        )
        s.cluster.kill(*nodes, spared=spared)
        time.sleep(LONG_S)
        s.cluster.start(*nodes)
        s.cluster.await_healthy()


@scenario(nodes=3)
def small_print(s):
    for question in (
        _md5_places_keys,
        _any_bytes_are_kept,
        _a_deleted_stream_ends_its_group,
        partial(_produce_stops_when_told, told=signal.SIGTERM),
        partial(_produce_stops_when_told, told=signal.SIGINT),
    ):
        question(s)


def _md5_places_keys(s):
    s.cli.call("stream", "create", "md5", "--partitions", 8, "--hash", "md5")
    _produce(s, "md5", *({"key": f"van-{n}", "value": ""} for n in range(100)))
    partitions = {each["id"]: each for each in s.cli.call("stream", "describe", "md5", "--lineage").json["partitions"]}
    placed = [
        (hashlib.md5(each["key"].encode()).hexdigest()[:16], partitions[each["partition"]])
        for each in _records(s, "md5")
    ]
    right = sum(partition["first_hash"] <= key_hash <= partition["last_hash"] for key_hash, partition in placed)
    s.expect("B3", right == 100, "with --hash md5, a key's place is the top of its MD5", right)


def _any_bytes_are_kept(s):
    line = dict.fromkeys(("key_base64", "value_base64"), base64.b64encode(bytes(range(256))).decode())
    for stream in ("original", "copy"):
        s.cli.call("stream", "create", stream)
    _produce(s, "original", line)
    _produce(s, "copy", *_records(s, "original"))
    copied = [{field: each.get(field) for field in line} for each in _records(s, "copy")]
    s.expect("B4", copied == [line], "any bytes survive a copy from stream to stream", copied)


def _a_deleted_stream_ends_its_group(s):
    s.cli.call("stream", "create", "brief")
    _produce(s, "brief", {"key": "van-7", "value": "text"})
    ends = []
    member = s.record.background(lambda: ends.append(s.cli.call("consume", "brief", "--group", "mourners")))
    assert within(30, lambda: "mourners" in s.cli.call("group", "list").out)
    s.cli.call("stream", "delete", "brief")
    member.join()
    s.expect("G6", ends[0].code == 1 and ends[0].err, "a deleted stream's member gets an error", ends)
    s.expect("G6", within(30, lambda: "mourners" not in s.cli.call("group", "list").out), "its group is removed")


def _produce_stops_when_told(s, told):
    """Its last line is in doubt, for no node answers."""
    s.cli.call("stream", "create", stream := f"halted-{told.value}")
    producer = s.cli.spawn("bystander", "produce", stream)
    producer.send([{"key": "van-7", "value": "first"}])
    assert within(30, lambda: producer.lines_received)
    s.cluster.pause(*s.cluster.nodes)
    producer.send([{"key": "van-7", "value": "second"}])
    time.sleep(1)
    producer.signal(told)
    ended = producer.exits_within(LAST_ANSWERS_S + 1)
    s.cluster.resume(*s.cluster.nodes)
    saw = (ended, producer.code, producer.lines_received)
    s.expect("I17", saw == (True, 1, 2), f"on {told.name}, produce answers all that it sent and exits with 1", saw)


@scenario(nodes=3, secured=True)
def credentials(s):
    """Rights are kept to, and a revocation holds on every node, through a restart of all."""
    file = s.folder / "gateways.toml"
    s.cli.call("stream", "create", "guarded")
    made = s.cli.call("credential", "create", "gateways", "--produce", "guarded", "--out", file)
    as_gateway = ("--credentials", file)
    reply = _produce(s, "guarded", {"key": "van-7", "value": "allowed"}, flags=as_gateway)
    s.expect("T1", reply.json.get("outcome") == "saved", "a credential may use its rights", reply)
    for order in (
        ("consume", "guarded", "--until-end"),
        ("partition", "split", "guarded", open_partitions(s.cli, "guarded")[0]["id"]),
        ("stream", "delete", "guarded"),
        ("stream", "describe", STREAM),
        ("stream", "list"),
        ("credential", "list"),
    ):
        reply = s.cli.call(*order, *as_gateway)
        s.expect("T1", reply.code == 1 and "lacks the right" in reply.err, "and no others", (order, reply))
    monitor = s.folder / "monitor.toml"
    s.cli.call("credential", "create", "prometheus", "--monitor", "--out", monitor)
    orders = (("status",), ("stream", "list"), ("stream", "describe", STREAM), ("consume", "guarded", "--until-end"))
    codes = [s.cli.call(*order, "--credentials", monitor).code for order in orders]
    s.expect("T1", codes == [0, 1, 1, 1], "a monitor sees the status and nothing else", codes)
    assert s.cli.call("credential", "revoke", made.json["id"]).code == 0
    s.cluster.kill(*s.cluster.nodes)
    s.cluster.start(*s.cluster.nodes)
    s.cluster.await_healthy()
    for node in s.cluster.nodes:
        flags = (*as_gateway, "--cluster", node.address, "--deadline", 3)
        _produce(s, "guarded", {"key": "van-7", "value": "revoked"}, flags=flags)
    values = [each["value"] for each in _records(s, "guarded")]
    s.expect("T2", values == ["allowed"], "a revoked credential writes nothing", values)
    _expect_no_secret_is_kept(s, file, monitor, s.folder / "secrets/admin.toml")


def _expect_no_secret_is_kept(s, *credentials):
    secrets = [re.search(rb'^secret = "(.+)"', each.read_bytes(), re.MULTILINE)[1] for each in credentials]
    for node in s.cluster.nodes:
        files = {**disks.copy(node.dir), node.log.name: node.log.read_bytes()}
        leaks = [name for name, content in files.items() if any(places(name, content, each) for each in secrets)]
        s.expect("T3", not leaks, "no secret is in a data folder or a log", leaks)
