"""Where a slot begins and ends for a consumer, once some of its records are deleted."""

import contextlib
import os
import shutil
import struct
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from by_hand import Connection, pack, text
from confluent_kafka import Consumer, IsolationLevel, TopicPartition
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    OffsetSpec,
)
from programs import Site, wait_for
from shards import ids, iterator, open_shards
from test_failover import paused
from test_fetches import OFFSET_OUT_OF_RANGE, fetch_until
from test_key_seq import readings
from test_known_issues import WrongLog, known_issue
from test_positions import first_pages, is_out_of_range
from test_records import produce
from test_restores import archive, cluster
from test_transactions import begin

CORRUPT_MESSAGE, POLICY_VIOLATION = 2, 44
FINAL_ERRORS = (OFFSET_OUT_OF_RANGE, CORRUPT_MESSAGE, POLICY_VIOLATION)


def lineage(site: Site, topic: str) -> list[int]:
    return [it["id"] for it in site.nodes.json("stream", "describe", topic, "--lineage")[0]["partitions"]]


def roll(site: Site, topic: str) -> None:
    site.nodes.reshard("roll", topic, lineage(site, topic)[-1])


def purge(site: Site, topic: str, offset: int, slot: int = 0) -> int:
    admin = AdminClient(site.settings())
    (done,) = admin.delete_records([TopicPartition(topic, slot, offset)]).values()
    start = done.result(60).low_watermark
    # The manual gives the other nodes a second to hear of it.
    time.sleep(1)
    return start


def offset_of(site: Site, topic: str, spec: OffsetSpec, level: IsolationLevel) -> int:
    admin = AdminClient(site.settings())
    (found,) = admin.list_offsets({TopicPartition(topic, 0): spec}, isolation_level=level).values()
    return found.result(60).offset


def configure(site: Site, topic: str, configs: dict[str, str]) -> None:
    entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in configs.items()]
    admin, resource = (
        AdminClient(site.settings()),
        ConfigResource("topic", topic, incremental_configs=entries),
    )
    admin.incremental_alter_configs([resource])[resource].result(60)


def cut_among_compacted_records(site: Site, topic: str, first_policy: str) -> None:
    """At offset 2, in the second of three partitions. Offsets 1 to 3 have lost their records."""
    site.create(topic, 2, *(["--retention", "1d"] if "delete" in first_policy else []))
    configure(site, topic, {"cleanup.policy": first_policy, "min.cleanable.dirty.ratio": "0"})
    # With native offsets that equal the slot's, a search would never meet the floor.
    produce(site, topic, [{"key": "neighbour", "value": "parked", "partition": 1}] * 9)
    for keys in [["old"], ["van", "van", "van"], ["van"]]:
        produce(site, topic, [{"key": key, "value": "parked", "partition": 0} for key in keys])
        roll(site, topic)
    first = lineage(site, topic)[0]

    def is_compacted() -> bool:
        return sum("key" in it for it in site.nodes.json("consume", topic, "--until-end")) == 3

    wait_for(is_compacted, lambda: "it is not compacted")
    configure(site, topic, {"cleanup.policy": "compact,delete", "retention.ms": "86400000"})
    assert (purge(site, topic, 2), purge(site, topic, 9, slot=1)) == (2, 9)
    wait_for(lambda: first not in lineage(site, topic), lambda: "nothing is deleted")


def test_a_cut_among_compacted_records_stays_in_range(site: Site) -> None:
    cut_among_compacted_records(site, "cut-in-a-hole", "compact,delete")
    assert not is_out_of_range(site, "cut-in-a-hole", 0, 2)


def test_a_cut_among_records_that_were_compacted_before_the_retention_stays_in_range(site: Site) -> None:
    cut_among_compacted_records(site, "cut-in-an-old-hole", "compact")
    assert not is_out_of_range(site, "cut-in-an-old-hole", 0, 2)


def write_vans(site: Site, topic: str, value: str) -> None:
    produce(site, topic, [{"key": f"van-{it}", "value": value, "partition": it} for it in [1, 1, 1, 0]])


