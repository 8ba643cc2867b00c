"""Restarts that wait for nothing but `node safe-to-stop`, with one build or two. Kafka's clients are there too."""

import time
from functools import partial

from harness import disks
from harness.record import within
from harness.stage import scenario
from harness.topic import Topic, open_kafka_ports

from .crashes import LONG_S, kills_and_pauses
from .kafka import WITH_KAFKA
from .restores import _restore, _salvage, let_the_store_fall_behind, wipe_all
from .store import WITH_A_STORE, _expect_to_catch_up, await_releases


def _is_safe(s, node, *flags):
    return s.cli.call("node", "safe-to-stop", node.address, *flags, patience_s=90).code == 0


def _restart(s, nodes, program=None, may_wipe=False):
    """A node that was called safe is killed as often as stopped, and stays down while the others must take writes."""
    for node in nodes:
        assert s.expect("U1", _is_safe(s, node, "--wait", "60s"), "a node becomes safe to stop", node.address)
        s.random.choice([s.cluster.kill, s.cluster.terminate])(node)
        time.sleep(s.random.choice([0, 1, LONG_S] if may_wipe else [0, 1]))
        if may_wipe and s.random.random() < 0.5:
            disks.wipe(node.dir)
        node.program = program
        s.cluster.start(node)


@scenario(nodes=3, **WITH_KAFKA)
def safe_to_stop(s):
    """The next node is asked about at once. If that is answered too soon, a majority is gone and writes wait."""
    with Topic(s):
        for strike, undo in ((s.cluster.kill, s.cluster.start), (s.cluster.pause, s.cluster.resume)):
            away, other = s.random.sample(s.cluster.nodes, 2)
            strike(away)
            time.sleep(1)
            s.expect("U1", not _is_safe(s, other), "with one of three away, another is not safe to stop", strike)
            undo(away)
            s.cluster.await_healthy()
        _restart(s, s.cluster.nodes * 3, may_wipe=True)


def _begin_with_the_previous_build(s):
    open_kafka_ports(s)
    for node in s.cluster.nodes:
        node.program = s.previous


@scenario(**WITH_KAFKA | {"prepare": _begin_with_the_previous_build}, needs_previous=True)
def rolling_upgrade(s):
    """To the new build, back, and there again. Once the version is raised, a disk from before that returns."""
    first, *others = nodes = s.cluster.nodes
    version = s.cluster.status()["version"]

    def upgrade():
        return s.cli.call("upgrade", "--to", version + 1)

    with Topic(s):
        _restart(s, nodes)
        _restart(s, nodes, s.previous)
        _restart(s, others)
        s.cluster.await_healthy()
        s.expect("U3", upgrade().code == 1, "the version is not raised while a node runs the old build")
        _restart(s, [first])
        s.cluster.await_healthy()
        s.cluster.kill(others[0])
        time.sleep(3)
        s.expect("U3", upgrade().code == 1, "the version is not raised while a node is down")
        s.cluster.start(others[0])
        s.cluster.await_healthy()
        image = disks.copy(first.dir)
        s.expect("U3", s.cluster.status()["version"] == version, "the version does not rise by itself")
        s.expect("U3", (reply := upgrade()).code == 0, "the version is raised once all speak it", reply)
        s.cluster.kill(first)
        disks.restore_as_copy(first.dir, image)
        first.program = s.previous
        s.cluster.launch(first)
        has_stopped = within(10, lambda: first.process.poll() is not None)
        says_why = "version" in first.log.read_text().splitlines()[-1]
        assert s.expect(
            "U4", has_stopped and says_why, "the old build stops, and says why", first.log.read_text()[-500:]
        )
        first.program = None
        s.cluster.start(first)
        _restart(s, others)
        s.cluster.await_healthy()
        s.expect("U3", s.cluster.status()["version"] == version + 1, "the new version lasts")


def _upgrade_all(s):
    version = s.cluster.status()["version"]
    _restart(s, s.cluster.nodes)
    s.cluster.await_healthy()
    s.expect("U3", (reply := s.cli.call("upgrade", "--to", version + 1)).code == 0, "the version is raised", reply)


def _with_older_clients(s):
    _begin_with_the_previous_build(s)
    s.cli.spawn_from(s.previous)


@scenario(prepare=_with_older_clients, needs_previous=True, is_long=True)
def older_clients(s):
    """The whole load is the previous build's, through an upgrade and the faults that follow."""
    _upgrade_all(s)
    kills_and_pauses(s)


def _upgrade_with_a_store(s):
    """The store has objects and catalogues of both versions, and fails meanwhile."""
    await_releases(s)
    with s.store.failing("erratic"):
        _restart(s, s.cluster.nodes)
        _restart(s, s.cluster.nodes, s.previous)
    _upgrade_all(s)
    _expect_to_catch_up(s)
    s.traffic.read_everything()
    let_the_store_fall_behind(s)


FROM_THE_PREVIOUS = {"prepare": _begin_with_the_previous_build, "needs_previous": True, **WITH_A_STORE}
for name, script, lose in (
    ("upgrade-with-a-store", _upgrade_with_a_store, wipe_all),
    ("restore-of-an-older-cluster", let_the_store_fall_behind, wipe_all),
    ("salvage-of-an-older-cluster", let_the_store_fall_behind, _salvage),
):
    scenario(name, **FROM_THE_PREVIOUS, epilogue=partial(_restore, lose=lose))(script)
