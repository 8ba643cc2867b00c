"""What an operator does, and what the cluster does by itself: restarts, drains, repair, retention, forced seals."""

import json
import time

from harness import disks
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

from .crashes import LONG_S

HANDOVER_S = 3


def _lines(count, tag, padding=0):
    return "".join(
        json.dumps({"key": f"van-{n % 50:08}", "value": f"{tag}{n}" + " " * padding}) + "\n" for n in range(count)
    )


def _save(s, stream, lines):
    answers = s.cli.call("produce", stream, stdin=lines).objects
    all_saved = [answer["outcome"] for answer in answers] == ["saved"] * lines.count("\n")
    s.expect("I6", all_saved, "without a deadline, good lines are saved", answers)


def _read(s, stream, *flags):
    """The reply, its values and its last checkpoint."""
    reply = s.cli.call("consume", stream, "--until-end", *flags, patience_s=30)
    tokens = [line["checkpoint"] for line in reply.objects if "checkpoint" in line]
    return reply, [line["value"].strip() for line in reply.objects if "value" in line], tokens[-1] if tokens else None


def _names(count, tag):
    return sorted(f"{tag}{n}" for n in range(count))


@scenario()
def rolling_restart(s):
    for node in s.cluster.nodes:
        code, seconds = s.cluster.terminate(node)
        s.expect("O4", code == 0 and seconds < HANDOVER_S + 1, "SIGTERM ends a node after 3 s at most", (code, seconds))
        s.cluster.start(node)
        s.cluster.await_healthy()
        s.expect("O4", node.fetch("/healthz") and node.fetch("/readyz"), "a node that has joined is ready")


@scenario(nodes=3)
def replace_every_node(s):
    """Three nodes join, and the bootstrap nodes are drained and destroyed in turn."""
    hopeless = s.cli.call("node", "drain", s.cluster.nodes[0].address, patience_s=3)
    s.expect("O3", hopeless.code != 0, "with nowhere to move to, a node is not called safe to stop", hopeless)
    s.cli.call("node", "undrain", s.cluster.nodes[0].address)
    bootstrap_nodes, newcomers = list(s.cluster.nodes), [s.cluster.add() for _ in range(3)]
    s.cli.addresses += [node.address for node in newcomers]
    loaded = within(
        15, lambda: all(any(node.address in each["replicas"] for each in open_partitions(s.cli)) for node in newcomers)
    )
    s.expect("O2", loaded, "new nodes take load within seconds")
    for node in bootstrap_nodes:
        reply = s.cli.call("node", "drain", node.address, patience_s=90)
        s.expect("O3", reply.code == 0, "a drain returns", reply)
        s.cluster.kill(node)
        disks.wipe(node.dir)
        lineage = s.cli.call("stream", "describe", "vans", "--lineage").json["partitions"]
        left = [each["id"] for each in lineage if node.address in each["replicas"]]
        status = s.cluster.status()
        s.expect(
            "O3",
            not left and node.address not in status["metadata"]["voters"],
            "a drained node holds nothing",
            (left, status),
        )
        s.cluster.note("it was drained, and so is no loss", well=[node])


@scenario()
def drain_under_fire(s):
    """A draining node and the metadata leader die. Once it is drained it stops, and another node loses its disk."""
    time.sleep(5)
    node, other = s.random.sample(s.cluster.nodes, 2)
    s.cli.call("node", "drain", node.address, "--no-wait")
    for victim in (node, s.cluster.at(s.cluster.status()["metadata"]["leader"])):
        s.cluster.kill(victim)
        s.cluster.start(victim)
        time.sleep(0.3)
    reply = s.cli.call("node", "drain", node.address, patience_s=90)
    s.expect("O3", reply.code == 0, "a drain returns", reply)
    s.cluster.kill(node, other, spared="all")
    disks.wipe(other.dir)
    time.sleep(LONG_S)
    s.cluster.start(other)
    s.cluster.await_healthy()


@scenario(nodes=6, is_long=True)
def drains_beside_a_failure(s):
    """Two nodes drain while a third is cut off and a fourth stalls. Each is destroyed as soon as it is called safe."""
    time.sleep(5)
    *leavers, absent, sleeper = s.random.sample(s.cluster.nodes, 4)

    def drain(node):
        reply = s.cli.call("node", "drain", node.address, patience_s=120)
        if s.expect("O3", reply.code == 0, "a drain returns", reply):
            drained.append(node)

    drained = []
    s.cluster.cut(absent, clients=False)
    draining = [s.record.background(drain, node) for node in leavers]
    time.sleep(s.random.uniform(0, 1))
    s.cluster.pause(sleeper)
    time.sleep(2)
    s.cluster.resume(sleeper)
    while drained or any(thread.is_alive() for thread in draining):
        if node := within(1, lambda: drained and drained.pop(), every_s=0.01):
            s.cluster.kill(node)
            disks.wipe(node.dir)
            s.cluster.note("it was drained, and so is no loss", well=[node])
            s.cli.call("stream", "describe", "vans", "--lineage")
    time.sleep(LONG_S)
    s.traffic.read_everything()
    s.cluster.heal(absent)


