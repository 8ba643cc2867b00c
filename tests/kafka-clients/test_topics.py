"""Administration, and what is refused."""

import concurrent.futures
import contextlib
from pathlib import Path

import pytest
from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewPartitions,
    NewTopic,
)
from nodes import Nodes
from programs import JAVA, Site, read
from test_made_again import SECOND


def refusal(futures):
    with pytest.raises(KafkaException) as raised:
        next(iter(futures.values())).result(60)
    return raised.value.args[0].name()


def test_kafkas_tools_make_change_and_delete_a_topic(site):
    def settings():
        return next(it for it in site.nodes.json("stream", "list") if it["name"] == "made")

    site.tool(
        "TopicCommand", "--create", "--topic", "made", "--partitions", 12, "--config", "retention.ms=9000"
    )
    assert settings()["retention"] == {"seconds": 9, "bytes": None}
    assert (settings()["replicas"], settings()["autoscale"]["max"]) == (3, 12)

    change = ["--alter", "--topic", "made", "--add-config", "retention.bytes=1000"]
    site.tool("ConfigCommand", *change, "--delete-config", "retention.ms")
    assert settings()["retention"] == {"seconds": None, "bytes": 12_000}
    summary = site.tool("TopicCommand", "--describe", "--topic", "made")[0]
    assert "PartitionCount: 12" in summary and "Configs: retention.bytes=1000" in summary

    site.tool("TopicCommand", "--delete", "--topic", "made")
    assert "made" not in AdminClient(site.settings()).list_topics(timeout=60).topics


def test_a_healthy_topic_passes_the_usual_health_checks(site):
    admin = AdminClient(site.settings())
    admin.create_topics([NewTopic("sound", 6, 3, config={"min.insync.replicas": "2"})])["sound"].result(60)
    checks = ["--under-min-isr-partitions", "--under-replicated-partitions", "--unavailable-partitions"]
    assert site.tool("TopicCommand", "--describe", "--topic", "sound", *checks) == []


def test_a_compact_topics_retention_holds_through_other_changes(site):
    admin = AdminClient(site.settings())
    configs = {"cleanup.policy": "compact", "retention.ms": "9000"}
    admin.create_topics([NewTopic("compact", 1, config=configs)])["compact"].result(60)

    def after(name, value):
        """What Kafka's clients are told, and what is in force."""
        entry = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
        topic = ConfigResource("topic", "compact", incremental_configs=[entry])
        admin.incremental_alter_configs([topic])[topic].result(60)
        told = admin.describe_configs([topic])[topic].result(60)["retention.ms"].value
        stream = next(it for it in site.nodes.json("stream", "list") if it["name"] == "compact")
        return told, stream["retention"]["seconds"]

    assert after("min.insync.replicas", "2") == ("9000", None)
    assert after("cleanup.policy", "delete") == ("9000", 9)
    assert after("cleanup.policy", "compact") == ("9000", None)
    site.nodes.tidelog("stream", "configure", "compact", "--retention", "7s")
    assert after("min.insync.replicas", "2") == ("7000", 7)
    assert after("retention.ms", "5000") == ("5000", None)


def test_a_topic_that_is_made_again_starts_from_nothing(site):
    admin = AdminClient(site.settings())
    for value, offset in [("old", 0), ("new", SECOND)]:
        admin.create_topics([NewTopic("again", 1)])["again"].result(60)
        writer = site.client("franz", "write", "again")
        writer.send([f"van {value}"])
        assert (
            writer.finish().records()
            == read(site.client("franz", "read", "again"), 1)
            == [(0, offset, "van", value)]
        )
        admin.delete_topics(["again"])["again"].result(60)


