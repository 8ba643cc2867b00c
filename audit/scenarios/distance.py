"""Zones and clients that are far apart."""

import itertools
import json
import subprocess
import time

from harness.side import Side, number_of
from harness.stage import scenario

from .crashes import LONG_S, kills_and_pauses, whole_cuts

ZONES_APART_MS = 80


def _three_zones(s):
    for n, node in enumerate(s.cluster.nodes):
        node.flags = ["--zone", n % 3]


def _far_zones(s):
    pairs = [(a, b) for a, b in itertools.permutations(s.cluster.nodes, 2) if a.flags != b.flags]
    return s.cluster.distance(pairs, round_trip_ms=ZONES_APART_MS)


def _expect_distance(s):
    side, began = Side(s, "far"), s.record.now()
    side.save(1)
    s.expect("harness", s.record.now() - began > ZONES_APART_MS / 1000, "a write takes a round trip")


@scenario(nodes=6, prepare=_three_zones, secured=True, is_long=True)
def far_zones(s):
    """The distance comes all at once, under load, and with TLS."""
    with _far_zones(s):
        time.sleep(LONG_S)
        _expect_distance(s)
        kills_and_pauses(s)
        whole_cuts(s)


@scenario(nodes=6, prepare=_three_zones, is_long=True)
def far_zones_lost(s):
    with _far_zones(s):
        _expect_distance(s)
        for zone in range(3):
            s.cluster.await_healthy()
            nodes = s.cluster.nodes[zone::3]
            s.cluster.kill(*nodes, spared="all")
            time.sleep(LONG_S)
            s.cluster.start(*nodes)
        s.cluster.await_healthy()
        s.cluster.kill(*s.cluster.nodes)
        s.cluster.start(*s.cluster.nodes)
        time.sleep(LONG_S)


@scenario(nodes=3, secured=True, is_long=True)
def far_clients(s):
    """A reader, a member and a producer use TLS over a long round trip, with a node down. No time is promised."""
    side, far = Side(s, "far", "--partitions", 2), s.cluster.stranger("far")
    pairs = [pair for node in s.cluster.nodes for pair in ((node, far), (far, node))]

    def from_afar(*args, stdin=""):
        argv, began = [*far.enter, "timeout", "60", *s.cli.argv(*args, "--json")], s.record.now()
        done = subprocess.run(argv, env=s.cli.environment(), input=stdin, capture_output=True, text=True)
        s.record.add("far call", args=args, began=began, code=done.returncode, err=done.stderr[-500:])
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    due = []
    for round_trip_ms in (300, 800):
        due += side.save(500)
        side.roll_all()
        due += side.save(500)
        s.cluster.kill(dead := s.victim())
        with s.cluster.distance(pairs, round_trip_ms=round_trip_ms):
            for flags in ((), ("--group", f"far-{round_trip_ms}")):
                code, lines = from_afar("consume", side.name, "--until-end", *flags)
                got = sorted(number_of(each["value"]) for each in lines if "value" in each)
                saw = (round_trip_ms, flags, code, len(got), len(due))
                s.expect("I7", code == 0 and got == due, "a far reader gets everything once (we allow 60 s)", saw)
            other = Side(s, f"far-{round_trip_ms}")
            lines = "".join(json.dumps({"key": "van", "value": str(n)}) + "\n" for n in range(1000))
            code, _ = from_afar("produce", other.name, stdin=lines)
            is_kept = code == 0 and other.numbers()[1] == list(range(1000))
            s.expect("P1", is_kept, "a far producer's records are stored once", (round_trip_ms, code))
        s.cluster.start(dead)
        s.cluster.await_healthy()
