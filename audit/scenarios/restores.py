"""A new cluster from the object store. The old one first gets the whole audit, so that its log is known."""

import itertools
import json
import threading
import time
from functools import partial

from harness import disks
from harness.record import within
from harness.stage import scenario
from harness.store import URL
from harness.traffic import STREAM

from .crashes import LONG_S, kills_and_pauses
from .store import WITH_A_STORE, await_releases


def let_the_store_fall_behind(s):
    """It ends with uploads failing, so that some sealed partitions are archived, and others are not."""
    await_releases(s)
    with s.store.failing("erratic"):
        node = s.victim()
        s.cluster.kill(node)
        time.sleep(2)
        s.cluster.start(node)
        time.sleep(LONG_S)
    s.store.fault = "read-only"
    time.sleep(LONG_S)


def note_lineage(s):
    lineage = s.cli.call("stream", "describe", STREAM, "--lineage").json["partitions"]
    s.record.add("lineage", partitions=lineage)
    return lineage


def start_again(s, prepare=lambda s, nodes: None):
    nodes = [s.cluster.stranger(f"new-{s.record.now()}") for _ in range(3)]
    s.cli.addresses = [node.address for node in nodes]
    prepare(s, nodes)
    for node in nodes:
        s.cluster.launch(node)
    reply = s.cli.call("init", "--restore", URL, "--restore-as", "real", "--drop-after-gaps")
    assert s.expect("R1", reply.code == 0, "a restore succeeds", reply)
    return nodes


def _restore(s, lose, begin=start_again):
    old, archived = list(s.cluster.nodes), [each["id"] for each in note_lineage(s) if each.get("archived")]
    lose(s, old)
    begin(s)
    s.record.add("replaced", hosts=[node.host for node in old])
    if lose is _pause:
        _wake_and_delete(s, old)
    lines = [{"key": f"aaa-{n:08}", "value": f"after{n}"} for n in range(200)]
    reply = s.cli.call("produce", STREAM, stdin="".join(json.dumps(line) + "\n" for line in lines))
    s.expect("R1", [each["outcome"] for each in reply.objects] == ["saved"] * len(lines), "it takes writes", reply)
    tokens = s.traffic.tail_checkpoints
    s.record.add(
        "restored",
        archived=archived,
        is_salvaged=lose is _salvage,
        written=lines,
        log=_read(s),
        group=_read(s, "--group", "billing"),
        resumed={token: _read(s, "--checkpoint", token) for token in [*s.random.sample(tokens, 4), tokens[-1]]},
    )


def _read(s, *flags):
    reply = s.cli.call("consume", STREAM, "--until-end", *flags)
    s.expect("R2", reply.code == 0, "a restored stream can be read", (flags, reply.code, reply.err))
    return [each for each in reply.objects if "key" in each]


def wipe_all(s, nodes):
    s.cluster.kill(*nodes)
    for node in nodes:
        disks.wipe(node.dir)
    s.store.fault = None


def _salvage(s, nodes):
    """Four folders of five are a majority of every partition's."""
    s.cluster.kill(*nodes)
    s.store.fault = None
    for node in s.random.sample(nodes, len(nodes) - 1):
        reply = s.cli.call("salvage", node.dir)
        s.expect("R4", reply.code == 0, "a stopped node's folder can be salvaged", reply)


def _pause(s, nodes):
    s.cluster.pause(*nodes)
    time.sleep(1)  # For the store to refuse what they had sent.
    s.store.fault = None


def _wake_and_delete(s, nodes):
    """The old cluster was never switched off. It closes, and once it is reopened has every reason to sweep the store."""
    s.cluster.resume(*nodes)
    old = ",".join(node.address for node in nodes)
    assert within(30, lambda: s.cli.call("init", "--reopen", via=old).code == 0), "the old cluster has not closed"
    reply = s.cli.call("stream", "delete", STREAM, via=old)
    assert reply.code == 0, reply
    time.sleep(30)


for name, lose in (("restore", wipe_all), ("restore-with-salvage", _salvage), ("restore-beside-the-old", _pause)):
    scenario(name, **WITH_A_STORE, epilogue=partial(_restore, lose=lose))(let_the_store_fall_behind)


