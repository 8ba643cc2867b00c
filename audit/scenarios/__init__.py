"""The faults, as scripts. Each runs on a cluster of its own, under the same load and resharding."""

from harness.stage import SCENARIOS

from . import crashes, disks, misuse, operations, scaling

__all__ = ["SCENARIOS", "crashes", "disks", "misuse", "operations", "scaling"]
