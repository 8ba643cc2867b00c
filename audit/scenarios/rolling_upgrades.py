"""The manual's upgrade from the last release, one node at a time, while clients of every kind keep running."""

import time

from harness.ledger import Ledger
from harness.stage import Stage, scenario
from harness.topic import open_kafka_ports

from .apis import every_api
from .single_faults import kill, recover


def _begin_with_the_last_release(s: Stage) -> None:
    open_kafka_ports(s)
    s.cli.use_build(s.last_release)


FROM_THE_LAST_RELEASE = {
    "nodes": 3,
    "prepare": _begin_with_the_last_release,
    "needs_last_release": True,
    "needs_libraries": True,
    "is_long": True,
}


def _upgrade(s: Stage) -> None:
    """One node goes back before the switch, and another dies at each step. Clients that began earlier stay old."""
    first, second, third = s.cluster.nodes
    before = s.cluster.status()["version"]
    steps = [(first, s.current), (second, s.current), (first, s.last_release), (third, s.current), (first, s.current)]
    for node, program in steps:
        reply = s.cli.call("node", "safe-to-stop", node.address, "--wait", "60s", patience_s=90)
        assert s.expect("U1", reply.code == 0, "a node becomes safe to stop", node.address)
        s.cluster.terminate(node)
        node.program = program
        s.cluster.start(node)
        recover(s)
        kill(s, s.victim())
    s.expect("U5", s.cluster.status()["version"] == before, "the version waits for the operator")

    s.cli.use_build(s.current)
    newest = s.cluster.status()["nodes"][0]["versions"]["newest"]
    assert s.expect("harness", newest > before, "the last release has an earlier cluster version", before)
    reply = s.cli.call("upgrade", "--to", newest)
    s.expect("U5", reply.code == 0 and s.cluster.status()["version"] == newest, "the version is switched", reply)
    time.sleep(2)
    kill(s, *s.cluster.nodes)


@scenario(**FROM_THE_LAST_RELEASE)
def every_api_rolling_upgrade(s: Stage) -> None:
    with every_api(s):
        _upgrade(s)


@scenario(**FROM_THE_LAST_RELEASE)
def ledger_rolling_upgrade(s: Stage) -> None:
    with Ledger(s):
        _upgrade(s)
