"""Where two answers differ, and the list in docs/kafka-differences.md of where they may."""

import re
from collections import Counter
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

from .codec import Message

PAGE = Path(__file__).parents[3] / "docs/kafka-differences.md"
HEADING = "## Every answer that differs"
#: The first of these that an entry has tells it from the others in its list. No client goes by their order.
NAMES = (
    *("Name", "Topic", "ResourceName", "GroupId", "MemberId", "Key", "ApiKey"),
    *("PartitionIndex", "Partition", "Index", "Offset"),
)


class Difference(NamedTuple):
    api: str
    case: str
    field: str
    kafka: str
    tidelog: str

    def covers(self, found: "Difference") -> bool:
        """For a row of the list. A value in backticks must be exact, and any other is a description."""
        values = [(self.kafka, found.kafka), (self.tidelog, found.tidelog)]
        return (
            (self.api, self.field) == (found.api, found.field)
            and self.case in ("any", found.case)
            and all(listed == f"`{value}`" for listed, value in values if re.fullmatch("`[^`]*`", listed))
        )


def listed() -> list[Difference]:
    """A row may name several requests, cases and fields. It stands for each combination."""
    section = PAGE.read_text().partition(HEADING)[2].partition("\n## ")[0]
    rows = [line.strip("| ").split(" | ") for line in section.splitlines() if line.startswith("| `")]
    return [
        Difference(api, case, field, kafka, tidelog)
        for apis, cases, fields, kafka, tidelog, _why in rows
        for api, case, field in product(
            re.findall(r"\w+", apis), cases.split("; "), re.findall(r"\w+", fields)
        )
    ]


def by_name(entries: list[Message]) -> dict[tuple[str, int], Message]:
    seen: Counter[str] = Counter()
    named = {}
    for entry in sorted(entries, key=str):
        name = next((str(entry[it]) for it in NAMES if it in entry), "")
        seen[name] += 1
        named[name, seen[name]] = entry
    return named


def compare(kafka: Any, tidelog: Any, field: str = "") -> Iterator[tuple[str, str, str]]:
    """Each field that differs, and its two values. For a list those are the entries that the other lacks."""
    if kafka == tidelog:
        return
    if isinstance(kafka, dict) and isinstance(tidelog, dict):
        # Whatever else differs then follows from that.
        fields = ["ErrorCode"] if kafka.get("ErrorCode") != tidelog.get("ErrorCode") else list(kafka)
        for name in fields:
            yield from compare(kafka.get(name, "NONE"), tidelog.get(name, "NONE"), name)
    elif all(isinstance(it, list) and all(isinstance(one, dict) for one in it) for it in (kafka, tidelog)):
        if len(kafka) == len(tidelog) == 1:
            yield from compare(kafka[0], tidelog[0])
            return
        theirs, ours = by_name(kafka), by_name(tidelog)
        if theirs.keys() != ours.keys():
            yield field, names(theirs.keys() - ours.keys()), names(ours.keys() - theirs.keys())
        for key in theirs.keys() & ours.keys():
            yield from compare(theirs[key], ours[key])
    else:
        yield field, show(kafka), show(tidelog)


def names(keys: set[tuple[str, int]]) -> str:
    return show(", ".join(sorted(name for name, _ in keys)))


def show(value: Any) -> str:
    return "null" if value is None else str(value)[:120] or '""'
