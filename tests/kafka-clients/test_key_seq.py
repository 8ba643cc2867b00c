"""Numbered readings through Kafka's clients, and the gateways and consumers of examples/gateway."""

import json
import time
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from programs import JAVA, TOOLS, Program, Site, read, wait_for
from test_known_issues import WrongLog, known_issue
from test_records import consumer_at, produce
from upheaval import reshard

GATEWAYS = {"go": [TOOLS / "gateway"], "java": [*JAVA, "Gateway"]}
CONSUMERS = {"go": [TOOLS / "consumer"], "java": [*JAVA, "Consumer"]}
ONE_BATCH = {"linger.ms": 500}


def readings(van: str, numbers: list[int] | range) -> list[dict]:
    return [{"key": van, "value": str(n), "headers": {"key_seq": str(n)}} for n in numbers]


def stored(site: Site, topic: str) -> list[tuple[int, str, int | None]]:
    lines = site.nodes.json("consume", topic, "--until-end")
    return [(it["slot_offset"], it["key"], it.get("key_seq")) for it in lines if "key" in it]


def await_lines(program: Program, count: int) -> list[str]:
    wait_for(lambda: len(program.lines()) >= count, program.complaint)
    return program.lines()


@pytest.mark.parametrize("is_idempotent", [False, True])
def test_a_repeat_uses_up_its_offset_whichever_kind_of_producer_stored_it(
    site: Site, is_idempotent: bool
) -> None:
    topic = site.create(f"repeats-{is_idempotent}", 1, "--key-seq-header")

    def native(key_seq: int) -> int | None:
        line = json.dumps({"key": "van", "value": "native", "key_seq": key_seq})
        return site.nodes.json("produce", topic, input=line)[0]["offset"]

    assert native(1) == 0
    records = readings("van", [1, 2, 2, 3, 1])
    assert produce(site, topic, records, {"enable.idempotence": is_idempotent}) == [1, 2, 3, 4, 5]
    assert native(3) is None
    assert stored(site, topic) == [(0, "van", 1), (2, "van", 2), (4, "van", 3)]
    *found, end = consumer_at(site, topic, 0, {"enable.partition.eof": True}).consume(4, 30)
    assert [(it.offset(), it.headers()) for it in found] == [
        (2 * n, [("key_seq", b"%d" % (n + 1))]) for n in range(3)
    ]
    assert (end.error().code(), end.offset()) == (KafkaError._PARTITION_EOF, 6)


def test_every_client_reads_on_after_holes_at_the_end(site: Site) -> None:
    topic = site.create("holes", 1, "--key-seq-header")
    produce(site, topic, readings("van", [1, 1, 2, 1, 2]))
    readers = [
        site.client(it, "read", topic, {"group.id": it}) for it in ["java", "confluent", "franz", "kafkajs"]
    ]
    readers.append(
        site.start("sarama", TOOLS / "application", "read", site.bootstrap, topic, "sarama", "earliest")
    )
    for reader in readers:
        read(reader, 2)
    produce(site, topic, readings("van", [2]))
    time.sleep(1.5)
    produce(site, topic, readings("van", [3]))
    for reader in readers:
        assert [(it.offset, it.value) for it in read(reader, 3)] == [(0, "1"), (2, "2"), (6, "3")]


def test_a_gap_waits_for_the_readings_before_it_and_then_refuses_its_batch(site: Site) -> None:
    topic = site.create("gaps", 1, "--key-seq-header")
    gateway = site.start("gateway", *GATEWAYS["java"], site.bootstrap, topic)
    gateway.send(["van 1 a"])
    await_lines(gateway, 1)
    gateway.send(["van 3 c"])
    time.sleep(0.5)
    assert produce(site, topic, readings("van", [2])) == [1]
    assert gateway.finish().lines() == ["saved van 1", "saved van 3"]

    began = time.monotonic()
    other, gap = produce(site, topic, readings("lorry", [1]) + readings("van", [9]), ONE_BATCH)
    assert time.monotonic() - began > 3
    assert (other.name(), gap.name()) == ("INVALID_RECORD", "INVALID_RECORD")

    # Java tells the record that the answer names from the others of its batch.
    java = site.start("java", *JAVA, "Application", site.bootstrap)
    common = {"topic": topic, "slot": 0, "value": ""}
    records = [{"id": n, "key": key, "key_seq": str(n)} | common for n, key in [(1, "lorry"), (9, "van")]]
    java.send([json.dumps({"producer": "gap", "linger_ms": 500, "records": records})])
    other, gap = await_lines(java, 3)[1:]
    assert "part of a batch" in other and "InvalidRecordException: key `van` has key_seq 9 where 4 is" in gap
    # The lorry's first reading has failed, and its second may not take that place.
    java.send([json.dumps({"producer": "gap", "records": [records[0] | {"key_seq": "2"}]})])
    assert "key `lorry` has key_seq 2 where 1 is expected" in await_lines(java, 4)[3]
    assert stored(site, topic) == [(0, "van", 1), (1, "van", 2), (2, "van", 3)]


