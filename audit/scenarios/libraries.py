"""The usual load, and more, from applications of each library. See drivers/README.md."""

import contextlib
import json
import signal
import time

from harness.group import PATIENCE_S, await_exit
from harness.stage import scenario

from .crashes import LONG_S

PAST_A_TAKEOVER_S = 17


def under_fire(s):
    """One node is killed, paused and cut off. Then a partition's majority is lost, and then every node."""
    cluster = s.cluster
    for strike, undo in ((cluster.kill, cluster.start), (cluster.pause, cluster.resume), (cluster.cut, cluster.heal)):
        node = s.victim()
        strike(node)
        time.sleep(LONG_S)
        undo(node)
        cluster.await_healthy()
    for choose in (lambda: [cluster.at(address) for address in s.any_partition()["replicas"][:2]], s.running):
        nodes = choose()
        cluster.kill(*nodes)
        time.sleep(3)
        cluster.start(*nodes)
        time.sleep(LONG_S)
        cluster.await_healthy()


def dying_members(s):
    """In each group one member is killed, and one fails with a batch in hand. Then one sleeps past its lease."""
    groups = s.traffic.groups
    with contextlib.ExitStack() as churn:
        for group in groups:
            churn.enter_context(group.lock)
        time.sleep(2)
        for group in groups:
            # In this order, since the other's keys would be lost twice over if they were the batch that it fails on.
            failing = group.members.pop(0)
            failing.signal(signal.SIGUSR1)
            await_exit(s.record, failing, PATIENCE_S)
            group.members.pop(0).kill()
        time.sleep(PAST_A_TAKEOVER_S)
        for group in groups:
            group.members += [group.join(), group.join()]
        time.sleep(2)
        node = s.victim()
        for group in groups:
            group.members[0].signal(signal.SIGSTOP)
        s.cluster.kill(node)
        time.sleep(PAST_A_TAKEOVER_S)
        for group in groups:
            group.members[0].signal(signal.SIGCONT)
        s.cluster.start(node)
        time.sleep(4)


@scenario(api="rust")
def reset_connections(s):
    """A member must not pass for dead because one node has lost it. The pauses are for time limits to run out in."""
    for _ in range(4):
        for _ in range(6):
            s.cluster.reset_connections(s.victim())
            time.sleep(1)
        time.sleep(LONG_S)


@scenario(needs_libraries=True)
def retried_administration(s):
    """The metadata leader keeps losing its connections and dying, so calls are retried after they were carried out."""
    notes = []

    def keep(line):
        notes.append(json.loads(line))

    admins = [s.cli.spawn("bystander", name, api="admin", on_line=keep, is_unrecorded=True) for name in "abcd"]
    for _ in range(5):
        leader = s.cluster.at(s.cluster.status()["metadata"]["leader"])
        for _ in range(8):
            s.cluster.reset_connections(s.random.choice([leader, *s.random.sample(s.cluster.nodes, 1)]))
            time.sleep(s.random.uniform(0.1, 0.5))
        s.cluster.kill(leader)
        s.cluster.start(leader)
        s.cluster.await_healthy()
    for admin in admins:
        admin.signal(signal.SIGTERM)
        await_exit(s.record, admin, PATIENCE_S)
    wrong = [note for note in notes if not _is_true(note)]
    s.expect("L9", len(notes) > 50 and not wrong, "each change is made once, and says so", (len(notes), wrong))


def _is_true(note):
    """A split may be refused or rolled back, as when the cluster has rolled that partition itself."""
    if note["note"] == "split":
        return len(note["children"]) < 2 if note["error"] else sorted(note["result"]) == sorted(note["children"])
    return note["note"] == "ready" or not note["error"] and note["is_listed"] == (note["note"] == "created")


for api in ("rust", "blocking", "asyncio"):
    scenario(f"{api}-under-fire", api=api)(under_fire)
    scenario(f"{api}-dying-members", api=api)(dying_members)
