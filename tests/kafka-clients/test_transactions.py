"""Transactions, with real clients and frameworks, while nodes and workers are killed and topics reshard.

A copier is run as `PROGRAM SERVERS SOURCE TARGET`. It copies each record with its group's offsets in a
transaction, aborts every fourth, and prints `committed` or `aborted`. It exits at any error, but for the one
that docs/limits.md says franz-go needs a new client for.
"""

import contextlib
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from threading import Thread
from typing import Any

import pytest
from botocore.exceptions import ClientError
from by_hand import Connection, text
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from nodes import Nodes
from programs import HERE, JAVA, TOOLS, Program, Site, read, wait_for
from test_failover import paused
from test_restores import archive, cluster, spoil_tails
from upheaval import Traffic, check_exactly_once, reshard

from cluster import PROGRAM

COPIERS = {
    "java": [*JAVA, "Copier"],
    "confluent": [sys.executable, HERE / "confluent_copier.py"],
    "franz": [TOOLS / "franz-copier"],
}
FLINK = TOOLS.parent / "flink"


def natively(nodes: Nodes, topic: str) -> list[tuple[str, str]]:
    lines = nodes.json("consume", topic, "--until-end")
    return [(it["key"], it["value"]) for it in lines if "checkpoint" not in it]


def through_kinesis(nodes: Nodes, topic: str) -> list[tuple[str, str]]:
    kinesis, records = nodes.kinesis(), []
    for shard in kinesis.list_shards(StreamName=topic)["Shards"]:
        start = dict(StreamName=topic, ShardId=shard["ShardId"], ShardIteratorType="TRIM_HORIZON")
        iterator = kinesis.get_shard_iterator(**start)["ShardIterator"]
        while iterator:
            page = kinesis.get_records(ShardIterator=iterator, Limit=700)
            records += [(it["PartitionKey"], it["Data"].decode()) for it in page["Records"]]
            iterator = page["MillisBehindLatest"] and page.get("NextShardIterator")
    return records


def live_through_faults(site: Site, topics: list[str], restart: Callable[[int], None]) -> None:
    """Each key's numbers go into the first topic, and must come out of the last once and in order."""
    traffic = Traffic(site, topics[0])
    live = site.client("java", "read", topics[-1], {"isolation.level": "read_committed"})
    for node in range(3):
        read(live, len(live.lines()) + 1)
        site.nodes.kill(node)
        time.sleep(2)
        site.nodes.up()
        for topic in topics:
            reshard(site.nodes, topic)
        read(live, len(live.lines()) + 1)
        restart(node)
    sent = traffic.finish()
    check_exactly_once(read(live, len(sent)), sent)
    check_exactly_once(read(site.client("confluent", "read", topics[-1]), len(sent)), sent)
    assert sorted(natively(site.nodes, topics[-1])) == sorted(sent)
    assert sorted(through_kinesis(site.nodes, topics[-1])) == sorted(sent)


def test_a_chain_of_three_clients_copies_each_record_once(site: Site) -> None:
    topics = [site.create(name, 16, partitions=2) for name in ["to-copy", *COPIERS]]

    def start(link: int) -> Program:
        source, target = topics[link : link + 2]
        return site.start(target, *COPIERS[target], site.bootstrap, source, target)

    def restart(link: int) -> None:
        wait_for(lambda: all("aborted" in it.lines() for it in copiers[link:]), copiers[link].complaint)
        copiers[link].end()
        copiers[link] = start(link)

    def describe(link: int) -> str:
        copier, (source, target) = copiers[link], topics[link : link + 2]
        rounds = copier.output.read_text().split()
        stands = f"its exit code is {copier.process.poll()}, and its last of {len(rounds)} are {rounds[-4:]}"
        stored = f"{len(natively(site.nodes, target))} of {len(natively(site.nodes, source))} are copied"
        return f"---- {target}: {stands}. {stored}{copier.complaint()}"

    copiers = [start(link) for link in range(3)]
    try:
        live_through_faults(site, topics, restart)
    except AssertionError:
        print(*map(describe, range(3)), *site.tool("TransactionsCommand", "list"), sep="\n")
        print(site.nodes.tidelog("group", "list"), site.nodes.json("status")[0]["problems"])
        raise


