"""The faults, as scripts. Each runs on a cluster of its own, under the same load and resharding."""

from harness.stage import SCENARIOS

from . import (
    billing,
    crashes,
    crowds,
    cuts,
    disks,
    folders,
    keys,
    kinesis,
    libraries,
    misuse,
    operations,
    placement,
    restores,
    scaling,
    settings,
    shared_files,
    slowness,
    store,
)

__all__ = [
    "SCENARIOS",
    "billing",
    "crashes",
    "crowds",
    "cuts",
    "disks",
    "folders",
    "keys",
    "kinesis",
    "libraries",
    "misuse",
    "operations",
    "placement",
    "restores",
    "scaling",
    "settings",
    "shared_files",
    "slowness",
    "store",
]
