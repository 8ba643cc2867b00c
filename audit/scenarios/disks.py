"""Disks that come back empty, old or damaged, or that fill up."""

import time
from functools import partial

from harness import disks, memory, sealed
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

from .crashes import LONG_S


@scenario()
def wipes(s):
    for seconds in (0, 3, 0):
        node = s.victim()
        s.cluster.kill(node)
        disks.wipe(node.dir)
        time.sleep(seconds)
        s.cluster.start(node)
        s.cluster.await_healthy()
        time.sleep(2)


@scenario(nodes=3)
def wipes_of_three(s):
    """Every disk is lost in turn, with no spare node. Only what was repaired survives."""
    for node in s.cluster.nodes:
        s.cluster.kill(node)
        disks.wipe(node.dir)
        s.cluster.start(node)
        s.cluster.await_healthy()


@scenario()
def old_disks(s):
    for restore in (disks.restore_as_copy, disks.restore_in_place) * 2:
        node = s.victim()
        image = disks.copy(node.dir)
        time.sleep(s.random.uniform(0.2, 5))
        s.cluster.kill(node)
        restore(node.dir, image)
        s.cluster.start(node)
        s.cluster.await_healthy()


@scenario(nodes=3)
def disk_from_before_a_wipe(s):
    """A folder returns after its node has lived on under a new identity."""
    node = s.victim()
    image = disks.copy(node.dir)
    for replace in (disks.wipe, partial(disks.restore_as_copy, image=image)):
        s.cluster.kill(node)
        replace(node.dir)
        s.cluster.start(node)
        s.cluster.await_healthy()
        time.sleep(3)


def _old_disk_meets_laggard(s, restore, **how):
    a, b = _leave_only_an_old_disk_and_a_laggard(s, restore, **how)
    s.cluster.note("the old disk can catch up", impaired=[b])
    s.cluster.start(a)
    s.cluster.await_healthy()
    s.cluster.note("it has", well=[b])


def _leave_only_an_old_disk_and_a_laggard(s, restore, witness_s=0, flags=(), with_memory=False):
    """A and B save what C never gets. Then A is away, and B's disk has gone back. B and C must save nothing."""
    a, b, c = s.random.sample(s.cluster.nodes, 3)
    if witness_s:
        remembered, image = memory.copy(b), disks.copy(b.dir)
        time.sleep(witness_s)
    s.cluster.kill(c)
    if not witness_s:
        time.sleep(2)
        remembered, image = memory.copy(b), disks.copy(b.dir)
    time.sleep(3)
    s.cluster.kill(a, b)
    restore(b.dir, image)
    if with_memory:
        memory.restore(remembered)
    s.cluster.start(c)
    s.cluster.launch(b, *flags)
    time.sleep(LONG_S)
    return a, b


@scenario(nodes=3)
def old_copy_and_laggard(s):
    _old_disk_meets_laggard(s, disks.restore_as_copy)
    _old_disk_meets_laggard(s, lambda folder, _: disks.wipe(folder))


@scenario(nodes=3)
def rollback_and_laggard(s):
    """The machine's memory goes back too. First C has heard from the newer disk, and then the operator tells."""
    _old_disk_meets_laggard(s, disks.restore_in_place, witness_s=3, with_memory=True)
    _old_disk_meets_laggard(s, disks.restore_in_place, flags=["--restored"], with_memory=True)


@scenario(nodes=3, node_flags=("--strict-recovery",))
def rollback_without_trace(s):
    _old_disk_meets_laggard(s, disks.restore_in_place, with_memory=True)


@scenario(nodes=3)
def disk_rollback_and_laggard(s):
    """This and the next are the two above, with only the disk going back."""
    _old_disk_meets_laggard(s, disks.restore_in_place, witness_s=3)
    _old_disk_meets_laggard(s, disks.restore_in_place, flags=["--restored"])


@scenario(nodes=3, node_flags=("--strict-recovery",))
def disk_rollback_without_trace(s):
    _old_disk_meets_laggard(s, disks.restore_in_place)