def test_streams_counts_each_record_once(site: Site) -> None:
    topics = [site.create(name, 16, partitions=2) for name in ["for-streams", "from-streams"]]

    def start(run: int) -> Program:
        return site.start("streams", *JAVA, "Totals", site.bootstrap, *topics, site.folder / str(run))

    def restart(run: int) -> None:
        for own in site.nodes.json("stream", "list"):
            if own["name"].startswith("from-streams-"):
                ids = [it["id"] for it in site.nodes.json("stream", "describe", own["name"])[0]["partitions"]]
                site.nodes.reshard("merge", own["name"], *ids[:2])
        workers.pop(0).end()
        workers.append(start(2 + run))

    workers = [start(0), start(1)]
    live_through_faults(site, topics, restart)


@pytest.mark.skipif(not FLINK.exists(), reason="it needs 80 MB of jars: run the script once with FLINK=1")
def test_flink_counts_each_record_once(site: Site) -> None:
    topics = [site.create(name, 16, partitions=2) for name in ["for-flink", "from-flink"]]
    java = ["java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", f"{FLINK}/jars/*:{FLINK}"]

    def restart(_: int) -> None:
        for job in jobs:
            job.end()
        jobs.append(site.start("flink", *java, "FlinkTotals", site.bootstrap, *topics, site.folder / "saved"))

    jobs: list[Program] = []
    restart(0)
    live_through_faults(site, topics, restart)


def begin(site: Site, topic: str, value: str, credential: Any = None, **settings: Any) -> Producer:
    """A producer whose id is the topic's name, with one record in an open transaction."""
    producer = Producer(site.settings("confluent", credential) | {"transactional.id": topic} | settings)
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce(topic, value, "van")
    producer.flush(60)
    return producer


def test_a_new_producer_fences_the_old_one_and_aborts_its_transaction(site: Site) -> None:
    topic = site.create("fenced", 1)
    zombie = begin(site, topic, "zombie")
    consumer = Consumer(site.settings() | {"group.id": "ends"})
    assert consumer.get_watermark_offsets(TopicPartition(topic, 0), 60) == (0, 0)
    assert through_kinesis(site.nodes, topic) == []

    begin(site, topic, "live").commit_transaction(60)
    with pytest.raises(KafkaException, match="FENCED"):
        zombie.commit_transaction(60)
    assert natively(site.nodes, topic) == through_kinesis(site.nodes, topic) == [("van", "live")]
    uncommitted = site.client("confluent", "read", topic, {"isolation.level": "read_uncommitted"})
    assert [(it.offset, it.value) for it in read(uncommitted, 2)] == [(0, "zombie"), (2, "live")]
    consumer.close()


def test_a_transaction_that_times_out_lets_later_records_and_offsets_out(site: Site) -> None:
    topic = site.create("timed-out", 1)
    consumer = Consumer(site.settings() | {"group.id": topic})
    producer = begin(site, topic, "slow", **{"transaction.timeout.ms": 4000})
    producer.send_offsets_to_transaction([TopicPartition(topic, 0, 7)], consumer.consumer_group_metadata())
    site.nodes.tidelog("produce", topic, "--json", input='{"key": "other", "value": "plain"}')
    assert consumer.committed([TopicPartition(topic, 0)], 60)[0].offset < 0
    assert natively(site.nodes, topic) == [("other", "plain")]
    with pytest.raises(KafkaException, match="FENCED"):
        producer.commit_transaction(60)
    consumer.close()