def test_no_place_expires_with_a_partition_that_compaction_has_emptied(site: Site) -> None:
    topic = site.create("expired-nothing", 2)
    configure(site, topic, {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"})
    (*_, last) = site.nodes.json("consume", topic, "--until-end")
    (first,) = lineage(site, topic)
    write_vans(site, topic, "old")
    site.nodes.reshard("split", topic, first)
    write_vans(site, topic, "new")
    site.nodes.reshard("merge", topic, *lineage(site, topic)[-2:])
    wait_for(lambda: "old" not in site.nodes.tidelog("consume", topic, "--until-end"), lambda: "it is kept")
    configure(site, topic, {"cleanup.policy": "compact,delete", "retention.ms": "86400000"})
    assert (purge(site, topic, 1), purge(site, topic, 4, slot=1)) == (1, 4)
    # Once a partition that was sealed and purged later has gone, the emptied one has been judged too.
    witness = site.create("expired-later", 1)
    produce(site, witness, [{"value": "purged"}])
    roll(site, witness)
    assert purge(site, witness, 1) == 1
    wait_for(lambda: len(lineage(site, witness)) == 1, lambda: "nothing is deleted")
    assert not is_out_of_range(site, topic, 1, 4)
    read = site.nodes.tidelog("consume", topic, "--until-end", "--checkpoint", last["checkpoint"])
    assert read.count("new") >= 2
    assert (purge(site, topic, 2), purge(site, topic, 6, slot=1)) == (2, 6)
    wait_for(lambda: first not in lineage(site, topic), lambda: "it does not go with the next")


def test_no_place_expires_when_an_emptied_partition_goes_with_another_slots_records(site: Site) -> None:
    topic = site.create("expired-beside", 2)
    configure(site, topic, {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"})
    (first,) = lineage(site, topic)
    read_slot_1 = ["consume", topic, "--until-end", "--range", "8000000000000000..ffffffffffffffff"]
    (*_, last) = site.nodes.json(*read_slot_1)
    write_vans(site, topic, "old")
    # With native offsets that are hardly above the slot's, a search would not meet the floor.
    produce(site, topic, [{"key": "van-0", "value": "old", "partition": 0}] * 8)
    site.nodes.reshard("split", topic, first)
    write_vans(site, topic, "new")
    produce(site, topic, [{"key": "large", "value": os.urandom(18000).hex(), "partition": 1}])
    for child in lineage(site, topic)[-2:]:
        site.nodes.reshard("roll", topic, child)
    wait_for(lambda: "old" not in site.nodes.tidelog("consume", topic, "--until-end"), lambda: "it is kept")
    resume = [*read_slot_1, "--checkpoint", last["checkpoint"]]
    assert "new" in site.nodes.tidelog(*resume)
    configure(site, topic, {"cleanup.policy": "compact,delete"})
    site.nodes.tidelog("stream", "configure", topic, "--retention-bytes", 10_000)
    wait_for(lambda: first not in lineage(site, topic), lambda: "nothing is deleted", 60)
    assert not is_out_of_range(site, topic, 1, 5)
    assert not is_out_of_range(site, topic, 1, 4)
    assert "new" in site.nodes.tidelog(*resume)
    # Sarama would go to the end if its commit were below the earliest offset.
    earliest = [Connection(site.nodes).name_library(it).offsets(topic, [1], -2) for it in ("sarama", "kgo")]
    assert earliest == [[(0, 0)], [(0, 5)]]
    assert purge(site, topic, 2, slot=1) == 2
    assert [is_out_of_range(site, topic, 1, offset) for offset in (1, 2)] == [True, False]


def test_a_consumer_before_a_deleted_marker_goes_on_and_one_before_a_record_does_not(site: Site) -> None:
    topic = site.create("purged-marker", 1)
    producer = begin(site, topic, "old")
    producer.commit_transaction(60)
    wait_for(lambda: purge(site, topic, -1) == 2, lambda: "it has no marker")
    produce(site, topic, [{"value": "new"}])
    assert [is_out_of_range(site, topic, 0, offset) for offset in range(3)] == [True, False, False]


def test_a_consumer_that_waits_at_a_deleted_record_is_told_at_once(site: Site) -> None:
    topic = site.create("purged-open", 1)
    producer = begin(site, topic, "open")
    assert purge(site, topic, 1) == 1
    consumer = Consumer(site.settings() | {"group.id": topic, "auto.offset.reset": "error"})
    consumer.assign([TopicPartition(topic, 0, 0)])
    assert consumer.poll(30).error().name() == "_AUTO_OFFSET_RESET"
    consumer.close()
    producer.abort_transaction(60)


def test_the_latest_offset_is_never_before_the_earliest(site: Site) -> None:
    topic = site.create("expired-open", 1, "--retention", "1s")
    producer = begin(site, topic, "open", **{"transaction.timeout.ms": 600_000})
    roll(site, topic)
    wait_for(lambda: len(lineage(site, topic)) == 1, lambda: "it is kept")
    level = IsolationLevel.READ_COMMITTED
    wait_for(lambda: offset_of(site, topic, OffsetSpec.earliest(), level) == 1, lambda: "it is 0")
    assert offset_of(site, topic, OffsetSpec.latest(), level) == 1
    producer.abort_transaction(60)


def test_a_seek_by_time_does_not_pass_an_open_transaction(site: Site) -> None:
    topic = site.create("timed-open", 1)
    producer = begin(site, topic, "open")
    time.sleep(0.01)
    since = OffsetSpec.for_timestamp(int(time.time() * 1000))
    produce(site, topic, [{"value": "later"}])
    assert offset_of(site, topic, since, IsolationLevel.READ_UNCOMMITTED) == 1
    assert offset_of(site, topic, since, IsolationLevel.READ_COMMITTED) == -1
    producer.commit_transaction(60)
    wait_for(
        lambda: offset_of(site, topic, since, IsolationLevel.READ_COMMITTED) == 1, lambda: "it is held back"
    )


@pytest.mark.parametrize("rolls", [0, 1])
def test_a_consumer_before_an_expired_abort_goes_on(site: Site, rolls: int) -> None:
    topic = site.create(f"expired-abort-{rolls}", 1)
    producer = begin(site, topic, "aborted")
    for _ in range(rolls):
        roll(site, topic)
    producer.abort_transaction(60)
    wait_for(
        lambda: offset_of(site, topic, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED) == 2,
        lambda: "it is open",
    )
    roll(site, topic)
    site.nodes.tidelog("stream", "configure", topic, "--retention", "1s")
    wait_for(lambda: len(lineage(site, topic)) == 1, lambda: "it is kept")
    settings = {"group.id": topic, "auto.offset.reset": "error", "enable.partition.eof": True}
    consumer = Consumer(site.settings() | settings)
    consumer.assign([TopicPartition(topic, 0, 0)])
    error = consumer.poll(60).error().name()
    consumer.close()
    assert error == "_PARTITION_EOF"


def test_a_quiet_slot_that_was_purged_after_a_resend_keeps_no_partition(site: Site) -> None:
    topic = site.create("quiet-resend", 2, "--key-seq-header")
    produce(site, topic, [it | {"partition": 0} for it in readings("van", [1, 1])])
    assert purge(site, topic, -1) == 1
    produce(site, topic, [{"value": "busy", "partition": 1}] * 5)
    roll(site, topic)
    assert purge(site, topic, -1, slot=1) == 5
    wait_for(lambda: len(lineage(site, topic)) == 1, lambda: "it is kept", 60)


def test_a_consumer_among_purged_records_is_out_of_range_though_their_object_is_lost(tmp_path: Path) -> None:
    with cluster(tmp_path / "nodes", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("purged-lost", 1, "--local-retention", "0s")
        produce(site, topic, [{"value": "old"}] * 9)
        assert purge(site, topic, 5) == 5
        archive(site, topic)
        wait_for(lambda: not list(tmp_path.glob("nodes/**/sealed-*")), lambda: "it is not released")
        shutil.rmtree(tmp_path / "store/data")
        answers = fetch_until(
            Connection(site.nodes), [(topic, 0, 2)], lambda it: it[topic, 0].error in FINAL_ERRORS
        )
        assert answers[-1][topic, 0].error == OFFSET_OUT_OF_RANGE


@pytest.mark.parametrize("missed", [False, True])
@pytest.mark.parametrize("kind", ["resends", "aborts"])
def test_a_native_checkpoint_has_expired_only_if_it_has_missed_a_record(
    site: Site, kind: str, missed: bool
) -> None:
    topic = site.create(f"native-{kind}-{missed}", 2, *["--key-seq-header"] * (kind == "resends"))

    def write(counts: bool) -> None:
        if kind == "resends":
            produce(site, topic, readings("van", [1 + counts, 1]))
        else:
            producer = begin(site, topic, "undecided")
            (producer.commit_transaction if counts else producer.abort_transaction)(60)
            # This waits for the marker.
            site.nodes.tidelog("consume", topic, "--until-end")

    produce(site, topic, readings("van", [1]))
    (*_, last) = site.nodes.json("consume", topic, "--until-end")
    site.nodes.tidelog("consume", topic, "--until-end", "--group", "stopped")
    write(counts=missed)
    roll(site, topic)
    write(counts=False)
    site.nodes.reshard("split", topic, last_old := lineage(site, topic)[-1])
    site.nodes.tidelog("stream", "configure", topic, "--retention", "1s")
    wait_for(lambda: lineage(site, topic)[0] > last_old, lambda: "it is kept")
    site.nodes.tidelog("stream", "configure", topic, "--retention", "1d")
    produce(site, topic, [{"value": "new", "partition": 0}])
    for place in [["--checkpoint", last["checkpoint"]], ["--group", "stopped"]]:
        with pytest.raises(subprocess.CalledProcessError) if missed else contextlib.nullcontext():
            assert site.nodes.tidelog("consume", topic, "--until-end", *place).split() == ["new"]


def test_a_new_native_reader_gets_no_purged_record(site: Site) -> None:
    topic = site.create("native-purge", 2)

    def consume(*flags: str) -> list[str]:
        return sorted(
            it["value"] for it in site.nodes.json("consume", topic, "--until-end", *flags) if "value" in it
        )

    produce(site, topic, [{"value": "early", "partition": 1}])
    time.sleep(0.01)
    since = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
    produce(site, topic, [{"value": it, "partition": 0} for it in ["purged", "kept"]])
    assert purge(site, topic, 1) == 1
    assert consume() == consume("--group", "new") == ["early", "kept"]
    (*_, last) = site.nodes.json("consume", topic, "--max-records", 1)
    assert consume("--from", since) == consume("--checkpoint", last["checkpoint"]) == ["kept"]


# It shows a limit: docs/limits.md#after-deleterecords-a-new-kinesis
@known_issue("an iterator has one offset for all of its shard's slots")
def test_a_new_kinesis_consumer_gets_no_purged_record(site: Site) -> None:
    topic = site.create("kinesis-purge", 2)
    produce(site, topic, [{"value": "early", "partition": 1}])
    produce(site, topic, [{"value": it, "partition": 0} for it in ["purged", "kept"]])
    assert purge(site, topic, 1) == 1
    if b"purged" in [it["Data"] for page in first_pages(site, topic) for it in page["Records"]]:
        raise WrongLog("it is read")


def test_a_new_kinesis_consumer_begins_after_what_all_of_a_first_shards_slots_have_lost(site: Site) -> None:
    topic = site.create("kinesis-whole-purge", 2)
    (running,) = first_pages(site, topic)
    for value in ["purged", "kept"]:
        produce(site, topic, [{"value": value, "partition": it} for it in range(2)])
    assert [purge(site, topic, 1, slot) for slot in range(2)] == [1, 1]
    pages = first_pages(site, topic) + first_pages(site, topic, kind="AT_TIMESTAMP", Timestamp=1)
    assert [[it["Data"] for it in page["Records"]] for page in pages] == [[b"kept"] * 2] * 2
    assert len(site.nodes.kinesis().get_records(ShardIterator=running["NextShardIterator"])["Records"]) == 4


def test_a_native_reader_that_was_behind_a_purge_skips_nothing(site: Site) -> None:
    topic = site.create("native-behind-purge", 1)
    (*_, last) = site.nodes.json("consume", topic, "--until-end")
    produce(site, topic, [{"value": "purged"}])
    assert purge(site, topic, 1) == 1
    assert "purged" in site.nodes.tidelog("consume", topic, "--until-end", "--checkpoint", last["checkpoint"])


def test_a_kinesis_consumer_that_was_behind_a_purge_skips_nothing_in_the_next_shard(site: Site) -> None:
    """It asks for that shard just as a new consumer does."""
    topic, kinesis = site.create("kinesis-behind-purge", 1), site.nodes.kinesis()
    (page,) = first_pages(site, topic)
    roll(site, topic)
    produce(site, topic, [{"value": "purged"}])
    (child,) = kinesis.get_records(ShardIterator=page["NextShardIterator"])["ChildShards"]
    assert purge(site, topic, 1) == 1
    page = kinesis.get_records(ShardIterator=iterator(kinesis, topic, child["ShardId"]))
    assert [it["Data"] for it in page["Records"]] == [b"purged"]


def test_a_checkpoint_among_cut_slots_can_be_given_in_a_file(site: Site, tmp_path: Path) -> None:
    """With thousands of those, it is too long for a command line."""
    topic = site.create("long-checkpoint", 2)
    produce(site, topic, [{"value": it, "partition": 0} for it in ["purged", "first", "second"]])
    assert purge(site, topic, 1) == 1
    (*_, last) = site.nodes.json("consume", topic, "-n", 1)
    (tmp_path / "place").write_text(last["checkpoint"] + "\n")
    assert site.nodes.tidelog(
        "consume", topic, "--until-end", "--checkpoint", f"@{tmp_path}/place"
    ).split() == ["second"]


@pytest.mark.parametrize("pause_s", [0, 1.3, 3])
def test_a_node_that_wakes_gives_no_earliest_offset_from_before_a_purge(
    tmp_path: Path, pause_s: float
) -> None:
    """The map may happen to come first, so each node sleeps twice."""
    with cluster(tmp_path / "nodes") as site:
        topic = site.create("purged-meanwhile", 1)
        site.nodes.produce(topic, [("van", "reading")] * 9)
        slot = pack("i", 1) + text(topic) + pack("ii", 1, 0)
        list_earliest = (2, 1, pack("i", -1) + slot + pack("q", -2))

        def purge_while_asleep(node: int, cut: int) -> None:
            sleepers = [Connection(site.nodes, node) for _ in range(3)]
            other = Connection(site.nodes, (node + 1) % 3)
            for sleeper in sleepers:
                sleeper.ask(*list_earliest)
            with paused(site.nodes.nodes[node]):
                wait_for(
                    lambda: other.ask(21, 1, slot + pack("qi", cut, 5000)).endswith(pack("qh", cut, 0)),
                    lambda: "it is kept",
                )
                time.sleep(pause_s)
                for sleeper in sleepers:
                    sleeper.send(*list_earliest)
            for sleeper in sleepers:
                error, _, earliest = struct.unpack(">hqq", sleeper.receive()[-18:])
                assert error or earliest == cut
            wait_for(
                lambda: sleepers[0].ask(*list_earliest).endswith(pack("hqq", 0, -1, cut)),
                lambda: "it gives no offset",
            )

        for cut in range(1, 7):
            purge_while_asleep(cut % 3, cut)


def first_answer(site: Site, topic: str, offset: int) -> Any:
    def is_answered(answer: dict) -> bool:
        return answer[topic, 0].has_records or answer[topic, 0].error in FINAL_ERRORS

    return fetch_until(Connection(site.nodes), [(topic, 0, offset)], is_answered)[-1][topic, 0]


def test_a_place_in_a_drill_skips_no_record_of_the_original(tmp_path: Path) -> None:
    with cluster(tmp_path / "original", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("drilled", 1)
        site.nodes.produce(topic, [("van", "archived")])
        archive(site, topic)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "copy")
        with cluster(
            tmp_path / "drill", "--restore", f"file://{tmp_path}/copy", "--restore-as", "drill"
        ) as drill:
            place = offset_of(drill, topic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
            (shard,) = ids(open_shards(drill.nodes.kinesis(), topic))
        site.nodes.produce(topic, [("van", "unread")])
        errors = [first_answer(site, topic, it).error for it in [place, 9, 2**63 - 1]]
        assert errors == [POLICY_VIOLATION, OFFSET_OUT_OF_RANGE, OFFSET_OUT_OF_RANGE]

        def advice() -> str:
            logs = "".join(Path(it["log"]).read_text() for it in site.nodes.nodes)
            return "".join(it for it in logs.splitlines() if "POLICY_VIOLATION" in it)

        # The slot's end is no place to go on from.
        wait_for(advice, lambda: "no log has advice")
        assert "offset 2" not in advice() and "to a time before its backup" in advice()
        kinesis = site.nodes.kinesis()
        with pytest.raises(kinesis.exceptions.InvalidArgumentException, match="another restore"):
            iterator(kinesis, topic, shard)


def test_a_place_in_an_earlier_restore_skips_no_record_of_a_later_one(tmp_path: Path) -> None:
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("two-restores", 1)
        for day in ["monday", "tuesday"]:
            site.nodes.produce(topic, [("van", day)])
            archive(site, topic)
            with paused(*site.nodes.nodes):
                shutil.copytree(tmp_path / "store", tmp_path / day)
    with cluster(tmp_path / "first", "--restore", f"file://{tmp_path}/monday") as site:
        site.nodes.produce(topic, [("van", "lost")])
        place = offset_of(site, topic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
        (shard,) = ids(open_shards(site.nodes.kinesis(), topic))
    with cluster(tmp_path / "second", "--restore", f"file://{tmp_path}/tuesday") as site:
        site.nodes.produce(topic, [("van", "new")])
        # The second has read records that no restore kept, and the third has been moved back.
        foreign, *own = (first_answer(site, topic, it) for it in [place, 9, 1])
        assert (foreign.error, [it.has_records for it in own]) == (POLICY_VIOLATION, [True, True])
        kinesis = site.nodes.kinesis()
        with pytest.raises(kinesis.exceptions.InvalidArgumentException, match="another restore"):
            iterator(kinesis, topic, shard)


# It shows a limit: docs/limits.md#a-kafka-consumer-that-keeps
@pytest.mark.parametrize(
    "second_store",
    ["one", pytest.param("other", marks=known_issue("an offset does not say what its history had"))],
)
def test_a_consumer_goes_on_when_the_same_backup_is_restored_again(tmp_path: Path, second_store: str) -> None:
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("same-twice", 1)
        site.nodes.produce(topic, [("van", "kept")])
        archive(site, topic)
        with paused(*site.nodes.nodes):
            for copy in ["one", "other"]:
                shutil.copytree(tmp_path / "store", tmp_path / copy)
    with cluster(tmp_path / "first", "--restore", f"file://{tmp_path}/one") as site:
        site.nodes.produce(topic, [("van", "lost")])
        place = offset_of(site, topic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
        (shard,) = ids(open_shards(site.nodes.kinesis(), topic))
    with cluster(tmp_path / "second", "--restore", f"file://{tmp_path}/{second_store}") as site:
        site.nodes.produce(topic, [("van", "new")])
        if first_answer(site, topic, place).error:
            raise WrongLog("it has missed nothing")
        # The next shard stands for one that the first restore's cluster made, and no catalogue has.
        kinesis, lost = site.nodes.kinesis(), f"shardId-{int(shard.split('-')[1]) + 1}"
        for it in [shard, lost]:
            assert kinesis.get_records(ShardIterator=iterator(kinesis, topic, it))["ChildShards"]