def test_the_header_counts_only_in_a_topic_that_asks_for_it(site: Site) -> None:
    admin, config = AdminClient(site.settings()), "tidelog.key.seq.header"
    for made in admin.create_topics(
        [NewTopic("asks", 1, config={config: "true"}), NewTopic("plain", 1)]
    ).values():
        made.result()
    (configs,) = admin.describe_configs([ConfigResource("topic", "asks")]).values()
    assert configs.result()[config].value == "true"
    for topic in ["asks", "plain"]:
        assert produce(site, topic, readings("van", [1, 1])) == [0, 1]
    assert stored(site, "asks") == [(0, "van", 1)]
    assert stored(site, "plain") == [(0, "van", None), (1, "van", None)]


def test_a_reading_that_could_not_be_judged_is_refused(site: Site) -> None:
    topic, (good,) = site.create("unjudged", 2, "--key-seq-header"), readings("van", [1])
    outcomes = [produce(site, topic, [good | {"partition": slot}])[0] for slot in range(2)]
    home = [isinstance(it, int) for it in outcomes].index(True)
    for bad in [{"partition": 1 - home}, {"key": None}, {"headers": {"key_seq": "two"}}]:
        assert produce(site, topic, [good | {"partition": home} | bad])[0].name() == "INVALID_RECORD"
    topic = site.create("long", 1, "--key-seq-header")
    assert produce(site, topic, [good | {"key": "k" * 1025}])[0].name() == "INVALID_RECORD"
    assert produce(site, topic, [{"key": "k" * 65536}]) == [0]
    assert stored(site, topic) == [(0, "k" * 65536, None)]


def test_the_example_gateways_store_each_reading_once_through_a_kill_reshards_and_a_gap(site: Site) -> None:
    topic = site.create("fleet", 16, "--key-seq-header", partitions=2)
    gateways = {name: site.start(name, *it, site.bootstrap, topic) for name, it in GATEWAYS.items()}
    consumers = [
        site.start(name, *it, site.bootstrap, topic, f"fleet-{name}") for name, it in CONSUMERS.items()
    ]
    taken, sent = set(), []
    for turn in range(3):
        # Each turn has new vans, and resends half of the last. One van skips numbers, in a shared batch.
        lines = [
            f"van-{van} {n} metres" for n in range(10 * turn, 10 * turn + 20) for van in range(50 + 10 * turn)
        ]
        taken |= set(lines)
        lines[30:30] = ["van-0 99 metres"] if turn == 2 else []
        sent += lines
        for gateway in gateways.values():
            gateway.send(lines)
        if turn == 1:
            site.nodes.kill(0)
            time.sleep(2)
            site.nodes.up()
        reshard(site.nodes, topic)
        for gateway in gateways.values():
            await_lines(gateway, len(sent))
    for name, why in {"go": "INVALID_RECORD", "java": "key `van-0` has key_seq 99 where"}.items():
        (failure,) = [it for it in gateways[name].finish().lines() if not it.startswith("saved")]
        assert failure.startswith(f"failed van-0 99 {why}")
    for consumer in consumers:
        by_van = sorted(map(str.split, await_lines(consumer, len(taken))), key=lambda it: it[0])
        assert by_van == sorted(map(str.split, taken), key=lambda it: (it[0], int(it[1])))
    assert len(stored(site, topic)) == len(taken)


def test_librdkafka_follows_many_lone_repeats_without_an_error(site: Site) -> None:
    topic = site.create("lone-repeats", 1, "--key-seq-header")
    consumer, got = consumer_at(site, topic, 0), []
    for number in [1] * 16 + [2]:
        produce(site, topic, readings("van", [number]))
        got += consumer.consume(9, 0.6)
    got += consumer.consume(1, 30 if len(got) < 2 else 0)
    assert [(it.error(), it.offset()) for it in got] == [(None, 0), (None, 16)]


def test_a_native_record_is_refused_if_its_header_is_not_its_key_seq(site: Site) -> None:
    topic = site.create("native-headers", 1, "--key-seq-header")
    header = {"headers": [{"name": "key_seq", "value": "1"}]}
    records = {"lacks": header, "differs": header | {"key_seq": 2}, "agrees": header | {"key_seq": 1}}
    lines = "".join(json.dumps({"key": van, "value": ""} | it) + "\n" for van, it in records.items())
    for _ in range(2):
        with pytest.raises(HTTPError) as refusal:
            urlopen(f"{site.nodes.url()}/streams/{topic}/records", lines.encode())
        answers = [json.loads(it) for it in refusal.value]
        assert [it["outcome"] for it in answers] == ["refused", "refused", "saved"]
        assert "`key_seq` field" in answers[0]["reason"]
    assert stored(site, topic) == [(0, "agrees", 1)]


@known_issue("a Kafka record cannot say that its number jumps")
def test_a_mirror_goes_on_after_a_reading_that_compaction_has_dropped(site: Site) -> None:
    mirror = site.create("mirror", 1, "--key-seq-header", "--compaction", "on")
    assert produce(site, mirror, readings("van", [1])) == [0]
    # The second has gone from the source meanwhile.
    if (answers := produce(site, mirror, readings("van", [3]))) != [1]:
        raise WrongLog(answers)
