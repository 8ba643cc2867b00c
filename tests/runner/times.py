"""How long each test has taken. It only orders and packs the queues, so a stale line fails nothing."""

from collections import defaultdict
from pathlib import Path

from job import ROOT, Cost, Kind, Result

SAVED = ROOT / "tests/times.tsv"
#: What a test without a line is taken to cost. One that only computes, and briefly, gets no line.
UNLISTED = {Kind.COMPUTING: Cost(1, 1), Kind.PROCESSES: Cost(30, 0.6)}


def read(file: Path) -> dict[str, Cost]:
    rows = (line.split("\t") for line in file.read_text().splitlines()[1:])
    return {name: Cost(float(seconds), float(cores)) for seconds, cores, name in rows}


def write(file: Path, results: list[Result]) -> None:
    parts: dict[str, list[Result]] = defaultdict(list)
    for result in results:
        parts[result.job.name].append(result)
    lines = ["seconds\tcores\ttest"]
    for name, of_one in sorted(parts.items()):
        seconds = sum(it.took.seconds for it in of_one)
        cores = sum(it.took.seconds * it.took.cores for it in of_one) / seconds
        if of_one[0].job.kind is Kind.PROCESSES or seconds > UNLISTED[Kind.COMPUTING].seconds:
            lines.append(f"{seconds:.1f}\t{cores:.1f}\t{name}")
    file.write_text("\n".join(lines) + "\n")
