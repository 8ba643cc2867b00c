"""`healthy` and `safe-to-stop` beside odd faults. What any node allows is done, and the time limits run."""

import contextlib
import itertools
import time
from functools import partial

from harness import disks, memory, syncs
from harness.record import within
from harness.stage import scenario

from .crashes import LONG_S
from .health import NOTICED_S

# The documents allow 4 s to notice a cut.
KNOWN_S = 6


def _fit(s):
    syncs.fit(s.cluster.nodes, s.folder)


def _says(s, node, via):
    """Which of the two would let `node` stop, in the words of the node `via`."""
    healthy = s.cli.call("status", "--timeout", 1, via=via.address).json.get("healthy")
    safe = s.cli.call("node", "safe-to-stop", node.address, "--timeout", 1, via=via.address).code == 0
    return [f"{what} at {via.address}" for what, allows in (("healthy", healthy), ("safe", safe)) if allows]


def _obey(s, node, for_s=6):
    """Keeps asking, so that a fault that comes and goes is caught at its best."""
    turns = itertools.cycle(s.running())
    if allowed_by := within(for_s, lambda: _says(s, node, next(turns)), every_s=0.05):
        s.cluster.kill(node, spared="all", allowed_by=allowed_by)
        time.sleep(LONG_S)
        s.cluster.start(node)


@contextlib.contextmanager
def _hung_writes(s, node, _):
    syncs.behave(node, writes_hang=True)
    yield
    syncs.behave(node)


@contextlib.contextmanager
def _no_room(s, node, _):
    (node.dir / "quota").write_text("0")
    yield
    (node.dir / "quota").unlink()


def _large_packets_lost(s, node, others):
    return s.cluster.distance([(other, node) for other in others], largest_bytes=1000)


def _large_packets_lost_on_one_link(s, node, others):
    return s.cluster.distance([(others[0], node), (node, others[0])], largest_bytes=1000)


def _beside(s, faults):
    s.resharder.stop()
    for fault in faults:
        leader = s.cluster.at(s.cluster.status()["metadata"]["leader"])
        ill, third = s.random.sample([node for node in s.cluster.nodes if node is not leader], 2)
        s.cluster.note(fault.__name__.strip("_").replace("_", " "), impaired=[ill])
        with fault(s, ill, [third, leader]):
            time.sleep(NOTICED_S)
            _obey(s, leader)
        s.cluster.await_healthy()
        s.cluster.note("it is well", well=[ill])


@scenario(nodes=3, prepare=_fit, is_long=True)
def healthy_beside_odd_disks(s):
    """One hangs in its writes and not its syncs. One has no room."""
    _beside(s, (_hung_writes, _no_room))


@scenario(nodes=3, is_long=True)
def healthy_beside_lost_large_packets(s):
    """Handshakes and heartbeats get through, and records do not."""
    _beside(s, (_large_packets_lost, _large_packets_lost_on_one_link))


@scenario(nodes=3, is_long=True)
def healthy_from_a_deposed_leader(s):
    """It is asked while it is cut off, and as it wakes from a pause in which another node has died."""
    cluster = s.cluster
    for how in ({}, {"inbound": False}, {"outbound": False}):
        old = cluster.at(cluster.status()["metadata"]["leader"])
        other = s.random.choice([node for node in cluster.nodes if node is not old])
        cluster.cut(old, clients=False, **how)
        time.sleep(KNOWN_S)
        said = within(3, partial(_says, s, other, old))
        s.expect("O12", not said, "a leader that is cut off lets no other node stop", (how, said))
        cluster.heal(old)
        cluster.await_healthy()
    for _ in range(2):
        old = cluster.at(cluster.status()["metadata"]["leader"])
        dead, other = s.random.sample([node for node in cluster.nodes if node is not old], 2)
        cluster.pause(old)
        time.sleep(3)
        cluster.kill(dead)
        time.sleep(KNOWN_S)
        answers = []
        asks = [("status",), ("node", "safe-to-stop", other.address)] * 3
        threads = [
            s.record.background(lambda ask=ask, old=old, to=answers: to.append(s.cli.call(*ask, via=old.address)))
            for ask in asks
        ]
        time.sleep(0.3)
        cluster.resume(old)
        for thread in threads:
            thread.join()
        said = [each for each in answers if each.json.get("healthy", each.code == 0)]
        s.expect("O12", not said, "a leader that wakes up does not speak from before its sleep", said)
        cluster.start(dead)
        cluster.await_healthy()


@scenario(nodes=3, is_long=True)
def stops_at_the_first_yes(s):
    """One node comes back in a bad way. At the first word that another may stop, that one's disk is destroyed."""

    def old_disk(node, image):
        disks.restore_in_place(node.dir, image)
        memory.lose(node)

    for harm in (
        lambda node, _: memory.lose(node),
        old_disk,
        lambda node, _: disks.cut_files(node.dir, s.random),
        lambda node, _: disks.wipe(node.dir),
        lambda node, _: None,
    ):
        node, other, _ = s.random.sample(s.cluster.nodes, 3)
        image = disks.copy(node.dir)
        time.sleep(2)
        s.cluster.kill(node)
        harm(node, image)
        time.sleep(KNOWN_S)
        s.cluster.launch(node)
        s.cluster.note("it is back, and has to catch up", impaired=[node])
        turns = itertools.cycle(s.cluster.nodes)
        allowed_by = within(30, lambda other=other, turns=turns: _says(s, other, next(turns)), every_s=0)
        assert s.expect("I1", allowed_by, "another node may stop within 30 s")
        s.cluster.kill(other, spared="all", allowed_by=allowed_by)
        disks.wipe(other.dir)
        time.sleep(LONG_S)
        s.cluster.start(other)
        s.cluster.await_healthy()
        s.cluster.note("all have caught up", well=[node])
