"""The faults, as scripts. Each runs on a cluster of its own, under the same load and resharding."""

from harness.stage import SCENARIOS

from . import crashes, crowds, cuts, disks, keys, kinesis, misuse, operations, placement, scaling, settings, slowness

__all__ = [
    "SCENARIOS",
    "crashes",
    "crowds",
    "cuts",
    "disks",
    "keys",
    "kinesis",
    "misuse",
    "operations",
    "placement",
    "scaling",
    "settings",
    "slowness",
]