def test_what_cannot_be_done_is_refused_with_kafkas_errors(site):
    admin = AdminClient(site.settings())
    site.create("fixed", 2)
    site.nodes.tidelog("stream", "create", "no-slots")
    for topic, error in [
        (NewTopic("fixed", 2), "TOPIC_ALREADY_EXISTS"),
        (NewTopic("a/b", 2), "TOPIC_EXCEPTION"),
        (NewTopic("wide", 16_385), "INVALID_PARTITIONS"),
        (NewTopic("safe", 1, 4), "INVALID_REPLICATION_FACTOR"),
        (NewTopic("odd", 1, config={"message.timestamp.type": "LogAppendTime"}), "INVALID_CONFIG"),
    ]:
        for is_trial in [True, False]:
            assert refusal(admin.create_topics([topic], validate_only=is_trial)) == error
    admin.create_topics([NewTopic("tried", 1)], validate_only=True)["tried"].result(60)
    assert refusal(admin.delete_topics(["tried"])) == "UNKNOWN_TOPIC_OR_PART"
    assert refusal(admin.delete_topics(["no-slots"])) == "TOPIC_EXCEPTION"
    assert refusal(admin.create_partitions([NewPartitions("fixed", 3)])) == "INVALID_PARTITIONS"
    assert "no-slots" not in admin.list_topics(timeout=60).topics


def test_other_calls_are_refused_at_once(site):
    for tool, words, error in [
        ("AclCommand", ["--list"], "SecurityDisabledException"),
        ("reassign.ReassignPartitionsCommand", ["--list"], "UnsupportedVersionException"),
    ]:
        command = [*JAVA, f"org.apache.kafka.tools.{tool}", "--bootstrap-server", site.bootstrap, *words]
        program = site.start(tool, *command)
        program.process.wait(180)
        assert error in program.output.read_text() + program.complaint()


def test_many_topics_are_deleted_at_once(site):
    """So one that is made again meanwhile is not taken for the one that was meant."""
    names = [f"many-{number}" for number in range(30)]
    for name in names:
        site.nodes.tidelog("stream", "create", name, "--slots", 1)
    admin = AdminClient(site.settings())

    def listed():
        return {it["name"] for it in site.nodes.json("stream", "list")}

    deletions = admin.delete_topics(names)
    while names[0] in listed():
        assert not deletions[names[0]].done() or deletions[names[0]].result() is None
    with contextlib.suppress(KafkaException):
        other = AdminClient(site.settings())
        other.delete_topics(names[-1:])[names[-1]].result(60)
    site.nodes.tidelog("stream", "create", names[-1], "--slots", 1)
    concurrent.futures.wait(deletions.values(), 120)
    assert listed() & set(names) == {names[-1]}


def test_hundreds_of_topics_are_made_in_one_request(tmp_path):
    with Nodes(tmp_path) as nodes:
        admin = AdminClient({"bootstrap.servers": nodes.nodes[0]["kafka"]})
        answers = admin.create_topics([NewTopic(f"many-{n}", 1) for n in range(400)])
        assert [it.exception() for it in answers.values()] == [None] * 400


def test_a_topic_that_asks_for_two_replicas_gets_three(site: Site) -> None:
    site.tool("TopicCommand", "--create", "--topic", "mirrored", "--replication-factor", "2")
    assert site.nodes.json("stream", "describe", "mirrored")[0]["replicas"] == 3


def test_a_topic_is_made_on_first_use_if_its_node_and_its_client_allow_that(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path / "nodes")
    nodes.node_flags = ["--kafka-auto-create", 5]
    with nodes, Site(nodes, tmp_path) as site:
        asking = Producer(site.settings() | {"allow.auto.create.topics": False})
        assert asking.list_topics("unwanted", 30).topics["unwanted"].error.name() == "UNKNOWN_TOPIC_OR_PART"
        writers = [site.client(client, "write", "new") for client in ["java", "confluent", "confluent"]]
        for writer in writers:
            writer.send(["van reading"])
        assert [len(writer.finish().records()) for writer in writers] == [1, 1, 1]
        assert [(it["name"], it["slots"]) for it in nodes.json("stream", "list")] == [("new", 5)]
