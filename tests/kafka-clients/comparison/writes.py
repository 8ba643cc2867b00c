"""Cases for writing. Each ends by comparing what was stored."""

import time
from typing import Any

from .batches import CONTROL, GZIP, LOG_APPEND_TIME, PAST, TRANSACTIONAL, Record, batch, records_in
from .codec import Message
from .side import Side, case, is_success

NOW = int(time.time() * 1000)
DAY = 86_400_000
ONE = batch(Record())
#: Kafka would delete records from the `PAST` by their timestamps.
FOR_EVER = {"retention.ms": "-1"}
LARGE = {
    "a value of 1 MB": batch(Record(bytes(1_000_000))),
    "a value over 1 MiB": batch(Record(bytes(2**20 + 1))),
    "a batch over 1 MiB": batch(*[Record(bytes(600_000))] * 2),
    "a compressed value over 1 MiB": batch(Record(bytes(2**20 + 1)), attributes=GZIP),
}


def request(topic: str, *batches: tuple[int, bytes | None], **fields: Any) -> Message:
    slots = [dict(Index=slot, Records=records) for slot, records in batches]
    return dict(Acks=-1, TimeoutMs=30_000, TopicData=[dict(Name=topic, PartitionData=slots)]) | fields


def write(side: Side, topic: str, slot: int, records: bytes) -> None:
    assert is_success(answer := side.call("Produce", 9, **request(topic, (slot, records)))), answer


def stored(side: Side, topic: str, slot: int = 0) -> Message:
    records: list[Message] = []
    while True:
        wanted = [dict(Partition=slot, FetchOffset=len(records), PartitionMaxBytes=1 << 20)]
        answer = side.prepare("Fetch", 11, Topics=[dict(Topic=topic, Partitions=wanted)])
        (found,) = answer["Responses"][0]["Partitions"]
        records += records_in(found["Records"])
        if 0 <= found["HighWatermark"] <= len(records):
            return dict(Records=records)


@case("Produce")
def good_batches(side: Side) -> None:
    name = side.topic(configs=FOR_EVER).name
    headers = [(b"unit", b"km"), (b"unit", None), (b"", b"")]
    for label, records in {
        "one record": ONE,
        "several": batch(*(Record(b"%d" % n, b"van", PAST - n) for n in range(3))),
        "null and empty": batch(Record(None, None), Record(b"", b""), Record(None, b"van")),
        "headers": batch(Record(headers=headers)),
        "a key of 64 KiB": batch(Record(key=bytes(65536))),
        "a time of 0": batch(Record(time=0)),
        "a wrong latest time": batch(Record(), latest_time=5),
    }.items():
        side.ask(label, **request(name, (0, records)))
    side.ask("acks=1", **request(name, (0, ONE), Acks=1))
    side.ask("no timeout", **request(name, (0, ONE), TimeoutMs=0))
    side.send("Produce", side.version, **request(name, (0, batch(Record(b"unanswered"))), Acks=0))
    side.ask("after acks=0", **request(name, (0, ONE)))
    side.note("what is stored", stored(side, name))


@case("Produce")
def bad_batches(side: Side) -> None:
    """Null in place of the records is left out, since Kafka never answers that."""
    name = side.topic(2, configs=FOR_EVER).name
    for label, records in {
        "no bytes": b"",
        "no records": batch(),
        "half a header": ONE[:30],
        "a batch cut short": ONE[:-1],
        "two batches": ONE + ONE,
        "a wrong checksum": ONE[:-2] + b"?\0",
        "an old format": batch(Record(), magic=1),
        "a future format": batch(Record(), magic=3),
        "too high a count": batch(Record(), count=2),
        "too low a count": batch(Record(), Record(), count=1),
        "a wrong last offset": batch(Record(), last_delta=5),
        "an unknown codec": batch(Record(), attributes=6),
        "a header without a name": batch(Record(headers=[(None, b"km")])),
        "a control batch": batch(Record(), attributes=CONTROL),
        "a transaction": batch(Record(), attributes=TRANSACTIONAL, producer=(5, 0, 0)),
    }.items():
        side.ask(label, **request(name, (0, records)))
    side.ask("acks=2", **request(name, (0, ONE), Acks=2))
    side.ask("an unknown topic", **request("unknown", (0, ONE)))
    side.ask("a bad name", **request("a/b", (0, ONE)))
    side.ask("unknown slots beside a good one", **request(name, (-1, ONE), (1, ONE), (2, ONE)))
    side.ask("a failure with acks=0", **request(name, (2, ONE), Acks=0))
    side.note("what is stored", stored(side, name))


