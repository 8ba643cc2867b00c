"""Cases for making, configuring and deleting topics."""

import itertools
from typing import Any

from .cluster import BAD_NAMES, UNKNOWN_ID
from .codec import NO_ID, Message
from .groups import store_offsets
from .reads import EARLIEST, LATEST
from .side import Side, case, is_success, values_of
from .writes import FOR_EVER, ONE, request, write

TOPIC, BROKER, GROUP = 2, 4, 32
SET, DELETE, APPEND, SUBTRACT = range(4)
#: Each is tried on a new topic, and on one that exists.
CONFIGS = [
    *("retention.ms=-1", "retention.ms=0", "retention.ms=-2", "retention.ms=soon", "retention.ms= 5000"),
    *(f"retention.ms={2**63 - 1}", "retention.ms="),
    *("retention.bytes=0", "retention.bytes=-2", f"retention.bytes={2**63 - 1}"),
    *("cleanup.policy=compact", "cleanup.policy=compact, delete", "cleanup.policy=shred", "cleanup.policy="),
    *("max.message.bytes=0", "max.message.bytes=-1", "max.message.bytes=1048588"),
    *("max.message.bytes=5000000", "message.timestamp.type=CreateTime"),
    *("message.timestamp.type=LogAppendTime", "message.timestamp.after.max.ms=-1"),
    *("message.timestamp.before.max.ms=1000", "compression.type=zstd", "compression.type=zip"),
    *("min.insync.replicas=2", "min.insync.replicas=0", "segment.ms=600000", "segment.ms=soon"),
    *(
        "segment.bytes=1",
        "segment.bytes=1024",
        "preallocate=TRUE",
        "preallocate=maybe",
        "min.cleanable.dirty.ratio=0.01",
    ),
    *("min.cleanable.dirty.ratio=2", "local.retention.ms=1000", "no.such.config=1"),
]


def entry(config: str) -> Message:
    name, _, value = config.partition("=")
    return dict(Name=name, Value=value)


@case("CreateTopics")
def create(side: Side) -> None:
    numbers = itertools.count()

    def wanted(name: str | None = None, **fields: Any) -> Message:
        name = f"{side.name}-{next(numbers)}" if name is None else name
        return dict(Name=name, NumPartitions=1, ReplicationFactor=1) | fields

    def call(*topics: Message, is_trial: bool = False) -> Message:
        answer = side.call(side.api, side.version, Topics=topics, timeoutMs=60_000, validateOnly=is_trial)
        side.aliases |= {it: "a new id" for it in values_of("TopicId", answer) if it != NO_ID}
        return answer

    def note_each(cases: dict[str, list[Message]], is_trial: bool) -> None:
        """They go in one request. Of a topic's configs, only those that it was given are compared."""
        answer = call(*(topic for topics in cases.values() for topic in topics), is_trial=is_trial)
        for label, topics in cases.items():
            given = {it["Name"]: [one["Name"] for one in it.get("Configs", [])] for it in topics}
            found = [it for it in answer["Topics"] if it["Name"] in given]
            for topic in (it for it in found if it.get("Configs")):
                topic["Configs"] = [it for it in topic["Configs"] if it["Name"] in given[topic["Name"]]]
            if is_trial and label != "a trial":
                found = [it | dict(TopicId=NO_ID) for it in found]
            side.note(label, answer | dict(Topics=found))

    side.note("default configs", call(wanted(side.name, NumPartitions=2)))
    side.note("none", call())
    note_each({"one that exists": [wanted(side.name)], "a topic twice": [wanted()] * 2}, is_trial=False)
    tried, placed = wanted(), [dict(PartitionIndex=0, BrokerIds=[1])]
    trials = {
        "a trial": [tried],
        "a trial of one that exists": [wanted(side.name)],
        "bad names": [wanted(it) for it in BAD_NAMES],
        "only dots": [wanted("."), wanted("..")],
        "odd names": [wanted(it) for it in ["_a", ".b", "-c", "D.e_f-9", "x" * 128]],
        "a name of 249 bytes": [wanted("x" * 249)],
        "default counts": [wanted(NumPartitions=-1, ReplicationFactor=-1)],
        "no partitions": [wanted(NumPartitions=it) for it in (0, -2)],
        "too few or many replicas": [wanted(ReplicationFactor=it) for it in (0, -2, 4)],
        "chosen brokers": [wanted(NumPartitions=-1, ReplicationFactor=-1, Assignments=placed)],
        "a null config": [wanted(Configs=[dict(Name="retention.ms", Value=None)])],
    }
    note_each(trials | {it: [wanted(NumPartitions=2, Configs=[entry(it)])] for it in CONFIGS}, is_trial=True)
    side.check(
        "after a trial", "Metadata", 9, Topics=[dict(Name=tried["Name"])], AllowAutoTopicCreation=False
    )


