"""A fetch gives the records that are there, within its limits, and no slot waits long for another."""

from collections.abc import Iterator

import pytest
from comparison.batches import Record, batch, records_in
from comparison.reads import at
from comparison.side import Side, System
from comparison.writes import write
from nodes import Nodes

MEGABYTE = batch(*[Record(bytes(1000))] * 1000)


@pytest.fixture
def side(nodes: Nodes) -> Iterator[Side]:
    with Side(System([int(nodes.nodes[0]["kafka"].rpartition(":")[2])])) as side:
        yield side


def create(nodes: Nodes, topic: str, slots: int) -> str:
    nodes.tidelog("stream", "create", topic, "--slots", slots, "--partitions", 1)
    return topic


def advance(side: Side, offsets: dict[tuple[str, int], int], slot_bytes: int = 1 << 20, **limits: int) -> int:
    """Makes one fetch that does not wait, always in the same order. Gives the size of its records."""
    topics = [
        dict(Topic=topic, Partitions=[at(offset, slot, PartitionMaxBytes=slot_bytes)])
        for (topic, slot), offset in offsets.items()
    ]
    size = 0
    for topic in side.prepare("Fetch", 11, Topics=topics, **limits)["Responses"]:
        for slot in topic["Partitions"]:
            place, records = (topic["Topic"], slot["PartitionIndex"]), records_in(slot["Records"])
            assert [it["Offset"] - offsets[place] for it in records] == list(range(len(records)))
            offsets[place] += len(records)
            size += len(slot["Records"])
    return size


@pytest.mark.parametrize("earlier", [0, 1])
def test_quiet_slots_overtake_a_backlog_in_their_partition(nodes: Nodes, side: Side, earlier: int) -> None:
    """With an earlier record too, nothing says where in the backlog their next ones are."""
    topic, quiet = create(nodes, f"backlog-{earlier}", 4), (0, 2, 3)
    for slot in [*quiet * earlier, *[1] * 40, *quiet]:
        write(side, topic, slot, MEGABYTE if slot == 1 else batch(Record()))
    offsets = {(topic, slot): 0 for slot in range(4)}
    while any(offsets[topic, slot] <= earlier for slot in quiet):
        advance(side, offsets)
    assert offsets[topic, 1] < 24_000
    while offsets[topic, 1] < 40_000:
        advance(side, offsets)
    assert advance(side, offsets) == 0


def test_a_record_over_the_limits_gets_its_turn_behind_busy_slots_and_topics(
    nodes: Nodes, side: Side
) -> None:
    first, second = create(nodes, "a-busy", 1), create(nodes, "b-mixed", 2)
    write(side, second, 1, batch(Record(bytes(50_000))))
    for topic in (first, second):
        write(side, topic, 0, MEGABYTE)
    offsets = {(first, 0): 0, (second, 0): 0, (second, 1): 0}
    sizes = [advance(side, offsets, 5000, MaxBytes=20_000) for _ in range(50)]
    assert offsets[second, 1] == 1 and len([it for it in sizes if it > 10_000]) == 1


def test_a_fetch_that_does_not_wait_gets_what_was_just_acknowledged(nodes: Nodes, side: Side) -> None:
    topic = create(nodes, "just-written", 1)
    offsets = {(topic, 0): 0}
    for count in range(1, 100):
        write(side, topic, 0, batch(Record()))
        advance(side, offsets)
        assert offsets[topic, 0] == count
