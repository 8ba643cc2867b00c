"""Folders that are cloned, and files that are intact but cannot be read."""

import contextlib
import subprocess
import time

from harness.kinesis import ask
from harness.record import within
from harness.stage import scenario

from .crashes import LONG_S

DUPLICATE = "another process is running as this node"
# Root may read anything. Without these rights it is held to a file's mode, as any user is.
AS_AN_ORDINARY_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def _clone(s, original):
    """A node on a new machine, with a whole copy of the original's folder. It is not started."""
    clone = s.cluster.stranger(f"clone-{s.record.now()}")
    s.cluster.kill(original)
    subprocess.run(["cp", "--archive", original.dir, clone.dir], check=True)
    s.cluster.start(original)
    s.cluster.await_healthy()
    return clone


def _expect_to_give_way(s, node, what, limit_s=10):
    has_exited = within(limit_s, lambda: node.process.poll() is not None)
    s.expect("F1", has_exited and DUPLICATE in node.log.read_text(), what, node.log.read_text()[-600:])
    return has_exited


@scenario(nodes=3)
def cloned_folder(s):
    """A copy of A starts beside it. A and B save what C never gets. Then the copy and C must not be a majority."""
    a, b, c = s.random.sample(s.cluster.nodes, 3)
    clone = _clone(s, a)
    s.cluster.launch(clone)
    _expect_to_give_way(s, clone, "a copy that starts beside its original exits")
    s.expect("F1", a.address in clone.log.read_text(), "and names the original's address")
    s.cluster.cut(clone)
    s.cluster.note("the copy is of no account", well=[clone])
    s.cluster.kill(c)
    time.sleep(LONG_S)
    s.cluster.kill(a, b)
    s.cluster.heal()
    if clone.process.poll() is not None:
        s.cluster.launch(clone)
    s.cluster.launch(c)
    s.cluster.note("only the laggard and the copy are up", impaired=[c])
    time.sleep(LONG_S)
    clone.process.kill()
    clone.process.wait()
    s.cluster.launch(a)
    s.cluster.launch(b)
    s.cluster.note("the originals are back", impaired=[a, b])
    s.cluster.await_healthy("F1")
    s.cluster.note("they have caught up", well=[a, b, c])


@scenario()
def clone_takes_over(s):
    """The original is paused, or reaches only clients, when its copy starts. It comes back once that has settled in."""
    cluster = s.cluster
    for strike, undo in (
        (cluster.pause, cluster.resume),
        (lambda node: cluster.cut(node, clients=False), cluster.heal),
    ):
        original = s.victim()
        clone = _clone(s, original)
        cluster.nodes.append(clone)
        strike(original)
        cluster.launch(clone)
        time.sleep(LONG_S)
        undo(original)
        if not _expect_to_give_way(s, original, "an original that a copy has replaced exits"):
            return
        original.process = None
        cluster.await_healthy("F1")


@contextlib.contextmanager
def _unreadable(nodes, pattern):
    files = {path: path.read_bytes() for node in nodes for path in node.dir.glob(pattern) if path.is_file()}
    for path in files:
        path.chmod(0o000)
    yield files
    for path in filter(lambda path: path.exists(), files):
        path.chmod(0o644)


def _outgrow_the_logs(s):
    """Changes the map until every node has a snapshot of it, and writes until the entries before that are gone."""
    assert s.cli.call("stream", "create", "ballast").code == 0
    for n in range(1500):
        tags = {f"{tag:0128}": f"{n:0256}" for tag in range(50)}
        answer = ask(s.cluster.nodes[0], "AddTagsToStream", StreamName="ballast", Tags=tags)
        assert "__type" not in answer, answer
    lines = b"".join(b"key %s\n" % s.random.randbytes(100_000).hex().encode() for _ in range(800))
    subprocess.run(s.cli.argv("produce", "ballast"), env=s.cli.environment(), input=lines, capture_output=True)
    assert all(any(node.dir.glob("snapshot-*")) for node in s.cluster.nodes), "a node has no snapshot"


@scenario(nodes=3, is_long=True)
def unreadable_files(s):
    """Every node starts without the right to read one kind of its files. None of those may be given up as damaged."""
    nodes = s.cluster.nodes
    for node in nodes:
        node.enter = [*node.enter, *AS_AN_ORDINARY_USER]
    _outgrow_the_logs(s)
    kinds = sorted({path.name.partition("-")[0] for node in nodes for path in node.dir.glob("*-*")})
    for pattern in [f"{kind}-*" for kind in kinds]:
        s.cluster.kill(*nodes)
        with _unreadable(nodes, pattern) as files:
            for node in nodes:
                s.cluster.launch(node)
            s.cluster.note(f"{pattern} cannot be read", impaired=nodes)
            within(3, lambda: all(node.process.poll() is not None for node in nodes))
            for node in nodes:
                if node.process.poll() is not None:
                    said = node.log.read_text()[-600:]
                    s.expect("F2", "Permission denied" in said, "a node that cannot read a file says so", said)
                    ours = [path for path in files if path.parent == node.dir]
                    changed = [path.name for path in ours if not path.exists() or path.read_bytes() != files[path]]
                    s.expect("F2", not changed, "and has neither removed nor changed it", (node.address, changed))
                node.process.kill()
                node.process.wait()
        s.cluster.start(*nodes)
        s.cluster.await_healthy("F2")
