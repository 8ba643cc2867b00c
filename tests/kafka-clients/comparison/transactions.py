"""Transactions: their coordinator's requests, and what readers are given."""

from typing import Any

from . import reads, writes
from .batches import TRANSACTIONAL, Record, batch
from .codec import Message
from .side import Side, case, values_of


class Holder:
    """A producer that has just taken the case's transactional id, for the case's topic and group."""

    def __init__(self, side: Side) -> None:
        taken = side.prepare("InitProducerId", 4, TransactionalId=side.name, TransactionTimeoutMs=60_000)
        self.side, self.id, self.epoch = side, taken["ProducerId"], taken["ProducerEpoch"]

    def fields(self, **more: Any) -> Message:
        return dict(TransactionalId=self.side.name, ProducerId=self.id, ProducerEpoch=self.epoch) | more

    def slots(self, *slots: int, **other: Any) -> Message:
        fields = self.fields(Topics=[dict(Name=self.side.name, Partitions=list(slots))]) | other
        return {f"V3AndBelow{name}": value for name, value in fields.items()}

    def batch(self, number: int) -> Message:
        records = batch(Record(), attributes=TRANSACTIONAL, producer=(self.id, self.epoch, number))
        return writes.request(self.side.name, (0, records), TransactionalId=self.side.name)

    def offset(self, offset: int, slot: int = 0, **more: Any) -> Message:
        topic = dict(Name=self.side.name, Partitions=[dict(PartitionIndex=slot, CommittedOffset=offset)])
        return self.fields(GroupId=self.side.name, Topics=[topic], **more)

    def write(self, number: int) -> None:
        self.side.prepare("AddPartitionsToTxn", 3, **self.slots(0))
        self.side.prepare("Produce", 9, **self.batch(number))

    def end(self, is_committed: bool) -> None:
        def is_complete(answer: Message) -> bool:
            return next(values_of("TransactionState", answer)).startswith("Complete")

        self.side.prepare("EndTxn", 3, **self.fields(Committed=is_committed))
        self.side.prepare("DescribeTransactions", 0, is_complete, TransactionalIds=[self.side.name])


def two_holders(side: Side) -> tuple[Holder, Holder]:
    """The second has fenced the first."""
    side.topic(2, configs=writes.FOR_EVER)
    return Holder(side), Holder(side)


@case("InitProducerId")
def taking_an_id(side: Side) -> None:
    old, new = two_holders(side)
    side.ask("afresh", **new.fields(TransactionTimeoutMs=60_000))
    side.ask("afresh again", **new.fields(TransactionTimeoutMs=60_000))
    side.ask("afresh when fenced", **old.fields(TransactionTimeoutMs=60_000))
    for label, hours in {"no timeout": 0, "a timeout of an hour": 1, "a timeout of a day": 24}.items():
        side.ask(label, TransactionalId=f"{side.name}-{hours}", TransactionTimeoutMs=hours * 3_600_000)


@case("AddPartitionsToTxn")
def adding_slots(side: Side) -> None:
    old, new = two_holders(side)
    side.ask("plain", **new.slots(0))
    side.ask("again with another", **new.slots(0, 1))
    side.ask("an unknown slot beside a good one", **new.slots(1, 2))
    side.ask("an unknown topic", **new.slots(Topics=[dict(Name="unknown", Partitions=[0])]))
    side.ask("an unknown id", **new.slots(0, TransactionalId="unknown"))
    side.ask("fenced", **old.slots(0))


@case("AddOffsetsToTxn")
def adding_a_group(side: Side) -> None:
    old, new = two_holders(side)
    side.ask("plain", **new.fields(GroupId=side.name))
    side.ask("an unknown id", **new.fields(GroupId=side.name, TransactionalId="unknown"))
    side.ask("fenced", **old.fields(GroupId=side.name))


@case("EndTxn")
def ending(side: Side) -> None:
    old, new = two_holders(side)
    side.ask("none open", **new.fields(Committed=True))
    new.write(0)
    side.ask("fenced", **old.fields(Committed=False))
    side.ask("a commit", **new.fields(Committed=True))
    new.end(True)
    side.ask("again", **new.fields(Committed=True))
    side.ask("the other way", **new.fields(Committed=False))
    side.check("a batch after the end", "Produce", 9, **new.batch(1))
    new.write(1)
    Holder(side)
    side.check("a batch when fenced", "Produce", 9, **new.batch(2))


@case("TxnOffsetCommit")
def committing_offsets(side: Side) -> None:
    old, new = two_holders(side)
    wanted = dict(GroupId=side.name, Topics=[dict(Name=side.name, PartitionIndexes=[0, 1])])
    for offset, is_committed in [(5, True), (9, False)]:
        side.prepare("AddOffsetsToTxn", 3, **new.fields(GroupId=side.name))
        side.ask(f"offset {offset}", **new.offset(offset))
        side.ask(f"offset {offset} of an unknown slot", **new.offset(offset, slot=2))
        side.ask(f"offset {offset} when fenced", **old.offset(offset))
        side.check(f"stable offsets before {offset}", "OffsetFetch", 7, **wanted, RequireStable=True)
        side.check(f"any offsets before {offset}", "OffsetFetch", 4, **wanted)
        new.end(is_committed)
        side.check(f"offsets after {offset}", "OffsetFetch", 4, **wanted)


@case("ListOffsets")
def stable_offsets(side: Side) -> None:
    _, new = two_holders(side)
    new.write(0)
    new.end(False)
    new.write(1)
    end = [dict(Name=side.name, Partitions=[dict(Timestamp=-1)])]
    for level in (0, 1):
        side.ask(f"an open transaction at level {level}", ReplicaId=-1, IsolationLevel=level, Topics=end)


@case("Fetch")
def committed_records(side: Side) -> None:
    _, new = two_holders(side)
    for number in range(2):
        new.write(number)
        new.end(number == 1)
    new.write(2)
    wanted = [dict(Topic=side.name, Partitions=[reads.at(0)])]
    side.ask("transactions", IsolationLevel=1, MinBytes=1, MaxWaitMs=5000, Topics=wanted)


@case("ListTransactions", "DescribeTransactions", "DescribeProducers")
def describing(side: Side) -> None:
    _, new = two_holders(side)
    topics = [dict(Name=side.name, PartitionIndexes=[0, 1, 2]), dict(Name="unknown", PartitionIndexes=[0])]
    question: Message = {
        "ListTransactions": dict(ProducerIdFilters=[new.id], StateFilters=["Empty", "Ongoing", "Unknown"]),
        "DescribeTransactions": dict(TransactionalIds=[side.name, "unknown"]),
        "DescribeProducers": dict(Topics=topics),
    }[side.api]

    def ask(label: str) -> None:
        answer = side.ask(label, **question)
        # One node lists them all.
        for port in side.system.ports[1:] if side.api == "ListTransactions" else []:
            other = side.another(type(side.system)([port])).call(side.api, side.version, **question)
            answer["TransactionStates"] += other["TransactionStates"]
        for state in answer.get("TransactionStates", []):
            state["TransactionStartTimeMs"] = min(1, state.get("TransactionStartTimeMs", 0))

    ask("none yet")
    new.write(0)
    ask("an open one")
    new.end(True)
    ask("an ended one")
