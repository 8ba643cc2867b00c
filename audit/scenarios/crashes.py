"""Nodes and group members that die, stall or are cut off, with honest disks."""

import signal
import time
from functools import partial

from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario
from harness.traffic import STREAM

# Longer than the 5 s in which writes must resume, so that they cannot simply wait for the fault to end.
LONG_S = 7


@scenario()
def kills_and_pauses(s):
    for seconds in (LONG_S, 0.2, 1.5):
        for strike, undo in ((s.cluster.kill, s.cluster.start), (s.cluster.pause, s.cluster.resume)):
            node = s.victim()
            strike(node)
            time.sleep(seconds)
            undo(node)
            s.cluster.await_healthy()


def _cut_in_turn(s, shapes):
    for shape in shapes:
        node = s.victim()
        s.cluster.cut(node, **shape(node))
        time.sleep(LONG_S)
        s.cluster.heal(node)
        s.cluster.await_healthy()


@scenario()
def whole_cuts(s):
    _cut_in_turn(s, [lambda _: {}, lambda _: {"inbound": False}, lambda _: {"outbound": False}])


@scenario()
def partial_cuts(s):
    """Clients still reach the node, or only they do not."""

    def some_peers(node):
        return s.random.sample([peer for peer in s.cluster.nodes if peer is not node], 2)

    _cut_in_turn(
        s,
        [
            lambda _: {"clients": False},
            lambda _: {"clients": False, "outbound": False},
            lambda node: {"clients": False, "peers": some_peers(node)},
            lambda _: {"peers": []},
        ],
    )


@scenario(nodes=3)
def one_link_of_three(s):
    """Two nodes cannot talk, and the third hears both."""

    def one_peer(node):
        return [s.random.choice([peer for peer in s.cluster.nodes if peer is not node])]

    _cut_in_turn(s, [lambda node: {"clients": False, "peers": one_peer(node)}] * 3)


@scenario()
def restarts_of_all(s):
    """Twice all return. The third time one stays dead."""
    for missing in (0, 0, 1):
        s.cluster.kill(*s.cluster.nodes)
        time.sleep(s.random.uniform(0, 3))
        s.cluster.start(*s.random.sample(s.cluster.nodes, len(s.cluster.nodes) - missing))
        time.sleep(LONG_S)
    s.cluster.await_healthy("O1", limit_s=60)


@scenario()
def majorities(s):
    s.traffic.add_eager_reader()

    def cut(*nodes):
        for node in nodes:
            s.cluster.cut(node)

    for strike, undo in ((s.cluster.kill, s.cluster.start), (s.cluster.pause, s.cluster.resume), (cut, s.cluster.heal)):
        nodes = [s.cluster.at(address) for address in s.random.sample(s.any_partition()["replicas"], 2)]
        strike(*nodes)
        time.sleep(LONG_S)
        undo(*nodes)
        time.sleep(LONG_S)
        s.cluster.await_healthy()


