"""Print a small fleet's readings: the same ones every time, as if each run were the vans resending."""

import argparse
import json
import random
from collections.abc import Iterator
from typing import Any

# When the vans' units started, in seconds since 1970.
STARTED = 1_800_000_000


def readings(vans: int, each: int, started: int) -> Iterator[dict[str, Any]]:
    """Each van numbers its own readings, and says how far it has driven since the last.

    A unit counts from its start, so one that is replaced or loses count still has higher numbers.
    `after` is the van's previous reading that has had no answer. These vans have had none yet.
    """
    first = started * 10**6 + 1
    for count in range(each):
        seq = first + count
        for van in range(vans):
            metres = random.Random(f"{van}/{count}").randrange(1, 900)
            yield {"van": f"van-{van}", "seq": seq, "after": seq - 1 if count else "none", "metres": metres}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vans", type=int, default=5)
    parser.add_argument("--each", type=int, default=1000)
    parser.add_argument("--started", type=int, default=STARTED, help="a later time makes new units")
    args = parser.parse_args()
    for reading in readings(args.vans, args.each, args.started):
        print(json.dumps(reading))