def test_librdkafka_commits_past_the_last_marker(site: Site) -> None:
    topic = site.create("no-lag", 1)
    begin(site, topic, "only").commit_transaction(60)
    consumer = Consumer(site.settings() | {"group.id": topic, "auto.commit.interval.ms": 100})
    consumer.assign([TopicPartition(topic, 0, 0)])

    def committed() -> int:
        consumer.poll(0.1)
        return consumer.committed([TopicPartition(topic, 0)], 60)[0].offset

    wait_for(lambda: committed() == 2, lambda: f"the group stays at {committed()}", 60)
    consumer.close()


def test_librdkafka_sends_offsets_after_its_coordinator_has_been_removed(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path / "nodes")
    nodes.count = 4
    with nodes, Site(nodes, tmp_path) as site:
        topic = site.create("removed", 1)
        consumer = Consumer(site.settings() | {"group.id": topic})
        group = consumer.consumer_group_metadata()
        consumer.close()
        producer = begin(site, topic, "before", **{"client.id": topic})
        producer.send_offsets_to_transaction([TopicPartition(topic, 0, 1)], group, 60)
        producer.commit_transaction(60)

        (port,) = struct.unpack(">i", Connection(nodes, client_id=topic).ask(10, 0, text(topic))[-4:])
        gone = [it["kafka"] for it in nodes.nodes].index(f"127.0.0.1:{port}")
        nodes.tidelog("node", "drain", nodes.nodes[gone]["listen"])
        nodes.kill(gone)
        wait_for(lambda: has_removed(nodes, gone), lambda: "the node stays")
        wait_for(lambda: len(producer.list_topics(topic, 60).brokers) == 3, lambda: "it is still listed")

        # By the end of this one, none of its connections is about to open or close.
        producer.begin_transaction()
        producer.produce(topic, "between", "van")
        producer.commit_transaction(60)
        producer.begin_transaction()
        # A call that hangs heeds no timeout.
        offsets = [TopicPartition(topic, 0, 2)]
        sending = Thread(target=producer.send_offsets_to_transaction, args=(offsets, group), daemon=True)
        sending.start()
        wait_for(lambda: not sending.is_alive(), lambda: "librdkafka hangs")
        producer.produce(topic, "after", "van")
        producer.commit_transaction(60)
        assert [value for _, value in natively(nodes, topic)] == ["before", "between", "after"]


def has_removed(nodes: Nodes, node: int) -> bool:
    with contextlib.suppress(subprocess.CalledProcessError):
        nodes.tidelog("node", "remove", nodes.nodes[node]["listen"])
        return True
    return False


def next_error(consumer: Consumer) -> int | None:
    message = consumer.poll(1)
    assert message is None or message.error(), "it is given a record"
    return None if message is None else message.error().code()


