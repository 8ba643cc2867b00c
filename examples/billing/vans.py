"""Print a small fleet's readings: the same ones every time, as if each run were the vans resending."""

import argparse
import json
import random
from collections.abc import Iterator
from typing import Any


def readings(vans: int, each: int) -> Iterator[dict[str, Any]]:
    """Each van numbers its own readings, and says how far it has driven since the last."""
    for seq in range(each):
        for van in range(vans):
            yield {"van": f"van-{van}", "seq": seq, "metres": random.Random(f"{van}/{seq}").randrange(1, 900)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vans", type=int, default=5)
    parser.add_argument("--each", type=int, default=1000)
    args = parser.parse_args()
    for reading in readings(args.vans, args.each):
        print(json.dumps(reading))