@scenario(nodes=3, must_break="saved_is_never_lost")
def documented_loss(s):
    """Memory goes back too, with no strict setting. The documents say that this loses records. The audit must notice.

    The log is read before A returns. A exposes B's disk and then stops, so B may be left waiting for it.
    """
    s.resharder.stop()
    a, _ = _leave_only_an_old_disk_and_a_laggard(s, disks.restore_in_place, with_memory=True)
    s.traffic.end_writing()
    s.cluster.launch(a)
    has_stopped = within(10, lambda: a.process.poll() is not None) and "has forked" in a.log.read_text()
    s.expect("control", has_stopped, "the node that has the lost records stops, and says why")


@scenario()
def damage_to_one(s):
    for damage in (disks.flip_bits, disks.cut_files, disks.lose_files, disks.zero_pages, disks.garble_all):
        time.sleep(2)
        node = s.victim()
        s.cluster.kill(node)
        before = _sealed_files(node)
        damage(node.dir, s.random)
        s.cluster.start(node)
        s.cluster.await_healthy()
        _expect_repaired(s, node, before)


def _sealed_files(node):
    partitions = [int(path.name.removeprefix("sealed-")) for path in node.dir.glob("sealed-*")]
    return {partition: sealed.fingerprint(node.dir, partition) for partition in partitions}


def _expect_repaired(s, node, before):
    now = _sealed_files(node)
    lineage = s.cli.call("stream", "describe", "vans", "--lineage").json["partitions"]
    held = [each["id"] for each in lineage if node.address in each["replicas"] and each["id"] in before]
    bad = [each for each in held if not (now.get(each) and sealed.are_alike([now[each], before[each]]))]
    s.expect("I14", not bad, "by the time that it is healthy, damaged files are repaired", (node.address, bad))


@scenario(nodes=3)
def two_old_disks(s):
    """Two nodes go back together, and agree with each other. Only the third knows better, and it returns last."""
    for _ in range(2):
        *pair, third = s.random.sample(s.cluster.nodes, 3)
        images = [disks.copy(node.dir) for node in pair]
        time.sleep(3)
        for node in pair:
            s.cluster.kill(node)
            time.sleep(1)
        s.cluster.kill(third)
        for node, image in zip(pair, images):
            disks.restore_as_copy(node.dir, image)
            s.cluster.launch(node)
        time.sleep(4)
        s.cluster.note("the old disks can catch up", impaired=pair)
        s.cluster.start(third)
        s.cluster.await_healthy()
        s.cluster.note("they have", well=pair)


@scenario(nodes=3)
def rot_everywhere(s):
    """A different bit of each sealed file flips on every replica, while the nodes run and after they restart."""
    for restart in (False, True):
        time.sleep(6)
        if restart:
            s.cluster.kill(*s.cluster.nodes)
        for node in s.cluster.nodes[: 3 if restart else 2]:
            disks.rot(node.dir, s.random, "sealed")
        if restart:
            s.cluster.start(*s.cluster.nodes)
        s.traffic.read_everything()
    s.cluster.await_healthy()


@scenario(nodes=3)
def damage_to_open_partitions(s):
    """With no resharding, so that old records lie in open segments. Each node is hit in turn, twice over."""
    s.resharder.stop()
    time.sleep(8)
    damages = [disks.cut_files, disks.lose_files, disks.zero_pages, disks.flip_bits]
    for node in s.cluster.nodes * 2:
        s.cluster.kill(node)
        s.random.choice(damages)(node.dir, s.random)
        s.cluster.start(node)
        s.cluster.await_healthy()
    for node in s.cluster.nodes:
        disks.rot(node.dir, s.random, "segment")
    for partition in open_partitions(s.cli):
        s.cli.call("partition", "roll", "vans", partition["id"])
    time.sleep(5)


