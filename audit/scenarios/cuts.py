"""Long cuts that follow no zone, while clients reach every node.

However nodes are parted in two, each group of three or five has a majority on one side. So every time limit runs.
"""

import itertools
import time
from functools import partial

from harness.cluster import HEALTHY_WITHIN_S
from harness.record import within
from harness.stage import scenario

from .crashes import LONG_S
from .placement import OPEN_MOVE_S, SEALED_MOVE_S, _voters


def _sides(s, size, bridges=0):
    """The first has `size` nodes, and one of them matters. A bridge is on neither side, and reaches both."""
    victim = s.victim()
    others = [node for node in s.cluster.nodes if node is not victim]
    s.random.shuffle(others)
    return [victim, *others[: size - 1]], others[size - 1 + bridges :]


def _one_way(senders, receivers):
    return list(itertools.product(senders, receivers))


def _both_ways(left, right):
    return _one_way(left, right) + _one_way(right, left)


def _hold(s, links, seconds):
    s.cluster.sever(links, spared="all")
    _heal_after(s, seconds)


def _heal_after(s, seconds):
    time.sleep(seconds)
    s.cluster.heal(*s.cluster.nodes)
    s.cluster.await_healthy()
    are_five = within(HEALTHY_WITHIN_S, lambda: len(_voters(s)) == 5)
    s.expect("O8", are_five, "once a cut has healed, there are five voters again", _voters(s))


@scenario(partitions=range(12, 20))
def long_cuts(s):
    """The first lasts until the far side's sealed files are due to be copied."""
    _hold(s, _both_ways(*_sides(s, 2)), SEALED_MOVE_S)
    _hold(s, _both_ways(*_sides(s, 3)), LONG_S)


@scenario(nodes=7, partitions=range(12, 20))
def long_one_way_cuts(s):
    _hold(s, _one_way(*_sides(s, 3)), OPEN_MOVE_S)
    _hold(s, _one_way(*reversed(_sides(s, 3))), OPEN_MOVE_S)


@scenario(partitions=range(12, 20))
def bridged_cuts(s):
    for _ in range(2):
        _hold(s, _both_ways(*_sides(s, 2, bridges=1)), OPEN_MOVE_S)


@scenario(nodes=6, partitions=range(12, 20))
def shifting_cuts(s):
    """Each cut gives way to another at once, so what clients have learnt of the last one misleads them."""
    cuts = [s.random.choice([_both_ways, _one_way])(*_sides(s, size)) for size in (3, 2, 3, 1)]
    for links in cuts:
        s.cluster.heal(*s.cluster.nodes)
        s.cluster.sever(links, spared="all")
        time.sleep(LONG_S)
    _heal_after(s, 0)


@scenario(nodes=6)
def cuts_in_mid_reshard(s):
    """Each falls as a node's log shows a step of a reshard. Syncs take 50 ms, so that the step is not over by then."""
    for node in s.cluster.nodes:
        (node.dir / "sync-delay-ms").write_text("50")
    for step, shape in itertools.product(("begun", "sealing", "sealed"), (_both_ways, _one_way)):
        links = shape(*_sides(s, 3))
        s.cluster.await_step(step)
        s.cluster.sever(links, spared="all")
        _heal_after(s, LONG_S)


def _leave_a_majority(s, is_star):
    """Three nodes are linked both ways, or one of them to the other two. Most other links are cut, one way or both."""
    hub, a, b, *_ = s.random.sample(s.cluster.nodes, 5)
    kept = _both_ways([hub], [a, b]) + ([] if is_star else _both_ways([a], [b]))
    links = itertools.permutations(s.cluster.nodes, 2)
    return [link for link in links if link not in kept and s.random.random() < 0.7]


def _five_replicas_in_cuts(s, is_star):
    """Any node may restart meanwhile, and the limit then counts from its start."""
    for _ in range(5):
        s.cluster.sever(_leave_a_majority(s, is_star), spared="all")
        time.sleep(LONG_S)
        s.cluster.kill(node := s.random.choice(s.cluster.nodes))
        s.cluster.launch(node)
        s.cluster.note("it is back in the cut", impaired=[node], spared="all")
        _heal_after(s, LONG_S)


for name, is_star in (("five-replicas-in-random-cuts", False), ("five-replicas-around-a-hub", True)):
    scenario(name, stream_flags=("--replicas", 5), is_long=True)(partial(_five_replicas_in_cuts, is_star=is_star))