@scenario(nodes=7)
def metadata_down(s):
    """First with no reshard under way, so that it is known which partitions must carry on. Then in the thick of it."""

    def majority():
        voters = s.cluster.status()["metadata"]["voters"]
        return s.random.sample(voters, len(voters) // 2 + 1)

    with s.resharder.paused:
        time.sleep(1)
        down = majority()
        spared = [each for each in open_partitions(s.cli) if len(set(each["replicas"]) & set(down)) < 2]
        s.cluster.kill(*map(s.cluster.at, down), spared=[each["id"] for each in spared])
        asking = s.record.background(_without_metadata, s, spared)
        time.sleep(10)
        asking.join()
        s.cluster.start(*map(s.cluster.at, down))
    s.cluster.await_healthy()
    down = majority()
    s.cluster.kill(*map(s.cluster.at, down))
    time.sleep(LONG_S)
    s.cluster.start(*map(s.cluster.at, down))
    time.sleep(LONG_S)


def _without_metadata(s, spared):
    reply = s.cli.call("stream", "create", "too-late", "--timeout", 2)
    s.expect("O8", reply.code == 1, "with no metadata majority, no change is made", reply)
    for each in spared[:1]:
        hashes = f"{each['first_hash']}..{each['last_hash']}"
        reply = s.cli.call("consume", STREAM, "--range", hashes, "--until-end", patience_s=15)
        s.expect("O8", reply.code == 0, "a reader outside groups goes on", (hashes, reply.code, reply.err))


@scenario()
def mid_split(s):
    """Kills the parent's leader as soon as its log shows a step of the split or merge."""
    s.resharder.stop()
    for attempt in range(8):
        partitions = open_partitions(s.cli)
        left, right = partitions[(place := s.random.randrange(len(partitions) - 1)) : place + 2]
        order = ("merge", STREAM, left["id"], right["id"]) if attempt % 2 else ("split", STREAM, left["id"])
        node = s.cluster.at(left["leader"] or left["replicas"][0])
        step = s.random.choice(["begun", "sealing", "sealed"])
        with open(node.log) as log:
            log.read()
            asking = s.record.background(s.cli.call, "partition", *order)
            struck = within(3, lambda: step in log.read(), every_s=0.0002)
            s.cluster.kill(node, step=step if struck else None)
        time.sleep(LONG_S if attempt < 2 else 1)
        s.cluster.start(node)
        asking.join()
        s.cluster.await_healthy()


@scenario()
def storm(s):
    """Faults overlap at random, faster than the cluster recovers."""
    s.traffic.add_eager_reader()
    undoings = {}
    for _ in range(30):
        node = s.random.choice(s.cluster.nodes)
        if node in undoings:
            undoings.pop(node)(node)
        elif len(undoings) < 3:
            strike, undoings[node] = s.random.choice(
                [(s.cluster.kill, s.cluster.start), (s.cluster.pause, s.cluster.resume)]
            )
            strike(node)
        time.sleep(s.random.uniform(0.05, 1.5))
    for node, undo in undoings.items():
        undo(node)
    time.sleep(LONG_S)


@scenario()
def flapping_links(s):
    """Links between random pairs fail and repair, faster than elections settle."""
    s.cluster.note("any link may fail", impaired=s.cluster.nodes)
    for _ in range(20):
        for node in s.random.sample(s.cluster.nodes, 2):
            s.cluster.cut(
                node,
                peers=s.random.sample(s.cluster.nodes, 3),
                clients=s.random.random() < 0.3,
                inbound=s.random.random() < 0.5,
            )
        time.sleep(s.random.uniform(0.2, 1.5))
        s.cluster.heal()
    s.cluster.note("all links are repaired", well=s.cluster.nodes)
    time.sleep(LONG_S)


@scenario()
def deposed_leaders(s):
    """Readers know only a leader that was replaced and has not heard. The last sleeps until it passes for dead."""

    def cut_from_peers(node):
        s.cluster.cut(node, clients=False)

    for strike, undo, seconds in (
        (cut_from_peers, s.cluster.heal, 3),
        (s.cluster.pause, s.cluster.resume, 2),
        (s.cluster.pause, s.cluster.resume, 20),
    ):
        node = s.victim()
        strike(node)
        readers = []
        for _ in range(2):
            time.sleep(seconds / 2)
            readers.append(s.record.background(partial(s.traffic.read_everything, via=node.address)))
        time.sleep(0.5)
        undo(node)
        for reader in readers:
            reader.join()
        s.cluster.await_healthy()


def deal_out_zones(s):
    for n, node in enumerate(s.cluster.nodes):
        node.flags = ["--zone", n % 3]


@scenario(nodes=6, prepare=deal_out_zones)
def lost_zones(s):
    """Replicas are in different zones, so every partition keeps its majority."""
    for zone in range(3):
        nodes = s.cluster.nodes[zone::3]
        s.cluster.kill(*nodes, spared="all")
        time.sleep(LONG_S)
        s.cluster.start(*nodes)
        s.cluster.await_healthy()
        time.sleep(2)


@scenario()
def dying_members(s):
    """One member is killed. Then another sleeps until it is replaced, and a node dies meanwhile."""
    group = s.traffic.groups[0]
    with group.lock:
        group.members.pop(0).kill()
        time.sleep(17)
        group.members.append(group.join())
        time.sleep(2)
        sleeper, node = group.members[0], s.victim()
        sleeper.signal(signal.SIGSTOP)
        s.cluster.kill(node)
        time.sleep(17)
        sleeper.signal(signal.SIGCONT)
        s.cluster.start(node)
        time.sleep(2)
        for order in (("reset", STREAM, "billing", "--from", "end"), ("delete", STREAM, "billing")):
            reply = s.cli.call("group", *order)
            s.expect("G5", reply.code == 1, f"{order[0]} is refused while the group has members", reply)