@scenario(is_long=True)
def deaths_for_good(s):
    """Two of five nodes go, one after the other. The cluster must have repaired the first loss by the second."""
    voters = s.cluster.status()["metadata"]["voters"]
    s.expect("O8", len(voters) == 5, "five bootstrap nodes make five voters", voters)
    for _ in range(2):
        node = s.victim()
        s.cluster.kill(node)
        disks.wipe(node.dir)
        time.sleep(LONG_S)
        s.cluster.await_healthy("O1", limit_s=120)
        status = s.cluster.status()
        s.expect("O1", node.address not in status["metadata"]["voters"], "a dead voter is replaced", status)
        s.cluster.note("it has been replaced", well=[node])


@scenario(nodes=7)
def forced_seal(s):
    """On a stream of its own, two of whose nodes are away for long enough to pass for dead."""
    s.cli.call("stream", "create", "doomed")
    _save(s, "doomed", _lines(200, "old"))
    _, _, checkpoint = _read(s, "doomed")
    partition = open_partitions(s.cli, "doomed")[0]
    force = ("partition", "force-seal", "doomed", partition["id"])
    s.expect("O5", s.cli.call(*force, "--accept-loss").code == 1, "a healthy partition cannot be forced")
    voters = s.cluster.status()["metadata"]["voters"]
    gone = [s.cluster.at(address) for address in sorted(partition["replicas"], key=voters.__contains__)[:2]]
    s.cluster.kill(*gone)
    time.sleep(15)
    asked = s.cli.call(*force)
    s.expect(
        "O5",
        open_partitions(s.cli, "doomed")[0]["id"] == partition["id"] and "lost" in asked.out + asked.err,
        "it first says what may be lost, and does nothing",
        asked,
    )
    forced = s.cli.call(*force, "--accept-loss")
    if s.expect("O5", forced.code == 0, "the forced seal is done", forced):
        _save(s, "doomed", _lines(200, "new"))
    s.cluster.start(*gone)
    s.cluster.await_healthy()
    reply, values, _ = _read(s, "doomed")
    s.expect(
        "O5", sorted(values) == _names(200, "new") + _names(200, "old"), "what the survivor had is kept", reply.err
    )
    reply, values, _ = _read(s, "doomed", "--checkpoint", checkpoint)
    s.expect("O5", sorted(values) == _names(200, "new"), "an earlier checkpoint skips nothing new", reply.err)


@scenario()
def retention(s):
    for stream, limit in (
        ("by-age", ("--retention", "4s")),
        ("by-size", ("--retention-bytes", "300KB", "--roll-bytes", "100KB")),
    ):
        created = s.cli.call("stream", "create", stream, "--partitions", 2, *limit)
        assert created.code == 0, created
        _, _, expired = _read(s, stream)
        s.cli.call("group", "reset", stream, "late", "--from", "start")
        node = s.victim()
        s.cluster.kill(node)
        _outlive_retention(s, stream)
        s.cluster.start(node)
        for flags in (("--checkpoint", expired), ("--group", "late")):
            reply, _, _ = _read(s, stream, *flags)
            s.expect(
                "P5",
                reply.code == 1 and any(map(str.isdigit, reply.err)),
                f"an expired {flags[0][2:]} is an error that names the gap",
                (reply.code, reply.err),
            )
        _save(s, stream, _lines(10, "fresh"))
        reply, values, _ = _read(s, stream)
        s.expect(
            "O7",
            reply.code == 0 and set(_names(10, "fresh")) <= set(values),
            "what is young is kept",
            (reply.code, reply.err),
        )
        s.cluster.await_healthy()


def _outlive_retention(s, stream):
    first = {each["id"] for each in open_partitions(s.cli, stream)}

    def first_are_gone():
        _save(s, stream, _lines(100, "old", padding=1000))
        return not first & {
            each["id"] for each in s.cli.call("stream", "describe", stream, "--lineage").json["partitions"]
        }

    s.expect("O7", within(60, first_are_gone, every_s=1), "old partitions leave the lineage", stream)