@case("Produce")
def odd_batches(side: Side) -> None:
    """Each has a slot of its own, so that one which only one system takes moves no other's offset."""
    odd = {
        "gzip": batch(Record(), Record(), attributes=GZIP),
        "no time": batch(Record(time=-1)),
        "a time before 1970": batch(Record(time=-5)),
        "a time tomorrow": batch(Record(time=NOW + DAY)),
        "the broker's kind of time": batch(Record(), attributes=LOG_APPEND_TIME),
        "a key over 64 KiB": batch(Record(key=bytes(65537))),
        "a base offset": batch(Record(), base_offset=7),
        "offsets with gaps": batch(Record(), Record(), stride=2),
    }
    name = side.topic(len(odd | LARGE), configs=FOR_EVER).name
    for slot, (label, records) in enumerate((odd | LARGE).items()):
        answer = side.ask(label, **request(name, (slot, records)))
        if label in odd:
            answer["Responses"][0]["PartitionResponses"][0] |= stored(side, name, slot)


@case("Produce")
def limits_of_a_topic(side: Side) -> None:
    limits = {f"message.timestamp.{it}.max.ms": str(DAY) for it in ("before", "after")}
    name = side.topic(configs=limits | {"max.message.bytes": "1000"}).name
    assert len(batch(Record(bytes(930), time=NOW))) == 1000
    for label, records in {
        "at the topic's size": batch(Record(bytes(930), time=NOW)),
        "over the topic's size": batch(Record(bytes(931), time=NOW)),
        "over it together": batch(*[Record(bytes(500), time=NOW)] * 2),
        "under it when compressed": batch(Record(bytes(5000), time=NOW), attributes=GZIP),
        "before the topic's times": batch(Record(time=NOW), Record(time=NOW - 2 * DAY)),
        "after the topic's times": batch(Record(time=NOW), Record(time=NOW + 2 * DAY)),
        "no time, where times are limited": batch(Record(time=-1)),
        "within the topic's times": batch(Record(time=NOW - DAY // 2), Record(time=NOW + DAY // 2)),
    }.items():
        side.ask(label, **request(name, (0, records)))


@case("Produce")
def idempotence(side: Side) -> None:
    name = side.topic(2, configs=FOR_EVER).name
    side.hang_up()
    side.call("ApiVersions", 3, ClientSoftwareName="apache-kafka-java", ClientSoftwareVersion="4.4.0")
    producer = side.prepare("InitProducerId", 4, TransactionalId=None)["ProducerId"]

    def ask(label: str, epoch: int, first: int, slot: int = 0) -> None:
        records = [Record(b"%d %d" % (epoch, first + n)) for n in range(2)]
        side.ask(label, **request(name, (slot, batch(*records, producer=(producer, epoch, first)))))

    for first in range(0, 14, 2):
        ask(f"number {first}", 0, first)
    ask("the last again", 0, 12)
    ask("the fifth last again", 0, 4)
    ask("a forgotten batch again", 0, 0)
    ask("a gap", 0, 20)
    ask("no number", 0, -1)
    ask("a new epoch that does not begin at 0", 1, 14)
    ask("a new epoch", 1, 0)
    ask("an old epoch", 0, 14)
    ask("a first batch that is not number 0", 1, 6, slot=1)
    side.note("what a producer with an id has stored", stored(side, name))


@case("InitProducerId")
def producer_ids(side: Side) -> None:
    side.prepare("InitProducerId", 4, TransactionalId=None)
    side.hang_up()
    side.ask("an unnamed client", TransactionalId=None, TransactionTimeoutMs=0)
    side.hang_up()
    side.call("ApiVersions", 3, ClientSoftwareName="apache-kafka-java", ClientSoftwareVersion="4.4.0")
    known = side.ask("plain", TransactionalId=None, TransactionTimeoutMs=60_000)["ProducerId"]
    again = side.ask("a known id", TransactionalId=None, ProducerId=known, ProducerEpoch=0)
    again["IsNew"] = again["ProducerId"] != known
    side.ask("an id without an epoch", TransactionalId=None, ProducerId=known, ProducerEpoch=-1)
    side.ask("an empty transaction", TransactionalId="", TransactionTimeoutMs=60_000)
    side.ask("a transaction", TransactionalId=side.name, TransactionTimeoutMs=60_000)