def _restore_each_salvage(s):
    note_lineage(s)
    s.cluster.kill(*s.cluster.nodes)
    for killed_at, s.store.objects in s.salvages:
        nodes = start_again(s)
        s.record.add("salvaged", killed_at=killed_at, log=_read(s))
        s.cluster.kill(*nodes)


@scenario(**WITH_A_STORE, epilogue=_restore_each_salvage)
def salvage_in_mid_reshard(s):
    """Every node dies under load, at a step of a split or merge. Each salvage is put aside, and the nodes go on."""
    s.salvages = []
    for fault, step in itertools.product((None, "read-only"), ("begun", "sealing", "sealed", "opened")):
        s.store.fault = fault
        time.sleep(2)
        s.cluster.await_step(step)
        killed_at = s.record.now()
        _salvage(s, s.cluster.nodes)
        s.salvages.append((killed_at, dict(s.store.objects)))
        for name in s.store.named("salvage/"):
            del s.store.objects[name]
        s.cluster.start(*s.cluster.nodes)
        s.cluster.await_healthy()


def _restore_from_pages(s):
    old, pages = {node.host for node in s.cluster.nodes}, set(s.store.named("pages/"))
    _restore(s, wipe_all)
    read = {name for host, name in list(s.store.fetched) if host not in old}
    s.expect("harness", pages & read, "the restored cluster reads history from the old one's pages", pages)


@scenario(
    has_store=True,
    is_long=True,
    partitions=range(199, 200),
    stream_flags=("--local-retention", "10s", "--roll-age", "1s"),
    epilogue=_restore_from_pages,
)
def paged_history(s):
    """So many partitions are released that the oldest leave the map. They are read, and restored, from a page."""
    s.resharder.stop()
    kills_and_pauses(s)
    assert within(200, lambda: s.store.named("pages/")), "no page was written"
    time.sleep(LONG_S)


def _cut_short_at(s, nodes, method, prefix):
    """The new nodes are killed as a request of their restore reaches the store, which then carries it out."""
    has_come, are_dead = threading.Event(), threading.Event()

    def hold(_, its_method, path):
        if its_method == method and prefix in path:
            has_come.set()
            are_dead.wait(10)

    s.store.pick_fault = hold
    asking = s.record.background(s.cli.call, "init", "--restore", URL, "--restore-as", "real", "--drop-after-gaps", "--timeout", 5)
    was_cut = has_come.wait(5)
    s.cluster.kill(*nodes)
    are_dead.set()
    asking.join()
    s.store.pick_fault = lambda *_: None
    s.record.add("restore cut short", at=(method, prefix), was_cut=was_cut)
    return was_cut


def _start_again_by_fits(s):
    """After each cut the nodes come back, or are given up for new ones. An operator also tries a plain `init`."""
    for method, prefix, is_mistaken in (
        ("GET", "catalogue/", False),
        ("PUT", "catalogue/", True),
        ("PUT", "restored-from/", False),
        ("PUT", "catalogue-copy/", True),
        ("PUT", "catalogue/", False),
    ):
        nodes = [s.cluster.stranger(f"new-{s.record.now()}") for _ in range(3)]
        s.cli.addresses = [node.address for node in nodes]
        s.cluster.start(*nodes)
        was_cut = _cut_short_at(s, nodes, method, prefix)
        s.expect("harness", was_cut or prefix != "catalogue/", "a restore is cut short", (method, prefix))
        s.cluster.start(*nodes)
        if is_mistaken:
            s.cli.call("init", "--object-store", URL, "--timeout", 5)
            time.sleep(LONG_S)
        else:
            reply = s.cli.call("init", "--restore", URL, "--restore-as", "real", "--drop-after-gaps")
            s.expect("R1", reply.code == 0, "a restore that was cut short can be asked for again", (prefix, reply))
            time.sleep(s.random.uniform(0, 6))
        s.cluster.kill(*nodes)
    return start_again(s)


for name, lose in (("interrupted-restores", wipe_all), ("interrupted-restores-of-a-salvage", _salvage)):
    scenario(name, **WITH_A_STORE, epilogue=partial(_restore, lose=lose, begin=_start_again_by_fits))(
        let_the_store_fall_behind
    )