@scenario(nodes=3)
def crashes_while_recovering(s):
    """A node with a bad disk is killed again and again before it has caught up. Then another node's disk is lost."""
    for damage in (disks.cut_files, disks.flip_bits, lambda folder, _: disks.wipe(folder)):
        node, other = s.random.sample(s.cluster.nodes, 2)
        s.cluster.kill(node)
        damage(node.dir, s.random)
        for _ in range(6):
            s.cluster.start(node)
            time.sleep(s.random.uniform(0.01, 0.4))
            s.cluster.kill(node)
        s.cluster.start(node)
        s.cluster.await_healthy()
        s.cluster.kill(other)
        disks.wipe(other.dir)
        time.sleep(2)
        s.cluster.start(other)
        s.cluster.await_healthy()


@scenario()
def slow_disks(s):
    """One node's syncs take a second, and then another's all but hang. A majority is well throughout."""
    for delay_ms in (1000, 12_000):
        node = s.victim()
        s.cluster.note(f"syncs take {delay_ms} ms", impaired=[node])
        (node.dir / "sync-delay-ms").write_text(str(delay_ms))
        time.sleep(12)
        (node.dir / "sync-delay-ms").unlink()
        s.cluster.await_healthy()
        s.cluster.note("syncs are quick again", well=[node])


@scenario(nodes=3)
def damage_to_two(s):
    """The third node has everything, and the two keep their identities, so nothing is gone for good."""
    for damage in (disks.flip_bits, disks.cut_files, disks.lose_files, disks.zero_pages):
        pair = s.random.sample(s.cluster.nodes, 2)
        for node in pair:
            time.sleep(2)
            s.cluster.kill(node)
        before = [_sealed_files(node) for node in pair]
        for node in pair:
            manifest = (node.dir / "manifest-0").read_bytes()
            damage(node.dir, s.random)
            (node.dir / "manifest-0").write_bytes(manifest)
            s.cluster.launch(node)
        s.cluster.note("two damaged nodes are back", impaired=pair)
        s.cluster.await_healthy()
        s.cluster.note("they have caught up", well=pair)
        for node, files in zip(pair, before):
            _expect_repaired(s, node, files)


def _mount_small_disks(s):
    for node in s.cluster.nodes:
        disks.mount_small_disk(node.dir, megabytes=400)


@scenario(nodes=3, prepare=_mount_small_disks)
def no_space_anywhere(s):
    """Something else takes the last byte of every disk, and the nodes restart before there is room."""
    s.cluster.note("no space left", impaired=s.cluster.nodes)
    ballasts = [disks.fill(node.dir) for node in s.cluster.nodes]
    time.sleep(5)
    s.cluster.kill(*s.cluster.nodes)
    for node in s.cluster.nodes:
        disks.fill(node.dir)
        s.cluster.launch(node)
    time.sleep(3)
    s.cluster.note("room again", well=s.cluster.nodes)
    for ballast in ballasts:
        ballast.unlink()
    time.sleep(LONG_S)


@scenario(prepare=_mount_small_disks)
def full_disks(s):
    """One disk really has no byte left. Then every node is over its quota."""
    node = s.cluster.nodes[0]
    s.cluster.note("no space left", impaired=[node])
    ballast = disks.fill(node.dir)
    time.sleep(12)
    s.expect("O6", node.metric("tidelog_disk_full") == 1, "a full disk says so")
    s.cluster.kill(node)
    disks.fill(node.dir)
    s.cluster.launch(node)
    time.sleep(2)
    ballast.unlink()
    s.cluster.note("room again", well=[node])
    s.cluster.await_healthy("O6")

    s.cluster.note("quotas of 0", impaired=s.cluster.nodes)
    for node in s.cluster.nodes:
        (node.dir / "quota").write_text("0")
    time.sleep(3)
    s.cluster.note("the quotas have been read", unable=s.cluster.nodes)
    time.sleep(4)
    s.cluster.note("room again", well=s.cluster.nodes)
    for node in s.cluster.nodes:
        (node.dir / "quota").unlink()
    time.sleep(LONG_S)
