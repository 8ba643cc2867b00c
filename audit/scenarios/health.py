"""`healthy` and `safe-to-stop`, taken at their word: what they allow is done, and the time limits then run."""

import time

from harness import disks, syncs
from harness.record import within
from harness.side import Side
from harness.stage import scenario
from harness.traffic import STREAM

from .crashes import LONG_S

# No time is promised for noticing a fault. This is how long a node is down before its partitions move.
NOTICED_S = 12
COPIED_S = 120


def _stop_if_allowed(s, node):
    """Returns what allowed it."""
    says = {
        "healthy": within(2, lambda: s.cluster.status().get("healthy")),
        "safe-to-stop": s.cli.call("node", "safe-to-stop", node.address, "--timeout", 3).code == 0,
    }
    if allowed_by := [what for what, allows in says.items() if allows]:
        s.cluster.kill(node, spared="all", allowed_by=allowed_by)
        time.sleep(LONG_S)
        s.cluster.start(node)
    return allowed_by


@scenario(nodes=3, prepare=lambda s: syncs.fit(s.cluster.nodes, s.folder), is_long=True)
def healthy_beside_a_hung_disk(s):
    s.resharder.stop()
    leader = s.cluster.at(s.cluster.status()["metadata"]["leader"])
    hung, other = s.random.sample([node for node in s.cluster.nodes if node is not leader], 2)
    s.cluster.note("a disk hangs", impaired=[hung])
    syncs.behave(hung, delay_ms=-1)
    time.sleep(NOTICED_S)
    allowed_by = _stop_if_allowed(s, other)
    s.expect("O12", not allowed_by, "beside a hung disk, no other node of three may stop", allowed_by)
    syncs.behave(hung)
    s.cluster.await_healthy()
    s.cluster.note("the disk is well", well=[hung])


@scenario(nodes=3, is_long=True)
def healthy_beside_a_cut_link(s):
    """The metadata leader hears both ends, and is the one to be stopped."""
    s.resharder.stop()
    for is_one_way in (False, True):
        leader = s.cluster.at(s.cluster.status()["metadata"]["leader"])
        a, b = (node for node in s.cluster.nodes if node is not leader)
        s.cluster.sever([(a, b)] if is_one_way else [(a, b), (b, a)], spared="all")
        time.sleep(NOTICED_S)
        allowed_by = _stop_if_allowed(s, leader)
        s.expect("O12", not allowed_by, "the only node that reaches both others may not stop", allowed_by)
        s.cluster.heal(a, b)
        s.cluster.await_healthy()
        time.sleep(LONG_S)


def _with_history(s, name, *flags):
    side = Side(s, name, "--partitions", 2, *flags)
    for _ in range(3):
        side.save(200)
        side.roll_all()
    side.save(200)
    return side


@scenario(is_long=True)
def raised_replicas(s):
    """A stream of one replica is given three. Once all is healthy, the first holder of its history is wiped."""
    side = _with_history(s, "thin", "--replicas", 1)
    holder = s.cluster.at(side.lineage()[0]["replicas"][0])
    is_safe = s.cli.call("node", "safe-to-stop", holder.address).code == 0
    s.expect("U1", not is_safe, "a node with the only copy is not safe to stop")
    side.configure("--replicas", 3)
    s.cluster.await_healthy("O13", COPIED_S)
    few = {each["id"]: each["replicas"] for each in side.lineage() if len(each["replicas"]) < 3}
    if s.expect("O13", not few, "once it is healthy, all has the new count of replicas", few):
        s.cluster.kill(holder)
        disks.wipe(holder.dir)
        s.cluster.start(holder)
    side.save(200)
    side.read()


def _one_zone(s):
    for node in s.cluster.nodes:
        node.flags = ["--zone", 0]


@scenario(nodes=3, prepare=_one_zone, is_long=True)
def growing_into_zones(s):
    """A cluster in one zone gains two more. Once it is healthy, the first is lost."""
    first = list(s.cluster.nodes)
    time.sleep(5)
    for zone in (1, 1, 2, 2):
        s.cli.addresses.append(s.cluster.add("--zone", zone).address)

    def zones(addresses):
        return [s.cluster.at(address).flags[1] for address in addresses]

    def votes_are_spread():
        votes = zones(s.cluster.status()["metadata"]["voters"])
        return all(2 * votes.count(zone) < len(votes) for zone in votes)

    s.expect("M3", within(30, votes_are_spread), "votes move to zones that join later")
    s.cluster.await_healthy("O13", COPIED_S)
    lineage = s.cli.call("stream", "describe", STREAM, "--lineage").json["partitions"]
    bunched = {each["id"]: zones(each["replicas"]) for each in lineage if len(set(zones(each["replicas"]))) < 3}
    if s.expect("O13", not bunched, "once it is healthy, history is spread over the zones too", bunched):
        s.cluster.kill(*first, spared="all")
        time.sleep(LONG_S)
        s.traffic.read_everything()
        s.cluster.start(*first)


@scenario(nodes=6, is_long=True)
def shrinking(s):
    """A stream goes from five replicas to three, and the cluster from six nodes to four."""
    side = _with_history(s, "thick", "--replicas", 5)
    side.configure("--replicas", 3)
    stays, *leavers = s.random.sample(s.cluster.nodes[3:], 3)

    def shown(node):
        return next((each for each in s.cluster.status()["nodes"] if each["address"] == node.address), None)

    s.expect("O14", s.cli.call("node", "remove", stays.address).code == 1, "a node in use cannot be removed")
    s.cli.call("node", "drain", stays.address, "--no-wait")
    s.cli.call("node", "undrain", stays.address)
    s.expect("O14", not shown(stays)["draining"], "a drain can be taken back", shown(stays))
    for node in leavers:
        reply = s.cli.call("node", "drain", node.address, patience_s=60)
        if not s.expect("O3", reply.code == 0, "a drain returns", reply):
            break
        s.expect("O14", s.cli.call("node", "remove", node.address).code == 1, "a running node cannot be removed")
        s.cluster.kill(node)
        disks.wipe(node.dir)
        s.cluster.note("it was drained, and so is no loss", well=[node])
        is_removed = within(30, lambda node=node: s.cli.call("node", "remove", node.address).code == 0, every_s=1)
        s.expect("O14", is_removed and not shown(node), "a drained, stopped node can be removed", shown(node))
    side.read()
