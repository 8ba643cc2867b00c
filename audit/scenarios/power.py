"""Losses of power that take back what was not synced. Every node returns, so nothing may be lost, and P4 runs."""

import time
from collections import Counter

from harness import disks, memory, power
from harness.apis import LARGE, SMALL, EveryApi
from harness.bulk import STREAM, Bulk
from harness.record import within
from harness.resharder import Resharder
from harness.side import Side
from harness.stage import scenario
from harness.topic import Topic, open_kafka_ports

from .crashes import LONG_S
from .kafka import WITH_KAFKA
from .store import WITH_A_STORE, await_releases

STEPS = ("begun", "sealing", "sealed", "opened")


def _fit(s):
    power.fit(s.cluster.nodes, s.folder)


def _fit_with_kafka(s):
    open_kafka_ports(s)
    _fit(s)


def _lose_power(s, times):
    """At a step of a reshard. Some follow a crash of the processes, and some come during the start after another."""
    nodes, at_risk = s.cluster.nodes, Counter()
    for number in range(times):
        s.cluster.await_step(s.random.choice(STEPS))
        if number % 3:
            s.cluster.kill(*nodes) if number % 3 == 1 else power.fail(s, *nodes)
            s.cluster.start(*nodes)
            time.sleep(s.random.uniform(0.1, 1.5))
        at_risk += power.fail(s, *nodes)
        s.cluster.start(*nodes)
        s.cluster.await_healthy()
        time.sleep(s.random.choice([0, 2, LONG_S]))
    s.expect("harness", at_risk["write"], "some writes had not been synced", at_risk)


@scenario(nodes=3, prepare=_fit, is_long=True)
def power_losses(s):
    _lose_power(s, 9)


@scenario(prepare=_fit, is_long=True)
def power_losses_in_turn(s):
    """One node at a time, or two, so the others go on and remember what it had told them."""
    for count in (1, 1, 2) * 3:
        s.cluster.await_step(s.random.choice(STEPS))
        power.fail(s, *(nodes := s.random.sample(s.cluster.nodes, count)))
        time.sleep(s.random.choice([0, 1, 3]))
        s.cluster.start(*nodes)
        s.cluster.await_healthy()


@scenario(nodes=3, prepare=_fit, **WITH_A_STORE)
def power_losses_with_a_store(s):
    await_releases(s)
    _lose_power(s, 6)


@scenario(nodes=3, **WITH_KAFKA | {"prepare": _fit_with_kafka})
def kafka_power_losses(s):
    with Topic(s, settings={"reconnect.backoff.max.ms": 1000}):
        _lose_power(s, 6)


@scenario(nodes=3, **WITH_KAFKA | {"prepare": _fit_with_kafka})
def every_api_power_losses(s):
    """Half of the time, values are large."""
    with EveryApi(s) as apis:
        for apis.size in (LARGE, SMALL):
            _lose_power(s, 3)


def _shared_bytes(s):
    try:
        return max(sum(path.stat().st_size for path in node.dir.glob("shared-*")) for node in s.cluster.nodes)
    except FileNotFoundError:
        return _shared_bytes(s)  # One went between its listing and its measuring.


@scenario(nodes=3, prepare=_fit, is_long=True)
def busy_power_losses(s):
    """Shared files are filled from two streams. The larger is deleted, so they are emptied, and later all are."""
    bulk, ballast = Bulk(s, "--partitions", 4, "--roll-bytes", "8MB"), Side(s, "ballast", "--partitions", 2)
    bulk.start(1)
    faults = s.record.background(_lose_power, s, 3)
    for _ in range(400):
        ballast.save(200, size=2000)
    faults.join()
    bulk.stop()
    full = _shared_bytes(s)
    s.expect("harness", full > 100e6, "a busy node has shared files", full)
    assert s.cli.call("stream", "delete", ballast.name).code == 0
    _lose_power(s, 3)
    bulk.expect_everything()
    s.cluster.await_healthy()
    s.compare_files(STREAM)
    assert s.cli.call("stream", "delete", STREAM).code == 0
    have_gone = within(60, lambda: _shared_bytes(s) < full / 2, every_s=1)
    s.expect("D5", have_gone, "shared files go when nothing needs them", (full, _shared_bytes(s)))


@scenario(nodes=3, prepare=_fit, is_long=True)
def power_losses_of_sole_replicas(s):
    """No other replica can make up for what a disk forgets. There are small, shared and large entries, and reshards."""
    bulk = Bulk(s, "--partitions", 3, "--replicas", 1, "--roll-bytes", "8MB")
    sides = {size: Side(s, f"sole-{size}", "--partitions", 3, "--replicas", 1) for size in (20, 3000, 70_000)}
    ballast = Side(s, "ballast", "--partitions", 3, "--replicas", 1)
    resharders = [Resharder(s.cli, s.random.random(), range(2, 5), it.name) for it in sides.values()]
    bulk.start(2)
    faults = s.record.background(_lose_power, s, 9)

    def fill(side, size):
        while faults.is_alive():
            side.save(60, size)
            time.sleep(size / 70_000)

    for thread in [s.record.background(fill, *each) for each in ((ballast, 8000), *zip(sides.values(), sides))]:
        thread.join()
    assert s.cli.call("stream", "delete", ballast.name).code == 0  # So that shared files are emptied.
    _lose_power(s, 3)
    bulk.stop()
    bulk.expect_everything()
    for resharder, side in zip(resharders, sides.values()):
        resharder.stop()
        side.read()


@scenario(nodes=3, prepare=_fit, is_long=True)
def power_losses_in_a_repair(s):
    """A node loses power again and again while it is refilled or repaired. Then another loses its disk."""
    side = Side(s, "history", "--partitions", 4, "--roll-bytes", "2MB")
    side.save(20_000, size=2000)
    for harm in (disks.flip_bits, disks.lose_files, disks.zero_pages, lambda folder, _: disks.wipe(folder)):
        node, other, _ = s.random.sample(s.cluster.nodes, 3)
        power.fail(s, node)
        harm(node.dir, s.random)
        s.cluster.start(node)
        for _ in range(3):
            time.sleep(s.random.uniform(0.3, 2))
            power.fail(s, node)
            s.cluster.start(node)
        s.cluster.await_healthy()
        power.fail(s, node)
        s.cluster.start(node)
        s.cluster.await_healthy()
        power.fail(s, other)
        disks.wipe(other.dir)
        s.cluster.start(other)
        s.cluster.await_healthy()
    side.read()
    s.compare_files(side.name)


@scenario(nodes=3, prepare=_fit, must_break="saved_is_never_lost")
def power_loss_after_faked_syncs(s):
    """For a second the disks only say that they sync. The audit must notice what is then lost."""
    s.resharder.stop()
    time.sleep(2)
    s.cluster.pause(*s.cluster.nodes)
    time.sleep(0.2)
    for node in s.cluster.nodes:
        power.forget_syncs_from_here(node)
    s.cluster.resume(*s.cluster.nodes)
    time.sleep(1)
    s.cluster.kill(*s.cluster.nodes)
    for node in s.cluster.nodes:
        memory.lose(node)
        power.take_back(node, min)
    s.cluster.start(*s.cluster.nodes)
    s.traffic.end_writing()
