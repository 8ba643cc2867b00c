"""Numbered readings through Kafka's clients, and the gateways and consumers of examples/gateway."""

import json
import time
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from by_hand import Connection, batch
from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from programs import JAVA, TOOLS, Program, Site, read, wait_for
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
    assert (end.error().code(), end.offset()) == (KafkaError._PARTITION_EOF, 7)
    # Each kind of producer has changed one of the other's values.
    assert strays(site, topic) == [("van", 1), ("van", 3)]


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

    def warned_of() -> set[str]:
        warnings = site.nodes.json("status")[0]["warnings"]
        return {it.split()[0] for it in warnings if "--key-seq-header" in it and config in it} & {
            "asks",
            "plain",
        }

    wait_for(lambda: warned_of() == {"plain"}, lambda: f"status warns of {warned_of()}")
    site.nodes.tidelog("stream", "configure", "plain", "--key-seq-header")
    assert not warned_of()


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


def strays(site: Site, topic: str) -> list[tuple[str, int]]:
    return [(it["key"], it["key_seq"]) for it in site.nodes.json("stream", "strays", topic)]


def after(van: str, number: int, predecessor: int | str) -> dict:
    headers = {"key_seq": str(number), "key_seq_after": str(predecessor)}
    return {"key": van, "value": str(number), "headers": headers}


def test_a_mirror_goes_on_after_a_reading_that_compaction_has_dropped(site: Site) -> None:
    mirror = site.create("mirror", 1, "--key-seq-header", "--key-seq-wait", "0s", "--compaction", "on")
    assert produce(site, mirror, readings("van", [1])) == [0]
    # The second has gone from the source meanwhile.
    assert produce(site, mirror, readings("van", [3])) == [1]


def test_with_no_wait_a_missing_reading_fails_none_that_is_sent_beside_it(site: Site) -> None:
    admin, config = (
        AdminClient(site.settings()),
        {"tidelog.key.seq.header": "true", "tidelog.key.seq.wait.ms": "0"},
    )
    admin.create_topics([NewTopic("unwaiting", 1, config=config)])["unwaiting"].result()
    (configs,) = admin.describe_configs([ConfigResource("topic", "unwaiting")]).values()
    assert configs.result()["tidelog.key.seq.wait.ms"].value == "0"
    sent = [(f"van-{van}", n) for n in range(1, 21) for van in range(100) if (van, n) != (7, 11)]
    records = [record for van, n in sent for record in readings(van, [n])]
    assert produce(site, "unwaiting", records, {"enable.idempotence": True}) == list(range(1999))
    assert produce(site, "unwaiting", readings("van-7", [11])) == [1999]
    assert [(van, n) for _, van, n in stored(site, "unwaiting")] == sent
    assert strays(site, "unwaiting") == [("van-7", 11)]


def test_a_short_wait_passes_all_of_a_batchs_gaps_within_its_clients_own_retries(site: Site) -> None:
    topic, vans = site.create("waiting", 1, "--key-seq-header", "--key-seq-wait", "1s"), range(50)
    for number in [1, 3]:
        records = [record for van in vans for record in readings(f"van-{van}", [number])]
        began = time.monotonic()
        offsets = produce(site, topic, records, {"enable.idempotence": True, "linger.ms": 100})
        assert all(isinstance(it, int) for it in offsets), offsets
    assert time.monotonic() - began > 1 and len(stored(site, topic)) == 2 * len(vans)


def test_a_van_that_names_predecessors_goes_on_past_a_gap_and_a_new_run_and_may_resend_all(
    site: Site,
) -> None:
    topic, run = site.create("named", 1, "--key-seq-header"), 1_800_000_000 * 10**6
    records = [after("van", 1, "none"), after("van", 5, 1), after("van", run, 5), after("van", run + 1, run)]
    assert produce(site, topic, records + records, ONE_BATCH) == list(range(8))
    assert [n for _, _, n in stored(site, topic)] == [1, 5, run, run + 1] and strays(site, topic) == []
    (first,) = consumer_at(site, topic, 0).consume(1, 30)
    assert first.headers() == [("key_seq", b"1")]
    assert produce(site, topic, [after("van", run + 9, run + 9)])[0].name() == "INVALID_RECORD"


@pytest.mark.parametrize("name", GATEWAYS)
def test_the_example_gateways_pass_predecessors_on(site: Site, name: str) -> None:
    topic = site.create(f"after-{name}", 1, "--key-seq-header")
    gateway = site.start(name, *GATEWAYS[name], site.bootstrap, topic)
    gateway.send(["van 1:none a", "van 7:1 b", "van 1000001:none c"])
    assert gateway.finish().lines() == ["saved van 1", "saved van 7", "saved van 1000001"]


@pytest.mark.parametrize("library", ["sarama", "by-hand"])
def test_a_first_reading_that_failed_at_one_node_and_is_passed_at_another_is_kept(
    site: Site, library: str
) -> None:
    topic = site.create(f"passed-{library}", 1, "--key-seq-header")
    old, new = (Connection(site.nodes, it).name_library(library) for it in (0, 1))
    wait_for(lambda: all(it.fetch(topic, 0, 0)[0] == 0 for it in (old, new)), lambda: "no fetch is served")
    producer = old.producer_id()
    # A gap in its sequence stands for any failure.
    assert old.produce(topic, batch("1", producer, 5, key="van", key_seq="1"))[0] != 0
    # The node that knows of the failure keeps the second reading out.
    assert old.produce(topic, batch("2", producer, 0, 1, key="van", key_seq="2"))[0] != 0
    errors = [new.produce(topic, batch(number, key="van", key_seq=number))[0] for number in "212"]
    assert errors == [0, KafkaError.INVALID_RECORD, 0]
    assert [n for _, _, n in stored(site, topic)] == [2] and strays(site, topic) == [("van", 1)]


def test_a_reading_that_its_own_batch_passes_is_kept(site: Site) -> None:
    topic = site.create("passed-in-its-batch", 1, "--key-seq-header")
    assert produce(site, topic, readings("van", [5, 4]), {"linger.ms": 1000}) == [0, 1]
    assert [n for _, _, n in stored(site, topic)] == [5] and strays(site, topic) == [("van", 4)]


def test_compaction_keeps_a_stray_beside_its_keys_last_reading(site: Site) -> None:
    eager = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0"}
    topic = NewTopic("compacted-strays", 1, config=eager | {"tidelog.key.seq.header": "true"})
    admin = AdminClient(site.settings())
    admin.create_topics([topic])[topic.topic].result()
    changed = readings("van", [3])[0] | {"value": "changed"}
    assert produce(site, topic.topic, [*readings("van", [1, 2, 3]), changed]) == [0, 1, 2, 3]
    wait_for(lambda: stored(site, topic.topic) == [(2, "van", 3)], lambda: "it is not compacted")
    assert [it["value"] for it in site.nodes.json("stream", "strays", topic.topic)] == ["changed"]
