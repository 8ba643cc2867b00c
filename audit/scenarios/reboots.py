"""Folders that are put back or moved, and machines that lose their memory."""

import shutil
import subprocess
import time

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