@case("DeleteTopics")
def delete(side: Side) -> None:
    def ask(label: str, *names: str) -> None:
        side.ask(label, TopicNames=names, Topics=[dict(Name=it) for it in names], TimeoutMs=60_000)

    ask("plain", side.topic().name)
    gone = dict(Topics=[dict(Name=side.name)], AllowAutoTopicCreation=False)
    side.note("afterwards", side.prepare("Metadata", 9, lambda it: not is_success(it), **gone))
    ask("again", side.name)
    ask("none")
    ask("a bad name", "a/b")
    ask("a topic twice", *[side.topic(suffix="-twice").name] * 2)
    if side.version >= 6:
        topic = side.topic(suffix="-by-id")
        side.ask("a name and an id", Topics=[dict(Name=topic.name, TopicId=UNKNOWN_ID)], TimeoutMs=60_000)
        side.ask("neither", Topics=[dict(Name=None)], TimeoutMs=60_000)
        side.ask("an id twice", Topics=[dict(TopicId=topic.id)] * 2, TimeoutMs=60_000)
        side.ask("by id", Topics=[dict(TopicId=topic.id)], TimeoutMs=60_000)
        side.ask("an unknown id", Topics=[dict(TopicId=UNKNOWN_ID)], TimeoutMs=60_000)


@case("DeleteTopics")
def made_again(side: Side) -> None:
    name = side.topic(configs=FOR_EVER).name
    write(side, name, 0, ONE)
    store_offsets(side, name, 0, CommittedOffset=1)
    side.ask("one that is in use", TopicNames=[name], Topics=[dict(Name=name)], TimeoutMs=60_000)
    side.prepare("OffsetFetch", 4, lambda it: not it["Topics"], GroupId=name, Topics=None)
    side.topic(configs=FOR_EVER)
    side.check("a namesake's first record", "Produce", 4, **request(name, (0, ONE)))
    for label, mark in [("a namesake's start", EARLIEST), ("a namesake's end", LATEST)]:
        wanted = [dict(Name=name, Partitions=[dict(Timestamp=mark)])]
        side.check(label, "ListOffsets", 1, ReplicaId=-1, Topics=wanted)


@case("CreatePartitions")
def add_partitions(side: Side) -> None:
    name = side.topic(2).name
    for label, topic, count in [
        ("fewer", name, 1),
        ("as many", name, 2),
        ("more", name, 3),
        ("an unknown topic", "unknown", 3),
    ]:
        side.ask(label, Topics=[dict(Name=topic, Count=count, Assignments=None)], TimeoutMs=60_000)
    side.ask("none", Topics=[], TimeoutMs=60_000)


def resource(name: str, keys: list[str] | None, kind: int = TOPIC) -> Message:
    return dict(ResourceType=kind, ResourceName=name, ConfigurationKeys=keys)


@case("DescribeConfigs")
def describe_configs(side: Side) -> None:
    configs = {"retention.ms": "86400000", "retention.bytes": "1000001", "cleanup.policy": "compact,delete"}
    configs |= {"max.message.bytes": "10000", "message.timestamp.after.max.ms": "5000"}
    usual = {"retention.ms": "-1", "cleanup.policy": "delete"}
    plain, tuned = side.topic().name, side.topic(3, "-tuned", configs).name
    side.ask("default configs", Resources=[resource(plain, None)])
    side.ask("set configs", Resources=[resource(tuned, list(configs))])
    side.ask(
        "configs set to the default", Resources=[resource(side.topic(1, "-usual", usual).name, list(usual))]
    )
    side.ask("synonyms", Resources=[resource(tuned, ["retention.ms"])], IncludeSynonyms=True)
    side.ask("documentation", Resources=[resource(tuned, ["retention.ms"])], IncludeDocumentation=True)
    side.ask("an unknown config", Resources=[resource(plain, ["no.such.config"])])
    side.ask("an unknown topic", Resources=[resource("unknown", None)])
    side.ask("bad names", Resources=[resource("a/b", None), resource("", None)])
    side.ask("a broker", Resources=[resource("1", ["message.max.bytes"], BROKER)])
    side.ask("all brokers", Resources=[resource("", ["message.max.bytes"], BROKER)])
    side.ask("a group", Resources=[resource("billing", ["consumer.session.timeout.ms"], GROUP)])
    side.ask("none", Resources=[])


