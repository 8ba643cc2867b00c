"""Folders that are put back or moved, and machines that lose their memory."""

import itertools
import shutil
import subprocess
import time
from functools import partial

from harness import disks, memory
from harness.stage import scenario

from .crashes import LONG_S
from .disks import _old_disk_meets_laggard


def _put_back_with_cp(folder, image):
    """It writes into the files that are there, and leaves newer ones."""
    backup = folder.with_name("backup")
    backup.mkdir()
    disks.restore_as_copy(backup, image)
    subprocess.run(["cp", "--archive", f"{backup}/.", folder], check=True)
    shutil.rmtree(backup)


@scenario(nodes=3)
def put_back_with_cp(s):
    s.resharder.stop()  # A partition that the old folder has never heard of would give it away.
    for restore in (_put_back_with_cp, disks.restore_in_place):
        _old_disk_meets_laggard(s, restore)


@scenario(nodes=3)
def rollback_after_a_reboot(s):
    s.resharder.stop()

    def roll_back(folder, image):
        disks.restore_in_place(folder, image)
        memory.lose(next(node for node in s.cluster.nodes if node.dir == folder))

    _old_disk_meets_laggard(s, roll_back)


@scenario(nodes=3)
def reboots(s):
    """All lose power and return. Then one is dead, while another restarts, and reboots cleanly."""
    nodes = s.cluster.nodes
    s.cluster.kill(*nodes)
    for node in nodes:
        memory.lose(node)
    s.cluster.start(*nodes)
    s.cluster.await_healthy()
    dead, other = s.random.sample(nodes, 2)
    s.cluster.kill(dead)
    for is_a_reboot in (False, False, True):
        time.sleep(3)
        if is_a_reboot:
            s.cluster.terminate(other)
            memory.lose(other)
        else:
            s.cluster.kill(other)
        s.cluster.start(other)
        time.sleep(LONG_S)
    s.cluster.start(dead)


def _move(s, nodes):
    s.cluster.kill(*nodes)
    heirs = [s.cluster.stranger(f"moved-{node.dir.name}") for node in nodes]
    for node, heir in zip(nodes, heirs):
        node.dir.rename(heir.dir)
        s.cluster.nodes.append(heir)
        s.cli.addresses.append(heir.address)
    s.cli.addresses[:] = [at for at in s.cli.addresses if at not in {node.address for node in nodes}]
    s.cluster.note("they start elsewhere", impaired=nodes)
    for heir in heirs:
        s.cluster.launch(heir)
    s.cluster.await_healthy("F4")
    s.cluster.note("they have moved", well=nodes)


@scenario(nodes=3)
def moved_folders(s):
    """One node moves to a new address, and then the other two together."""
    first, *others = s.random.sample(s.cluster.nodes, 3)
    _move(s, [first])
    time.sleep(LONG_S)
    _move(s, others)
    time.sleep(LONG_S)


def _stop_somehow(s, node):
    """A crash, a loss of power, a restart or a clean reboot."""
    s.random.choice([s.cluster.kill, s.cluster.terminate])(node)
    if s.random.random() < 0.6:
        memory.lose(node)


def _storm_of_reboots(s, rounds):
    """Nodes stop, start and are cut apart at random. In each round one disk keeps going back, without its memory.

    Every other disk is honest, and all nodes return. So writes may wait meanwhile, but nothing may be lost.
    """
    cluster, nodes = s.cluster, s.cluster.nodes
    for _ in range(rounds):
        shifty = s.random.choice(nodes)
        images = [disks.copy(shifty.dir)]
        cluster.note("a storm of reboots", impaired=nodes)
        for _ in range(4 * len(nodes)):
            node = s.random.choice([*nodes, shifty])
            if s.random.random() < 0.25:
                cluster.heal()
                pairs = [pair for pair in itertools.combinations(nodes, 2) if s.random.random() < 0.35]
                cluster.sever(pairs + [pair[::-1] for pair in pairs], spared=())
            elif node.process:
                _stop_somehow(s, node)
                images += [disks.copy(node.dir)] if node is shifty else []
            else:
                if node is shifty and s.random.random() < 0.6:
                    disks.restore_in_place(node.dir, s.random.choice(images))
                    cluster.note("its disk goes back", unable=[node])
                cluster.note("it starts", impaired=[node])
                cluster.launch(node)
            time.sleep(s.random.choice([0.1, 1, 2.5]))
        cluster.heal()
        cluster.note("all start", impaired=nodes)
        for node in (node for node in nodes if not node.process):
            cluster.launch(node)
        cluster.await_healthy()
        cluster.note("the storm is over", well=nodes)


scenario("reboot-storm", nodes=3, is_long=True)(partial(_storm_of_reboots, rounds=6))
scenario("reboot-storm-of-five", stream_flags=("--replicas", 5), is_long=True)(partial(_storm_of_reboots, rounds=4))
