"""What the log must remember, and for how long: wrong clocks against retention and expiry, and too many keys."""

import re
import time
from datetime import datetime

from checks.readers import PIPE_S
from harness import clocks, disks
from harness.fleet import Fleet
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario

from .operations import _outlive_retention
from .scaling import MEMORY_MIB

YEAR_S = 366 * 24 * 3600
# Longer than any scenario, so whatever expires has expired too soon.
LASTING = ("--retention", "10m", "--key-expiry", "10m")
# Enough partitions that every node leads one, and enough keys that each has one.
BRIEF, BRIEF_KEYS = ("--key-expiry", "3s", "--partitions", 10), 60
TOO_MANY_KEYS, ROOM_FOR_KEYS = 1_000_000, 310_000


def _fit_clocks(s):
    clocks.fit(s.cluster.nodes, s.folder)


def _set_clock(s, node, error_s):
    clocks.set_error(node, error_s)
    s.cluster.note(f"the clock of {node.address} is out by {error_s} s")


def _restart(s, node, down_s=0):
    s.cluster.kill(node)
    time.sleep(down_s)
    s.cluster.start(node)
    s.cluster.await_healthy()


def _expect_wrong_clock(s, node):
    year = int(re.findall(r"^(\d{4})-\d\d-\d\dT", node.log.read_text(), re.MULTILINE)[-1])
    s.expect("harness", year != datetime.now().year, "the node's log shows the wrong year", year)


def _with_a_wrong_clock(s, error_s):
    """It jumps on the metadata leader. Then each node is down in turn, so that it is one of only two clocks."""
    still = Fleet(s.cli, "still", 1000, "--partitions", 6, *LASTING)
    moving = Fleet(s.cli, "moving", 1000, "--partitions", 3, *LASTING)

    def relay(*numbers):
        for seq in numbers:
            still.relay(seq)
            moving.relay(seq)
        for each in open_partitions(s.cli, "moving"):
            s.cli.call("partition", "roll", "moving", each["id"])

    relay(1)
    wrong = s.cluster.at(s.cluster.status()["metadata"]["leader"])
    _set_clock(s, wrong, error_s)
    time.sleep(5)
    for seq, node in enumerate(s.random.sample(s.cluster.nodes, 3), start=2):
        relay(seq - 1, seq)
        _restart(s, node, down_s=4)
    _expect_wrong_clock(s, wrong)
    relay(4, 5)
    _set_clock(s, wrong, 0)
    time.sleep(3)
    relay(1, 5)
    still.record_histories()
    moving.record_histories()


@scenario(nodes=3, prepare=_fit_clocks, stream_flags=LASTING)
def one_fast_clock(s):
    _with_a_wrong_clock(s, YEAR_S)


@scenario(nodes=3, prepare=_fit_clocks, stream_flags=LASTING)
def one_slow_clock(s):
    _with_a_wrong_clock(s, -YEAR_S)


@scenario(nodes=3, prepare=_fit_clocks, stream_flags=LASTING)
def wrong_clocks_at_a_start(s):
    """One node boots with a wrong clock: with an empty disk, with an old one, and then ahead of all the others."""
    fleet = Fleet(s.cli, "fleet", 1000, "--partitions", 6, *LASTING)
    fleet.relay(1)
    for seq, error_s in ((2, -YEAR_S), (3, YEAR_S)):
        wrong = s.victim()
        s.cluster.kill(wrong)
        _set_clock(s, wrong, error_s)
        disks.wipe(wrong.dir)
        s.cluster.start(wrong)
        s.cluster.await_healthy()
        image = disks.copy(wrong.dir)
        fleet.relay(seq)
        s.cluster.kill(wrong)
        disks.restore_as_copy(wrong.dir, image)
        s.cluster.start(wrong)
        s.cluster.await_healthy()
        s.cluster.kill(*s.cluster.nodes)
        for node in sorted(s.cluster.nodes, key=lambda node: node is not wrong):
            s.cluster.start(node)
            time.sleep(3)
        s.cluster.await_healthy()
        _expect_wrong_clock(s, wrong)
        fleet.relay(seq)
        _set_clock(s, wrong, 0)
        time.sleep(2)
    fleet.relay(1)
    fleet.record_histories()


@scenario(prepare=_fit_clocks, stream_flags=LASTING)
def expiry_despite_clocks(s):
    """What is due still goes, while the metadata leader's clock is a year out."""
    for name, error_s in (("fast", YEAR_S), ("slow", -YEAR_S)):
        wrong = s.cluster.at(s.cluster.status()["metadata"]["leader"])
        _set_clock(s, wrong, error_s)
        assert Fleet(s.cli, f"keys-{name}", BRIEF_KEYS, *BRIEF).relay(7) == {"saved": BRIEF_KEYS}
        s.cli.call("stream", "create", name, "--partitions", 2, "--retention", "4s")
        _outlive_retention(s, name)
        within(60, lambda: not _remembered(s, f"keys-{name}"), every_s=2)
        left = _remembered(s, f"keys-{name}")
        s.expect("O9", not left, "a silent key is forgotten", (name, left))
        _expect_wrong_clock(s, wrong)
        _set_clock(s, wrong, 0)


def _remembered(s, stream):
    keys = (f"van-{van}" for van in range(BRIEF_KEYS))
    return [key for key in keys if s.cli.call("stream", "last-key-seq", stream, key).json["key_seq"] is not None]


@scenario(nodes=3, memory_mib=MEMORY_MIB, is_long=True)
def too_many_keys(s):
    """Full tables are split, merged and recovered. Keys that are known carry on, and so does the usual load."""
    time.sleep(3)  # Until the usual gateways have sent each of their keys.
    fleet = Fleet(s.cli, "fleet", TOO_MANY_KEYS, "--partitions", 2)
    told = fleet.relay(1)
    s.expect("harness", told["saved"] and told["refused"], "the tables fill, and new keys are refused", told)
    s.expect("P8", told["saved"] >= ROOM_FOR_KEYS, "it has room for as many keys as the sizing table says", told)
    says_so = within(5, lambda: any(node.metric("tidelog_refusing_new_keys") for node in s.cluster.nodes))
    s.expect("P8", says_so, "a node says that it refuses new keys")
    resending = s.record.background(lambda: [fleet.relay(seq) for seq in (1, 2)])
    for order, count in (("merge", 2), ("roll", 1), ("split", 1)):
        ids = [each["id"] for each in open_partitions(s.cli, "fleet")[:count]]
        reply = s.cli.call("partition", order, "fleet", *ids)
        s.expect("P8", reply.json.get("outcome") != "unknown", "a reshard of full tables ends", reply)
        _restart(s, s.victim())
    resending.join()
    fleet.record_histories(may_run_out_of_room=True)
    newcomers = Fleet(s.cli, "newcomers", 1000, "--partitions", 3)
    assert s.cli.call("stream", "delete", "fleet").code == 0
    assert within(30, lambda: all(map(_has_room_for_keys, s.cluster.nodes))), "a deleted stream's keys stay"
    time.sleep(5 + PIPE_S)
    told = newcomers.relay(1)
    s.expect("P8", told == {"saved": 1000}, "new keys are taken again 5 s after there is room", told)


def _has_room_for_keys(node):
    return node.metric("tidelog_key_table_bytes") < node.metric("tidelog_key_table_limit_bytes") / 2