@case("IncrementalAlterConfigs")
def alter_configs(side: Side) -> None:
    name = side.topic(2).name

    def change(*configs: str, how: int = SET, topic: str = name, kind: int = TOPIC) -> Message:
        entries = [entry(it) | dict(ConfigOperation=how) for it in configs]
        return dict(ResourceType=kind, ResourceName=topic, Configs=entries)

    def alter(label: str, config: str, how: int) -> None:
        question = dict(Resources=[resource(name, [entry(config)["Name"]])])
        before = side.call("DescribeConfigs", 1, **question)
        has_changed = is_success(side.ask(label, Resources=[change(config, how=how)]))
        after = side.prepare("DescribeConfigs", 1, lambda it: (it != before) == has_changed, **question)
        side.note(f"after {label}", after)

    for config in CONFIGS:
        side.ask(config, Resources=[change(config)], ValidateOnly=True)
    side.check("after trials", "DescribeConfigs", 1, Resources=[resource(name, ["retention.bytes"])])
    alter("setting", "retention.bytes=5000000", SET)
    alter("deleting", "retention.bytes", DELETE)
    alter("appending", "cleanup.policy=compact", APPEND)
    alter("subtracting", "cleanup.policy=delete", SUBTRACT)
    null = dict(Name="retention.ms", ConfigOperation=SET, Value=None)
    for label, resources in {
        "appending to a number": [change("retention.ms=5", how=APPEND)],
        "an unknown operation": [change("retention.ms=5000", how=9)],
        "deleting an unknown config": [change("no.such.config", how=DELETE)],
        "a null config": [change() | dict(Configs=[null])],
        "a config twice": [change("retention.ms=5000", "retention.ms=6000")],
        "a topic twice": [change("retention.ms=5000"), change("retention.bytes=6000")],
        "no configs": [change()],
        "an unknown topic": [change("retention.ms=5000", topic="unknown")],
        "all brokers": [change("message.max.bytes=5000", topic="", kind=BROKER)],
        "none": [],
    }.items():
        side.ask(label, Resources=resources, ValidateOnly=True)


@case("AlterConfigs")
def replace_configs(side: Side) -> None:
    name = side.topic(2, configs={"retention.bytes": "5000000", "segment.ms": "600000"}).name

    def change(*configs: str, topic: str = name) -> Message:
        return dict(ResourceType=TOPIC, ResourceName=topic, Configs=[entry(it) for it in configs])

    for label, resources in {
        "a trial": [change("retention.ms=5000")],
        "a bad value": [change("retention.ms=soon")],
        "an unknown config": [change("no.such.config=1")],
        "lags that cross": [change("min.compaction.lag.ms=2000", "max.compaction.lag.ms=1000")],
        "a config twice": [change("retention.ms=5000", "retention.ms=6000")],
        "an unknown topic": [change("retention.ms=5000", topic="unknown")],
        "none": [],
    }.items():
        side.ask(label, Resources=resources, ValidateOnly=True)
    names = ["retention.bytes", "segment.ms", "cleanup.policy", "delete.retention.ms"]
    question = dict(Resources=[resource(name, names)])
    before = side.check("after trials", "DescribeConfigs", 1, **question)
    side.ask("replacing", Resources=[change("cleanup.policy=compact", "delete.retention.ms=5000")])
    side.note("after replacing", side.prepare("DescribeConfigs", 1, lambda it: it != before, **question))


@case("DeleteRecords")
def delete_records(side: Side) -> None:
    name = side.topic(2, configs=FOR_EVER).name
    for _ in range(5):
        write(side, name, 0, ONE)

    def delete(label: str, offset: int, slot: int = 0, topic: str = name) -> None:
        slots = [dict(PartitionIndex=slot, Offset=offset)]
        side.ask(label, Topics=[dict(Name=topic, Partitions=slots)], TimeoutMs=60_000)

    def find(label: str, time: int) -> None:
        slots = [dict(PartitionIndex=0, Timestamp=time)]
        side.check(label, "ListOffsets", 1, ReplicaId=-1, Topics=[dict(Name=name, Partitions=slots)])

    delete("the start", 3)
    find("the earliest offset", EARLIEST)
    find("the earliest time", 0)
    slots = [dict(Partition=0, FetchOffset=2, PartitionMaxBytes=1 << 20)]
    fetched = side.call("Fetch", 11, Topics=[dict(Topic=name, Partitions=slots)])
    side.note("a deleted record", dict(Errors=list(values_of("ErrorCode", fetched))))
    delete("less than before", 1)
    delete("beyond the end", 6)
    delete("a negative offset", -2)
    delete("an unknown slot", 0, slot=2)
    delete("an unknown topic", 0, topic="unknown")
    delete("a compacted topic", 0, topic=side.topic(1, "-compact", {"cleanup.policy": "compact"}).name)
    delete("an empty slot", -1, slot=1)
    delete("everything", -1)
    find("the start of nothing", EARLIEST)
    find("the time of nothing", 0)
    find("the end of nothing", LATEST)


@case("DescribeLogDirs")
def describe_folders(side: Side) -> None:
    name = side.topic(2).name
    side.ask("empty slots", Topics=[dict(Topic=name, Partitions=[0, 1, 2])])
    side.ask("an unknown topic", Topics=[dict(Topic="unknown", Partitions=[0])])
    side.ask("none", Topics=[])