def test_a_restore_from_a_whole_cut_has_all_of_a_transaction_or_none(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        debits, credits = site.create("debits", 1), site.create("credits", 1)
        producer = begin(site, debits, "debit")
        producer.produce(credits, "credit", "van")
        producer.commit_transaction(60)
        unfinished = begin(site, credits, "unfinished", **{"transactional.id": "other"})
        archive(site, debits)
        del producer, unfinished
    with cluster(tmp_path / "new", "--restore", store) as site:
        site.nodes.produce(credits, [("van", "later")])
        assert natively(site.nodes, debits) == [("van", "debit")]
        expected = [("van", "credit"), ("van", "later")]
        wait_for(lambda: natively(site.nodes, credits) == expected, lambda: natively(site.nodes, credits))


def test_a_lost_transaction_is_salvaged_or_left_out_only_as_the_operator_says(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("debits", 1)
        archive(site, topic)
        begin(site, topic, "undone").abort_transaction(60)
        begin(site, topic, "debit").commit_transaction(60)
        time.sleep(1)
        with paused(*site.nodes.nodes):
            folders = [shutil.copytree(it["dir"], tmp_path / str(n)) for n, it in enumerate(site.nodes.nodes)]
    spoil_tails(tmp_path / "store")
    with cluster(tmp_path / "new", "--restore", store) as site:
        salvage = ["salvage", *folders, "--after", store, "--stream", topic]
        with pytest.raises(subprocess.CalledProcessError):
            site.nodes.tidelog(*salvage)
        assert not site.nodes.tidelog(*salvage, "--transactions", "skip")
        site.nodes.tidelog("produce", topic, input=site.nodes.tidelog(*salvage, "--transactions", "print"))
        if "accept-torn-transactions" in str(site.nodes.json("status")):
            site.nodes.tidelog("stream", "accept-torn-transactions", topic)
        wait_for(
            lambda: natively(site.nodes, topic) == [("van", "debit")], lambda: natively(site.nodes, topic)
        )


def test_no_reader_gets_half_a_transaction_until_an_operator_accepts_that(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        kept, lost = site.create("debits", 1), site.create("credits", 1)
        producer = begin(site, kept, "debit")
        producer.produce(lost, "credit", "van")
        producer.commit_transaction(60)
        del producer
        assert natively(site.nodes, kept) == [("van", "debit")]
        archive(site, kept)
    spoil_tails(tmp_path / "store")
    with cluster(tmp_path / "new", "--restore", store) as site:
        nodes = site.nodes
        with contextlib.closing(Consumer(site.settings() | {"group.id": kept})) as consumer:
            consumer.assign([TopicPartition(kept, 0, 0)])
            wait_for(lambda: next_error(consumer) == KafkaError.POLICY_VIOLATION, lambda: "it is not told")
        native = site.start("native", PROGRAM, "consume", kept, "--until-end").finish()
        assert native.process.returncode and "accept-torn-transactions" in native.log.read_text()
        with pytest.raises(ClientError, match="ServiceUnavailable"):
            wait_for(lambda: through_kinesis(nodes, kept), lambda: "it is not told")

        nodes.tidelog("stream", "accept-torn-transactions", kept)
        # A node whose map is behind still refuses.
        with contextlib.closing(Consumer(site.settings() | {"group.id": kept})) as consumer:
            consumer.assign([TopicPartition(kept, 0, 0)])
            wait_for(
                lambda: (it := consumer.poll(1)) is not None and it.value() == b"debit",
                lambda: "it is refused",
            )


def test_kafkas_tool_lists_describes_and_ends_a_transaction(site: Site) -> None:
    topic = site.create("listed", 1)
    producer = begin(site, topic, "stuck")

    def ask(*args: str) -> list[list[str]]:
        return [line.split() for line in site.tool("TransactionsCommand", *args)[1:]]

    [(_, _, producer_id, state)] = [it for it in ask("list") if it[0] == topic]
    assert state == "Ongoing"
    assert ask("describe", "--transactional-id", topic)[0][-1] == f"{topic}-0"
    [described] = ask("describe-producers", "--topic", topic, "--partition", "0")
    assert (described[0], described[-1]) == (producer_id, "0")
    ask("forceTerminateTransaction", "--transactionalId", topic)
    assert natively(site.nodes, topic) == []
    del producer


def test_an_id_is_closed_to_whoever_may_not_write_its_topics(secured_site: Site) -> None:
    site = secured_site
    own, other = site.create("own", 1), site.create("other", 1)
    writer, stranger = (site.nodes.issue(f"{it}-writer", "--produce", it) for it in (own, other))
    reader = site.nodes.issue("reader", "--consume", own, "--produce", other)
    producer = begin(site, own, "mine", writer)
    with pytest.raises(KafkaException, match="TRANSACTIONAL_ID_AUTHORIZATION_FAILED"):
        begin(site, other, "theirs", stranger, **{"transactional.id": own})
    with pytest.raises(KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
        begin(site, own, "theirs", reader, **{"transactional.id": "new"}).commit_transaction(60)
    producer.commit_transaction(60)

    producer.begin_transaction()
    consumer = Consumer(site.settings() | {"group.id": "closed"})
    with pytest.raises(KafkaException, match="GROUP_AUTHORIZATION_FAILED"):
        producer.send_offsets_to_transaction([TopicPartition(own, 0, 1)], consumer.consumer_group_metadata())
    assert natively(site.nodes, own) == [("van", "mine")]
    consumer.close()
