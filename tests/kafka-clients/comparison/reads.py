"""Cases for fetching records and looking for offsets."""

import time
from typing import Any

from .batches import PAST, Record, batch
from .codec import Message
from .side import Side, case, values_of
from .writes import FOR_EVER, NOW, write

#: A node that takes longer than this to hear from a slot's leader answers without it.
PATIENCE_S = 0.5
LONG_MS = 7000
LATEST, EARLIEST = -1, -2


def at(offset: int, slot: int = 0, **fields: int) -> Message:
    return dict(Partition=slot, FetchOffset=offset, PartitionMaxBytes=1 << 20) | fields


def fetch(side: Side, label: str, *slots: Message, topic: str | None = None, **fields: Any) -> None:
    """On a new connection, where nothing has been read ahead."""
    topics = [dict(Topic=side.name if topic is None else topic, Partitions=slots)]
    request = dict(MaxWaitMs=50, MinBytes=1, MaxBytes=1 << 20, Topics=topics) | fields
    for _ in range(10):
        side.hang_up()
        began = time.monotonic()
        answer = side.call("Fetch", side.version, **request)
        seconds = time.monotonic() - began
        if seconds < PATIENCE_S or 0 not in values_of("ErrorCode", answer.get("Responses")):
            break
    side.note(label, answer | dict(HasWaited=seconds * 1000 >= LONG_MS))
    if answer.get("SessionId"):
        side.aliases["SessionId", answer["SessionId"]] = "an id"


@case("Fetch")
def fetches(side: Side) -> None:
    topic = side.topic(3, configs=FOR_EVER)
    for n in range(5):
        write(side, topic.name, 0, batch(Record(b"%d" % n, time=PAST + n)))
    write(side, topic.name, 1, batch(*[Record()] * 3))
    for offset in (0, 3, 5, 6, -1, -2, 2**63 - 1):
        fetch(side, f"offset {offset}", at(offset))
    fetch(side, "the middle of a batch", at(1, slot=1))
    fetch(side, "an empty slot", at(0, slot=2))
    fetch(side, "several slots", at(4), at(0, slot=1), at(0, slot=2))
    fetch(side, "unknown slots beside a good one", at(0, slot=-1), at(0), at(0, slot=3))
    fetch(side, "a slot twice", at(0), at(4))
    fetch(side, "an unknown topic", at(0), topic="unknown")
    fetch(side, "a bad name", at(0), topic="a/b")
    fetch(side, "no slots")
    fetch(side, "no topics", Topics=[])
    fetch(side, "an error ends the wait", at(6), at(0, slot=2), MaxWaitMs=LONG_MS)
    fetch(side, "records end the wait", at(0), at(0, slot=2), MaxWaitMs=LONG_MS)
    fetch(side, "nothing to wait for", at(5), MaxWaitMs=LONG_MS, MinBytes=0)
    fetch(side, "fewer bytes than wanted", at(0), MinBytes=100_000)
    fetch(side, "only committed records", at(0), IsolationLevel=1)
    fetch(side, "a rack", at(0), RackId="north")
    for field in ("MaxWaitMs", "MinBytes"):
        for value in (0, -1):
            fetch(side, f"{field}={value}", at(0), at(0, slot=1), **{field: value})
    for label, session, epoch in [
        ("a new session", 0, 0),
        ("a session in place of another", 77, 0),
        ("session -1, which is none", -1, -1),
        ("the end of a session", 77, -1),
        ("an unknown session", 77, 1),
        ("an epoch without a session", 0, 1),
    ]:
        fetch(side, label, at(0), SessionId=session, SessionEpoch=epoch)
    fetch(side, "the leader's epoch", at(0, CurrentLeaderEpoch=topic.epoch))
    fetch(side, "a later epoch", at(0, CurrentLeaderEpoch=topic.epoch + 1))
    fetch(side, "the last record's epoch", at(3, LastFetchedEpoch=topic.epoch))


@case("Fetch")
def limits(side: Side) -> None:
    """Each record is a batch, and no limit is near a multiple of their size, so as many fit in both."""
    name = side.topic(2, configs=FOR_EVER).name
    for slot in [0, 1] * 4:
        write(side, name, slot, batch(Record(bytes(1000))))
    for limit in (0, 1, 1500, 2600, 5700):
        fetch(side, f"{limit} bytes in all", at(0), at(0, slot=1), MaxBytes=limit)
        fetch(side, f"{limit} bytes each", *(at(0, slot, PartitionMaxBytes=limit) for slot in (1, 0)))
    fetch(side, "a large record behind an empty slot", at(4), at(0, slot=1), MaxBytes=1)
    fetch(side, "a large record behind others", at(3), at(0, slot=1, PartitionMaxBytes=500))


@case("ListOffsets")
def offsets(side: Side) -> None:
    topic, ahead = side.topic(4, configs=FOR_EVER), NOW + 3_000_000
    for times in [(10, 20), (50, 30, 50), (40,), (60,)]:
        write(side, topic.name, 0, batch(*(Record(time=PAST + it) for it in times)))
    write(side, topic.name, 2, batch(*(Record(time=ahead + n) for n in range(2000))))
    write(side, topic.name, 3, batch(Record(time=ahead), *(Record(time=PAST + n) for n in range(2000))))

    def place(timestamp: int, slot: int = 0, **fields: int) -> Message:
        return dict(PartitionIndex=slot, Timestamp=timestamp) | fields

    def ask(label: str, *slots: Message, name: str = topic.name, **fields: int) -> None:
        side.ask(label, ReplicaId=-1, Topics=[dict(Name=name, Partitions=slots)], **fields)

    for mark in (LATEST, EARLIEST, -3, -4, -5, -99, 0, 2**63 - 1):
        ask(f"time {mark}", place(mark), place(mark, slot=1))
    for since in (9, 10, 11, 25, 35, 50, 51, 60, 61):
        ask(f"{since} ms into a past trip", place(PAST + since))
    ask("a clock that is ahead", place(ahead + 700, slot=2))
    ask("a late record before early ones", place(PAST + 1500, slot=3))
    ask("one record from the future among many", place(ahead, slot=3))
    ask("only committed records", place(LATEST), IsolationLevel=1)
    ask("unknown slots beside good ones", *(place(LATEST, slot) for slot in range(-1, 6)))
    ask("a slot twice", place(LATEST), place(EARLIEST))
    ask("an unknown topic", place(LATEST), name="unknown")
    ask("a bad name", place(LATEST), name="a/b")
    ask("no slots")
    ask("the leader's epoch", place(LATEST, CurrentLeaderEpoch=topic.epoch))
    ask("a later epoch", place(LATEST, CurrentLeaderEpoch=topic.epoch + 1))


@case("OffsetForLeaderEpoch")
def ends_of_epochs(side: Side) -> None:
    topic = side.topic(configs=FOR_EVER)
    write(side, topic.name, 0, batch(Record(), Record()))

    def ask(label: str, name: str = topic.name, **fields: int) -> None:
        slot = dict(Partition=0, LeaderEpoch=topic.epoch) | fields
        side.ask(label, ReplicaId=-1, Topics=[dict(Topic=name, Partitions=[slot])])

    ask("the present epoch", CurrentLeaderEpoch=topic.epoch)
    ask("the end of no epoch", LeaderEpoch=-1)
    ask("the end of a later epoch", LeaderEpoch=topic.epoch + 1)
    ask("a later epoch", CurrentLeaderEpoch=topic.epoch + 1)
    ask("an unknown slot", Partition=1)
    ask("an unknown topic", "unknown")
