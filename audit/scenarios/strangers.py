"""Other clusters at our addresses, a backup of our own that is started, and a store that is emptied."""

import json
import subprocess
import time

from harness import disks
from harness.record import within
from harness.side import Side
from harness.stage import scenario
from harness.traffic import STREAM

from .crashes import LONG_S
from .restores import note_lineage
from .store import CATCH_UP_S, WITH_A_STORE, await_releases, released, sealed


def _run_node(s, enter, folder, address, seeds, *flags):
    argv = s.cli.argv("node", "--dir", folder, "--listen", address, "--seeds", seeds, "--insecure", *flags)
    with open(s.folder / f"{folder.name}.log", "a") as log:
        return subprocess.Popen([*enter, *argv], stdout=log, stderr=log)


def _values(s, stream, *flags, via=None):
    reply = s.cli.call("consume", stream, "--until-end", *flags, via=via, patience_s=30)
    return reply, [each["value"] for each in reply.objects if "value" in each]


@scenario(is_long=True)
def stranger_at_a_dead_nodes_address(s):
    """Running clients know that address. Pauses of the other nodes send them round all that they know."""
    dead = s.victim()
    at, others = dead.address, [node for node in s.cluster.nodes if node is not dead]
    s.cli.addresses.remove(at)
    s.cluster.kill(dead)
    time.sleep(3)  # For clients that were given the address, and have yet to reach any node.
    stranger = _run_node(s, dead.enter, s.folder / "data/stranger", at, at)
    assert s.cli.call("init", via=at).code == 0
    assert s.cli.call("stream", "create", "payroll", "--partitions", 64, "--replicas", 1, via=at).code == 0
    s.cli.call("produce", "payroll", stdin="".join(f"clerk-{n} wage\n" for n in range(500)), via=at, json_flag=())
    for node in others * 2:
        s.cluster.pause(node)
        time.sleep(2)
        s.cluster.resume(node)
        time.sleep(1)
    reply, values = _values(s, "payroll", via=at)
    s.expect("F3", values == ["wage"] * 500, "another cluster's stream gets none of our records", len(values))
    foreign, _ = _values(s, STREAM, "--checkpoint", reply.json["checkpoint"])
    s.expect("F3", foreign.code == 1, "another cluster's checkpoint is an error", foreign.code)
    stranger.kill()
    stranger.wait()
    s.cluster.start(dead)


def _make_anew(s):
    note_lineage(s)
    nodes, answers = s.cluster.nodes, []
    Side(s, "trips").save(50)
    token = _values(s, "trips")[0].json["checkpoint"]
    flags = ("--deadline", 10)
    gateway = s.cli.spawn("bystander", "produce", "trips", *flags, on_line=answers.append, may_fail_at=None)
    gateway.send([{"key": "van-7", "value": "old"}])
    assert within(30, lambda: answers)
    s.cluster.kill(*nodes)
    for node in nodes:
        disks.wipe(node.dir)
        s.cluster.launch(node)
    assert s.cli.call("init").code == 0
    for name in ("first", "invoices", "trips"):  # The second has the place that `trips` had.
        assert s.cli.call("stream", "create", name, "--partitions", 4 if name == "first" else 64).code == 0
    gateway.send([{"key": "van-7", "value": f"new-{n}"} for n in range(20)])
    within(15, lambda: len(answers) > 20)
    gateway.kill()
    saved = {f"new-{each['line'] - 1}" for each in map(json.loads, answers[1:]) if each["outcome"] == "saved"}
    strayed, lost = _values(s, "invoices")[1], saved - set(_values(s, "trips")[1])
    s.expect("F3", not strayed and not lost, "what is called saved is in its own stream", (strayed, lost))
    for name in ("invoices", "trips"):
        code = _values(s, name, "--checkpoint", token)[0].code
        s.expect("F3", code == 1, "the old cluster's checkpoint is an error", (name, code))


@scenario(nodes=3, epilogue=_make_anew)
def new_cluster_at_the_same_addresses(s):
    """A gateway runs through it all."""
    time.sleep(3)


@scenario(nodes=3, **WITH_A_STORE)
def backup_beside_the_cluster(s):
    """Copies of all the folders start as a drill, with the same addresses in a network that reaches only the store."""
    nodes, drill = s.cluster.nodes, s.cluster.stranger("drill")
    s.cluster.kill(*nodes)
    for node in nodes:
        subprocess.run(["cp", "--archive", node.dir, f"{node.dir}-backup"], check=True)
        subprocess.run([*drill.enter, "ip", "address", "add", f"{node.host}/32", "dev", "lo"], check=True)
    s.cluster.start(*nodes)
    await_releases(s, count=15)
    s.resharder.stop()
    s.record.add("replaced", hosts=[drill.host])
    seeds = ",".join(s.cli.addresses)
    backups = [node.dir.with_name(f"{node.dir.name}-backup") for node in nodes]
    copies = [_run_node(s, drill.enter, it, node.address, seeds, "--restored") for node, it in zip(nodes, backups)]

    def in_the_drill(*args, stdin=""):
        argv = ["timeout", "5", *drill.enter, *s.cli.argv(*args)]
        return subprocess.run(argv, env=s.cli.environment(), input=stdin, capture_output=True, text=True).stdout

    until = s.record.now() + 40
    while s.record.now() < until:
        in_the_drill("produce", STREAM, stdin="".join(f"drill-{n} test\n" for n in range(100)))
        for each in json.loads(in_the_drill("stream", "describe", STREAM, "--json") or "{}").get("partitions", []):
            in_the_drill("partition", "roll", STREAM, each["id"])
        time.sleep(0.5)
    for process in copies:
        process.kill()
    s.cluster.kill(*nodes)  # So that none has an object cached.
    s.cluster.start(*nodes)


@scenario(nodes=3, has_store=True, stream_flags=("--local-retention", "40s"), is_long=True, epilogue=note_lineage)
def emptied_store(s):
    """Nodes still hold all that the store had. They must not let it go."""
    assert within(CATCH_UP_S, lambda: any(each["archived"] for each in sealed(s)), every_s=1), "nothing was archived"
    assert not released(s), "something was released too soon for this scenario"
    with s.store.lock:
        s.store.objects.clear()
    time.sleep(40 + LONG_S)
    full = [each["id"] for each in released(s) if each["end_offset"] > each["start_offset"]]
    gone = [number for number in full if not s.store.named(f"data/{number:020}-")]
    s.expect("H1", not gone, "nodes let go of nothing that the store lacks", gone)
